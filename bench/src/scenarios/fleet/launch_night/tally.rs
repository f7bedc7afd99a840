//! What was measured in a night, in a form in which the parts of worlds, matches and generators add up.

use std::collections::BTreeMap;

use reprise_types::Moment;
use serde::{Deserialize, Serialize};

use super::timetable::Timetable;
use crate::clock;
use crate::findings::Findings;
use crate::lanternfall::History;
use crate::latency::Latencies;
use crate::report::Report;

/// Each figure is under its key in the report, and each distribution under the start of its keys.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally {
    sums: BTreeMap<String, f64>,
    peaks: BTreeMap<String, f64>,
    waits: BTreeMap<String, Latencies>,
    troubles: BTreeMap<String, u64>,
    pub(super) findings: Findings,
}

/// The report's headings, and each one's keys with their meanings.
const LAYOUT: [(&str, &[(&str, &str)]); 4] = [
    (
        "The night",
        &[
            ("generators", ""),
            ("players", "at once"),
            ("worlds", "that last"),
            (
                "players_kept_out",
                "of worlds that had not filled 30 s after their last arrival; each is a miss",
            ),
            (
                "misses",
                "calls refused or unanswered after 5 s, and matches and crossings missed",
            ),
            (
                "unchecked",
                "checks that could not be made; each counts as a wrong answer",
            ),
            ("lost", "with crossings that were not seen to arrive"),
            ("duplicated", ""),
            (
                "operator_commands",
                "none is given, so the lack of one shows as misses",
            ),
        ],
    ),
    (
        "When calm",
        &[
            ("actions_per_s", "answered"),
            ("server_cores", "all nodes together"),
            (
                "quarter_load_cores",
                "with the players at a quarter of their pace",
            ),
            ("server_memory_gb", ""),
            ("reply_p50_ms", "of all worlds together"),
            ("reply_p99_ms", ""),
            ("worst_world_reply_p99_ms", "of the worlds that last"),
            ("watcher_p99_ms", ""),
            ("generator_lag_p99_ms", ""),
            ("generator_cores", ""),
        ],
    ),
    (
        "The rollout and the faults",
        &[
            ("rollout_s", ""),
            ("rollout_reply_p99_ms", ""),
            ("moves_before_faults", ""),
            ("most_nodes_down", "as the directory saw it"),
            ("fault_reply_p99_ms", ""),
            ("worst_gap_ms", "that any player waited"),
            ("moves", "during the faults"),
            ("most_moves_of_a_world", ""),
        ],
    ),
    (
        "Matches and crossings",
        &[
            ("matches", ""),
            ("matches_missed", ""),
            (
                "matches_restored",
                "to be checked, since they could not be read in time",
            ),
            ("match_creation_p50_ms", "when calm"),
            ("match_entry_p50_ms", "until all its players are in"),
            ("match_entry_p99_ms", ""),
            ("fault_match_entry_p99_ms", ""),
            ("crossings", ""),
            ("crossings_missed", ""),
            (
                "crossing_p99_ms",
                "when calm, until the other world shows the player their gold",
            ),
            ("fault_crossing_p99_ms", ""),
        ],
    ),
];

/// The night is shown in this many steps too.
const STEPS: u32 = 30;

impl Tally {
    pub(super) fn add(&mut self, key: &str, amount: f64) {
        *self.sums.entry(key.to_owned()).or_default() += amount;
    }

    pub(super) fn raise(&mut self, key: &str, value: f64) {
        let peak = self.peaks.entry(key.to_owned()).or_default();
        *peak = peak.max(value);
    }

    pub(super) fn waits(&mut self, key: &str) -> &mut Latencies {
        self.waits.entry(key.to_owned()).or_default()
    }

    /// Records how long something took, if it was due in the calm or during the faults.
    pub(super) fn time(&mut self, key: &str, due: Moment, done: Option<Moment>, times: &Timetable) {
        for (window, key) in [(&times.calm, key), (&times.faults, &format!("fault_{key}"))] {
            match done {
                _ if !window.contains(&due) => {}
                Some(done) => self.waits(key).record(done.since(due)),
                None => self.waits(key).record_miss(),
            }
        }
    }

