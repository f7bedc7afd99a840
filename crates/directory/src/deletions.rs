//! Which worlds have been deleted. Ids are counters, so runs of them take a row for each world that exists, at most.

use std::ops::Bound;

use reprise_store::{Direction, KeyRange, Store, Tables, WriteError};
use reprise_types::{Data, IndexId, WorldId};

use super::schema::{DELETION_RUNS, DELETIONS, WORLDS};
use super::{Deletion, DeletionRun, key, unpack};
use crate::limits::DELETIONS_PER_CALL;

/// Whether a world was once listed, and never will be again. It takes a row to say so and the lack of
/// another, so that no one flipped bit can have a node erase a world.
pub fn is_deleted(tables: &Tables, id: WorldId) -> bool {
    let has_row = |table| tables.get(table, &key(&id.0)).is_some();
    (has_row(DELETIONS) || run_of(tables, id).is_some()) && !has_row(WORLDS)
}

/// In order. They lack any deletions that an earlier revision has made, until those have joined them.
pub fn deletion_runs(tables: &Tables) -> impl Iterator<Item = DeletionRun> {
    tables.rows(DELETION_RUNS).map(unpack).filter(is_sound)
}

/// Those that end with this world or a later one.
pub fn deletion_runs_from(tables: &Tables, id: WorldId) -> impl Iterator<Item = DeletionRun> {
    let onwards = KeyRange::new(Bound::Included(&key(&id.0)), Bound::Unbounded);
    let rows = tables.scan(
        DELETION_RUNS,
        IndexId::PRIMARY,
        &onwards,
        Direction::Forward,
    );
    rows.map(unpack).filter(is_sound)
}

/// Has the latest deletion join the runs, and some of those that earlier revisions have left.
pub(super) fn join_runs(store: &mut Store) -> Result<(), WriteError> {
    let rows = store.tables().rows(DELETIONS).take(DELETIONS_PER_CALL);
    for Deletion { world } in rows.map(unpack).collect::<Vec<_>>() {
        store.delete(DELETIONS, &key(&world.0));
        let (mut first, mut last) = (world, world);
        for neighbour in [world.0.saturating_sub(1), world.0.saturating_add(1)] {
            if let Some(run) = run_of(store.tables(), WorldId(neighbour)) {
                store.delete(DELETION_RUNS, &key(&run.last.0));
                (first, last) = (first.min(run.first), last.max(run.last));
            }
        }
        let count = last.0 - first.0 + 1;
        store.insert(
            DELETION_RUNS,
            &DeletionRun { last, first, count }.to_packed(),
        )?;
    }
    Ok(())
}

fn run_of(tables: &Tables, id: WorldId) -> Option<DeletionRun> {
    let onwards = KeyRange::new(Bound::Included(&key(&id.0)), Bound::Unbounded);
    let mut rows = tables.scan(
        DELETION_RUNS,
        IndexId::PRIMARY,
        &onwards,
        Direction::Forward,
    );
    let run: DeletionRun = unpack(rows.next()?);
    (is_sound(&run) && (run.first..=run.last).contains(&id)).then_some(run)
}

fn is_sound(run: &DeletionRun) -> bool {
    run.first.0.wrapping_add(run.count) == run.last.0.wrapping_add(1)
}
