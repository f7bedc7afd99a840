// Random numbers that are the same on every copy and that no player can predict: ChaCha12, keyed by
// the transaction's seed. While the script is loaded there is no seed, and the key is all zeros.

enum { CHACHA_ROUNDS = 12 };

static inline void quarter_round(uint32_t *x, int a, int b, int c, int d) {
    x[d] = __builtin_rotateleft32(x[d] ^ (x[a] += x[b]), 16);
    x[b] = __builtin_rotateleft32(x[b] ^ (x[c] += x[d]), 12);
    x[d] = __builtin_rotateleft32(x[d] ^ (x[a] += x[b]), 8);
    x[b] = __builtin_rotateleft32(x[b] ^ (x[c] += x[d]), 7);
}

static no_inline void make_block(void) {
    if (call.random.blocks_made == 0 && call.is_running)
        host_seed(call.random.key);
    uint32_t start[CHACHA_WORDS] = {0}, x[CHACHA_WORDS];
    memcpy(start, "expand 32-byte k", 16);
    memcpy(start + 4, call.random.key, sizeof call.random.key);
    start[12] = call.random.blocks_made++;
    memcpy(x, start, sizeof x);
    for (int round = 0; round < CHACHA_ROUNDS; round += 2) {
#pragma unroll
        for (int i = 0; i < 4; i++)
            quarter_round(x, i, 4 + i, 8 + i, 12 + i);
#pragma unroll
        for (int i = 0; i < 4; i++)
            quarter_round(x, i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4);
    }
#pragma unroll
    for (int i = 0; i < CHACHA_WORDS; i++)
        call.random.block[i] = x[i] + start[i];
    call.random.words_left = CHACHA_WORDS;
}

static uint32_t random_u32(void) {
    if (call.random.words_left == 0)
        make_block();
    return call.random.block[CHACHA_WORDS - call.random.words_left--];
}

static uint64_t random_u64(void) {
    uint64_t low = random_u32();
    return (uint64_t)random_u32() << 32 | low;
}

NATIVE(native_random) { return js_float64((random_u64() >> 11) * 0x1p-53); }

NATIVE(tx_random_int) {
    int64_t least, end;
    if (!to_safe_integer(argv[0], &least) || !to_safe_integer(argv[1], &end) || least >= end)
        return JS_ThrowRangeError(ctx, "`randomInt(min, max)` needs whole numbers, with min < max");
    // Dropping the lowest draws leaves a whole number of each remainder.
    uint64_t span = end - least, draw;
    do
        draw = random_u64();
    while (draw < -span % span);
    return js_int64(least + draw % span);
}

NATIVE(tx_random_bytes) {
    int64_t length;
    if (!to_safe_integer(argv[0], &length) || length < 0 || length > MAX_BLOCK_BYTES / 2)
        return JS_ThrowRangeError(ctx, "`randomBytes(length)` needs a whole number, 0 or more");
    uint8_t *bytes = malloc(length + 4);
    for (uint32_t i = 0; i < length; i += 4)
        put_u32(bytes + i, random_u32());
    JSValue array = JS_NewUint8ArrayCopy(ctx, bytes, length);
    free(bytes);
    return array;
}
