//! The work that each feed has caused, and giving up on feeds as soon as there has been too much.
//!
//! This bounds how long one batch can keep a thread. The watchers of a feed that is given up on go on
//! elsewhere, with larger [limits](WorkLimits), and only those who exceed these too are closed.
//!
//! Anchors cannot tell `id > 0 AND x < y` from a query that is really narrow, and a thousand of
//! those would each be tried on every change. So tests that lead to no output are counted, as are
//! the rows that a join reads in vain. Work that does lead to output has a budget of its own.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::FeedId;
use super::open::{Feed, OpenFeeds};
use super::sorted::select;
use super::watchers::Scope;
use crate::limits::{
    BLAMED_DIVISOR, BLAMINGS_BEFORE_THE_HEAVY, BLAMINGS_OF_ADDRESSES, BLAMINGS_OF_PLAYERS,
    BLAMINGS_OF_THE_NEWER, COMPARISON_NS, IDLE_COMPARISONS_PER_CHANGE, IDLE_WINDOW_CHANGES,
    MAX_BATCH_UPDATES, MAX_DERIVED_BATCH_ROWS, MAX_PROMPT_BATCH_UPDATES, MAX_PROMPT_DERIVED_ROWS,
    OWN_THREAD_WORK_FACTOR, PICKS_PER_BLAMING, UPDATE_NS,
};

/// How much work feeds may cause before some are given up on.
#[derive(Clone, Copy)]
pub struct WorkLimits {
    /// It multiplies the bounds on idle comparisons and on a join's rows.
    pub(super) factor: usize,
    /// The updates that one batch may yield.
    pub batch_updates: usize,
    /// What derived feeds may read for one batch.
    pub(super) derived_rows: usize,
}

/// Lets another thread lower the limits to the [prompt](WorkLimits::PROMPT) ones, in the middle of a batch.
#[derive(Clone, Default)]
pub struct Hurry(Arc<AtomicBool>);

impl Hurry {
    /// Lowers them, or raises them again.
    pub fn set(&self, is_on: bool) {
        self.0.store(is_on, Relaxed);
    }

    pub(super) fn is_on(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(super) struct WorkBudget {
    pub(super) hurry: Hurry,
    pub(super) limits: WorkLimits,
    /// Comparisons that sent nothing to anyone, over the last `window_changes`.
    idle: Counts,
    window_changes: usize,
    batch: Batch,
}

#[derive(Default)]
struct Counts {
    by_feed: Vec<usize>,
    total: usize,
}

#[derive(Default)]
struct Batch {
    changes: usize,
    updates: usize,
    /// How often feeds have been blamed.
    blamings: usize,
    is_purge_due: bool,
}

impl WorkLimits {
    /// For a thread that everyone's replies pass through: some tens of milliseconds.
    pub const PROMPT: Self = Self {
        factor: 1,
        batch_updates: MAX_PROMPT_BATCH_UPDATES,
        derived_rows: MAX_PROMPT_DERIVED_ROWS,
    };
    /// For a thread that only the feeds' own watchers wait for: some seconds.
    pub const OWN_THREAD: Self = Self {
        factor: OWN_THREAD_WORK_FACTOR,
        batch_updates: MAX_BATCH_UPDATES,
        derived_rows: MAX_DERIVED_BATCH_ROWS * OWN_THREAD_WORK_FACTOR,
    };
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self {
            factor: 1,
            derived_rows: MAX_DERIVED_BATCH_ROWS,
            ..Self::OWN_THREAD
        }
    }
}

impl Counts {
    #[inline]
    fn add(&mut self, id: FeedId, work: usize) {
        self.by_feed[id.place()] += work;
        self.total += work;
    }

    fn take(&mut self, id: FeedId, most: usize) -> usize {
        let work = most.min(self.by_feed[id.place()]);
        self.by_feed[id.place()] -= work;
        self.total -= work;
        work
    }

    fn clear(&mut self) {
        if std::mem::take(&mut self.total) > 0 {
            self.by_feed.fill(0);
        }
    }
}

impl WorkBudget {
    pub(super) fn add_id(&mut self) {
        self.idle.by_feed.push(0);
    }

    pub(super) fn forget(&mut self, id: FeedId) {
        self.idle.take(id, usize::MAX);
    }

    pub(super) fn forgive(&mut self) {
        self.idle.clear();
        self.window_changes = 0;
    }

    /// Once a batch has run out of a large budget, each further one is small.
    #[inline]
    fn is_overdrawn(&self) -> bool {
        let is_over = |factor| {
            let changes = self.window_changes.max(IDLE_WINDOW_CHANGES * factor);
            self.idle.total > changes * IDLE_COMPARISONS_PER_CHANGE
        };
        is_over(1) && (self.has_blamed() || self.hurry.is_on() || is_over(self.limits.factor))
    }

