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

/// Makes the worlds. What they cost can be measured only if no other generator is making worlds too.
pub(super) fn add(
    venue: &Venue,
    realms: &[Realm],
    module: &[u8],
    measures: bool,
) -> Result<Option<IdleCosts>> {
    let watch = || measures.then(|| watch(venue)).transpose();
    let before = watch()?;
    eprintln!("Making {} worlds that stay idle", realms.len());
    each(realms, WORLDS_AT_ONCE, |realm| {
        venue.cluster.publish(&realm.name, module)?;
        realm.build(venue)
    })?;

    let copies = (realms.len() * COPIES_PER_WORLD) as f64;
    Ok(before.zip(watch()?).map(|(before, fleet)| IdleCosts {
        copy: Upkeep {
            megabytes: (fleet.megabytes - before.megabytes) / copies,
            core_percent: (fleet.core_percent - before.core_percent) / copies,
        },
        fleet,
    }))
}

fn watch(venue: &Venue) -> Result<Upkeep> {
    let nodes = venue.cluster.at(Atlas::settled(&venue.cluster)?.urls());
    std::thread::sleep(SETTLING);
    let start = nodes.reported_usage()?;
    std::thread::sleep(WATCH);
    let end = nodes.reported_usage()?;
    Ok(Upkeep {
        megabytes: end.resident_bytes as f64 / 1e6,
        core_percent: 100.0 * end.cpu.saturating_sub(start.cpu).div_duration_f64(WATCH),
    })
}
