// Refusals, other exceptions, and the lines of source that they come from.

// From this line and column of the bundle on, the code comes from this line of a source file.
typedef struct {
    uint32_t bundle_line, bundle_column, source_line;
    // Where the file's name begins in `source_map.names`. The SDK's own code has an empty name.
    uint32_t name;
} Mapping;

static struct {
    // In the order of the bundle.
    const Mapping *mappings;
    uint32_t count;
    const char *names;
    JSAtom bundle_name;
} source_map;

// The SDK's classes and functions that the glue uses. `src/engine.ts` describes them.
static struct {
    JSValue refusal_prototype, explain, misfit, refuse_write;
} sdk;

// Returns NULL for code of the SDK, or code that was not in the bundle.
static const Mapping *find_mapping(JSAtom file, int line, int column) {
    uint32_t low = 0, high = file == source_map.bundle_name ? source_map.count : 0;
    while (low < high) {
        uint32_t middle = (low + high) / 2;
        const Mapping *it = &source_map.mappings[middle];
        if (it->bundle_line < line || (it->bundle_line == line && it->bundle_column <= column))
            low = middle + 1;
        else
            high = middle;
    }
    const Mapping *found = low > 0 ? &source_map.mappings[low - 1] : NULL;
    return found && source_map.names[found->name] ? found : NULL;
}

// QuickJS calls this for each frame of a stack trace.
static void print_position(DynBuf *out, JSAtom file, int line, int column) {
    const Mapping *found = find_mapping(file, line, column);
    if (found)
        dbuf_printf(out, " (%s:%u)", source_map.names + found->name, found->source_line);
    else
        dbuf_putstr(out, " (native)");
}

// Makes an error with no stack trace, which would cost several times as much as a usual call.
static JSValue new_refusal(JSValueConst prototype, JSValueConst message) {
    JSValue text = JS_ToString(context, message);
    if (JS_IsException(text))
        return text;
    JSValue error = JS_NewObjectProtoClass(context, prototype, JS_CLASS_ERROR);
    JS_VALUE_GET_OBJ(error)->u.object_data = js_empty_string(context->rt);
    JS_DefinePropertyValue(context, error, JS_ATOM_message, text,
                           JS_PROP_WRITABLE | JS_PROP_CONFIGURABLE);
    return error;
}

static JSValue throw_refusal(JSValue error) {
    if (JS_IsException(error))
        return error;
    // While this is undefined, the interpreter builds a trace for whatever is thrown.
    set_value(context, &context->error_back_trace, JS_NULL);
    return JS_Throw(context, error);
}

NATIVE(construct_refusal) {
    JSValue prototype = JS_GetProperty(ctx, self, JS_ATOM_prototype);
    if (JS_IsException(prototype))
        return prototype;
    JSValue error = new_refusal(prototype, argv[0]);
    JS_FreeValue(ctx, prototype);
    return error;
}

NATIVE(native_fail) { return throw_refusal(new_refusal(sdk.refusal_prototype, argv[0])); }

NATIVE(native_ensure) {
    if (likely(argv[0] == JS_TRUE) || JS_ToBool(ctx, argv[0]))
        return JS_UNDEFINED;
    return native_fail(ctx, self, 1, argv + 1);
}

static JSValue new_refusal_class(void) {
    sdk.refusal_prototype = JS_NewObjectProto(context, context->class_proto[JS_CLASS_ERROR]);
    JSValue class =
        JS_NewCFunction2(context, construct_refusal, "Refusal", 1, JS_CFUNC_constructor, 0);
    JS_SetConstructor(context, class, sdk.refusal_prototype);
    JS_DefinePropertyValue(context, sdk.refusal_prototype, JS_ATOM_name,
                           JS_NewString(context, "Refusal"),
                           JS_PROP_WRITABLE | JS_PROP_CONFIGURABLE);
    return class;
}

static bool is_refusal(JSValueConst thrown) {
    JSObject *object = JS_IsObject(thrown) ? JS_VALUE_GET_OBJ(thrown) : NULL;
    while (object && object != JS_VALUE_GET_OBJ(sdk.refusal_prototype))
        object = object->shape->proto;
    return object;
}

// Ends the call as a panic, with what was thrown and where.
static _Noreturn void panic_with(JSValue thrown) {
    JSValue arguments[] = {thrown, js_dup(context->error_back_trace)};
    JSValue text = JS_IsFunction(context, sdk.explain)
                       ? JS_Call(context, sdk.explain, JS_UNDEFINED, 2, arguments)
                       : thrown;
    size_t length;
    const char *bytes = JS_IsException(text) ? NULL : JS_ToCStringLen(context, &length, text);
    static const char unprintable[] = "the script threw a value that cannot be printed";
    host_panic(bytes ? bytes : unprintable, bytes ? length : sizeof unprintable - 1);
}

// Ends the call with the pending exception: as an error if it is a refusal, and otherwise as a panic.
static void finish_with_exception(void) {
    JSValue thrown = JS_GetException(context);
    if (!is_refusal(thrown))
        panic_with(thrown);
    size_t length;
    JSValue message = JS_GetProperty(context, thrown, JS_ATOM_message);
    const char *text = JS_IsException(message) ? NULL : JS_ToCStringLen(context, &length, message);
    if (!text)
        panic_with(JS_GetException(context));
    host_finish(FINISH_ERROR, text, length);
}

// Ends the call as a panic at the script's present line, whatever the script tries to catch.
static _Noreturn void panic_here(const char *message) {
    JS_ThrowPlainError(context, "%s", message);
    JSValue error = JS_GetException(context);
    build_backtrace(context, error, JS_UNDEFINED, NULL, 0, 0, 0);
    panic_with(error);
}

// Nothing would ever settle a promise, and one that is rejected would hide a failure.
static void refuse_promise(JSContext *ctx, JSPromiseHookType type, JSValueConst promise,
                           JSValueConst parent, void *opaque) {
    panic_here("a reducer cannot use `async`, `await` or promises, because it runs to its end as one "
               "transaction; for work that comes later, use a timer");
}

NATIVE(native_queue_microtask) {
    if (call.is_running)
        refuse_promise(ctx, JS_PROMISE_HOOK_INIT, JS_UNDEFINED, JS_UNDEFINED, NULL);
    return js_global_queueMicrotask(ctx, self, argc, argv);
}

static no_inline JSValue throw_outside_reducer(void) {
    return JS_ThrowPlainError(context, "tables and `tx` can be used only while a reducer runs; "
                                       "to fill a new world, use `onInit`");
}
