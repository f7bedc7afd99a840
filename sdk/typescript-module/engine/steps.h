// Steps: a second form of the author's functions, which runs two or three times as fast as their bytecode.
//
// QuickJS's loop is so large, and makes so many calls, that the compiler keeps even its program counter
// in memory. `step_loop.c` makes no call, and does only the common cases of the common instructions.
// `step_runner.c` makes its calls. Anything else is handed to QuickJS's loop, as far as the next call
// or jump. That can be done at any step, because each stands for one instruction and uses the same stack.
// `translate.c` makes the steps.

typedef enum {
    // These are always left to the runner, and the first to QuickJS.
    STEP_OTHER, STEP_RETURN, STEP_RETURN_UNDEFINED, STEP_OBJECT, STEP_FOR_OF_NEXT,

    STEP_CONSTANT, STEP_LOCAL, STEP_ARGUMENT, STEP_CAPTURED, STEP_GLOBAL, STEP_FIRST_TWO_LOCALS,
    STEP_PUT_LOCAL, STEP_PUT_CHECKED_LOCAL, STEP_SET_LOCAL, STEP_CLEAR_LOCAL,
    STEP_DROP, STEP_DUP, STEP_TO_OBJECT,
    STEP_FIELD, STEP_METHOD, STEP_PUT_FIELD, STEP_DEFINE_FIELD, STEP_ELEMENT, STEP_PUT_ELEMENT,
    STEP_JUMP, STEP_JUMP_IF, STEP_NOT, STEP_IS_NULLISH, STEP_COMPARE,
    STEP_ADD, STEP_SUBTRACT, STEP_MULTIPLY, STEP_DIVIDE, STEP_REMAINDER,
    STEP_AND, STEP_OR, STEP_XOR, STEP_SHIFT_LEFT, STEP_SHIFT_RIGHT, STEP_SHIFT_UNSIGNED,
    STEP_CALL,

    // Each of these also does the work of the next few, which stay in place for a jump to land on.
    STEP_LOCAL_FIELD, STEP_ARGUMENT_FIELD, STEP_CAPTURED_FIELD, STEP_CAPTURED_METHOD,
    STEP_DUP_FIELD_TO_LOCAL, STEP_JUMP_UNLESS_NULLISH, STEP_COMPARE_AND_JUMP, STEP_ASSIGN_LOCAL,
    STEP_INCREMENT_LOCAL, STEP_ENSURE, STEP_COMPARE_AND_ENSURE, STEP_LOCAL_METHOD, STEP_METHOD_TO_LOCAL,
} StepKind;

// The outcomes for which a comparison holds.
enum { IF_LESS = 1, IF_EQUAL = 2, IF_GREATER = 4, IF_UNORDERED = 8 };
// How a call is made.
enum { CALL_HAS_THIS = 1, CALL_IS_TAIL = 2 };

typedef struct Step {
    uint8_t kind;
    // The flags of a comparison or a call, or the truth for which a jump is taken.
    uint8_t flags;
    // A variable's place, a count of arguments, or the properties that a new object has room for.
    uint16_t number;
    // Its instruction in the bytecode.
    uint8_t *pc;
    union {
        JSValue constant;
        const struct Step *target;
        struct {
            JSAtom name;
            uint32_t name_hash;
        };
        // Those of an object literal before and after a field is defined.
        struct {
            JSShape *old_shape, *new_shape;
        };
    };
} Step;

// Functions whose common cases the loop computes itself.
typedef enum {
    INTRINSIC_NONE, INTRINSIC_ENSURE, INTRINSIC_BIGINT, INTRINSIC_FLOOR, INTRINSIC_ABS,
    INTRINSIC_SQRT, INTRINSIC_MIN, INTRINSIC_MAX, INTRINSIC_IMUL,
} Intrinsic;

// It is kept in a field of the function's block that only QuickJS's own allocator used.
#define INTRINSIC_OF(function) (js_rc(JS_VALUE_GET_OBJ(function))->u.block_idx)
