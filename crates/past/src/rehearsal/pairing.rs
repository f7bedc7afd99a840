//! Comparing rows across two schemas, whose tables and columns are matched as an upgrade would.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::upgrade::{Plan, is_within};
use reprise_types::{IndexId, Schema, TableId, row};

use super::TableReport;
use crate::HistoryEvent;
use crate::history_event::change_json;
use crate::limits::EXAMPLE_ROWS;

/// The recorded side comes first in every pair.
pub(super) struct Pairing {
    pairs: Vec<Pair>,
    /// Each recorded `table` and `table.column` that the candidate drops, or gives another type.
    pub(super) unpaired: Vec<String>,
    is_identical: bool,
}

/// A table that both schemas have.
struct Pair {
    ids: [TableId; 2],
    /// The places of the columns that both have.
    columns: Vec<[u16; 2]>,
}

/// The shared columns of a row.
type Shared<'a> = Vec<&'a [u8]>;

/// Each row that a history event left changed, by its pair and key, and then its events.
type Effect<'a> = (
    BTreeMap<(usize, &'a [u8]), Option<Shared<'a>>>,
    Vec<(usize, Shared<'a>)>,
);

impl Pairing {
    pub(super) fn new(plan: &Plan) -> Self {
        let (mut pairs, mut unpaired) = (Vec::new(), Vec::new());
        for (id, old) in (0..).map(TableId).zip(&plan.old.tables) {
            let Some((heir, descent)) = plan.heir_of(id) else {
                unpaired.push(old.name.clone());
                continue;
            };
            let (new, mut columns) = (&plan.new.table(heir).columns, Vec::new());
            for (place, column) in (0..).zip(&old.columns) {
                let is_alike = |other: &u16| is_within(&column.ty, &new[usize::from(*other)].ty);
                match descent.place_of(place).filter(is_alike) {
                    Some(other) => columns.push([place, other]),
                    None => unpaired.push(format!("{}.{}", old.name, column.name)),
                }
            }
            let ids = [id, heir];
            pairs.push(Pair { ids, columns });
        }
        Self {
            pairs,
            unpaired,
            is_identical: plan.old.tables == plan.new.tables,
        }
    }

    /// The order of the writes is no matter, nor is one that a later one took back.
    pub(super) fn have_same_effect(
        &self,
        recorded: &HistoryEvent,
        candidate: &HistoryEvent,
    ) -> bool {
        let is_alike = recorded.changes == candidate.changes && recorded.events == candidate.events;
        self.is_identical && is_alike || self.effect(recorded, 0) == self.effect(candidate, 1)
    }

    fn effect<'a>(&self, history_event: &'a HistoryEvent, side: usize) -> Effect<'a> {
        let pair_of = |id| self.pairs.iter().position(|pair| pair.ids[side] == id);
        let share = |pair: usize, row| self.pairs[pair].share(side, &history_event.schema, row);

        let mut rows = BTreeMap::new();
        for change in &history_event.changes {
            if let Some(pair) = pair_of(change.table) {
                let before = change.before.as_deref().map(|row| share(pair, row));
                let ends = rows.entry((pair, &*change.key)).or_insert((before, None));
                ends.1 = change.after.as_deref().map(|row| share(pair, row));
            }
        }
        let changed = rows.into_iter().filter(|(_, (first, last))| first != last);
        let events = history_event.events.iter().filter_map(|event| {
            let pair = pair_of(event.table)?;
            Some((pair, share(pair, &event.row)))
        });
        (
            changed.map(|(key, (_, last))| (key, last)).collect(),
            events.collect(),
        )
    }

    pub(super) fn compare_tables(
        &self,
        (recorded, candidate): (&Tables, &Tables),
    ) -> Vec<TableReport> {
        let may_differ = |it: &&Pair| {
            recorded.table_hash(it.ids[0]) != candidate.table_hash(it.ids[1])
                || it.columns.iter().any(|[old, new]| old != new)
        };
        let reports = self.pairs.iter().filter(may_differ);
        let reports = reports.map(|pair| pair.compare([recorded, candidate]));
        reports.filter(|it| !it.examples.is_empty()).collect()
    }
}

impl Pair {
    fn share<'a>(&self, side: usize, schema: &Schema, packed: &'a [u8]) -> Shared<'a> {
        let values = Vec::from_iter(row::columns(&schema.table(self.ids[side]).columns, packed));
        let places = self.columns.iter().map(|places| usize::from(places[side]));
        places.map(|place| values[place]).collect()
    }

    fn compare(&self, tables: [&Tables; 2]) -> TableReport {
        let [old, new] = [0, 1].map(|side| tables[side].schema().table(self.ids[side]));
        let share = |side: usize, row| self.share(side, tables[side].schema(), row);
        let twin = |side: usize, row| {
            let mut key = Vec::new();
            [old, new][side].write_key(&mut key, IndexId::PRIMARY, row);
            tables[1 - side].get(self.ids[1 - side], &key)
        };
        let olds = tables[0]
            .rows(self.ids[0])
            .map(|row| (Some(row), twin(0, row)));
        let news = tables[1]
            .rows(self.ids[1])
            .filter(|row| twin(1, row).is_none());

        let mut report = TableReport {
            table: old.name.clone(),
            ..TableReport::default()
        };
        for (before, after) in olds.chain(news.map(|row| (None, Some(row)))) {
            match (before, after) {
                (Some(before), Some(after)) if share(0, before) == share(1, after) => continue,
                (Some(_), Some(_)) => report.changed += 1,
                (Some(_), None) => report.removed += 1,
                (None, _) => report.added += 1,
            }
            if report.examples.len() < EXAMPLE_ROWS {
                report
                    .examples
                    .push(change_json((old, before), (new, after)));
            }
        }
        report
    }
}
