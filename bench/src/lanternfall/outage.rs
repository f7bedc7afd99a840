//! What the players made of a fault: how long they waited, and how soon their views were current.

use std::time::Duration;

use reprise_types::{Moment, Position};
use rustc_hash::FxHashMap;

use super::History;
use super::figures::Replies;
use super::notes::{Deed, Visit};
use super::stalls;
use crate::clock::Window;
use crate::latency::Latencies;

/// One stretch of a game, which begins with a fault.
pub(crate) struct Outage {
    /// To the actions that were waiting at any time in it.
    pub(crate) replies: Replies,
    /// The worst node's, leaving out the time for which no call was waiting there.
    pub(crate) longest_stall: Duration,
    /// For each timed watcher, from the fault until their view was current.
    pub(crate) views: Latencies,
    /// Views that moved to another node, and carried on from their position...
    pub(crate) resumed: usize,
    /// ...or had to be loaded afresh.
    pub(crate) reloaded: usize,
}

impl History {
    /// The fault took hold between the start of the stretch and `struck_by`.
    pub(crate) fn outage(&self, window: &Window, struck_by: Moment) -> Outage {
        let restorations = self.notes.restorations.iter();
        let (reloaded, resumed): (Vec<_>, Vec<_>) = restorations
            .filter(|it| window.contains(&it.at))
            .partition::<Vec<&_>, _>(|it| it.is_reload);
        let waiting = (self.notes.deeds.iter())
            .filter(|it| it.settled >= window.start && it.due < window.end);
        Outage {
            replies: Replies::of(waiting),
            longest_stall: stalls::around_a_fault(&self.notes.deeds, window),
            views: self.waits_for_views(window, struck_by),
            resumed: resumed.len(),
            reloaded: reloaded.len(),
        }
    }

    /// How often a player lost their connection, other than by taking up an invitation.
    pub(crate) fn dropped_clients(&self, window: &Window) -> usize {
        let within = self
            .notes
            .disconnections
            .iter()
            .filter(|it| window.contains(&it.at));
        within
            .filter(|it| !it.reason.message.starts_with("moving to"))
            .count()
    }

    pub(crate) fn players_who_missed_events(&self, window: &Window) -> usize {
        let reloads = self
            .notes
            .restorations
            .iter()
            .filter(|it| it.is_reload && window.contains(&it.at));
        std::collections::BTreeSet::from_iter(reloads.map(|it| it.visit)).len()
    }

    pub(crate) fn replies(&self, window: &Window) -> Replies {
        Replies::of(self.deeds_due(window))
    }

    /// How many players' actions ran after one position, up to another.
    pub(crate) fn actions_between(&self, first: Position, last: Position) -> usize {
        let positions = (self.notes.deeds.iter()).filter_map(|it| it.verdict.position());
        positions.filter(|it| first < *it && *it <= last).count()
    }

    fn deeds_due(&self, window: &Window) -> impl Iterator<Item = &Deed> {
        (self.notes.deeds.iter()).filter(|it| window.contains(&it.due))
    }

    /// A view is current once it has shown an action that fell due after the fault, and
    /// has been restored for the last time, if it had to move. Moves by invitation go on for
    /// seconds after a node is back, and their views are live meanwhile.
    fn waits_for_views(&self, window: &Window, struck_by: Moment) -> Latencies {
        let afterwards = struck_by..window.end;
        let news = self
            .deeds_due(&afterwards)
            .filter_map(|it| it.verdict.position());
        let news = news.min().unwrap_or(Position(u64::MAX));

        let mut current: FxHashMap<Visit, Option<Moment>> = self.watchers_throughout(window);
        let sightings = self.notes.sightings.iter();
        for sighting in sightings.filter(|it| it.position >= news && it.at < window.end) {
            if let Some(at) = current.get_mut(&sighting.visit) {
                at.get_or_insert(sighting.at);
            }
        }
        let forced = self.notes.restorations.iter().filter(|it| !it.was_invited);
        for restoration in forced.filter(|it| window.contains(&it.at)) {
            if let Some(Some(at)) = current.get_mut(&restoration.visit) {
                *at = restoration.at.max(*at);
            }
        }

        let mut waits = Latencies::default();
        for at in current.into_values() {
            match at {
                Some(at) => waits.record(at.since(window.start)),
                None => waits.record_miss(),
            }
        }
        waits
    }

    /// The timed watchers who had a view when the stretch began, and had not left when it ended.
    fn watchers_throughout<T: Default>(&self, window: &Window) -> FxHashMap<Visit, T> {
        let turns = || self.notes.turns.iter().filter(|it| it.visit.is_timed());
        let arrived = turns().filter(|it| it.at < window.start);
        let mut watchers: FxHashMap<_, _> = arrived.map(|it| (it.visit, T::default())).collect();
        for turn in turns().filter(|it| it.centre.is_none() && it.at < window.end) {
            watchers.remove(&turn.visit);
        }
        watchers
    }
}
