//! Who was watching each action, and how long it took to reach them.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::COOL_DOWN;
use super::figures::TIMEOUT;
use super::map::Chunk;
use super::model::Effect;
use super::notes::{Notes, Sighting, Turn, Visit};
use super::shape::Sight;
use crate::latency::Latencies;

#[derive(Debug, Default)]
pub(super) struct Audience {
    /// From when an action was due until a timed watcher had decoded an update that covers it.
    pub(super) waits: Latencies,
    /// How often a watcher, timed or not, never got such an update.
    pub(super) misses: u64,
    /// By chunk: how many actions showed there, and to how many watchers in all.
    tallies: FxHashMap<Chunk, (u64, u64)>,
}

impl Audience {
    /// Measures these effects, which are in the order of the log. An actor is not their own watcher.
    pub(super) fn of<'a>(effects: impl Iterator<Item = &'a Effect>, notes: &Notes) -> Self {
        let mut audience = Self::default();
        let mut crowd = Crowd::new(notes);
        let mut turns = notes.turns.iter().peekable();
        for effect in effects {
            while let Some(turn) = turns.next_if(|turn| turn.position < effect.position) {
                crowd.turn(turn);
            }
            let mut watchers = 0;
            crowd.show(effect, |visit, fate| {
                watchers += 1;
                audience.record(visit, fate);
            });
            let tally = audience.tallies.entry(effect.chunk).or_default();
            *tally = (tally.0 + 1, tally.1 + watchers);
        }
        audience
    }

    fn record(&mut self, visit: Visit, fate: Fate) {
        self.misses += u64::from(fate == Fate::Missed);
        match fate {
            Fate::Waited(wait) if visit.is_timed() => self.waits.record(wait),
            Fate::Missed if visit.is_timed() => self.waits.record_miss(),
            _ => {}
        }
    }

    /// Each action times its watchers.
    pub(super) fn deliveries(&self) -> u64 {
        self.tallies.values().map(|(_, watchers)| watchers).sum()
    }

    /// The mean watchers of an action in the chunk that has the most.
    pub(super) fn busiest_place(&self) -> f64 {
        let means = (self.tallies.values()).map(|&(actions, all)| all as f64 / actions as f64);
        means.fold(0.0, f64::max)
    }
}

/// What came of one action for one watcher.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// Their view passed it, at a time that they did not note.
    Seen,
    /// Until they saw it, or until they left, if that was too soon to blame the node.
    Waited(Duration),
    Missed,
}

/// Who is watching what, at one position after another.
struct Crowd<'a> {
    watchers: FxHashMap<Chunk, Vec<Visit>>,
    /// By visit.
    guests: Vec<Watcher<'a>>,
}

#[derive(Clone, Default)]
struct Watcher<'a> {
    centre: Option<Chunk>,
    sight: Option<Sight>,
    /// The updates that they decoded, from the first that may still matter.
    sightings: VecDeque<&'a Sighting>,
    /// When they left, and how far their view had got by then.
    departure: Option<&'a Turn>,
}

impl<'a> Crowd<'a> {
    fn new(notes: &'a Notes) -> Self {
        let visits = notes.turns.iter().map(|it| it.visit.0 as usize + 1).max();
        let mut guests = vec![Watcher::default(); visits.unwrap_or(0)];
        for sighting in &notes.sightings {
            guests[sighting.visit.0 as usize]
                .sightings
                .push_back(sighting);
        }
        for turn in notes.turns.iter().filter(|turn| turn.centre.is_none()) {
            guests[turn.visit.0 as usize].departure = Some(turn);
        }
        let watchers = FxHashMap::default();
        Self { watchers, guests }
    }

    /// Leaving does not count here: a view that had stopped moving would seem to have left then.
    fn turn(&mut self, turn: &Turn) {
        let Some(centre) = turn.centre else { return };
        let guest = &mut self.guests[turn.visit.0 as usize];
        for chunk in guest.chunks() {
            let watchers = self.watchers.entry(chunk).or_default();
            watchers.retain(|visit| *visit != turn.visit);
        }
        guest.centre = Some(centre);
        guest.sight = turn.eye.map(|eye| Sight::around(eye, turn.visit));
        for chunk in guest.chunks() {
            self.watchers.entry(chunk).or_default().push(turn.visit);
        }
    }

