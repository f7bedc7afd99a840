//! Checking the rows that a node is about to act on, at a cost that does not grow with the number of worlds.
//!
//! A table's hash is the sum of its rows' hashes, and follows the writes. This keeps each world's part of that sum.
//! The parts of the worlds that have changed are read afresh, so a flipped bit in any of their rows spoils the total.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::{Corruption, Direction, KeyRange, Tables};
use reprise_types::{Data, IndexId, Reader, TableId, WorldId};

use super::schema::{
    BURDENS, CLOSED_WORLDS, COPIES, DELETIONS, DEPARTURES, FENCES, MATCHES, MOVED_NODES, NODES,
    OVERHEADS, PLACEMENTS, PREDECESSORS, QUOTAS, RETIREES, TEMPLATES, TOKENS, WORLDS,
};
use super::{key, own_row, shared_row};

/// The tables that have a world in their first column. Runs of deletions are left out, since each checks itself.
const OF_WORLDS: &[TableId] = &[
    WORLDS,
    COPIES,
    PLACEMENTS,
    DELETIONS,
    DEPARTURES,
    CLOSED_WORLDS,
    TEMPLATES,
    MATCHES,
    FENCES,
];
/// The tables that do not grow with the worlds, and are read whole.
const SMALL: &[TableId] = &[
    NODES,
    BURDENS,
    TOKENS,
    QUOTAS,
    RETIREES,
    OVERHEADS,
    MOVED_NODES,
    super::schema::STEADY_TIME,
];

/// Follows the views of one copy of the directory, in any order.
#[derive(Default)]
pub struct Checksums {
    last: Option<Tables>,
    worlds: Sums,
    predecessors: Sums,
}

/// The sum of the hashes of the rows that begin with each id, and of all of them.
#[derive(Default)]
struct Sums {
    parts: BTreeMap<u64, u32>,
    total: u32,
}

impl Checksums {
    /// Checks every row of each world that differs from the last view, and all that is said of nodes and tokens.
    pub fn check(&mut self, tables: &Tables) -> Result<(), Corruption> {
        let last = self.last.replace(tables.clone());
        let worlds = changed_ids(last.as_ref(), tables, OF_WORLDS);
        self.worlds.check(tables, OF_WORLDS, &worlds)?;

        // A new world begins where those that had its name left off.
        let mut rows = changed_ids(last.as_ref(), tables, &[PREDECESSORS]);
        let listed = (worlds.iter()).filter_map(|&it| super::world(tables, WorldId(it)));
        rows.extend(listed.flat_map(|it| [own_row(&it.name), shared_row(&it.name)]));
        self.predecessors.check(tables, &[PREDECESSORS], &rows)?;

        (SMALL.iter()).try_for_each(|&it| compare(sum(tables.rows(it)), tables, &[it]))
    }
}

impl Sums {
    fn check(
        &mut self,
        tables: &Tables,
        family: &[TableId],
        ids: &BTreeSet<u64>,
    ) -> Result<(), Corruption> {
        for &id in ids {
            let range = KeyRange::prefix(&key(&id));
            let rows = |&it| tables.scan(it, IndexId::PRIMARY, &range, Direction::Forward);
            let part = sum(family.iter().flat_map(rows));
            let former = match part {
                0 => self.parts.remove(&id),
                _ => self.parts.insert(id, part),
            };
            self.total = (self.total.wrapping_add(part)).wrapping_sub(former.unwrap_or(0));
        }
        compare(self.total, tables, family)
    }
}

fn changed_ids(old: Option<&Tables>, new: &Tables, family: &[TableId]) -> BTreeSet<u64> {
    let rows = family.iter().flat_map(|&table| match old {
        Some(old) => Vec::from_iter(new.changed_rows(old, table)),
        None => new.rows(table).collect(),
    });
    rows.filter_map(|row| u64::unpack(&mut Reader::new(row)).ok())
        .collect()
}

fn sum<'a>(rows: impl Iterator<Item = &'a [u8]>) -> u32 {
    rows.map(Tables::quick_row_hash).fold(0, u32::wrapping_add)
}

fn compare(found: u32, tables: &Tables, family: &[TableId]) -> Result<(), Corruption> {
    let hashes = family.iter().map(|&it| tables.quick_hash(it));
    if found == hashes.fold(0, u32::wrapping_add) {
        return Ok(());
    }
    let table = tables.schema().table(family[0]);
    Err(Corruption {
        table: table.name.clone(),
        index: table.indexes[0].name.clone(),
        problem: "its rows, or those that go with them, do not match their hash",
    })
}

#[cfg(test)]
mod tests {
    use reprise_store::Store;

    use super::*;
    use crate::{Placement, schema};

    #[test]
    fn a_flipped_bit_in_a_large_directory_is_found_before_a_node_would_act_on_it() {
        let mut store = Store::new(schema());
        let place = |store: &mut Store, world, order| {
            let row = Placement {
                world: WorldId(world),
                order,
                ..Placement::default()
            };
            store.upsert(PLACEMENTS, &row.to_packed()).unwrap();
            store.commit(&mut Vec::new());
        };
        (0..5000).for_each(|world| place(&mut store, world, 0));
        let before = store.freeze();
        place(&mut store, 4000, 1);

        for choice in (0..20).map(|it| 1_000_003 * it + 4000) {
            let (mut checksums, mut after) = (Checksums::default(), store.freeze());
            for sound in [&before, &after, &before] {
                assert_eq!(checksums.check(sound), Ok(()));
            }
            after.flip_bit(choice).unwrap();
            assert!(checksums.check(&after).is_err());
        }
    }
}
