//! One world with fewer packets than it needs. Then a fleet with few to spare, which is squeezed and loses a machine.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use reprise_types::Moment;

use super::{Site, Size};
use crate::findings::Findings;
use crate::report::Report;
use crate::scenarios::other_clients::Language;
use crate::{Options, clock};

const PLAYERS: u32 = 1500;
const SECONDS: u64 = 20;
/// A call that is due this soon before a cap is lifted has had too little time, and is not counted.
const LAST_CALLS: Duration = Duration::from_secs(4);
/// Between two caps, so that the second meets a cluster that has forgotten the first.
const REST: Duration = Duration::from_secs(12);
const FLEET_NODES: usize = 6;
const FLEET_WORLDS: u32 = 30;
const FLEET_ROOM: f64 = 1.2;
const SQUEEZE: Duration = Duration::from_secs(5);
/// Two nodes of three then have a little more than all the players need.
const REBOOT_ROOM: f64 = 2.0;
const BETWEEN_FAULTS: Duration = Duration::from_secs(8);
const DOWNTIME: Duration = Duration::from_secs(6);
const SLICE: Duration = Duration::from_secs(2);

#[derive(Args)]
pub(crate) struct Plan {
    /// Runs only this part. A reboot beside a lost machine is run only when asked for
    #[arg(long, value_parser = ["world", "fleet", "reboot"])]
    only: Option<String>,
    /// The one world's caps, in percent of what it needs
    #[arg(long, value_delimiter = ',', default_value = "80,60")]
    caps: Vec<u8>,
    /// The players' client. Only Rust's time what they see of each other, and C#'s speak no TLS
    #[arg(long, value_enum, default_value_t = Language::Rust)]
    client: Language,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        let players = options.players.unwrap_or(PLAYERS);
        let title = format!(
            "squeeze: {players} {:?} players 30 ms away, behind queues of 100 ms",
            self.client
        );
        let mut report = Report::new(title, seed, Findings::default(), 0.0);
        let only = self.only.as_deref();
        if only == Some("reboot") {
            reboot_beside_a_loss(options, self, players, seed, &mut report)?;
        }
        if only.is_none_or(|it| it == "world") {
            squeeze_a_world(options, self, players, seed, &mut report)?;
        }
        if only.is_none_or(|it| it == "fleet") {
            upset_a_fleet(options, self, players, seed, &mut report)?;
        }
        let p99_ms = report.get("reply_p99_ms_at_60");
        report.set_badness(p99_ms.or(report.get("recovery_s")).unwrap_or(0.0));
        Ok(report)
    }
}

fn length(options: &Options) -> Duration {
    Duration::from_secs(options.seconds.unwrap_or(SECONDS))
}

fn squeeze_a_world(
    options: &Options,
    plan: &Plan,
    players: u32,
    seed: u64,
    report: &mut Report,
) -> Result<()> {
    let size = Size {
        nodes: 3,
        most_nodes: 3,
        worlds: 1,
        most_players: players,
    };
    let mut site = Site::open(options, &size, plan.client, seed)?;
    let calm = site.begin(players)?;
    let mut caps = Vec::new();
    for &percent in &plan.caps {
        if !caps.is_empty() {
            site.watch(REST);
        }
        eprintln!(
            "Capping each node at {percent}% of {:.0} packets a second",
            calm.packets_per_s
        );
        site.cap(Some(calm.packets_per_s * f64::from(percent) / 100.0))?;
        let start = site.watch(length(options) + LAST_CALLS);
        caps.push((percent, start..start + length(options), clock::now()));
        site.cap(None)?;
    }
    let router_late_ms =
        (site.tally.traffic.iter()).fold(0.0, |most, it| it.1.late_s.max(most)) * 1000.0;
    report.add_findings(&site.finish()?);

    report.heading("One world on three nodes");
    report.add(
        "packets_per_s",
        calm.packets_per_s,
        "that the busiest node needs",
    );
    report.add("calm_reply_p99_ms", calm.reply_p99_ms, "");
    let (tally, mut moves) = (&site.tally, 0);
    for (percent, window, lifted_at) in caps {
        let prompt = tally.percent(&window, |due| due + Duration::from_secs(1));
        let meaning = "answered within 1 s, from the moment that the cap begins";
        report.add(format!("prompt_percent_at_{percent}"), prompt, meaning);
        let answered = tally.percent(&window, |_| lifted_at);
        let meaning = "before the cap is lifted";
        report.add(format!("answered_percent_at_{percent}"), answered, meaning);
        let p99_ms = tally.replies(&window, lifted_at).percentile_ms(99.0);
        report.add(format!("reply_p99_ms_at_{percent}"), p99_ms, "");
        tally.describe(&format!("at {percent}%"), &window, SLICE, report);
        moves += tally.moves_in(&window);
    }
    report.add(
        "moves_per_player",
        moves as f64 / f64::from(players),
        "under all the caps",
    );
    report.add(
        "router_late_ms",
        router_late_ms,
        "the most that the router itself held a packet up",
    );
    Ok(())
}

