//! The decoding of what peers send. Each message goes to a fresh node, which acts on nothing but a
//! greeting. A peer has proved that it knows the cluster's secret, and Raft cannot survive one that
//! lies, so what well-formed messages can do is left to the simulator.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_node::{ReplicatorEvent, RequestKind, Tuning};

use crate::rig::cluster::Cluster;
use crate::rig::game::requests;

pub fn run(bytes: &[u8]) {
    deliver(bytes);
}

/// Returns whether the message told the node that it has been declared lost, as a greeting may.
fn deliver(bytes: &[u8]) -> bool {
    let mut node = Cluster::start(1, &Tuning::default());
    node.may_be_declared_lost = true;
    node.tell_replicator(ReplicatorEvent::Peer(bytes.to_vec()));
    node.pass(Duration::ZERO);
    node.is_declared_lost
}

/// The greeting, with the first node's disk put into whichever empty list is that of the lost ones.
fn declaring_lost(greeting: &[u8]) -> Option<Vec<u8>> {
    let zeros = (0..greeting.len()).filter(|&at| greeting[at] == 0);
    let mut altered = zeros.map(|at| [&greeting[..at], &[1, 1], &greeting[at + 1..]].concat());
    altered.find(|it| deliver(it))
}

/// One message of each size that three nodes send as they start, play and hand over, and news of a loss.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::serving(3, &Tuning::default());
    for call in requests(0) {
        cluster.insist(&call);
        cluster.insist(&RequestKind::Failover);
    }
    let lost = (cluster.peer_messages.iter().take(20)).find_map(|it| declaring_lost(it));
    let lost = lost.expect("the first messages are greetings");

    let messages = cluster.peer_messages.into_iter().map(|it| (it.len(), it));
    let by_size: BTreeMap<_, _> = messages.filter(|(size, _)| *size < 4096).collect();
    by_size.into_values().chain([lost]).collect()
}
