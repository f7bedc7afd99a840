//! What a run of changes did to a derived query, when it may have changed what the query comes to.
//!
//! A view shows only how its rows were and how they are, each under the plain query of its moment.
//! So a player who leaves a party learns nothing of what became of its rows afterwards. An event is
//! judged by the plain query of its own moment. The same code serves a batch and a resume.

use std::collections::BTreeMap;

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::{Error, IndexId, Schema, probe};
use rustc_hash::FxHashSet;

use super::outbox::Outbox;
use super::query::{Definition, Link, OUTPUT, PARTNER};
use super::segment::Time;
use super::semijoin::is_unique;
use super::step::NetSteps;
use super::{FeedId, LiveQuery, Past};
use crate::Budget;
use crate::limits::{MAX_NARROWING_CHANGES, MAX_NARROWING_VALUES};
use crate::plan::{
    Column, Dependency, Filter, Resolver, Routes, RowRef, Selection, Undo, ValueSet,
};

pub(super) struct Replay<'a> {
    past: &'a Past,
    /// At the end of the past.
    tables: &'a Tables,
    resolvers: BTreeMap<Time, Resolver<'a>>,
}

/// The changes after some time.
struct Since<'a> {
    past: &'a Past,
    schema: &'a Schema,
    time: Time,
}

impl<'a> Replay<'a> {
    pub(super) fn new(past: &'a Past, tables: &'a Tables) -> Self {
        Self {
            past,
            tables,
            resolvers: BTreeMap::new(),
        }
    }

    /// The plain query that `query` came to at some time, and what that depended on.
    pub(super) fn resolve(
        &mut self,
        query: &LiveQuery,
        time: Time,
        budget: &mut Budget,
    ) -> Result<(LiveQuery, Vec<Dependency>), Error> {
        let resolver = self.resolver(time);
        resolver.dependencies.clear();
        let plain = query.resolve(resolver, budget)?;
        Ok((plain, std::mem::take(&mut resolver.dependencies)))
    }

