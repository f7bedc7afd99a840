//! From a game's notes to its figures: how prompt the world was, and how hard it was worked.

use std::time::Duration;

use reprise_client::Verdict;
use reprise_types::Moment;

use super::Size;
use super::action::Action;
use super::losses::Losses;
use super::model::Effect;
use super::notes::{Deed, Disconnection, Notes};
use super::stalls;
use super::watchers::Audience;
use crate::clock::{self, Window};
use crate::findings::Findings;
use crate::latency::Latencies;
use crate::meter::{Costs, RowCounts};
use crate::report::Report;

/// An answer that takes longer than this is a miss, though the model still needs it.
pub(super) const TIMEOUT: Duration = Duration::from_secs(5);

/// A game that is over, and has been checked.
pub(crate) struct History {
    pub(super) size: Size,
    pub(super) seed: u64,
    pub(super) notes: Notes,
    pub(super) effects: Vec<Effect>,
    pub(super) findings: Findings,
    pub(crate) losses: Losses,
    pub(super) entry: Duration,
    /// Between the clocks of the generator's processes.
    pub(super) clock_error: Duration,
}

/// How promptly some actions were answered.
#[derive(Default)]
pub(crate) struct Replies {
    /// From when each was due until its caller had the outcome.
    pub(crate) waits: Latencies,
    /// The part of that which passed before the load generator sent it.
    pub(crate) lags: Latencies,
    pub(crate) misses: u64,
}

impl Replies {
    pub(crate) fn of<'a>(deeds: impl IntoIterator<Item = &'a Deed>) -> Self {
        let mut replies = Self::default();
        for deed in deeds {
            let wait = deed.settled.since(deed.due);
            if deed.verdict.position().is_some() && wait <= TIMEOUT {
                replies.waits.record(wait);
            } else {
                replies.waits.record_miss();
                replies.misses += 1;
            }
            replies.lags.record(deed.sent.since(deed.due));
        }
        replies
    }

    pub(crate) fn sum(parts: &[Self]) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.waits.add(&part.waits);
            all.lags.add(&part.lags);
            all.misses += part.misses;
        }
        all
    }

    pub(crate) fn answers(&self) -> u64 {
        self.waits.count() - self.misses
    }
}

impl History {
    /// What every scenario's report begins with.
    pub(crate) fn blank_report(&self, title: String, badness: f64) -> Report {
        let mut report = Report::new(title, self.seed, self.findings.clone(), badness);
        report.add("players", self.size.players, "");
        report
    }

    /// The busy world's figures, for the actions that fell due in one stretch of the game.
    pub(crate) fn report(&self, title: String, costs: &Costs) -> Report {
        let window = &costs.window;
        let deeds = self.notes.deeds.iter();
        let deeds: Vec<_> = deeds.filter(|it| window.contains(&it.due)).collect();
        let effects = self.effects.iter().filter(|it| window.contains(&it.due));
        let audience = Audience::of(effects, &self.notes);
        let replies = Replies::of(deeds.iter().copied());
        let reply_ms = |percentile| replies.waits.percentile_ms(percentile);
        let watcher_ms = |percentile| audience.waits.percentile_ms(percentile);
        let per_s = replies.answers() as f64 / clock::seconds(window);

        let mut report = self.blank_report(title, reply_ms(99.0));
        report.add("actions_per_s", per_s, "answered");
        let misses = replies.misses + audience.misses;
        report.add(
            "misses",
            misses,
            "refused, or unanswered or unseen after 5 s",
        );
        report.add("watcher_misses", audience.misses, "of those, the unseen");
        let entry_s = self.entry.as_secs_f64();
        report.add("entry_s", entry_s, "until every player had their view");

        report.heading("Promptness, from when an action was due");
        report.add("reply_p50_ms", reply_ms(50.0), "until its caller knew");
        report.add("reply_p99_ms", reply_ms(99.0), "");
        report.add("reply_p999_ms", reply_ms(99.9), "");
        report.add("worst_gap_ms", reply_ms(100.0), "the longest of them");
        report.add("watcher_p50_ms", watcher_ms(50.0), "until a watcher saw it");
        report.add("watcher_p99_ms", watcher_ms(99.0), "");
        let stall = self.longest_stall(window).as_secs_f64() * 1000.0;
        report.add(
            "longest_stall_ms",
            stall,
            "between two replies from one node",
        );
        let lag = replies.lags.percentile_ms(99.0);
        report.add("generator_lag_p99_ms", lag, "until it was sent");
        let error = self.clock_error.as_secs_f64() * 1000.0;
        report.add("clock_error_ms", error, "between the generator's processes");
        let moves = self.reconnections(window);
        report.add("reconnections", moves, "players who lost their node");
        report.add("elections", costs.elections, "epochs that passed");

        costs.report(per_s, &mut report);
        let bytes = costs.bytes_per_s / f64::from(self.size.players);
        report.add("bytes_per_player_s", bytes, "received");
        let player_seconds = f64::from(self.size.players) * clock::seconds(window);
        costs.wire.report(player_seconds, &mut report);

        report.heading("The workload, and what its definition asks for");
        report.add("state_gb", self.size.gigabytes, "1, loaded before play");
        report_mix(&deeds, &mut report);
        let watchers = audience.deliveries() as f64 / deeds.len() as f64;
        report.add("watchers_mean", watchers, "at least 50");
        report.add("watchers_busiest", audience.busiest_place(), "at least 300");
        self.report_churn(window, &mut report);
        report_work(costs.rows, deeds.len(), &mut report);
        report.add("views_checked", self.notes.samples.len(), "");
        self.report_troubles(&mut report);
        report
    }

