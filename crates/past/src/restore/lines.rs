//! What became of a life's line in the clusters that have been lost.

use std::cmp::Reverse;

use anyhow::{Context, Result};
use reprise_directory::Ledger;
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, Timestamp};

use super::{Facts, LifeId};
use crate::Point;

/// The settings with which a life's line went on under its name, live or pending, if it had not ended.
///
/// It is for a life of which the cluster `own` has no row. The latest archived directory that has one speaks for the
/// line. A life's own mark of deletion cannot, since a restore leaves that mark on the life that it replaces.
pub fn last_settings_of_line(
    facts: &dyn Facts,
    own: FoundingId,
    life: &LifeId,
) -> Result<Option<WorldSettings>> {
    let Some(birth) = facts.birth(life)?.filter(|it| it.cluster != own) else {
        return Ok(None);
    };
    let mut clusters = facts.clusters()?;
    clusters.sort_by_key(|it| Reverse(it.last_heartbeat.unwrap_or(Timestamp(i64::MAX))));
    // The clusters before the one that made the life know nothing of it.
    let maker = clusters.iter().position(|it| it.id == birth.cluster);
    clusters.truncate(maker.map_or(0, |it| it + 1));

    for cluster in clusters
        .iter()
        .filter(|it| it.has_directory && it.id != own)
    {
        let directory = (facts.directory(cluster.id, Point::End))
            .with_context(|| format!("cannot read the directory of cluster {}", cluster.id))?;
        let Some(tables) = directory.state().map(|it| it.tables.clone()) else {
            continue;
        };
        let ledger = Ledger::of(&tables, cluster.id);
        let Some(line) = ledger.life(life.nonce).map(|it| it.line) else {
            continue;
        };
        let pending = ledger.pending.get(&life.name).filter(|it| it.line == line);
        let mut worlds = ledger.worlds.values();
        let live = worlds.find(|it| it.line == line && it.name == life.name);
        let live = live.map(|it| reprise_directory::settings(&tables, it.id));
        return Ok(pending.map(|it| it.terms.0.clone()).or(live));
    }
    Ok(None)
}
