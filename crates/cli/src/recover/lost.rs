//! `reprise node lost`, for one machine or for all of a zone's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use reprise_node::survey::Survey;
use reprise_types::NodeId;
use serde_json::{Value, json};

use super::{ask_each, joined, survey};
use crate::api::{Cluster, Request, path_step};
use crate::output::{Output, list};

#[derive(clap::Args)]
pub(crate) struct Lost {
    #[arg(value_parser = path_step, required_unless_present = "zone")]
    name: Option<String>,
    /// Declare every node of this zone lost. This trusts that no other node has been put back to an old disk
    #[arg(long, conflicts_with = "name")]
    zone: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Lost {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let name = self.name.unwrap_or_default();
        let (survey, mut urls) = survey(&self.cluster, &name)?;
        let lost = match &self.zone {
            Some(zone) => nodes_of_zone(&survey, zone)?,
            None => BTreeMap::from([(node_named(&survey, &name)?, name.clone())]),
        };
        urls.retain(|node, _| !lost.contains_key(node));
        let others = survey.nodes().iter().map(|it| it.id);
        let mut silent = BTreeSet::from_iter(
            others.filter(|it| !lost.contains_key(it) && !urls.contains_key(it)),
        );
        let (nodes, urls): (Vec<_>, Vec<_>) = urls.into_iter().unzip();

        let mut worlds = BTreeSet::new();
        for (&id, name) in &lost {
            let request = declaration(&survey, id, name);
            worlds.extend(names(&self.cluster.send(&request)?));
            for (&node, answer) in nodes.iter().zip(ask_each(&self.cluster, &urls, &request)) {
                match answer {
                    Ok(answer) => worlds.extend(names(&answer)),
                    Err(_) => _ = silent.insert(node),
                }
            }
        }

        let silent = BTreeSet::from_iter(silent.into_iter().map(|it| survey.name(it)));
        let lost = BTreeSet::from_iter(lost.into_values());
        let (subject, lost) = match self.zone {
            Some(zone) => (format!("zone {zone} ({})", joined(&lost)), json!(lost)),
            None => (name.clone(), json!(name)),
        };
        output.show(
            &json!({"lost": lost, "worlds": worlds, "not_told": silent}),
            || {
                let mut text = format!(
                    "{subject} is lost; it had a seat in {} worlds",
                    worlds.len()
                );
                if !silent.is_empty() {
                    let silent = joined(&silent);
                    text += &format!("\nnot told: {silent}; repeat this if a world still waits");
                }
                text
            },
        )
    }
}

/// A world may wait for a node that has been retired, and so has only its id.
fn node_named(survey: &Survey, name: &str) -> Result<NodeId> {
    let listed = survey.nodes().iter().find(|it| it.name == name);
    let is_retired = |&id: &NodeId| survey.nodes().iter().all(|it| it.id != id);
    let id = (listed.map(|it| it.id)).or(name.parse().ok().map(NodeId).filter(is_retired));
    id.with_context(|| format!("no node named `{name}` has joined"))
}

/// Fails if any of them is running, or if they may have had the only two disks with some acknowledged write.
fn nodes_of_zone(survey: &Survey, zone: &str) -> Result<BTreeMap<NodeId, String>> {
    let newest = survey.0.iter().max_by_key(|it| it.stamp);
    let zones = newest.into_iter().flat_map(|it| &it.zones);
    let nodes = BTreeMap::from_iter(
        zones
            .filter(|it| it.1 == zone)
            .map(|it| (it.0, survey.name(it.0))),
    );
    ensure!(
        !nodes.is_empty() && !zone.is_empty(),
        "no node is in a zone named `{zone}`"
    );
    if let Some(name) = survey.0.iter().find_map(|it| nodes.get(&it.node)) {
        bail!("node `{name}` is running; stop it first");
    }

    let mut copies = Vec::from_iter(survey.0.iter().flat_map(|it| &it.copies));
    copies.sort_by_key(|it| it.last);
    let best = BTreeMap::from_iter(copies.into_iter().map(|it| (it.world, &it.voters)));
    for (world, name) in survey.worlds() {
        let voters = best.get(&world).into_iter().copied().flatten();
        ensure!(
            voters.filter(|it| nodes.contains_key(it)).count() < 2,
            "{name} has two seats in zone {zone}, which may alone have some of its writes; nothing was \
             changed. Bring one of those nodes back, or declare each lost by name"
        );
    }
    Ok(nodes)
}

/// It names the disks that are meant. However late it comes, it then harms no machine that has replaced this one.
fn declaration(survey: &Survey, id: NodeId, name: &str) -> Request {
    let disks = survey.0.iter().flat_map(|it| &it.disks);
    let disks = disks.filter(|it| it.0 == id).map(|it| it.1.0.to_string());
    let disks = Vec::from_iter(BTreeSet::from_iter(disks)).join(",");
    Request::put(format!("nodes/{name}/lost?id={id}&disks={disks}"), "")
}

fn names(answer: &Value) -> impl Iterator<Item = String> {
    let worlds = list(&answer["worlds"]).iter();
    worlds.filter_map(|it| Some(it.as_str()?.to_owned()))
}
