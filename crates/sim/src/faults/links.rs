//! Faults in the network between nodes. Clients can still reach a node that its peers cannot.

use reprise_types::{Moment, NodeId};

use super::Blow;
use crate::network::{Cap, Cut};
use crate::simulation::Simulation;

impl Simulation {
    pub(super) fn isolate(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let cut = self.draw_cut(until);
        for peer in self.peers_of(node) {
            self.cut_both_ways(node, peer, cut, self.now(), until);
        }
        Blow::lasting([node], format!("node {node} is cut off ({cut:?})"))
    }

    pub(super) fn cut_one_way(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let (cut, is_deaf) = (self.draw_cut(until), self.dice.one_in(2));
        let mut peers = self.peers_of(node);
        if self.dice.one_in(2) {
            peers = vec![*self.dice.pick(&peers)];
        }
        for &peer in &peers {
            let (from, to) = if is_deaf { (peer, node) } else { (node, peer) };
            self.network.cut(from, to, cut, self.agenda.now()..until);
        }
        let verb = if is_deaf { "hear" } else { "be heard by" };
        match peers[..] {
            [peer] => Blow::lasting(
                [node, peer],
                format!("node {node} cannot {verb} {peer} ({cut:?})"),
            ),
            _ => Blow::lasting(
                [node],
                format!("node {node} cannot {verb} anyone ({cut:?})"),
            ),
        }
    }

    pub(super) fn cut_one_link(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let (peer, cut) = (self.any_peer_of(node), self.draw_cut(until));
        self.cut_both_ways(node, peer, cut, self.now(), until);
        let text = format!("nodes {node} and {peer} cannot talk ({cut:?})");
        Blow::lasting([node, peer], text)
    }

    pub(super) fn flap(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let (cut, peers) = (self.draw_cut(until), self.peers_of(node));
        let mut from = self.now();
        while from < until {
            let back = until.min(from + self.dice.millis(20..=600));
            for &peer in &peers {
                self.cut_both_ways(node, peer, cut, from, back);
            }
            from = back + self.dice.millis(5..=300);
        }
        Blow::lasting(
            [node],
            format!("the network of node {node} flaps ({cut:?})"),
        )
    }

    /// The cap is a share of what pings alone need. It ends with the storm, since no progress is owed under it.
    pub(super) fn squeeze(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let pings_per_s = 1000 / self.settings.tuning.ping_interval.as_millis().max(1) as u32;
        let cap = Cap {
            packets_per_s: (pings_per_s * self.dice.within(1..=8)).max(1),
            queue: self.dice.millis(20..=300),
            until: until.min(self.storm.ends),
        };
        let nodes = match self.dice.one_in(2) {
            true => vec![node],
            false => self.settings.node_ids().collect(),
        };
        nodes.iter().for_each(|&it| self.network.cap(it, cap));
        let rate = cap.packets_per_s;
        Blow::lasting(
            [node],
            format!("nodes {nodes:?} have {rate} packets a second"),
        )
    }

    /// Both ends are told, and what they send while they reconnect is lost.
    pub(super) fn reset_connection(&mut self, node: NodeId) -> Option<Blow> {
        let peer = self.any_peer_of(node);
        self.send_packet(node, peer, None);
        self.send_packet(peer, node, None);
        let back = self.now() + self.dice.millis(1..=50);
        self.cut_both_ways(node, peer, Cut::Drops, self.now(), back);
        let text = format!("the connection between nodes {node} and {peer} is reset");
        Blow::sudden([node, peer], text)
    }

    fn draw_cut(&mut self, until: Moment) -> Cut {
        match until <= self.storm.ends && self.dice.one_in(3) {
            true => Cut::Holds,
            false => Cut::Drops,
        }
    }

    fn cut_both_ways(&mut self, a: NodeId, b: NodeId, cut: Cut, from: Moment, until: Moment) {
        self.network.cut(a, b, cut, from..until);
        self.network.cut(b, a, cut, from..until);
    }

    fn peers_of(&self, node: NodeId) -> Vec<NodeId> {
        self.settings.node_ids().filter(|it| *it != node).collect()
    }

    fn any_peer_of(&mut self, node: NodeId) -> NodeId {
        let peers = self.peers_of(node);
        *self.dice.pick(&peers)
    }
}
