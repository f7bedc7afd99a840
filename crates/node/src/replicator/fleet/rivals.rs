//! Stopping a cluster that has two histories.
//!
//! A lone founder that is put back from an image can seat other nodes than it did before. Both histories then have
//! acknowledged writes on two disks, and use the same ids for other nodes and worlds. So a node that hears
//! of both takes nothing more from any peer, logs and gives up nothing, and passes the word on in its pings.
//! That lasts as long as its process.

use reprise_actor::{Effect, Report};
use reprise_types::membership::{Configuration, Growth};

use crate::peers::message::Ping;
use crate::replicator::Replicator;

/// Whether the directory shows that the cluster had several founders. No world of it has ever had one seat,
/// so a growth there can only have been forged, as by a confined reader, and is not heeded.
pub(crate) fn was_never_alone(directory: &Configuration) -> bool {
    directory.voters.len() > 1 && directory.growth.is_none()
}

impl Replicator {
    /// This needs no handshake, which two nodes that have been given one id could keep each other from.
    pub(crate) fn look_for_rival(&mut self, ping: &Ping) {
        let is_rival = Growth::are_rivals(self.directory_copy().growth(), ping.health.growth);
        let is_lost = self.host.peers.lost().contains(&ping.life.disk);
        self.host.has_rival |= (is_rival || ping.health.has_rival) && !is_lost;
    }

    pub(crate) fn announce_rival(&mut self, effects: &mut Vec<Effect>) {
        if !self.host.has_rival || std::mem::replace(&mut self.has_announced_rival, true) {
            return;
        }
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        let voters = self.directory_copy().configuration().nodes();
        effects.push(Effect::Report(Report::TwoHistories {
            voters: voters.map(|it| directory.name(it, config)).collect(),
        }));
        self.wake_all();
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::NodeId;
    use reprise_types::membership::VoterId;

    use super::*;

    #[test]
    fn a_growth_is_heeded_unless_the_cluster_is_known_to_have_had_several_founders() {
        let founded =
            |seats| Configuration::founding((1..=seats).map(NodeId).map(VoterId::unknown));
        let grown = Configuration {
            growth: Some(Growth { era: 0, id: 1 }),
            ..founded(3)
        };
        assert!([founded(2), founded(3)].iter().all(was_never_alone));
        assert!(![founded(0), founded(1), grown].iter().any(was_never_alone));
    }
}
