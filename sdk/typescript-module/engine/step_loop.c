// The loop that runs steps. It must make no call, or its variables would not stay in registers.
// A step either does all of its work, or changes nothing and leaves the loop.

// Where the loop is to begin, and then where it stopped. As arguments and results, these would be tied to
// certain registers, and the compiler would then keep them in memory throughout.
static struct {
    const Step *step;
    JSValue *sp;
    JSStackFrame *frame;
    JSVarRef **captured;
    // Unless it is zero, the last step let go of the last reference to this, and it must be freed.
    JSValue unreferenced;
} cursor;

#define IS_INT(value) (JS_VALUE_GET_TAG(value) == JS_TAG_INT)

static ALWAYS_INLINE bool as_double(JSValueConst value, double *number) {
    *number = IS_INT(value) ? JS_VALUE_GET_INT(value) : JS_VALUE_GET_FLOAT64(value);
    return JS_IsNumber(value);
}

// As QuickJS's `js_number`, which is a call.
static ALWAYS_INLINE JSValue new_number(double number) {
    int32_t whole = __builtin_wasm_trunc_saturate_s_i32_f64(number);
    return float64_as_uint64(whole) == float64_as_uint64(number) ? js_int32(whole) : js_float64(number);
}

// Finds an object's own property by a step's name. Returns one more than its place, or 0.
static ALWAYS_INLINE uint32_t find_named(JSShape *shape, const Step *step) {
    // As in QuickJS's `hash_atom`, the top bits of the hash choose the bucket.
    uint32_t bucket = (uint64_t)step->name_hash * (shape->prop_hash_mask + 1) >> 32;
    uint32_t found = shape->hash_table[shape->prop_hash_mask - bucket];
    while (found && unlikely(get_shape_prop(shape)[found - 1].atom != step->name))
        found = get_shape_prop(shape)[found - 1].hash_next;
    return found;
}

// Borrows the value of an object's property, unless that is absent or takes code to get.
static ALWAYS_INLINE bool read_field(JSValueConst owner, const Step *step, JSValue *value) {
    if (unlikely(!JS_IsObject(owner)))
        return false;
    JSObject *object = JS_VALUE_GET_OBJ(owner);
    uint32_t found = find_named(object->shape, step);
    while (unlikely(!found)) {
        if (object->is_exotic || !(object = object->shape->proto))
            return false;
        found = find_named(object->shape, step);
    }
    *value = object->prop[found - 1].u.value;
    return !(get_shape_prop(object->shape)[found - 1].flags & JS_PROP_TMASK);
}

// Replaces a value with one that the caller owns, unless the old one would have to be freed.
static ALWAYS_INLINE bool overwrite(JSValue *place, JSValue value) {
    if (unlikely(JS_VALUE_HAS_REF_COUNT(*place))) {
        if (JS_REF_COUNT(JS_VALUE_GET_PTR(*place)) == 1)
            return false;
        release(JS_VALUE_GET_PTR(*place));
    }
    *place = value;
    return true;
}

static ALWAYS_INLINE bool write_element(JSObject *array, uint32_t place, JSValue value) {
    if (!array->fast_array || place >= array->u.array.count)
        return false;
    return array->class_id == JS_CLASS_ARRAY && overwrite(&array->u.array.u.values[place], value);
}

// Gives one of `IF_LESS` and the rest, or 0 unless both are numbers or both are small bigints.
static ALWAYS_INLINE int compare_numbers(JSValueConst left, JSValueConst right) {
    if (likely(JS_VALUE_IS_BOTH_INT(left, right) || are_short_bigints(left, right))) {
        int32_t a = JS_VALUE_GET_INT(left), b = JS_VALUE_GET_INT(right);
        return IF_LESS << ((a >= b) + (a > b));
    }
    double a, b;
    if (!as_double(left, &a) || !as_double(right, &b))
        return 0;
    return a < b ? IF_LESS : a > b ? IF_GREATER : a == b ? IF_EQUAL : IF_UNORDERED;
}

static ALWAYS_INLINE bool is_ensure(JSValueConst callee) {
    return JS_IsObject(callee) && INTRINSIC_OF(callee) == INTRINSIC_ENSURE;
}

