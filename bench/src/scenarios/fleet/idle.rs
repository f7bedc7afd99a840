//! What an idle copy costs: what the nodes use once the worlds without players have been added,
//! less what they used before. By then every node has compiled the module, which they share.

use std::time::Duration;

use anyhow::Result;

use super::atlas::Atlas;
use super::realm::Realm;
use super::{WORLDS_AT_ONCE, each};
use crate::venue::Venue;

const COPIES_PER_WORLD: usize = 3;
/// Long enough for the last hashes to be compared, and for freed memory to be given back.
const SETTLING: Duration = Duration::from_secs(5);
/// Long enough to count in the system's ticks of 10 ms.
const WATCH: Duration = Duration::from_secs(10);

/// For one copy, or for the whole fleet.
#[derive(Clone, Copy)]
pub(super) struct Upkeep {
    pub(super) megabytes: f64,
    pub(super) core_percent: f64,
}

pub(super) struct IdleCosts {
    pub(super) copy: Upkeep,
    /// With every world made, and none in use.
    pub(super) fleet: Upkeep,
}

/// Makes the worlds, and measures them if the nodes are ours to look at.
pub(super) fn add(venue: &Venue, realms: &[Realm], module: &[u8]) -> Result<Option<IdleCosts>> {
    let before = watch(venue)?;
    eprintln!("Making {} worlds that stay idle", realms.len());
    each(realms, WORLDS_AT_ONCE, |realm| {
        venue.cluster.publish(&realm.name, module)?;
        realm.build(venue)
    })?;

    let copies = (realms.len() * COPIES_PER_WORLD) as f64;
    Ok(before.zip(watch(venue)?).map(|(before, fleet)| IdleCosts {
        copy: Upkeep {
            megabytes: (fleet.megabytes - before.megabytes) / copies,
            core_percent: (fleet.core_percent - before.core_percent) / copies,
        },
        fleet,
    }))
}

fn watch(venue: &Venue) -> Result<Option<Upkeep>> {
    let Some(nodes) = &venue.local else {
        return Ok(None);
    };
    Atlas::settled(nodes)?;
    std::thread::sleep(SETTLING);
    let start = nodes.usage()?;
    std::thread::sleep(WATCH);
    let end = nodes.usage()?;
    Ok(Some(Upkeep {
        megabytes: end.resident_bytes as f64 / 1e6,
        core_percent: 100.0 * (end.cpu - start.cpu).div_duration_f64(WATCH),
    }))
}
