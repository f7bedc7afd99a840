//! The actor that runs one world: it applies committed entries, hands their changes to the view
//! actors, and runs one-off queries for the gateways.
//!
//! It is only ever given what is committed, so nothing that it produces needs holding back.

mod candidates;
mod checks;
mod limits;
mod offenders;
mod rerun;
mod running;
mod timings;
mod verify;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use reprise_actor::{
    Actor, Effect, ExecutorEvent, Fault, FromExecutor, Now, Process, ReplicatorEvent,
    StateGeneration, Stopwatch, ToExecutor, ToReplicator,
};
use reprise_sandbox::Interrupt;
use reprise_types::{Moment, WorldId, whereabouts};
use reprise_world::World;

pub(crate) use self::checks::{Checks, HashQuorum};
pub use self::rerun::Rerun;
use self::running::Running;
use self::timings::Metered;
pub use self::verify::{Verified, Verifier};
use crate::limits::HELD_EVENTS_AT_ONCE;

/// Runs one world on this node.
pub struct Executor {
    id: WorldId,
    process: Arc<Process>,
    /// `None` until it is given a state, and after that state is found wanting.
    running: Option<Box<Running>>,
    /// Events that wait, in order: for the view actors to catch up, or as a backlog that scouts look into.
    held: VecDeque<ExecutorEvent>,
    stopwatch: Box<dyn Stopwatch>,
}

impl Actor for Executor {
    type Event = ExecutorEvent;

    fn handle(&mut self, event: ExecutorEvent, now: Now, effects: &mut Vec<Effect>) {
        use ToExecutor::{Continue, Pong, Share};

        match event {
            ExecutorEvent::Retire | ExecutorEvent::Local(Continue | Pong(_) | Share(..)) => {
                self.act(event, now, effects)
            }
            // The poll has it go on, once the whole backlog is here for scouts to see.
            ExecutorEvent::Committed { at, .. } if self.wants_scouts(at, now.steady) => {
                return self.held.push_back(event);
            }
            _ => self.held.push_back(event),
        }
        for _ in 0..HELD_EVENTS_AT_ONCE {
            if !self.may_go_on(now, effects) {
                break;
            }
            if !self.has_more()
                && let Some(event) = self.held.pop_front()
            {
                self.act(event, now, effects);
            }
            if self.has_more() && self.go_on(effects).is_break() {
                break;
            }
        }
    }

    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if let Some(running) = &mut self.running {
            running.end_turn(now.steady, effects);
            running.scout(&self.held, now.steady, effects);
        }
        if self.may_go_on(now, effects) {
            let again = ExecutorEvent::Local(ToExecutor::Continue);
            effects.push(Effect::Executor(self.id, again));
        }
    }

    fn deadline(&self) -> Option<Moment> {
        None
    }
}

impl Executor {
    /// It has no state until it is sent one.
    pub fn new(id: WorldId, process: Arc<Process>) -> Self {
        Self {
            id,
            process,
            running: None,
            held: VecDeque::new(),
            stopwatch: Box::new(Metered),
        }
    }

    /// Has it time its inputs with this. Without one, calls are scheduled by their metered work.
    pub fn set_stopwatch(&mut self, stopwatch: Box<dyn Stopwatch>) {
        self.stopwatch = stopwatch;
    }

    /// Notes, for the metrics, how long a turn took: its events, its poll and their effects.
    pub fn count_turn(&self, length: std::time::Duration) {
        (self.running.iter()).for_each(|running| running.meter.on_turn(length));
    }

    /// This copy of the world, as of the last entry that it was given, if it has a state.
    pub fn world(&self) -> Option<&World> {
        self.running.as_ref().map(|running| &running.world)
    }

    /// How many transactions it has run since its state was loaded.
    pub fn transactions(&self) -> u64 {
        self.running.as_ref().map_or(0, |it| it.transactions)
    }

    /// Which of the copy's states that is.
    pub fn generation(&self) -> Option<StateGeneration> {
        self.running.as_ref().map(|running| running.generation())
    }

