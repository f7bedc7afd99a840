//! What only the first generator does: watching the whole cluster, and dealing the faults if its nodes are here.

use std::time::Duration;

use anyhow::Result;
use reprise_harness::{Cluster, LocalCluster, SilentPort, wait_for};

use super::tally::Tally;
use super::timetable::{Timetable, calendar, sleep_until};
use super::{NODES, ZONES};
use crate::clock;
use crate::scenarios::fleet::atlas::{Atlas, Moves};
use crate::scenarios::fleet::sum_of_metric;

const REBOOT_AFTER: Duration = Duration::from_secs(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn oversee(
    cluster: &Cluster,
    local: Option<&mut LocalCluster>,
    times: &Timetable,
) -> Result<Tally> {
    let nodes = match local {
        Some(_) => cluster.clone(),
        None => cluster.at(Atlas::read(cluster)?.urls()),
    };
    if local.is_none() {
        eprintln!(
            "{} leads the directory. In seconds since 1970, cut its zone's power at {}, reboot one more node {REBOOT_AFTER:?} \
             later, and bring the zone back at {}",
            nodes.urls[leader(&nodes)?],
            calendar(times.faults.start)?,
            calendar(times.zone_returns)?,
        );
    }
    let (mut tally, calm) = Atlas::count_moves(&nodes, || {
        let tally = measure(&nodes, times)?;
        sleep_until(times.faults.start);
        Ok(tally)
    })?;
    let ((), faults) = Atlas::count_moves(&nodes, || {
        local.map_or(Ok(()), |it| inflict_faults(it, times))?;
        sleep_until(times.faults.end);
        Ok(())
    })?;
    tally.add("moves_before_faults", calm.total() as f64);
    tally.add("moves", faults.total() as f64);
    tally.raise(
        "most_moves_of_a_world",
        Moves::most(&[&calm, &faults]) as f64,
    );
    tally.raise("most_nodes_down", faults.most_nodes_down as f64);
    tally.add("operator_commands", 0.0);
    Ok(tally)
}

fn measure(nodes: &Cluster, times: &Timetable) -> Result<Tally> {
    let mut tally = Tally::default();
    sleep_until(times.calm.start);
    let (mut began, mut before) = (clock::now(), nodes.reported_usage()?);
    for (key, end) in [
        ("server_cores", times.calm.end),
        ("quarter_load_cores", times.lull.end),
    ] {
        sleep_until(end);
        let (now, after) = (clock::now(), nodes.reported_usage()?);
        tally.add(
            key,
            after
                .cpu
                .saturating_sub(before.cpu)
                .div_duration_f64(now.since(began)),
        );
        tally.raise("server_memory_gb", after.resident_bytes as f64 / 1e9);
        (began, before) = (now, after);
    }
    Ok(tally)
}

fn leader(nodes: &Cluster) -> Result<usize> {
    let leads = |url: &String| {
        let alone = nodes.at(vec![url.clone()]);
        sum_of_metric(&alone, "world=\"(directory)\",role=\"primary\"").is_ok_and(|it| it > 0.0)
    };
    wait_for("a node to lead the directory", LEADER_TIMEOUT, || {
        nodes.urls.iter().position(leads)
    })
}

/// Loses the zone that leads the directory, reboots one more node, and after a while has the zone return.
fn inflict_faults(nodes: &mut LocalCluster, times: &Timetable) -> Result<()> {
    let (leader, zones) = (leader(nodes)?, usize::from(ZONES));
    let zone = || (leader % zones..NODES).step_by(zones);

    eprintln!("Losing a zone");
    // Without a firewall, the players who are on those nodes hear their sockets close.
    let can_cut = nodes.can_cut();
    if can_cut {
        nodes.cut_clients(zone())?;
    }
    zone().try_for_each(|it| nodes.pause(it))?;
    zone().try_for_each(|it| nodes.kill(it).and_then(|()| nodes.erase_mark(it)))?;
    // This machine's kernel would otherwise answer for them, as if only their processes had died.
    let mut silent_ports = Vec::new();
    for node in zone() {
        for address in [nodes.peer_address(node), nodes.client_address(node)?] {
            silent_ports.push(SilentPort::hold(address.parse()?)?);
        }
    }
    sleep_until(times.faults.start + REBOOT_AFTER);
    eprintln!("Rebooting another node");
    let rebooted = (leader + 1) % NODES;
    nodes.kill(rebooted)?;
    nodes.erase_mark(rebooted)?;
    nodes.restart(rebooted)?;
    sleep_until(times.zone_returns);
    eprintln!("The zone returns");
    drop(silent_ports);
    if can_cut {
        nodes.heal()?;
    }
    zone().try_for_each(|it| nodes.restart(it))
}
