//! What a world's clients have met with, as the gateways saw it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use reprise_types::ErrorCode;

use super::{Count, Family, Histogram, Page, lock};

const LATENCY: Family = Family(
    "reprise_world_call_seconds",
    "From admitting a call on this node to having its answer.",
);
const PLAYERS: Family = Family(
    "reprise_world_players",
    "The players who are connected to this node. Administrators are not counted.",
);
const REFUSALS: Family = Family(
    "reprise_world_refusals_total",
    "Requests that were refused and connections that were closed, by code.",
);

/// One gateway's, for one world.
#[derive(Default)]
#[allow(missing_docs)]
pub struct Traffic {
    pub latency: Histogram,
    pub arrived: Count,
    pub left: Count,
    refusals: Mutex<BTreeMap<&'static str, u64>>,
}

impl Traffic {
    /// Counts a request that was refused, or a connection that was closed with this code.
    pub fn count_refusal(&self, code: ErrorCode) {
        *lock(&self.refusals).entry(code.name()).or_default() += 1;
    }
}

/// Adds one world's traffic to the page, summed over the gateways.
pub fn write(gateways: &[Arc<Traffic>], world: &str, page: &mut Page) {
    // A counter that begins at its first event shows no rate for it, and these have alerts.
    let watched = [ErrorCode::Overloaded, ErrorCode::Throttled];
    let mut refusals = BTreeMap::from(watched.map(|code| (code.name(), 0)));
    let (latency, mut players) = (Histogram::default(), 0);
    for traffic in gateways {
        latency.absorb(&traffic.latency);
        players += traffic.arrived.get().saturating_sub(traffic.left.get());
        for (&code, count) in &*lock(&traffic.refusals) {
            *refusals.entry(code).or_default() += count;
        }
    }

    page.add_histogram(LATENCY, &[("world", world)], &latency);
    page.add(PLAYERS, &[("world", world)], players);
    for (code, count) in refusals {
        page.add(REFUSALS, &[("world", world), ("code", code)], count);
    }
}
