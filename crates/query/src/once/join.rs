//! Finding the rows of a one-off query: read one table, and look each of the others up by index.

use std::cmp::Reverse;

use reprise_store::Tables;
use reprise_types::{Error, IndexId, Schema, TableId, Type};

use crate::limits::{BYTES_PER_ROW_CHARGE, MAX_JOINED_TABLES};
use crate::plan::{
    Access, Column, Datum, Filter, Halt, Hidden, Merit, RowRef, SortKey, Source, lookup,
};
use crate::{Budget, bad_query};

/// A row of each table, in the order of the scope.
pub(super) type Joined<'a> = [RowRef<'a>; MAX_JOINED_TABLES];

type Visit<'v, 'a> = dyn FnMut(&Joined<'a>, &mut Budget) -> Result<(), Halt> + 'v;

#[derive(Debug)]
pub(super) struct JoinPlan {
    access: Access,
    first: Stage,
    probes: Vec<Probe>,
}

/// A table's turn.
#[derive(Debug)]
struct Stage {
    side: usize,
    table: TableId,
    /// The conditions that can be tested once it has a row, and no sooner.
    filter: Filter,
    /// By side, whether the table has a row by then.
    known: [bool; MAX_JOINED_TABLES],
}

#[derive(Debug)]
struct Probe {
    stage: Stage,
    index: IndexId,
    key: Vec<(Type, KeyPart)>,
}

#[derive(Debug)]
enum KeyPart {
    Constant(Datum<'static>),
    /// Equal to a column of a table that has had its turn.
    Linked(Column),
}

impl JoinPlan {
    /// Starts from the most promising table that the others can all be reached from.
    pub(super) fn new(
        sources: &[Source<'_>],
        filter: &Filter,
        order: &[SortKey],
    ) -> Result<Self, Error> {
        let sides = 0..sources.len();
        let plans = sides.filter_map(|side| Self::starting_at(side, sources, filter, order));
        plans.min_by_key(|plan| Reverse(plan.merit())).ok_or_else(|| {
            bad_query(
                "each JOIN needs an equality with an indexed column, as in `ON b.key = a.column`, \
                 where an index of `b` starts with `key`",
            )
        })
    }

    fn starting_at(
        side: usize,
        sources: &[Source<'_>],
        filter: &Filter,
        order: &[SortKey],
    ) -> Option<Self> {
        let mut untested = filter.clone().into_conjuncts();
        let mut waiting: Vec<_> = (0..sources.len()).collect();
        let first = Stage::take(side, sources, &mut waiting, &mut untested);

        let mut probes = Vec::new();
        // A filter that never holds has lost its links, and has no rows to need them for.
        while !waiting.is_empty() && *filter != Filter::NEVER {
            let (side, (index, key)) = waiting
                .iter()
                .find_map(|&side| Some((side, best_key(side, sources, &waiting, &untested)?)))?;
            let stage = Stage::take(side, sources, &mut waiting, &mut untested);
            probes.push(Probe { stage, index, key });
        }
        let access = Access::plan(&sources[side], side, filter, order);
        Some(Self {
            access,
            first,
            probes,
        })
    }

    fn merit(&self) -> Merit {
        self.access.merit
    }

    pub(super) fn is_ordered(&self) -> bool {
        self.access.is_ordered()
    }

    pub(super) fn reads_nothing(&self) -> bool {
        self.access.reads_nothing()
    }

    /// A line for each table, in their turns.
    pub(super) fn describe(&self, schema: &Schema) -> Vec<String> {
        let table = schema.table(self.first.table);
        let first = format!("read {}: {}", table.name, self.access.describe(table));
        let probes = self.probes.iter().map(|probe| {
            let table = schema.table(probe.stage.table);
            let index = &table.indexes[usize::from(probe.index.0)].name;
            format!("for each row, look up {} in index {index}", table.name)
        });
        [first].into_iter().chain(probes).collect()
    }

    /// The table, if the plan finds all of its rows and nothing else.
    pub(super) fn whole_table(&self) -> Option<TableId> {
        (self.probes.is_empty() && self.first.filter == Filter::ALWAYS).then_some(self.first.table)
    }

    pub(super) fn run<'a>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        visit: &mut Visit<'_, 'a>,
    ) -> Result<(), Error> {
        let mut search = Search {
            tables,
            first_side: self.first.side,
            rows: Joined::default(),
            hidden: Hidden::default(),
            visit,
        };
        let ended = (self.access).read(tables, budget, |row, budget| {
            search.enter(&self.first, row, &self.probes, budget)
        });
        Halt::settle(ended)
    }
}

impl Stage {
    fn take(
        side: usize,
        sources: &[Source<'_>],
        waiting: &mut Vec<usize>,
        untested: &mut Vec<Filter>,
    ) -> Self {
        waiting.retain(|&other| other != side);
        let is_ready = |filter: &mut Filter| !waiting.iter().any(|&other| filter.reads(other));
        let filter = Filter::all(untested.extract_if(.., is_ready).collect());
        Self {
            side,
            table: sources[side].id,
            filter,
            known: std::array::from_fn(|it| it < sources.len() && !waiting.contains(&it)),
        }
    }
}

/// The index of a waiting table that the rows found so far narrow down the most, and its key.
fn best_key(
    side: usize,
    sources: &[Source<'_>],
    waiting: &[usize],
    untested: &[Filter],
) -> Option<(IndexId, Vec<(Type, KeyPart)>)> {
    let part = |&place: &u16| {
        let column = Column { side, place };
        let part = key_part(column, waiting, untested)?;
        Some((
            sources[side].table.columns[usize::from(place)].ty.clone(),
            part,
        ))
    };
    let keys = (0..)
        .zip(&sources[side].table.indexes)
        .filter_map(|(id, index)| {
            let key: Vec<_> = index.columns.iter().map_while(part).collect();
            let is_linked = key
                .iter()
                .any(|(_, part)| matches!(part, KeyPart::Linked(_)));
            let merit = (index.unique && key.len() == index.columns.len(), key.len());
            is_linked.then_some((merit, IndexId(id), key))
        });
    keys.min_by_key(|(merit, ..)| Reverse(*merit))
        .map(|(_, index, key)| (index, key))
}

fn key_part(column: Column, waiting: &[usize], untested: &[Filter]) -> Option<KeyPart> {
    let mut links = (untested.iter().filter_map(Filter::as_link))
        .flat_map(|[left, right]| [(left, right), (right, left)]);
    if let Some((_, other)) =
        links.find(|(ours, other)| *ours == column && !waiting.contains(&other.side))
    {
        return Some(KeyPart::Linked(other));
    }
    untested.iter().find_map(|filter| match filter.unmarked() {
        Filter::In(ours, values) if *ours == column => {
            values.only_value().cloned().map(KeyPart::Constant)
        }
        _ => None,
    })
}

struct Search<'v, 'a> {
    tables: &'a Tables,
    first_side: usize,
    rows: Joined<'a>,
    hidden: Hidden,
    visit: &'v mut Visit<'v, 'a>,
}

impl<'a> Search<'_, 'a> {
    /// Tries `row` for one table, with every way of going on to the rest.
    fn enter(
        &mut self,
        stage: &Stage,
        row: RowRef<'a>,
        rest: &[Probe],
        budget: &mut Budget,
    ) -> Result<(), Halt> {
        self.rows[stage.side] = row;
        if !stage
            .filter
            .holds(&self.rows, stage.side, &mut self.hidden, budget)?
        {
            return Ok(());
        }
        // Whatever comes next may read all of these rows again, however often they have been paid for.
        if stage.side != self.first_side {
            let known = self.rows.iter().zip(stage.known).filter(|(_, it)| *it);
            let bytes: usize = known.map(|(row, _)| row.bytes.len()).sum();
            budget.spend_rows(bytes / BYTES_PER_ROW_CHARGE)?;
        }
        let Some((probe, rest)) = rest.split_first() else {
            return (self.visit)(&self.rows, budget);
        };

        let mut prefix = Vec::new();
        for (ty, part) in &probe.key {
            match part {
                KeyPart::Constant(datum) => datum.write_key(ty, &mut prefix),
                KeyPart::Linked(column) => match self.rows[column.side].datum(column.place) {
                    Datum::Null => return Ok(()),
                    datum => datum.write_key(ty, &mut prefix),
                },
            }
        }
        lookup(
            self.tables,
            (probe.stage.table, probe.index),
            &prefix,
            budget,
            |row, budget| self.enter(&probe.stage, row, rest, budget),
        )
    }
}
