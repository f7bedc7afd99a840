//! Spreads a job over a whole table across many short transactions.
//!
//! The job is a timer row that remembers the last key it reached. So it survives a failover like
//! any other row, players' calls run between its slices, and deleting it cancels it.

use std::ops::Bound;
use std::time::Duration;

use reprise_types::{Blob, Data, Field, Malformed, Reader, Timestamp, Type, cursor, row};

use crate::declarations::{Declaration, TableDeclaration};
use crate::{Result, Row, Table, Timer, Tx, ensure};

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
    /// once. A slice that fails is rolled back, and ends the job. An upgrade that drops the
    /// table or changes its keys waits for the job to end. A slice fails if the job is part way
    /// through another table.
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
        let began = std::mem::take(job.progress().0);
        let Cursor(Blob(mut reached)) = began.clone();
        if let Some((key, table)) = cursor::split(&reached) {
            check_table(table, R::declaration())?;
            reached.truncate(key.len());
        }
        // Slices overwrite the due time, so the cursor carries the one that the first slice found.
        let (repeating, mut next_sweep) = (self.repeating(&job), None);
        if let Some((key, due)) = repeating.as_ref().and(cursor::split_next_sweep(&reached)) {
            next_sweep = Some(due);
            reached.truncate(key.len());
        }

        let mut has_ended = false;
        for _ in 0..slice_rows {
            // Each row is read just before its visit, which an earlier visit may have changed.
            let Some(row) = self.row_after::<R>(&reached) else {
                has_ended = true;
                break;
            };
            reached.clear();
            row.pack_key(&mut reached);
            visit(self, &mut job, row)?;
        }

        // The row of a job that repeats is there while it runs, so its reducer may have written or deleted it.
        if let Some(repeating) = &repeating {
            let Some(mut stored) = self.stored_row(&job) else {
                return Ok(has_ended.then_some(job));
            };
            let due = next_sweep.unwrap_or(*stored.progress().1);
            job = repeating.merge(&job, &stored);
            (*job.progress().0, *job.progress().1) = (Cursor::default(), due);
            cursor::note_next_sweep(&mut reached, due);
        }
        if !has_ended {
            cursor::name_table(&mut reached, R::declaration().name);
            let (cursor, due) = job.progress();
            (*cursor, *due) = (Cursor(Blob(reached)), self.time() + PAUSE);
        }
        if !has_ended || repeating.is_some() {
            self.table().upsert(&job)?;
            if repeating.is_some_and(|it| it.is_own) {
                self.fired = Some((J::declaration().id(), job.to_packed()));
            }
        } else if began != Cursor::default()
            && !has_period::<J>(&job.to_packed())
            && (self.stored_row(&job)).is_some_and(|mut it| *it.progress().0 == began)
        {
            // An earlier slice of this call has stored the job, which would visit these rows again.
            Table::<J>::delete_packed(&key_of(&job));
        }
        Ok(has_ended.then_some(job))
    }

    /// There is none unless this call is for a row of the job's table, and that row has a period.
    fn repeating<J: Job>(&self, job: &J) -> Option<Repeating> {
        let (_, fired) = (self.fired.as_ref()).filter(|it| it.0 == J::declaration().id())?;
        has_period::<J>(fired).then(|| {
            let is_own = J::from_packed(fired).is_ok_and(|it| key_of(&it) == key_of(job));
            // Another job of the table is compared with its own row.
            let other = (!is_own).then(|| self.stored_row(job)).flatten();
            Repeating {
                columns: columns_of::<J>(),
                fired: other.map_or_else(|| fired.clone(), |it| it.to_packed()),
                given: job.to_packed(),
                is_own,
            }
        })
    }

    fn stored_row<J: Job>(&self, job: &J) -> Option<J> {
        let bound = Bound::Included(key_of(job));
        self.table().by_key().between(bound.clone(), bound).first()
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

/// A key of one table is no place in another. A name that no table answers to is from before a rename, since
/// an upgrade does not drop a table under a job.
fn check_table(begun: &[u8], swept: &TableDeclaration) -> Result {
    let is_begun = |table: &TableDeclaration| {
        table.name.as_bytes() == begun || table.heritage.was.map(str::as_bytes) == Some(begun)
    };
    if is_begun(swept) {
        return Ok(());
    }
    for declaration in inventory::iter::<Declaration> {
        if let Declaration::Table(table) = declaration {
            ensure!(
                !is_begun(table),
                "this job is part way through `{}`, and cannot go on in `{}`: let it end there, or clear its cursor",
                table.name,
                swept.name
            );
        }
    }
    Ok(())
}

fn columns_of<J: Job>() -> Vec<Field> {
    let Type::Struct(columns) = J::ty() else {
        unreachable!("a table is a struct")
    };
    columns
}

fn has_period<J: Job>(packed: &[u8]) -> bool {
    (J::declaration().every).is_some_and(|every| {
        row::column(&columns_of::<J>(), packed, every) != None::<Duration>.to_packed()
    })
}

fn key_of(job: &impl Job) -> Vec<u8> {
    let mut key = Vec::new();
    job.pack_key(&mut key);
    key
}

/// A job that repeats, packed as it was when it fired or its latest slice stored it, and when it was given to a sweep.
struct Repeating {
    columns: Vec<Field>,
    fired: Vec<u8>,
    given: Vec<u8>,
    /// Whether it is the row that this call is for.
    is_own: bool,
}

impl Repeating {
    /// Takes from `stored` each column that the reducer has not changed in `job`.
    fn merge<J: Job>(&self, job: &J, stored: &J) -> J {
        let (left, stored) = (job.to_packed(), stored.to_packed());
        let [fired, given, left, stored] =
            [&self.fired, &self.given, &left, &stored].map(|it| row::columns(&self.columns, it));
        let mut merged = Vec::new();
        for ((fired, given), (left, stored)) in fired.zip(given).zip(left.zip(stored)) {
            merged.extend_from_slice(if given == fired && left == fired {
                stored
            } else {
                left
            });
        }
        J::from_packed(&merged).expect("each column is of a whole row")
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
