//! A stage with more than three nodes, on which worlds move.

use serde_json::Value as Json;

use super::{Stage, find, wait_until};

/// So that a log is soon trimmed and a new copy needs a snapshot, and so that moves soon begin.
const NODE_ARGUMENTS: [&str; 4] = [
    "--snapshot-replay-ms=5",
    "--snapshot-log-bytes=20000",
    "--survey-interval-ms=200",
    "--gateways=1",
];

impl Stage {
    /// Every world runs `mischief`.
    pub(crate) fn fleet(
        nodes: usize,
        worlds: &[&'static str],
        flags: &[&str],
        grace_ms: u32,
    ) -> Self {
        let grace = format!("--repair-grace-ms={grace_ms}");
        let arguments = [flags, &["--", &grace], &NODE_ARGUMENTS].concat();
        Self::of_size(nodes, "mischief", worlds, &arguments)
    }

    /// What `reprise node list` says of each.
    pub(crate) fn nodes(&self) -> Vec<Json> {
        serde_json::from_value(self.order("node list")["nodes"].take()).unwrap()
    }

    /// What `reprise world list` says of each.
    pub(crate) fn listed_worlds(&self) -> Vec<Json> {
        serde_json::from_value(self.order("world list")["worlds"].take()).unwrap()
    }

    pub(crate) fn listed(&self, world: &str) -> Json {
        let mut worlds = self.listed_worlds().into_iter();
        worlds.find(|it| it["name"] == world).unwrap()
    }

    /// The nodes that vote in a world, in order, once no move of it is under way.
    #[track_caller]
    pub(crate) fn voters(&self, world: &str) -> Vec<usize> {
        let listed = find("a world to be at rest", || {
            Some(self.listed(world)).filter(|it| it["joining"][0].is_null())
        });
        let names = listed["voters"].as_array().unwrap().iter();
        let place = |name: &Json| usize::from(name.as_str().unwrap().as_bytes()[0] - b'a');
        let mut voters: Vec<_> = names.map(place).collect();
        voters.sort_unstable();
        voters
    }

    /// Waits until the directory has given a node's last vote to another.
    #[track_caller]
    pub(crate) fn wait_until_empty(&self, node: usize) {
        wait_until(&format!("node {node} to have no votes"), || {
            self.nodes()[node]["votes"] == 0
        });
    }
}
