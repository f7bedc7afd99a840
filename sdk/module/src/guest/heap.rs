//! An allocator for a heap that lives for one call.
//!
//! Blocks come in powers of two. A freed one waits on its size's list, and a new one is cut from
//! the top of the heap. Nothing is ever merged: the reset after the call does that. So allocating
//! is a few instructions, and reuses the bytes that the call has already dirtied.

use std::alloc::{GlobalAlloc, Layout};
use std::arch::wasm32;
use std::cell::Cell;
use std::ptr;

const PAGE_BYTES: usize = 64 << 10;
/// What is ready before a call starts. Growing the memory during one is costly.
const RESERVE_BYTES: usize = 512 << 10;
/// Room for a list's link, and an alignment that suits nearly every type.
const SMALLEST_BLOCK_BYTES: usize = 16;

#[global_allocator]
static HEAP: Heap = Heap {
    top: Cell::new(0),
    end: Cell::new(0),
    is_prepared: Cell::new(false),
    free: [const { Cell::new(ptr::null_mut()) }; usize::BITS as usize],
};

struct Heap {
    /// From here to `end` has never been handed out.
    top: Cell<usize>,
    end: Cell<usize>,
    is_prepared: Cell<bool>,
    /// For each power of two, the last block freed. It starts with a pointer to the one before.
    free: [Cell<*mut u8>; usize::BITS as usize],
}

// SAFETY: a module has one thread.
unsafe impl Sync for Heap {}

pub(super) fn reserve() {
    HEAP.grow(RESERVE_BYTES);
    HEAP.is_prepared.set(true);
}

fn block_bytes(size: usize) -> usize {
    size.max(SMALLEST_BLOCK_BYTES).next_power_of_two()
}

impl Heap {
    fn list(&self, block_bytes: usize) -> &Cell<*mut u8> {
        &self.free[block_bytes.trailing_zeros() as usize % self.free.len()]
    }

    #[inline(never)]
    fn cut(&self, bytes: usize, align: usize) -> *mut u8 {
        let worst_case = bytes.saturating_add(align);
        if self.end.get() - self.top.get() < worst_case {
            self.grow(worst_case);
        }
        let start = self.top.get().next_multiple_of(align);
        self.top.set(start + bytes);
        ptr::with_exposed_provenance_mut(start)
    }

    /// The host ends the call if it will not give this much.
    #[cold]
    fn grow(&self, bytes: usize) {
        // Declared memory is added by the host, after the module has been prepared.
        let present = wasm32::memory_size(0) * PAGE_BYTES;
        if self.is_prepared.get() && present - self.top.get() >= bytes {
            return self.end.set(present);
        }
        let pages = bytes.div_ceil(PAGE_BYTES);
        let start = wasm32::memory_grow(0, pages) * PAGE_BYTES;
        if start != self.end.get() {
            self.top.set(start);
        }
        self.end.set(start + pages * PAGE_BYTES);
    }
}

// SAFETY: a block is large enough and aligned, and is on a list only while no one holds it.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = block_bytes(layout.size());
        let list = self.list(bytes);
        let block = list.get();
        if block.is_null() || !block.addr().is_multiple_of(layout.align()) {
            return self.cut(bytes, layout.align());
        }
        // SAFETY: `dealloc` left the link there.
        list.set(unsafe { block.cast::<*mut u8>().read() });
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let list = self.list(block_bytes(layout.size()));
        // SAFETY: the block is ours again, and every block can hold a pointer.
        unsafe { block.cast::<*mut u8>().write(list.replace(block)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if block_bytes(size) == block_bytes(layout.size()) {
            return block;
        }
        // SAFETY: the caller vouches for the block and the new size, and two blocks never overlap.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            moved.copy_from_nonoverlapping(block, layout.size().min(size));
            self.dealloc(block, layout);
            moved
        }
    }
}
