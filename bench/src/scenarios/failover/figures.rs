//! The failover scenario's figures: for all the faults together, and for each kind.

use std::time::Duration;

use super::faults::Fault;
use super::{Target, Trial};
use crate::clock::Window;
use crate::lanternfall::{History, Outage, Stages};
use crate::latency::Latencies;
use crate::report::Report;

/// By this long after a fault, players have moved, and what is left is life without the node.
const MOVING: Duration = Duration::from_secs(1);

type Judged<'a> = (&'a Trial, Outage);

pub(super) fn report(
    title: String,
    history: &History,
    healthy: &Window,
    elections: Option<u64>,
    trials: &[Trial],
) -> Report {
    let mut judged: Vec<Judged> = trials
        .iter()
        .map(|it| (it, history.outage(&it.window, it.struck_by)))
        .collect();
    // An action that is still waiting when the next fault strikes counts against that one.
    for (trial, outage) in judged.iter_mut().rev().skip(1) {
        outage.replies = history.replies_settled(&trial.window);
    }
    let all: Vec<_> = judged.iter().map(|(_, outage)| outage).collect();

    let mut report = history.blank_report(title, worst_gap_ms(&all));
    report.add("faults", trials.len(), "");
    report.add("worst_gap_ms", worst_gap_ms(&all), "that any player waited");
    let meaning = "from a fault, in the worst of them";
    report.add("views_current_p99_ms", views_p99_ms(&all), meaning);
    report.add("lost", history.losses.lost, "actions that were answered");
    report.add("duplicated", history.losses.duplicated, "");
    report.add("misses", misses(&all), "refused, or unanswered after 5 s");
    let resumed: usize = all.iter().map(|it| it.resumed).sum();
    report.add(
        "views_resumed",
        resumed,
        "on another node, from their position",
    );
    let reloaded: usize = all.iter().map(|it| it.reloaded).sum();
    report.add("views_reloaded", reloaded, "");
    report.add("needless_elections", elections, "before any fault");

    report_planned(&judged, &mut report);
    report_life_without_a_replica(history, healthy, trials, &mut report);
    report_each(&judged, &mut report);
    report_stages(history, trials, &mut report);
    history.report_troubles(&mut report);
    report
}

/// `gaps` are between two updates to one of them.
pub(super) fn report_spectators(gaps: &[Window], trials: &[Trial], report: &mut Report) {
    let longest_ms = |trials: &[Trial]| {
        let is_in_one = |gap: &&Window| trials.iter().any(|it| it.window.contains(&gap.end));
        let lengths = gaps
            .iter()
            .filter(is_in_one)
            .map(|it| it.end.since(it.start));
        millis(lengths.max().unwrap_or_default())
    };
    report.heading("The longest gap between updates, for players who only watch");
    report.add("watcher_gap_ms", longest_ms(trials), "");
    for same in trials.chunk_by(|left, right| kind(left) == kind(right)) {
        report.add(
            format!("{}_watcher_ms", kind(&same[0])),
            longest_ms(same),
            "",
        );
    }
}

fn report_planned(judged: &[Judged], report: &mut Report) {
    let planned = judged.iter().filter(|(trial, _)| trial.fault.is_planned());
    let planned: Vec<_> = planned.map(|(_, outage)| outage).collect();
    let stall = planned.iter().map(|it| it.longest_stall).max();

    report.heading("Planned hand-overs: `reprise failover`, and SIGTERM");
    let meaning = "the longest that a node answered no one";
    report.add("hand_over_ms", stall.map(millis), meaning);
    report.add("hand_over_failed_calls", misses(&planned), "");
}

fn report_life_without_a_replica(
    history: &History,
    healthy: &Window,
    trials: &[Trial],
    report: &mut Report,
) {
    let p99_during = |fault| {
        let mut waits = Latencies::default();
        for trial in (trials.iter()).filter(|it| (it.target, it.fault) == (Target::Replica, fault))
        {
            let window = trial.struck_by + MOVING..trial.undone_at;
            waits.add(&history.replies(&window).waits);
        }
        (waits.count() > 0).then(|| waits.percentile_ms(99.0))
    };

    report.heading("Reply p99, once players have moved");
    let healthy = history.replies(healthy).waits.percentile_ms(99.0);
    report.add("healthy_p99_ms", healthy, "before any fault");
    report.add("dead_replica_p99_ms", p99_during(Fault::Kill), "");
    let meaning = "its disk stalled";
    report.add("slow_replica_p99_ms", p99_during(Fault::Stall), meaning);
}

fn report_each(judged: &[Judged], report: &mut Report) {
    let kinds = judged.chunk_by(|(left, _), (right, _)| kind(left) == kind(right));
    let kinds: Vec<(String, Vec<&Outage>)> = kinds
        .map(|same| (kind(same[0].0), same.iter().map(|(_, it)| it).collect()))
        .collect();

    report.heading("The worst gap, by fault");
    for (kind, outages) in &kinds {
        report.add(format!("{kind}_gap_ms"), worst_gap_ms(outages), "");
    }
    report.heading("The longest stall, by fault");
    for (kind, outages) in &kinds {
        let stall = outages.iter().map(|it| it.longest_stall).max();
        report.add(format!("{kind}_stall_ms"), stall.map(millis), "");
    }
    report.heading("Until 99% of views were current, by fault");
    for (kind, outages) in &kinds {
        report.add(format!("{kind}_views_ms"), views_p99_ms(outages), "");
    }
}

fn report_stages(history: &History, trials: &[Trial], report: &mut Report) {
    report.heading("The longest wait in ms, by fault: leaving + connecting + resuming + answering");
    for same in trials.chunk_by(|left, right| kind(left) == kind(right)) {
        let waits = same
            .iter()
            .filter_map(|it| history.longest_wait(&it.window));
        if let Some(it) = waits.max_by_key(Stages::wait) {
            let parts = [it.leaving, it.connecting, it.resuming, it.answering];
            let parts = parts.map(|part| part.as_millis().to_string()).join(" + ");
            let text = format!("{parts}, from {} after it", it.due.as_millis());
            report.add(format!("{}_stages", kind(&same[0])), text, "");
        }
    }
}

fn kind(trial: &Trial) -> String {
    format!("{}_{}", trial.target.name(), trial.fault.name())
}

fn worst_gap_ms(outages: &[&Outage]) -> f64 {
    let gaps = outages
        .iter()
        .map(|it| it.replies.waits.percentile_ms(100.0));
    gaps.fold(0.0, f64::max)
}

fn views_p99_ms(outages: &[&Outage]) -> f64 {
    let waits = outages.iter().map(|it| it.views.percentile_ms(99.0));
    waits.fold(0.0, f64::max)
}

fn misses(outages: &[&Outage]) -> u64 {
    outages.iter().map(|it| it.replies.misses).sum()
}

fn millis(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}
