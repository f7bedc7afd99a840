//! Trying one size after another, to find the largest that holds.

use anyhow::Result;

use crate::findings::Findings;
use crate::report::{Report, Row};

/// How often a size is tried, while the host steals too much for it to count.
const ATTEMPTS: usize = 3;
/// The share of the actions on the timetable that must be answered. Chance accounts for the rest.
const LEAST_RATE: f64 = 0.98;

/// What a scenario asks of each size.
pub(super) struct Criteria {
    /// The key of the figure that grows.
    pub(super) size: &'static str,
    /// The most that each figure may be.
    pub(super) ceilings: &'static [(&'static str, f64)],
    /// What is shown of every size.
    pub(super) columns: &'static [&'static str],
}

/// The sizes to try.
pub(super) struct Sizes {
    pub(super) first: u32,
    /// With none, only the first is tried.
    pub(super) step: Option<u32>,
    /// Goes on past a size that is too slow, until one collapses.
    pub(super) until_collapse: bool,
}

/// One run of one size.
pub(super) struct Trial {
    pub(super) title: String,
    pub(super) size: u32,
    /// The least that each figure may be at this size.
    pub(super) floors: Vec<(&'static str, f64)>,
    /// The figures, or how it collapsed.
    pub(super) outcome: Result<Report>,
}

/// The floor for a size whose players act so many times a second between them.
pub(super) fn offered(actions_per_s: f64) -> (&'static str, f64) {
    ("actions_per_s", (LEAST_RATE * actions_per_s).floor())
}

impl Criteria {
    pub(super) fn search(
        &self,
        sizes: &Sizes,
        seed: u64,
        mut run: impl FnMut(u32) -> Result<Trial>,
    ) -> Result<Report> {
        let (mut trials, mut size) = (Vec::<Trial>::new(), sizes.first);
        let stopped_by = loop {
            let trial = run(size)?;
            eprintln!("{size} {}: {}", self.size, self.verdict(&trial));

            let goes_on = self.holds(&trial) || sizes.until_collapse && trial.outcome.is_ok();
            let counts = trial.counts();
            trials.push(trial);
            let attempts = trials.iter().filter(|it| it.size == size).count();
            match (sizes.step, counts, goes_on) {
                (None, _, _) => break "--players",
                (_, false, _) if attempts == ATTEMPTS => break "stolen time",
                (_, false, _) => {}
                (Some(step), true, true) => size += step,
                (_, true, false) => break "the limits",
            }
        };

        let mut report = self.summarise(trials, seed);
        report.add("stopped_by", stopped_by, "why no larger size was tried");
        Ok(report)
    }

    /// The figures of the largest size that held, or else of the smallest, with a row for every size.
    fn summarise(&self, mut trials: Vec<Trial>, seed: u64) -> Report {
        let rows: Vec<_> = trials.iter().map(|it| self.row(it)).collect();
        let largest = trials.iter().rposition(|it| self.holds(it));
        let size = largest.map_or(0, |place| trials[place].size);

        let shown = trials.remove(largest.unwrap_or(0));
        let mut report = shown.outcome.unwrap_or_else(|_| {
            let mut blank = Report::new(shown.title, seed, Findings::default(), 0.0);
            blank.add(self.size, 0, "");
            blank
        });
        for other in trials.iter().flat_map(|trial| &trial.outcome) {
            report.add_findings(other.findings());
        }
        report.set(self.size, size);
        report.set_badness(-f64::from(size));
        report.heading("The search");
        (rows.into_iter()).for_each(|row| report.add_row("sizes", row));
        report
    }

    fn broken_limits(&self, trial: &Trial) -> Vec<String> {
        let is_over = |(key, most): &&(&str, f64)| trial.figure(key).is_none_or(|it| it > *most);
        let is_under = |(key, least): &&(&str, f64)| trial.figure(key).is_none_or(|it| it < *least);
        let over = self.ceilings.iter().filter(is_over);
        let under = trial.floors.iter().filter(is_under);
        (over.map(|(key, most)| format!("{key} > {most}")))
            .chain(under.map(|(key, least)| format!("{key} < {least}")))
            .collect()
    }

    fn holds(&self, trial: &Trial) -> bool {
        trial.counts() && self.broken_limits(trial).is_empty()
    }

    pub(super) fn verdict(&self, trial: &Trial) -> String {
        match &trial.outcome {
            Err(error) => format!("collapsed: {error:#}"),
            Ok(_) if !trial.counts() => "does not count: time was stolen".to_owned(),
            Ok(_) if self.holds(trial) => "holds".to_owned(),
            Ok(_) => self.broken_limits(trial).join(", "),
        }
    }

    fn row(&self, trial: &Trial) -> Row {
        let mut row = vec![(self.size, trial.size.into())];
        row.extend((self.columns.iter()).map(|&key| (key, trial.figure(key).into())));
        row.push(("verdict", self.verdict(trial).into()));
        row
    }
}

impl Trial {
    fn figure(&self, key: &str) -> Option<f64> {
        self.outcome.as_ref().ok()?.get(key)
    }

    /// A collapse is not measured, and always counts.
    fn counts(&self) -> bool {
        self.outcome.as_ref().map_or(true, Report::counts)
    }
}
