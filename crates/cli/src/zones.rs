//! `reprise node zones`: whether all of a zone's nodes may restart at once.
//!
//! They may while the directory and every world keep a majority of their voters on ready nodes in other zones, and
//! would still do so if the moves that are under way ended first.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use reprise_types::membership::MAX_SEATS;
use serde_json::{Value, json};

use crate::api::{Cluster, Request};
use crate::backup::jobs::{REQUESTS, side_by_side};
use crate::output::{Output, list, plain, table};
use crate::publish::some_of;

const COLUMNS: &[&str] = &["zone", "nodes", "unready", "would_stop", "may_restart"];
const DIRECTORY: &str = "the directory";

#[derive(clap::Args)]
pub(crate) struct Zones {
    /// Show only this zone, and fail unless it may restart
    zone: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Zones {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let nodes = self.cluster.send(&Request::get("nodes"))?;
        let nodes = list(&nodes["nodes"]);
        let is_ready = |node: &Value| Ok(self.cluster.is_ready(&plain(&node["url"])));
        let are_ready = side_by_side(nodes, REQUESTS, is_ready)?;
        // The voters are read last, so that they are no older than the nodes' word for their seats.
        let worlds = self.cluster.send(&Request::get("worlds"))?;

        let mut zones = survey(nodes, &are_ready, list(&worlds["worlds"]));
        if let Some(zone) = &self.zone {
            zones.retain(|it| it["zone"] == *zone);
            ensure!(!zones.is_empty(), "no node is in the zone `{zone}`");
        }
        let counted = |zone: &Value| {
            let mut zone = zone.clone();
            zone["would_stop"] = list(&zone["would_stop"]).len().into();
            zone
        };
        let summary = || table(COLUMNS, &Vec::from_iter(zones.iter().map(counted)));
        output.show(&json!({"zones": zones}), summary)?;

        if let Some(zone) = &self.zone {
            let stopped = list(&zones[0]["would_stop"]).iter();
            let stopped = Vec::from_iter(stopped.filter_map(Value::as_str));
            ensure!(
                stopped.is_empty(),
                "restarting all of `{zone}` would stop {}; wait for the other zones' nodes to be ready and for \
                 the worlds to have moved, or restart one node at a time",
                some_of(&stopped)
            );
        }
        Ok(())
    }
}

/// A row for each zone. The nodes that name none count as one.
fn survey(nodes: &[Value], are_ready: &[bool], worlds: &[Value]) -> Vec<Value> {
    let mut zones = BTreeMap::<String, Vec<(&Value, bool)>>::new();
    for (node, &is_ready) in nodes.iter().zip(are_ready) {
        let zone = node["zone"].as_str().unwrap_or_default().to_owned();
        zones
            .entry(zone)
            .or_default()
            .push((&node["name"], is_ready));
    }
    let voters = nodes.iter().filter(|it| it["directory"] == true);
    let voters = Vec::from_iter(voters.map(|it| &it["name"]));
    let directory = json!({"name": DIRECTORY, "voters": voters});

    let describe = |(zone, own): (&String, &Vec<(&Value, bool)>)| {
        let others = zones.iter().filter(|it| it.0 != zone).flat_map(|it| it.1);
        let left = BTreeSet::from_iter(others.filter(|it| it.1).map(|it| it.0.as_str()));
        let would_stop = |world: &&Value| {
            let (voters, joining) = (list(&world["voters"]), list(&world["joining"]));
            let is_left = |it: &&Value| left.contains(&it.as_str());
            let kept = voters.iter().filter(is_left).count();
            // A joiner that finds no empty seat takes another's, and the list does not say whose.
            let arriving = joining.iter().filter(|it| !is_left(it)).count();
            let displaced = arriving.saturating_sub(MAX_SEATS.saturating_sub(voters.len()));
            kept.saturating_sub(displaced) * 2 <= MAX_SEATS.min(voters.len() + arriving)
        };
        let stopped = [&directory].into_iter().chain(worlds).filter(would_stop);
        let stopped = Vec::from_iter(stopped.map(|it| &it["name"]));
        json!({
            "zone": zone,
            "nodes": Vec::from_iter(own.iter().map(|it| it.0)),
            "unready": Vec::from_iter(own.iter().filter(|it| !it.1).map(|it| it.0)),
            "may_restart": stopped.is_empty(),
            "would_stop": stopped,
        })
    };
    zones.iter().map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of the zones a, b and c would stop. They have two nodes each, and the first of each has the directory.
    fn stopped_by_zone(unready: &str, voters: &[&str]) -> Value {
        stopped_while_joining(unready, voters, &[])
    }

    fn stopped_while_joining(unready: &str, voters: &[&str], joining: &[&str]) -> Value {
        let names = ["a1", "a2", "b1", "b2", "c1", "c2"];
        let node = |it: &str| json!({"name": it, "zone": it[..1], "directory": it.ends_with('1')});
        let world = json!({"name": "vale", "voters": voters, "joining": joining});
        let zones = survey(&names.map(node), &names.map(|it| it != unready), &[world]);
        zones.iter().map(|it| it["would_stop"].clone()).collect()
    }

    #[test]
    fn a_zone_may_restart_only_while_every_world_has_a_ready_majority_elsewhere() {
        let spread = ["a2", "b2", "c2"];
        assert_eq!(stopped_by_zone("", &spread), json!([[], [], []]));
        assert_eq!(
            stopped_by_zone("", &["a1", "a2", "c2"]),
            json!([["vale"], [], []])
        );
        assert_eq!(
            stopped_by_zone("", &["a1", "b2"]),
            json!([["vale"], ["vale"], []])
        );
        assert_eq!(
            stopped_by_zone("b2", &spread),
            json!([["vale"], [], ["vale"]])
        );
        assert_eq!(
            stopped_by_zone("c1", &spread),
            json!([[DIRECTORY], [DIRECTORY], []])
        );
    }

    #[test]
    fn a_zone_may_not_restart_while_it_is_about_to_get_a_worlds_second_seat() {
        let in_a = |voters| stopped_while_joining("a2", voters, &["a2"])[0].take();
        assert_eq!(in_a(&["a1", "b2", "c2"]), json!(["vale"]));
        assert_eq!(in_a(&["b2", "c2"]), json!([]));
    }
}
