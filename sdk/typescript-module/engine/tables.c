// Reading and writing single rows, and emitting events.

typedef struct {
    uint32_t count;
    uint8_t columns[MAX_COLUMNS];
} Index;

typedef struct {
    // Its number in the schema, which is known once the whole script has been loaded.
    uint32_t id;
    Type row;
    // The primary key first.
    Index *indexes;
    // The place of the auto-increment column, or -1.
    int32_t auto_column;
    JSValue name;
} Table;

// Some rows of an index. A table's own object is the whole of its primary key.
typedef struct {
    Table *table;
    uint32_t index;
    // How many leading columns `equal` has fixed. Their key is both `lower` and `upper` until the
    // range is bounded.
    uint32_t fixed;
    bool is_bounded;
    uint32_t flags;
    Span lower, upper;
    // For a box, the least and the greatest value of its second column, and where that is in a key.
    Span cross;
    uint32_t cross_offset;
} Range;

typedef enum { WRITE_INSERT, WRITE_UPDATE, WRITE_UPSERT, WRITE_DELETE } WriteKind;

// Most rows fit in this. One that does not is looked up twice.
enum { USUAL_ROW_BYTES = 1024 };

static JSClassID range_class;

static void tell_scans(const Table *table, WriteKind kind, Span row_or_key);

// The range that a method was called on. It throws and returns NULL if that cannot be used.
static inline Range *range_of(JSValueConst self) {
    if (unlikely(!JS_IsObject(self) || JS_VALUE_GET_OBJ(self)->class_id != range_class)) {
        JS_ThrowTypeError(context, "call this method on its table, as in `(id) => table.get(id)`");
        return NULL;
    }
    if (unlikely(!call.is_running)) {
        throw_outside_reducer();
        return NULL;
    }
    return JS_VALUE_GET_OBJ(self)->u.opaque;
}

// The column that is so many after those that `equal` has fixed.
static inline const Type *free_column(const Range *range, uint32_t place) {
    const Table *table = range->table;
    return &table->row.parts[table->indexes[range->index].columns[range->fixed + place]];
}

static inline uint32_t free_columns(const Range *range) {
    return range->is_bounded ? 0 : range->table->indexes[range->index].count - range->fixed;
}

static inline void append_span(Span span) {
    if (span.length > 0)
        memcpy(append(span.length), span.bytes, span.length);
}

// Throws for a value that could not be packed, and drops the output from `start` on.
static no_inline JSValue abandon(const Table *table, uint32_t start) {
    take_output(start);
    return throw_misfit(table->name);
}

// Appends the range's fixed columns, and then these values for the next ones.
static ALWAYS_INLINE bool append_key(const Range *range, int count, JSValueConst *values) {
    append_span(range->lower);
    for (int i = 0; i < count; i++) {
        const Type *column = free_column(range, i);
        if (unlikely(!pack(column, values[i], true)))
            return reject_within(JS_AtomToString(context, column->name));
    }
    return true;
}

static no_inline JSValue throw_key_count(const Range *range, int given) {
    return JS_ThrowTypeError(context, "give one value for each column of the key: %u, not %d",
                             free_columns(range), given);
}

static no_inline JSValue get_large(const Range *range, Span key, uint32_t length) {
    uint8_t *row = malloc(length);
    host_get(range->table->id, range->index, key.bytes, key.length, row, length);
    JSValue object = unpack_row(&range->table->row, row);
    free(row);
    return object;
}

NATIVE(range_get) {
    const Range *range = range_of(self);
    if (unlikely(!range))
        return JS_EXCEPTION;
    if (unlikely(argc != free_columns(range) || range->is_bounded))
        return throw_key_count(range, argc);
    uint32_t start = call.output.length;
    if (unlikely(!append_key(range, argc, argv)))
        return abandon(range->table, start);

    // The row goes just after the key, in memory that this call has already written to.
    uint8_t *row = append(USUAL_ROW_BYTES);
    Span key = take_output(start);
    key.length -= USUAL_ROW_BYTES;
    int32_t length =
        host_get(range->table->id, range->index, key.bytes, key.length, row, USUAL_ROW_BYTES);
    if (length == STATUS_MISSING)
        return JS_UNDEFINED;
    return likely(length <= USUAL_ROW_BYTES) ? unpack_row(&range->table->row, row)
                                             : get_large(range, key, length);
}

