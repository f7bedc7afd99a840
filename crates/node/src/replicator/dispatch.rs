//! Giving events and turns to the copies of one partition, on a worker or on the replicator's own thread.
//!
//! Items and flushes go to the [rows](super::copies) of the worlds that cruise, and such a copy needs a turn only when
//! it has something to execute. Whatever concerns the replicator's own tables is left for it as a [`Followup`].

use reprise_actor::{Effect, Now, ToReplicator};
use reprise_replication::{Item, Logged, Outcome};
use reprise_types::membership::VoterId;
use reprise_types::{Moment, NodeId, WorldId};

use super::copies::Partition;
use crate::commit::standby::latest_replay;
use crate::copy::WorldCopy;
use crate::copy::express::Turn;
use crate::copy::short_turn::TurnEnd;
use crate::host::context::Context;
use crate::host::requests::{DirectoryNews, HostRequest, HostView};
use crate::host::shard::ShardState;
use crate::peers::message::Message;

/// A routine event for one world.
pub(super) enum Mail {
    Local(ToReplicator),
    Message(NodeId, Box<Message>),
    Item(VoterId, Item),
    /// What was logged on the express path is durable.
    Flushed(Logged),
    /// An alarm has rung, or a write that the copy waits for may be durable.
    Wake,
}

pub(super) enum Followup {
    /// The copy was asleep, and may not be now.
    Disturbed,
    /// Its voters have changed, or whether it has a part in its world.
    Reconfigured,
    TurnBy(Moment),
    TurnEnded(TurnEnd),
    /// The replicator must see to this itself.
    Returned(Mail),
}

pub(super) struct Dispatcher<'a> {
    pub copies: &'a mut Partition,
    pub host: HostView<'a>,
    pub shard: &'a mut ShardState,
    pub now: Now,
    pub effects: &'a mut Vec<Effect>,
    pub followups: &'a mut Vec<(WorldId, Followup)>,
}

impl Dispatcher<'_> {
    /// Returns whether the copy needs a turn. An item that fits no row is given back, as is a message for no copy.
    pub(super) fn open(&mut self, world: WorldId, mail: Mail) -> Result<bool, Mail> {
        match mail {
            Mail::Local(message) => {
                let needs_turn = self.lend(world, |copy, it| copy.on_local(message, it));
                return Ok(needs_turn == Some(true));
            }
            Mail::Message(..) if !self.copies.get(world).is_some_and(WorldCopy::is_held) => {
                return Err(mail);
            }
            Mail::Message(from, message) => {
                self.lend(world, |copy, it| copy.on_message(from, *message, it));
            }
            Mail::Item(sender, item) => {
                let outcome = self.give_to_row(world, sender, item);
                return Ok(self.obey_row(world, outcome.map_err(|it| Mail::Item(sender, it))?));
            }
            Mail::Flushed(logged) => {
                if let Some(outcome) = self.copies.row(world).and_then(|it| it.on_flushed(logged)) {
                    return Ok(self.obey_row(world, outcome));
                }
                self.lend(world, |copy, it| copy.on_logged_flushed(logged, it));
            }
            Mail::Wake => {}
        }
        Ok(true)
    }

    fn give_to_row(
        &mut self,
        world: WorldId,
        sender: VoterId,
        item: Item,
    ) -> Result<Outcome, Item> {
        // Only the copy knows whether its world may then log any more.
        let writes = &mut self.shard.writes;
        if !item.entries().is_empty() && self.host.may_be_backlogged(writes) {
            return Err(item);
        }
        match self.copies.row(world) {
            Some(row) => row.take(sender, item, |record| writes.push(world, record)),
            None => Err(item),
        }
    }

    /// Returns whether the copy needs a turn now.
    fn obey_row(&mut self, world: WorldId, outcome: Outcome) -> bool {
        if let Some(logged) = outcome.logged {
            self.shard.writes.await_flush(world, logged);
        }
        if let Some((peer, item)) = outcome.answer {
            let answer = HostRequest::SendItem(peer, item);
            (self.host).request(world, answer, self.now.steady, self.effects);
        }
        if !outcome.has_commit {
            return false;
        }
        let latest = latest_replay(self.now.steady, &self.host.process.config.tuning);
        let row = self.copies.row(world).expect("it has just been used");
        match row.turn_for_commit(latest) {
            Turn::Now => return true,
            Turn::By(moment) => self.followups.push((world, Followup::TurnBy(moment))),
            Turn::AsBefore => {}
        }
        false
    }

    /// Returns whether it was a review.
    pub(super) fn give_turn(&mut self, world: WorldId, is_routine: bool) -> bool {
        let end = self.lend(world, |copy, context| copy.take_turn(is_routine, context));
        let end = end.expect("only copies are woken");
        self.copies.renew_rows();
        self.followups.push((world, Followup::TurnEnded(end)));
        end.is_review
    }

    pub(super) fn lend<T>(
        &mut self,
        world: WorldId,
        act: impl FnOnce(&mut WorldCopy, &mut Context<'_>) -> T,
    ) -> Option<T> {
        let (copy, state) = self.copies.lend(world)?;
        if copy.sleeps_soundly() {
            self.followups.push((world, Followup::Disturbed));
        }
        let (was_held, configuration) = (copy.is_held(), *copy.configuration());
        let (host, now) = (self.host.reborrow(), self.now);
        let mut context = Context::new(
            world,
            configuration,
            host,
            self.shard,
            state,
            now,
            self.effects,
        );
        let result = act(copy, &mut context);
        if (copy.is_held(), copy.configuration().at) != (was_held, configuration.at) {
            self.followups.push((world, Followup::Reconfigured));
        }
        if world == WorldId::DIRECTORY {
            let clock = DirectoryNews::Clock(context.world_clock().clone());
            context.request(HostRequest::Directory(clock));
        }
        Some(result)
    }
}
