//! What nodes' copies take beyond their worlds' weights, which count only rows, and only many of them.

use reprise_store::{Store, Tables, WriteError};
use reprise_types::{Data, NodeId};

use super::schema::OVERHEADS;
use super::{NodeRow, Overhead, get, key};
use crate::limits::{LEAST_NEWS, OVERHEAD_NEWS_DIVISOR};

/// How much of a node's memory its worlds may use.
pub const WORLDS_MEMORY_PERCENT: u64 = 75;

/// How the refusal of a creation ends, if it is for want of that.
pub const CRAMMED: &str = "has no memory for another world, and no other can take its place; add a node, or delete a world";

/// How much of a copy's rows its world's listed weight may never come to count.
pub fn unweighed_bytes(used: u64, listed: u64) -> u64 {
    used.saturating_sub(listed).min(LEAST_NEWS.bytes)
}

/// Whether a node's overhead has changed by enough to be logged.
pub fn is_overhead_news(tables: &Tables, node: &NodeRow, bytes: u64) -> bool {
    let listed = of(tables, node.id);
    let least = node.sighting.machine.memory_bytes / OVERHEAD_NEWS_DIVISOR;
    listed.abs_diff(bytes) > least || listed > 0 && bytes == 0
}

pub(super) fn of(tables: &Tables, node: NodeId) -> u64 {
    get(tables, OVERHEADS, node.0).map_or(0, |it: Overhead| it.bytes)
}

pub(super) fn note(store: &mut Store, (node, bytes): (NodeId, u64)) -> Result<(), WriteError> {
    store.delete(OVERHEADS, &key(&node.0));
    if bytes > 0 && super::node(store.tables(), node).is_some() {
        store.insert(OVERHEADS, &Overhead { node, bytes }.to_packed())?;
    }
    Ok(())
}
