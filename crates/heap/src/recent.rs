//! Each thread keeps the small blocks that it has just freed, and hands them out again first.
//!
//! mimalloc goes through all the free blocks of a page before it uses one again. On a node with many worlds they have
//! left the cache by then, so most allocations would wait for memory. `journal/decisions/cheaper-work.md` has the figures.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use libmimalloc_sys::{mi_free, mi_malloc_aligned};
use mimalloc::MiMalloc;

/// The sizes are mimalloc's own, so rounding up to one wastes nothing: each multiple of the alignment up to 128 bytes,
/// and then four in each doubling.
const ALIGNMENT: usize = 16;
const CLASSES: usize = 24;
const LARGEST_BYTES: usize = class_bytes(CLASSES - 1);
/// What a thread keeps of each size.
const KEPT_BYTES_PER_CLASS: usize = 16 << 10;

/// mimalloc, behind those blocks.
#[cfg_attr(debug_assertions, expect(unreachable_pub))]
pub struct Allocator;

/// Free blocks of one size. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more it takes.
    room: Cell<usize>,
}

/// Gives a thread's blocks back as it ends.
struct Closer;

thread_local! {
    static STACKS: [Stack; CLASSES] = const { [const { Stack::closed() }; CLASSES] };
    static HAS_OPENED: Cell<bool> = const { Cell::new(false) };
    static CLOSER: Closer = const { Closer };
}

const fn class_bytes(class: usize) -> usize {
    match class {
        0..8 => (class + 1) * ALIGNMENT,
        _ => (5 + class % 4) << (class / 4 + 3),
    }
}

/// That of the least size which holds the layout, if any does.
#[inline(always)]
fn class_of(layout: Layout) -> Option<usize> {
    const BY_UNITS: [u8; LARGEST_BYTES / ALIGNMENT + 1] = {
        let (mut classes, mut units, mut class) = ([0; _], 0, 0);
        while units < classes.len() {
            class += (units * ALIGNMENT > class_bytes(class)) as usize;
            classes[units] = class as u8;
            units += 1;
        }
        classes
    };
    let class = BY_UNITS.get(layout.size().div_ceil(ALIGNMENT))?;
    (layout.align() <= ALIGNMENT).then_some(usize::from(*class))
}

impl Stack {
    const fn closed() -> Self {
        Self {
            top: Cell::new(ptr::null_mut()),
            room: Cell::new(0),
        }
    }

    #[inline(always)]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|it| !it.is_null())?;
        // SAFETY: the block is this stack's, and `push` wrote that address in it.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.set(self.room.get() + 1);
        Some(block)
    }

    /// Says whether it had room. The block must be of its size, and no one else's.
    #[inline(always)]
    unsafe fn push(&self, block: *mut u8) -> bool {
        let Some(room) = self.room.get().checked_sub(1) else {
            return false;
        };
        // SAFETY: every size is large and aligned enough for an address.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        self.room.set(room);
        true
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        STACKS.with(|stacks| {
            for stack in stacks {
                while let Some(block) = stack.pop() {
                    // SAFETY: it came from mimalloc, and was only the stack's.
                    unsafe { mi_free(block.cast()) };
                }
                stack.room.set(0);
            }
        });
    }
}

/// A thread's stacks have no room until they are sure to be emptied.
#[cold]
fn open() {
    HAS_OPENED.set(true);
    if CLOSER.try_with(|_| ()).is_ok() {
        let open =
            |(class, it): (usize, &Stack)| it.room.set(KEPT_BYTES_PER_CLASS / class_bytes(class));
        STACKS.with(|stacks| stacks.iter().enumerate().for_each(open));
    }
}

// SAFETY: every block is mimalloc's. One that has a class is always as large as that class, and is in at most one stack.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout) else {
            // SAFETY: the caller's promises are passed on.
            return unsafe { MiMalloc.alloc(layout) };
        };
        // SAFETY: the alignment is a power of two.
        let fresh = || unsafe { mi_malloc_aligned(class_bytes(class), ALIGNMENT).cast() };
        STACKS.with(|it| it[class].pop()).unwrap_or_else(fresh)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on, and a block has the size that was asked for.
        unsafe {
            if class_of(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this layout is valid, and that the block has the other.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size, layout.align());
            match (class_of(layout), class_of(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(new_layout);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the block up, and its layout has the class that it was given for.
        unsafe {
            if class_of(layout).is_some_and(|class| STACKS.with(|it| it[class].push(block))) {
                return;
            }
            mi_free(block.cast());
        }
        if !HAS_OPENED.get() {
            open();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(bytes: usize) -> Layout {
        Layout::from_size_align(bytes, 8).unwrap()
    }

    fn kept() -> usize {
        let kept = |(class, it): (usize, &Stack)| {
            KEPT_BYTES_PER_CLASS / class_bytes(class) - it.room.get()
        };
        STACKS.with(|stacks| stacks.iter().enumerate().map(kept).sum())
    }

    #[test]
    fn each_size_has_the_least_class_that_holds_it_and_mimalloc_adds_nothing() {
        for bytes in 1..=LARGEST_BYTES {
            let class = class_of(layout(bytes)).unwrap();
            assert!(class_bytes(class) >= bytes && (class == 0 || class_bytes(class - 1) < bytes));
            // SAFETY: it only computes.
            let given = unsafe { libmimalloc_sys::mi_good_size(class_bytes(class)) };
            assert_eq!(given, class_bytes(class));
        }
        assert_eq!(class_of(layout(LARGEST_BYTES + 1)), None);
        assert_eq!(class_of(Layout::from_size_align(64, 64).unwrap()), None);
    }

    #[test]
    fn the_last_block_to_be_freed_is_used_first_and_only_so_many_are_kept() {
        open();
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let blocks = [(); 100].map(|()| Allocator.alloc(layout(1000)));
            blocks.iter().for_each(|it| it.write_bytes(7, 1000));
            (blocks.iter()).for_each(|&it| Allocator.dealloc(it, layout(1000)));
            assert_eq!(kept(), 16);

            let again = Allocator.alloc_zeroed(layout(900));
            assert_eq!(again, blocks[15]);
            assert_eq!(std::slice::from_raw_parts(again, 900), [0; 900]);
        }
    }

    #[test]
    fn a_block_keeps_its_bytes_as_it_grows_and_shrinks_through_every_size() {
        let sizes = (1..3 * LARGEST_BYTES).chain((1..3 * LARGEST_BYTES).rev());
        // SAFETY: only the bytes that have been written are read.
        unsafe {
            let (mut block, mut bytes) = (Allocator.alloc_zeroed(layout(1)), 1);
            for size in sizes {
                (block, bytes) = (Allocator.realloc(block, layout(bytes), size), size);
                assert!(libmimalloc_sys::mi_usable_size(block.cast()) >= size);
                block.add(size - 1).write((size - 1) as u8);
                assert!((0..size).all(|it| block.add(it).read() == it as u8));
            }
        }
    }

    #[test]
    fn a_thread_that_is_ending_keeps_nothing() {
        open();
        // SAFETY: the block is freed at once.
        let cycle = || unsafe { Allocator.dealloc(Allocator.alloc(layout(100)), layout(100)) };
        cycle();
        assert_eq!(kept(), 1);

        drop(Closer);
        cycle();
        assert!(STACKS.with(|stacks| stacks.iter().all(|it| it.top.get().is_null())));
    }
}
