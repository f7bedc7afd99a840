//! Where the directory says that each world is.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_harness::{Cluster, wait_for};
use reprise_types::membership::MAX_SEATS;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::venue::Venue;

/// Several times what a fleet is meant to need to repair itself.
pub(super) const SETTLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Listing every world is work for a node, so it is not asked to all the time.
const READING_GAP: Duration = Duration::from_millis(250);

pub(super) struct Atlas {
    /// Each node's URL, by its name.
    urls: BTreeMap<String, String>,
    worlds: Vec<World>,
}

#[derive(Deserialize)]
struct Node {
    name: String,
    url: String,
}

#[derive(Deserialize)]
struct World {
    name: String,
    voters: Vec<String>,
    joining: Vec<String>,
}

impl Atlas {
    /// Asks the first node that will say.
    pub(super) fn read(cluster: &Cluster) -> Result<Self> {
        let nodes: Vec<Node> = list(cluster, "nodes")?;
        Ok(Self {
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
            let atlas = Self::read(cluster).ok().filter(&holds);
            if atlas.is_none() {
                std::thread::sleep(READING_GAP);
            }
            atlas
        })
    }

    /// Does some work, and also returns the most nodes that any one world was given meanwhile.
    pub(super) fn count_moves<T>(
        cluster: &Cluster,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<(T, usize)> {
        let (working, ended) = mpsc::channel::<()>();
        let watch = move || {
            let mut homes = BTreeMap::<String, (Vec<String>, usize)>::new();
            let mut is_last = false;
            loop {
                for world in Self::read(cluster).into_iter().flat_map(|it| it.worlds) {
                    let nodes = [world.voters, world.joining].concat();
                    let (known, moves) = homes.entry(world.name).or_insert((nodes.clone(), 0));
                    *moves += nodes.iter().filter(|it| !known.contains(it)).count();
                    *known = nodes;
                }
                if is_last {
                    return homes.values().map(|it| it.1).max().unwrap_or(0);
                }
                is_last = ended.recv_timeout(READING_GAP * 4) != Err(RecvTimeoutError::Timeout);
            }
        };
        std::thread::scope(|scope| {
            let (watcher, result) = (scope.spawn(watch), work());
            drop(working);
            Ok((result?, watcher.join().expect("the watcher does not panic")))
        })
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
    let ask = |node| {
        cluster
            .http(node, "GET", what, &cluster.token, &[])?
            .success()
    };
    let answer = (0..cluster.urls.len()).find_map(|node| ask(node).ok());
    let mut answer = answer.with_context(|| format!("no node will list the {what}"))?;
    Ok(serde_json::from_value(answer[what].take())?)
}
