// The module's three exports, and the object through which the SDK declares what they run.
// `src/engine.ts` describes that object.

#define EXPORT(name) __attribute__((export_name(#name)))

enum {
    // What scripts may use of the stack. `build.js` gives the rest to C functions that do not check.
    SCRIPT_STACK_BYTES = 224 << 10,
    // What a call may allocate before memory has to grow.
    SPARE_HEAP_BYTES = 1 << 20,
};

typedef struct {
    JSValue run, name;
    Type arguments, result;
    bool is_migration;
} Reducer;

// The start of the module's script section, as `bundle.js` writes it. The mappings, the names of their
// files and the bundle follow. Each name and the bundle end in a zero.
typedef struct {
    uint32_t mappings, names_bytes, bundle_bytes;
} ScriptHeader;

static Reducer *reducers;
static uint32_t reducer_count;
static JSValue tx, description = JS_UNDEFINED;

static JSValue tx_caller(JSContext *ctx, JSValueConst self) {
    if (JS_IsUndefined(call.caller)) {
        uint64_t packed[] = {__builtin_bswap64(call.header.caller_high),
                             __builtin_bswap64(call.header.caller_low)};
        call.caller = new_identity((const uint8_t *)packed);
    }
    return js_dup(call.caller);
}

static JSValue tx_time(JSContext *ctx, JSValueConst self) {
    return JS_NewBigInt64(ctx, call.header.time_us);
}

static JSValue tx_position(JSContext *ctx, JSValueConst self) {
    return JS_NewBigUint64(ctx, call.header.position);
}

static JSValue tx_session(JSContext *ctx, JSValueConst self) {
    uint64_t session = host_session();
    return session ? JS_NewBigUint64(ctx, session) : JS_NULL;
}

NATIVE(tx_budget_left) {
    return JS_NewInt32(ctx, host_outside(OPERATION_BUDGET_LEFT, NULL, 0, NULL, 0));
}

NATIVE(tx_end_sessions) {
    uint32_t start = call.output.length;
    bool is_identity = pack_identity(NULL, argv[0]);
    Span packed = take_output(start);
    if (!is_identity) {
        misfit.path = JS_UNDEFINED;
        return JS_ThrowTypeError(ctx, "`endSessions` needs a player's identity");
    }
    uint64_t player[] = {__builtin_bswap64(get_u64(packed.bytes + 8)),
                         __builtin_bswap64(get_u64(packed.bytes))};
    size_t length;
    const char *reason = JS_ToCStringLen(ctx, &length, argv[1]);
    if (!reason)
        return JS_EXCEPTION;
    host_end_sessions(player, reason, length);
    JS_FreeCString(ctx, reason);
    return JS_UNDEFINED;
}

NATIVE(native_log) {
    size_t length;
    const char *text = JS_ToCStringLen(ctx, &length, argv[1]);
    if (!text)
        return JS_EXCEPTION;
    host_log(JS_VALUE_GET_INT(argv[0]), text, length);
    JS_FreeCString(ctx, text);
    return JS_UNDEFINED;
}

// (operation, argument). An answer that does not fit is asked for again.
NATIVE(native_outside) {
    size_t length;
    const uint8_t *argument = JS_GetUint8Array(ctx, &length, argv[1]);
    if (!argument)
        return JS_EXCEPTION;
    uint32_t operation = JS_VALUE_GET_INT(argv[0]);
    char usual[256];
    int32_t size = host_outside(operation, argument, length, usual, sizeof usual);
    if (size <= (int32_t)sizeof usual)
        return size < 0 ? JS_NULL : JS_NewStringLen(ctx, usual, size);
    char *large = malloc(size);
    host_outside(operation, argument, length, large, size);
    JSValue text = JS_NewStringLen(ctx, large, size);
    free(large);
    return text;
}

NATIVE(native_encode_text) {
    size_t length;
    const char *text = JS_ToCStringLen(ctx, &length, argv[0]);
    if (!text)
        return JS_EXCEPTION;
    JSValue bytes = JS_NewUint8ArrayCopy(ctx, (const uint8_t *)text, length);
    JS_FreeCString(ctx, text);
    return bytes;
}

// Counts the first bytes that could be one character in UTF-8, or a run of ASCII. Returns whether they are.
static bool take_character(const uint8_t *bytes, size_t length, size_t *taken) {
    uint8_t lead = bytes[0];
    if (lead < 0x80) {
        for (*taken = 1; *taken < length && bytes[*taken] < 0x80; ++*taken) {
        }
        return true;
    }
    size_t needed = lead < 0xc2 || lead > 0xf4 ? 0 : lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
    uint8_t least = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
    uint8_t most = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
    for (*taken = 1; *taken < needed && *taken < length; ++*taken, least = 0x80, most = 0xbf)
        if (bytes[*taken] < least || bytes[*taken] > most)
            break;
    return *taken == needed;
}