    #[inline]
    fn has_too_many_updates(&self) -> bool {
        self.batch.updates > self.limits.batch_updates
            || self.batch.updates > MAX_PROMPT_BATCH_UPDATES && self.hurry.is_on()
    }

    pub(super) fn begin_batch(&mut self, changes: usize) {
        if self.window_changes >= IDLE_WINDOW_CHANGES {
            self.forgive();
        }
        self.window_changes += changes;
        self.batch = Batch {
            changes,
            ..Batch::default()
        };
    }

    /// Whether feeds have been blamed since this was last asked.
    pub(super) fn take_purge(&mut self) -> bool {
        std::mem::take(&mut self.batch.is_purge_due)
    }

    /// The updates that are still held for this batch, once those of the feeds given up on have gone.
    pub(super) fn keep_updates(&mut self, updates: usize) {
        self.batch.updates = updates;
    }

    /// Whether a budget has run out in this batch.
    pub(super) fn has_blamed(&self) -> bool {
        self.batch.blamings > 0
    }

    /// Moves all the idle work that one feed has been charged to another.
    pub(super) fn pass_charge(&mut self, from: FeedId, to: FeedId) {
        let work = self.idle.take(from, usize::MAX);
        self.idle.add(to, work);
    }

    pub(super) fn idle_work(&self, id: FeedId) -> usize {
        self.idle.by_feed[id.place()]
    }

    /// A feed that had a row and has it still has been charged for both, and gets one update. Both
    /// lists are sorted.
    pub(super) fn count_once(&mut self, had: &[FeedId], have: &[FeedId]) {
        let kept = if had == have {
            had.len()
        } else {
            select(had, have, true).count()
        };
        self.batch.updates = self.batch.updates.saturating_sub(kept);
    }

    pub(super) fn refund(&mut self, id: FeedId, work: usize) {
        self.idle.take(id, work);
    }
}

impl OpenFeeds {
    /// Counts work that was done for a feed, and sent it nothing.
    #[inline]
    pub(super) fn charge(&mut self, id: FeedId, work: usize) {
        if !self.is_wanted(id) {
            return;
        }
        self.usage.add_matching(id, work * COMPARISON_NS);
        let work_budget = &mut self.work_budget;
        work_budget.idle.add(id, work);
        if work_budget.is_overdrawn() {
            self.blame(&self.work_budget.idle.by_feed.clone());
            self.work_budget.idle.clear();
            self.work_budget.window_changes = self.work_budget.batch.changes;
        }
    }

    /// Counts updates that a feed is sent, or work that is worth as much.
    #[inline]
    pub(super) fn charge_updates(&mut self, id: FeedId, updates: usize) {
        if !self.is_wanted(id) {
            return;
        }
        self.usage.add_matching(id, updates * UPDATE_NS);
        self.work_budget.batch.updates += updates;
        if self.work_budget.has_too_many_updates() {
            self.blame(&self.usage.matching.clone());
            self.work_budget.batch.updates = 0;
        }
    }

    /// Gives up on the feeds of those who have cost most. Each time may follow a whole budget of work, so
    /// a batch that needs it again and again asks less and less who is to blame.
    #[cold]
    pub(super) fn blame(&mut self, costs: &[usize]) {
        self.work_budget.batch.blamings += 1;
        self.work_budget.batch.is_purge_due = true;
        let times = self.work_budget.batch.blamings;
        let only_guests = times > BLAMINGS_BEFORE_THE_HEAVY
            && self.watchers.are_guests_to_blame(&self.feeds, costs);
        let scope = match times {
            ..=BLAMINGS_OF_PLAYERS => Scope::Players,
            _ if times <= BLAMINGS_OF_ADDRESSES => Scope::Addresses,
            _ if times <= BLAMINGS_OF_THE_NEWER => Scope::Newer { only_guests },
            _ => Scope::Everyone,
        };
        if times == BLAMINGS_BEFORE_THE_HEAVY + 1 {
            self.give_up_on_heavy_views(only_guests);
        }
        // Otherwise one decoy, a little worse than the rest, would buy them all a new budget.
        let mut owed = costs.iter().sum::<usize>() / BLAMED_DIVISOR;
        for _ in 0..PICKS_PER_BLAMING {
            for id in self.watchers.most_to_blame(&self.feeds, costs, scope) {
                owed = owed.saturating_sub(costs[id.place()]);
                self.give_up_on(id);
            }
            if owed == 0 {
                break;
            }
        }
    }

    /// Players are taking turns, and each has cost nothing until theirs comes. So this goes by what
    /// their queries could cost.
    fn give_up_on_heavy_views(&mut self, only_guests: bool) {
        let weight = |feed: &Option<Feed>| feed.as_ref().map_or(0, Feed::weight);
        let weights = Vec::from_iter(self.feeds.iter().map(weight));
        for id in (self.watchers).most_to_blame(&self.feeds, &weights, Scope::Heavy { only_guests })
        {
            self.give_up_on(id);
        }
    }
}