// Returns false unless every argument is of a kind that holds no reference.
static ALWAYS_INLINE bool call_intrinsic(Intrinsic intrinsic, int argc, const JSValue *argv, JSValue *result) {
    double number;
    if (argc == 1 && as_double(argv[0], &number)) {
        if (intrinsic == INTRINSIC_BIGINT && IS_INT(argv[0]))
            *result = JS_MKVAL(JS_TAG_SHORT_BIG_INT, JS_VALUE_GET_INT(argv[0]));
        else if (intrinsic == INTRINSIC_FLOOR)
            *result = new_number(__builtin_floor(number));
        else if (intrinsic == INTRINSIC_ABS)
            *result = new_number(__builtin_fabs(number));
        else if (intrinsic == INTRINSIC_SQRT)
            *result = new_number(__builtin_sqrt(number));
        else
            return false;
        return true;
    }
    if (argc != 2 || !JS_VALUE_IS_BOTH_INT(argv[0], argv[1]) || intrinsic < INTRINSIC_MIN)
        return false;
    int32_t a = JS_VALUE_GET_INT(argv[0]), b = JS_VALUE_GET_INT(argv[1]);
    *result = js_int32(intrinsic == INTRINSIC_MIN   ? min_int(a, b)
                       : intrinsic == INTRINSIC_MAX ? max_int(a, b)
                                                    : (uint32_t)a * b);
    return true;
}

#define REQUIRE(condition) \
    if (unlikely(!(condition))) \
        goto leave
#define NEXT(steps) { step += steps; continue; }
#define PUSH(value, steps) { *sp = value; sp++; NEXT(steps) }
#define REPLACE_TWO(value) { sp[-2] = value; sp--; NEXT(1) }

// The frame learns where a jump lands, so that a loop which is stopped can be named.
#define JUMP(destination) { step = destination; frame->cur_pc = step->pc + 1; continue; }

// Goes on to `step`, having let go of a value.
#define RELEASE(value) { \
    if (JS_VALUE_HAS_REF_COUNT(value) && unlikely(release(JS_VALUE_GET_PTR(value)))) { \
        cursor.unreferenced = value; \
        goto leave; \
    } \
    continue; \
}

#define PUSH_VARIABLE(variable) { \
    REQUIRE(!JS_IsUninitialized(variable)); \
    PUSH(js_dup(variable), 1) \
}

#define PUSH_FIELD_OF(variable) { \
    left = variable; \
    if (likely(read_field(left, step + 1, &right))) \
        PUSH(js_dup(right), 2) \
    PUSH_VARIABLE(left) \
}

#define PUSH_METHOD_OF(variable) { \
    left = variable; \
    if (unlikely(!read_field(left, step + 1, &right))) \
        PUSH_VARIABLE(left) \
    *sp++ = js_dup(left); \
    PUSH(js_dup(right), 2) \
}

// A whole result of zero is computed again as a float if it might be negative.
#define ARITHMETIC(operator, may_be_negative_zero) { \
    left = sp[-2], right = sp[-1]; \
    if (likely(JS_VALUE_IS_BOTH_INT(left, right) || are_short_bigints(left, right))) { \
        int32_t i = JS_VALUE_GET_INT(left), j = JS_VALUE_GET_INT(right); \
        int64_t whole = (int64_t)i operator j; \
        if (likely(whole == (int32_t)whole && !(may_be_negative_zero && whole == 0 && (i | j) < 0))) \
            REPLACE_TWO(JS_MKVAL(JS_VALUE_GET_TAG(left), whole)) \
    } \
    REQUIRE(as_double(left, &a) && as_double(right, &b)); \
    REPLACE_TWO(js_float64(a operator b)) \
}

#define BITWISE(result) { \
    REQUIRE(JS_VALUE_IS_BOTH_INT(sp[-2], sp[-1])); \
    uint32_t i = JS_VALUE_GET_INT(sp[-2]), j = JS_VALUE_GET_INT(sp[-1]); \
    REPLACE_TWO(result) \
}

