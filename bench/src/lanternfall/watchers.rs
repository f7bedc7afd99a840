//! Who was watching each action, and how long it took to reach them.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::map::Chunk;
use super::model::Effect;
use super::notes::{Notes, Sighting, Turn, Visit};
use crate::latency::Latencies;

#[derive(Debug, Default)]
pub(super) struct Audience {
    /// From when an action was due until a timed watcher had decoded an update that covers it.
    pub(super) waits: Latencies,
    /// By chunk: how many actions showed there, and to how many watchers in all.
    tallies: FxHashMap<Chunk, (u64, u64)>,
}

impl Audience {
    /// Measures these effects, which are in the order of the log. An actor is not their own watcher.
    pub(super) fn of<'a>(effects: impl Iterator<Item = &'a Effect>, notes: &Notes) -> Self {
        let mut audience = Self::default();
        let mut crowd = Crowd::new(&notes.sightings);
        let mut turns = notes.turns.iter().peekable();
        for effect in effects {
            while let Some(turn) = turns.next_if(|turn| turn.position < effect.position) {
                crowd.turn(turn);
            }
            let watchers = crowd.show(effect, &mut audience.waits);
            let tally = audience.tallies.entry(effect.chunk).or_default();
            *tally = (tally.0 + 1, tally.1 + watchers);
        }
        audience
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

/// Who is watching what, at one position after another.
struct Crowd<'a> {
    centres: FxHashMap<Visit, Chunk>,
    watchers: FxHashMap<Chunk, Vec<Visit>>,
    /// By visit: the updates that they decoded, from the first that may still matter.
    sightings: Vec<VecDeque<&'a Sighting>>,
}

impl<'a> Crowd<'a> {
    fn new(all: &'a [Sighting]) -> Self {
        let visits = all.iter().map(|it| it.visit.0 as usize + 1).max();
        let mut sightings = vec![VecDeque::new(); visits.unwrap_or(0)];
        for sighting in all {
            sightings[sighting.visit.0 as usize].push_back(sighting);
        }
        Self {
            centres: FxHashMap::default(),
            watchers: FxHashMap::default(),
            sightings,
        }
    }

    fn turn(&mut self, turn: &Turn) {
        let old = self.centres.remove(&turn.visit);
        for chunk in old.into_iter().flat_map(Chunk::surroundings) {
            let watchers = self.watchers.entry(chunk).or_default();
            watchers.retain(|visit| *visit != turn.visit);
        }
        if let Some(centre) = turn.centre {
            self.centres.insert(turn.visit, centre);
            for chunk in centre.surroundings() {
                self.watchers.entry(chunk).or_default().push(turn.visit);
            }
        }
    }

    fn show(&mut self, effect: &Effect, waits: &mut Latencies) -> u64 {
        let watchers = self.watchers.get(&effect.chunk).into_iter().flatten();
        let mut count = 0;
        for visit in watchers.filter(|visit| **visit != effect.actor) {
            count += 1;
            let Some(sightings) = self.sightings.get_mut(visit.0 as usize) else {
                continue;
            };
            while (sightings.pop_front_if(|it| it.position < effect.position)).is_some() {}
            if let Some(sighting) = sightings.front() {
                waits.record(sighting.at.since(effect.due));
            }
        }
        count
    }
}
