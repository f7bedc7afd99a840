//! A scenario's figures, as a table for people and as JSON.

use std::collections::BTreeMap;

use serde_json::{Map, Value as Json, json};

use crate::findings::Findings;

/// The figures of one run.
pub(crate) struct Report {
    /// The scenario, and what it ran on.
    title: String,
    lines: Vec<Line>,
    /// By name: lists of rows, such as one for each size that a search tried.
    series: BTreeMap<&'static str, Vec<Row>>,
    findings: Findings,
    /// What went badly without being wrong, and how often.
    troubles: BTreeMap<String, u64>,
    /// Of several runs, the one with the most of this is the worst.
    badness: f64,
}

/// Figures by name. The rows of one series have the same names.
pub(crate) type Row = Vec<(&'static str, Json)>;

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
            series: BTreeMap::new(),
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
        self.lines.push(Line::Figure {
            key: key.into(),
            value: rounded(value.into()),
            meaning,
        });
    }

    /// Changes a figure that has been added.
    pub(crate) fn set(&mut self, name: &str, new: impl Into<Json>) {
        let new = rounded(new.into());
        for line in &mut self.lines {
            match line {
                Line::Figure { key, value, .. } if key == name => value.clone_from(&new),
                _ => {}
            }
        }
    }

    pub(crate) fn get(&self, name: &str) -> Option<f64> {
        self.figures().get(name)?.as_f64()
    }

    pub(crate) fn add_row(&mut self, series: &'static str, row: Row) {
        let row = row.into_iter().map(|(key, value)| (key, rounded(value)));
        self.series.entry(series).or_default().push(row.collect());
    }

    pub(crate) fn findings(&self) -> &Findings {
        &self.findings
    }

    /// Counts the wrong answers of another part of the same run.
    pub(crate) fn add_findings(&mut self, findings: &Findings) {
        self.findings.merge(findings);
        self.set("wrong_answers", self.findings.count);
    }

    pub(crate) fn set_badness(&mut self, badness: f64) {
        self.badness = badness;
    }

    pub(crate) fn trouble(&mut self, what: String) {
        self.add_troubles(what, 1);
    }

    pub(crate) fn add_troubles(&mut self, what: String, count: u64) {
        *self.troubles.entry(what).or_default() += count;
    }

    pub(crate) fn is_right(&self) -> bool {
        self.findings.count == 0
    }

    /// Whether its timings can be believed, for better or for worse.
    pub(crate) fn counts(&self) -> bool {
        self.figures().get("counts") != Some(&Json::Bool(false))
    }

    fn figures(&self) -> Map<String, Json> {
        let figures = self.lines.iter().filter_map(|line| match line {
            Line::Figure { key, value, .. } => Some((key.clone(), value.clone())),
            Line::Heading(_) => None,
        });
        figures.collect()
    }

    fn object(&self) -> Map<String, Json> {
        let mut object = self.figures();
        for (name, rows) in &self.series {
            let rows = rows.iter().map(|row| Json::from_iter(row.clone()));
            object.insert((*name).to_owned(), rows.collect());
        }
        object
    }
}

fn rounded(value: Json) -> Json {
    let Some(number) = value.as_f64().filter(|_| value.is_f64()) else {
        return value;
    };
    let scale = match number.abs() {
        ..0.1 => 10_000.0,
        ..1000.0 => 100.0,
        _ => 1.0,
    };
    json!((number * scale).round() / scale)
}

fn text(value: &Json) -> String {
    match value {
        Json::Null => "-".to_owned(),
        Json::String(words) => words.clone(),
        value => value.to_string().trim_end_matches(".0").to_owned(),
    }
}

/// A blank line, the names, and a line for each row.
fn series_lines(rows: &[Row]) -> Vec<String> {
    let mut lines = vec![String::new(); 1 + rows.len()];
    for (column, (key, first)) in rows[0].iter().enumerate() {
        let mut cells = vec![(*key).to_owned()];
        cells.extend(rows.iter().map(|row| text(&row[column].1)));
        let width = cells.iter().map(String::len).max().unwrap_or(0);
        for (line, cell) in lines.iter_mut().zip(cells) {
            line.push_str(&match first.is_string() {
                true => format!("  {cell:<width$}"),
                false => format!("  {cell:>width$}"),
            });
        }
    }
    lines.insert(0, String::new());
    lines
}

/// A column for each run of one scenario.
pub(crate) fn table(runs: &[Report]) -> String {
    let columns: Vec<_> = runs.iter().map(Report::figures).collect();
    let cell = |value: Option<&Json>| format!("{:>12}", text(value.unwrap_or(&Json::Null)));

    let figures = runs[0].lines.iter().map(|line| match line {
        Line::Heading(heading) => format!("\n{heading}"),
        Line::Figure { key, meaning, .. } => {
            let cells: String = columns.iter().map(|run| cell(run.get(key))).collect();
            format!("  {key:<28}{cells}   {meaning}")
        }
    });
    let troubles = runs.iter().flat_map(|run| &run.troubles);
    let wrongs = runs.iter().flat_map(|run| &run.findings.examples);

    let mut lines = vec![format!("\n{}", runs[0].title), String::new()];
    lines.extend(figures);
    let series = runs.iter().flat_map(|run| run.series.values());
    lines.extend(series.flat_map(|rows| series_lines(rows)));
    lines.push(String::new());
    lines.extend(troubles.map(|(what, count)| format!("{count} times, {what}")));
    lines.extend(wrongs.map(|what| format!("WRONG: {what}")));
    let lines: Vec<_> = lines.iter().map(|line| line.trim_end()).collect();
    lines.join("\n")
}

pub(crate) fn json(runs: &[Report]) -> Json {
    let by_badness = |left: &&Report, right: &&Report| {
        let by_findings = left.findings.count.cmp(&right.findings.count);
        by_findings
            .then(left.counts().cmp(&right.counts()))
            .then(left.badness.total_cmp(&right.badness))
    };
    let worst = runs.iter().max_by(by_badness).expect("there was a run");

    let mut object = worst.object();
    object.insert("set_up".to_owned(), json!(worst.title));
    if runs.len() > 1 {
        let runs = runs.iter().map(|run| Json::Object(run.object()));
        object.insert("runs".to_owned(), runs.collect());
    }
    Json::Object(object)
}
