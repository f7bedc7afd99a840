// The host's functions and constants, as `crates/types/src/abi.rs` defines them.

#define IMPORT(name) __attribute__((import_module("reprise_v1"), import_name(#name)))

IMPORT(script) uint32_t host_script(void *out, uint32_t room);
IMPORT(input) void host_input(void *out);
IMPORT(seed) void host_seed(void *out);
IMPORT(session) uint64_t host_session(void);
IMPORT(end_sessions) void host_end_sessions(const void *player, const void *text, uint32_t length);
IMPORT(outside)
int32_t host_outside(uint32_t operation, const void *argument, uint32_t length, void *out,
                     uint32_t room);
IMPORT(get)
int32_t host_get(uint32_t table, uint32_t index, const void *key, uint32_t key_length, void *out,
                 uint32_t room);
IMPORT(scan)
uint64_t host_scan(uint32_t table, uint32_t index, uint32_t flags, const void *lower,
                   uint32_t lower_length, const void *upper, uint32_t upper_length,
                   const void *after, uint32_t after_length, void *out, uint32_t room,
                   uint32_t max_rows);
IMPORT(scan_box)
uint64_t host_scan_box(uint32_t table, uint32_t index, uint32_t flags, const void *lower,
                       uint32_t lower_length, const void *upper, uint32_t upper_length,
                       const void *after, uint32_t after_length, void *out, uint32_t room,
                       uint32_t max_rows, uint32_t offset, const void *bounds,
                       uint32_t bounds_length);
IMPORT(count_range)
uint64_t host_count_range(uint32_t table, uint32_t index, uint32_t flags, const void *lower,
                          uint32_t lower_length, const void *upper, uint32_t upper_length,
                          const void *after, uint32_t after_length, uint32_t max_rows,
                          uint32_t offset, const void *bounds, uint32_t bounds_length);
IMPORT(count) uint64_t host_count(uint32_t table);
IMPORT(insert) int32_t host_insert(uint32_t table, const void *row, uint32_t length, uint64_t *number);
IMPORT(update) int32_t host_update(uint32_t table, const void *row, uint32_t length);
IMPORT(upsert) int32_t host_upsert(uint32_t table, const void *row, uint32_t length);
IMPORT(delete) int32_t host_delete(uint32_t table, const void *key, uint32_t key_length);
IMPORT(emit) void host_emit(uint32_t table, const void *row, uint32_t length);
IMPORT(log) void host_log(uint32_t level, const void *text, uint32_t length);
IMPORT(finish) void host_finish(uint32_t how, const void *bytes, uint32_t length);
IMPORT(panic) _Noreturn void host_panic(const void *text, uint32_t length);

enum { STATUS_DONE = 0, STATUS_MISSING = -1, STATUS_DUPLICATE = -2 };
enum { OPERATION_BUDGET_LEFT = 17 };
enum { FINISH_VALUE = 0, FINISH_ERROR = 1 };
enum { SCAN_BACKWARD = 1, SCAN_EXCLUDE_LOWER = 2, SCAN_EXCLUDE_UPPER = 4 };
enum { SCAN_LENGTH_BYTES = 4, MAX_INDEXES = 16, MAX_COLUMNS = 256 };
static const uint32_t BACKTRACE = UINT32_MAX;

// The start of a call's input. The packed arguments follow it.
typedef struct {
    uint64_t caller_low, caller_high;
    int64_t time_us;
    uint64_t position;
} CallHeader;
