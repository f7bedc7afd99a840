// Makes the steps of the author's functions, once the script has been compiled. `steps.h` says what they are.
// They take about ten times the memory of the bytecode, so packages and the SDK have none.

enum {
    // The shapes of an object literal are made in advance as far as this field.
    MAX_LITERAL_FIELDS = 32,
    // A longer function is most likely a table of data, which runs once.
    MAX_TRANSLATED_BYTES = 16 << 10,
};

// The steps that do the work of several instructions, by the kinds of those.
static const struct {
    StepKind fused, parts[3];
} FUSIONS[] = {
    {STEP_LOCAL_FIELD, {STEP_LOCAL, STEP_FIELD}},
    {STEP_ARGUMENT_FIELD, {STEP_ARGUMENT, STEP_FIELD}},
    {STEP_CAPTURED_FIELD, {STEP_CAPTURED, STEP_FIELD}},
    {STEP_LOCAL_METHOD, {STEP_LOCAL, STEP_METHOD}},
    {STEP_METHOD_TO_LOCAL, {STEP_METHOD, STEP_PUT_LOCAL}},
    {STEP_CAPTURED_METHOD, {STEP_CAPTURED, STEP_METHOD}},
    {STEP_DUP_FIELD_TO_LOCAL, {STEP_DUP, STEP_FIELD, STEP_PUT_LOCAL}},
    {STEP_ASSIGN_LOCAL, {STEP_DUP, STEP_PUT_CHECKED_LOCAL, STEP_DROP}},
    {STEP_COMPARE_AND_JUMP, {STEP_COMPARE, STEP_JUMP_IF}},
};

// The steps that need nothing but their kind and flags.
static const uint8_t PLAIN_STEPS[256][2] = {
    [OP_return] = {STEP_RETURN},
    [OP_return_undef] = {STEP_RETURN_UNDEFINED},
    [OP_object] = {STEP_OBJECT},
    [OP_define_field] = {STEP_DEFINE_FIELD},
    [OP_get_loc0_loc1] = {STEP_FIRST_TWO_LOCALS},
    [OP_drop] = {STEP_DROP},
    [OP_dup] = {STEP_DUP},
    [OP_to_object] = {STEP_TO_OBJECT},
    [OP_get_array_el] = {STEP_ELEMENT},
    [OP_put_array_el] = {STEP_PUT_ELEMENT},
    [OP_lnot] = {STEP_NOT},
    [OP_is_undefined_or_null] = {STEP_IS_NULLISH},
    [OP_lt] = {STEP_COMPARE, IF_LESS},
    [OP_lte] = {STEP_COMPARE, IF_LESS | IF_EQUAL},
    [OP_gt] = {STEP_COMPARE, IF_GREATER},
    [OP_gte] = {STEP_COMPARE, IF_GREATER | IF_EQUAL},
    [OP_eq] = {STEP_COMPARE, IF_EQUAL},
    [OP_strict_eq] = {STEP_COMPARE, IF_EQUAL},
    [OP_neq] = {STEP_COMPARE, IF_LESS | IF_GREATER | IF_UNORDERED},
    [OP_strict_neq] = {STEP_COMPARE, IF_LESS | IF_GREATER | IF_UNORDERED},
    [OP_add] = {STEP_ADD},
    [OP_sub] = {STEP_SUBTRACT},
    [OP_mul] = {STEP_MULTIPLY},
    [OP_div] = {STEP_DIVIDE},
    [OP_mod] = {STEP_REMAINDER},
    [OP_and] = {STEP_AND},
    [OP_or] = {STEP_OR},
    [OP_xor] = {STEP_XOR},
    [OP_shl] = {STEP_SHIFT_LEFT},
    [OP_sar] = {STEP_SHIFT_RIGHT},
    [OP_shr] = {STEP_SHIFT_UNSIGNED},
};

static Step constant_step(JSValue value) {
    if (JS_VALUE_HAS_REF_COUNT(value))
        make_immortal(JS_VALUE_GET_PTR(value));
    return (Step){STEP_CONSTANT, .constant = value};
}

