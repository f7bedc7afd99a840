//! How the directory gains tables and rules, while its old logs and snapshots keep their hashes.
//!
//! It always has the whole schema. A later table is written only by later rules, which no old log
//! names, and it counts towards the hash only once it has been written.

use std::sync::Arc;

use reprise_store::{Store, Tables};
use reprise_types::{Features, Revision, Schema, TableId};

use super::schema;

/// How many tables the directory had in format 4.
const FIRST_TABLES: u16 = 8;
/// How many tables and rules the binaries of earlier revisions know.
const KNOWN_AT_REVISION_6: (usize, usize) = (16, 30);
const KNOWN_AT_REVISION_7: (usize, usize) = (20, 34);

/// The hash of the directory's tables.
pub fn hash(tables: &Tables) -> u128 {
    let counts = |&table: &TableId| {
        table.0 < FIRST_TABLES || tables.len(table) > 0 || tables.counter(table) > 0
    };
    let hashes = ids(tables).filter(counts).map(|it| tables.table_hash(it).0);
    hashes.fold(0, u128::wrapping_add)
}

/// Gives a snapshot's tables the whole schema. It fails if theirs is not an earlier one.
pub fn grow(tables: Tables) -> Option<Tables> {
    let (old, whole) = (tables.schema(), schema());
    if *old == whole {
        return Some(tables);
    }
    if !whole.tables.starts_with(&old.tables) || !whole.reducers.starts_with(&old.reducers) {
        return None;
    }
    recast(&tables, whole)
}

/// The tables for a snapshot. Until the revision has risen, an older binary may have to load that, and it refuses a
/// schema that is longer than its own.
pub fn shrink(tables: Tables, revision: Revision) -> Tables {
    let (known_tables, known_rules) = match Features::at(revision) {
        it if it.records_restores => return tables,
        it if it.keeps_final_receipts => KNOWN_AT_REVISION_7,
        _ => KNOWN_AT_REVISION_6,
    };
    let whole = schema();
    let known = Schema {
        tables: whole.tables[..known_tables].to_vec(),
        reducers: whole.reducers[..known_rules].to_vec(),
    };
    // Only corrupted rows can fail to be copied, and the snapshot's own checks find those.
    recast(&tables, Arc::new(known))
        .filter(|it| hash(it) == hash(&tables))
        .unwrap_or(tables)
}

/// Copies the tables that both schemas have.
fn recast(tables: &Tables, schema: Arc<Schema>) -> Option<Tables> {
    let shared = ids(tables).take(schema.tables.len());
    let mut store = Store::new(schema);
    for table in shared {
        (tables
            .rows(table)
            .try_for_each(|row| store.put_back(table, row)))
        .ok()?;
        store.raise_counter(table, tables.counter(table));
    }
    store.commit(&mut Vec::new());
    Some(store.freeze())
}

fn ids(tables: &Tables) -> impl Iterator<Item = TableId> + use<> {
    (0..tables.schema().tables.len() as u16).map(TableId)
}

#[cfg(test)]
mod tests {
    use reprise_types::{Data, WorldId};

    use super::*;
    use crate::WorldRow;
    use crate::schema::WORLDS;

    #[test]
    fn a_directory_of_format_4_keeps_its_rows_its_counters_and_its_hash() {
        let mut old = Store::new(Arc::new(Schema {
            tables: schema().tables[..8].to_vec(),
            reducers: schema().reducers[..16].to_vec(),
        }));
        let row = WorldRow {
            id: WorldId(3),
            ..WorldRow::default()
        };
        old.insert(WORLDS, &row.to_packed()).unwrap();
        old.raise_counter(WORLDS, 5);
        old.commit(&mut Vec::new());

        let grown = grow(old.freeze()).unwrap();

        assert_eq!(hash(&grown), old.tables().hash().0);
        assert_eq!(crate::world(&grown, WorldId(3)), Some(row));
        assert_eq!(crate::last_position(&grown, "vale"), None);
    }

    #[test]
    fn a_snapshot_at_an_earlier_revision_names_no_later_table_or_rule() {
        let mut store = Store::new(schema());
        let row = WorldRow {
            id: WorldId(3),
            ..WorldRow::default()
        };
        store.insert(WORLDS, &row.to_packed()).unwrap();
        store.commit(&mut Vec::new());

        for (revision, table, rule) in [
            (6, "match", "create_match"),
            (7, "inherited_bits", "note_move"),
        ] {
            let saved = shrink(store.freeze(), Revision(revision));

            assert_eq!(saved.schema().tables.last().unwrap().name, table);
            assert_eq!(&*saved.schema().reducers.last().unwrap().name, rule);
            assert_eq!(hash(&grow(saved).unwrap()), hash(store.tables()));
        }
    }
}
