//! What the public port needs to know of the fleet, to pass a request on without troubling a gateway.

use reprise_directory as directory;

use super::Metrics;
use crate::Config;

impl Metrics {
    /// The URLs of a world's voters, if there is such a world and this node cannot serve it.
    pub fn voters_elsewhere(&self, world: &str, config: &Config) -> Option<Vec<String>> {
        let directory = self.directory()?;
        let world = directory::find(directory.tables(), world)?.id;
        (!directory.is_here(world, config)).then(|| directory.voters_urls(Some(world), config))
    }

    /// The URL that clients are given for this node.
    pub fn own_url(&self, config: &Config) -> Option<String> {
        Some(self.directory()?.member(config.node, config)?.url)
    }

    /// Whether the directory lists the node with this URL as up.
    pub fn is_up(&self, url: &str, config: &Config) -> bool {
        self.directory().is_some_and(|directory| {
            (directory.members(config)).any(|it| it.url == url && directory.is_up(it.id))
        })
    }
}
