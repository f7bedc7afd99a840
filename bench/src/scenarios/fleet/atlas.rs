//! Where the directory says that each world is.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use reprise_harness::{Cluster, Response, wait_for};
use reprise_types::membership::MAX_SEATS;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value as Json;

use crate::venue::Venue;

/// Several times what a fleet is meant to need to repair itself.
pub(super) const SETTLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Listing every world is work for a node, so it is not asked to all the time.
const READING_GAP: Duration = Duration::from_millis(250);
/// A node that takes longer to say anything is passed over.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Atlas {
    /// Each node's URL, by its name.
    urls: BTreeMap<String, String>,
    worlds: Vec<World>,
    nodes_down: usize,
}

/// What the directory did during some work.
#[derive(Default)]
pub(super) struct Moves {
    /// How many nodes each world was given.
    by_world: BTreeMap<String, usize>,
    pub(super) most_nodes_down: usize,
}

impl Moves {
    pub(super) fn total(&self) -> usize {
        self.by_world.values().sum()
    }

    /// The most that any one world made in all these periods together.
    pub(super) fn most(periods: &[&Self]) -> usize {
        let total = |world| {
            periods
                .iter()
                .filter_map(|it| it.by_world.get::<String>(world))
                .sum()
        };
        let worlds = periods.iter().flat_map(|it| it.by_world.keys());
        worlds.map(total).max().unwrap_or(0)
    }
}

#[derive(Deserialize)]
struct Node {
    name: String,
    url: String,
    up: bool,
}

#[derive(Deserialize)]
struct World {
    name: String,
    voters: Vec<String>,
    joining: Vec<String>,
}

impl Atlas {
    /// Asks any node that will say.
    pub(super) fn read(cluster: &Cluster) -> Result<Self> {
        let nodes: Vec<Node> = list(cluster, "nodes")?;
        Ok(Self {
            nodes_down: nodes.iter().filter(|it| !it.up).count(),
            urls: nodes.into_iter().map(|it| (it.name, it.url)).collect(),
            worlds: list(cluster, "worlds")?,
        })
    }

    /// Waits until no copy is being moved.
    pub(super) fn settled(cluster: &Cluster) -> Result<Self> {
        let is_settled = |atlas: &Self| atlas.worlds.iter().all(|it| it.joining.is_empty());
        Self::when(cluster, "every move to end", is_settled)
    }

    pub(super) fn when(
        cluster: &Cluster,
        what: &str,
        holds: impl Fn(&Self) -> bool,
    ) -> Result<Self> {
        wait_for(what, SETTLE_TIMEOUT, || {
            let began = Instant::now();
            let atlas = Self::read(cluster).ok().filter(&holds);
            if atlas.is_none() {
                std::thread::sleep(READING_GAP.max(began.elapsed() * 4));
            }
            atlas
        })
    }

    /// Does some work, and watches the directory meanwhile.
    pub(super) fn count_moves<T>(
        cluster: &Cluster,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Moves)> {
        let (working, ended) = mpsc::channel::<()>();
        let watch = move || {
            let mut homes = BTreeMap::<String, Vec<String>>::new();
            let (mut is_last, mut all) = (false, Moves::default());
            loop {
                let (began, atlas) = (Instant::now(), Self::read(cluster).ok());
                let nodes_down = atlas.as_ref().map_or(0, |it| it.nodes_down);
                all.most_nodes_down = all.most_nodes_down.max(nodes_down);
                for world in atlas.into_iter().flat_map(|it| it.worlds) {
                    let nodes = [world.voters, world.joining].concat();
                    let known = homes.entry(world.name.clone()).or_insert(nodes.clone());
                    *all.by_world.entry(world.name).or_default() +=
                        nodes.iter().filter(|it| !known.contains(it)).count();
                    *known = nodes;
                }
                if is_last {
                    return all;
                }
                let gap = READING_GAP.max(began.elapsed() * 4).min(PROBE_TIMEOUT) * 4;
                is_last = ended.recv_timeout(gap) != Err(RecvTimeoutError::Timeout);
            }
        };
        std::thread::scope(|scope| {
            let (watcher, result) = (scope.spawn(watch), work());
            drop(working);
            Ok((result?, watcher.join().expect("the watcher does not panic")))
        })
    }

