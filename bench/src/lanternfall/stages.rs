//! Where the time went after a fault: in the longest wait, and in everyone's return after a restart.

use std::time::Duration;

use reprise_types::Moment;
use rustc_hash::{FxHashMap, FxHashSet};

use super::notes::Visit;
use super::{History, Replies};
use crate::clock::Window;

/// After a restart, play is prompt again once no answer takes longer than this.
const PROMPT: Duration = Duration::from_millis(300);

/// One action's wait. A stage that its player did not go through takes no time.
pub(crate) struct Stages {
    /// From the fault until it was due, which is no part of the wait.
    pub(crate) due: Duration,
    /// Until the player had given up on their node...
    pub(crate) leaving: Duration,
    /// ...then until another had welcomed them...
    pub(crate) connecting: Duration,
    /// ...then until they had their view again...
    pub(crate) resuming: Duration,
    /// ...and then until the answer.
    pub(crate) answering: Duration,
}

/// How long after a restart the last player came to each stage.
pub(crate) struct Comeback {
    /// This one is the first player's.
    pub(crate) first_welcome: Duration,
    pub(crate) welcome: Duration,
    /// They had their view, and an answer.
    pub(crate) playing: Duration,
    /// The actions that had piled up were worked off.
    pub(crate) prompt: Duration,
}

impl Stages {
    pub(crate) fn wait(&self) -> Duration {
        self.leaving + self.connecting + self.resuming + self.answering
    }
}

impl History {
    pub(crate) fn replies_settled(&self, window: &Window) -> Replies {
        Replies::of(
            self.notes
                .deeds
                .iter()
                .filter(|it| window.contains(&it.settled)),
        )
    }

    /// The longest wait for an action that was settled in this stretch.
    pub(crate) fn longest_wait(&self, window: &Window) -> Option<Stages> {
        let notes = &self.notes;
        let waiting = notes.deeds.iter().filter(|it| window.contains(&it.settled));
        let deed = waiting.max_by_key(|it| it.settled.since(it.due))?;
        let own = |(visit, at)| {
            (visit == deed.visit && deed.due <= at && at <= deed.settled).then_some(at)
        };

        let left = notes.disconnections.iter().map(|it| (it.visit, it.at));
        let left = left.filter_map(own).min().unwrap_or(deed.due);
        let welcomed = notes.welcomes.iter().map(|it| (it.visit, it.at));
        let welcomed = welcomed.filter_map(own).fold(left, Ord::max);
        let resumed = notes.restorations.iter().map(|it| (it.visit, it.at));
        let resumed = resumed.filter_map(own).fold(welcomed, Ord::max);
        Some(Stages {
            due: deed.due.since(window.start),
            leaving: left.since(deed.due),
            connecting: welcomed.since(left),
            resuming: resumed.since(welcomed),
            answering: deed.settled.since(resumed),
        })
    }

    /// The nodes were all down in this stretch, until they were `started`.
    pub(crate) fn comeback(&self, window: &Window, started: Moment) -> Comeback {
        let notes = &self.notes;
        let mut players = FxHashSet::default();
        for turn in &notes.turns {
            match turn.centre {
                Some(_) if turn.at < window.start => players.insert(turn.visit),
                None if turn.at < window.end => players.remove(&turn.visit),
                _ => false,
            };
        }
        // Someone who never got there is taken to have waited for the whole stretch.
        let firsts = |events: &mut dyn Iterator<Item = (Visit, Moment)>| {
            let mut firsts = FxHashMap::from_iter(players.iter().map(|&it| (it, window.end)));
            for (visit, at) in events.filter(|it| it.1 >= started) {
                firsts.entry(visit).and_modify(|it| *it = at.min(*it));
            }
            let waits = || firsts.values().map(|it| it.since(started));
            (
                waits().min().unwrap_or_default(),
                waits().max().unwrap_or_default(),
            )
        };

        let (first_welcome, welcome) =
            firsts(&mut notes.welcomes.iter().map(|it| (it.visit, it.at)));
        let (_, viewing) = firsts(&mut notes.restorations.iter().map(|it| (it.visit, it.at)));
        let answered = notes.deeds.iter().filter(|it| it.is_answered());
        let (_, answer) = firsts(&mut answered.map(|it| (it.visit, it.settled)));
        let late = (notes.deeds.iter())
            .filter(|it| it.is_due_in(window) && it.settled.since(it.due) > PROMPT);
        Comeback {
            first_welcome,
            welcome,
            playing: viewing.max(answer),
            prompt: late
                .map(|it| it.settled.since(started))
                .max()
                .unwrap_or_default(),
        }
    }
}
