//! Binding a feed, and taking it down its template again when what its subqueries find has changed.
//!
//! Only the stages whose inputs have changed are filled in again. A probe that the feed alone has is moved where it
//! stands: only the rows and the anchors that differ are touched. If others share it, or have the new one already, the feed
//! changes over.

use std::collections::BTreeSet;

use reprise_types::Error;
use reprise_types::protocol::delta::Operation;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::regrouping::Mover;
use super::settling::{Stale, read, signed};
use super::template::{Plan, Stage, Template};
use super::{Batch, Binding, End};
use crate::Budget;
use crate::limits::{
    ANCHOR_CHARGE, COMPARISONS_PER_UPDATE, OPENING_WORK, PREFETCH_DISTANCE, REBINDING_CHARGE,
    REBINDING_CHARGE_PER_VALUE, REBINDING_NS,
};
use crate::live::audit::check;
use crate::live::probes::{Gives, Key, Ladder, Place, ProbeId};
use crate::live::replay::Replay;
use crate::live::{FeedId, Feeds};
use crate::plan::{Cut, Resolver, Selection};

/// The rows that some feeds showed before the batch. They have left their lists.
type LeftLists = FxHashMap<FeedId, Vec<Place>>;

/// By stage, whether what it has found has changed.
type Changed = SmallVec<[bool; 16]>;

/// One feed's way through its template.
pub(super) struct Walk<'w, 'a> {
    pub(super) feed: FeedId,
    /// It reads the tables as of the moment at which all probes stand.
    pub(super) resolver: &'w Resolver<'a>,
    /// The comparisons and listed values of the stages that have been filled in for it.
    pub(super) size: usize,
    /// The anchors that have been made or moved for it.
    pub(super) anchors: usize,
}

impl Feeds {
    /// Binds the feeds that are new, as of the start of the batch.
    pub(super) fn bind_new(&mut self, replay: &mut Replay<'_>) {
        let resolver = &*replay.resolver_at_start();
        while let Some(id) = self.derived.unbound.pop_first() {
            let (query, mut walk) = (self.query(id), Walk::new(id, resolver));
            let (plan, keys) = Plan::of(&query);
            let template = self.derived.templates.hold(plan);
            let plan = template.plan.clone();
            (self.derived.bound).get_or_insert_with(id, || Binding::new(template));
            self.work_for(&[id], |feeds, budget| {
                feeds.bind(&plan, keys, &mut walk, budget)
            });

            // A crowd may open its views all at once, and each is bound once for that.
            walk.size = query.sides().map(|side| side.filter.size()).sum();
            let opening = walk.charge().min(OPENING_WORK);
            self.charge_for_binding(id, walk.charge() - opening);
            (self.open).charge_updates(id, opening / COMPARISONS_PER_UPDATE);
            self.silence();
        }
    }

    fn bind(
        &mut self,
        plan: &Plan,
        keys: Vec<Key>,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let (id, mut keys) = (walk.feed, keys.into_iter());
        for stage in &plan.stages {
            let key = match stage {
                Some((stage, gives)) => Key {
                    rows: self.fill_in(stage, walk, budget)?,
                    gives: *gives,
                },
                None => keys.next().expect("the query has a key there"),
            };
            let probe = self.join_probe(key, walk, budget)?;
            self.derived.binding(id).inputs.push(probe);
        }
        if plan.has_own_end() {
            return self.bind_end(plan, walk, budget);
        }
        let plain = self.plain_of(plan, walk, budget)?;
        let plain = self.hold_plain(plain, walk)?;
        self.follow_plain(id, plain);
        Ok(())
    }

    /// Takes the feeds that are about to move out of their lists, so that they hear no more of those.
    pub(super) fn leave_lists(&mut self, stale: &Stale) -> LeftLists {
        let mut lists = LeftLists::default();
        for &(id, _) in &stale.inputs {
            let binding = self.derived.bound.get_mut(&id);
            let end = binding.and_then(|it| it.end.take_if(|it| matches!(it, End::List(_))));
            if let Some(End::List(probe)) = end {
                let shown = self.derived.probes.get(probe).shown();
                lists.insert(id, shown.cloned().collect());
                self.derived.probes.leave(id, probe);
            }
        }
        lists
    }

