//! A scenario's figures, as a table for people and as JSON.

use std::collections::BTreeMap;

use serde_json::{Map, Value as Json, json};

use crate::findings::Findings;

/// The figures of one run.
pub(crate) struct Report {
    /// The scenario, and what it ran on.
    title: String,
    lines: Vec<Line>,
    findings: Findings,
    /// What went badly without being wrong, and how often.
    troubles: BTreeMap<String, u64>,
    /// Of several runs, the one with the most of this is the worst.
    badness: f64,
}

enum Line {
    Heading(&'static str),
    Figure {
        key: String,
        value: Json,
        meaning: &'static str,
    },
}

impl Report {
    pub(crate) fn new(title: String, seed: u64, findings: Findings, badness: f64) -> Self {
        let mut report = Self {
            title,
            lines: Vec::new(),
            findings,
            troubles: BTreeMap::new(),
            badness,
        };
        report.add("seed", seed, "");
        let meaning = "replies, views and totals that differ from a plain model";
        report.add("wrong_answers", report.findings.count, meaning);
        report
    }

    pub(crate) fn heading(&mut self, heading: &'static str) {
        self.lines.push(Line::Heading(heading));
    }

    /// Adds a figure. `None` is one that could not be measured.
    pub(crate) fn add(
        &mut self,
        key: impl Into<String>,
        value: impl Into<Json>,
        meaning: &'static str,
    ) {
        let value = match value.into() {
            Json::Number(number) if number.is_f64() => json!(number.as_f64().map(round)),
            other => other,
        };
        self.lines.push(Line::Figure {
            key: key.into(),
            value,
            meaning,
        });
    }

    pub(crate) fn trouble(&mut self, what: String) {
        *self.troubles.entry(what).or_default() += 1;
    }

    pub(crate) fn is_right(&self) -> bool {
        self.findings.count == 0
    }

    fn figures(&self) -> Map<String, Json> {
        let figures = self.lines.iter().filter_map(|line| match line {
            Line::Figure { key, value, .. } => Some((key.clone(), value.clone())),
            Line::Heading(_) => None,
        });
        figures.collect()
    }
}

fn round(value: f64) -> f64 {
    let scale = if value.abs() < 1000.0 { 100.0 } else { 1.0 };
    (value * scale).round() / scale
}

/// A column for each run of one scenario.
pub(crate) fn table(runs: &[Report]) -> String {
    let columns: Vec<_> = runs.iter().map(Report::figures).collect();
    let cell = |value: &Json| match value {
        Json::Null => format!("{:>12}", "-"),
        value => format!("{:>12}", value.to_string().trim_end_matches(".0")),
    };

    let figures = runs[0].lines.iter().map(|line| match line {
        Line::Heading(heading) => format!("\n{heading}"),
        Line::Figure { key, meaning, .. } => {
            let cells: String = columns.iter().map(|run| cell(&run[key])).collect();
            format!("  {key:<28}{cells}   {meaning}")
        }
    });
    let troubles = runs.iter().flat_map(|run| &run.troubles);
    let wrongs = runs.iter().flat_map(|run| &run.findings.examples);

    let mut lines = vec![format!("\n{}", runs[0].title), String::new()];
    lines.extend(figures);
    lines.push(String::new());
    lines.extend(troubles.map(|(what, count)| format!("{count} times, {what}")));
    lines.extend(wrongs.map(|what| format!("WRONG: {what}")));
    let lines: Vec<_> = lines.iter().map(|line| line.trim_end()).collect();
    lines.join("\n")
}

pub(crate) fn json(runs: &[Report]) -> Json {
    let by_badness = |left: &&Report, right: &&Report| {
        let by_findings = left.findings.count.cmp(&right.findings.count);
        by_findings.then(left.badness.total_cmp(&right.badness))
    };
    let worst = runs.iter().max_by(by_badness).expect("there was a run");

    let mut object = worst.figures();
    object.insert("set_up".to_owned(), json!(worst.title));
    if runs.len() > 1 {
        let runs = runs.iter().map(|run| Json::Object(run.figures()));
        object.insert("runs".to_owned(), runs.collect());
    }
    Json::Object(object)
}
