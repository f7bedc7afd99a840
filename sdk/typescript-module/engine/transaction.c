// The state of the call that is running. It is all in one struct, so that a call writes to few cards.

enum { CHACHA_WORDS = 16, USUAL_OUTPUT_BYTES = 4096 };

// The first home of `call.output`, which moves to the heap if it needs more.
static uint8_t usual_output[USUAL_OUTPUT_BYTES];

static struct {
    // It is false while the script is loaded, when there are no tables.
    bool is_running;
    // Whether it is of a migration function, which has no time, and must give every value of its row.
    bool is_migration;
    // Whether the row that is being packed takes the place of another.
    bool is_replacing;
    // Whether an optional field has been left out, so that the row as it was given is not the whole row.
    bool has_omitted;
    CallHeader header;
    // The caller as a string, once the script has asked for it.
    JSValue caller;
    // The next packed byte to read.
    const uint8_t *input;
    // What is being packed. A getter may use a table meanwhile, so each user appends its own part
    // and takes it off again.
    struct {
        uint8_t *bytes;
        uint32_t length, capacity;
    } output;
    // The scans that have begun and not ended, of all tables.
    struct Scan *open_scans;
    struct {
        uint32_t key[8], block[CHACHA_WORDS], blocks_made, words_left;
    } random;
} call = {.caller = JS_UNDEFINED, .output = {usual_output, 0, USUAL_OUTPUT_BYTES}};