    /// How long watchers waited for the actions of a stretch.
    pub(crate) fn watcher_waits(&self, window: &Window) -> Latencies {
        self.watcher_waits_and_misses(window).0
    }

    /// The same, and how many updates never came.
    pub(crate) fn watcher_waits_and_misses(&self, window: &Window) -> (Latencies, u64) {
        let effects = self.effects.iter().filter(|it| window.contains(&it.due));
        let audience = Audience::of(effects, &self.notes);
        (audience.waits, audience.misses)
    }

    pub(crate) fn findings(&self) -> &Findings {
        &self.findings
    }

    pub(crate) fn add_findings(&mut self, wrongs: impl IntoIterator<Item = String>) {
        wrongs.into_iter().for_each(|it| self.findings.add(it));
    }

    /// The actions that fell due in a stretch of the game.
    pub(crate) fn deeds(&self, window: &Window) -> impl Iterator<Item = &Deed> + Clone {
        (self.notes.deeds.iter()).filter(|deed| deed.is_due_in(window))
    }

    pub(crate) fn reconnections(&self, window: &Window) -> usize {
        count_in(window, self.notes.disconnections.iter().map(|it| it.at))
    }

    /// Why calls were refused and nodes were lost, the warm-up included.
    pub(crate) fn troubles(&self) -> impl Iterator<Item = String> {
        let refusals = self.notes.deeds.iter().filter_map(|it| match &it.verdict {
            Verdict::Refused(error) => Some(format!("a call was refused: {error}")),
            Verdict::Unknown(error) => Some(format!("a call's outcome is unknown: {error}")),
            _ => None,
        });
        let loss = |it: &Disconnection| format!("a player lost their node: {}", it.reason);
        let wait = |it| format!("a player was told to wait: {it}");
        let waits = self.notes.waits.iter().map(wait);
        (refusals.chain(waits)).chain(self.notes.disconnections.iter().map(loss))
    }

    pub(crate) fn report_troubles(&self, report: &mut Report) {
        self.troubles().for_each(|it| report.trouble(it));
    }

    /// The longest gap between two replies from one node.
    pub(crate) fn longest_stall(&self, window: &Window) -> Duration {
        stalls::of_any_node(&self.notes.deeds, window)
    }

    fn report_churn(&self, window: &Window, report: &mut Report) {
        let player_seconds = f64::from(self.size.players) * clock::seconds(window);
        let turns = |is_leaving| {
            let turns = self.notes.turns.iter();
            let turns = turns.filter(|turn| turn.centre.is_none() == is_leaving);
            count_in(window, turns.map(|turn| turn.at)) as f64
        };
        report.add("view_change_every_s", player_seconds / turns(false), "5");
        let leaving = 100.0 * turns(true) / player_seconds;
        report.add("leaving_percent_s", leaving, "0.2, each replaced at once");
    }
}

fn count_in(window: &Window, times: impl Iterator<Item = Moment>) -> usize {
    times.filter(|at| window.contains(at)).count()
}

fn report_mix(deeds: &[&Deed], report: &mut Report) {
    use Action::{Accept, Cancel, Craft, Gather, Move, Offer, Say};

    let count = |is_counted: fn(&Deed) -> bool| deeds.iter().filter(|it| is_counted(it)).count();
    let percent = |is_counted| 100.0 * count(is_counted) as f64 / deeds.len() as f64;
    let gathers = percent(|it| matches!(it.action, Gather { .. }));
    let trades = percent(|it| matches!(it.action, Offer { .. } | Accept { .. } | Cancel { .. }));
    let lost = percent(|it| it.denial() == Some("the vein is empty"));

    let moves = percent(|it| matches!(it.action, Move(_)));
    report.add("move_percent", moves, "70");
    report.add("gather_percent", gathers, "12");
    report.add("craft_percent", percent(|it| it.action == Craft), "8");
    report.add("trade_percent", trades, "8");
    report.add("chat_percent", percent(|it| it.action == Say), "2");
    report.add("gathers_lost_percent", 100.0 * lost / gathers, "at least 5");
    let denied = percent(|it| it.denial().is_some());
    report.add("denied_percent", denied, "a rule of the game said no");
}

/// The nodes count the rows. Those that are too old to do so leave these figures empty.
fn report_work(rows: Option<RowCounts>, actions: usize, report: &mut Report) {
    let read = rows.map(|rows| rows.read_by_calls / actions as f64);
    report.add("rows_read_mean", read, "at least 5");
    let written = rows.map(|rows| rows.written_by_calls / actions as f64);
    report.add("rows_written_mean", written, "at least 2");
    let share = rows.map(|it| it.written_by_timers / (it.written_by_timers + it.written_by_calls));
    report.add(
        "timer_writes_percent",
        share.map(|it| 100.0 * it),
        "about 20",
    );
}
