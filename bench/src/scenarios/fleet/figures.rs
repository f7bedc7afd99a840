//! The fleet's figures: the worst of its worlds, and a few of them one by one.

use std::time::Duration;

use reprise_harness::Usage;

use super::idle::IdleCosts;
use super::loss::Loss;
use super::realm::Realm;
use crate::clock::{self, Window};
use crate::findings::Findings;
use crate::lanternfall::{History, Replies};
use crate::latency::Latencies;
use crate::report::Report;
use crate::swarm::WireUsage;

/// How many of the busiest worlds get a row, and how many of the slowest.
const WORLDS_SHOWN: usize = 5;
/// A failover is over by then, and no repair has begun.
const FAILOVER: Duration = Duration::from_secs(5);
const EMPTY_NODE_BYTES: f64 = 60e6;

pub(super) struct Record<'a> {
    /// Those with players, the busiest first.
    pub(super) worlds: Vec<(&'a Realm, &'a History)>,
    pub(super) idle_worlds: usize,
    pub(super) idle_costs: Option<IdleCosts>,
    /// The stretch before the loss, and what the nodes had used at its two ends.
    pub(super) healthy: Window,
    pub(super) usage: (Usage, Usage),
    pub(super) wire: WireUsage,
    pub(super) loss: Option<Loss>,
    pub(super) most_moves: usize,
    /// The rows and indexes of all copies, before the loss.
    pub(super) row_bytes: f64,
    pub(super) nodes: usize,
}

impl Record<'_> {
    pub(super) fn report(&self, title: String, seed: u64) -> Report {
        let replies: Vec<_> = (self.histories().map(|it| it.replies(&self.healthy))).collect();
        let worst = replies.iter().map(p99_ms).fold(0.0, f64::max);

        let mut report = Report::new(title, seed, Findings::default(), worst);
        for history in self.histories() {
            report.add_findings(history.findings());
            history.report_troubles(&mut report);
        }
        report.add("worlds", self.worlds.len() + self.idle_worlds, "");
        report.add(
            "players",
            self.worlds.iter().map(|it| it.0.players).sum::<u32>(),
            "",
        );

        report.heading("Before the loss");
        report.add(
            "worst_world_reply_p99_ms",
            worst,
            "from when an action was due",
        );
        self.report_play(&Replies::sum(&replies), &mut report);
        self.report_idleness(&mut report);
        self.report_loss(&mut report);
        self.report_worlds(&replies, &mut report);
        report
    }

    fn histories(&self) -> impl Iterator<Item = &History> {
        self.worlds.iter().map(|(_, history)| *history)
    }

    fn report_play(&self, all: &Replies, report: &mut Report) {
        let seconds = clock::seconds(&self.healthy);
        report.add(
            "reply_p50_ms",
            all.waits.percentile_ms(50.0),
            "of all worlds together",
        );
        report.add("reply_p99_ms", p99_ms(all), "");
        let mut watchers = Latencies::default();
        for history in self.histories() {
            watchers.add(&history.watcher_waits(&self.healthy));
        }
        report.add("watcher_p99_ms", watchers.percentile_ms(99.0), "");
        report.add("actions_per_s", all.answers() as f64 / seconds, "answered");
        report.add("misses", all.misses, "refused, or unanswered after 5 s");
        report.add(
            "generator_lag_p99_ms",
            all.lags.percentile_ms(99.0),
            "until it was sent",
        );

        let players: u32 = self.worlds.iter().map(|it| it.0.players).sum();
        self.wire.report(f64::from(players) * seconds, report);

        let (start, end) = self.usage;
        let cores = end.cpu.saturating_sub(start.cpu).as_secs_f64() / seconds;
        report.add("server_cores", cores, "all nodes together");
        let gigabytes = end.resident_bytes as f64 / 1e9;
        report.add("server_memory_gb", gigabytes, "all nodes together");
        let beyond_nodes = end.resident_bytes as f64 - EMPTY_NODE_BYTES * self.nodes as f64;
        report.add(
            "memory_over_rows",
            beyond_nodes / self.row_bytes,
            "less 60 MB a node",
        );
    }

    fn report_idleness(&self, report: &mut Report) {
        let (copy, fleet) = self
            .idle_costs
            .as_ref()
            .map(|it| (it.copy, it.fleet))
            .unzip();
        report.heading("Idle");
        let meaning = "what adding the idle worlds added";
        report.add("idle_mb_per_copy", copy.map(|it| it.megabytes), meaning);
        report.add(
            "idle_core_percent_per_copy",
            copy.map(|it| it.core_percent),
            "",
        );
        let meaning = "all nodes together, with no world in use";
        report.add("idle_fleet_mb", fleet.map(|it| it.megabytes), meaning);
        report.add(
            "idle_fleet_core_percent",
            fleet.map(|it| it.core_percent),
            "",
        );
    }

    fn report_loss(&self, report: &mut Report) {
        let loss = self.loss.as_ref();
        let replies = |window: &Window| {
            let outages = self.histories().map(|it| it.outage(window, window.start));
            Replies::sum(&Vec::from_iter(outages.map(|it| it.replies)))
        };
        let waiting = loss.map(|it| replies(&it.window));
        let failover = loss.map(|it| replies(&(it.window.start..it.window.start + FAILOVER)));
        let players_ms = waiting.as_ref().map(|it| it.waits.percentile_ms(100.0));
        let idle_ms = loss.and_then(|it| it.idle_gap).map(millis);

        report.heading("The loss of a node");
        report.add("copies_lost", loss.map(|it| it.copies), "");
        let gap = players_ms.map(|players| players.max(idle_ms.unwrap_or(0.0)));
        report.add("node_loss_gap_ms", gap, "the longer of the next two");
        report.add(
            "player_gap_ms",
            players_ms,
            "that any player waited, until the repair ended",
        );
        let failover_ms = failover.map(|it| it.waits.percentile_ms(100.0));
        report.add("failover_gap_ms", failover_ms, "the same in the first 5 s");
        report.add(
            "idle_gap_ms",
            idle_ms,
            "until each of its idle worlds had answered",
        );
        let repair = loss.map(|it| clock::seconds(&it.window));
        report.add(
            "repair_s",
            repair,
            "until every world had three copies again",
        );
        report.add(
            "repair_reply_p99_ms",
            waiting.as_ref().map(p99_ms),
            "meanwhile",
        );
        report.add("most_moves_of_a_world", self.most_moves, "meanwhile");
        report.add("repair_misses", waiting.map(|it| it.misses), "");
    }

    fn report_worlds(&self, replies: &[Replies], report: &mut Report) {
        let mut rows: Vec<_> = self.worlds.iter().zip(replies).collect();
        let rest = rows.len().min(WORLDS_SHOWN)..;
        rows[rest].sort_by(|left, right| p99_ms(right.1).total_cmp(&p99_ms(left.1)));
        for ((realm, _), replies) in rows.into_iter().take(2 * WORLDS_SHOWN) {
            let row = vec![
                ("world", realm.name.as_str().into()),
                ("players", realm.players.into()),
                ("reply_p50_ms", replies.waits.percentile_ms(50.0).into()),
                ("reply_p99_ms", p99_ms(replies).into()),
            ];
            report.add_row("busiest_and_slowest", row);
        }
    }
}

fn p99_ms(replies: &Replies) -> f64 {
    replies.waits.percentile_ms(99.0)
}

fn millis(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}
