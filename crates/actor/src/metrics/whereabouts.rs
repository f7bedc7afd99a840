//! What the public port needs to know of the fleet, to pass a request on without troubling a gateway.

use std::sync::Weak;

use reprise_directory as directory;
use reprise_metrics::lock;
use reprise_types::WorldId;

use super::Metrics;
use crate::{Config, Member};

impl Metrics {
    /// The URLs of a world's other voters, if there is such a world and this node has no copy of it. A copy that
    /// has only just been added, or was lost with its disk, may take minutes to catch up. So it counts only if `any_copy_will_do`.
    pub fn voters_elsewhere(
        &self,
        world: &str,
        any_copy_will_do: bool,
        config: &Config,
    ) -> Option<Vec<String>> {
        let directory = self.directory()?;
        let world = directory::find(directory.tables(), world)?.id;
        let copy = directory::copy(directory.tables(), world, config.node);
        let is_here = copy.is_some_and(|it| it.is_ready || any_copy_will_do);
        let mut urls = (!is_here || !any_copy_will_do && self.is_being_rebuilt(world))
            .then(|| directory.voters_urls(Some(world), config))?;
        if is_here {
            let own = self.own_url(config);
            urls.retain(|it| Some(it) != own.as_ref());
        }
        Some(urls)
    }

    /// Whether this node has heard of a world of this name.
    pub fn is_listed(&self, world: &str) -> bool {
        self.directory().is_some_and(|it| it.world(world).is_some())
    }

    /// What every node of the cluster can do, as far as this one knows.
    pub fn features(&self) -> reprise_types::Features {
        let revision = self.directory().map(|it| it.revision());
        reprise_types::Features::at(revision.unwrap_or(reprise_types::Revision::FIRST))
    }

    fn is_being_rebuilt(&self, world: WorldId) -> bool {
        let meter = lock(&self.copies).get(&world).and_then(Weak::upgrade);
        meter.is_some_and(|it| it.is_being_rebuilt())
    }

    /// The URLs of a world's other voters, or of the directory's if there is no such world.
    pub fn other_voters(&self, world: &str, config: &Config) -> Vec<String> {
        let (directory, own) = (self.directory(), self.own_url(config));
        let urls = directory.map(|it| it.voters_urls(it.world(world), config));
        urls.into_iter()
            .flatten()
            .filter(|it| Some(it) != own.as_ref())
            .collect()
    }

    /// The URL that clients are given for this node.
    pub fn own_url(&self, config: &Config) -> Option<String> {
        Some(self.directory()?.member(config.node, config)?.url)
    }

    /// Every node that this one has heard of, and whether it is a reader.
    pub fn members(&self, config: &Config) -> Vec<(Member, bool)> {
        let Some(directory) = self.directory() else {
            return config
                .founders
                .iter()
                .map(|it| (it.clone(), false))
                .collect();
        };
        let with_duty = |it: Member| {
            let is_reader = directory.is_reader(it.id);
            (it, is_reader)
        };
        directory.members(config).map(with_duty).collect()
    }

    /// Whether the directory lists the node with this URL as up.
    pub fn is_up(&self, url: &str, config: &Config) -> bool {
        self.directory().is_some_and(|directory| {
            (directory.members(config)).any(|it| it.url == url && directory.is_up(it.id))
        })
    }
}
