//! Deleting, by force, a world that cannot commit its [end](super::ending).
//!
//! Its name must still not be freed while any voters could serve it. So each copy that could vote is asked to
//! *abandon* it: to note in its log that it takes no more part. A commit or a fresh read takes two copies, so
//! the world is over once all but one have done so or been declared lost. That is judged by a directory snapshot which
//! may be old, so the directory deletes the world only if it has had no order to move since.
//!
//! They are first asked only whether they would, so that a deletion that is bound to fail changes nothing. A
//! copy that has abandoned its world goes on to ask the others, so one that is cut short is still finished.

use reprise_actor::{Effect, EndRequest, Ending, Now};
use reprise_directory::{self as directory, Placement, calls};
use reprise_types::membership::VoterId;
use reprise_types::{NodeId, Position, WorldId};

use crate::host::abandonments::{Abandonments, Tally};
use crate::peers::message::Body;
use crate::replicator::Replicator;

/// What copies have said is kept for this many of `Tuning::input_retry` after the last question.
const RETRIES_REMEMBERED: u32 = 4;

impl Replicator {
    /// Asks again, and says how things stand by the answers so far.
    pub(crate) fn ask_to_abandon(
        &mut self,
        world: WorldId,
        is_order: bool,
        reach: Position,
        now: Now,
        effects: &mut Vec<Effect>,
    ) -> Ending {
        let Some(placement) = directory::placement(self.host.directory.tables(), world) else {
            return Ending::Unready("this node does not know where its copies are".to_owned());
        };
        let config = &self.host.process.config;
        let (own, retry) = (config.node, config.tuning.input_retry);
        let tallies = &mut self.host.abandonments.tallies;
        self.host.are_links_stale |= !tallies.contains_key(&world);
        tallies.entry(world).or_default().until = now.steady + retry * RETRIES_REMEMBERED;
        for node in self.host.possible_voters(world) {
            let message = EndRequest::Abandon { is_order }.into();
            match node == own {
                true => self.deliver(own, world, message, now, effects),
                false => (self.host.peers).send(node, Body::World(world, message), effects),
            }
        }
        let tally = &self.host.abandonments.tallies[&world];
        let ending = self.judge_tally(&placement, tally);
        if is_order && ending == Ending::Complete {
            let delete = calls::delete_unmoved_world(&placement, reach.max(tally.reach));
            self.call_directory(delete);
        }
        ending
    }

    fn judge_tally(&self, placement: &Placement, tally: &Tally) -> Ending {
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        // A lone voter commits by itself until it has seated another.
        let spare = usize::from(
            placement.seating.voters.len() > 1 && !self.may_have_twin(placement, tally),
        );
        let is_done = |node| tally.answers.get(&node).is_some_and(|it| it.is_done);
        let mut left = self.host.possible_voters(placement.world);
        left.retain(|&node| !is_done(node) && !self.is_written_off(node));
        if left.len() <= spare {
            return Ending::Complete;
        }
        left.retain(|node| !tally.answers.contains_key(node));
        if left.len() <= spare {
            return Ending::Ready;
        }
        let names = Vec::from_iter(left.iter().map(|&it| directory.name(it, config)));
        Ending::Unready(format!(
            "nodes {} are out of reach or cannot write, and could go on serving it; bring them back, or \
             if they are gone for good run `reprise node lost` with their names",
            names.join(", ")
        ))
    }

    /// Whether a node that has answered may have its seat on another machine, which has not.
    fn may_have_twin(&self, placement: &Placement, tally: &Tally) -> bool {
        let seats = || tally.answers.values().flat_map(|it| &it.seats);
        let is_elsewhere = |seat: &VoterId| {
            (tally.answers.get(&seat.node)).is_some_and(|it| it.disk != seat.disk)
                && !self.host.is_fenced(*seat)
        };
        let is_unknown = |node: &NodeId| {
            tally.answers.contains_key(node) && seats().all(|seat| seat.node != *node)
        };
        seats().any(is_elsewhere) || placement.seating.voters.iter().any(is_unknown)
    }

    /// Whether it has been declared lost, and no new machine has been seen in its place.
    fn is_written_off(&self, node: NodeId) -> bool {
        let lives = self
            .host
            .last_lives(node)
            .filter(|&it| it != VoterId::unknown(node));
        let lives = Vec::from_iter(lives);
        (!lives.is_empty() || self.host.declared_lost.contains(&node))
            && (lives.iter()).all(|it| self.host.peers.lost().contains(&it.disk))
    }

    pub(crate) fn review_abandonments(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let Abandonments { tallies, own } = &mut self.host.abandonments;
        let lapsed = tallies.extract_if(.., |_, it| it.until <= now.steady);
        self.host.are_links_stale |= lapsed.count() > 0;
        own.retain(|world, _| self.copies.get(world).is_some_and(|it| it.has_abandoned()));

        let due = own.iter().filter(|it| *it.1 <= now.steady);
        for world in Vec::from_iter(due.map(|it| *it.0)) {
            let next = now.steady + self.host.process.config.tuning.input_retry;
            self.host.abandonments.finish_at(world, next);
            // A directory snapshot that is being replayed may name voters of long ago.
            if self.directory_copy().is_serving() {
                self.ask_to_abandon(world, true, Position(0), now, effects);
            }
        }
    }
}