NATIVE(native_decode_text) {
    size_t length;
    uint8_t *bytes = JS_GetUint8Array(ctx, &length, argv[0]);
    if (!bytes)
        return JS_EXCEPTION;
    // QuickJS is lenient, so each broken sequence is replaced first, as the Encoding Standard says.
    uint32_t start = call.output.length;
    for (size_t place = 0, taken; place < length; place += taken) {
        bool is_whole = take_character(bytes + place, length - place, &taken);
        append_span(is_whole ? (Span){bytes + place, taken} : (Span){(uint8_t *)"\ufffd", 3});
    }
    Span text = take_output(start);
    return JS_NewStringLen(ctx, (const char *)text.bytes, text.length);
}

// (name, row, indexes, autoColumn)
NATIVE(declare_table) {
    Table *table = calloc(1, sizeof(Table));
    table->name = js_dup(argv[0]);
    read_type(&table->row, argv[1]);
    uint32_t count = length_of(argv[2]);
    table->indexes = calloc(max_uint32(count, 1), sizeof(Index));
    for (uint32_t i = 0; i < count; i++) {
        JSValue columns = JS_GetPropertyUint32(ctx, argv[2], i);
        Index *index = &table->indexes[i];
        index->count = min_uint32(length_of(columns), MAX_COLUMNS);
        for (uint32_t place = 0; place < index->count; place++)
            index->columns[place] = integer_at(columns, place);
    }
    table->auto_column = JS_VALUE_GET_INT(argv[3]);
    if (table->auto_column >= 0)
        table->row.parts[table->auto_column].is_auto = true;
    return new_range((Range){.table = table});
}

static Table *table_of(JSValueConst object) {
    return ((Range *)JS_GetOpaque(object, range_class))->table;
}

// (table, index)
NATIVE(declare_index) {
    return new_range((Range){.table = table_of(argv[0]), .index = JS_VALUE_GET_INT(argv[1])});
}

// (table, id)
NATIVE(number_table) {
    table_of(argv[0])->id = JS_VALUE_GET_INT(argv[1]);
    return JS_UNDEFINED;
}

// (name, run, arguments, result, isMigration), in the order of the schema.
NATIVE(declare_reducer) {
    reducers = realloc(reducers, ++reducer_count * sizeof(Reducer));
    Reducer *reducer = &reducers[reducer_count - 1];
    *reducer = (Reducer){.name = js_dup(argv[0]), .run = js_dup(argv[1])};
    read_type(&reducer->arguments, argv[2]);
    read_type(&reducer->result, argv[3]);
    reducer->is_migration = argv[4] == JS_TRUE;
    return JS_UNDEFINED;
}

// (name, type, value)
NATIVE(native_pack) {
    Type type = {0};
    read_type(&type, argv[1]);
    uint32_t start = call.output.length;
    bool fits = pack_any(&type, argv[2], false);
    Span packed = take_output(start);
    return fits ? JS_NewUint8ArrayCopy(ctx, packed.bytes, packed.length) : throw_misfit(argv[0]);
}

NATIVE(set_handlers) {
    sdk.explain = js_dup(argv[0]);
    sdk.misfit = js_dup(argv[1]);
    sdk.refuse_write = js_dup(argv[2]);
    return JS_UNDEFINED;
}

NATIVE(set_description) {
    description = js_dup(argv[0]);
    return JS_UNDEFINED;
}

static const JSCFunctionListEntry TX_MEMBERS[] = {
    LEAF_GETTER_DEF("caller", tx_caller),
    LEAF_GETTER_DEF("time", tx_time),
    LEAF_GETTER_DEF("position", tx_position),
    LEAF_GETTER_DEF("session", tx_session),
    JS_CFUNC_DEF("random", 0, native_random),
    JS_CFUNC_DEF("randomInt", 2, tx_random_int),
    JS_CFUNC_DEF("randomBytes", 1, tx_random_bytes),
    LEAF_DEF("budgetLeft", 0, tx_budget_left),
    JS_CFUNC_DEF("endSessions", 2, tx_end_sessions),
};

static const JSCFunctionListEntry RANGE_MEMBERS[] = {
    LEAF_DEF("get", 0, range_get),
    LEAF_DEF("equal", 1, range_equal),
    LEAF_DEF("range", 1, range_range),
    LEAF_DEF("within", 2, range_within),
    LEAF_DEF("reverse", 0, range_reverse),
    LEAF_DEF("count", 1, range_count),
    LEAF_DEF("first", 0, range_first),
    LEAF_DEF("toArray", 1, range_to_array),
    LEAF_DEF("values", 0, range_values),
    LEAF_DEF("[Symbol.iterator]", 0, range_values),
};

