// Narrowing an index to a range, and iterating over it.
//
// Rows cross from the host in batches that start small and grow. A table may be written while it is
// scanned, under the same rules as in the Rust SDK (`sdk/module/src/rows.rs`).

enum {
    FIRST_BATCH_ROWS = 8,
    // A loop that has written to another row will probably do so again.
    BATCH_ROWS_AFTER_WRITE = 1,
    LARGEST_BATCH_ROWS = 64,
    BATCH_BYTES = 4096 - sizeof(JSMallocBlockHeader),
};

typedef struct Scan {
    struct Scan *next_open;
    // The object that owns `range`.
    JSValue owner;
    const Range *range;
    uint8_t *batch;
    uint32_t batch_length, batch_rows;
    // Where in `batch` the row that was last handed out lies. The next one follows it.
    uint32_t last_start, last_end;
    // The room that the host needs for its next row, or 0 if it has no more.
    uint32_t room_needed;
    // Undefined, or an object whose properties are the keys of rows that may lie ahead and are not to be given.
    JSValue passed;
} Scan;

static JSClassID scan_class;

static Span copy_span(uint8_t **to, Span from) {
    Span copy = {memcpy(*to, from.bytes, from.length), from.length};
    *to += from.length;
    return copy;
}

// The object has its own copy of the range's keys.
static JSValue new_range(Range range) {
    Range *copy = malloc(sizeof range + range.lower.length + range.upper.length + range.cross.length);
    uint8_t *keys = (uint8_t *)(copy + 1);
    range.lower = copy_span(&keys, range.lower);
    range.upper = copy_span(&keys, range.upper);
    range.cross = copy_span(&keys, range.cross);
    *copy = range;
    JSValue object = JS_NewObjectClass(context, range_class);
    JS_VALUE_GET_OBJ(object)->u.opaque = copy;
    return object;
}

static void finalize_range(JSRuntime *rt, JSValueConst object) {
    free(JS_VALUE_GET_OBJ(object)->u.opaque);
}

// As `range_of`, for a method that narrows the range by this many columns.
static const Range *narrowable(JSValueConst self, uint32_t columns) {
    const Range *range = range_of(self);
    if (range && free_columns(range) < columns) {
        JS_ThrowTypeError(context, "the index has too few columns left to search by");
        return NULL;
    }
    return range;
}

NATIVE(range_equal) {
    int count = max_int(argc, 1);
    const Range *range = narrowable(self, count);
    if (!range)
        return JS_EXCEPTION;
    uint32_t start = call.output.length;
    if (!append_key(range, count, argv))
        return abandon(range->table, start);
    Range narrowed = *range;
    narrowed.fixed += count;
    narrowed.lower = narrowed.upper = take_output(start);
    return new_range(narrowed);
}

// Bounds the next column by the first two values, of which an undefined one is no bound. For a box,
// the other two bound the column after it.
static JSValue bound(const Range *range, JSValueConst *values, bool is_box, uint32_t flags) {
    uint32_t start = call.output.length, ends[2];
    for (int i = 0; i < 2; i++) {
        if (!append_key(range, is_box || !JS_IsUndefined(values[i]), &values[i]))
            return abandon(range->table, start);
        ends[i] = call.output.length - start;
    }
    for (int i = 2; is_box && i < 4; i++) {
        const Type *column = free_column(range, 1);
        if (!pack(column, values[i], true)) {
            reject_within(JS_AtomToString(context, column->name));
            return abandon(range->table, start);
        }
    }
    Span keys = take_output(start);
    Range bounded = *range;
    bounded.is_bounded = true;
    bounded.flags |= flags;
    bounded.lower = (Span){keys.bytes, ends[0]};
    bounded.upper = (Span){keys.bytes + ends[0], ends[1] - ends[0]};
    bounded.cross = (Span){keys.bytes + ends[1], keys.length - ends[1]};
    bounded.cross_offset = is_box ? ends[0] : 0;
    return new_range(bounded);
}

// The names that `range` takes: the two for the lower bound and then the two for the upper, each pair
// with the exclusive one first.
static const char *const BOUND_NAMES[] = {"gt", "gte", "lt", "lte"};
static JSAtom bound_atoms[countof(BOUND_NAMES)];

