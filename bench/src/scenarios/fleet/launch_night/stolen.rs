//! The processor time that hosts stole from the machines of a night. Each generator saves its own, and the nodes'
//! is in what `bench/launch-night/sample.py` wrote.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::meter;
use crate::report::Report;

#[derive(Deserialize)]
struct Sample {
    time: f64,
    /// The seconds that have gone to each use.
    processors: BTreeMap<String, f64>,
}

impl Sample {
    fn seconds(&self, is_counted: impl Fn(&str) -> bool) -> f64 {
        let counted = self.processors.iter().filter(|it| is_counted(it.0));
        counted.map(|it| it.1).sum()
    }
}

/// The percentage that one machine lost in a period, which is in seconds since 1970.
fn percent_in(samples: &str, period: &Range<f64>) -> Result<f64> {
    let samples = samples.lines().map(serde_json::from_str::<Sample>);
    let mut samples = samples.collect::<Result<Vec<_>, _>>()?;
    samples.retain(|it| period.contains(&it.time));
    let (mut stolen, mut all) = (0.0, 0.0);
    for pair in samples.windows(2) {
        let passed = pair[1].seconds(|_| true) - pair[0].seconds(|_| true);
        // A reboot begins the counts again.
        if passed > 0.0 {
            stolen += pair[1].seconds(|it| it == "stolen") - pair[0].seconds(|it| it == "stolen");
            all += passed;
        }
    }
    let percent = (all > 0.0).then(|| 100.0 * stolen / all);
    percent.context("it has no samples of this night")
}

/// Adds each node's figure, and the worst of any machine. A night counts only if its nodes are known to have kept their time.
pub(super) fn report(
    generators_percent: f64,
    nodes: &[&Path],
    period: &Range<f64>,
    report: &mut Report,
) -> Result<()> {
    let mut worst = generators_percent;
    for file in nodes {
        let read = || percent_in(&std::fs::read_to_string(file)?, period);
        let percent = read().with_context(|| file.display().to_string())?;
        let name = file.file_stem().unwrap_or_default().to_string_lossy();
        let row = [("node", name.into()), ("stolen_percent", percent.into())];
        report.add_row("nodes", row.into());
        worst = worst.max(percent);
    }
    report.heading("The worst machine");
    meter::report_stolen(worst, report);
    if nodes.is_empty() {
        report.set("counts", false);
        report.trouble("the nodes' stolen time is unknown: give --add their samples too".into());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::findings::Findings;

    fn sample(time: u32, idle: u32, stolen: u32) -> String {
        format!("{{\"time\":{time},\"processors\":{{\"idle\":{idle},\"stolen\":{stolen}}}}}\n")
    }

    #[test]
    fn only_the_night_is_counted_and_not_a_reboot_in_it() {
        let samples = [
            (0, 0, 0),
            (10, 50, 50),
            (12, 58, 52),
            (20, 1, 0),
            (22, 9, 2),
        ];
        let samples = samples.map(|it| sample(it.0, it.1, it.2)).concat();
        assert_eq!(percent_in(&samples, &(10.0..30.0)).unwrap(), 20.0);
        assert!(percent_in(&samples, &(40.0..50.0)).is_err());
    }

    #[test]
    fn a_night_counts_only_if_no_generator_or_node_lost_its_time() {
        let folder = tempfile::tempdir().unwrap();
        let figures = |generators_percent, nodes_seconds: Option<u32>| {
            let file = folder.path().join("node-0.samples");
            let samples = nodes_seconds.map(|it| sample(0, 0, 0) + &sample(1, 100 - it, it));
            let nodes = Vec::from_iter(samples.map(|it| {
                std::fs::write(&file, it).unwrap();
                file.as_path()
            }));
            let mut night = Report::new(String::new(), 0, Findings::default(), 0.0);
            report(generators_percent, &nodes, &(0.0..2.0), &mut night).unwrap();
            (night.get("stolen_percent").unwrap(), night.counts())
        };

        assert_eq!(figures(0.0, Some(0)), (0.0, true));
        assert_eq!(figures(12.0, Some(0)), (12.0, false));
        assert_eq!(figures(0.0, Some(10)), (10.0, false));
        assert_eq!(figures(0.0, None), (0.0, false));
    }
}