// Runs steps until it comes to one that it cannot do.
static no_inline void step_loop(void) {
    const Step *step = cursor.step;
    JSStackFrame *frame = cursor.frame;
    JSVarRef **captured = cursor.captured;
    JSValue *sp = cursor.sp, *locals = frame->var_buf;
    for (;;) {
        JSValue left, right;
        double a, b;
        switch (step->kind) {
        default: goto leave;

        case STEP_CONSTANT: PUSH(step->constant, 1)
        case STEP_LOCAL: left = locals[step->number]; PUSH_VARIABLE(left)
        case STEP_ARGUMENT: PUSH(js_dup(frame->arg_buf[step->number]), 1)
        case STEP_CAPTURED: left = *captured[step->number]->pvalue; PUSH_VARIABLE(left)
        case STEP_FIRST_TWO_LOCALS: *sp++ = js_dup(locals[0]); PUSH(js_dup(locals[1]), 1)
        case STEP_GLOBAL:
            REQUIRE(JS_VALUE_GET_OBJ(context->global_var_obj)->shape->prop_count == 0);
            REQUIRE(read_field(context->global_obj, step, &left));
            PUSH(js_dup(left), 1)

        case STEP_PUT_CHECKED_LOCAL: REQUIRE(!JS_IsUninitialized(locals[step->number]));
        case STEP_PUT_LOCAL:
            left = locals[step->number];
            locals[step++->number] = *--sp;
            RELEASE(left)
        case STEP_SET_LOCAL:
            left = locals[step->number];
            locals[step++->number] = js_dup(sp[-1]);
            RELEASE(left)
        case STEP_CLEAR_LOCAL:
            left = locals[step->number];
            locals[step++->number] = JS_UNINITIALIZED;
            RELEASE(left)
        case STEP_ASSIGN_LOCAL:
            left = locals[step[1].number];
            REQUIRE(!JS_IsUninitialized(left));
            locals[step[1].number] = *--sp;
            step += 3;
            RELEASE(left)
        case STEP_INCREMENT_LOCAL:
            left = locals[step->number];
            REQUIRE(IS_INT(left) && JS_VALUE_GET_INT(left) < INT32_MAX);
            locals[step->number] = js_int32(JS_VALUE_GET_INT(left) + 1);
            NEXT(4)

        case STEP_DROP: left = *--sp, step++; RELEASE(left)
        case STEP_DUP: PUSH(js_dup(sp[-1]), 1)
        case STEP_TO_OBJECT: REQUIRE(JS_IsObject(sp[-1])); NEXT(1)

        case STEP_FIELD:
            left = sp[-1];
            REQUIRE(read_field(left, step, &right));
            sp[-1] = js_dup(right), step++;
            RELEASE(left)
        case STEP_METHOD: REQUIRE(read_field(sp[-1], step, &right)); PUSH(js_dup(right), 1)
        case STEP_LOCAL_FIELD: PUSH_FIELD_OF(locals[step->number])
        case STEP_ARGUMENT_FIELD: PUSH_FIELD_OF(frame->arg_buf[step->number])
        case STEP_CAPTURED_FIELD: PUSH_FIELD_OF(*captured[step->number]->pvalue)
        case STEP_LOCAL_METHOD: PUSH_METHOD_OF(locals[step->number])
        case STEP_CAPTURED_METHOD: PUSH_METHOD_OF(*captured[step->number]->pvalue)
        case STEP_METHOD_TO_LOCAL:
            REQUIRE(read_field(sp[-1], step, &right));
            left = locals[step[1].number];
            locals[step[1].number] = js_dup(right);
            step += 2;
            RELEASE(left)
        case STEP_DUP_FIELD_TO_LOCAL:
            REQUIRE(read_field(sp[-1], step + 1, &right));
            left = locals[step[2].number];
            locals[step[2].number] = js_dup(right);
            step += 3;
            RELEASE(left)
        case STEP_PUT_FIELD: {
            left = sp[-2];
            REQUIRE(JS_IsObject(left));
            JSObject *object = JS_VALUE_GET_OBJ(left);
            uint32_t found = find_named(object->shape, step);
            REQUIRE(found && get_shape_prop(object->shape)[found - 1].flags == JS_PROP_C_W_E);
            REQUIRE(overwrite(&object->prop[found - 1].u.value, sp[-1]));
            sp -= 2, step++;
            RELEASE(left)
        }
        case STEP_DEFINE_FIELD: {
            JSObject *object = JS_VALUE_GET_OBJ(sp[-2]);
            REQUIRE(JS_IsObject(sp[-2]) && object->shape == step->old_shape);
            REQUIRE(object->class_id == JS_CLASS_OBJECT && object->extensible);
            JSShape *shape = step->new_shape;
            REQUIRE(js_malloc_usable_size_rt(NULL, object->prop) >= shape->prop_size * sizeof(JSProperty));
            object->shape = shape;
            object->prop[shape->prop_count - 1].u.value = *--sp;
            NEXT(1)
        }
        case STEP_ELEMENT: {
            left = sp[-2];
            JSObject *array = JS_VALUE_GET_OBJ(left);
            uint32_t place = JS_VALUE_GET_INT(sp[-1]);
            REQUIRE(JS_IsObject(left) && IS_INT(sp[-1]) && array->fast_array && place < array->u.array.count);
            switch (array->class_id) {
            case JS_CLASS_ARRAY: sp[-2] = js_dup(array->u.array.u.values[place]); break;
            case JS_CLASS_UINT8_ARRAY: sp[-2] = js_int32(array->u.array.u.uint8_ptr[place]); break;
            default: goto leave;
            }
            sp--, step++;
            RELEASE(left)
        }
        case STEP_PUT_ELEMENT:
            left = sp[-3];
            REQUIRE(JS_IsObject(left) && IS_INT(sp[-2]));
            REQUIRE(write_element(JS_VALUE_GET_OBJ(left), JS_VALUE_GET_INT(sp[-2]), sp[-1]));
            sp -= 3, step++;
            RELEASE(left)

        case STEP_JUMP: JUMP(step->target)
        case STEP_JUMP_IF:
        case STEP_NOT: {
            left = sp[-1];
            bool is_plain = (uint32_t)JS_VALUE_GET_TAG(left) <= JS_TAG_UNDEFINED;
            REQUIRE(is_plain || JS_IsObject(left));
            bool is_true = JS_VALUE_GET_INT(left) != 0;
            if (step->kind == STEP_NOT) {
                sp[-1] = js_bool(!is_true), step++;
            } else {
                step = is_true == step->flags ? step->target : step + 1, sp--;
                frame->cur_pc = step->pc + 1;
            }
            RELEASE(left)
        }
        case STEP_IS_NULLISH:
            left = sp[-1];
            sp[-1] = js_bool(JS_IsUndefined(left) || JS_IsNull(left)), step++;
            RELEASE(left)
        case STEP_JUMP_UNLESS_NULLISH:
            step = JS_IsUndefined(sp[-1]) || JS_IsNull(sp[-1]) ? step + 3 : step[2].target;
            continue;
        case STEP_COMPARE_AND_ENSURE:
            if (likely(is_ensure(sp[-3]) && compare_numbers(sp[-2], sp[-1]) & step->flags)) {
                sp -= 3;
                NEXT(4)
            }
        case STEP_COMPARE: {
            int outcome = compare_numbers(sp[-2], sp[-1]);
            REQUIRE(outcome);
            REPLACE_TWO(js_bool(outcome & step->flags))
        }
        case STEP_COMPARE_AND_JUMP: {
            int outcome = compare_numbers(sp[-2], sp[-1]);
            REQUIRE(outcome);
            sp -= 2;
            if ((bool)(outcome & step->flags) == step[1].flags)
                JUMP(step[1].target)
            NEXT(2)
        }

        case STEP_ADD: ARITHMETIC(+, false)
        case STEP_SUBTRACT: ARITHMETIC(-, false)
        case STEP_MULTIPLY: ARITHMETIC(*, true)
        case STEP_DIVIDE:
            REQUIRE(as_double(sp[-2], &a) && as_double(sp[-1], &b));
            REPLACE_TWO(new_number(a / b))
        case STEP_REMAINDER:
            REQUIRE(JS_VALUE_GET_INT(sp[-2]) >= 0 && JS_VALUE_GET_INT(sp[-1]) > 0);
            // Dividing integers would claim two certain registers. Floats are exact at this size.
            BITWISE(js_int32(i - j * (int32_t)((double)(int32_t)i / (int32_t)j)))
        case STEP_AND: BITWISE(js_int32(i & j))
        case STEP_OR: BITWISE(js_int32(i | j))
        case STEP_XOR: BITWISE(js_int32(i ^ j))
        case STEP_SHIFT_LEFT: BITWISE(js_int32(i << (j & 31)))
        case STEP_SHIFT_RIGHT: BITWISE(js_int32((int32_t)i >> (j & 31)))
        case STEP_SHIFT_UNSIGNED: BITWISE(js_uint32(i >> (j & 31)))

        // An intrinsic is immortal, so the reference to it need not be released.
        case STEP_ENSURE:
            if (sp[-1] != JS_TRUE || !is_ensure(sp[-2]))
                PUSH(step->constant, 1)
            sp -= 2;
            NEXT(3)
        case STEP_CALL: {
            JSValue *argv = sp - step->number;
            if (!JS_IsObject(argv[-1]) || !INTRINSIC_OF(argv[-1]) || step->flags & CALL_IS_TAIL)
                goto leave;
            REQUIRE(call_intrinsic(INTRINSIC_OF(argv[-1]), step->number, argv, &right));
            left = step->flags & CALL_HAS_THIS ? argv[-2] : JS_UNDEFINED;
            sp = argv - (step++->flags & CALL_HAS_THIS);
            sp[-1] = right;
            RELEASE(left)
        }
        }
    }
leave:
    cursor.step = step;
    cursor.sp = sp;
}

#undef NEXT
#undef PUSH
