//! When a node starts, its copies take turns to load their states and replay their logs, played worlds first.
//!
//! A world needs only this copy's vote and its log in order to serve, as long as another copy has a state. Hundreds of
//! replays at once would take the processors from the one thread that votes. So a copy that waits for its turn takes
//! its full part in Raft, and leaves the lead to a peer.
//!
//! Peers speak to a copy that has a seat. One that they do not has been away for long, and its primary would send it
//! all that it has missed. Hundreds of those at once would hold up the primaries' players, so it is silent until its turn.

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

pub(super) struct Start {
    step: Step,
    is_silent: bool,
}

#[derive(Clone, Copy)]
enum Step {
    Waiting,
    /// It has a place in the budget until this moment at most.
    Running(Goal, Moment),
    /// Its copy has been removed. It loads nothing unless it is still here at this moment.
    Unwanted(Moment),
    Over,
}

/// What a copy does with its turn.
#[derive(Clone, Copy)]
enum Goal {
    /// It runs its own log up to this entry. If it has been silent, it then catches up.
    Replay(LogIndex, bool),
    /// It is sent what it has missed.
    CatchUp,
    /// It hears that it has no seat, and so owes the archive no more than it has.
    Leave,
}

impl Start {
    pub(super) fn of(world: WorldId, log: &WorldLog) -> Self {
        let has_past = log.base.0 > LogIndex(0) || !log.entries.is_empty();
        let waits = has_past && world != WorldId::DIRECTORY && !planted("start-all-at-once");
        Self {
            step: if waits { Step::Waiting } else { Step::Over },
            is_silent: waits && !planted("return-all-at-once"),
        }
    }

    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.step, Step::Waiting)
    }

    /// Whether it has yet to run its own log.
    pub(super) fn is_unreplayed(&self) -> bool {
        !matches!(self.step, Step::Over | Step::Running(Goal::CatchUp, _))
    }

    /// Whether it says no hello, and does not campaign.
    pub(super) fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub(super) fn on_spoken_to(&mut self) {
        self.is_silent = false;
    }
}

impl WorldCopy {
    pub(super) fn review_start(&mut self, context: &mut Context<'_>) {
        if let Step::Over = self.start.step {
            return;
        }
        let step = self.next_step(context);
        if let Step::Over | Step::Unwanted(_) = step {
            context.shard.common().starts.remove(context.world);
        }
        self.start.step = step;
        // The fleet controller has paced a move, and a sleeper has missed nothing.
        let is_paced = self.moves.is_arriving(context.config().node) || self.sleep.is_asleep();
        self.start.is_silent &= self.start.is_waiting() && !is_paced;
        if self.start.is_silent {
            self.lifecycle.linger(context);
        }
        let is_leaving = matches!(step, Step::Running(Goal::Leave, _) | Step::Unwanted(_));
        (self.state_manager).put_off_loading(self.start.is_waiting() || is_leaving);
    }

    fn next_step(&mut self, context: &mut Context<'_>) -> Step {
        let is_unwanted = !self.lifecycle.is_wanted() && !self.group.is_primary();
        match self.start.step {
            _ if !self.is_held() || self.has_abandoned() => Step::Over,
            Step::Running(Goal::Leave, _) if !is_unwanted => self.ask_for_turn(false, context),
            Step::Running(goal, until) => self.pursue(goal, until, context),
            Step::Waiting if is_unwanted && !self.start.is_silent => await_removal(context),
            Step::Unwanted(until) if context.has_come(until) => Step::Over,
            Step::Unwanted(_) if is_unwanted => self.start.step,
            // A sleeper loads as soon as it is woken. Its upkeep has turns of its own.
            _ if self.sleep.is_asleep() => Step::Waiting,
            _ if self.sleep.is_resting() => Step::Over,
            _ => self.ask_for_turn(is_unwanted, context),
        }
    }

    fn ask_for_turn(&mut self, is_unwanted: bool, context: &mut Context<'_>) -> Step {
        let (world, log) = (context.world, self.group.log());
        let is_in_play = self.is_in_play(world, &context.host);
        // A world that has gone on without this copy has a long log for it, whatever the length of its own.
        let cost = match is_in_play && self.start.is_silent {
            true => MOST_START_COST,
            false => 1 + (log.last().index.0 - log.base().index.0) / ENTRIES_PER_START_COST,
        };
        let urgency = match is_in_play && !is_unwanted {
            true if self.group.is_primary() => Urgency::Awaited,
            true => Urgency::Played,
            false => Urgency::Idle,
        };
        if !(context.shard.common().starts).request(world, cost.min(MOST_START_COST), urgency) {
            return Step::Waiting;
        }
        reached("node: a starting copy has its turn");
        let goal = match is_unwanted {
            true => Goal::Leave,
            false => Goal::Replay(self.group.commit(), self.start.is_silent),
        };
        Step::Running(goal, context.wake_after(context.tuning().node_lost))
    }

    /// A copy that cannot get on gives up its place, or a few such would hold up all the rest.
    fn pursue(&self, goal: Goal, until: Moment, context: &mut Context<'_>) -> Step {
        let is_overdue = context.has_come(until);
        let has_state = self.delivery.is_running();
        match goal {
            Goal::Leave if is_overdue || !context.votes() => await_removal(context),
            _ if is_overdue || !has_state && self.state_manager.is_held_up() => Step::Over,
            Goal::Replay(last, was_silent)
                if has_state && self.delivery.progress().index >= last =>
            {
                match was_silent {
                    true => self.pursue(Goal::CatchUp, until, context),
                    false => Step::Over,
                }
            }
            Goal::CatchUp if self.service.takes_clients() || self.group.primary().is_none() => {
                Step::Over
            }
            _ => Step::Running(goal, until),
        }
    }
}

fn await_removal(context: &mut Context<'_>) -> Step {
    reached("node: a copy that has been moved away loads no state");
    Step::Unwanted(context.wake_after(context.tuning().request_timeout * 2))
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
