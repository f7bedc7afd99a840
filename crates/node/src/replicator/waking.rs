//! Telling copies of events, and giving a turn to each that has been woken.

use reprise_actor::{Effect, Now, ToReplicator};
use reprise_types::input::{Action, Invocation};
use reprise_types::{NodeId, WorldId};

use super::Replicator;
use super::turn_queue::{Lane, Share};
use crate::copy::WorldCopy;
use crate::host::context::Context;
use crate::host::shard::own_input;

/// A round looks at no more than this many copies for each that the sweep may wake.
const LOOKS_PER_BEGINNING: usize = 16;

impl Replicator {
    pub(crate) fn call_directory(&mut self, invocation: Invocation) {
        let (node, action) = (self.host.process.config.node, Action::Invoke(invocation));
        let call = own_input(node, action, &mut self.shard.random);
        self.host.directory_calls.push(call);
    }

    /// Gives every copy a turn. One that sleeps has it when [the sweep](super::sweep) comes to it.
    pub(crate) fn wake_all(&mut self) {
        self.wake_active();
        self.sweep.on_event(None);
    }

    /// The same, but sleeping copies that have nothing to do with the peer are left alone.
    pub(crate) fn wake_for_peer(&mut self, peer: NodeId) {
        self.wake_active();
        self.sweep.on_event(Some(peer));
    }

    /// For what a sleeping copy need not hear of until something else gives it a turn.
    pub(crate) fn wake_active(&mut self) {
        self.must_wake_active = true;
        self.woken.insert(WorldId::DIRECTORY);
    }

    fn enqueue_for_the_node(&mut self, share: &Share) {
        if std::mem::take(&mut self.must_wake_active) {
            let is_active =
                |it: &&WorldId| self.copies.get(it).is_some_and(|it| !it.sleeps_soundly());
            let worlds = self
                .active
                .iter()
                .filter(is_active)
                .chain(&self.played_sleepers);
            for world in Vec::from_iter(worlds.copied()) {
                self.enqueue(world, Lane::Beginning, false);
            }
        }
        let mut wanted = share.beginnings();
        for _ in 0..wanted * LOOKS_PER_BEGINNING {
            let Some(world) = self.sweep.step(self.copies.worlds()) else {
                return;
            };
            let copy = &self.copies[&world];
            // One that has woken since the event has had a review, or waits for one.
            if copy.sleeps_soundly()
                && (self.sweep).concerns(|peer| copy.has_to_do_with(peer, world, &self.host))
            {
                self.enqueue(world, Lane::Beginning, false);
                wanted -= 1;
            }
            if wanted == 0 {
                return;
            }
        }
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

    /// Has a copy wait for its turn, in `lane` unless its world is played. The directory's waits for no other.
    fn enqueue(&mut self, world: WorldId, lane: Lane, is_routine: bool) {
        if world == WorldId::DIRECTORY {
            self.woken.insert(world);
        } else if let Some(copy) = self.copies.get(&world) {
            let is_played = copy.is_played(world, &self.host);
            (self.queue).add(
                world,
                if is_played { Lane::Played } else { lane },
                is_routine,
            );
        }
    }

    pub(super) fn ring_alarms(&mut self, now: Now) {
        while let Some(world) = self.alarms.take_due(now.steady) {
            self.enqueue(world, Lane::Beginning, true);
        }
    }

    /// One round of turns. Those that are beyond [its share](super::turn_queue) are left for the next.
    pub(crate) fn take_turns(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let mut share = Share::new(&self.host.process.config.tuning, effects);
        self.enqueue_for_the_node(&share);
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
            let budget =
                reprise_directory::move_budget(self.host.process.config.tuning.moves_per_node);
            self.woken
                .extend(std::iter::from_fn(|| self.shard.rebuilds.admit(budget)));
            self.routine.dedup();
            while let Some(world) = self.routine.pop() {
                self.enqueue(world, Lane::Continuing, true);
            }
            if self.woken.remove(&WorldId::DIRECTORY) {
                self.give_turn(WorldId::DIRECTORY, false, now, effects);
                self.obey_directory(now, effects);
                continue;
            }
            while let Some(world) = self.woken.pop_first() {
                self.enqueue(world, Lane::Continuing, false);
            }
            let Some((world, is_routine)) = self.queue.pop(&mut share) else {
                let has_more =
                    !self.queue.is_empty() || self.sweep.is_under_way() || self.must_wake_active;
                return self.turns_due_at = has_more.then_some(now.steady);
            };
            // A copy may have gone while it waited.
            if self.copies.contains_key(&world) {
                let is_review = self.give_turn(world, is_routine, now, effects);
                share.spend(is_review, effects);
            }
            if !is_routine {
                self.obey_directory(now, effects);
            }
        }
    }

    /// Returns whether it was a review.
    fn give_turn(
        &mut self,
        world: WorldId,
        is_routine: bool,
        now: Now,
        effects: &mut Vec<Effect>,
    ) -> bool {
        let advanced = self.lend_turn(world, now, effects, |copy, context| {
            let is_review = copy.take_turn(is_routine, context);
            let is_played_sleeper = copy.sleeps_soundly() && copy.is_played(world, &context.host);
            (
                is_review,
                context.alarm,
                copy.awaits_flush(),
                is_played_sleeper,
            )
        });
        let (is_review, alarm, awaits_flush, is_played_sleeper) =
            advanced.expect("only copies are woken");
        self.review_count = self.review_count.wrapping_add(is_review.into());
        self.alarms.set(world, alarm);
        match is_played_sleeper {
            true => self.played_sleepers.insert(world),
            false => self.played_sleepers.remove(&world),
        };
        if awaits_flush {
            self.writing.insert(world);
        }
        self.copies.renew_rows();
        self.announce_start(world, effects);
        self.forget_if_deleted(world, effects);
        is_review
    }

    /// For a simulator that charges time for them: how many reviews there have been since it last asked.
    pub fn take_review_count(&mut self) -> u32 {
        std::mem::take(&mut self.review_count)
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
