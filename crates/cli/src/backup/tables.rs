//! `reprise export` and `reprise import`: a table as JSON lines, one row to a line.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use reprise_past::Point;
use reprise_types::{Escaped, Type, json};
use serde_json::{Value as Json, json};

use crate::api::{Refusal, Request, Target, path_step};
use crate::output::{Output, list};
use crate::past::live::state_at;
use crate::past::{Namesakes, Source, point, show};

/// A file that is no larger is one transaction.
const TRANSACTION_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("at")))]
#[command(after_help = "Example:
  reprise export recipe --world meadow > recipes.jsonl")]
pub(crate) struct Export {
    /// The table
    #[arg(value_parser = path_step)]
    table: String,
    /// Read it as it was at this position or time, or at `latest`, from its recording. A table
    /// of more than 64 MiB needs this
    #[arg(long, value_name = "POINT", value_parser = point)]
    at: Option<Point>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Export {
    pub(crate) fn run(self) -> Result<()> {
        let (mut out, name) = (BufWriter::new(io::stdout().lock()), &self.table);
        if let Some(point) = self.at {
            let past = self
                .source
                .open(&self.target.world, Namesakes::TakeLatest)?;
            let state = state_at(&past, point, &self.target)?;
            let tables = state.world.tables();
            let id = (tables.schema().table_id(name))
                .with_context(|| format!("there is no table `{name}`"))?;
            let ty = Type::Struct(tables.schema().table(id).columns.clone());
            for row in tables.rows(id) {
                writeln!(out, "{}", Escaped(json::from_packed(&ty, row)?))?;
            }
        } else {
            let request = Request::post("sql", format!("SELECT * FROM \"{name}\""));
            let answer = self.target.send(request.repeatable())?;
            (list(&answer["rows"]).iter()).try_for_each(|row| writeln!(out, "{}", Escaped(row)))?;
        }
        Ok(out.flush()?)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise import recipe recipes.jsonl --replace --world meadow")]
pub(crate) struct Import {
    /// The table. A row takes the place of any that has its primary key
    #[arg(value_parser = path_step)]
    table: String,
    /// One JSON object to a line [default: the standard input]
    file: Option<PathBuf>,
    /// Delete the table's other rows in the same transaction. The file may then have 2 MiB
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    target: Target,
}

impl Import {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        self.target = self.target.pinned().context("nothing was imported")?;
        let input: Box<dyn BufRead> = match &self.file {
            Some(path) => {
                let file =
                    File::open(path).with_context(|| format!("cannot read {}", path.display()));
                Box::new(BufReader::new(file?))
            }
            None => Box::new(io::stdin().lock()),
        };
        let mut lines = input.lines().peekable();
        let (mut rows, mut position) = (0, Json::Null);
        while position.is_null() || lines.peek().is_some() {
            let (mut body, mut count) = (String::new(), 0);
            while let Some(line) = lines.next_if(|_| self.replace || body.len() < TRANSACTION_BYTES)
            {
                let line = line.with_context(|| progress(rows))?;
                count += u64::from(!line.trim().is_empty());
                body.extend([&line, "\n"]);
            }
            position = self.send(body).map_err(|refusal| {
                let words = match refusal.is_in_doubt() {
                    true => doubt(rows, count),
                    false => progress(rows),
                };
                refusal.after(&words)
            })?;
            rows += count;
        }
        output.show(&json!({"rows": rows, "position": position}), || {
            let (rows, table) = (show::count(rows, "row"), &self.table);
            format!("imported {rows} into {table} at position {position}")
        })
    }

    fn send(&self, body: String) -> Result<Json, Refusal> {
        let path = format!("import/{}?replace={}", self.table, self.replace);
        let key = format!("{:032x}", rand::random::<u128>());
        Ok(self.target.send(Request::post(path, body).once_for(key))?["position"].take())
    }
}

/// What is known to have gone in before an error.
fn progress(rows: u64) -> String {
    match rows {
        0 => "nothing was imported".to_owned(),
        _ => format!("the first {rows} rows were imported; counting from the next"),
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