static Step named_step(StepKind kind, JSAtom name) {
    uint32_t hash = hash_uintptr(name ^ JS_VALUE_GET_OBJ(context->global_obj)->shape->prop_hash_seed);
    return (Step){kind, .name = name, .name_hash = hash};
}

static Step jump_step(const JSFunctionBytecode *function, StepKind kind, bool truth,
                      const uint8_t *target) {
    uint32_t place = function->step_places[target - function->byte_code_buf];
    return (Step){kind, truth, .target = &function->steps[place]};
}

static Step translate_instruction(const JSFunctionBytecode *function, const uint8_t *pc) {
    int op = *pc++;
#define NUMBERED(kind, value) return (Step){kind, .number = value}
    switch (op) {
    case OP_undefined: return constant_step(JS_UNDEFINED);
    case OP_null: return constant_step(JS_NULL);
    case OP_push_false:
    case OP_push_true: return constant_step(js_bool(op == OP_push_true));
    case OP_push_minus1 ... OP_push_7: return constant_step(js_int32(op - OP_push_0));
    case OP_push_i8: return constant_step(js_int32(get_i8(pc)));
    case OP_push_i16: return constant_step(js_int32(get_i16(pc)));
    case OP_push_i32: return constant_step(js_int32(get_i32(pc)));
    case OP_push_bigint_i32: return constant_step(__JS_NewShortBigInt(context, get_i32(pc)));
    case OP_push_const8: return constant_step(function->cpool[*pc]);
    case OP_push_const: return constant_step(function->cpool[get_u32(pc)]);
    case OP_push_atom_value: return constant_step(JS_AtomToValue(context, get_u32(pc)));
    case OP_push_empty_string: return constant_step(js_empty_string(context->rt));

    case OP_get_loc0 ... OP_get_loc3: NUMBERED(STEP_LOCAL, op - OP_get_loc0);
    case OP_get_loc8: NUMBERED(STEP_LOCAL, *pc);
    case OP_get_loc:
    case OP_get_loc_check: NUMBERED(STEP_LOCAL, get_u16(pc));
    case OP_put_loc0 ... OP_put_loc3: NUMBERED(STEP_PUT_LOCAL, op - OP_put_loc0);
    case OP_put_loc8: NUMBERED(STEP_PUT_LOCAL, *pc);
    case OP_put_loc: NUMBERED(STEP_PUT_LOCAL, get_u16(pc));
    case OP_put_loc_check: NUMBERED(STEP_PUT_CHECKED_LOCAL, get_u16(pc));
    case OP_set_loc0 ... OP_set_loc3: NUMBERED(STEP_SET_LOCAL, op - OP_set_loc0);
    case OP_set_loc8: NUMBERED(STEP_SET_LOCAL, *pc);
    case OP_set_loc_uninitialized: NUMBERED(STEP_CLEAR_LOCAL, get_u16(pc));
    case OP_get_arg0 ... OP_get_arg3: NUMBERED(STEP_ARGUMENT, op - OP_get_arg0);
    case OP_get_arg: NUMBERED(STEP_ARGUMENT, get_u16(pc));
    case OP_get_var_ref0 ... OP_get_var_ref3: NUMBERED(STEP_CAPTURED, op - OP_get_var_ref0);
    case OP_get_var_ref:
    case OP_get_var_ref_check: NUMBERED(STEP_CAPTURED, get_u16(pc));
    case OP_for_of_next: NUMBERED(STEP_FOR_OF_NEXT, *pc);

    case OP_get_var: return named_step(STEP_GLOBAL, get_u32(pc));
    case OP_get_length: return named_step(STEP_FIELD, JS_ATOM_length);
    case OP_get_field: return named_step(STEP_FIELD, get_u32(pc));
    case OP_get_field2: return named_step(STEP_METHOD, get_u32(pc));
    case OP_put_field: return named_step(STEP_PUT_FIELD, get_u32(pc));

    case OP_goto8: return jump_step(function, STEP_JUMP, true, pc + get_i8(pc));
    case OP_goto16: return jump_step(function, STEP_JUMP, true, pc + get_i16(pc));
    case OP_goto: return jump_step(function, STEP_JUMP, true, pc + get_i32(pc));
    case OP_if_false8:
    case OP_if_true8: return jump_step(function, STEP_JUMP_IF, op == OP_if_true8, pc + get_i8(pc));
    case OP_if_false:
    case OP_if_true: return jump_step(function, STEP_JUMP_IF, op == OP_if_true, pc + get_i32(pc));

    case OP_call0 ... OP_call3: NUMBERED(STEP_CALL, op - OP_call0);
    case OP_call:
    case OP_call_method:
    case OP_tail_call:
    case OP_tail_call_method:
        return (Step){STEP_CALL, is_method_call(op) * CALL_HAS_THIS | is_tail_call(op) * CALL_IS_TAIL,
                      get_u16(pc)};
    default: return (Step){PLAIN_STEPS[op][0], PLAIN_STEPS[op][1]};
    }
#undef NUMBERED
}

