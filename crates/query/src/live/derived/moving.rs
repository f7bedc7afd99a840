//! Binding a feed, and moving it when what its subqueries find has changed.
//!
//! Whatever the feed alone has is moved where it stands: only the rows and the anchors that differ are touched.
//! If others share it, or have the new one already, the feed changes over.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::{Error, ErrorCode, TableId, probe};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::kin::Leaders;
use super::settling::{read, signed};
use super::{Batch, End};
use crate::Budget;
use crate::limits::{
    ANCHOR_CHARGE, COMPARISONS_PER_UPDATE, OPENING_WORK, REBINDING_CHARGE,
    REBINDING_CHARGE_PER_VALUE, REBINDING_NS,
};
use crate::live::audit::check;
use crate::live::probes::{Gives, Key, Ladder, Place, ProbeId, Probes};
use crate::live::query::OUTPUT;
use crate::live::replay::Replay;
use crate::live::step::Step;
use crate::live::{FeedId, Feeds, LiveQuery};
use crate::plan::{Filter, Resolver, Selection};

/// The probes of a query's outer subqueries, in the order in which those are written.
pub(super) type Answers = SmallVec<[ProbeId; 4]>;

/// The rows that some feeds showed before the batch. They have left their lists.
type LeftLists = FxHashMap<FeedId, Vec<Place>>;

/// One feed's way through its subqueries.
struct Walk<'w, 'a> {
    feed: FeedId,
    /// How many of its inputs are up to date.
    done: usize,
    /// It reads the tables as of the moment at which all probes stand.
    resolver: &'w Resolver<'a>,
    /// The anchors that have been made for it.
    anchors: usize,
}

/// The feeds that change over to other plain ones in a batch.
#[derive(Default)]
struct Changeovers {
    /// By the plain feeds that they go from and to.
    feeds: BTreeMap<[FeedId; 2], Vec<FeedId>>,
    /// The old ones, each with a feed that left it. They are held until the end, so that no id is used twice.
    held: Vec<(FeedId, FeedId)>,
    leaders: Leaders,
}

/// The changes of a batch by their keys, for the tables that have needed that.
type Changed<'a> = BTreeMap<TableId, FxHashMap<&'a [u8], &'a Step<'a>>>;

/// The same selection, with what its subqueries have found in their place.
fn filled_in(
    selection: &Selection,
    answers: &mut impl Iterator<Item = ProbeId>,
    (probes, tables): (&Probes, &Tables),
    budget: &mut Budget,
) -> Result<Selection, Error> {
    let filter = selection.filter.replace(&mut |test| match test {
        Filter::Subquery(subquery) => {
            let probe = probes.get(answers.next().expect("each subquery has a probe"));
            let values = probe.kept.values.as_ref().expect("it gives values");
            subquery.answered(values.found(), tables.schema(), budget)
        }
        _ => Ok(test.clone()),
    })?;
    Ok(match &selection.top {
        Some(top) if top.limit == 0 => selection.with_filter(Filter::NEVER),
        top => Selection {
            top: top.clone(),
            ..selection.with_filter(filter)
        },
    })
}

impl Feeds {
    /// Binds the feeds that are new, as of the start of the batch.
    pub(super) fn bind_new(&mut self, replay: &mut Replay<'_>, tables: &Tables) {
        let resolver = &*replay.resolver_at_start();
        while let Some(id) = self.derived.unbound.pop_first() {
            self.derived.binding(id);
            let (query, mut walk) = (self.query(id), Walk::new(id, resolver));
            self.work_for(&[id], |feeds, budget| {
                let answers = feeds.answer_all(&query, &mut walk, budget)?;
                if query.has_own_end() {
                    return feeds.bind_end(&query, &answers, &mut walk, budget);
                }
                let plain = feeds.plain_of(&query, &answers, tables, budget)?;
                let plain = feeds.hold_plain(plain, &mut walk)?;
                feeds.follow_plain(id, plain);
                Ok(())
            });
            // A crowd may open its views all at once, and each is bound once for that.
            let charge = binding_charge(&query, &walk);
            let opening = charge.min(OPENING_WORK);
            self.charge_for_binding(id, charge - opening);
            (self.open).charge_updates(id, opening / COMPARISONS_PER_UPDATE);
            self.silence();
        }
    }

