//! The work that each feed has caused, and giving up on feeds as soon as there has been too much.
//!
//! Anchors cannot tell `id > 0 AND x < y` from a query that is really narrow, and a thousand of
//! those would each be tried on every change. So tests that lead to no output are counted, as are
//! the rows that a join reads in vain. Work that does lead to output has a far larger budget.

use super::FeedId;
use super::open::{Feed, OpenFeeds};
use super::sorted::select;
use super::watchers::Scope;
use crate::limits::{
    BLAMED_DIVISOR, BLAMINGS_BEFORE_THE_HEAVY, BLAMINGS_OF_ADDRESSES, BLAMINGS_OF_PLAYERS,
    BLAMINGS_OF_THE_NEWER, COMPARISON_NS, IDLE_COMPARISONS_PER_CHANGE, IDLE_WINDOW_CHANGES,
    LASTING_LATE_SECONDS, LEAST_GREEDY_UPDATES, MAX_BATCH_UPDATES, MAX_UPDATES_WHEN_BEHIND,
    MODEST_REACH, MODEST_REACH_PER_CONNECTION, PASSING_REACH_PER_CONNECTION, PICKS_PER_BLAMING,
    UPDATE_NS,
};

#[derive(Default)]
pub(super) struct WorkBudget {
    /// Comparisons that sent nothing to anyone, over the last `window_changes`.
    idle: Counts,
    window_changes: usize,
    /// Updates, and the work of finding them, since the feeds were last forgiven.
    updates: Counts,
    /// The changes that those came from.
    updated_changes: usize,
    /// How many there were when no one was last found greedy. That is asked again once they have doubled.
    cleared_updates: usize,
    /// The updates and changes that were last forgiven, until the next batch, since one may take a second.
    forgiven: Option<(Vec<usize>, usize)>,
    pub(super) is_behind: bool,
    /// Whether a batch has been late in this second, and in how many in a row before it.
    was_late: bool,
    late_seconds: usize,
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

/// What one player or address may have for this many changes, while changes wait.
fn most_modest_updates(changes: usize, reach: usize) -> usize {
    LEAST_GREEDY_UPDATES.max(changes * MODEST_REACH.max(reach))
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
        self.updates.by_feed.push(0);
    }

    pub(super) fn forget(&mut self, id: FeedId) {
        self.idle.take(id, usize::MAX);
        self.updates.take(id, usize::MAX);
        if let Some((updates, _)) = &mut self.forgiven {
            (updates.get_mut(id.place()).into_iter()).for_each(|it| *it = 0);
        }
    }

    pub(super) fn forgive(&mut self) {
        self.late_seconds = match std::mem::take(&mut self.was_late) {
            true => self.late_seconds + 1,
            false => 0,
        };
        self.cleared_updates = 0;
        self.forgiven = self.suspect_updates();
        self.updated_changes = 0;
        self.idle.clear();
        self.updates.clear();
        self.window_changes = 0;
    }

    /// The updates by feed, and their changes, if there are enough for someone to have been greedy.
    fn suspect_updates(&self) -> Option<(Vec<usize>, usize)> {
        let least = most_modest_updates(self.updated_changes, 0).max(2 * self.cleared_updates);
        (self.updates.total > least).then(|| (self.updates.by_feed.clone(), self.updated_changes))
    }

    pub(super) fn begin_batch(&mut self, changes: usize) {
        if self.window_changes >= IDLE_WINDOW_CHANGES {
            self.idle.clear();
            self.window_changes = 0;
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
        for &id in select(had, have, true) {
            let refunded = self.updates.take(id, 1);
            self.batch.updates = self.batch.updates.saturating_sub(refunded);
        }
    }

    pub(super) fn refund(&mut self, id: FeedId, work: usize) {
        self.idle.take(id, work);
    }
}

impl OpenFeeds {
    /// Counts work that was done for a feed, and sent it nothing.
    #[inline]
    pub(super) fn charge(&mut self, id: FeedId, work: usize) {
        if self.get(id).is_given_up {
            return;
        }
        self.usage.add_matching(id, work * COMPARISON_NS);
        let work_budget = &mut self.work_budget;
        work_budget.idle.add(id, work);
        let changes = work_budget.window_changes.max(IDLE_WINDOW_CHANGES);
        if work_budget.idle.total > changes * IDLE_COMPARISONS_PER_CHANGE {
            self.blame(&self.work_budget.idle.by_feed.clone());
            self.work_budget.idle.clear();
            self.work_budget.window_changes = self.work_budget.batch.changes;
        }
    }

    /// Counts updates that a feed is sent, or work that is worth as much.
    #[inline]
    pub(super) fn charge_updates(&mut self, id: FeedId, updates: usize) {
        if self.get(id).is_given_up {
            return;
        }
        self.usage.add_matching(id, updates * UPDATE_NS);
        let work_budget = &mut self.work_budget;
        work_budget.updates.add(id, updates);
        work_budget.batch.updates += updates;
        let is_the_cause =
            work_budget.is_behind && work_budget.updates.total > MAX_UPDATES_WHEN_BEHIND;
        if is_the_cause || work_budget.batch.updates > MAX_BATCH_UPDATES {
            self.blame(&self.work_budget.updates.by_feed.clone());
            (self.work_budget.is_behind, self.work_budget.batch.updates) = (false, 0);
        }
    }

    /// Begins a batch. A slow machine never makes a budget of updates in a second, however far behind it is
    /// kept. So this goes by how many of a party's queries each change reaches, which is the same on any machine.
    pub(super) fn blame_the_greedy(&mut self) {
        let work_budget = &mut self.work_budget;
        let forgiven = work_budget.forgiven.take();
        let suspect =
            (work_budget.is_behind).then(|| forgiven.or_else(|| work_budget.suspect_updates()));
        work_budget.updated_changes += work_budget.batch.changes;
        work_budget.was_late |= work_budget.is_behind;
        let reach = match work_budget.late_seconds {
            ..LASTING_LATE_SECONDS => PASSING_REACH_PER_CONNECTION,
            _ => MODEST_REACH_PER_CONNECTION,
        };
        let Some((mut costs, changes)) = suspect.flatten() else {
            return;
        };
        // One change may bring an honest player thousands of a join's rows.
        costs.iter_mut().for_each(|it| *it = changes.min(*it));
        costs.resize(self.id_count(), 0);
        let enough = |connections| most_modest_updates(changes, connections * reach);
        let costs = self.watchers.of_those_over(enough, &self.feeds, &costs);
        match costs.iter().any(|&it| it > 0) {
            true => self.blame(&costs),
            false => self.work_budget.cleared_updates = self.work_budget.updates.total,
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
