//! Counts what is allocated, in builds for tests. The process's size cannot show a small leak, since the heap
//! grows 32 MB at a time and is slow to shrink.

use std::alloc::{GlobalAlloc, Layout};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};
use std::{env, fs};

use mimalloc::MiMalloc;

/// Names a file that is to hold how many bytes more are allocated than when the node began.
const VARIABLE: &str = "REPRISE_HEAP_FILE";

static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static BYTES: AtomicIsize = AtomicIsize::new(0);

/// mimalloc, which keeps that count if it has been asked for.
pub struct Allocator;

fn count(bytes: isize) {
    if IS_COUNTING.load(Relaxed) {
        BYTES.fetch_add(bytes, Relaxed);
    }
}

// SAFETY: mimalloc does all the work.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises are passed on.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the same.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        // SAFETY: the same.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the same.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

pub(crate) struct Gauge(PathBuf);

impl Gauge {
    pub(crate) fn if_asked_for() -> Option<Self> {
        let path = env::var_os(VARIABLE)?;
        IS_COUNTING.store(true, Relaxed);
        Some(Self(path.into()))
    }

    /// A reader may find the file empty.
    pub(crate) fn write(&self) {
        _ = fs::write(&self.0, BYTES.load(Relaxed).to_string());
    }
}