// The shape that QuickJS itself gives an object with these properties and then this one, if any.
static JSShape *literal_shape(JSShape *earlier, JSAtom name) {
    JSValue object = JS_NewObject(context);
    for (int i = 0; earlier && i <= earlier->prop_count; i++) {
        JSAtom next = i < earlier->prop_count ? get_shape_prop(earlier)[i].atom : name;
        JS_DefinePropertyValue(context, object, next, JS_NULL, JS_PROP_C_W_E);
    }
    JSShape *shape = JS_VALUE_GET_OBJ(object)->shape;
    make_immortal(shape);
    JS_FreeValue(context, object);
    return shape;
}

static int stack_growth(const Step *step) {
    const JSOpCode *info = &short_opcode_info(*step->pc);
    bool has_count = info->fmt == OP_FMT_npop || info->fmt == OP_FMT_npop_u16;
    int arguments = step->kind == STEP_CALL ? step->number : has_count ? get_u16(step->pc + 1) : 0;
    return info->n_push - info->n_pop - arguments;
}

// Gives each field of an object literal its shapes, by following the depth of the stack.
// A wrong guess only costs time, because the step checks the shape that it finds.
static void plan_literals(JSFunctionBytecode *function, uint32_t count) {
    struct Literal {
        Step *start;
        JSShape *shape;
    } *literals = calloc(function->stack_size + 1, sizeof *literals);
    // One more than the depth at each step that a jump has been seen to land on.
    uint16_t *landings = calloc(count + 1, sizeof *landings);
    int depth = 0;
    for (Step *step = function->steps; step < function->steps + count; step++) {
        uint16_t landing = landings[step - function->steps];
        depth = (landing ? landing - 1 : depth) + stack_growth(step);
        depth = max_int(0, min_int(depth, function->stack_size));
        struct Literal *literal = &literals[depth];
        if (step->kind == STEP_JUMP || step->kind == STEP_JUMP_IF) {
            landings[step->target - function->steps] = depth + 1;
        } else if (step->kind == STEP_OBJECT) {
            step->new_shape = literal_shape(NULL, JS_ATOM_NULL);
            step->number = step->new_shape->prop_size;
            *literal = (struct Literal){step, step->new_shape};
        } else if (step->kind == STEP_DEFINE_FIELD && literal->start) {
            JSAtom name = get_u32(step->pc + 1);
            JSShape *old = literal->shape, *new = literal_shape(old, name);
            if (new == old || new->prop_count > MAX_LITERAL_FIELDS || __JS_AtomIsTaggedInt(name)) {
                literal->start = NULL;
                continue;
            }
            step->old_shape = old, step->new_shape = literal->shape = new;
            literal->start->number = max_int(literal->start->number, new->prop_size);
        }
    }
    free(literals);
    free(landings);
}

// Whether a statement ends here that calls some function with a condition and a constant.
static bool may_end_ensure(const Step *step) {
    return step->kind == STEP_CONSTANT && *step[1].pc == OP_call2 && step[2].kind == STEP_DROP;
}

