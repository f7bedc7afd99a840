//! A fleet at three quarters of its capacity, to which players come until there are twice as many as fit.
//!
//! Its capacity is a cap on each node's packets, so that the same players fit on any machine. The nodes are then
//! tripled, and last they all restart.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use reprise_types::Moment;

use super::{Site, Size};
use crate::Options;
use crate::clock::{self, Window};
use crate::report::Report;
use crate::scenarios::other_clients::Language;

/// How many fit.
const PLAYERS: u32 = 1600;
const ARRIVAL_SECONDS: u64 = 60;
const NODES: usize = 3;
const GROWTH: usize = 3;
const WORLDS: u32 = 30;
/// How long the players have to get in, once there is room, and to get back in.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(240);
const REENTRY_TIMEOUT: Duration = Duration::from_secs(30);
/// A call that takes longer is a miss.
const MISS: Duration = Duration::from_secs(5);
/// The waits of this long after a zone's loss are its own.
const ZONE_LOSS: Duration = Duration::from_secs(5);
const SLICE: Duration = Duration::from_secs(5);

#[derive(Args)]
pub(crate) struct Plan {
    /// Begins half full, and loses a zone while newcomers are being refused
    #[arg(long)]
    lose_zone: bool,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        let fit = options.players.unwrap_or(PLAYERS);
        let (first, all) = (if self.lose_zone { fit / 2 } else { fit * 3 / 4 }, fit * 2);
        let size = Size {
            nodes: NODES,
            most_nodes: NODES * GROWTH,
            worlds: WORLDS,
            most_players: all,
        };
        let mut site = Site::open(options, &size, Language::Rust, seed)?;
        let calm = site.begin(first)?;
        let cap = calm.packets_per_s * f64::from(fit) / f64::from(first);
        site.cap(Some(cap))?;

        let arrival = Duration::from_secs(options.seconds.unwrap_or(ARRIVAL_SECONDS));
        eprintln!("{} more players are arriving", all - first);
        site.invite(all - first, arrival)?;
        let start = site.watch(arrival);
        let lost = self.lose_zone.then(|| lose_zone(&mut site)).transpose()?;
        let surge = start..clock::now();

        eprintln!("Adding {} nodes", NODES * (GROWTH - 1));
        let nodes = site.venue.local.as_mut().expect("its nodes are its own");
        nodes.grow(&site.network, NODES * (GROWTH - 1))?;
        let players = site.players();
        let all_entered_s = site.watch_until(ENTRY_TIMEOUT, |it| it.entries.len() >= players);
        let growth = surge.end..clock::now();
        site.watch(MISS);

        let (inside, restarted_at) = (site.tally.entries.len(), clock::now());
        restart(&mut site)?;
        let reentry_s = site.watch_until(REENTRY_TIMEOUT, |it| {
            it.returned_since(restarted_at) >= inside
        });
        let restart = restarted_at..clock::now();

        let title = format!(
            "surge: {all} players with signed tokens, of whom {fit} fit, 30 ms away over TLS"
        );
        let mut report = Report::new(title, seed, site.finish()?, 0.0);
        report.add("packets_per_s", cap, "that each node may send, and receive");
        report.add("calm_reply_p99_ms", calm.reply_p99_ms, "");
        report_those_inside(&site, &(start..growth.end), lost, &mut report);
        let admitted = site.tally.entries.iter().filter(|it| it.end < surge.end);
        report.add("admitted", admitted.count(), "before nodes were added");
        report.add("all_entered_s", all_entered_s, "after the nodes were ready");
        report.add(
            "reentry_s",
            reentry_s,
            "until all were back, after every node had restarted",
        );
        for (phase, window) in [("surge", surge), ("growth", growth), ("restart", restart)] {
            site.tally.describe(phase, &window, SLICE, &mut report);
        }
        Ok(report)
    }
}

/// Returns the stretch whose waits are put down to it.
fn lose_zone(site: &mut Site) -> Result<Window> {
    eprintln!("Losing a zone");
    let start = clock::now();
    site.cut_power(NODES - 1)?;
    site.watch(ZONE_LOSS * 3);
    Ok(start - Duration::from_secs(1)..start + ZONE_LOSS)
}

fn restart(site: &mut Site) -> Result<()> {
    eprintln!("Restarting every node");
    let nodes = site.venue.nodes()?;
    let running = Vec::from_iter((0..nodes.urls.len()).filter(|&it| nodes.pid(it).is_ok()));
    running.iter().try_for_each(|&it| nodes.kill(it))?;
    running.iter().try_for_each(|&it| nodes.launch(it, &[]))
}

fn report_those_inside(site: &Site, window: &Window, lost: Option<Window>, report: &mut Report) {
    let (tally, never) = (&site.tally, Moment(i64::MAX));
    let lost = lost.unwrap_or(window.end..window.end);
    let mut replies = tally.replies(&(window.start..lost.start), never);
    replies.add(&tally.replies(&(lost.end..window.end), never));
    let p99_ms = replies.percentile_ms(99.0);
    report.add("inside_reply_p99_ms", p99_ms, "outside a zone's loss");
    report.set_badness(p99_ms);

    let calls = tally.calls.iter().filter(|it| window.contains(&it.due));
    let misses = calls.filter(|it| it.answered_at.is_none_or(|at| at > it.due + MISS));
    report.add(
        "inside_misses",
        misses.count(),
        "refused, or unanswered after 5 s",
    );
    let absences = tally
        .absences
        .iter()
        .filter(|it| window.contains(&it.1.start));
    let long = absences.filter(|it| it.1.end > it.1.start + MISS);
    report.add(
        "inside_disconnected",
        long.count(),
        "times that one had no node for 5 s",
    );
}
