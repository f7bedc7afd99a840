//! Telling copies of events, and giving a turn to each that has been woken.

use reprise_actor::{Effect, Now, ToReplicator};
use reprise_types::input::{Action, Invocation};
use reprise_types::{NodeId, Position, WorldId};

use super::Replicator;
use super::dispatch::{Dispatcher, Followup, Mail};
use super::turn_queue::{Lane, Share};
use crate::copy::WorldCopy;
use crate::copy::short_turn::TurnEnd;
use crate::host::context::Context;
use crate::host::requests::HostView;
use crate::host::shard::own_input;
use crate::peers::message::Message;
use reprise_types::probe::reached;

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

    /// Has a copy wait for its turn, in `lane` unless its world is in play. The directory's waits for no other.
    fn enqueue(&mut self, world: WorldId, lane: Lane, is_routine: bool) {
        if world == WorldId::DIRECTORY {
            self.woken.insert(world);
        } else if let Some(copy) = self.copies.get(&world) {
            let is_played = copy.is_in_play(world, &self.host);
            (self.queue).add(
                world,
                if is_played { Lane::Played } else { lane },
                is_routine,
            );
        }
    }

    pub(super) fn ring_alarms(&mut self, now: Now) {
        while let Some(world) = self.alarms.take_due(now.steady) {
            match self.workers.has(world) {
                true => self.routine.push(world),
                false => self.enqueue(world, Lane::Beginning, true),
            }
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
                    copy.on_local(calls, context);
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
            self.admit_queued_copies();
            self.routine.dedup();
            while let Some(world) = self.routine.pop() {
                self.enqueue(world, Lane::Continuing, true);
            }
            if self.woken.remove(&WorldId::DIRECTORY) {
                let world = WorldId::DIRECTORY;
                self.with_dispatcher(world, now, effects, |it| it.give_turn(world, false));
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
                let is_review =
                    self.with_dispatcher(world, now, effects, |it| it.give_turn(world, is_routine));
                share.spend(is_review, effects);
            }
            if !is_routine {
                self.obey_directory(now, effects);
            }
        }
    }

    fn admit_queued_copies(&mut self) {
        let (tuning, mut common) = (&self.host.process.config.tuning, self.shard.common());
        let move_budget = reprise_directory::move_budget(tuning.moves_per_node);
        self.woken.extend(std::iter::from_fn(|| {
            (common.rebuilds.admit(move_budget))
                .or_else(|| common.starts.admit(tuning.start_budget))
        }));
    }

    fn end_turn(&mut self, world: WorldId, end: TurnEnd, effects: &mut Vec<Effect>) {
        self.review_count = self.review_count.wrapping_add(end.is_review.into());
        self.alarms.set(world, end.alarm);
        match end.is_played_sleeper {
            true => self.played_sleepers.insert(world),
            false => self.played_sleepers.remove(&world),
        };
        if end.awaits_flush {
            self.writing.insert(world);
        }
        self.workers.set_has(world, end.suits_a_worker);
        self.announce_start(world, effects);
        if !end.suits_a_worker {
            self.forget_if_deleted(world, effects);
        }
    }

    /// For a simulator that charges time for them: how many reviews there have been since it last asked.
    pub fn take_review_count(&mut self) -> u32 {
        std::mem::take(&mut self.review_count)
    }

    /// For the simulator: how far the metrics say that its copy of a world has come.
    pub fn shown_position(&self, world: WorldId) -> Position {
        self.host.process.metrics.meter(world).position()
    }

    pub(crate) fn lend_turn<T>(
        &mut self,
        world: WorldId,
        now: Now,
        effects: &mut Vec<Effect>,
        act: impl FnOnce(&mut WorldCopy, &mut Context<'_>) -> T,
    ) -> Option<T> {
        self.with_dispatcher(world, now, effects, |it| it.lend(world, act))
    }

    /// Gives a routine event to a copy on this thread.
    pub(super) fn open(&mut self, world: WorldId, mail: Mail, now: Now, effects: &mut Vec<Effect>) {
        match self.with_dispatcher(world, now, effects, |it| it.open(world, mail)) {
            Ok(needs_turn) => self.routine.extend(needs_turn.then_some(world)),
            Err(Mail::Item(sender, item)) => {
                reached("node: an item fits no row");
                let message = Message::Replication(item.into_message(sender));
                self.deliver(sender.node, world, message, now, effects);
            }
            Err(Mail::Message(from, message)) => self.deliver(from, world, *message, now, effects),
            Err(_) => unreachable!("only what a peer has sent is given back"),
        }
    }

    fn with_dispatcher<T>(
        &mut self,
        world: WorldId,
        now: Now,
        effects: &mut Vec<Effect>,
        act: impl FnOnce(&mut Dispatcher<'_>) -> T,
    ) -> T {
        let mut followups = std::mem::take(&mut self.followups);
        let result = act(&mut Dispatcher {
            copies: self.copies.partition_mut(world),
            host: HostView::exclusive(&mut self.host),
            shard: &mut self.shard,
            now,
            effects,
            followups: &mut followups,
        });
        self.follow_up(&mut followups, now, effects);
        self.followups = followups;
        result
    }

    pub(super) fn follow_up(
        &mut self,
        followups: &mut Vec<(WorldId, Followup)>,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        for (world, followup) in followups.drain(..) {
            match followup {
                Followup::Disturbed => _ = self.active.insert(world),
                Followup::Reconfigured => {
                    self.host.are_links_stale = true;
                    self.partners.on_changed(world);
                }
                Followup::TurnBy(moment) => self.alarms.set_by(world, moment),
                Followup::TurnEnded(end) => self.end_turn(world, end, effects),
                Followup::Returned(mail) => self.open(world, mail, now, effects),
            }
        }
    }
}