// Reads `{ gt, gte, lt, lte }` into two borrowed values and their flags, unless it has anything else.
static bool read_bounds(JSValueConst bounds, JSValue *values, uint32_t *flags) {
    if (JS_GetClassID(bounds) != JS_CLASS_OBJECT)
        return false;
    const JSObject *object = JS_VALUE_GET_OBJ(bounds);
    for (int i = 0; i < object->shape->prop_count; i++) {
        const JSShapeProperty *property = &get_shape_prop(object->shape)[i];
        if (property->atom == JS_ATOM_NULL)
            continue;
        uint32_t name = 0;
        while (name < countof(bound_atoms) && bound_atoms[name] != property->atom)
            name++;
        if (name == countof(bound_atoms) || (property->flags & JS_PROP_TMASK) != JS_PROP_NORMAL)
            return false;
        JSValue value = object->prop[i].u.value;
        if (JS_IsUndefined(value))
            continue;
        if (!JS_IsUndefined(values[name / 2]))
            return false;
        values[name / 2] = value;
        if (name % 2 == 0)
            *flags |= name == 0 ? SCAN_EXCLUDE_LOWER : SCAN_EXCLUDE_UPPER;
    }
    return true;
}

NATIVE(range_range) {
    const Range *range = narrowable(self, 1);
    if (!range)
        return JS_EXCEPTION;
    JSValue values[] = {JS_UNDEFINED, JS_UNDEFINED};
    uint32_t flags = 0;
    if (!read_bounds(argv[0], values, &flags))
        return JS_ThrowTypeError(ctx, "`range` takes `gt` or `gte`, and `lt` or `lte`, as in "
                                      "`range({ gte: 1, lt: 9 })`");
    return bound(range, values, false, flags);
}

NATIVE(range_within) {
    const Range *range = narrowable(self, 2);
    if (!range)
        return JS_EXCEPTION;
    JSValue values[4];
    for (int i = 0; i < 2; i++) {
        Kind kind = free_column(range, i)->kind;
        if (kind < KIND_U8 || kind > KIND_I64)
            return JS_ThrowTypeError(ctx, "`within` needs two columns of whole numbers");
        JSValue *ends;
        uint32_t count;
        if (!js_get_fast_array(ctx, argv[i], &ends, &count) || count != 2)
            return JS_ThrowTypeError(ctx, "`within` takes two pairs: `within([0, 9], [0, 9])`");
        memcpy(values + 2 * i, ends, 2 * sizeof(JSValue));
    }
    return bound(range, values, true, 0);
}

NATIVE(range_reverse) {
    const Range *range = range_of(self);
    if (!range)
        return JS_EXCEPTION;
    Range reversed = *range;
    reversed.flags ^= SCAN_BACKWARD;
    return new_range(reversed);
}

// Reads the most rows that are wanted. It throws and returns false unless that is a count.
static bool read_limit(JSValueConst value, uint32_t *limit) {
    int64_t number = UINT32_MAX;
    if (!JS_IsUndefined(value) && (!to_safe_integer(value, &number) || number < 0)) {
        JS_ThrowRangeError(context, "a limit on rows must be a whole number, 0 or more");
        return false;
    }
    *limit = min_int64(number, UINT32_MAX);
    return true;
}

NATIVE(range_count) {
    const Range *range = range_of(self);
    uint32_t limit;
    if (!range || !read_limit(argv[0], &limit))
        return JS_EXCEPTION;
    if (range->fixed == 0 && !range->is_bounded)
        return js_int64(min_int64(host_count(range->table->id), limit));
    return js_int64(host_count_range(range->table->id, range->index, range->flags,
                                     range->lower.bytes, range->lower.length, range->upper.bytes,
                                     range->upper.length, NULL, 0, limit, range->cross_offset,
                                     range->cross.bytes, range->cross.length));
}

static Scan begin_scan(const Range *range, uint32_t batch_rows) {
    return (Scan){
        .range = range,
        .batch_rows = batch_rows,
        .room_needed = BATCH_BYTES,
        .owner = JS_UNDEFINED,
        .passed = JS_UNDEFINED,
    };
}

