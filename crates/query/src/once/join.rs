//! Finding the rows of a one-off query: read one table, and look each of the others up by index.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use reprise_store::Tables;
use reprise_types::{Error, IndexId, Schema, TableId, Type};
use rustc_hash::FxHasher;

use crate::limits::{BYTES_PER_ROW_CHARGE, MAX_JOINED_TABLES};
use crate::plan::{
    Access, Column, Cut, Datum, Filter, Halt, Hidden, Merit, Region, RowRef, SortKey, Source, Toll,
    ValueSet, lookup, lookup_partial,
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
    reach: Reach,
}

/// What a probe's key may lead to.
#[derive(Debug)]
enum Reach {
    Visible,
    /// One row at most, which may be hidden.
    One,
    /// Any number of hidden rows. So those that pass the index predicate are looked up in their own index, and any
    /// other visible ones are read once, this way, and looked up in memory.
    Hidden(Option<Arc<Filter>>, Option<Access>),
}

impl Reach {
    fn around_hidden_rows(source: &Source<'_>, side: usize, filter: &Filter) -> Self {
        let rule = filter.rule_of(side);
        let predicate = source.cover.predicate_for(&rule);
        let rest = match predicate {
            Some(predicate) if predicate.keeps_all(&rule, &Region::default()) => None,
            Some(predicate) => {
                let others = predicate.failing(source.table).on_side(side);
                Some(Filter::all(vec![filter.clone(), others]))
            }
            None => Some(filter.clone()),
        };
        let rest = rest.map(|it| Access::plan(source, side, &it, &[]));
        Self::Hidden(predicate.cloned(), rest)
    }
}

/// An index, a key for it, and whether that leads only to visible rows, and only to one.
type Choice = (IndexId, Vec<(Type, KeyPart)>, [bool; 2]);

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

    /// The same, for a reader who stops at `limit` rows.
    pub(super) fn limited(
        mut self,
        limit: usize,
        sources: &[Source<'_>],
        filter: &Filter,
        order: &[SortKey],
    ) -> Self {
        if let ([source], ..usize::MAX) = (sources, limit) {
            self.access = self.access.for_first_rows(source, filter, order);
        }
        self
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
            let (side, (index, key, leads_to)) = waiting
                .iter()
                .find_map(|&side| Some((side, best_key(side, sources, &waiting, &untested)?)))?;
            let stage = Stage::take(side, sources, &mut waiting, &mut untested);
            let reach = match leads_to {
                [true, _] => Reach::Visible,
                [false, true] => Reach::One,
                [false, false] => Reach::around_hidden_rows(&sources[side], side, filter),
            };
            probes.push(Probe {
                stage,
                index,
                key,
                reach,
            });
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
            match &probe.reach {
                Reach::Hidden(Some(_), Some(access)) => format!(
                    "for each row, look up {} in index {index}, and in what is read once from {}",
                    table.name,
                    access.describe(table)
                ),
                Reach::Hidden(None, Some(access)) => format!(
                    "for each row, look up {} in what is read once from {}",
                    table.name,
                    access.describe(table)
                ),
                _ => format!("for each row, look up {} in index {index}", table.name),
            }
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
            tolls: Default::default(),
            gathered: Default::default(),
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
) -> Option<Choice> {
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
            let is_unique = index.unique && key.len() == index.columns.len();
            let is_visible = keeps_to_rule((side, &sources[side]), &index.columns, &key, untested);
            let merit = (is_unique, is_visible, key.len());
            is_linked.then_some((merit, (IndexId(id), key, [is_visible, is_unique])))
        });
    keys.min_by_key(|(merit, ..)| Reverse(*merit))
        .map(|(_, choice)| choice)
}