    /// The world, for a simulator that means to corrupt it.
    pub fn world_mut(&mut self) -> Option<&mut World> {
        self.running.as_mut().map(|running| &mut running.world)
    }

    /// Whether an event is held, or was left unfinished, that need wait no longer.
    fn may_go_on(&mut self, now: Now, effects: &mut Vec<Effect>) -> bool {
        match (self.held.front(), &mut self.running) {
            (_, Some(running)) if running.has_more() => running.make_room(now.steady, effects),
            (Some(ExecutorEvent::Committed { .. }), Some(running)) => {
                running.make_room(now.steady, effects)
            }
            (next, _) => next.is_some(),
        }
    }

    fn act(&mut self, event: ExecutorEvent, now: Now, effects: &mut Vec<Effect>) {
        match (event, &mut self.running) {
            (ExecutorEvent::Restore(state), _) => {
                self.retire(effects);
                let running = Running::new(self.id, self.process.clone(), *state);
                if let Err(fault) = self.running.insert(Box::new(running)).begin(effects) {
                    self.give_up(fault, effects);
                }
            }
            (ExecutorEvent::Retire, _) => {
                let held = std::mem::take(&mut self.held);
                effects.extend((!held.is_empty()).then(|| Effect::discard(held)));
                self.retire(effects);
            }
            (ExecutorEvent::Local(ToExecutor::Pong(generation)), Some(running)) => {
                if generation == running.generation() {
                    running.on_pong();
                }
            }
            (ExecutorEvent::Local(ToExecutor::Continue), _) => {}
            (ExecutorEvent::Committed { first, entries, at }, Some(running)) => {
                running.accept(first, entries, at);
            }
            (ExecutorEvent::Local(request), Some(running)) => {
                running.serve(request, now.steady, effects)
            }
            // The gateways are told that there is no state, and give up what they asked for.
            (_, None) => {}
        }
    }

    /// Whether there is a backlog to scout, now that entries have come which were handed over at `given_at`.
    fn wants_scouts(&self, given_at: Moment, now: Moment) -> bool {
        let oldest = match self.held.front() {
            Some(&ExecutorEvent::Committed { at, .. }) => at,
            _ => given_at,
        };
        (self.running.as_ref()).is_some_and(|it| it.wants_scouts(oldest, now))
    }

    fn has_more(&self) -> bool {
        self.running.as_ref().is_some_and(|it| it.has_more())
    }

    /// Runs entries, and says whether its effects should be carried out before it runs more.
    fn go_on(&mut self, effects: &mut Vec<Effect>) -> ControlFlow<()> {
        let running = self.running.as_mut().expect("only a state takes entries");
        self.stopwatch.start();
        let applied = running.go_on(&mut *self.stopwatch, effects);
        let place = whereabouts::leave().map(|(_, place)| place);
        match applied {
            Ok(flow) => return flow,
            // A `Retire` is on its way, and nothing is wrong with the input.
            Err(_) if Interrupt::is_raised_here() => self.retire(effects),
            Err(fault) => {
                let place = place.filter(|_| fault.divergence.is_none());
                self.give_up(Fault { place, ..fault }, effects);
            }
        }
        ControlFlow::Continue(())
    }

    /// Nothing that the faulty state has done since it last spoke is ever seen.
    fn give_up(&mut self, fault: Fault, effects: &mut Vec<Effect>) {
        let generation = self
            .running
            .as_ref()
            .expect("only a state can be faulty")
            .generation();
        let faulted = ToReplicator::Faulted(generation, Box::new(fault));
        effects.push(Effect::Replicator(ReplicatorEvent::Local(self.id, faulted)));
        self.retire(effects);
    }

    fn retire(&mut self, effects: &mut Vec<Effect>) {
        if let Some(running) = self.running.take() {
            self.process.addresses.forget(self.id);
            running.tell_view_actors(effects, || FromExecutor::Retired);
            effects.push(Effect::discard(running));
        }
    }
}
