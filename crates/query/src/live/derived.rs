//! Following the queries that are not plain.
//!
//! Such a feed has a [template], and is *bound* to a [probe](super::probes) for each of its subqueries, and to an *end*. The end is a probe
//! too if the query has a limit or totals. Otherwise it is the plain query that the feed comes to with its subqueries'
//! values filled in, which others may share, and whose operations the feed passes on.
//!
//! A batch goes in three parts, which read only the tables as they are after it:
//!
//! 1. Each changed row finds the probes that had it or have it, as those stood before the batch.
//! 2. Those probes are [settled](settling), and so stand as they do after it.
//! 3. The feeds whose subqueries now have other values are [moved](moving), some [in groups](regrouping). Only the difference between the old
//!    selection and the new is read, so a player who leaves a party never sees its later rows.
//!
//! Opening a feed reads no table, so it is first bound in the next batch, as of that batch's start.

mod moving;
mod passing;
mod regrouping;
mod settling;
mod template;
mod totals;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use foldhash::fast::FixedState;
use reprise_store::Tables;
use reprise_types::{Error, TableId, probe};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::template::{Template, Templates};
pub use self::totals::Loader;
use self::totals::RunningTotals;
use super::audit::check;
use super::batch::EarlierMatches;
use super::by_feed::ByFeed;
use super::open::{Feed, OpenFeeds};
use super::probes::{Gives, Ladder, ProbeId, Probes};
use super::replay::Replay;
use super::step::{NetSteps, Step};
use super::{FeedId, Feeds, LiveQuery, Past};
use crate::Budget;
use crate::limits::{
    JOIN_ROWS_PER_CHANGE, JOIN_ROWS_PER_OPERATION, MAX_BATCH_UPDATES, OWN_BATCH_ROWS,
    OWN_BATCH_ROWS_WHEN_OVERDRAWN, ROW_NS,
};
use crate::plan::{Routes, Selection};

pub(super) struct Derived {
    pub(super) bound: ByFeed<Binding>,
    templates: Templates,
    routes: Routes,
    unbound: BTreeSet<FeedId>,
    pub(super) probes: Probes,
    /// The running totals of those that have some...
    totals: ByFeed<RunningTotals>,
    /// ...and the feeds whose totals this batch may have changed.
    unannounced: Vec<FeedId>,
    /// Those whose operations in this batch are not those of their plain feeds.
    replayed: BTreeSet<FeedId>,
    /// The rows that they may still read in this batch, beyond what each has to itself.
    shared_rows: usize,
    /// The rows that they have read in this batch.
    rows_read: usize,
}

pub(super) struct Binding {
    template: Template,
    /// One for each of its stages. One may come more than once.
    inputs: SmallVec<[ProbeId; 4]>,
    /// There is none while it is being bound, or once it has been given up on.
    end: Option<End>,
}

enum End {
    Plain(FeedId),
    List(ProbeId),
    /// With the rows that are added up. If they are ranked, the probe has more.
    Totals(ProbeId, Box<Selection>),
}

/// What is being followed.
struct Batch<'a> {
    /// As they are after it.
    tables: &'a Tables,
    net: &'a NetSteps<'a>,
    /// The net changes by their keys, for the tables that have needed that.
    by_key: RefCell<BTreeMap<TableId, FxHashMap<&'a [u8], &'a Step<'a>>>>,
}

impl<'a> Batch<'a> {
    /// What it did to a row, if anything.
    fn step_of(&self, table: TableId, key: &[u8]) -> Option<&'a Step<'a>> {
        let steps = || self.net.of(table).iter().map(|it| (it.key, it)).collect();
        let mut by_key = self.by_key.borrow_mut();
        by_key.entry(table).or_insert_with(steps).get(key).copied()
    }
}

impl Binding {
    fn new(template: Template) -> Self {
        Self {
            template,
            inputs: SmallVec::new(),
            end: None,
        }
    }

    pub(super) fn plain(&self) -> Option<FeedId> {
        match self.end {
            Some(End::Plain(plain)) => Some(plain),
            _ => None,
        }
    }