static const JSCFunctionListEntry SCAN_MEMBERS[] = {
    JS_ITERATOR_NEXT_DEF("next", 0, scan_next, 0),
};

static const JSCFunctionListEntry ENGINE_MEMBERS[] = {
    LEAF_DEF("ensure", 2, native_ensure),
    LEAF_DEF("fail", 1, native_fail),
    LEAF_DEF("insert", 1, table_insert),
    LEAF_DEF("update", 1, table_update),
    LEAF_DEF("upsert", 1, table_upsert),
    LEAF_DEF("delete", 0, table_delete),
    LEAF_DEF("emit", 1, event_emit),
    JS_CFUNC_DEF("rowAfter", 2, native_row_after),
    JS_CFUNC_DEF("log", 2, native_log),
    JS_CFUNC_DEF("outside", 2, native_outside),
    JS_CFUNC_DEF("encodeText", 1, native_encode_text),
    JS_CFUNC_DEF("decodeText", 1, native_decode_text),
    JS_CFUNC_DEF("pack", 3, native_pack),
    JS_CFUNC_DEF("declareTable", 4, declare_table),
    JS_CFUNC_DEF("declareIndex", 2, declare_index),
    JS_CFUNC_DEF("numberTable", 2, number_table),
    JS_CFUNC_DEF("declareReducer", 5, declare_reducer),
    JS_CFUNC_DEF("setHandlers", 3, set_handlers),
    JS_CFUNC_DEF("setDescription", 1, set_description),
};

#define NEW_OBJECT_WITH(prototype, members) new_object_with(prototype, members, countof(members))

static JSValue new_object_with(JSValueConst prototype, const JSCFunctionListEntry *members,
                               int count) {
    JSValue object = JS_NewObjectProto(context, prototype);
    JS_SetPropertyFunctionList(context, object, members, count);
    return object;
}

static JSClassID new_class(const char *name, JSClassFinalizer *finalizer, JSValue prototype) {
    JSClassID id = 0;
    JS_NewClassID(context->rt, &id);
    JS_NewClass(context->rt, id, &(JSClassDef){.class_name = name, .finalizer = finalizer});
    JS_SetClassProto(context, id, js_dup(prototype));
    // An object that is never freed keeps the class's shape for every call.
    JS_NewObjectClass(context, id);
    return id;
}

static void install_engine_object(void) {
    JSValue plain = context->class_proto[JS_CLASS_OBJECT];
    JSValue engine = NEW_OBJECT_WITH(plain, ENGINE_MEMBERS);
    JSValue range = NEW_OBJECT_WITH(plain, RANGE_MEMBERS);
    JSValue scan = NEW_OBJECT_WITH(context->class_proto[JS_CLASS_ITERATOR], SCAN_MEMBERS);
    range_class = new_class("Range", finalize_range, range);
    scan_class = new_class("Scan", close_scan, scan);
    tx = NEW_OBJECT_WITH(plain, TX_MEMBERS);
    tag_atom = JS_NewAtom(context, "tag");
    for (int i = 0; i < countof(BOUND_NAMES); i++)
        bound_atoms[i] = JS_NewAtom(context, BOUND_NAMES[i]);

    mark_intrinsics(engine);
    JS_SetPropertyStr(context, engine, "tx", js_dup(tx));
    JS_SetPropertyStr(context, engine, "rangePrototype", range);
    JS_SetPropertyStr(context, engine, "Refusal", new_refusal_class());
    JS_SetPropertyStr(context, context->global_obj, "__reprise", engine);
    JS_SetPropertyStr(context, context->global_obj, "queueMicrotask",
                      JS_NewCFunction(context, native_queue_microtask, "queueMicrotask", 1));
    JS_SetPropertyStr(context, JS_GetPropertyStr(context, context->global_obj, "Math"), "random",
                      JS_NewCFunction(context, native_random, "random", 0));
}

// QuickJS makes each built-in when it is first used, which after a reset would be in every call.
// This makes all that can be reached from `object`. The collector's mark is free to use, since it never runs.
static void make_built_ins(JSObject *object) {
    if (!object || js_rc(object)->mark)
        return;
    js_rc(object)->mark = true;
    for (int i = 0; i < object->shape->prop_count; i++) {
        JSShapeProperty *property = &get_shape_prop(object->shape)[i];
        int kind = property->flags & JS_PROP_TMASK;
        if (property->atom == JS_ATOM_NULL || (kind != JS_PROP_NORMAL && kind != JS_PROP_AUTOINIT))
            continue;
        JSValue value = JS_GetProperty(context, JS_MKPTR(JS_TAG_OBJECT, object), property->atom);
        if (JS_IsObject(value))
            make_built_ins(JS_VALUE_GET_OBJ(value));
    }
    make_built_ins(object->shape->proto);
}

