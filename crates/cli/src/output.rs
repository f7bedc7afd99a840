//! How commands speak: in words and tables, or in JSON.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use comfy_table::{Table, presets};
use reprise_types::Error;
use serde_json::{Value, json};

use crate::api::Refusal;

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) json: bool,
}

impl Output {
    pub(crate) fn show(self, json: &Value, for_people: impl FnOnce() -> String) -> Result<()> {
        let text = match self.json {
            true => json.to_string(),
            false => for_people(),
        };
        Ok(writeln!(io::stdout(), "{text}")?)
    }

    pub(crate) fn fail(self, error: &anyhow::Error) -> ExitCode {
        // Whoever was reading, such as `head`, has seen enough.
        let kind = error.downcast_ref().map(io::Error::kind);
        if kind == Some(io::ErrorKind::BrokenPipe) {
            return ExitCode::SUCCESS;
        }
        if self.json {
            let body = match (
                error.downcast_ref::<Refusal>(),
                error.downcast_ref::<Error>(),
            ) {
                (Some(refusal), _) => json!(refusal),
                (_, Some(error)) => json!(Refusal::from(error.clone())),
                _ => json!({"code": "failed", "message": format!("{error:#}")}),
            };
            _ = writeln!(io::stdout(), "{}", json!({"error": body}));
        } else {
            eprintln!("error: {error:#}");
        }
        ExitCode::FAILURE
    }
}

/// A value without the quotes that JSON puts around a string.
pub(crate) fn plain(value: &Value) -> String {
    (value.as_str()).map_or_else(|| value.to_string(), str::to_owned)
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
