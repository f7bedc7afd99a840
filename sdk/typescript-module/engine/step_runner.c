// Runs a function's steps, and does for the loop what it cannot do without a call.

#include "steps.h"

#include "step_loop.c"

// Does a step that reads a property, of the value at `owner`. The result goes to `result`.
static no_inline bool get_any_field(const Step *step, JSValue *owner, JSValue *result) {
    JSValue value;
    JSObject *object = JS_IsObject(*owner) ? JS_VALUE_GET_OBJ(*owner) : NULL, *getter = NULL;
    uint32_t found = object ? find_named(object->shape, step) : 0;
    if (found && (get_shape_prop(object->shape)[found - 1].flags & JS_PROP_TMASK) == JS_PROP_GETSET)
        getter = object->prop[found - 1].u.getset.getter;
    // The transaction's getters need no frame.
    if (getter && getter->class_id == JS_CLASS_C_FUNCTION && getter->u.cfunc.magic == LEAF_MAGIC &&
        getter->u.cfunc.cproto == JS_CFUNC_getter)
        value = getter->u.cfunc.c_function.getter(context, *owner);
    else
        value = JS_GetProperty(context, *owner, step->name);
    if (JS_IsException(value))
        return false;
    if (result == owner)
        JS_FreeValue(context, *owner);
    *result = value;
    return true;
}

static no_inline JSValue new_literal(const Step *step) {
    return JS_MKPTR(JS_TAG_OBJECT, new_object(step->new_shape, step->number));
}

static no_inline bool next_item(const Step *step, JSValue *sp) {
    return js_for_of_next(context, sp, -3 - step->number) == 0;
}

// Runs from `*pc` until the function returns or throws, or else until QuickJS's loop must take over.
static ALWAYS_INLINE int run_steps(JSFunctionBytecode *function, JSStackFrame *frame, JSVarRef **captured,
                                  uint8_t **pc, JSValue **top, JSValue *result) {
    const Step *step = function->steps;
    if (*pc != function->byte_code_buf)
        step += function->step_places[*pc - function->byte_code_buf];
    for (JSValue *sp = *top;;) {
        if (step->kind >= STEP_CONSTANT) {
            cursor.step = step, cursor.sp = sp, cursor.frame = frame, cursor.captured = captured;
            step_loop();
            step = cursor.step, sp = cursor.sp;
        }
        *top = sp;
        if (cursor.unreferenced) {
            JSValue unreferenced = cursor.unreferenced;
            cursor.unreferenced = 0;
            js_free_value_rt(context->rt, unreferenced);
            continue;
        }

        *pc = frame->cur_pc = step[1].pc;
        if (likely(step->kind == STEP_CALL)) {
            int argc = step->number, has_this = step->flags & CALL_HAS_THIS;
            JSValue *argv = sp - argc, self = has_this ? argv[-2] : JS_UNDEFINED;
            JSCFunction *leaf = as_leaf(argv[-1], argc);
            *result = leaf ? leaf(context, self, argc, argv)
                           : JS_CallInternal(context, argv[-1], self, JS_UNDEFINED, argc, argv, 0);
            if (unlikely(JS_IsException(*result)))
                return RAN_TO_THROW;
            if (step->flags & CALL_IS_TAIL)
                return RAN_TO_RETURN;
            sp = replace_operands(context, argv - 1 - has_this, sp, *result);
            // These two follow most calls, and here they need no dispatch.
            if (step[1].kind == STEP_DROP && !JS_VALUE_HAS_REF_COUNT(*result))
                sp--, step++;
            else if (step[1].kind == STEP_JUMP_UNLESS_NULLISH && JS_IsObject(*result))
                step = step[3].target - 1;
        } else if (step->kind == STEP_RETURN) {
            *result = *--*top;
            return RAN_TO_RETURN;
        } else if (step->kind == STEP_RETURN_UNDEFINED) {
            *result = JS_UNDEFINED;
            return RAN_TO_RETURN;
        } else if (step->kind == STEP_OBJECT) {
            *sp++ = new_literal(step);
        } else if (step->kind == STEP_FIELD || step->kind == STEP_METHOD) {
            JSValue *owner = sp - 1;
            sp += step->kind == STEP_METHOD;
            if (!get_any_field(step, owner, sp - 1))
                return RAN_TO_THROW;
        } else if (step->kind == STEP_FOR_OF_NEXT) {
            if (!next_item(step, sp))
                return RAN_TO_THROW;
            sp += 2;
        } else {
            *pc = step->pc;
            return RAN_TO_HANDOVER;
        }
        step++;
    }
}