    /// Every probe has been settled. Returns the feeds that must now come to other plain queries.
    pub(super) fn move_feeds(
        &mut self,
        stale: &Stale,
        lists: &LeftLists,
        batch: &Batch<'_>,
    ) -> Vec<Mover> {
        let (resolver, mut movers) = (Resolver::new(batch.tables, None), Vec::new());
        let runs = Vec::from_iter(stale.inputs.chunk_by(|left, right| left.0 == right.0));
        for (place, run) in runs.iter().enumerate() {
            if let Some(later) = runs.get(place + PREFETCH_DISTANCE) {
                self.derived.bound.prefetch(later[0].0);
            }
            self.silence();
            let id = run[0].0;
            if !self.open.is_wanted(id) {
                continue;
            }
            let Binding {
                template, inputs, ..
            } = &self.derived.bound[&id];
            let (Template { plan, number }, mut walk) =
                (template.clone(), Walk::new(id, &resolver));
            let mut changed = Changed::from_iter(
                inputs
                    .iter()
                    .map(|&it| run.binary_search(&(id, it)).is_ok()),
            );
            let mut stages = plan.stages.iter().flatten();
            if plan.has_own_end() || stages.any(|it| has_any(&changed, &it.0.inputs)) {
                self.work_for(&[id], |feeds, budget| {
                    feeds.refresh(&plan, &mut changed, &mut walk, budget)?;
                    if let Some(shown) = lists.get(&id) {
                        feeds.bind_end(&plan, &mut walk, budget)?;
                        feeds.send_list_difference(id, shown, batch);
                    } else if plan.has_own_end() && has_any(&changed, &plan.output.inputs) {
                        feeds.bind_end(&plan, &mut walk, budget)?;
                    }
                    Ok(())
                });
                self.charge_for_binding(id, walk.charge());
            }

            let binding = &self.derived.bound[&id];
            let has_moved =
                self.open.is_wanted(id) && plan.sides().any(|it| has_any(&changed, &it.inputs));
            if let Some(plain) = binding.plain().filter(|_| has_moved) {
                let answers = plan.sides().flat_map(|it| &it.inputs);
                let answers = answers.map(|&it| binding.inputs[it]).collect();
                self.open.prefetch_whole(plain);
                movers.push(((plain, number, answers), id));
            }
        }
        movers
    }

    /// Brings the probes of a feed's stages up to date, and notes those that then have other values.
    fn refresh(
        &mut self,
        plan: &Plan,
        changed: &mut Changed,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        for (place, stage) in plan.stages.iter().enumerate() {
            if let Some((stage, gives)) = stage
                && has_any(changed, &stage.inputs)
            {
                let (rows, gives) = (self.fill_in(stage, walk, budget)?, *gives);
                changed[place] |= self.set_input(place, Key { rows, gives }, walk, budget)?;
            }
        }
        Ok(())
    }