// Appends to a list each promise that has no handler as it is rejected. It may yet be given one.
static void note_rejection(JSContext *ctx, JSValueConst promise, JSValueConst reason,
                           bool is_handled, void *list) {
    if (!is_handled)
        JS_SetPropertyUint32(ctx, *(JSValue *)list, length_of(*(JSValue *)list), js_dup(promise));
}

static void run_script(void) {
    uint32_t length = host_script(NULL, 0);
    static const char absent[] = "this is only the engine; make a module with `reprise build`";
    if (length < sizeof(ScriptHeader))
        host_panic(absent, sizeof absent - 1);
    ScriptHeader *header = heap_allocate_script(length);
    host_script(header, length);

    static const char bundle_name[] = "bundle";
    source_map.bundle_name = JS_NewAtom(context, bundle_name);
    source_map.mappings = (const Mapping *)(header + 1);
    source_map.count = header->mappings;
    source_map.names = (const char *)(source_map.mappings + header->mappings);
    JSValue code = JS_Eval(context, source_map.names + header->names_bytes, header->bundle_bytes,
                           bundle_name, JS_EVAL_FLAG_STRICT | JS_EVAL_FLAG_COMPILE_ONLY);
    if (JS_IsException(code))
        panic_with(JS_GetException(context));
    translate(JS_VALUE_GET_PTR(code));
    JSValue rejected = JS_NewArray(context);
    JS_SetHostPromiseRejectionTracker(context->rt, note_rejection, &rejected);
    if (JS_IsException(JS_EvalFunction(context, code)))
        panic_with(JS_GetException(context));

    // A library may use promises to set itself up.
    JSContext *unused;
    for (int ran; (ran = JS_ExecutePendingJob(context->rt, &unused));)
        if (ran < 0)
            panic_with(JS_GetException(context));
    JS_SetHostPromiseRejectionTracker(context->rt, NULL, NULL);
    for (uint32_t i = 0; i < length_of(rejected); i++) {
        JSPromiseData *promise =
            JS_GetOpaque(JS_GetPropertyUint32(context, rejected, i), JS_CLASS_PROMISE);
        if (!promise->is_handled)
            panic_with(promise->promise_result);
    }
}

EXPORT(reprise_prepare) void prepare(void) {
    JSRuntime *runtime = JS_NewRuntime();
    JS_SetMaxStackSize(runtime, SCRIPT_STACK_BYTES);
    context = JS_NewContext(runtime);
    sdk.explain = JS_UNDEFINED;
    install_engine_object();
    make_built_ins(JS_VALUE_GET_OBJ(context->global_obj));
    for (int class = 0; class < runtime->class_count; class++)
        if (JS_IsObject(context->class_proto[class]))
            make_built_ins(JS_VALUE_GET_OBJ(context->class_proto[class]));
    run_script();

    // This keeps the shape of a refusal.
    new_refusal(sdk.refusal_prototype, JS_NULL);
    set_value(context, &context->error_back_trace, JS_UNDEFINED);
    JS_SetPromiseHook(runtime, refuse_promise, NULL);
    memset(&call.random, 0, sizeof call.random);
    call.is_running = true;
    heap_seal(SPARE_HEAP_BYTES);
}

EXPORT(reprise_describe) void describe(void) {
    size_t length = 0;
    const uint8_t *bytes = JS_GetUint8Array(context, &length, description);
    host_finish(FINISH_VALUE, bytes, length);
}

EXPORT(reprise_call) void run_reducer(uint32_t id, uint32_t input_length) {
    if (unlikely(id == BACKTRACE))
        return give_backtrace();
    const Reducer *reducer = &reducers[id];
    CallHeader *input = heap_allocate(input_length);
    host_input(input);
    call.header = *input;
    call.is_migration = reducer->is_migration;

    JSValue arguments[] = {js_dup(tx), unpack_row(&reducer->arguments, (const uint8_t *)(input + 1))};
    JSValue result = JS_CallInternal(context, reducer->run, JS_UNDEFINED, JS_UNDEFINED,
                                     countof(arguments), arguments, 0);
    if (unlikely(JS_IsException(result)))
        return finish_with_exception();
    if (is_unit(&reducer->result))
        return;
    if (unlikely(!pack(&reducer->result, result, false))) {
        throw_misfit(reducer->name);
        return finish_with_exception();
    }
    host_finish(FINISH_VALUE, call.output.bytes, call.output.length);
}