    /// Takes the feeds that are about to move out of their lists, so that they hear no more of those.
    pub(super) fn leave_lists(&mut self, stale: &BTreeSet<FeedId>) -> LeftLists {
        let mut lists = LeftLists::default();
        for &id in stale {
            let binding = self.derived.bound.get_mut(&id);
            let end = binding.and_then(|it| it.end.take_if(|it| matches!(it, End::List(_))));
            if let Some(End::List(probe)) = end {
                lists.insert(
                    id,
                    self.derived.probes.get(probe).shown().cloned().collect(),
                );
                self.derived.probes.leave(id, probe);
            }
        }
        lists
    }

    /// Every probe has been settled. There is a replay if any of the feeds has a plain one.
    pub(super) fn move_feeds<'a>(
        &mut self,
        stale: &BTreeSet<FeedId>,
        lists: LeftLists,
        mut replay: Option<Replay<'_>>,
        batch: &Batch<'a>,
    ) {
        let resolver = Resolver::new(batch.tables, None);
        let (mut changeovers, mut changed) = (Changeovers::default(), Changed::new());
        for &id in stale {
            self.silence();
            if !self.open.is_wanted(id) {
                continue;
            }
            let (query, mut walk) = (self.query(id), Walk::new(id, &resolver));
            if let Some(old) = self.derived.bound[&id].plain() {
                let replay = replay.as_mut().expect("it has a plain feed");
                self.move_plain(&query, old, walk, replay, &mut changeovers);
                continue;
            }
            self.work_for(&[id], |feeds, budget| {
                let answers = feeds.answer_all(&query, &mut walk, budget)?;
                feeds.bind_end(&query, &answers, &mut walk, budget)?;
                if let Some(shown) = lists.get(&id) {
                    feeds.send_list_difference(id, shown, &mut changed, batch);
                }
                Ok(())
            });
            self.charge_for_binding(id, binding_charge(&query, &walk));
        }
        if let Some(replay) = &mut replay {
            self.change_over(changeovers, replay);
        }
    }

    fn move_plain(
        &mut self,
        query: &LiveQuery,
        old: FeedId,
        mut walk: Walk<'_, '_>,
        replay: &mut Replay<'_>,
        changeovers: &mut Changeovers,
    ) {
        let (id, tables) = (walk.feed, walk.resolver.tables());
        let (idle, mut led) = (self.open.work_budget.idle_work(id), None);
        let new = self.work_for(&[id], |feeds, budget| {
            let answers = feeds.answer_all(query, &mut walk, budget)?;
            if let Some(new) = feeds.follow_kin(id, old, &answers, &mut changeovers.leaders) {
                return Ok(Some(new));
            }
            let plain = feeds.plain_of(query, &answers, tables, budget)?;
            led = Some(answers);
            if !feeds.can_shift(old, &plain) {
                return feeds.hold_plain(plain, &mut walk).map(Some);
            }
            probe::reached("query: a plain query is moved where it stands");
            let before = feeds.query(old);
            walk.anchors += feeds.shift(old, plain.clone(), id).ok_or_else(no_memory)?;
            feeds.derived.replayed.insert(id);
            if !query.is_on_events() {
                replay.send_rows([&before, &plain], &[id], &mut feeds.outbox, budget)?;
            }
            Ok(None)
        });
        if led.is_some() {
            self.charge_for_binding(id, binding_charge(query, &walk));
        }

        if let Some(Some(new)) = new {
            // Its hold on the old one passes to the batch.
            changeovers.held.push((old, id));
            self.open.get_mut(old).followers.remove(&id);
            self.follow_plain(id, new);
            if new != old && !query.is_on_events() {
                changeovers.feeds.entry([old, new]).or_default().push(id);
            }
            if let Some(answers) = led {
                let work = self.open.work_budget.idle_work(id).saturating_sub(idle);
                changeovers.leaders.lead(id, old, answers, work);
            }
        }
        if query.is_on_events() {
            self.derived.replayed.insert(id);
            self.work_for(&[id], |feeds, budget| {
                replay.send_events(query, id, &mut feeds.outbox, budget)
            });
        }
    }

    fn change_over(&mut self, changeovers: Changeovers, replay: &mut Replay<'_>) {
        self.share_out(changeovers.leaders);
        for (ends, mut ids) in changeovers.feeds {
            probe::reached("query: a feed comes to another plain query");
            let [old, new] = ends.map(|id| self.query(id));
            self.silence();
            ids.retain(|&id| self.open.is_wanted(id));
            self.derived.replayed.extend(&ids);
            self.work_for(&ids, |feeds, budget| {
                replay.send_rows([&old, &new], &ids, &mut feeds.outbox, budget)
            });
        }
        for (old, id) in changeovers.held {
            // A feed cannot shed what it has cost by moving on.
            if self.open.get(old).holders == 1 {
                self.open.work_budget.pass_charge(old, id);
            }
            self.close(old);
        }
    }

    /// Brings the probes of all of a query's subqueries up to date.
    fn answer_all(
        &mut self,
        query: &LiveQuery,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<Answers, Error> {
        let mut answers = Answers::new();
        for side in query.sides() {
            answers.extend(self.answer(side, walk, budget)?);
        }
        Ok(answers)
    }

    fn answer(
        &mut self,
        selection: &Selection,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<Answers, Error> {
        let mut answers = Answers::new();
        for subquery in selection.filter.subqueries() {
            let inner = self.answer(&subquery.rows, walk, budget)?;
            let old = self
                .derived
                .binding(walk.feed)
                .inputs
                .get(walk.done)
                .copied();
            answers.push(match old.filter(|_| inner.is_empty()) {
                Some(old) => old,
                None => {
                    let read = (&self.derived.probes, walk.resolver.tables());
                    let rows = filled_in(&subquery.rows, &mut inner.into_iter(), read, budget)?;
                    let gives = Gives::Values(subquery.column);
                    self.set_input(old, Key { rows, gives }, walk, budget)?
                }
            });
            walk.done += 1;
        }
        Ok(answers)
    }

    /// Has the walk's next input, which is `old` if it has one, be the probe with this key.
    fn set_input(
        &mut self,
        old: Option<ProbeId>,
        key: Key,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<ProbeId, Error> {
        let Some(old) = old else {
            let new = self.join_probe(key, walk, budget)?;
            self.derived.binding(walk.feed).inputs.push(new);
            return Ok(new);
        };
        let (probe, inputs) = (
            self.derived.probes.get(old),
            &self.derived.bound[&walk.feed].inputs,
        );
        if probe.key == key {
            return Ok(old);
        }
        let is_last_use = inputs.iter().filter(|&&it| it == old).count() == 1;
        let is_own = is_last_use && probe.feeds.len() == 1 && key.rows.top.is_none();
        if let Gives::Values(column) = key.gives
            && is_own
            && self.derived.probes.find(&key).is_none()
        {
            let tables = walk.resolver.tables();
            let leaving = probe.key.rows.read_except(&key.rows, tables, budget)?;
            let entering = key.rows.read_except(&probe.key.rows, tables, budget)?;
            Resolver::pay_for_keeping(entering.iter().map(|it| it.datum(column)), budget)?;
            let leaving = leaving.into_iter().map(|it| [Some(it), None]);
            let rows = leaving.chain(entering.into_iter().map(|it| [None, Some(it)]));

            let values = self.derived.probes.get_mut(old).kept.values.as_mut();
            values.expect("it gives values").apply(signed(rows, column));
            self.derived
                .probes
                .shift(old, Some(key), None, tables.schema());
            walk.anchors += self.derived.probes.get(old).anchor_count();
            self.renew_lease(old);
            return Ok(old);
        }
        let new = self.join_probe(key, walk, budget)?;
        self.derived.binding(walk.feed).inputs[walk.done] = new;
        if is_last_use {
            self.derived.probes.leave(walk.feed, old);
        }
        Ok(new)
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
        query: &LiveQuery,
        answers: &Answers,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        let (id, tables) = (walk.feed, walk.resolver.tables());
        let read = (&self.derived.probes, tables);
        let rows = filled_in(
            query.side(OUTPUT),
            &mut answers.iter().copied(),
            read,
            budget,
        )?;
        let Some(form) = query.totals() else {
            let gives = Gives::Rows;
            let probe = self.join_probe(Key { rows, gives }, walk, budget)?;
            self.derived.binding(id).end = Some(End::List(probe));
            return Ok(());
        };

        if let Some(End::Totals(probe, old)) =
            self.derived.bound.get(&id).and_then(|it| it.end.as_ref())
        {
            check(self.derived.adds_up(id, *probe, old), "binding");
            let growth = form.add_up_difference([old, &rows], tables, budget)?;
            self.change_totals(id, |_, tallies| *tallies = tallies.plus(&growth));
        }
        let place = Ladder::place_of(&rows).filter(|_| form.is_count());
        let (key, rung) = place.unzip();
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
            self.derived
                .probes
                .get_mut(new)
                .kept
                .ladder
                .insert(id, rung);
        }
        Ok(())
    }

    /// Takes a feed from the rows that it showed before the batch to those of its new list.
    fn send_list_difference<'a>(
        &mut self,
        id: FeedId,
        shown: &[Place],
        changed: &mut Changed<'a>,
        batch: &Batch<'a>,
    ) {
        let Some(End::List(probe)) = self.derived.bound[&id].end else {
            unreachable!("it has a limit");
        };
        let probe = self.derived.probes.get(probe);
        let table = probe.key.rows.table;
        let steps = || batch.net.of(table).iter().map(|it| (it.key, it)).collect();
        let changed = changed.entry(table).or_insert_with(steps);

        let had = BTreeSet::from_iter(shown.iter().map(|it| &it.key[..]));
        let has = BTreeSet::from_iter(probe.shown().map(|it| &it.key[..]));
        for key in had.difference(&has) {
            self.outbox.send(Operation::Remove(key), [id].iter());
        }
        for place in probe.shown() {
            if !had.contains(&place.key[..]) {
                let row = batch.row_at(&probe.key, place).bytes;
                self.outbox.send(Operation::Put(row), [id].iter());
            } else if let Some(step) = changed.get(&place.key[..]) {
                let table = batch.tables.schema().table(table);
                self.outbox.send_step(table, step, &[id], &[id]);
            }
        }
    }

    fn plain_of(
        &self,
        query: &LiveQuery,
        answers: &Answers,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<LiveQuery, Error> {
        let (mut answers, read) = (answers.iter().copied(), (&self.derived.probes, tables));
        query.with_sides(|side| filled_in(side, &mut answers, read, budget))
    }

    fn hold_plain(&mut self, plain: LiveQuery, walk: &mut Walk<'_, '_>) -> Result<FeedId, Error> {
        let plain = self.hold(plain, walk.feed).ok_or_else(no_memory)?;
        let feed = self.open.get(plain);
        let anchors = feed.anchors.as_ref().filter(|_| feed.holders == 1);
        walk.anchors += anchors.map_or(0, |it| it.list.len());
        Ok(plain)
    }

    /// The feed has taken a hold on the plain one.
    fn follow_plain(&mut self, id: FeedId, plain: FeedId) {
        self.open.get_mut(plain).followers.insert(id);
        self.derived.binding(id).end = Some(End::Plain(plain));
    }

    fn charge_for_binding(&mut self, id: FeedId, work: usize) {
        self.open.usage.add_matching(id, REBINDING_NS);
        self.open.charge(id, work);
    }

    pub(super) fn charge_for_anchors(&mut self, id: FeedId, anchors: usize) {
        self.charge_for_binding(id, REBINDING_CHARGE + anchors * ANCHOR_CHARGE);
    }
}

impl<'w, 'a> Walk<'w, 'a> {
    fn new(feed: FeedId, resolver: &'w Resolver<'a>) -> Self {
        Self {
            feed,
            done: 0,
            resolver,
            anchors: 0,
        }
    }
}

/// In comparisons.
fn binding_charge(query: &LiveQuery, walk: &Walk<'_, '_>) -> usize {
    let size: usize = query.sides().map(|side| side.filter.size()).sum();
    REBINDING_CHARGE + size * REBINDING_CHARGE_PER_VALUE + walk.anchors * ANCHOR_CHARGE
}

fn no_memory() -> Error {
    ErrorCode::Throttled.because("a live query's watchers have no more memory")
}
