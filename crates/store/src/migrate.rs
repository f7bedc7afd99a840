//! Carrying rows over to a new schema, a slice at a time, while the old tables are still in use.
//!
//! Only the trees that must change are made again, as drafts. A cursor passes through the old
//! tables, and writes behind it are repeated on the drafts. So the drafts always hold exactly what
//! the rows behind the cursor convert to: they follow from the tables and the cursor, and a snapshot
//! need not hold them.
//!
//! A draft also makes the [copies of indexes](crate::Store::add_partial_index) that its table cannot keep, so that the
//! switch reads no rows. From revision 5 that counts as work, and a table has a draft even for that alone.
//!
//! Rows may become far larger than they were. Beyond its room, a draft becomes hollow: it gives the same
//! sizes, hashes and errors, but keeps no more rows, and must be made again before it can be used.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use reprise_types::upgrade::{self, Descent};
use reprise_types::{Bytes, Features, IndexId, ReducerId, Revision, TableId, probe};

use crate::draft::Draft;
use crate::limits::CONVERTED_BYTES_PER_US;
use crate::table::StoredTable;
use crate::{Change, Direction, IndexPredicate, KeyRange, Tables};

/// Runs a migration function on a row. It gives the new row, and the work that it took in nominal
/// microseconds. The same row must always give the same answer.
pub type Functions<'a, E> = dyn FnMut(ReducerId, &[u8]) -> Result<(Bytes, u32), E> + 'a;

/// How far the slices have come: a new table, and the lowest old key in it that is still to do.
pub type Frontier = (TableId, Vec<u8>);

/// A change of schema that is under way. After an error it is only fit to be dropped.
pub struct Migration {
    plan: Arc<upgrade::Plan>,
    revision: Revision,
    /// By new table, for those that need any work.
    drafts: BTreeMap<TableId, Draft>,
    frontier: Frontier,
    /// By new table, how many of the converted rows have another primary key than they had.
    rekeyed: BTreeMap<TableId, u64>,
    /// The size of the converted rows beyond which it keeps no more of them.
    room_bytes: u64,
    /// What the drafts may weigh as they follow.
    most_draft_bytes: Option<u64>,
}

impl Migration {
    /// Reads no rows yet.
    pub fn new(plan: Arc<upgrade::Plan>, revision: Revision) -> Self {
        let drafts = plan.descents().map(|(id, it)| (id, draft(&plan, id, it)));
        let with_copies = Features::at(revision).upgrades_build_index_copies;
        Self {
            drafts: (drafts.filter(|(_, it)| it.tree_count(with_copies) > 0)).collect(),
            revision,
            frontier: Frontier::default(),
            rekeyed: BTreeMap::new(),
            room_bytes: u64::MAX,
            most_draft_bytes: None,
            plan,
        }
    }

    /// Makes a new migration, all at once, like one that had come to `frontier` on these tables.
    pub fn catch_up<E: From<String>>(
        &mut self,
        frontier: Frontier,
        tables: &Tables,
        functions: &mut Functions<'_, E>,
    ) -> Result<(), E> {
        self.convert_until(Some(&frontier), u64::MAX, tables, functions)?;
        self.frontier = frontier;
        Ok(())
    }

    /// Gives a new table's draft the index predicate that the table will have. It reads the rows that have been converted,
    /// whose changes must all have been followed, and changes no result but [`Self::partial_index_bytes`].
    pub fn add_partial_index(
        &mut self,
        table: TableId,
        predicate: IndexPredicate,
        tables: &Tables,
    ) {
        let end = match table.cmp(&self.frontier.0) {
            Ordering::Less => None,
            Ordering::Equal => Some(&self.frontier.1[..]),
            Ordering::Greater => Some(&[][..]),
        };
        if let Some(draft) = self.drafts.get_mut(&table) {
            draft.add_partial_index(predicate, end, tables);
        }
    }

    /// The weight of the copies that it has made for those.
    pub fn partial_index_bytes(&self) -> u64 {
        self.drafts.values().map(Draft::partial_index_bytes).sum()
    }

    /// What [`Tables::partial_index_reserve`] is to those copies.
    pub fn partial_index_reserve(&self, tables: &Tables) -> u64 {
        let reserve = |(id, descent): (TableId, &Descent)| {
            Some(self.drafts.get(&id)?.partial_index_reserve(descent, tables))
        };
        self.plan.descents().filter_map(reserve).sum()
    }

    /// Bounds the memory that converted rows take from now on. It changes no result but
    /// [`Self::index_bytes`].
    pub fn set_room(&mut self, bytes: u64) {
        self.room_bytes = bytes;
    }

    /// Has [`Self::follow`] fail as soon as [`Self::draft_bytes`] passes this.
    pub fn bound_drafts(&mut self, bytes: Option<u64>) {
        self.most_draft_bytes = bytes;
    }

    /// The weight of the trees that it has made, which is the memory that it takes beside the old tables.
    pub fn draft_bytes(&self) -> u64 {
        self.drafts.values().map(Draft::weight).sum()
    }