static void fetch(Scan *scan) {
    const Range *range = scan->range;
    uint32_t room = max_uint32(scan->room_needed, BATCH_BYTES);
    uint8_t *batch = scan->batch = realloc(scan->batch, room);
    Span after = {batch + scan->last_start, scan->last_end - scan->last_start};
    uint64_t scanned =
        range->cross.length > 0
            ? host_scan_box(range->table->id, range->index, range->flags, range->lower.bytes,
                            range->lower.length, range->upper.bytes, range->upper.length,
                            after.bytes, after.length, batch, room, scan->batch_rows,
                            range->cross_offset, range->cross.bytes, range->cross.length)
            : host_scan(range->table->id, range->index, range->flags, range->lower.bytes,
                        range->lower.length, range->upper.bytes, range->upper.length, after.bytes,
                        after.length, batch, room, scan->batch_rows);
    scan->room_needed = scanned >> 32;

    // If not even one row fitted, the old batch still holds the row to carry on from.
    if ((uint32_t)scanned > 0) {
        scan->batch_length = (uint32_t)scanned;
        scan->last_start = scan->last_end = 0;
        scan->batch_rows = min_uint32(scan->batch_rows * 2, LARGEST_BATCH_ROWS);
    }
}

// Returns the next packed row, or NULL if there is none.
static const uint8_t *next_row(Scan *scan) {
    while (scan->last_end == scan->batch_length) {
        if (scan->room_needed == 0)
            return NULL;
        fetch(scan);
    }
    scan->last_start = scan->last_end + SCAN_LENGTH_BYTES;
    scan->last_end = scan->last_start + get_u32(scan->batch + scan->last_end);
    return scan->batch + scan->last_start;
}

NATIVE(range_first) {
    const Range *range = range_of(self);
    if (!range)
        return JS_EXCEPTION;
    Scan scan = begin_scan(range, 1);
    const uint8_t *row = next_row(&scan);
    JSValue object = row ? unpack_row(&range->table->row, row) : JS_UNDEFINED;
    free(scan.batch);
    return object;
}

NATIVE(range_to_array) {
    const Range *range = range_of(self);
    uint32_t limit;
    if (!range || !read_limit(argv[0], &limit))
        return JS_EXCEPTION;
    JSValue list = JS_NewArray(ctx);
    Scan scan = begin_scan(range, 0);
    for (const uint8_t *row; limit > 0; limit--) {
        scan.batch_rows = min_uint32(limit, LARGEST_BATCH_ROWS);
        if (!(row = next_row(&scan)))
            break;
        add_fast_array_element(ctx, JS_VALUE_GET_OBJ(list), unpack_row(&range->table->row, row), 0);
    }
    free(scan.batch);
    return list;
}

// ---- Scans that a script holds, and so can write beside. ----

NATIVE(range_values) {
    const Range *range = range_of(self);
    if (!range)
        return JS_EXCEPTION;
    Scan *scan = malloc(sizeof(Scan));
    *scan = begin_scan(range, FIRST_BATCH_ROWS);
    scan->owner = js_dup(self);
    scan->next_open = call.open_scans;
    call.open_scans = scan;
    JSValue object = JS_NewObjectClass(ctx, scan_class);
    JS_VALUE_GET_OBJ(object)->u.opaque = scan;
    return object;
}

static void close_scan(JSRuntime *rt, JSValueConst object) {
    Scan *scan = JS_VALUE_GET_OBJ(object)->u.opaque, **link = &call.open_scans;
    if (!scan)
        return;
    JS_VALUE_GET_OBJ(object)->u.opaque = NULL;
    while (*link != scan)
        link = &(*link)->next_open;
    *link = scan->next_open;
    JS_FreeValueRT(rt, scan->owner);
    JS_FreeValueRT(rt, scan->passed);
    free(scan->batch);
    free(scan);
}

static JSAtom key_atom(Span key) {
    JSValue text = js_new_string8_len(context, (const char *)key.bytes, key.length);
    return JS_NewAtomStr(context, JS_VALUE_GET_STRING(text));
}

