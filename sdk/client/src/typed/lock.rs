//! The lock on a world's tables, which a game may take again while it holds it.
//!
//! With a plain lock, an update would wait for the first guard, and the second guard for the update. If no
//! reader waited, threads whose guards overlap could keep updates out for good.

use std::cell::Cell;
use std::ops::Deref;
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::time::Instant;

/// How long a waiting update holds back threads that have no guard. One that has may be waiting for them.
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
            (self.tables).try_read_until((wanted_at + UPDATE_PRIORITY).into_std())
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