    /// Fails if drafts of this weight do not fit in what a world's nodes have for them.
    pub fn check_drafts(bytes: u64, most_bytes: Option<u64>) -> Result<(), String> {
        match most_bytes.filter(|&most| bytes > most) {
            None => Ok(()),
            Some(most) => Err(format!(
                "a node that holds this world is nearly full, and has only {most} bytes for the \
                 tables and indexes that the upgrade makes; delete some rows or worlds, or add a node"
            )),
        }
    }

    /// Converts again, all at once, if it has ever passed [its room](Self::set_room).
    pub fn fill<E: From<String>>(
        &mut self,
        tables: &Tables,
        functions: &mut Functions<'_, E>,
    ) -> Result<(), E> {
        if !self.drafts.values().any(|draft| draft.is_hollow) {
            return Ok(());
        }
        let afresh = Self::new(self.plan.clone(), self.revision);
        let Self { frontier, .. } = std::mem::replace(self, afresh);
        self.catch_up(frontier, tables, functions)
    }

    /// What it is carrying out.
    pub fn plan(&self) -> &Arc<upgrade::Plan> {
        &self.plan
    }

    /// How far it has come.
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// The old tables in which a converted row has another primary key than it had.
    pub fn rekeyed(&self) -> impl Iterator<Item = TableId> {
        let rekeyed = self.rekeyed.iter().filter(|(_, rows)| **rows > 0);
        rekeyed.map(|(id, _)| self.drafts[id].from)
    }

    /// How many rows it has converted, and how many there are.
    pub fn progress(&self, tables: &Tables) -> (u64, u64) {
        let drafts = self.drafts.values();
        let done = drafts.clone().map(|draft| draft.totals().count).sum();
        (done, drafts.map(|it| tables.len(it.from)).sum())
    }

    /// The size of the new tables' rows, leaving out those that are still to be converted.
    pub fn logical_bytes(&self, tables: &Tables) -> u64 {
        let bytes = |(id, descent): (TableId, &Descent)| match self.drafts.get(&id) {
            Some(draft) => draft.totals().bytes,
            None => tables.table_bytes(descent.from),
        };
        self.plan.descents().map(bytes).sum()
    }

    /// The same for [`Tables::index_bytes`].
    pub fn index_bytes(&self, tables: &Tables) -> u64 {
        let kept = self.plan.descents().flat_map(|(_, descent)| {
            let old = tables.table(descent.from);
            descent.indexes.iter().flatten().map(|&index| match index {
                IndexId::PRIMARY => old.trees[0].weight - old.totals.bytes,
                _ => old.trees[usize::from(index.0)].weight,
            })
        });
        kept.chain(self.drafts.values().map(Draft::index_bytes))
            .sum()
    }

    /// The hash of the converted rows.
    pub fn hash(&self) -> u128 {
        let hashes = self.drafts.values().map(|draft| draft.totals().hashes);
        hashes.fold(0, u128::wrapping_add)
    }

    /// Converts rows until it has done `budget_us` of nominal work. Says whether that was all.
    pub fn advance<E: From<String>>(
        &mut self,
        budget_us: u32,
        tables: &Tables,
        functions: &mut Functions<'_, E>,
    ) -> Result<bool, E> {
        self.convert_until(None, budget_us.into(), tables, functions)
    }

    fn convert_until<E: From<String>>(
        &mut self,
        end: Option<&Frontier>,
        budget_us: u64,
        tables: &Tables,
        functions: &mut Functions<'_, E>,
    ) -> Result<bool, E> {
        let (mut work_us, mut converted) = (0, Vec::new());
        let mut bytes = self.logical_bytes(tables);
        for (&id, draft) in self.drafts.range_mut(self.frontier.0..) {
            if id != self.frontier.0 {
                self.frontier = (id, Vec::new());
            }
            let (old, all) = (self.plan.old.table(draft.from), Bound::Unbounded);
            let rest = KeyRange::new(Bound::Included(&self.frontier.1), all);
            for row in tables.scan(draft.from, IndexId::PRIMARY, &rest, Direction::Forward) {
                self.frontier.1.clear();
                old.write_key(&mut self.frontier.1, IndexId::PRIMARY, row);
                if work_us >= budget_us.max(1) || end.is_some_and(|end| self.frontier >= *end) {
                    return Ok(false);
                }
                let function_us = convert(&self.plan, id, row, &mut converted, functions)?;
                bytes += converted.len() as u64;
                draft.is_hollow |= bytes > self.room_bytes;
                draft.add(&converted, tables)?;
                *self.rekeyed.entry(id).or_default() += is_rekeyed(&self.plan, id, row, &converted);
                let size_us = row.len().max(converted.len()) / CONVERTED_BYTES_PER_US;
                let trees =
                    draft.tree_count(Features::at(self.revision).upgrades_build_index_copies);
                work_us += u64::from(function_us) + (trees + size_us) as u64;
            }
        }
        // The switch may have to wait, and every write meanwhile is behind the frontier.
        self.frontier = (TableId(u16::MAX), Vec::new());
        Ok(true)
    }

