//! Following the queries that are not plain.
//!
//! At any moment such a query comes to a plain one: a subquery to a list of values, and a limit to
//! a bound on the columns of the order. Its feed is *bound* to the feed of that plain query, which
//! others may share, and passes on its operations. When a trigger says that the plain query may be
//! out of date, the feed is bound afresh, and for that batch gets the difference between the two.
//!
//! Opening a feed reads no table, so it is first bound in the next batch, as of that batch's start.

mod passing;
mod sliding;
mod totals;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use reprise_store::Tables;
use reprise_types::{Error, probe};
use rustc_hash::FxHashMap;

pub use self::totals::Loader;
use self::totals::RunningTotals;
use super::audit::check;
use super::form::Form;
use super::kin::{Kinship, Leaders};
use super::open::{Feed, OpenFeeds};
use super::replay::Replay;
use super::segment::Time;
use super::step::Step;
use super::triggers::{Fired, TriggerId, Triggers};
use super::{FeedId, Feeds, LiveQuery, Past};
use crate::Budget;
use crate::limits::{
    ANCHOR_CHARGE, COMPARISONS_PER_UPDATE, JOIN_ROWS_PER_CHANGE, JOIN_ROWS_PER_OPERATION,
    MAX_BATCH_UPDATES, MAX_KINSHIP_BYTES, OPENING_WORK, OWN_BATCH_ROWS,
    OWN_BATCH_ROWS_WHEN_OVERDRAWN, REBINDING_CHARGE, REBINDING_CHARGE_PER_VALUE, REBINDING_NS,
    ROW_NS,
};
use crate::plan::{Dependency, Edge};

pub(super) struct Derived {
    pub(super) bound: BTreeMap<FeedId, Binding>,
    unbound: BTreeSet<FeedId>,
    pub(super) triggers: Triggers,
    /// The running totals of those that have some.
    totals: FxHashMap<FeedId, RunningTotals>,
    /// Those whose operations in this batch are not those of their plain feeds.
    replayed: BTreeSet<FeedId>,
    /// The rows that they may still read in this batch, beyond what each has to itself.
    shared_rows: usize,
    /// The rows that they have read in this batch.
    rows_read: usize,
}

pub(super) struct Binding {
    pub(super) plain: FeedId,
    pub(super) kinship: Option<Kinship>,
    /// Where its first rows end, if that can [slide](sliding).
    edge: Option<Edge>,
    /// Whether the feed only counts rows.
    pub(super) is_count: bool,
    /// Sorted.
    triggers: Vec<TriggerId>,
}

impl Binding {
    pub(super) fn has(&self, trigger: TriggerId) -> bool {
        self.triggers.binary_search(&trigger).is_ok()
    }
}

impl Derived {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            bound: BTreeMap::new(),
            unbound: BTreeSet::new(),
            triggers: Triggers::new(hasher),
            totals: FxHashMap::default(),
            replayed: BTreeSet::new(),
            shared_rows: 0,
            rows_read: 0,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bound.is_empty() && self.unbound.is_empty()
    }

    pub(super) fn add(&mut self, id: FeedId) {
        self.unbound.insert(id);
    }

    /// Checks that a feed is waiting to be bound, or else is known to all that it is bound to.
    pub(super) fn check_binding(&self, id: FeedId, open: &OpenFeeds) {
        let Some(binding) = self.bound.get(&id) else {
            return check(self.unbound.contains(&id), "binding");
        };
        let plain = open.find(binding.plain);
        check(
            plain.is_some_and(|it| it.followers.contains(&id)),
            "binding",
        );
        let is_set = |&it| self.triggers.is_for(it, id);
        check(binding.triggers.iter().all(is_set), "triggers");
        if let Some(Kinship { query, own, common }) = &binding.kinship {
            query.check_seal();
            check(own.iter().chain(common).all(|&it| binding.has(it)), "kin");
        }
    }

    /// Leaves a feed with the plain one that it has, if any.
    pub(super) fn stop_triggering(&mut self, id: FeedId) {
        self.unbound.remove(&id);
        let binding = self.bound.get_mut(&id).into_iter();
        for trigger in binding.flat_map(|it| it.triggers.drain(..)) {
            self.triggers.remove(id, trigger);
        }
    }
}

impl Feeds {
    /// Whether the next batch, even an empty one, has feeds to bind for the first time.
    pub fn has_unbound(&self) -> bool {
        !self.derived.unbound.is_empty()
    }

    pub(super) fn remove_derived(&mut self, id: FeedId) {
        self.unbind(id);
        self.derived.unbound.remove(&id);
    }

    /// Unbinds the feeds that an upgrade concerns.
    pub(super) fn unbind_unless(&mut self, stays: impl Fn(&Feed) -> bool) {
        for id in Vec::from_iter(self.derived.bound.keys().copied()) {
            if !stays(self.open.get(id)) {
                self.unbind(id);
            }
        }
        self.derived.triggers.forget_idle_tables();
    }

