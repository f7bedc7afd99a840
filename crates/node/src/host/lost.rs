//! Which machines and disks this node knows to be gone for good.

use reprise_directory as directory;
use reprise_types::NodeId;
use reprise_types::membership::VoterId;

use crate::host::Host;

/// It is a machine that is lost, and not its name or its id, which pass to whatever replaces it.
impl Host {
    /// Whether an operator has told this process that a node is lost, and it has not been replaced.
    pub(crate) fn is_lost(&self, node: NodeId) -> bool {
        self.declared_lost.contains(&node) && self.last_lives(node).all(|it| self.is_fenced(it))
    }

    /// The same, even if the word came from a peer or before this process started.
    pub(crate) fn is_known_lost(&self, node: NodeId) -> bool {
        let has_been_seen = self.last_lives(node).any(|it| it != VoterId::unknown(node));
        self.is_lost(node) || has_been_seen && self.last_lives(node).all(|it| self.is_fenced(it))
    }

    /// Whether a life's disk has been declared lost, or no one has ever seen it.
    pub(crate) fn is_fenced(&self, life: VoterId) -> bool {
        life == VoterId::unknown(life.node) || self.peers.lost().contains(&life.disk)
    }

    /// Those that the fleet controller and this process last saw a node to have.
    pub(crate) fn last_lives(&self, node: NodeId) -> impl Iterator<Item = VoterId> + use<> {
        let row = directory::node(self.directory.tables(), node);
        let sighted = row.map(|it| it.sighting.life.into());
        sighted.into_iter().chain(self.peers.life(node))
    }
}
