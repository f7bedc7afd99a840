//! Giving items and flushes to the [rows](super::copies) of the worlds that cruise.
//!
//! A copy gets a turn only when it has something to execute. What no row takes goes to the copy, as Raft's own.

use reprise_actor::{Effect, Now};
use reprise_replication::{Item, Outcome};
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{NodeId, WorldId};

use super::Replicator;
use crate::commit::standby::latest_replay;
use crate::copy::express::Turn;
use crate::peers::frame::Frame;
use crate::peers::message::Message;

impl Replicator {
    pub(super) fn on_frame(
        &mut self,
        from: NodeId,
        Frame { life, items }: Frame,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        if life.node != from {
            return;
        }
        for (world, item) in items {
            if let Err(item) = self.take_item(world, life, item, now, effects) {
                reached("node: an item fits no row");
                let message = Message::Replication(item.into_message(life));
                self.deliver(from, world, message, now, effects);
            }
        }
    }

    fn take_item(
        &mut self,
        world: WorldId,
        sender: VoterId,
        item: Item,
        now: Now,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Item> {
        // Only the copy knows whether its world may then log any more.
        let writes = &mut self.shard.writes;
        if !item.entries().is_empty() && self.host.may_be_backlogged(writes) {
            return Err(item);
        }
        let Some(row) = self.copies.row(world) else {
            return Err(item);
        };
        let outcome = row.take(sender, item, |record| writes.push(world, record))?;
        self.obey_row(world, outcome, now, effects);
        Ok(())
    }

    /// Tells of all that has been logged on the express path and is now durable.
    pub(super) fn flush_rows(&mut self, now: Now, effects: &mut Vec<Effect>) {
        while let Some((world, logged)) = self.shard.writes.take_flushed_entries() {
            if let Some(outcome) = (self.copies.row(world)).and_then(|it| it.on_flushed(logged)) {
                self.obey_row(world, outcome, now, effects);
            } else {
                self.wake(world, true);
                self.lend_turn(world, now, effects, |copy, context| {
                    copy.on_logged_flushed(logged, context)
                });
            }
        }
    }

    fn obey_row(&mut self, world: WorldId, outcome: Outcome, now: Now, effects: &mut Vec<Effect>) {
        if let Some(logged) = outcome.logged {
            self.shard.writes.await_flush(world, logged);
        }
        if let Some((peer, item)) = outcome.answer {
            self.host.peers.send_item(peer, world, item, effects);
        }
        if outcome.has_commit {
            let latest = latest_replay(now.steady, &self.host.process.config.tuning);
            let row = self.copies.row(world).expect("it has just been used");
            match row.turn_for_commit(latest) {
                Turn::Now => self.wake(world, true),
                Turn::By(moment) => self.alarms.set_by(world, moment),
                Turn::AsBefore => {}
            }
        }
    }
}
