//! How commands speak: in words and tables, or in JSON.
//!
//! Any value from a cluster may be a player's text, so each is shown through [`plain`] or [`Escaped`].

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressStyle};
use reprise_types::{Error, Escaped};
use serde_json::{Value, json};

use crate::api::Refusal;
use crate::cluster::AlreadyFounded;

const SPINNER_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) json: bool,
}

impl Output {
    pub(crate) fn show(self, json: &Value, for_people: impl FnOnce() -> String) -> Result<()> {
        let text = match self.json {
            true => Escaped(json).to_string(),
            false => for_people(),
        };
        Ok(writeln!(io::stdout(), "{text}")?)
    }

    /// Shows that something is going on, on a terminal, until it is dropped.
    pub(crate) fn spinner(self, activity: &'static str) -> ProgressBar {
        if self.json {
            return ProgressBar::hidden();
        }
        let spinner = ProgressBar::new_spinner().with_style(style("{spinner} {msg} {elapsed}"));
        spinner.enable_steady_tick(SPINNER_INTERVAL);
        spinner.with_message(activity)
    }

    /// Does some work under a spinner.
    pub(crate) fn during<T>(self, activity: &'static str, work: impl FnOnce() -> T) -> T {
        let spinner = self.spinner(activity);
        let result = work();
        spinner.finish_and_clear();
        result
    }

    /// Shows how far some work that can be counted has come.
    pub(crate) fn bar(self, activity: &'static str, total: u64) -> ProgressBar {
        let bar = self.spinner(activity);
        count_up(&bar, activity, 0, total);
        bar
    }

    pub(crate) fn fail(self, error: &anyhow::Error) -> ExitCode {
        // Whoever was reading, such as `head`, has seen enough.
        let kind = error.downcast_ref().map(io::Error::kind);
        if kind == Some(io::ErrorKind::BrokenPipe) {
            return ExitCode::SUCCESS;
        }
        let (code, status) = match error.is::<AlreadyFounded>() {
            true => (AlreadyFounded::CODE, AlreadyFounded::EXIT_STATUS.into()),
            false => ("failed", ExitCode::FAILURE),
        };
        if self.json {
            let body = match (
                error.downcast_ref::<Refusal>(),
                error.downcast_ref::<Error>(),
            ) {
                (Some(refusal), _) => json!(refusal),
                (_, Some(error)) => json!(Refusal::from(error.clone())),
                _ => json!({"code": code, "message": format!("{error:#}")}),
            };
            _ = writeln!(io::stdout(), "{}", Escaped(json!({"error": body})));
        } else {
            eprintln!("error: {}", escape_lines(&format!("{error:#}")));
        }
        status
    }
}

/// Makes a spinner a bar, if it is not one, and says how far it has come.
pub(crate) fn count_up(bar: &ProgressBar, activity: &'static str, done: u64, total: u64) {
    bar.set_style(style(
        "{spinner} {msg} {bar:30} {human_pos} of {human_len}, {eta} left",
    ));
    bar.set_message(activity);
    bar.set_length(total);
    bar.set_position(done);
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is well formed")
}

/// A value on one line, without the quotes that JSON puts around a string.
pub(crate) fn plain(value: &Value) -> String {
    match value.as_str() {
        Some(text) => Escaped(text).to_string(),
        None => Escaped(value).to_string(),
    }
}

fn escape_lines(text: &str) -> String {
    Vec::from_iter(text.lines().map(|line| Escaped(line).to_string())).join("\n")
}

/// Shows these fields of each object.
pub(crate) fn table(columns: &[&str], rows: &[Value]) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::ASCII_MARKDOWN)
        .set_header(columns);
    for row in rows {
        table.add_row((columns.iter()).map(|&column| row.get(column).map_or(String::new(), plain)));
    }
    table.to_string()
}

/// Shows every field of some objects that have the same ones, unless there are none.
pub(crate) fn rows_table(rows: &[Value]) -> Option<String> {
    let columns = rows.first()?.as_object()?.keys();
    Some(table(&Vec::from_iter(columns.map(String::as_str)), rows))
}

pub(crate) fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}