    pub(super) fn names(&self) -> impl Iterator<Item = &str> {
        self.worlds.iter().map(|it| it.name.as_str())
    }

    pub(super) fn urls(&self) -> Vec<String> {
        self.urls.values().cloned().collect()
    }

    /// The URLs of a world's voters.
    pub(super) fn voters(&self, world: &str) -> Vec<String> {
        let world = self.worlds.iter().find(|it| it.name == world);
        let names = world.into_iter().flat_map(|it| &it.voters);
        names.filter_map(|it| self.urls.get(it).cloned()).collect()
    }

    /// The same, if the world has all three.
    pub(super) fn find(&self, world: &str) -> Option<Vec<String>> {
        Some(self.voters(world)).filter(|it| it.len() >= MAX_SEATS)
    }

    /// How many worlds have a voter on this node.
    pub(super) fn votes_of(&self, url: &str) -> usize {
        let is_there = |name: &String| self.urls.get(name).is_some_and(|it| it == url);
        let worlds = self.worlds.iter();
        worlds.filter(|it| it.voters.iter().any(is_there)).count()
    }

    /// A world, on those nodes alone that have it.
    pub(super) fn home(&self, fleet: &Venue, world: &str) -> Result<Venue> {
        let voters = self
            .find(world)
            .with_context(|| format!("{world} lacks a voter"))?;
        Ok(fleet.beside(world, voters, 0))
    }
}

fn list<T: DeserializeOwned>(cluster: &Cluster, what: &str) -> Result<Vec<T>> {
    let mut answer = ask(cluster, "GET", what, &[])?.success()?;
    Ok(serde_json::from_value(answer[what].take())?)
}

/// The URLs of those of a world's voters that answer, if two do. It lists no other world.
pub(super) fn present_voters(cluster: &Cluster, world: &str) -> Option<Vec<String>> {
    let answer = ask(cluster, "GET", &format!("worlds/{world}/copies"), &[]).ok()?;
    let voters = answer.body["copies"]
        .as_array()?
        .iter()
        .filter(|it| it["votes"] == true);
    let mut urls = Vec::from_iter(voters.filter_map(|it| Some(it["url"].as_str()?.to_owned())));
    urls.retain(|it| {
        cluster
            .at(vec![it.clone()])
            .answers_within(0, PROBE_TIMEOUT)
    });
    Some(urls).filter(|it| it.len() >= 2)
}

/// Makes a request as the owner until it has a final answer. It must be safe to repeat.
pub(super) fn insist(cluster: &Cluster, method: &str, path: &str, body: &[u8]) -> Result<Json> {
    let mut last = String::new();
    let answer = wait_for(path, SETTLE_TIMEOUT, || {
        let pause = |error: &anyhow::Error| {
            last = format!("{error:#}");
            std::thread::sleep(READING_GAP);
        };
        ask(cluster, method, path, body).inspect_err(pause).ok()
    });
    answer
        .context(last)?
        .success()
        .with_context(|| path.to_owned())
}

/// Tries each node once, beginning anywhere, until one gives a final answer.
fn ask(cluster: &Cluster, method: &str, path: &str, body: &[u8]) -> Result<Response> {
    let (count, mut problem) = (cluster.urls.len(), anyhow!("no node answers"));
    let nodes = (0..count)
        .cycle()
        .skip(rand::random_range(0..count))
        .take(count);
    for node in nodes.filter(|&it| cluster.answers_within(it, PROBE_TIMEOUT)) {
        match cluster.http(node, method, path, &cluster.token, body) {
            Ok(Response {
                status: 307 | 429 | 500..,
                body,
            }) => problem = anyhow!("{body}"),
            Ok(response) => return Ok(response),
            Err(error) => problem = error,
        }
    }
    Err(problem)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_world_that_moves_once_in_each_period_has_moved_twice() {
        let [calm, faults] = [["a", "b"], ["b", "c"]].map(|worlds| Moves {
            by_world: worlds.map(|it| (it.to_owned(), 1)).into(),
            most_nodes_down: 0,
        });
        assert_eq!((calm.total(), Moves::most(&[&calm, &faults])), (2, 2));
    }
}
