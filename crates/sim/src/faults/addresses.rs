//! Nodes that move to another address with their disks, as pods do. No other node is told.

use reprise_node::{Config, Member};
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId, Revision, WorldId};

use super::Blow;
use crate::cluster::Ending;
use crate::settings::url;
use crate::simulation::Simulation;

impl Simulation {
    /// Two nodes that move at once may have no way to find each other, so a storm moves only one.
    pub(super) fn readdress_alone(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let is_alone =
            (self.settings.node_ids()).all(|it| it == node || self.address(it).is_none());
        let can_list_it = self.checker.histories[0].revision() == Revision::NEWEST;
        (is_alone && can_list_it && self.is_set_up() && !self.has_twin(node)).then_some(())?;
        self.readdress(node, until)
    }

    pub(super) fn readdress(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        reached("sim: a node changes its address");
        self.take_down(node, Ending::PowerCut, until);
        self.machine(node).address = Some(format!("{node}@{}", self.now().0));
        Blow::lasting([node], format!("node {node} moves to another address"))
    }

    pub(super) fn address(&self, node: NodeId) -> Option<&String> {
        self.machines[node.0 as usize - 1].address.as_ref()
    }

    pub(crate) fn is_at(&self, node: NodeId, address: &str) -> bool {
        self.address(node).is_none_or(|it| it == address)
    }

    /// A node that has moved is given its address. It also learns of the directory's voters, as by `--join`,
    /// though not that any of them has moved.
    pub(crate) fn tell_of_move(&self, config: &mut Config) {
        if self.machines[config.node.0 as usize - 1].has_forgotten_move {
            return;
        }
        config.peer_address = self.address(config.node).cloned();
        if config.peer_address.is_some() {
            let contact = |id: NodeId| Member {
                id,
                name: id.to_string(),
                url: url(id),
                peer: id.to_string(),
            };
            config.contacts =
                Vec::from_iter(self.voters(WorldId::DIRECTORY).into_iter().map(contact));
        }
    }
}
