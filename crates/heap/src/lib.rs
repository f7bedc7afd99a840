//! The allocator, and a thread that does its slow work so that no busy thread has to.
//!
//! The first touch of a huge page takes 0.1 ms on bare metal, and 5 ms or more on a virtual machine
//! whose host has yet to back it. Giving pages back is slow too, and they must then be faulted in
//! again. Either would fall on whichever thread happened to allocate. `journal/decisions/page-faults.md` has
//! the measurements.

#[cfg(target_os = "linux")]
mod ahead;
#[cfg(debug_assertions)]
mod counting;

use std::time::{Duration, Instant};
use std::{io, thread};

#[cfg(not(debug_assertions))]
pub use mimalloc::MiMalloc as Allocator;

#[cfg(debug_assertions)]
pub use self::counting::Allocator;

/// How often the heap is looked at. It must take longer than this to use up what is kept ready.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How often free memory goes back to the system. A snapshot's is needed again sooner.
const RELEASE_INTERVAL: Duration = Duration::from_secs(300);
/// mimalloc's `mi_option_purge_delay`, which its bindings do not name.
const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;

/// Starts the thread, in a process whose global allocator is [`Allocator`].
pub fn tend() -> io::Result<()> {
    let after_our_turn = (RELEASE_INTERVAL * 4).as_millis() as libc::c_long;
    // SAFETY: the option is a number that the allocator reads each time that it frees a page.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, after_our_turn) };
    let builder = thread::Builder::new().name("heap".to_owned());
    builder.spawn(keep_tending).map(drop)
}

fn keep_tending() {
    #[cfg(target_os = "linux")]
    let mut ahead = ahead::Ahead::new();
    #[cfg(debug_assertions)]
    let gauge = counting::Gauge::if_asked_for();
    let mut released_at = Instant::now();
    loop {
        // Where this fails, as without `/proc`, each thread takes its own faults.
        #[cfg(target_os = "linux")]
        ahead.iter_mut().for_each(|ahead| _ = ahead.keep());
        #[cfg(debug_assertions)]
        gauge.iter().for_each(counting::Gauge::write);
        thread::sleep(LOOK_INTERVAL);

        if released_at.elapsed() >= RELEASE_INTERVAL {
            released_at = Instant::now();
            // SAFETY: it may be called from any thread, at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    }
}
