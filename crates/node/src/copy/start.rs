//! When a node starts, its copies take turns to load their states and replay their logs, played worlds first.
//!
//! A world needs only this copy's vote and its log in order to serve, as long as another copy has a state. Hundreds of
//! replays at once would take the processors from the one thread that votes. So a copy that waits for its turn takes
//! its full part in Raft, and leaves the lead to a peer.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::input::{Action, Batch, Input};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, Timestamp, WorldId};
use reprise_wal::WorldLog;

use super::WorldCopy;
use crate::host::context::Context;
use crate::host::copy_queue::Urgency;
use crate::limits::{
    ENTRIES_PER_START_COST, LARGEST_SEARCHED_ENTRY_BYTES, MOST_START_COST, RECENT_USE,
    SEARCHED_ENTRIES,
};

#[derive(Clone, Copy, Default)]
pub(super) enum Start {
    #[default]
    Over,
    Waiting,
    /// Its copy has been removed. It loads nothing unless it is still here at this moment.
    Unwanted(Moment),
    /// It keeps its place in the budget until it has run this entry, or until this moment.
    Running(LogIndex, Moment),
}

impl Start {
    pub(super) fn of(world: WorldId, log: &WorldLog) -> Self {
        let has_past = log.base.0 > LogIndex(0) || !log.entries.is_empty();
        match has_past && world != WorldId::DIRECTORY && !planted("start-all-at-once") {
            true => Self::Waiting,
            false => Self::Over,
        }
    }

    pub(super) fn is_waiting(self) -> bool {
        matches!(self, Self::Waiting | Self::Unwanted(_))
    }

    pub(super) fn is_over(self) -> bool {
        matches!(self, Self::Over)
    }
}

impl WorldCopy {
    pub(super) fn review_start(&mut self, context: &mut Context<'_>) {
        if self.start.is_over() {
            return;
        }
        self.start = self.next_start(context);
        if matches!(self.start, Start::Over | Start::Unwanted(_)) {
            context.shard.common().starts.remove(context.world);
        }
        self.state_manager.put_off_loading(self.start.is_waiting());
    }

    fn next_start(&mut self, context: &mut Context<'_>) -> Start {
        let is_unwanted = !self.lifecycle.is_wanted() && !self.group.is_primary();
        match self.start {
            _ if !self.is_held() || self.has_abandoned() => Start::Over,
            Start::Over => Start::Over,
            Start::Running(goal, until) => {
                let has_ended = match self.delivery.is_running() {
                    true => self.delivery.progress().index >= goal,
                    false => self.state_manager.is_held_up(),
                };
                match has_ended || context.has_come(until) {
                    true => Start::Over,
                    false => self.start,
                }
            }
            Start::Waiting if is_unwanted => {
                reached("node: a copy that has been moved away loads no state");
                Start::Unwanted(context.wake_after(context.tuning().request_timeout * 2))
            }
            Start::Unwanted(until) if context.has_come(until) => Start::Over,
            Start::Unwanted(_) if is_unwanted => self.start,
            // A sleeper loads as soon as it is woken. Its upkeep has turns of its own.
            _ if self.sleep.is_asleep() => Start::Waiting,
            _ if self.sleep.is_resting() => Start::Over,
            Start::Waiting | Start::Unwanted(_) => self.ask_for_turn(context),
        }
    }

    fn ask_for_turn(&mut self, context: &mut Context<'_>) -> Start {
        let (world, log) = (context.world, self.group.log());
        let entries = log.last().index.0 - log.base().index.0;
        let cost = (1 + entries / ENTRIES_PER_START_COST).min(MOST_START_COST);
        let urgency = match self.is_in_play(world, &context.host) {
            true if self.group.is_primary() => Urgency::Awaited,
            true => Urgency::Played,
            false => Urgency::Idle,
        };
        if !context.shard.common().starts.request(world, cost, urgency) {
            return Start::Waiting;
        }
        reached("node: a copy has its turn to load its state");
        let until = context.wake_after(context.tuning().node_lost);
        Start::Running(self.group.commit(), until)
    }
}

/// The worlds that were being played when the node stopped, however long ago that was.
pub(crate) fn last_played(logs: &BTreeMap<WorldId, WorldLog>, now: Timestamp) -> BTreeSet<WorldId> {
    let games = logs.iter().filter(|it| *it.0 != WorldId::DIRECTORY);
    // One world's time may be far ahead of the others'.
    let uses = games.filter_map(|(&world, log)| Some((world, last_use(log)?.min(now))));
    let uses = Vec::from_iter(uses);
    let latest = uses.iter().map(|it| it.1).max().unwrap_or(now);
    let recent = uses.into_iter().filter(|it| latest < it.1 + RECENT_USE);
    recent.map(|it| it.0).collect()
}

fn last_use(log: &WorldLog) -> Option<Timestamp> {
    let is_use = |input: &Input| match input.keyed() {
        Some(keyed) => matches!(keyed.action, Action::Invoke(_)),
        None => matches!(
            input,
            Input::Call(_) | Input::Attach(_) | Input::AttachAs(..) | Input::Outside(_)
        ),
    };
    (log.entries.iter().rev().take(SEARCHED_ENTRIES))
        .filter(|it| (1..=LARGEST_SEARCHED_ENTRY_BYTES).contains(&it.data.len()))
        .filter_map(|it| Batch::from_entry(&it.data).ok())
        .find(|it| it.inputs.iter().any(is_use))
        .map(|it| it.time)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_types::input::{Invocation, Keyed, Origin};
    use reprise_types::{BootId, Epoch, Identity, NodeId, wire};
    use reprise_wal::Entry;

    use super::*;

    fn at(second: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(second)
    }

    /// A call at that second, and then upkeep until the node stops at second 100.
    fn log(called_at: u64) -> WorldLog {
        let call = Input::Keyed(Box::new(Keyed {
            origin: Origin {
                node: NodeId(1),
                boot: BootId(1),
                ticket: 0,
            },
            caller: Identity::OWNER,
            key: 0,
            action: Action::Invoke(invocation()),
        }));
        let batches = [(called_at, call), (100, Input::Served(1))];
        let entry = |(second, input)| {
            let batch = Batch::new(at(second), [0; 16], vec![input]);
            Entry::sealed(Epoch(1), &wire::encode(&batch))
        };
        WorldLog {
            entries: batches.map(entry).into(),
            ..WorldLog::default()
        }
    }

    fn invocation() -> Invocation {
        reprise_directory::calls::begin_era(1)
    }

    #[test]
    fn the_played_worlds_are_those_that_were_called_shortly_before_the_stop() {
        let logs = BTreeMap::from_iter((1..).map(WorldId).zip([99, 40, 95].map(log)));

        for now in [101, 5000] {
            assert_eq!(last_played(&logs, at(now)), [1, 3].map(WorldId).into());
        }
    }
}
