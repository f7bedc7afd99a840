// Reference counts, which leave alone whatever was made while the module was prepared.
//
// Those objects are there again for the next call whatever becomes of them, and each count that a call
// changed would be one more card of memory to put back.

// QuickJS still adds and subtracts in a few places of its own, so an immortal count starts well above the bound.
enum { LEAST_IMMORTAL_COUNT = 1 << 29, IMMORTAL_COUNT = 1 << 30 };

static inline void make_immortal(void *block) { JS_REF_COUNT(block) = IMMORTAL_COUNT; }

static inline void retain(void *block) {
    if (JS_REF_COUNT(block) < LEAST_IMMORTAL_COUNT)
        JS_REF_COUNT(block)++;
}

// Returns whether that was the last reference.
static inline bool release(void *block) {
    return JS_REF_COUNT(block) < LEAST_IMMORTAL_COUNT && --JS_REF_COUNT(block) <= 0;
}