    /// Begins a batch: binds the feeds that are new, and those that it has put out of date.
    pub(super) fn rebind(&mut self, tables: &Tables, steps: &[Step<'_>]) {
        self.derived.shared_rows = self
            .ceiling
            .rows
            .min(self.open.work_budget.limits.derived_rows);
        self.derived.rows_read = 0;
        let mut stale = self.fire(tables, steps);
        if stale.0.is_empty() && self.derived.unbound.is_empty() {
            return;
        }

        let is_needed = |step: &&Step<'_>| self.is_read_by_derived(step.table);
        let past = Past::of(steps.iter().filter(is_needed).copied());
        let mut replay = Replay::new(&past, tables);
        if !self.derived.unbound.is_empty() {
            for id in self.derived.unbound.clone() {
                self.bind_as_of(id, past.from, &mut replay, tables);
            }
            stale = self.fire(tables, steps);
        }
        if !probe::planted("subquery-misses-changes") {
            self.refresh(stale, &mut replay, tables);
        }
    }

    fn fire(&mut self, tables: &Tables, steps: &[Step<'_>]) -> Fired {
        loop {
            self.silence();
            let stale = (self.derived.triggers).fire(tables.schema(), steps, &mut self.open);
            if !self.open.is_interrupted() {
                return stale;
            }
        }
    }

    fn refresh(&mut self, (stale, fired): Fired, replay: &mut Replay<'_>, tables: &Tables) {
        // By the plain feeds that they go from and to. The old ones are held until the end, so that
        // no id is used twice.
        let mut moves = BTreeMap::<[FeedId; 2], Vec<FeedId>>::new();
        let (mut held, mut leaders) = (Vec::new(), Leaders::default());
        for id in stale {
            let (query, old) = (self.query(id), self.derived.bound[&id].plain);
            self.open.get_mut(old).holders += 1;
            held.push((old, id));
            if self.slide(id, replay, tables) {
                continue;
            }

            let new = self.follow_kin(id, &fired, &mut leaders).or_else(|| {
                let before = self.open.work_budget.idle_work(id);
                let new = self.bind_as_of(id, Time::NOW, replay, tables)?;
                let work = self.open.work_budget.idle_work(id).saturating_sub(before);
                self.lead(id, work, &mut leaders);
                Some(new)
            });
            match new {
                Some(_) if query.is_on_events() => {
                    self.derived.replayed.insert(id);
                    self.work_for(&[id], |feeds, budget| {
                        replay.send_events(&query, id, &mut feeds.outbox, budget)
                    });
                }
                Some(new) if new != old => moves.entry([old, new]).or_default().push(id),
                _ => {}
            }
        }
        self.share_out(leaders);
        for (ends, mut ids) in moves {
            probe::reached("query: a feed comes to another plain query");
            let [old, new] = ends.map(|id| self.query(id));
            self.silence();
            ids.retain(|&id| self.open.is_wanted(id));
            self.derived.replayed.extend(&ids);
            self.work_for(&ids, |feeds, budget| {
                replay.send_rows([&old, &new], &ids, &mut feeds.outbox, budget)
            });
        }
        for (old, id) in held {
            // A feed cannot shed what it has cost by moving on.
            if self.open.get(old).holders == 1 {
                self.open.work_budget.pass_charge(old, id);
            }
            self.close(old);
        }
    }

    /// Returns the plain feed, unless finding it costs too much.
    fn bind_as_of(
        &mut self,
        id: FeedId,
        time: Time,
        replay: &mut Replay<'_>,
        tables: &Tables,
    ) -> Option<FeedId> {
        self.silence();
        let query = self.query(id);
        let (inner, (plain, dependencies)) = self.work_for(&[id], |_, budget| {
            let inner = replay.resolve_inner(&query, time, budget)?;
            let rest = replay.resolve(inner.as_ref().map_or(&query, |it| &it.0), time, budget)?;
            Ok((inner, rest))
        })?;
        let plain = self.bind(id, plain, dependencies, inner, tables)?;
        self.set_edge(
            id,
            replay
                .take_edge(time)
                .filter(|_| sliding::can_slide(&query, tables)),
        );
        Some(plain)
    }

    /// `inner` is the feed's query with only the subqueries of its subqueries resolved.
    fn bind(
        &mut self,
        id: FeedId,
        plain: LiveQuery,
        dependencies: Vec<Dependency>,
        inner: Option<(LiveQuery, Vec<Dependency>)>,
        tables: &Tables,
    ) -> Option<FeedId> {
        let query = self.query(id);
        // The new is taken before the old is let go, since they are mostly the same.
        let Some(plain) = self.hold(plain, id) else {
            self.open.give_up_on(id);
            return None;
        };
        let feed = self.open.get(plain);
        let anchors = feed.anchors.as_ref().filter(|_| feed.holders == 1);
        let anchors = anchors.map_or(0, |anchors| anchors.list.len());
        let size: usize = query.sides().map(|side| side.filter.size()).sum();
        let charge = REBINDING_CHARGE + size * REBINDING_CHARGE_PER_VALUE + anchors * ANCHOR_CHARGE;
        // A crowd may open its views all at once, and each is bound once for that.
        let is_first = !self.derived.bound.contains_key(&id);
        let opening = usize::from(is_first) * charge.min(OPENING_WORK);

        let common = self.add_triggers(id, dependencies, tables);
        let (inner, own) = inner.unzip();
        let own = self.add_triggers(id, own.unwrap_or_default(), tables);
        let triggers = [&own[..], &common].concat();
        let bytes = |it: &LiveQuery| it.sides().map(|side| side.filter.bytes()).sum::<usize>();
        let inner = inner.filter(|it| bytes(it) <= MAX_KINSHIP_BYTES);
        self.set_binding(
            id,
            plain,
            triggers,
            inner.map(|query| Kinship { query, own, common }),
        );
        self.open.usage.add_matching(id, REBINDING_NS);
        self.open.charge(id, charge - opening);
        (self.open).charge_updates(id, opening / COMPARISONS_PER_UPDATE);
        Some(plain)
    }

    /// Gives up on the feed if there is no memory for them all.
    fn add_triggers(&mut self, id: FeedId, on: Vec<Dependency>, tables: &Tables) -> Vec<TriggerId> {
        let wanted = on.len();
        let lease = |bytes| self.open.watchers.lease_for(self.open.get(id), bytes);
        let add = |it: Dependency| self.derived.triggers.add(id, it, tables.schema(), lease);
        let triggers: Vec<_> = on.into_iter().map_while(add).collect();
        if triggers.len() < wanted {
            self.open.give_up_on(id);
        }
        triggers
    }

    /// The feed has taken the plain one and the triggers already, and now lets go of its old ones.
    pub(super) fn set_binding(
        &mut self,
        id: FeedId,
        plain: FeedId,
        mut triggers: Vec<TriggerId>,
        kinship: Option<Kinship>,
    ) {
        triggers.sort_unstable();
        triggers.dedup();
        if let Some(mut old) = self.derived.bound.remove(&id) {
            old.triggers.retain(|it| !triggers.contains(it));
            self.let_go(id, old);
        }
        let is_count = self.open.get(id).query.form().is_some_and(Form::is_count);
        self.open.get_mut(plain).followers.insert(id);
        self.open.get_mut(plain).counters += u32::from(is_count);
        self.derived.unbound.remove(&id);
        self.derived.bound.insert(
            id,
            Binding {
                plain,
                triggers,
                kinship,
                edge: None,
                is_count,
            },
        );
    }

    fn unbind(&mut self, id: FeedId) {
        self.derived.totals.remove(&id);
        if let Some(binding) = self.derived.bound.remove(&id) {
            self.let_go(id, binding);
            self.derived.unbound.insert(id);
        }
    }

    fn let_go(
        &mut self,
        id: FeedId,
        Binding {
            plain,
            triggers,
            is_count,
            ..
        }: Binding,
    ) {
        for trigger in triggers {
            self.derived.triggers.remove(id, trigger);
        }
        check(self.open.get_mut(plain).followers.remove(&id), "binding");
        self.open.get_mut(plain).counters -= u32::from(is_count);
        self.close(plain);
    }

    /// Does work for some feeds, charges them for what it reads beyond what it sends, and gives up
    /// on them if it fails.
    fn work_for<T>(
        &mut self,
        ids: &[FeedId],
        work: impl FnOnce(&mut Self, &mut Budget) -> Result<T, Error>,
    ) -> Option<T> {
        if !ids.iter().any(|&id| self.open.is_wanted(id)) {
            return None;
        }
        let has_read_too_much = self.derived.rows_read > self.open.work_budget.limits.derived_rows;
        let own_rows = match has_read_too_much || self.open.work_budget.has_blamed() {
            true => OWN_BATCH_ROWS_WHEN_OVERDRAWN,
            false => OWN_BATCH_ROWS,
        };
        let rows = self.derived.shared_rows.saturating_add(own_rows);
        let sent = self.outbox.sent();
        let mut budget = Budget::UNLIMITED;
        (budget.rows, budget.bytes) = (rows, MAX_BATCH_UPDATES);
        let result = work(self, &mut budget);
        self.derived.shared_rows = self.derived.shared_rows.min(budget.rows);
        self.derived.rows_read += rows - budget.rows;

        let updates = self.outbox.sent() - sent;
        let earned = JOIN_ROWS_PER_CHANGE + updates * JOIN_ROWS_PER_OPERATION;
        let share = (rows - budget.rows).saturating_sub(earned) / ids.len();
        for &id in ids {
            (self.open.usage).add_matching(id, (rows - budget.rows) * ROW_NS / ids.len());
            self.open.charge(id, share);
            self.open.charge_updates(id, updates / ids.len());
            if result.is_err() {
                self.open.give_up_on(id);
            }
        }
        result.ok()
    }

    fn query(&self, id: FeedId) -> LiveQuery {
        self.open.get(id).query.clone()
    }
}