// The last step is followed by one that matches nothing.
static void fuse(Step *step) {
    for (int i = 0; i < countof(FUSIONS); i++) {
        const StepKind *parts = FUSIONS[i].parts;
        if (step->kind == parts[0] && step[1].kind == parts[1] && (!parts[2] || step[2].kind == parts[2]))
            step->kind = FUSIONS[i].fused;
    }
    if (step->kind == STEP_DUP && step[1].kind == STEP_IS_NULLISH && step[2].kind == STEP_JUMP_IF &&
        !step[2].flags)
        step->kind = STEP_JUMP_UNLESS_NULLISH;
    if (step->kind == STEP_LOCAL && *step[1].pc == OP_post_inc && step[2].kind == STEP_PUT_CHECKED_LOCAL &&
        step[2].number == step->number && step[3].kind == STEP_DROP)
        step->kind = STEP_INCREMENT_LOCAL;
    if (step->kind == STEP_COMPARE && may_end_ensure(step + 1))
        step->kind = STEP_COMPARE_AND_ENSURE;
    if (may_end_ensure(step))
        step->kind = STEP_ENSURE;
    // A declaration that takes an object apart begins by testing whether `undefined` is undefined.
    if (*step->pc == OP_undefined && step[1].kind == STEP_DUP && *step[2].pc == OP_is_undefined &&
        step[3].kind == STEP_JUMP_IF && step[3].flags && step[3].target->kind == STEP_DROP)
        step->kind = STEP_JUMP, step->target = step[3].target + 1;
}

static void translate_function(JSFunctionBytecode *function) {
    uint8_t *code = function->byte_code_buf, *end = code + function->byte_code_len;
    uint32_t count = 0;
    function->step_places = calloc(function->byte_code_len + 1, sizeof *function->step_places);
    for (uint8_t *pc = code; pc < end; pc += short_opcode_info(*pc).size)
        function->step_places[pc - code] = count++;

    Step *step = function->steps = calloc(count + 1, sizeof(Step));
    for (uint8_t *pc = code; pc < end; pc += short_opcode_info(*pc).size) {
        *step = translate_instruction(function, pc);
        step++->pc = pc;
    }
    step->pc = end;
    plan_literals(function, count);
    for (uint32_t i = 0; i + 1 < count; i++)
        fuse(&function->steps[i]);
}

// Translates those of a function and the functions within it that are in the author's own files.
static void translate(JSFunctionBytecode *function) {
    const Mapping *start = find_mapping(function->filename, function->line_num, function->col_num);
    bool is_own = start && !strstr(source_map.names + start->name, "node_modules/");
    if (is_own && function->byte_code_len <= MAX_TRANSLATED_BYTES)
        translate_function(function);
    for (int i = 0; i < function->cpool_count; i++)
        if (JS_VALUE_GET_TAG(function->cpool[i]) == JS_TAG_FUNCTION_BYTECODE)
            translate(JS_VALUE_GET_PTR(function->cpool[i]));
}

static void mark_intrinsic(JSValueConst owner, const char *name, Intrinsic intrinsic) {
    JSValue function = JS_GetPropertyStr(context, owner, name);
    make_immortal(JS_VALUE_GET_PTR(function));
    INTRINSIC_OF(function) = intrinsic;
}

// It must be called before the script can replace any of them.
static void mark_intrinsics(JSValueConst engine) {
    JSValue math = JS_GetPropertyStr(context, context->global_obj, "Math");
    mark_intrinsic(engine, "ensure", INTRINSIC_ENSURE);
    mark_intrinsic(context->global_obj, "BigInt", INTRINSIC_BIGINT);
    mark_intrinsic(math, "floor", INTRINSIC_FLOOR);
    mark_intrinsic(math, "abs", INTRINSIC_ABS);
    mark_intrinsic(math, "sqrt", INTRINSIC_SQRT);
    mark_intrinsic(math, "min", INTRINSIC_MIN);
    mark_intrinsic(math, "max", INTRINSIC_MAX);
    mark_intrinsic(math, "imul", INTRINSIC_IMUL);
}