    /// Repeats on the drafts what whole transactions did behind the frontier. A row may become far
    /// larger than it was, so this fails as soon as the new rows and their indexes pass `most_bytes`.
    pub fn follow<E: From<String>>(
        &mut self,
        changes: &[Change],
        tables: &Tables,
        most_bytes: u64,
        functions: &mut Functions<'_, E>,
    ) -> Result<(), E> {
        let (mut bytes, mut index_bytes) = (self.logical_bytes(tables), self.index_bytes(tables));
        let mut draft_bytes = self.draft_bytes();
        let (frontier, mut converted) = ((self.frontier.0, &self.frontier.1[..]), Vec::new());
        for (&id, draft) in self.drafts.range_mut(..=frontier.0) {
            let mut net = BTreeMap::new();
            let is_behind = |it: &&Change| it.table == draft.from && (id, &it.key[..]) < frontier;
            for change in changes.iter().filter(is_behind) {
                probe::reached("store: a converted row was written");
                net.entry(&change.key).or_insert((&change.before, &None)).1 = &change.after;
            }
            if probe::planted("migration-misses-deletes") {
                net.retain(|_, (_, after)| after.is_some());
            }

            index_bytes -= draft.index_bytes();
            draft_bytes -= draft.weight();
            // All go before any comes back, since two rows may have swapped a unique value.
            for before in net.values().filter_map(|(before, _)| before.as_ref()) {
                convert(&self.plan, id, before, &mut converted, functions)?;
                draft.remove(&converted)?;
                bytes -= converted.len() as u64;
                *self.rekeyed.entry(id).or_default() -=
                    is_rekeyed(&self.plan, id, before, &converted);
            }
            for after in net.values().filter_map(|(_, after)| after.as_ref()) {
                convert(&self.plan, id, after, &mut converted, functions)?;
                bytes += converted.len() as u64;
                draft.is_hollow |= bytes > self.room_bytes;
                draft.add(&converted, tables)?;
                if bytes + index_bytes + draft.index_bytes() > most_bytes {
                    let problem = "the converted rows would pass the world's quota; delete some, \
                                   or raise it with `reprise quota`";
                    return Err(problem.to_owned().into());
                }
                Self::check_drafts(draft_bytes + draft.weight(), self.most_draft_bytes)?;
                *self.rekeyed.entry(id).or_default() +=
                    is_rekeyed(&self.plan, id, after, &converted);
            }
            index_bytes += draft.index_bytes();
            draft_bytes += draft.weight();
        }
        Ok(())
    }

    /// The new tables, once every row is converted and it has been [filled](Self::fill). They share what
    /// they can with the old ones.
    pub fn finish(mut self, old: &Tables) -> Tables {
        let definitions = (0..).map(TableId).zip(&self.plan.new.tables);
        let tables = definitions
            .zip(&self.plan.tables)
            .map(|((id, definition), descent)| {
                let Some(descent) = descent else {
                    return StoredTable::new(definition);
                };
                let made = self.drafts.remove(&id);
                (made.unwrap_or_else(|| draft(&self.plan, id, descent))).finish(descent, old)
            });
        Tables {
            tables: tables.collect(),
            schema: self.plan.new.clone(),
            lineage: old.lineage.clone(),
            generation: old.generation,
            undone_bytes: old.undone_bytes,
        }
    }
}

fn draft(plan: &upgrade::Plan, table: TableId, descent: &Descent) -> Draft {
    Draft::new(plan.old.table(descent.from), plan.new.table(table), descent)
}

/// 1 if an old row's primary key is not that of the row which it becomes, and otherwise 0.
fn is_rekeyed(plan: &upgrade::Plan, table: TableId, row: &[u8], converted: &[u8]) -> u64 {
    let descent = plan.tables[usize::from(table.0)].as_ref();
    let Some(descent) = descent.filter(|it| it.indexes[0].is_none()) else {
        return 0;
    };
    let (mut before, mut after) = (Vec::new(), Vec::new());
    (plan.old.table(descent.from)).write_key(&mut before, IndexId::PRIMARY, row);
    (plan.new.table(table)).write_key(&mut after, IndexId::PRIMARY, converted);
    u64::from(before != after)
}

/// Leaves in `out` what an old row becomes, and returns the work of its function, if it has one.
fn convert<E>(
    plan: &upgrade::Plan,
    table: TableId,
    row: &[u8],
    out: &mut Vec<u8>,
    functions: &mut Functions<'_, E>,
) -> Result<u32, E> {
    let descent: Option<&Descent> = plan.tables[usize::from(table.0)].as_ref();
    let descent = descent.expect("only a table with a past has a draft");
    out.clear();
    match descent.function {
        Some(function) => {
            let (converted, work_us) = functions(function, row)?;
            out.extend_from_slice(&converted);
            return Ok(work_us);
        }
        None if descent.keeps_rows => out.extend_from_slice(row),
        None => descent.reshape(
            out,
            plan.old.table(descent.from),
            plan.new.table(table),
            row,
        ),
    }
    Ok(0)
}
