//! `reprise node zones`: whether all of a zone's nodes may restart at once.
//!
//! They may while the directory and every world keep a majority of ready voters in other zones, and
//! would still do so if the moves that are under way ended first.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use reprise_types::WorldId;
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

/// What a node's copies could do for their worlds.
enum Readiness {
    Down,
    /// They all serve, but for those of the worlds with these ids.
    Except(BTreeSet<u64>),
}

impl Readiness {
    /// Another node may have taken a dead one's address, so only an answer in its own name counts.
    fn of(node: &Value, cluster: &Cluster) -> Self {
        let ask = |probe| {
            let answer = cluster.ask_probe(&plain(&node["url"]), probe);
            answer.filter(|it| it["node"] == node["name"])
        };
        let answer = (node["up"] == true).then(|| ask("ready").or_else(|| ask("unready")));
        answer.flatten().map_or(Self::Down, |it| {
            Self::Except(
                list(&it["worlds"])
                    .iter()
                    .filter_map(Value::as_u64)
                    .collect(),
            )
        })
    }

    fn is_whole(&self) -> bool {
        matches!(self, Self::Except(worlds) if worlds.is_empty())
    }

    /// A node that is behind with the directory may not know which copies it should have.
    fn serves(&self, world: &Value) -> bool {
        let ids = [Some(WorldId::DIRECTORY.0), world["id"].as_u64()];
        matches!(self, Self::Except(worlds) if ids.iter().flatten().all(|it| !worlds.contains(it)))
    }
}

impl Zones {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let nodes = self.cluster.send(&Request::get("nodes"))?;
        let nodes = list(&nodes["nodes"]);
        let ask = |node: &Value| Ok(Readiness::of(node, &self.cluster));
        let readiness = side_by_side(nodes, REQUESTS, ask)?;
        // The voters are read last, so that they are no older than the nodes' word for their seats.
        let worlds = self.cluster.send(&Request::get("worlds"))?;

        let mut zones = survey(nodes, &readiness, &worlds);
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
fn survey(nodes: &[Value], readiness: &[Readiness], listing: &Value) -> Vec<Value> {
    let mut zones = BTreeMap::<&str, BTreeMap<&str, &Readiness>>::new();
    for (node, readiness) in nodes.iter().zip(readiness) {
        let [zone, name] = ["zone", "name"].map(|it| node[it].as_str().unwrap_or_default());
        zones.entry(zone).or_default().insert(name, readiness);
    }
    let all = BTreeMap::from_iter(zones.values().flatten().map(|(&name, &it)| (name, it)));

    // An earlier release lists only the directory's voters, and only with the nodes.
    let voters = nodes.iter().filter(|it| it["directory"] == true);
    let voters = json!({"voters": Vec::from_iter(voters.map(|it| &it["name"]))});
    let mut directory = listing.get("directory").cloned().unwrap_or(voters);
    directory["name"] = DIRECTORY.into();

    let describe = |(zone, own): (&&str, &BTreeMap<&str, &Readiness>)| {
        let worlds = [&directory].into_iter().chain(list(&listing["worlds"]));
        let stopped = worlds.filter(|it| would_stop(it, own, &all));
        let stopped = Vec::from_iter(stopped.map(|it| &it["name"]));
        json!({
            "zone": zone,
            "nodes": Vec::from_iter(own.keys()),
            "unready": Vec::from_iter(own.iter().filter(|it| !it.1.is_whole()).map(|it| it.0)),
            "may_restart": stopped.is_empty(),
            "would_stop": stopped,
        })
    };
    zones.iter().map(describe).collect()
}

/// Whether a world would be left without a majority, either as it stands or once a joiner in the zone had a seat.
/// A joiner elsewhere can do no harm, since it serves before it is seated.
fn would_stop(
    world: &Value,
    zone: &BTreeMap<&str, &Readiness>,
    all: &BTreeMap<&str, &Readiness>,
) -> bool {
    let names = |key| list(&world[key]).iter().filter_map(Value::as_str);
    let is_kept =
        |name: &&str| !zone.contains_key(name) && all.get(name).is_some_and(|it| it.serves(world));
    let (seats, kept) = (
        names("voters").count(),
        names("voters").filter(is_kept).count(),
    );
    let arriving = names("joining").filter(|it| zone.contains_key(it)).count();

    // A joiner that finds no empty seat takes a leaver's. An earlier release does not say who those are.
    let leavers = match world.get("leaving") {
        Some(_) => names("leaving").filter(is_kept).count(),
        None => kept,
    };
    let displaced = arriving.saturating_sub(MAX_SEATS.saturating_sub(seats));
    (kept - displaced.min(leavers)) * 2 <= MAX_SEATS.min(seats + arriving)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of the zones a, b and c would stop. They have two nodes each, and the first of each has the directory.
    fn stopped_by_zone(down: &str, voters: &[&str]) -> Value {
        let readiness = |name: &str| match name == down {
            true => Readiness::Down,
            false => Readiness::Except([].into()),
        };
        let world = json!({"id": 1, "name": "vale", "voters": voters});
        stopped(readiness, &json!({"worlds": [world]}))
    }

    fn stopped(readiness: impl Fn(&str) -> Readiness, listing: &Value) -> Value {
        let names = ["a1", "a2", "b1", "b2", "c1", "c2"];
        let node = |it: &str| json!({"name": it, "zone": it[..1], "directory": it.ends_with('1')});
        let zones = survey(&names.map(node), &names.map(readiness), listing);
        zones.iter().map(|it| it["would_stop"].clone()).collect()
    }

    /// The joiner is catching up with the world that has this id.
    fn while_joining(joiner: &str, world: u64, listing: &Value) -> Value {
        let unready = |name: &str| (name == joiner).then_some(world).into_iter();
        stopped(|it| Readiness::Except(unready(it).collect()), listing)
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
        let in_a = |voters: &[&str]| {
            let world = json!({"id": 1, "name": "vale", "voters": voters, "joining": ["a2"]});
            while_joining("a2", 1, &json!({"worlds": [world]}))[0].take()
        };
        assert_eq!(in_a(&["a1", "b2", "c2"]), json!(["vale"]));
        assert_eq!(in_a(&["b2", "c2"]), json!([]));
    }

    #[test]
    fn nor_the_directorys() {
        let seats =
            json!({"id": 0, "voters": ["a1", "b1", "c1"], "joining": ["a2"], "leaving": ["b1"]});
        let stopped = while_joining("", 0, &json!({"directory": seats}));
        assert_eq!(stopped, json!([[DIRECTORY], [], []]));
    }

    #[test]
    fn a_move_within_a_zone_holds_up_no_restart() {
        let moving = json!({"id": 1, "name": "vale", "voters": ["a1", "b2", "c2"], "joining": ["a2"], "leaving": ["a1"]});
        let other = json!({"id": 2, "name": "dale", "voters": ["a2", "b2", "c2"]});
        let stopped = while_joining("a2", 1, &json!({"worlds": [moving, other]}));
        assert_eq!(stopped, json!([[], [], []]));
    }
}