    /// Has one of the feed's inputs be the probe with this key. Says whether it may have other values.
    fn set_input(
        &mut self,
        place: usize,
        key: Key,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<bool, Error> {
        let derived = &mut self.derived;
        let inputs = &derived.bound[&walk.feed].inputs;
        let (old, probe) = (inputs[place], derived.probes.get(inputs[place]));
        if probe.key == key {
            return Ok(false);
        }
        let is_last_use = inputs.iter().filter(|&&it| it == old).count() == 1;
        let is_own = is_last_use && probe.feeds.len() == 1 && key.rows.top.is_none();
        if let Gives::Values(column) = key.gives
            && is_own
            && derived.probes.find(&key).is_none()
        {
            probe.prefetch_contents();
            let (tables, [had, has]) = (walk.resolver.tables(), [&probe.key.rows, &key.rows]);
            let leaving = derived.routes.read_except([had, has], tables, budget)?;
            let entering = derived.routes.read_except([has, had], tables, budget)?;
            Resolver::pay_for_keeping(entering.iter().map(|it| it.datum(column)), budget)?;
            let leaving = leaving.into_iter().map(|it| [Some(it), None]);
            let rows = leaving.chain(entering.into_iter().map(|it| [None, Some(it)]));

            let has_changed = derived
                .probes
                .get_mut(old)
                .values_mut()
                .apply(signed(rows, column));
            walk.anchors += derived.probes.shift(old, Some(key), None, tables.schema());
            self.renew_lease(old);
            return Ok(has_changed);
        }
        let new = self.join_probe(key, walk, budget)?;
        self.derived.binding(walk.feed).inputs[place] = new;
        if is_last_use {
            self.derived.probes.leave(walk.feed, old);
        }
        Ok(true)
    }

    /// Makes the walk's feed one of a probe's. The caller must enter that in its binding.
    fn join_probe(
        &mut self,
        key: Key,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<ProbeId, Error> {
        let probes = &mut self.derived.probes;
        if let Some(id) = probes.find(&key) {
            probes.get_mut(id).feeds.insert(walk.feed);
            return Ok(id);
        }
        let (kept, edge) = read(&key, walk.resolver, budget)?;
        let schema = walk.resolver.tables().schema();
        let id = probes.open(walk.feed, key, kept, edge.as_ref(), schema);
        walk.anchors += probes.get(id).anchor_count();
        self.renew_lease(id);
        Ok(id)
    }

    /// For a query that has a limit or totals. A feed with a limit has left its old list.
    fn bind_end(
        &mut self,
        plan: &Plan,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let (id, tables) = (walk.feed, walk.resolver.tables());
        let rows = self.fill_in(&plan.output, walk, budget)?;
        let Some(form) = &plan.totals else {
            let gives = Gives::Rows;
            let probe = self.join_probe(Key { rows, gives }, walk, budget)?;
            self.derived.binding(id).end = Some(End::List(probe));
            return Ok(());
        };

        let (key, rung) = Ladder::place_of(&rows).filter(|_| form.is_count()).unzip();
        if let Some(End::Totals(probe, old)) = &self.derived.bound[&id].end {
            check(self.derived.adds_up(id, *probe, old), "binding");
            let place = key.as_ref().zip(rung.as_ref());
            let shortcut = place.and_then(|it| self.nearest_rank(id, it));
            let (from, lead) = shortcut.unwrap_or((id, 0));
            let Some(End::Totals(_, start)) = &self.derived.bound[&from].end else {
                unreachable!("it has totals");
            };
            let routes = &mut self.derived.routes;
            let mut growth = form.add_up_difference([start, &rows], routes, tables, budget)?;
            growth.count(lead);
            self.change_totals(id, |_, tallies| *tallies = tallies.plus(&growth));
        }
        let key = key.unwrap_or_else(|| Key {
            rows: rows.clone(),
            gives: Gives::Totals(form.totalled_columns()),
        });
        let new = self.join_probe(key, walk, budget)?;
        let end = End::Totals(new, Box::new(rows));
        if let Some(End::Totals(old, rows)) = self.derived.binding(id).end.replace(end) {
            self.derived.step_off(id, old, &rows);
            if old != new {
                self.derived.probes.leave(id, old);
            }
        }
        if let Some(rung) = rung {
            let kept = &mut self.derived.probes.get_mut(new).kept;
            kept.ladder.insert(id, rung);
        }
        Ok(())
    }

    /// A rank that leaps is counted on from that of whoever is nearest to where it lands, and not over all the rows
    /// that it has passed. Returns that feed, and how far its count is above this one's.
    fn nearest_rank(&self, id: FeedId, (key, rung): (&Key, &Cut)) -> Option<(FeedId, isize)> {
        let probe = self.derived.probes.find(key)?;
        let (_, nearest) = self
            .derived
            .probes
            .get(probe)
            .kept
            .ladder
            .neighbours(rung)
            .min()?;
        let [own, theirs] = [id, nearest].map(|it| self.known_totals(it).map(|it| it.rows()));
        let Some(End::Totals(_, rows)) = &self.derived.bound[&nearest].end else {
            unreachable!("it has totals");
        };
        check(self.derived.adds_up(nearest, probe, rows), "binding");
        Some((nearest, theirs?.wrapping_sub(own?) as isize))
    }

    /// Takes a feed from the rows that it showed before the batch to those of its new list.
    fn send_list_difference(&mut self, id: FeedId, shown: &[Place], batch: &Batch<'_>) {
        let Some(End::List(probe)) = self.derived.bound[&id].end else {
            unreachable!("it has a limit");
        };
        let probe = self.derived.probes.get(probe);
        let table = probe.key.rows.table;
        let had = BTreeSet::from_iter(shown.iter().map(|it| &it.key[..]));
        let has = BTreeSet::from_iter(probe.shown().map(|it| &it.key[..]));
        for key in had.difference(&has) {
            self.outbox.send(Operation::Remove(key), [id].iter());
        }
        for place in probe.shown() {
            if !had.contains(&place.key[..]) {
                let row = batch.row_at(&probe.key, place).bytes;
                self.outbox.send(Operation::Put(row), [id].iter());
            } else if let Some(step) = batch.step_of(table, &place.key) {
                let table = batch.tables.schema().table(table);
                self.outbox.send_step(table, step, &[id], &[id]);
            }
        }
    }

    fn fill_in(
        &self,
        stage: &Stage,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<Selection, Error> {
        walk.size += stage.size;
        let read = (&self.derived.probes, walk.resolver.tables());
        stage.filled_in(&self.derived.bound[&walk.feed].inputs, read, budget)
    }

    pub(super) fn charge_for_binding(&mut self, id: FeedId, work: usize) {
        self.open.usage.add_matching(id, REBINDING_NS);
        self.open.charge(id, work);
    }

    pub(super) fn charge_for_anchors(&mut self, id: FeedId, anchors: usize) {
        self.charge_for_binding(id, REBINDING_CHARGE + anchors * ANCHOR_CHARGE);
    }
}

impl<'w, 'a> Walk<'w, 'a> {
    pub(super) fn new(feed: FeedId, resolver: &'w Resolver<'a>) -> Self {
        Self {
            feed,
            resolver,
            size: 0,
            anchors: 0,
        }
    }

    /// In comparisons.
    pub(super) fn charge(&self) -> usize {
        REBINDING_CHARGE + self.size * REBINDING_CHARGE_PER_VALUE + self.anchors * ANCHOR_CHARGE
    }
}

fn has_any(changed: &Changed, stages: &[usize]) -> bool {
    stages.iter().any(|&it| changed[it])
}
