// What the C library asks of an operating system. The only clock is the transaction's, in UTC, and
// there are no files.

#define WASI(name, ...) int32_t __imported_wasi_snapshot_preview1_##name(__VA_ARGS__)

enum { WASI_BAD_FILE = 8 };

static _Noreturn void panic_here(const char *message);

WASI(clock_time_get, int32_t clock, int64_t precision, int32_t out) {
    if (call.is_migration)
        panic_here("a migration sees only its row, and not the time; use `onUpgrade` for that");
    *(int64_t *)out = call.header.time_us * 1000;
    return 0;
}

// QuickJS keys its hash tables with these bytes. They must be the same on every copy, and must follow
// no simple pattern: with zeros, nearly all keys collide.
WASI(random_get, int32_t out, int32_t length) {
    static uint64_t state;
    for (int32_t i = 0; i < length; i++) {
        state = state * 6364136223846793005 + 1442695040888963407;
        ((uint8_t *)out)[i] = state >> 56;
    }
    return 0;
}

WASI(fd_write, int32_t file, int32_t parts, int32_t count, int32_t out) { return WASI_BAD_FILE; }
WASI(fd_close, int32_t file) { return WASI_BAD_FILE; }
WASI(fd_fdstat_get, int32_t file, int32_t out) { return WASI_BAD_FILE; }
WASI(fd_seek, int32_t file, int64_t offset, int32_t from, int32_t out) { return WASI_BAD_FILE; }