// The row's primary key, which stays readable until the next `append`.
static Span key_of(const Table *table, const uint8_t *row) {
    uint32_t start = call.output.length;
    append_key_of(table, row);
    return take_output(start);
}

static bool has_passed(const Scan *scan, const uint8_t *row) {
    if (JS_IsUndefined(scan->passed))
        return false;
    JSAtom key = key_atom(key_of(scan->range->table, row));
    bool is_there = JS_HasProperty(context, scan->passed, key);
    JS_FreeAtom(context, key);
    return is_there;
}

static JSValue scan_next(JSContext *ctx, JSValueConst self, int argc, JSValueConst *argv, int *done,
                         int magic) {
    Scan *scan = JS_GetOpaque(self, scan_class);
    *done = false;
    for (const uint8_t *row; scan && (row = next_row(scan));)
        if (!has_passed(scan, row))
            return unpack_row(&scan->range->table->row, row);
    if (scan)
        close_scan(ctx->rt, self);
    *done = true;
    return JS_UNDEFINED;
}

static void tell_scan(Scan *scan, WriteKind kind, Span key) {
    bool is_in_hand = false;
    if (scan->last_end > 0) {
        Span held = key_of(scan->range->table, scan->batch + scan->last_start);
        is_in_hand = held.length == key.length && memcmp(held.bytes, key.bytes, key.length) == 0;
    }
    // No update moves a row in the order of the primary key.
    bool may_have_moved = is_in_hand && kind != WRITE_DELETE && scan->range->index != 0;
    if (kind == WRITE_INSERT || may_have_moved) {
        if (JS_IsUndefined(scan->passed))
            scan->passed = JS_NewObjectProto(context, JS_NULL);
        JSAtom atom = key_atom(key);
        JS_DefinePropertyValue(context, scan->passed, atom, JS_TRUE, JS_PROP_C_W_E);
        JS_FreeAtom(context, atom);
    }
    if (!is_in_hand && kind != WRITE_INSERT) {
        scan->batch_length = scan->last_end;
        scan->batch_rows = BATCH_ROWS_AFTER_WRITE;
        scan->room_needed = BATCH_BYTES;
    }
}

static Span duplicate(Span span) {
    return (Span){memcpy(malloc(span.length), span.bytes, span.length), span.length};
}

// Tells the table's open scans of a write that has succeeded. A deletion gives the key, and any other the row.
static no_inline void tell_scans(const Table *table, WriteKind kind, Span row_or_key) {
    Span key = {NULL, 0};
    for (Scan *scan = call.open_scans; scan; scan = scan->next_open) {
        // A scan that has fetched nothing yet will see the table as it then is.
        if (scan->range->table != table || !scan->batch)
            continue;
        if (!key.bytes) {
            // Making a key overwrites the output, where the row lies.
            Span written = duplicate(row_or_key);
            key = duplicate(kind == WRITE_DELETE ? written : key_of(table, written.bytes));
            free(written.bytes);
        }
        tell_scan(scan, kind, key);
    }
    free(key.bytes);
}

// (table, key): the next row's key and the row, or undefined. A job's keys are strings, with one byte
// in each character.
NATIVE(native_row_after) {
    const Range *whole = range_of(argv[0]);
    if (!whole)
        return JS_EXCEPTION;
    JSString *after = JS_VALUE_GET_TAG(argv[1]) == JS_TAG_STRING ? JS_VALUE_GET_STRING(argv[1]) : NULL;
    if (!after || after->is_wide_char)
        return JS_ThrowTypeError(ctx, "the job's cursor is not a key");
    Range rest = *whole;
    rest.lower = (Span){str8(after), after->len};
    rest.flags = after->len > 0 ? SCAN_EXCLUDE_LOWER : 0;
    Scan scan = begin_scan(&rest, 1);
    const uint8_t *row = next_row(&scan);
    JSValue found = JS_UNDEFINED;
    if (row) {
        Span key = key_of(rest.table, row);
        JSValue pair[] = {js_new_string8_len(ctx, (const char *)key.bytes, key.length),
                          unpack_row(&rest.table->row, row)};
        found = JS_NewArrayFrom(ctx, 2, pair);
    }
    free(scan.batch);
    return found;
}
