//! A replica's question of how much has been committed.
//!
//! Raft has the primary prove, by a round of heartbeats, that a majority was still in its epoch after the question was
//! put. A replica that has a seat is that proof itself, if the two are a majority: the primary is in the epoch as it
//! answers, and the replica drops an answer from any epoch before its own. So such a read takes one round trip, not two.

use raft::{ReadOnlyOption, eraftpb};
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;

use crate::Group;

impl Group {
    pub(crate) fn on_read(&mut self, asker: VoterId, question: eraftpb::Message) {
        let (configuration, pair) = (&self.configuration, [self.life, asker]);
        let seated = (configuration.voters.lives()).filter(|seat| pair.contains(seat));
        let needs_no_round = self.is_primary()
            && !configuration.is_joint()
            && seated.count() >= configuration.voters.majority();
        if needs_no_round {
            reached("replication: a replica's read needs no round of heartbeats");
            // This is the crate's way to answer at once. No lease is involved.
            self.raft.raft.read_only.option = ReadOnlyOption::LeaseBased;
        }
        self.sparing_learners(None, |group| group.step(question));
        self.raft.raft.read_only.option = ReadOnlyOption::Safe;
    }
}
