//! What each node tells the fleet controller: one message a round, however many worlds it has.

use reprise_actor::Effect;
use reprise_directory as directory;
use reprise_types::{Moment, NodeId};

use crate::peers::message::Body;
use crate::peers::reports::NodeReport;
use crate::replicator::Replicator;

impl Replicator {
    pub(super) fn send_node_report(
        &mut self,
        controller: Option<NodeId>,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let (told, due) = &mut self.controller.node_report;
        let is_due = std::mem::replace(told, controller) != controller || now >= *due;
        let Some(controller) = controller.filter(|_| is_due) else {
            return;
        };
        *due = now + self.host.process.config.tuning.survey_interval;
        self.relieve_laggards(now);

        let overhead_bytes = self.unweighed_bytes();
        let config = &self.host.process.config;
        let copies = self.copies.iter_mut();
        let stalls = copies.filter_map(|(&world, copy)| Some((world, copy.stall()?)));
        let stalls = stalls.collect();
        let (copies, tables) = (self.copies.iter_mut(), self.host.directory.tables());
        let reigns = copies.filter_map(|(&world, copy)| {
            let listed = || directory::placement(tables, world).map_or(0, |it| it.weight.bytes);
            let weight = copy.weigh(listed, &self.host.peers, now)?;
            (copy.primary() == Some(config.node)).then_some((world, weight))
        });
        let node_report = NodeReport {
            reigns: reigns.collect(),
            stalls,
            overhead_bytes,
            machine: config.machine.clone(),
            peer_address: config.peer_address.clone(),
        };
        match controller == config.node {
            true => self
                .controller
                .on_node_report(controller, node_report, &self.host, now),
            false => self
                .host
                .peers
                .send(controller, Body::NodeReport(node_report), effects),
        }
    }
}
