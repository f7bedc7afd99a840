//! `reprise export` and `reprise import`: a table as JSON lines, one row to a line.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Lines, Write};
use std::iter::Peekable;
use std::path::PathBuf;

use anyhow::{Context, Result};
use reprise_past::Point;
use reprise_types::{Escaped, Type, json};
use serde_json::{Value as Json, json};

use crate::api::{Refusal, Request, Target, path_step};
use crate::output::{Output, list};
use crate::past::live::state_at;
use crate::past::{Namesakes, Source, only_with_at, point, show};

/// A larger file is sent in parts, which wait out of sight until all have come.
const PART_BYTES: usize = 1 << 20;
const NOTHING: &str = "nothing was imported";

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("at")))]
#[command(mut_args(only_with_at))]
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
        if self.at.is_none() {
            self.source.check_unmeant()?;
        }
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
    /// Make each MiB a transaction of its own, for a file that is too large for one. If this is cut short, those before stay
    #[arg(long, conflicts_with = "replace")]
    piecemeal: bool,
    #[command(flatten)]
    target: Target,
}

impl Import {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        self.target = self.target.pinned().context(NOTHING)?;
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
            let first = self.read_part(&mut lines).with_context(|| progress(rows))?;
            let (more, written) = match self.piecemeal || lines.peek().is_none() {
                true => (
                    count(&first),
                    self.send(&format!("?replace={}", self.replace), first),
                ),
                false => self.send_in_parts(first, &mut lines)?,
            };
            position = written.map_err(|refusal| match refusal.is_in_doubt() {
                true => refusal.after(&doubt(rows, more)),
                false => refusal.after(&progress(rows)),
            })?;
            rows += more;
        }
        output.show(&json!({"rows": rows, "position": position}), || {
            let (rows, table) = (show::count(rows, "row"), &self.table);
            format!("imported {rows} into {table} at position {position}")
        })
    }

    fn read_part(&self, lines: &mut Input) -> Result<String> {
        let mut part = String::new();
        while let Some(line) = lines.next_if(|_| self.replace || part.len() < PART_BYTES) {
            part.extend([&line?, "\n"]);
        }
        Ok(part)
    }

    /// Gives the number of rows, and what came of the one step that writes any.
    fn send_in_parts(&self, first: String, lines: &mut Input) -> Result<(u64, Written)> {
        let (id, mut next) = (rand::random::<u128>(), Some(Ok(first)));
        let (mut rows, mut parts) = (0, 0);
        while let Some(part) = next {
            let sent = part.and_then(|part| {
                let count = count(&part);
                match self.send(&format!("/part?id={id}&after={parts}"), part) {
                    Ok(_) => Ok(count),
                    Err(refusal) => Err(refusal.after(&stopped_after(rows)).into()),
                }
            });
            // If this is lost too, the parts expire.
            rows +=
                sent.inspect_err(|_| _ = self.send(&format!("/discard?id={id}"), String::new()))?;
            parts += 1;
            next = lines
                .peek()
                .is_some()
                .then(|| self.read_part(lines).context(NOTHING));
        }
        let step = format!("/apply?id={id}&after={parts}");
        Ok((rows, self.send(&step, String::new())))
    }

    fn send(&self, step: &str, body: String) -> Written {
        let path = format!("import/{}{step}", self.table);
        let key = format!("{:032x}", rand::random::<u128>());
        Ok(self.target.send(Request::post(path, body).once_for(key))?["position"].take())
    }
}

type Input = Peekable<Lines<Box<dyn BufRead>>>;
/// With the position.
type Written = Result<Json, Refusal>;

fn count(part: &str) -> u64 {
    part.lines().filter(|it| !it.trim().is_empty()).count() as u64
}

fn stopped_after(rows: u64) -> String {
    match rows {
        0 => NOTHING.to_owned(),
        _ => format!("{NOTHING}; counting from after row {rows}"),
    }
}

/// What is known to have gone in before an error.
fn progress(rows: u64) -> String {
    match rows {
        0 => NOTHING.to_owned(),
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
