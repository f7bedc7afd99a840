// The allocator, which `edits.js` puts in place of QuickJS's own.
//
// It has a free list for each size class and a bump pointer, and keeps no accounts. A call starts with
// empty lists, so what it allocates lies together, and few cards of memory have to be put back.

enum {
    PAGE_BYTES = 64 << 10,
    // Blocks up to this size are multiples of 8 bytes. Larger ones are powers of two.
    MAX_SMALL_BLOCK_BYTES = 512,
    SMALL_CLASSES = MAX_SMALL_BLOCK_BYTES / 8,
    // It is more than a module may have, and small enough that no sum of sizes overflows.
    MAX_BLOCK_BYTES = 1 << 30,
};

extern char __heap_base;

static struct {
    // The part of memory that has never been handed out.
    char *next, *end;
    // The one stretch of what has been handed out that is not a block.
    char *script, *script_end;
    JSMallocBlockHeader *free_lists[SMALL_CLASSES + 32];
} heap = {&__heap_base, &__heap_base};

static inline size_t class_bytes(unsigned class) {
    return class <= SMALL_CLASSES ? class * 8 : 1u << (class - SMALL_CLASSES);
}

static inline JSMallocBlockHeader **next_free(JSMallocBlockHeader *block) {
    return (JSMallocBlockHeader **)block->user_data;
}

// Makes sure of this many unused bytes. The sandbox ends a call that asks for too many.
static no_inline void heap_reserve(size_t bytes) {
    size_t pages = ((size_t)heap.next + bytes + PAGE_BYTES - 1) / PAGE_BYTES;
    size_t present = __builtin_wasm_memory_size(0);
    if (pages > present)
        __builtin_wasm_memory_grow(0, pages - present);
    heap.end = (char *)(__builtin_wasm_memory_size(0) * PAGE_BYTES);
}

// The script is kept for good, so it takes just its own size and not that of a class.
static void *heap_allocate_script(size_t bytes) {
    heap_reserve(bytes + 8);
    heap.script = heap.next;
    heap.script_end = heap.next += (bytes + 7) / 8 * 8;
    return heap.script;
}

// Makes every block immortal, forgets those that preparing freed, and leaves this much for each call to
// use without growing.
static void heap_seal(size_t spare_bytes) {
    for (char *at = &__heap_base; (at = at == heap.script ? heap.script_end : at) < heap.next;) {
        JSMallocBlockHeader *block = (JSMallocBlockHeader *)at;
        make_immortal(block->user_data);
        at += class_bytes(block->block_size_idx);
    }
    memset(heap.free_lists, 0, sizeof heap.free_lists);
    heap_reserve(spare_bytes);
}

static inline void *heap_allocate(size_t size) {
    if (unlikely(size - 1 >= MAX_BLOCK_BYTES))
        return NULL;
    size_t whole = size + sizeof(JSMallocBlockHeader);
    unsigned class = whole <= MAX_SMALL_BLOCK_BYTES ? (whole + 7) / 8
                                                    : SMALL_CLASSES + 32 - clz32(whole - 1);
    JSMallocBlockHeader *block = heap.free_lists[class];
    if (block) {
        heap.free_lists[class] = *next_free(block);
        return block->user_data;
    }
    size_t bytes = class_bytes(class);
    if (unlikely((size_t)(heap.end - heap.next) < bytes))
        heap_reserve(bytes);
    block = (JSMallocBlockHeader *)heap.next;
    heap.next += bytes;
    block->block_size_idx = class;
    return block->user_data;
}

void *js_malloc_rt(JSRuntime *rt, size_t size) { return heap_allocate(size); }

void js_free_rt(JSRuntime *rt, void *pointer) {
    if (!pointer)
        return;
    JSMallocBlockHeader *block = js_rc(pointer);
    *next_free(block) = heap.free_lists[block->block_size_idx];
    heap.free_lists[block->block_size_idx] = block;
}

size_t js_malloc_usable_size_rt(JSRuntime *rt, const void *pointer) {
    return pointer ? class_bytes(js_rc(pointer)->block_size_idx) - sizeof(JSMallocBlockHeader) : 0;
}

void *js_calloc_rt(JSRuntime *rt, size_t count, size_t size) {
    if ((uint64_t)count * size > MAX_BLOCK_BYTES)
        return NULL;
    void *pointer = js_malloc_rt(rt, count * size);
    return pointer ? memset(pointer, 0, count * size) : NULL;
}

void *js_realloc_rt(JSRuntime *rt, void *old, size_t size) {
    size_t old_size = js_malloc_usable_size_rt(rt, old);
    if (size > 0 && size <= old_size)
        return old;
    void *moved = js_malloc_rt(rt, size);
    if (size > 0 && !moved)
        return NULL;
    if (moved && old) {
        // QuickJS keeps a block's reference count and type in its header.
        uint8_t class = js_rc(moved)->block_size_idx;
        *js_rc(moved) = *js_rc(old);
        js_rc(moved)->block_size_idx = class;
        memcpy(moved, old, old_size);
    }
    js_free_rt(rt, old);
    return moved;
}

// The C library and the glue use the same heap.
void *malloc(size_t size) { return js_malloc_rt(NULL, size ? size : 1); }
void *calloc(size_t count, size_t size) { return js_calloc_rt(NULL, count, size); }
void *realloc(void *old, size_t size) { return js_realloc_rt(NULL, old, size); }
void free(void *pointer) { js_free_rt(NULL, pointer); }
size_t malloc_usable_size(void *pointer) { return js_malloc_usable_size_rt(NULL, pointer); }