/// Whether a key's constants alone satisfy the table's visibility rule, if it has one.
fn keeps_to_rule(
    (side, source): (usize, &Source<'_>),
    places: &[u16],
    key: &[(Type, KeyPart)],
    untested: &[Filter],
) -> bool {
    let constant = |(&place, (_, part)): (&u16, &(Type, KeyPart))| match part {
        KeyPart::Constant(datum) => Some((place, ValueSet::of([Cut::around(datum.clone())]))),
        KeyPart::Linked(_) => None,
    };
    // A guess at what the rule finds must lead to the same plan, right or wrong.
    let is_guess = |(place, values): &(u16, ValueSet)| {
        let test = Filter::In(
            Column {
                side,
                place: *place,
            },
            values.clone(),
        );
        source.cover.found.contains(*place) && !untested.contains(&Filter::Rule(test.into()))
    };
    let constants = places.iter().zip(key).filter_map(constant);
    let constants = Vec::from_iter(constants.filter(|it| !is_guess(it)));
    let sets = Vec::from_iter(constants.iter().map(|(place, values)| (*place, values)));
    let mut rules = untested.iter().flat_map(Filter::rules);
    rules.all(|rule| !rule.reads(side) || rule.holds_within(&sets))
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
        Filter::In(ours, values) if *ours == column => values
            .only_value()
            .map(|it| KeyPart::Constant(it.into_owned())),
        _ => None,
    })
}

/// A table's visible rows, sorted by the hashes of their keys.
type Gathered<'a> = Vec<(u64, &'a [u8])>;

struct Search<'v, 'a> {
    tables: &'a Tables,
    first_side: usize,
    rows: Joined<'a>,
    hidden: Hidden,
    /// By side, as is the next.
    tolls: [Option<Toll>; MAX_JOINED_TABLES],
    gathered: [Option<Gathered<'a>>; MAX_JOINED_TABLES],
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
        let (tables, stage) = (self.tables, &probe.stage);
        let (side, table, filter) = (&stage.side, &stage.table, &stage.filter);
        match &probe.reach {
            Reach::Visible => {}
            Reach::One => (self.tolls[*side])
                .get_or_insert_with(|| Toll::new(filter, *table, tables))
                .pay(budget)?,
            Reach::Hidden(predicate, access) => {
                if let Some(predicate) = predicate {
                    let enter = |row, budget: &mut Budget| match predicate.accepts(row) {
                        true => self.enter(&probe.stage, row, rest, budget),
                        false => Ok(()),
                    };
                    lookup_partial(tables, (*table, probe.index), &prefix, budget, enter)?;
                }
                let Some(access) = access else {
                    return Ok(());
                };
                let gather = || probe.gather((access, predicate.as_deref()), tables, budget);
                // No later probe is of the same side, so it is not missed meanwhile.
                let gathered = self.gathered[*side].take();
                let rows = gathered.map_or_else(gather, Ok)?;
                let hash = hash_of(&prefix);
                let first = rows.partition_point(|(other, _)| *other < hash);
                budget.spend_rows(1)?;
                for (_, row) in rows[first..].iter().take_while(|(other, _)| *other == hash) {
                    budget.spend_on_reading(row)?;
                    let row = RowRef::new(tables.schema().table(*table), row);
                    self.enter(&probe.stage, row, rest, budget)?;
                }
                self.gathered[*side] = Some(rows);
                return Ok(());
            }
        }
        lookup(
            tables,
            (*table, probe.index),
            &prefix,
            budget,
            |row, budget| self.enter(&probe.stage, row, rest, budget),
        )
    }
}

impl Probe {
    /// Keys may share a hash, but the stage's filter tests all that is in them.
    fn gather<'a>(
        &self,
        (access, predicate): (&Access, Option<&Filter>),
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Gathered<'a>, Error> {
        let index = &tables.schema().table(self.stage.table).indexes[usize::from(self.index.0)];
        let rule = self.stage.filter.rule_of(self.stage.side);
        let (mut rows, mut key) = (Vec::new(), Vec::new());
        access.read(tables, budget, |row, budget| {
            if rule.admits(row, budget)? && predicate.is_none_or(|it| !it.accepts(row)) {
                // The first row that a seek finds has not paid for its length.
                budget.spend_rows(row.bytes.len() / BYTES_PER_ROW_CHARGE)?;
                key.clear();
                for (&place, (ty, _)) in index.columns.iter().zip(&self.key) {
                    row.datum(place).write_key(ty, &mut key);
                }
                rows.push((hash_of(&key), row.bytes));
            }
            Ok::<_, Error>(())
        })?;
        rows.sort_by_key(|(hash, _)| *hash);
        Ok(rows)
    }
}

fn hash_of(key: &[u8]) -> u64 {
    let mut hasher = FxHasher::default();
    key.hash(&mut hasher);
    hasher.finish()
}