    /// It reads the tables as they were before the changes.
    pub(super) fn resolver_at_start(&mut self) -> &mut Resolver<'a> {
        self.resolver(self.past.from)
    }

    /// Takes `feeds` from the rows that one plain query had to those that another has now. Without
    /// a join, it reads only the rows that changed and those that one has and the other has not.
    pub(super) fn send_rows(
        &mut self,
        [old, new]: [&LiveQuery; 2],
        feeds: &[FeedId],
        (routes, outbox): (&mut Routes, &mut Outbox),
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let narrowed = self.narrowed([old, new], routes, budget)?;
        let [old, new] = narrowed.as_ref().map_or([old, new], <[_; 2]>::each_ref);
        let mut partners = None;
        let new = self.without_join((new, Time::NOW), &mut partners, routes, budget)?;
        partners.take_if(|_| narrowed.is_some());
        let old = self.without_join((old, self.past.from), &mut partners, routes, budget)?;
        let (old, new) = (&old, &new);
        let leaving = routes.read_except([old, new], self.tables, budget)?;
        let entering = routes.read_except([new, old], self.tables, budget)?;

        let table = self.tables.schema().table(new.table);
        let net = (self.since(self.past.from)).net_steps(&[old, new], budget)?;
        // Each update is at least a byte.
        budget.spend_bytes(net.len() * feeds.len())?;

        let mut holders = |selection: &Selection, row: Option<&[u8]>| match row {
            Some(row) if selection.filter.admits(RowRef::new(table, row), budget)? => Ok(feeds),
            _ => Ok::<_, Error>(&[][..]),
        };
        let mut changed = FxHashSet::default();
        for step in net.of(new.table) {
            let (had, have) = (holders(old, step.before)?, holders(new, step.after)?);
            outbox.send_step(table, step, had, have);
            changed.extend(step.after);
        }

        let mut key = Vec::new();
        for (rows, had, have) in [(leaving, feeds, &[][..]), (entering, &[], feeds)] {
            budget.spend_bytes(rows.len() * feeds.len())?;
            for row in rows.iter().filter(|row| !changed.contains(row.bytes)) {
                key.clear();
                table.write_key(&mut key, IndexId::PRIMARY, row.bytes);
                outbox.send_moves(&key, Some(row.bytes), had, have);
            }
        }
        Ok(())
    }

    /// Sends a feed the events that its query wanted when they happened.
    pub(super) fn send_events(
        &mut self,
        query: &LiveQuery,
        feed: FeedId,
        outbox: &mut Outbox,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let table = self.tables.schema().table(query.table());
        let mut start = self.past.from;
        while start != Time::NOW && self.past.has_changes(query.table()) {
            let (plain, dependencies) = self.resolve(query, start, budget)?;
            let end = match probe::planted("event-ignores-membership") {
                true => Time::NOW,
                false => self.since(start).first_change(&dependencies, budget)?,
            };

            let wanted = plain.side(OUTPUT);
            let since = self.since(self.past.from);
            for (time, step) in since
                .past
                .find(since.schema, &[wanted], since.time, budget)?
            {
                let event = step.as_event().expect("the table holds events");
                if (start..end).contains(&time)
                    && wanted.filter.admits(RowRef::new(table, event), budget)?
                {
                    outbox.send(Operation::Event(event), [feed].iter());
                }
            }
            start = end;
        }
        Ok(())
    }

    /// Two joins that differ only in their partners, cut down to the values under which their rows can differ: those of the
    /// partners that one lacks, and of the rows that have changed. That spares reading all of their partners, unless many have.
    fn narrowed(
        &mut self,
        [old, new]: [&LiveQuery; 2],
        routes: &mut Routes,
        budget: &mut Budget,
    ) -> Result<Option<[LiveQuery; 2]>, Error> {
        let (output, schema) = (new.side(OUTPUT), self.tables.schema());
        let is_suited = |link: &&Link| {
            old.link() == Some(link)
                && old.side(OUTPUT) == output
                && !old.sides().chain(new.sides()).any(Selection::has_rule)
                && is_unique(schema.table(link[PARTNER].table), link[PARTNER].column)
                && self.past.changes(output.table) <= MAX_NARROWING_CHANGES
                && new.access(PARTNER).merit >= new.access(OUTPUT).merit
        };
        let Some(link) = new.link().filter(is_suited) else {
            return Ok(None);
        };
        let partners = [old, new].map(|it| it.side(PARTNER));
        let [had, has] = partners.map(|it| it.with_filter(it.filter.on_first_side()));
        let mut values = Vec::new();
        for ends in [[&had, &has], [&has, &had]] {
            let rows = routes.read_except(ends, self.tables, budget)?;
            values.extend(rows.iter().map(|it| it.datum(link[PARTNER].column)));
        }
        for (side, selections) in [(PARTNER, &[&had, &has][..]), (OUTPUT, &[output])] {
            let (table, end) = (schema.table(link[side].table), link[side]);
            for step in self
                .since(self.past.from)
                .net_steps(selections, budget)?
                .of(end.table)
            {
                for row in [step.before, step.after].into_iter().flatten() {
                    let row = RowRef::new(table, row);
                    if selections.iter().any(|it| it.filter.accepts(row)) {
                        values.push(row.datum(end.column));
                    }
                }
            }
        }
        if values.len() > MAX_NARROWING_VALUES {
            return Ok(None);
        }
        let (side, place) = (PARTNER, link[PARTNER].column);
        let among = Filter::among(Column { side, place }, ValueSet::list(values));
        Ok(Some(partners.map(|it| {
            let partners = it.with_filter(Filter::all(vec![it.filter.clone(), among.clone()]));
            LiveQuery::new(
                schema,
                Definition::new(output.clone(), Some((partners, *link)), None),
            )
        })))
    }

    /// A selection that had the same rows as a plain query at some time. A join is replaced by a
    /// list of the values that its partners had. If others have been `read`, only those that differ are.
    fn without_join(
        &mut self,
        (query, time): (&LiveQuery, Time),
        read: &mut Option<(Selection, Vec<RowRef<'a>>)>,
        routes: &mut Routes,
        budget: &mut Budget,
    ) -> Result<Selection, Error> {
        let output = query.side(OUTPUT);
        let Some(link) = query.link() else {
            return Ok(output.clone());
        };
        let resolver = self.resolver(time);
        let among = |side: usize, values| {
            let (selection, place) = (query.side(side), link[side].column);
            let linked = Filter::among(Column { side: 0, place }, values);
            selection.with_filter(Filter::all(vec![selection.filter.on_first_side(), linked]))
        };
        let values = |side: usize, rows: &[RowRef<'_>]| {
            ValueSet::list(rows.iter().map(|row| row.datum(link[side].column)))
        };

        let partner = query.side(PARTNER);
        if query.access(PARTNER).merit < query.access(OUTPUT).merit {
            let partners = among(PARTNER, values(OUTPUT, &resolver.rows(output, budget)?));
            return Ok(among(
                OUTPUT,
                values(PARTNER, &resolver.rows(&partners, budget)?),
            ));
        }
        let (partners, tables) = (
            partner.with_filter(partner.filter.on_first_side()),
            resolver.tables(),
        );
        let rows = match read.take() {
            Some((others, known)) => {
                let mut rows = routes.read_except([&partners, &others], tables, budget)?;
                for row in known {
                    rows.extend(partners.filter.admits(row, budget)?.then_some(row));
                }
                rows
            }
            None => partners.read(tables, budget)?,
        };
        let rows = &read.insert((partners.clone(), rows)).1;
        let rows = resolver.undone(&partners, rows.clone(), budget)?;
        Ok(among(OUTPUT, values(PARTNER, &rows)))
    }

    fn resolver(&mut self, time: Time) -> &mut Resolver<'a> {
        let (tables, since) = (self.tables, self.since(time));
        self.resolvers.entry(time).or_insert_with(|| {
            let undo = (time != Time::NOW).then(|| Box::new(since) as Box<dyn Undo<'a>>);
            Resolver::new(tables, undo)
        })
    }

    fn since(&self, time: Time) -> Since<'a> {
        Since {
            past: self.past,
            schema: self.tables.schema(),
            time,
        }
    }
}