NATIVE(table_delete) {
    const Range *range = range_of(self);
    if (!range)
        return JS_EXCEPTION;
    if (argc != free_columns(range))
        return throw_key_count(range, argc);
    uint32_t start = call.output.length;
    if (!append_key(range, argc, argv))
        return abandon(range->table, start);
    Span key = take_output(start);
    bool was_there = host_delete(range->table->id, key.bytes, key.length) == STATUS_DONE;
    if (was_there && call.open_scans)
        tell_scans(range->table, WRITE_DELETE, key);
    return js_bool(was_there);
}

static void seek_column(const Table *table, const uint8_t *row, uint32_t column) {
    call.input = row;
    for (uint32_t i = 0; i < column; i++)
        skip(&table->row.parts[i]);
}

// Appends the primary key of a packed row, which must not lie in the output.
static void append_key_of(const Table *table, const uint8_t *row) {
    const Index *key = &table->indexes[0];
    for (uint32_t i = 0; i < key->count; i++) {
        seek_column(table, row, key->columns[i]);
        append_as_key(&table->row.parts[key->columns[i]]);
    }
}

static no_inline JSValue throw_write_error(JSValueConst table, int32_t status) {
    JSValue arguments[] = {table, status == STATUS_MISSING ? JS_UNDEFINED
                                                           : js_int32(STATUS_DUPLICATE - status)};
    return throw_refusal(JS_Call(context, sdk.refuse_write, JS_UNDEFINED, 2, arguments));
}

static ALWAYS_INLINE JSValue write_row(JSValueConst self, JSValueConst value, WriteKind kind) {
    const Range *range = range_of(self);
    if (unlikely(!range))
        return JS_EXCEPTION;
    const Table *table = range->table;
    uint32_t start = call.output.length;
    // A getter may write a row of its own meanwhile.
    bool was_replacing = call.is_replacing;
    call.is_replacing = kind != WRITE_INSERT;
    bool fits = pack_struct(&table->row, value);
    call.is_replacing = was_replacing;
    if (unlikely(!fits))
        return abandon(table, start);

    Span row = take_output(start);
    uint64_t number = 0;
    int32_t status = kind == WRITE_INSERT   ? host_insert(table->id, row.bytes, row.length, &number)
                     : kind == WRITE_UPDATE ? host_update(table->id, row.bytes, row.length)
                                            : host_upsert(table->id, row.bytes, row.length);
    if (unlikely(status != STATUS_DONE))
        return throw_write_error(self, status);

    JSValue written = JS_UNDEFINED;
    if (number != 0) {
        seek_column(table, row.bytes, table->auto_column);
        uint32_t size = fixed_bytes(&table->row.parts[table->auto_column]);
        write_big_endian((uint8_t *)call.input, size, number);
        written = unpack_row(&table->row, row.bytes);
    } else if (kind == WRITE_INSERT) {
        written = call.has_omitted ? unpack_row(&table->row, row.bytes) : js_dup(value);
    }
    if (unlikely(call.open_scans))
        tell_scans(table, kind, row);
    return written;
}

NATIVE(table_insert) { return write_row(self, argv[0], WRITE_INSERT); }
NATIVE(table_update) { return write_row(self, argv[0], WRITE_UPDATE); }
NATIVE(table_upsert) { return write_row(self, argv[0], WRITE_UPSERT); }

NATIVE(event_emit) {
    const Range *range = range_of(self);
    if (!range)
        return JS_EXCEPTION;
    uint32_t start = call.output.length;
    if (!pack_struct(&range->table->row, argv[0]))
        return abandon(range->table, start);
    Span row = take_output(start);
    host_emit(range->table->id, row.bytes, row.length);
    return JS_UNDEFINED;
}
