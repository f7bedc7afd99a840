//! The actor that runs one world: it applies committed entries, works out what they change for
//! each live query, and reads on behalf of the gateways.
//!
//! It is only ever given what is committed, so nothing that it produces needs holding back.

mod candidates;
mod checks;
mod limits;
mod offenders;
mod quotas;
mod reader;
mod resumes;
mod running;
mod timings;
mod verify;
mod views;

use std::sync::Arc;

use reprise_actor::{
    Actor, Effect, ExecutorEvent, Fault, Now, Process, ReplicatorEvent, Setup, Stopwatch,
    ToReplicator,
};
use reprise_sandbox::Interrupt;
use reprise_types::{Moment, WorldId, whereabouts};
use reprise_world::World;

pub(crate) use self::checks::{Checks, Jury};
use self::running::Running;
use self::timings::Metered;
pub use self::verify::{Verified, Verifier};

/// Runs one world on this node.
pub struct Executor {
    id: WorldId,
    process: Arc<Process>,
    /// Keeps clients from choosing queries that collide in a hash table.
    seed: u64,
    /// `None` until it is given a state, and after that state is found wanting.
    running: Option<Box<Running>>,
    stopwatch: Box<dyn Stopwatch>,
}

impl Actor for Executor {
    type Event = ExecutorEvent;

    fn handle(&mut self, event: ExecutorEvent, now: Now, effects: &mut Vec<Effect>) {
        match (event, &mut self.running) {
            (ExecutorEvent::Restore(state), _) => {
                self.retire(effects);
                let running = Running::new(self.id, self.process.clone(), self.seed, *state);
                if let Err(fault) = self.running.insert(Box::new(running)).begin(effects) {
                    self.give_up(fault, effects);
                }
            }
            (ExecutorEvent::Retire, _) => self.retire(effects),
            (ExecutorEvent::Committed { first, entries, at }, Some(running)) => {
                self.stopwatch.start();
                let applied = running.apply(first, &entries, at, &mut *self.stopwatch, effects);
                let place = whereabouts::leave().map(|(_, place)| place);
                if applied.is_err() && Interrupt::is_raised_here() {
                    // A `Retire` is on its way, and nothing is wrong with the input.
                    self.retire(effects);
                } else if let Err(fault) = applied {
                    let place = place.filter(|_| fault.divergence.is_none());
                    self.give_up(Fault { place, ..fault }, effects);
                }
            }
            (ExecutorEvent::Local(request), Some(running)) => {
                running.serve(request, now.steady, effects)
            }
            // The gateways are told that there is no state, and give up what they asked for.
            (_, None) => {}
        }
    }

    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if let Some(running) = &mut self.running {
            running.end_turn(now.steady, effects);
        }
    }

    fn deadline(&self) -> Option<Moment> {
        None
    }
}

impl Executor {
    /// It has no state until it is sent one.
    pub fn new(id: WorldId, Setup { process, seed }: Setup) -> Self {
        Self {
            id,
            process,
            seed,
            running: None,
            stopwatch: Box::new(Metered),
        }
    }

    /// Has it time its inputs with this. Without one, calls are scheduled by their metered work.
    pub fn set_stopwatch(&mut self, stopwatch: Box<dyn Stopwatch>) {
        self.stopwatch = stopwatch;
    }

    /// This copy of the world, as of the last entry that it was given, if it has a state.
    pub fn world(&self) -> Option<&World> {
        self.running.as_ref().map(|running| &running.world)
    }

    /// The world, for a simulator that means to corrupt it.
    pub fn world_mut(&mut self) -> Option<&mut World> {
        self.running.as_mut().map(|running| &mut running.world)
    }

    /// Nothing that the faulty state has done since it last spoke is ever seen.
    fn give_up(&mut self, fault: Fault, effects: &mut Vec<Effect>) {
        let incarnation = self
            .running
            .as_ref()
            .expect("only a state can be faulty")
            .incarnation();
        let faulted = ToReplicator::Faulted(incarnation, Box::new(fault));
        effects.push(Effect::Replicator(ReplicatorEvent::Local(self.id, faulted)));
        self.retire(effects);
    }

    fn retire(&mut self, effects: &mut Vec<Effect>) {
        effects.extend(self.running.take().map(Effect::discard));
    }
}
