//! The decoding of what peers send. Each message goes to a fresh node, which acts on nothing but a
//! greeting. A peer has proved that it knows the cluster's secret, and Raft cannot survive one that
//! lies, so what well-formed messages can do is left to the simulator.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_node::{ReplicatorEvent, RequestKind, Tuning};

use crate::rig::cluster::Cluster;
use crate::rig::game::requests;

pub fn run(bytes: &[u8]) {
    let mut node = Cluster::start(1, &Tuning::default());
    node.tell_replicator(ReplicatorEvent::Peer(bytes.to_vec()));
    node.pass(Duration::ZERO);
}

/// One message of each size that three nodes send as they start, play and hand over.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::serving(3, &Tuning::default());
    for call in requests(0) {
        cluster.insist(&call);
        cluster.insist(&RequestKind::Failover);
    }
    let messages = cluster.peer_messages.into_iter().map(|it| (it.len(), it));
    let by_size: BTreeMap<_, _> = messages.filter(|(size, _)| *size < 4096).collect();
    by_size.into_values().collect()
}