    fn show(&mut self, effect: &Effect, mut record: impl FnMut(Visit, Fate)) {
        let watchers = self.watchers.get(&effect.chunk).into_iter().flatten();
        for &visit in watchers.filter(|visit| **visit != effect.actor) {
            let guest = &mut self.guests[visit.0 as usize];
            if guest.is_shown(effect)
                && let Some(fate) = guest.see(effect, visit.is_timed())
            {
                record(visit, fate);
            }
        }
    }
}

impl Watcher<'_> {
    /// Those in which they may see something. A box overlaps the nine around it, and may reach further.
    fn chunks(&self) -> Vec<Chunk> {
        match &self.sight {
            Some(sight) => sight.chunks().collect(),
            None => self
                .centre
                .into_iter()
                .flat_map(Chunk::surroundings)
                .collect(),
        }
    }

    /// Whether they see something that happened in one of those.
    fn is_shown(&self, effect: &Effect) -> bool {
        match (&self.sight, effect.tile) {
            (None, _) => true,
            (Some(sight), Some(tile)) => sight.contains(tile),
            (Some(_), None) => self
                .centre
                .is_some_and(|it| it.surroundings().any(|it| it == effect.chunk)),
        }
    }

    /// Nothing, if they had left before the action was due.
    fn see(&mut self, effect: &Effect, is_timed: bool) -> Option<Fate> {
        let sightings = &mut self.sightings;
        while (sightings.pop_front_if(|it| it.position < effect.position)).is_some() {}
        let (ended, limit) = match (sightings.front(), self.departure) {
            (Some(sighting), _) => (sighting.at, TIMEOUT),
            (None, Some(left)) if !is_timed && left.position >= effect.position => {
                return Some(Fate::Seen);
            }
            (None, Some(left)) if left.at <= effect.due => return None,
            (None, Some(left)) => (left.at, COOL_DOWN),
            (None, None) => return Some(Fate::Missed),
        };
        let wait = ended.since(effect.due);
        Some(if wait < limit {
            Fate::Waited(wait)
        } else {
            Fate::Missed
        })
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::{Moment, Position};

    use super::*;

    const HERE: Chunk = Chunk(1001);

    /// One action at 10 s and position 5, and one watcher who leaves with their view at a position.
    fn audience(is_timed: bool, sighting_ms: Option<i64>, (position, ms): (u64, i64)) -> Audience {
        let visit = (1..)
            .map(Visit)
            .find(|it| it.is_timed() == is_timed)
            .unwrap();
        let turn = |position, ms, centre| Turn {
            visit,
            position: Position(position),
            at: Moment(ms * 1000),
            centre,
            eye: None,
        };
        let sighting = |ms| Sighting {
            visit,
            position: Position(5),
            at: Moment(ms * 1000),
        };
        let notes = Notes {
            turns: vec![turn(1, 0, Some(HERE)), turn(position, ms, None)],
            sightings: sighting_ms.map(sighting).into_iter().collect(),
            ..Notes::default()
        };
        let effect = Effect {
            position: Position(5),
            chunk: HERE,
            tile: None,
            actor: Visit(0),
            due: Moment(10_000_000),
        };
        Audience::of([effect].iter(), &notes)
    }

    #[test]
    fn a_watcher_is_timed_until_the_update_that_covers_an_action() {
        let audience = audience(true, Some(10_002), (9, 20_000));
        assert_eq!((audience.misses, audience.deliveries()), (0, 1));
        assert_eq!(audience.waits.percentile_ms(99.0), 2.0);
    }

    #[test]
    fn a_watcher_whose_view_stops_moving_is_a_miss_whether_timed_or_not() {
        for is_timed in [true, false] {
            assert_eq!(audience(is_timed, None, (4, 20_000)).misses, 1);
        }
        assert_eq!(audience(true, Some(16_000), (9, 20_000)).misses, 1);
        assert_eq!(audience(false, None, (9, 20_000)).misses, 0);
    }

    #[test]
    fn a_watcher_who_leaves_first_is_no_miss() {
        let (before, just_after) = ((4, 9_000), (4, 10_003));
        assert_eq!(audience(true, None, before).deliveries(), 0);
        assert_eq!(audience(true, None, before).misses, 0);
        assert_eq!(audience(true, None, just_after).misses, 0);
    }
}
