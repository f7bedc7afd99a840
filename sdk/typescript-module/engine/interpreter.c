// What `edits.js` adds before QuickJS's interpreter.
//
// The sandbox weighs a frame by the size of its function, and the interpreter's loop is very large. So
// the loop is a function of its own, `run_bytecode`, which returns to the light frame of
// `JS_CallInternal` to have a call made. Scripts can then nest about ten times as deep.

// What the loop needs in order to carry on.
typedef struct {
    JSContext *caller_ctx;
    JSValueConst func_obj, this_obj, new_target;
    int argc;
    JSValueConst *argv;
    JSStackFrame *frame;
    JSFunctionBytecode *bytecode;
    JSVarRef **var_refs;
    JSValue *sp, result;
    uint8_t *pc;
    // Whether the loop is to start by handling the pending exception.
    bool throws;
    // The number of arguments of the call that the loop has asked for.
    int call_argc;
} Activation;

// The loop returns one of these, or the opcode of a call. The last is to go between bytecode and steps.
enum { RAN_TO_RETURN = -1, RAN_TO_YIELD = -2, RAN_TO_THROW = -3, RAN_TO_HANDOVER = -4 };

// A leaf is a function of the glue that needs no frame, and rarely calls a script. The loop calls it itself.
enum { LEAF_MAGIC = 0x4c46 };
#define LEAF_DEF(name, length, function) \
    {name, JS_PROP_WRITABLE | JS_PROP_CONFIGURABLE, JS_DEF_CFUNC, LEAF_MAGIC, \
     .u = {.func = {length, JS_CFUNC_generic, {.generic = function}}}}

#define LEAF_GETTER_DEF(name, function) \
    {name, JS_PROP_CONFIGURABLE, JS_DEF_CGETSET, LEAF_MAGIC, .u = {.getset = {.get = {.getter = function}}}}

static inline JSCFunction *as_leaf(JSValueConst callee, int argc) {
    if (!JS_IsObject(callee))
        return NULL;
    const JSObject *object = JS_VALUE_GET_OBJ(callee);
    bool is_leaf = object->class_id == JS_CLASS_C_FUNCTION && object->u.cfunc.magic == LEAF_MAGIC &&
                   object->u.cfunc.cproto == JS_CFUNC_generic;
    return is_leaf && argc >= object->u.cfunc.length ? object->u.cfunc.c_function.generic : NULL;
}

static inline bool is_method_call(int opcode) {
    return opcode == OP_call_method || opcode == OP_tail_call_method;
}

static inline bool is_tail_call(int opcode) {
    return opcode == OP_tail_call || opcode == OP_tail_call_method;
}

static inline bool are_short_bigints(JSValueConst left, JSValueConst right) {
    return JS_VALUE_GET_TAG(left) == JS_TAG_SHORT_BIG_INT &&
           JS_VALUE_GET_TAG(right) == JS_TAG_SHORT_BIG_INT;
}

// Replaces a call's operands, from `first` up to `sp`, with its result, and returns the new `sp`.
static inline JSValue *replace_operands(JSContext *ctx, JSValue *first, JSValue *sp, JSValue result) {
    for (JSValue *operand = first; operand < sp; operand++)
        JS_FreeValue(ctx, *operand);
    *first = result;
    return first + 1;
}

static int run_bytecode(Activation *activation);

// Runs the loop, and makes the calls that it asks for, until its function ends, yields or goes back to its steps.
static inline int run_activation(JSContext *ctx, Activation *activation) {
    for (;;) {
        int opcode = run_bytecode(activation);
        if (opcode < 0)
            return opcode;
        int argc = activation->call_argc;
        JSValue *argv = activation->sp - argc, result;
        if (opcode == OP_call_constructor)
            result = JS_CallConstructorInternal(ctx, argv[-2], argv[-1], argc, vc(argv), 0);
        else
            result = JS_CallInternal(ctx, argv[-1], is_method_call(opcode) ? argv[-2] : JS_UNDEFINED,
                                     JS_UNDEFINED, argc, vc(argv), 0);
        activation->throws = JS_IsException(result);
        if (activation->throws)
            continue;
        if (is_tail_call(opcode)) {
            activation->result = result;
            return RAN_TO_RETURN;
        }
        JSValue *first = argv - (opcode == OP_call ? 1 : 2);
        activation->sp = replace_operands(ctx, first, activation->sp, result);
    }
}
