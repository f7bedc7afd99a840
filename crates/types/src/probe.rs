//! Two ways for the simulator to look inside the code that ships: marks that count rare paths, and
//! planted bugs that show the checks can fail.

use std::cell::RefCell;
use std::collections::BTreeMap;

#[cfg(all(feature = "planted", not(debug_assertions)))]
compile_error!("planted bugs must never reach a release build");

/// How often each rare path was taken.
pub type Reached = BTreeMap<&'static str, u64>;

thread_local! {
    static REACHED: RefCell<Option<Reached>> = const { RefCell::new(None) };
}

/// Marks a rare path. It does nothing unless this thread is counting.
#[cold]
pub fn reached(path: &'static str) {
    REACHED.with_borrow_mut(|counts| {
        if let Some(counts) = counts {
            *counts.entry(path).or_default() += 1;
        }
    });
}

/// Whether this thread has taken a rare path since it began to count.
pub fn has_reached(path: &str) -> bool {
    REACHED.with_borrow(|counts| counts.as_ref().is_some_and(|it| it.contains_key(path)))
}

/// Runs `work`, counting the rare paths that it takes on this thread.
pub fn count_reached<T>(work: impl FnOnce() -> T) -> (T, Reached) {
    REACHED.set(Some(Reached::new()));
    let result = work();
    (result, REACHED.take().unwrap_or_default())
}

/// Whether the named bug is switched on. Without the `planted` feature it never is, and the
/// compiler removes the code that it guards.
#[cfg(not(feature = "planted"))]
#[inline(always)]
pub const fn planted(_bug: &str) -> bool {
    false
}

/// Whether the named bug is the one that `REPRISE_PLANTED` names.
#[cfg(feature = "planted")]
pub fn planted(bug: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("REPRISE_PLANTED").unwrap_or_default());
    *CHOSEN == bug
}
