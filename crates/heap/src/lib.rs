//! The allocator, and a thread that does its slow work so that no busy thread has to.
//!
//! The heap is *lean* unless the process has heavy work. It then uses small pages, and gives free ones back each
//! second. Every thread has a partly filled block for each size, so with huge pages most of a node's memory would
//! be pages that hold nothing.
//!
//! For heavy work it is *fast*: it uses huge pages, keeps what is freed, and faults new pages in ahead of need. The
//! first touch of one can take 5 ms on a virtual machine, and would fall on whichever thread happened to allocate.
//! `journal/decisions/page-faults.md` and `journal/decisions/lean-heap.md` have the measurements.

#[cfg(target_os = "linux")]
mod ahead;
#[cfg(debug_assertions)]
mod counting;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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
/// How often a fast heap's does. A snapshot's is needed again sooner.
const FAST_RELEASE_INTERVAL: Duration = Duration::from_secs(300);
/// mimalloc's `mi_option_purge_delay`, which its bindings do not name.
const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;

static IS_FAST: AtomicBool = AtomicBool::new(false);

/// Says whether the heap is to spend memory on speed.
pub fn set_fast(is_fast: bool) {
    IS_FAST.store(is_fast, Relaxed);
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
    ahead::allow_huge_pages(IS_FAST.load(Relaxed));
    let builder = thread::Builder::new().name("heap".to_owned());
    builder.spawn(keep_tending).map(drop)
}

fn keep_tending() {
    #[cfg(target_os = "linux")]
    let mut huge_pages = ahead::HugePages::default();
    #[cfg(debug_assertions)]
    let gauge = counting::Gauge::if_asked_for();
    let mut released_at = Instant::now();
    loop {
        let is_fast = IS_FAST.load(Relaxed);
        #[cfg(target_os = "linux")]
        huge_pages.keep(is_fast);
        #[cfg(debug_assertions)]
        gauge.iter().for_each(counting::Gauge::write);
        thread::sleep(LOOK_INTERVAL);

        let interval = match is_fast {
            true => FAST_RELEASE_INTERVAL,
            false => LEAN_RELEASE_INTERVAL,
        };
        if released_at.elapsed() >= interval {
            released_at = Instant::now();
            // SAFETY: it may be called from any thread, at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    }
}
