//! The lock on a world's tables, which a game may take again while it holds it.
//!
//! With a plain lock, an update would wait for the first guard, and the second guard for the update. If no
//! reader waited, threads whose guards overlap could keep updates out for good.

use std::cell::Cell;
use std::ops::Deref;
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::Instant;

/// How long a waiting update first holds back threads that have no guard. One that has may be waiting for them, so it
/// then lets them by and holds them back in turns. Each turn is as long as all before it, so one is long enough.
const UPDATE_PRIORITY: Duration = Duration::from_millis(100);

thread_local! {
    /// How many guards this thread holds.
    static GUARDS: Cell<usize> = const { Cell::new(0) };
}

#[derive(Default)]
pub(super) struct TablesLock<Tables> {
    tables: RwLock<Tables>,
    /// When the latest update began to wait.
    wanted_at: Mutex<Option<Instant>>,
}

/// A world's tables, all at one position. Updates wait until it is dropped.
pub struct TablesGuard<'a, Tables>(RwLockReadGuard<'a, Tables>);

impl<Tables> TablesLock<Tables> {
    pub(super) fn read(&self) -> TablesGuard<'_, Tables> {
        let in_turn = || {
            let wanted_at = self.wanted_at.lock().filter(|_| GUARDS.get() == 0)?;
            let (waited, mut turn_ends, mut is_held_back) =
                (wanted_at.elapsed(), UPDATE_PRIORITY, true);
            while turn_ends <= waited {
                (turn_ends, is_held_back) = (turn_ends * 2, !is_held_back);
            }
            let deadline = is_held_back.then(|| (wanted_at + turn_ends).into_std())?;
            self.tables.try_read_until(deadline)
        };
        let guard = self.tables.try_read().or_else(in_turn);
        let guard = guard.unwrap_or_else(|| self.tables.read_recursive());
        GUARDS.set(GUARDS.get() + 1);
        TablesGuard(guard)
    }

    pub(super) fn write(&self) -> RwLockWriteGuard<'_, Tables> {
        *self.wanted_at.lock() = Some(Instant::now());
        self.tables.write()
    }
}

impl<Tables> Deref for TablesGuard<'_, Tables> {
    type Target = Tables;

    fn deref(&self) -> &Tables {
        &self.0
    }
}

impl<Tables> Drop for TablesGuard<'_, Tables> {
    fn drop(&mut self) {
        GUARDS.set(GUARDS.get().saturating_sub(1));
    }
}

#[cfg(test)]
#[allow(
    clippy::disallowed_methods,
    reason = "a lock is tested with real threads"
)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn an_update_that_has_waited_for_one_long_read_still_passes_reads_that_overlap() {
        let lock = &TablesLock::<bool>::default();
        let (has_guard, taken) = mpsc::channel();
        thread::scope(|scope| {
            let long = lock.read();
            scope.spawn(|| *lock.write() = true);
            while lock.wanted_at.lock().is_none() {
                thread::yield_now();
            }
            thread::sleep(UPDATE_PRIORITY * 3 / 2);

            // Each reader keeps its guard until the next has one, unless the next is held back.
            let (mut first, mut former) = (Some(long), None);
            let is_seen = (0..30_000).any(|_| {
                let ((release, released), has_guard) = (mpsc::channel::<()>(), has_guard.clone());
                scope.spawn(move || {
                    let guard = lock.read();
                    has_guard.send(*guard).unwrap();
                    _ = released.recv();
                });
                let seen = taken.recv_timeout(UPDATE_PRIORITY / 2);
                drop((first.take(), former.replace(release)));
                thread::sleep(Duration::from_millis(2));
                seen.or_else(|_| taken.recv()).unwrap()
            });
            assert!(is_seen);
        });
    }
}