impl<'a> Since<'a> {
    /// What has become of the rows that any of some selections of one table had, or has.
    fn net_steps(
        &self,
        selections: &[&Selection],
        budget: &mut Budget,
    ) -> Result<NetSteps<'a>, Error> {
        let steps = (self.past).find(self.schema, selections, self.time, budget)?;
        Ok(NetSteps::merge(steps.into_iter().map(|(_, step)| step)))
    }

    /// When one of these first changed, or else now.
    fn first_change(
        &self,
        dependencies: &[Dependency],
        budget: &mut Budget,
    ) -> Result<Time, Error> {
        let mut first = Time::NOW;
        for Dependency { rows, columns } in dependencies {
            let table = self.schema.table(rows.table);
            for (time, step) in self.past.find(self.schema, &[rows], self.time, budget)? {
                for row in [step.before, step.after].into_iter().flatten() {
                    if rows.filter.admits(RowRef::new(table, row), budget)?
                        && step.touches(table, *columns)
                    {
                        first = first.min(time);
                    }
                }
            }
        }
        Ok(first)
    }
}

impl<'a> Undo<'a> for Since<'a> {
    fn growth(&self, selection: &Selection, budget: &mut Budget) -> Result<i64, Error> {
        let (net, mut growth) = (self.net_steps(&[selection], budget)?, 0);
        let table = self.schema.table(selection.table);
        for step in net.of(selection.table) {
            for (row, sign) in step
                .before
                .map(|it| (it, -1))
                .into_iter()
                .chain(step.after.map(|it| (it, 1)))
            {
                growth +=
                    sign * i64::from(selection.filter.admits(RowRef::new(table, row), budget)?);
            }
        }
        Ok(growth)
    }

    fn undo(
        &self,
        selection: &Selection,
        rows: &mut Vec<RowRef<'a>>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let net = self.net_steps(&[selection], budget)?;
        let (table, steps) = (self.schema.table(selection.table), net.of(selection.table));
        let changed: FxHashSet<_> = steps.iter().filter_map(|step| step.after).collect();
        rows.retain(|row| !changed.contains(row.bytes));

        let earlier = (steps.iter()).filter_map(|step| Some(RowRef::new(table, step.before?)));
        for row in earlier {
            rows.extend(selection.filter.admits(row, budget)?.then_some(row));
        }
        Ok(())
    }
}