fn upset_a_fleet(
    options: &Options,
    plan: &Plan,
    players: u32,
    seed: u64,
    report: &mut Report,
) -> Result<()> {
    let size = Size {
        nodes: FLEET_NODES,
        most_nodes: FLEET_NODES,
        worlds: FLEET_WORLDS,
        most_players: players,
    };
    let mut site = Site::open(options, &size, plan.client, seed)?;
    let calm = site.begin(players)?;
    let cap = calm.packets_per_s * FLEET_ROOM;
    site.cap(Some(cap))?;
    site.watch(SQUEEZE);

    eprintln!("Leaving each node a third of {cap:.0} packets a second");
    site.cap(Some(cap / 3.0))?;
    let squeezed = site.watch(SQUEEZE)..clock::now();
    site.cap(Some(cap))?;
    let relieved = site.watch(length(options))..clock::now();

    eprintln!("Losing a machine");
    site.cut_power(FLEET_NODES - 1)?;
    let bereaved = site.watch(length(options))..clock::now();
    site.watch(LAST_CALLS);
    report.add_findings(&site.finish()?);

    report.heading("30 worlds on six nodes, with 20% to spare");
    report.add(
        "fleet_packets_per_s",
        calm.packets_per_s,
        "that the busiest node needs",
    );
    report.add("fleet_calm_reply_p99_ms", calm.reply_p99_ms, "");
    let tally = &site.tally;
    let meaning =
        "until each second's reply p99 is within twice that, after a third of the cap for 5 s";
    report.add(
        "recovery_s",
        tally.recovery_s(&relieved, calm.reply_p99_ms),
        meaning,
    );
    let meaning = "the same after a machine falls silent";
    report.add(
        "loss_recovery_s",
        tally.recovery_s(&bereaved, calm.reply_p99_ms),
        meaning,
    );
    let moves = tally.moves_in(&(squeezed.start..bereaved.end));
    report.add(
        "fleet_moves_per_player",
        moves as f64 / f64::from(players),
        "",
    );
    for (phase, window) in [
        ("squeezed", squeezed),
        ("relieved", relieved),
        ("one lost", bereaved),
    ] {
        tally.describe(phase, &window, SLICE, report);
    }
    Ok(())
}

/// The worlds have two voters left, and stand still until the rebooted one is back.
fn reboot_beside_a_loss(
    options: &Options,
    plan: &Plan,
    players: u32,
    seed: u64,
    report: &mut Report,
) -> Result<()> {
    let size = Size {
        nodes: 3,
        most_nodes: 3,
        worlds: FLEET_WORLDS,
        most_players: players,
    };
    let mut site = Site::open(options, &size, plan.client, seed)?;
    let calm = site.begin(players)?;
    let cap = Some(calm.packets_per_s * REBOOT_ROOM);
    site.cap(cap)?;

    eprintln!("Losing a machine, and rebooting another");
    site.cut_power(2)?;
    site.watch(BETWEEN_FAULTS);
    site.cut_power(1)?;
    site.venue.nodes()?.erase_mark(1)?;
    let down = site.watch(DOWNTIME)..clock::now();
    site.network.set(2, super::node_link(cap))?;
    site.venue.nodes()?.launch(1, &[])?;
    let back = site.watch(length(options))..clock::now();
    report.add_findings(&site.finish()?);

    report.heading("30 worlds on three nodes, of which one is lost and one is away for 6 s");
    let (tally, outage) = (&site.tally, down.start..back.end);
    let meaning = "that the busiest node needs";
    report.add("reboot_packets_per_s", calm.packets_per_s, meaning);
    let waits = tally.replies(&outage, Moment(i64::MAX));
    report.add("worst_gap_ms", waits.percentile_ms(100.0), "");
    let meaning =
        "from the node's start until each second's reply p99 is within twice the calm one";
    let recovery_s = tally.recovery_s(&back, calm.reply_p99_ms);
    report.add("recovery_s", recovery_s, meaning);
    for (phase, window) in [("down", down), ("back", back)] {
        tally.describe(phase, &window, SLICE, report);
    }
    Ok(())
}
