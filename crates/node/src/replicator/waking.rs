//! Telling copies of events, and giving a turn to each that has been woken.

use reprise_actor::{Effect, Now, ToReplicator, Tuning};
use reprise_types::WorldId;
use reprise_types::input::{Action, Invocation};

use super::Replicator;
use crate::copy::WorldCopy;
use crate::host::context::Context;
use crate::host::shard::own_input;

/// What is left of the work that one round of turns may do.
struct Share {
    reviews: usize,
    /// Catching a peer up costs time for each byte.
    bytes: usize,
    /// How many of the poll's effects have been counted.
    counted: usize,
}

impl Share {
    fn new(tuning: &Tuning, effects: &[Effect]) -> Self {
        Self {
            reviews: tuning.reviews_per_poll,
            bytes: tuning.message_bytes * 2,
            counted: effects.len(),
        }
    }

    fn has_sent_enough(&mut self, effects: &[Effect]) -> bool {
        for effect in &effects[std::mem::replace(&mut self.counted, effects.len())..] {
            if let Effect::SendPeer(_, bytes) = effect {
                self.bytes = self.bytes.saturating_sub(bytes.len());
            }
        }
        self.bytes == 0
    }
}

impl Replicator {
    pub(crate) fn call_directory(&mut self, invocation: Invocation) {
        let (node, action) = (self.host.process.config.node, Action::Invoke(invocation));
        let call = own_input(node, action, &mut self.shard.random);
        self.host.directory_calls.push(call);
    }

    pub(crate) fn wake_all(&mut self) {
        self.woken.extend(self.copies.keys());
    }

    /// Gives a copy a turn at the next poll, if there is one. After only routine events it may be short.
    pub(crate) fn wake(&mut self, world: WorldId, is_routine: bool) {
        if is_routine {
            self.routine.push(world);
        } else if self.copies.contains_key(&world) {
            self.woken.insert(world);
        }
    }

    /// Tells a copy of an event. What follows from it happens in its turn at the next poll.
    pub(crate) fn with_copy(
        &mut self,
        world: WorldId,
        now: Now,
        effects: &mut Vec<Effect>,
        tell: impl FnOnce(&mut WorldCopy, &mut Context<'_>),
    ) {
        if self.lend_turn(world, now, effects, tell).is_some() {
            self.woken.insert(world);
        }
    }

    /// A peer that comes or goes wakes every copy. Those beyond the poll's share are left for the next, or the node
    /// would fall silent for so long that its other peers took it for gone.
    pub(crate) fn take_turns(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let mut share = Share::new(&self.host.process.config.tuning, effects);
        self.routine.sort_unstable();
        self.routine.dedup();
        while let Some(world) = self.routine.pop() {
            if !self.copies.contains_key(&world) {
                continue;
            }
            if world == WorldId::DIRECTORY || share.has_sent_enough(effects) {
                self.woken.insert(world);
            } else {
                let is_routine = !self.woken.remove(&world);
                self.give_turn(world, is_routine, now, effects);
            }
        }
        loop {
            if !self.host.directory_calls.is_empty() {
                let calls = self.host.directory_calls.drain(..).map(Into::into);
                let calls = ToReplicator::Propose(calls.collect());
                self.with_copy(WorldId::DIRECTORY, now, effects, |copy, context| {
                    copy.on_local(calls, context)
                });
            }
            if std::mem::take(&mut self.host.directory_reads.is_wanted) {
                self.with_copy(WorldId::DIRECTORY, now, effects, WorldCopy::read_for_node);
            }
            let answered =
                (self.host.directory_reads).take_answered(|| self.host.directory.stamp());
            let is_held = |world: &WorldId| self.copies.contains_key(world);
            self.woken.extend(answered.into_iter().filter(is_held));
            while let Some((world, message)) = self.shard.take_local_message() {
                self.deliver(self.host.process.config.node, world, message, now, effects);
            }
            let world = if self.woken.remove(&WorldId::DIRECTORY) {
                WorldId::DIRECTORY
            } else if share.reviews > 0
                && !share.has_sent_enough(effects)
                && let Some(&next) = self
                    .woken
                    .range(self.next_review..)
                    .chain(&self.woken)
                    .next()
            {
                share.reviews -= 1;
                self.woken.remove(&next);
                self.next_review = WorldId(next.0.wrapping_add(1));
                next
            } else {
                return self.turns_due_at = self.woken.first().map(|_| now.steady);
            };
            self.give_turn(world, false, now, effects);
            self.obey_directory(now, effects);
        }
    }

    fn give_turn(&mut self, world: WorldId, is_routine: bool, now: Now, effects: &mut Vec<Effect>) {
        let advanced = self.lend_turn(world, now, effects, |copy, context| {
            copy.take_turn(is_routine, context);
            (context.alarm, copy.awaits_flush())
        });
        let (alarm, awaits_flush) = advanced.expect("only copies are woken");
        self.alarms.set(world, alarm);
        if awaits_flush {
            self.writing.insert(world);
        }
        self.announce_start(world, effects);
        self.forget_if_deleted(world, effects);
    }

    pub(crate) fn lend_turn<T>(
        &mut self,
        world: WorldId,
        now: Now,
        effects: &mut Vec<Effect>,
        act: impl FnOnce(&mut WorldCopy, &mut Context<'_>) -> T,
    ) -> Option<T> {
        let copy = self.copies.get_mut(&world)?;
        if copy.sleeps_soundly() {
            self.active.insert(world);
        }
        let before = (copy.is_held(), copy.configuration().at);
        let (host, shard) = (&mut self.host, &mut self.shard);
        let mut context = Context::new(world, *copy.configuration(), host, shard, now, effects);
        let result = act(copy, &mut context);
        if (copy.is_held(), copy.configuration().at) != before {
            self.host.are_links_stale = true;
            self.partners.on_changed(world);
        }
        Some(result)
    }
}