    fn probes(&self) -> impl Iterator<Item = ProbeId> {
        let end = match self.end {
            Some(End::List(probe) | End::Totals(probe, _)) => Some(probe),
            _ => None,
        };
        self.inputs.iter().copied().chain(end)
    }
}

#[cfg(test)]
impl Binding {
    pub(super) fn flip_bit_in_template(&mut self, query: &LiveQuery) {
        self.template.flip_bit(query);
    }

    /// Spoils the rows that it adds up.
    pub(super) fn flip_bit(&mut self) {
        if let Some(End::Totals(_, rows)) = &mut self.end {
            rows.guarded = rows.guarded.with(9);
        }
    }
}

impl Derived {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            bound: ByFeed::default(),
            templates: Templates::new(hasher.clone()),
            routes: Routes::default(),
            unbound: BTreeSet::new(),
            probes: Probes::new(hasher),
            totals: ByFeed::default(),
            unannounced: Vec::new(),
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

    pub(super) fn has_probe(&self, id: FeedId, probe: ProbeId) -> bool {
        (self.bound.get(&id)).is_some_and(|it| it.probes().any(|it| it == probe))
    }

    /// Checks that a feed is waiting to be bound, or else is known to all that it is bound to.
    pub(super) fn check_binding(&self, id: FeedId, open: &OpenFeeds) {
        let Some(binding) = self.bound.get(&id) else {
            return check(self.unbound.contains(&id), "binding");
        };
        self.templates.check(&binding.template);
        let has_it = |it| (self.probes.try_get(it)).is_some_and(|it| it.feeds.contains(&id));
        check(binding.probes().all(has_it), "probes");
        let is_known = match &binding.end {
            Some(End::Plain(plain)) => {
                (open.find(*plain)).is_some_and(|it| it.followers.contains(&id))
            }
            Some(End::Totals(probe, rows)) => self.adds_up(id, *probe, rows),
            Some(End::List(_)) => true,
            None => open.find(id).is_none_or(|it| it.is_given_up),
        };
        check(is_known, "binding");
    }

    /// Whether a probe adds up just these rows for a feed.
    fn adds_up(&self, id: FeedId, probe: ProbeId, rows: &Selection) -> bool {
        let probe = self.probes.get(probe);
        match probe.key.gives {
            Gives::Ranks { .. } => Ladder::place_of(rows)
                .is_some_and(|(key, rung)| key == probe.key && probe.kept.ladder.has(id, rung)),
            _ => *rows == probe.key.rows,
        }
    }

    /// Leaves a feed with only the plain one that it has, if any.
    pub(super) fn stop_probing(&mut self, id: FeedId) {
        self.unbound.remove(&id);
        let Some(binding) = self.bound.get_mut(&id) else {
            return;
        };
        let end = binding.end.take_if(|it| !matches!(it, End::Plain(_)));
        let inputs = BTreeSet::from_iter(binding.inputs.drain(..));
        (inputs.into_iter()).for_each(|it| self.probes.leave(id, it));
        match end {
            Some(End::Totals(probe, rows)) => {
                self.step_off(id, probe, &rows);
                self.probes.leave(id, probe);
            }
            Some(End::List(probe)) => self.probes.leave(id, probe),
            _ => {}
        }
    }

    /// Takes a feed off its probe's ladder, if that has one.
    fn step_off(&mut self, id: FeedId, probe: ProbeId, rows: &Selection) {
        let probe = self.probes.get_mut(probe);
        if let (Gives::Ranks { .. }, Some((_, rung))) = (probe.key.gives, Ladder::place_of(rows)) {
            probe.kept.ladder.remove(id, rung);
        }
    }

    fn binding(&mut self, id: FeedId) -> &mut Binding {
        self.bound.get_mut(&id).expect("the feed is bound")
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
        for id in Vec::from_iter(self.derived.bound.ids()) {
            if !stays(self.open.get(id)) {
                self.unbind(id);
            }
        }
        self.derived.probes.forget_idle_tables();
        self.derived.routes = Routes::default();
    }

