//! Spreads a job over a whole table across many short transactions.
//!
//! The job is a timer row that remembers the last key it reached. So it survives a failover like
//! any other row, players' calls run between its slices, and deleting it cancels it.

use std::ops::Bound;
use std::time::Duration;

use reprise_types::{Blob, Data, Malformed, Reader, Timestamp, Type, cursor};

use crate::{Result, Row, Timer, Tx};

/// Keeps the next slice out of the tick that ran this one.
const PAUSE: Duration = Duration::from_millis(1);

/// How far a [`Job`] has come. The default is the start of the table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(Blob);

/// A timer table with a `#[cursor]` column.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a job: give its table a `#[due]` and a `#[cursor]` column"
)]
pub trait Job: Timer {
    #[doc(hidden)]
    fn progress(&mut self) -> (&mut Cursor, &mut Timestamp);
}

impl Tx {
    /// Visits the next `slice_rows` rows of `R`, and sets the job to run again if there are more.
    /// When there are none, returns the job as the visits have left it, with its cursor back at the start.
    ///
    /// Call it from the job's timer reducer. Every row that exists throughout is visited exactly
    /// once. A slice that fails is rolled back, and ends the job. An upgrade that changes the
    /// table's keys waits for the job to end.
    ///
    /// A job with an `#[every]` column sweeps the whole table once in each period. If one of its
    /// slices fails, it tries that slice again a period later.
    ///
    /// ```
    /// # use reprise_module::prelude::*;
    /// # #[table]
    /// # struct Purse { #[key] owner: Identity, gold: u64 }
    /// #[table]
    /// struct Payday {
    ///     #[key]
    ///     id: u8,
    ///     #[due]
    ///     due: Timestamp,
    ///     #[cursor]
    ///     cursor: Cursor,
    ///     wage: u64,
    /// }
    ///
    /// #[reducer(timer)]
    /// fn pay_everyone(tx: &mut Tx, payday: Payday) -> Result {
    ///     tx.sweep(payday, 100, |tx, payday, mut purse: Purse| {
    ///         purse.gold += payday.wage;
    ///         Ok(tx.purse().update(&purse)?)
    ///     })?;
    ///     Ok(())
    /// }
    /// ```
    pub fn sweep<J: Job, R: Row>(
        &mut self,
        mut job: J,
        slice_rows: usize,
        mut visit: impl FnMut(&mut Self, &mut J, R) -> Result,
    ) -> Result<Option<J>> {
        assert!(slice_rows > 0, "a sweep must visit some rows in each slice");
        let Cursor(Blob(mut reached)) = std::mem::take(job.progress().0);
        if let Some((key, _)) = cursor::split(&reached) {
            reached.truncate(key.len());
        }
        // Slices overwrite the due time, so the cursor carries the one that the first slice found.
        let mut next_sweep = self.next_due(&job);
        if let Some((key, due)) = next_sweep.and(cursor::split_next_sweep(&reached)) {
            next_sweep = Some(due);
            reached.truncate(key.len());
        }

        for _ in 0..slice_rows {
            // Each row is read just before its visit, which an earlier visit may have changed.
            let Some(row) = self.row_after::<R>(&reached) else {
                // A visit may have deleted the row, to stop it repeating.
                if let Some(due) = self.next_due(&job).and(next_sweep) {
                    *job.progress().1 = due;
                    self.table().upsert(&job)?;
                }
                return Ok(Some(job));
            };
            reached.clear();
            row.pack_key(&mut reached);
            visit(self, &mut job, row)?;
        }

        if let Some(due) = next_sweep {
            cursor::note_next_sweep(&mut reached, due);
        }
        cursor::name_table(&mut reached, R::declaration().name);
        let (cursor, due) = job.progress();
        (*cursor, *due) = (Cursor(Blob(reached)), self.time() + PAUSE);
        self.table().upsert(&job)?;
        Ok(None)
    }

    /// When the job's stored row is due, if it repeats. The row of one that does not is deleted as it fires.
    fn next_due<J: Job>(&self, job: &J) -> Option<Timestamp> {
        J::declaration().every?;
        let mut key = Vec::new();
        job.pack_key(&mut key);
        let bound = Bound::Included(key);
        let rows = self.table::<J>().by_key().between(bound.clone(), bound);
        Some(*rows.first()?.progress().1)
    }

    fn row_after<R: Row>(&self, key: &[u8]) -> Option<R> {
        let lower = match key {
            [] => Bound::Unbounded,
            _ => Bound::Excluded(key.to_vec()),
        };
        let rows = self.table().by_key().between(lower, Bound::Unbounded);
        rows.first()
    }
}

impl Data for Cursor {
    fn ty() -> Type {
        Blob::ty()
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.0.pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Blob::unpack(reader).map(Self)
    }
}