    pub(super) fn trouble(&mut self, what: String) {
        *self.troubles.entry(what).or_default() += 1;
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.sums.iter().for_each(|(key, it)| self.add(key, *it));
        other
            .peaks
            .iter()
            .for_each(|(key, it)| self.raise(key, *it));
        other
            .waits
            .iter()
            .for_each(|(key, it)| self.waits(key).add(it));
        for (what, count) in other.troubles {
            *self.troubles.entry(what).or_default() += count;
        }
        self.findings.merge(&other.findings);
    }

    /// Of one world or match.
    pub(super) fn of(history: &History, times: &Timetable) -> Self {
        let mut tally = Self::default();
        tally.findings.merge(history.findings());
        // The findings keep only their first few examples, which may all be of worlds that could not be read.
        for example in &history.findings().examples {
            tally.trouble(format!("the model differs: {example}"));
        }
        history.troubles().for_each(|it| tally.trouble(it));
        tally.add("lost", history.losses.lost as f64);
        tally.add("duplicated", history.losses.duplicated as f64);

        let calm = history.replies(&times.calm);
        tally.add(
            "actions_per_s",
            calm.answers() as f64 / clock::seconds(&times.calm),
        );
        *tally.waits("reply") = calm.waits;
        *tally.waits("generator_lag") = calm.lags;
        *tally.waits("watcher") = history.watcher_waits(&times.calm);
        *tally.waits("rollout_reply") = history.replies(&times.rollout).waits;
        *tally.waits("fault_reply") = history.replies(&times.faults).waits;

        let night = times.calm.start..times.faults.end;
        tally.add("misses", history.replies(&night).misses as f64);
        let step = night.end.since(night.start) / STEPS;
        let mut steps = BTreeMap::<u32, (f64, f64)>::new();
        for deed in history.deeds(&night) {
            let (due, wait) = deed.wait();
            let (longest_ms, slow) = steps
                .entry(due.since(night.start).div_duration_f64(step) as u32)
                .or_default();
            *longest_ms = longest_ms.max(wait.as_secs_f64() * 1000.0);
            *slow += f64::from(wait.as_millis() >= 50);
        }
        for (number, (longest_ms, slow)) in steps {
            tally.raise("worst_gap_ms", longest_ms);
            tally.raise(&format!("from_s {number}"), (step * number).as_secs_f64());
            tally.raise(&format!("longest_ms {number}"), longest_ms.round());
            tally.add(&format!("over_50_ms {number}"), slow);
        }
        tally
    }

    pub(super) fn figure(&self, key: &str) -> Option<f64> {
        let percentile = |suffix, percentile| {
            Some(
                self.waits
                    .get(key.strip_suffix(suffix)?)?
                    .percentile_ms(percentile),
            )
        };
        (self.sums.get(key).or(self.peaks.get(key)).copied())
            .or_else(|| percentile("_p50_ms", 50.0))
            .or_else(|| percentile("_p99_ms", 99.0))
    }

    pub(super) fn report(&self, title: String, seed: u64) -> Report {
        let badness = self.figure("worst_world_reply_p99_ms").unwrap_or(0.0);
        let mut report = Report::new(title, seed, self.findings.clone(), badness);
        for (heading, figures) in LAYOUT {
            report.heading(heading);
            figures
                .iter()
                .for_each(|&(key, meaning)| report.add(key, self.figure(key), meaning));
        }
        for number in 0..STEPS {
            let cell = |key| (key, self.figure(&format!("{key} {number}")).into());
            report.add_row(
                "waits",
                ["from_s", "longest_ms", "over_50_ms"].map(cell).into(),
            );
        }
        for (what, &count) in &self.troubles {
            report.add_troubles(what.clone(), count);
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_percentile_of_saved_parts_is_that_of_all_their_waits() {
        let mut all = Tally::default();
        for (count, millis) in [(995, 1), (5, 900)] {
            let mut part = Tally::default();
            (0..count).for_each(|_| part.waits("reply").record(Duration::from_millis(millis)));
            part.add("misses", 2.0);
            part.raise("worst_gap_ms", millis as f64);
            part.findings.add("a wrong answer".into());
            all.merge(serde_json::from_slice(&serde_json::to_vec(&part).unwrap()).unwrap());
        }

        let figures = ["reply_p99_ms", "misses", "worst_gap_ms"].map(|it| all.figure(it).unwrap());
        assert_eq!((figures, all.findings.count), ([1.0, 4.0, 900.0], 2));
    }
}