    fn unbind(&mut self, id: FeedId) {
        self.derived.totals.remove(&id);
        if self.derived.bound.get(&id).is_none() {
            return;
        }
        self.derived.stop_probing(id);
        let binding = self.derived.bound.remove(&id).expect("it is bound");
        self.derived.templates.release(&binding.template);
        if let Some(plain) = binding.plain() {
            self.stop_following(id, plain);
        }
        self.derived.unbound.insert(id);
    }

    fn stop_following(&mut self, id: FeedId, plain: FeedId) {
        check(self.open.get_mut(plain).followers.remove(&id), "binding");
        self.close(plain);
    }

    /// Begins a batch: does all but pass on what plain feeds will get. `net` is the effect of the changes among `steps`.
    pub(super) fn follow_derived(
        &mut self,
        tables: &Tables,
        steps: &[Step<'_>],
        net: &NetSteps<'_>,
        earlier: &mut EarlierMatches,
    ) {
        let limits = &self.open.work_budget.limits;
        self.derived.shared_rows = self.ceiling.rows.min(limits.derived_rows);
        self.derived.rows_read = 0;
        let (by_key, past) = (RefCell::default(), OnceCell::new());
        let batch = Batch {
            tables,
            net,
            by_key,
        };
        let past_of = |feeds: &Self| {
            let is_needed = |step: &&Step<'_>| feeds.is_read_by_derived(step.table);
            Past::of(steps.iter().filter(is_needed).copied())
        };

        self.silence();
        if self.has_unbound() {
            let past = past.get_or_init(|| past_of(self));
            self.bind_new(&mut Replay::new(past, tables));
        }
        let stirred = self.search_probes(tables, steps, net);
        let has_events = steps.iter().any(|it| it.as_event().is_some());
        let mut stale = self.settle_values(&stirred, has_events, &batch);
        if probe::planted("subquery-misses-changes") {
            stale = Default::default();
        }
        let lists = self.leave_lists(&stale);
        self.settle_ends(&stirred, &batch);

        self.silence();
        let movers = self.move_feeds(&stale, &lists, &batch);
        let changeovers = self.regroup(movers, earlier, &batch);
        if !changeovers.is_empty() || !stale.listeners.is_empty() {
            let mut replay = Replay::new(past.get_or_init(|| past_of(self)), tables);
            self.change_over(&changeovers, &mut replay);
            self.replay_events(&stale.listeners, &mut replay);
        }
        self.announce_totals(tables);
    }

    /// Each event is judged by what a feed's subqueries found when it happened.
    fn replay_events(&mut self, listeners: &[FeedId], replay: &mut Replay<'_>) {
        for &id in listeners {
            self.silence();
            self.derived.replayed.insert(id);
            let query = self.query(id);
            self.work_for(&[id], |feeds, budget| {
                replay.send_events(&query, id, &mut feeds.outbox, budget)
            });
        }
    }

    /// Returns the probes that the batch has stirred.
    fn search_probes(
        &mut self,
        tables: &Tables,
        steps: &[Step<'_>],
        net: &NetSteps<'_>,
    ) -> Vec<ProbeId> {
        let changes = || steps.iter().filter(|it| it.as_event().is_none());
        let placed = net
            .by_table()
            .flat_map(|(_, steps)| steps.iter().zip((0..).map(Some)));
        // A player who joins and leaves within one batch is owed the events in between.
        let has_hidden_stays = (net.len() + 1..steps.len()).contains(&changes().count())
            && (steps.iter())
                .any(|it| it.as_event().is_some() && self.is_read_by_derived(it.table));
        let unplaced = changes()
            .take_while(|_| has_hidden_stays)
            .map(|it| (it, None));
        for (step, place) in placed.chain(unplaced) {
            self.silence();
            let table = tables.schema().table(step.table);
            (self.derived.probes).search(table, step, place, &mut self.open);
        }
        self.silence();
        self.derived.probes.take_stirred()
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
