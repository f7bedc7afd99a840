//! Matches: short games, each in a new world that is made from a template.

use anyhow::Result;
use reprise_client::Match;

use crate::venue::Venue;

pub(super) fn make_template(fleet: &Venue, world: &str, expire_after_s: u32) -> Result<()> {
    let path = format!(
        "worlds/{world}/template?max_matches={}&expire_after_s={expire_after_s}",
        u32::MAX
    );
    fleet
        .cluster
        .http(0, "PUT", &path, &fleet.cluster.token, &[])?
        .success()
        .map(drop)
}

/// Makes a match as a matchmaker would, and returns it on the nodes that serve it.
pub(super) fn create(fleet: &Venue, template: &str, key: u32) -> Result<Venue> {
    let config = fleet.guest().token(&fleet.cluster.token);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .build()?;
    let made = runtime.block_on(Match::create(&config, template, &key.to_string()))?;
    Ok(fleet.beside(&made.world, made.nodes, 0))
}
