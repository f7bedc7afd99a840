//! The allocator, and a thread that does its slow work so that no busy thread has to.
//!
//! The heap is *lean* unless the process has heavy work. It then uses small pages, and gives free ones back each
//! second. Every thread has a partly filled block for each size, so with huge pages most of a node's memory would
//! be pages that hold nothing.
//!
//! For much light work it is *dense*: it makes huge pages of only the stretches that are nearly full.
//!
//! For heavy work it is *fast*: it uses huge pages, keeps what is freed, and faults new pages in ahead of need. The
//! first touch of one can take 5 ms on a virtual machine, and would fall on whichever thread happened to allocate.
//! `journal/decisions/page-faults.md` and `journal/decisions/lean-heap.md` have the measurements.

#[cfg(target_os = "linux")]
mod ahead;
#[cfg(debug_assertions)]
mod counting;
#[cfg(target_os = "linux")]
mod dense;
#[cfg(target_os = "linux")]
mod pages;

use std::sync::{Mutex, PoisonError};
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
/// How often a dense heap's does. That splits some of its huge pages, which must then be made again.
const DENSE_RELEASE_INTERVAL: Duration = Duration::from_secs(20);
/// How often a fast heap's does. A snapshot's is needed again sooner.
const FAST_RELEASE_INTERVAL: Duration = Duration::from_secs(300);
/// mimalloc's `mi_option_purge_delay`, which its bindings do not name.
const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;

/// How much memory the heap spends on speed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// None.
    Lean,
    /// A little.
    Dense,
    /// All that helps.
    Fast,
}

static MODE: Mutex<Mode> = Mutex::new(Mode::Lean);

/// The heap takes it up within moments.
pub fn set_mode(mode: Mode) {
    *MODE.lock().unwrap_or_else(PoisonError::into_inner) = mode;
}

fn mode() -> Mode {
    *MODE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Starts the thread, in a process whose global allocator is [`Allocator`].
pub fn tend() -> io::Result<()> {
    let after_our_turn = (FAST_RELEASE_INTERVAL * 4).as_millis() as libc::c_long;
    // SAFETY: the option is a number that the allocator reads each time that it frees a page.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_MS, after_our_turn) };
    #[cfg(target_os = "linux")]
    pages::allow_huge_pages(mode() == Mode::Fast);
    let keep_tending = || {
        let mut released_at = Instant::now();
        loop {
            tend_while(mode(), &mut released_at);
        }
    };
    let builder = thread::Builder::new().name("heap".to_owned());
    builder.spawn(keep_tending).map(drop)
}

/// Where the work on pages fails, as without `/proc`, each thread takes its own faults.
fn tend_while(present: Mode, released_at: &mut Instant) {
    #[cfg(target_os = "linux")]
    let (mut ahead, mut dense) = {
        pages::allow_huge_pages(present == Mode::Fast);
        let ahead = (present == Mode::Fast).then(ahead::Ahead::new);
        let dense = (present == Mode::Dense).then(dense::Dense::default);
        (ahead.and_then(Result::ok), dense)
    };
    #[cfg(debug_assertions)]
    let gauge = counting::Gauge::if_asked_for();
    let interval = match present {
        Mode::Lean => LEAN_RELEASE_INTERVAL,
        Mode::Dense => DENSE_RELEASE_INTERVAL,
        Mode::Fast => FAST_RELEASE_INTERVAL,
    };
    while mode() == present {
        #[cfg(target_os = "linux")]
        {
            ahead.iter_mut().for_each(|it| _ = it.keep());
            dense.iter_mut().for_each(|it| _ = it.keep());
        }
        #[cfg(debug_assertions)]
        gauge.iter().for_each(counting::Gauge::write);
        thread::sleep(LOOK_INTERVAL);

        if released_at.elapsed() >= interval {
            *released_at = Instant::now();
            // SAFETY: it may be called from any thread, at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
            #[cfg(target_os = "linux")]
            dense.iter_mut().for_each(|it| _ = it.search());
        }
    }
}
