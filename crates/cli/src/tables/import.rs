//! `reprise import`. A file that is too large for one request is sent in parts, which wait out of sight
//! until all have come.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use super::reader::{Part, Parts, Rows, json_rows};
use crate::api::{Refusal, Request, Target, path_step};
use crate::output::Output;
use crate::past::show;
use crate::text::decoded;

const NOTHING: &str = "nothing was imported";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise import recipe recipes.jsonl --replace --world meadow
  reprise import account mended.jsonl --columns gold --world meadow")]
pub(crate) struct Import {
    /// The table. A row takes the place of any that has its primary key, unless it was exported and that row is not as it was then
    #[arg(value_parser = path_step)]
    table: String,
    /// JSON objects, one for each row [default: the standard input]
    file: Option<PathBuf>,
    /// Write only these columns, of rows that are there already. The file needs only these and the primary key
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = path_step)]
    #[arg(conflicts_with = "replace")]
    columns: Vec<String>,
    /// Go ahead even where rows have changed since they were exported, and erase those changes
    #[arg(long)]
    overwrite: bool,
    /// Delete the table's other rows in the same transaction
    #[arg(long)]
    replace: bool,
    /// Let --replace empty the table, if the file has no rows
    #[arg(long, requires = "replace")]
    allow_empty: bool,
    /// Make each MiB a transaction of its own, for a file that is too large for one. If this is cut short, those before stay
    #[arg(long, conflicts_with = "replace")]
    piecemeal: bool,
    #[command(flatten)]
    target: Target,
}

/// What a world says that an import did to its table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counts {
    added: u64,
    changed: u64,
    unchanged: u64,
    deleted: u64,
}

/// The rows that one transaction was to write, and what came of it.
struct Transaction {
    rows: u64,
    answer: Result<Json, Refusal>,
}

impl Import {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        self.target = self.target.pinned().context(NOTHING)?;
        let mut parts = Parts::new(self.open()?);
        let mut rows = 0;
        let (mut position, mut counts) = (Json::Null, Some(Counts::default()));
        while position.is_null() || parts.has_more() {
            let first = parts.next_part().with_context(|| imported(rows))?;
            let transaction = match self.piecemeal || !parts.has_more() {
                true => Transaction {
                    rows: first.rows,
                    answer: self.send("?", first.text),
                },
                false => self.send_in_parts(first, &mut parts)?,
            };
            let mut answer = transaction
                .answer
                .map_err(|refusal| match refusal.is_in_doubt() {
                    true => refusal.after(&doubt(rows, transaction.rows)),
                    false => refusal.after(&progress(rows)),
                })?;
            position = answer["position"].take();
            counts = counts.and_then(|it| it.plus(&answer["counts"]));
            rows += transaction.rows;
        }

        let report = json!({"rows": rows, "position": position, "counts": counts});
        output.show(&report, || {
            let (rows, table) = (show::count(rows, "row"), &self.table);
            let counts = counts.map(Counts::describe).unwrap_or_default();
            format!("imported {rows} into {table} at position {position}{counts}")
        })
    }

    fn open(&self) -> Result<Rows> {
        let Some(path) = &self.file else {
            return Ok(json_rows(decoded(io::stdin().lock())));
        };
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(json_rows(decoded(file)))
    }

    /// It fails if a part does. Only the last step writes any rows.
    fn send_in_parts(&self, first: Part, parts: &mut Parts) -> Result<Transaction> {
        let (id, mut next) = (rand::random::<u128>(), Some(Ok(first)));
        let (mut rows, mut sent) = (0, 0);
        while let Some(part) = next {
            let staged = part.and_then(|part| {
                let answer = self.send(&format!("/part?id={id}&after={sent}&"), part.text);
                answer.map_err(|refusal| refusal.after(&stopped_after(rows)))?;
                rows += part.rows;
                Ok(())
            });
            // If this is lost too, the parts expire.
            staged.inspect_err(|_| _ = self.send(&format!("/discard?id={id}&"), Vec::new()))?;
            sent += 1;
            next = parts.has_more().then(|| parts.next_part().context(NOTHING));
        }
        Ok(Transaction {
            rows,
            answer: self.send(&format!("/apply?id={id}&after={sent}&"), Vec::new()),
        })
    }

    /// `step` ends where a query parameter may follow.
    fn send(&self, step: &str, body: Vec<u8>) -> Result<Json, Refusal> {
        let mut path = format!("import/{}{step}replace={}", self.table, self.replace);
        path.extend(self.allow_empty.then_some("&allow_empty=true"));
        path.extend(self.overwrite.then_some("&overwrite=true"));
        path.extend(
            (!self.columns.is_empty()).then(|| format!("&columns={}", self.columns.join(","))),
        );
        self.target.send_once(Request::post(path, body))
    }
}

impl Counts {
    /// A world gives no counts until its cluster has reached revision 6.
    fn plus(self, answered: &Json) -> Option<Self> {
        let more = Self::deserialize(answered).ok()?;
        Some(Self {
            added: self.added + more.added,
            changed: self.changed + more.changed,
            unchanged: self.unchanged + more.unchanged,
            deleted: self.deleted + more.deleted,
        })
    }

    fn describe(self) -> String {
        let Self {
            added,
            changed,
            unchanged,
            deleted,
        } = self;
        format!(": {added} added, {changed} changed, {unchanged} unchanged, {deleted} deleted")
    }
}

fn stopped_after(rows: u64) -> String {
    match rows {
        0 => NOTHING.to_owned(),
        _ => format!("{NOTHING}; counting from after row {rows}"),
    }
}

/// What is known to have gone in before an error.
fn imported(rows: u64) -> String {
    match rows {
        0 => NOTHING.to_owned(),
        _ => format!("the first {rows} rows were imported"),
    }
}

/// The same, before a node's error, which numbers the rows of its own request.
fn progress(rows: u64) -> String {
    match rows {
        0 => imported(rows),
        _ => format!("{}; counting from the next", imported(rows)),
    }
}

fn doubt(rows: u64, unsettled: u64) -> String {
    let unsettled = show::count(unsettled, "row");
    let which = match rows {
        0 => format!("the first {unsettled}"),
        _ => format!("the first {rows} rows were imported, and the next {unsettled}"),
    };
    format!(
        "{which} may or may not have been imported, or may yet be; look at the table, or import the \
         file again"
    )
}
