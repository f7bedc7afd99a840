//! The allocator, and a thread that does its slow work so that no busy thread has to.
//!
//! A miss of the cache on a small page is often a miss of the table of pages too, which costs most on a virtual machine.
//! But huge pages cost memory, so the heap has three [modes](Mode). In the two that use them, the program's code gets
//! them too. `page-faults.md`, `lean-heap.md` and `dense-heap.md` in `journal/decisions/` have the measurements.

#[cfg(target_os = "linux")]
mod ahead;
#[cfg(debug_assertions)]
mod counting;
#[cfg(target_os = "linux")]
mod huge;
#[cfg(target_os = "linux")]
mod pages;

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

#[cfg(not(debug_assertions))]
pub use mimalloc::MiMalloc as Allocator;

#[cfg(debug_assertions)]
pub use self::counting::Allocator;

/// How often the heap is looked at. It must take longer than this to use up what is kept ready.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a lean heap's free memory goes back to the system.
const LEAN_RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// How often a dense heap's does.
const DENSE_RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// How often a fast heap's does. A snapshot's is needed again sooner.
const FAST_RELEASE_INTERVAL: Duration = Duration::from_secs(300);
/// mimalloc's `mi_option_purge_delay`, which its bindings do not name.
const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;
/// Its `mi_option_minimal_purge_size`, and what that is for a dense heap. A smaller release would split a huge page.
const LEAST_PURGE_KIB: libmimalloc_sys::mi_option_t = 44;
const DENSE_PURGE_KIB: libc::c_long = 2048;

static MODE: AtomicU8 = AtomicU8::new(Mode::Lean as u8);

/// How much memory the heap spends on speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// Small pages, and free ones are given back each second. Every thread has a partly filled block for each size, so
    /// with huge pages most of a quiet node's memory would hold nothing.
    #[default]
    Lean,
    /// Huge pages where there is something to put in them, each given back once it is all free.
    Dense,
    /// Huge pages, which are kept when freed, and faulted in ahead of need. The first touch of one can take 5 ms on a
    /// virtual machine, and would fall on whichever thread happened to allocate.
    Fast,
}

/// It takes effect within a moment.
pub fn set_mode(mode: Mode) {
    MODE.store(mode as u8, Relaxed);
}

fn mode() -> Mode {
    [Mode::Lean, Mode::Dense, Mode::Fast][usize::from(MODE.load(Relaxed))]
}

/// Starts the thread, in a process whose global allocator is [`Allocator`].
pub fn tend() -> io::Result<()> {
    let after_our_turn = (FAST_RELEASE_INTERVAL * 4).as_millis() as libc::c_long;
    // SAFETY: the option is a number that the allocator reads each time that it frees a page.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, after_our_turn) };
    // A release that was scheduled before this would take all that is freed until it is due.
    // SAFETY: it may be called from any thread, at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
    #[cfg(target_os = "linux")]
    pages::allow_huge_pages(mode() != Mode::Lean);
    let builder = thread::Builder::new().name("heap".to_owned());
    builder.spawn(keep_tending).map(drop)
}

fn keep_tending() {
    #[cfg(target_os = "linux")]
    let mut huge_pages = huge::HugePages::default();
    #[cfg(debug_assertions)]
    let gauge = counting::Gauge::if_asked_for();
    let mut released_at = Instant::now();
    loop {
        let mode = mode();
        #[cfg(target_os = "linux")]
        huge_pages.keep(mode);
        #[cfg(debug_assertions)]
        gauge.iter().for_each(counting::Gauge::write);
        thread::sleep(LOOK_INTERVAL);

        let (interval, least_kib) = match mode {
            Mode::Lean => (LEAN_RELEASE_INTERVAL, 0),
            Mode::Dense => (DENSE_RELEASE_INTERVAL, DENSE_PURGE_KIB),
            Mode::Fast => (FAST_RELEASE_INTERVAL, 0),
        };
        if released_at.elapsed() >= interval {
            released_at = Instant::now();
            // SAFETY: the option is a number that the allocator reads each time that it releases memory.
            unsafe { libmimalloc_sys::mi_option_set(LEAST_PURGE_KIB, least_kib) };
            // SAFETY: it may be called from any thread, at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    }
}
