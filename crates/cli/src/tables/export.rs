//! `reprise export`. Each row gets a stamp, so that importing it again cannot erase a change made meanwhile.

use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::{Context, Result, ensure};
use reprise_past::Point;
use reprise_types::{ErrorCode, Escaped, Field, Type, json};
use reprise_world::edit::{STAMP_FIELD, stamps};
use serde_json::Value;

use super::csv_writer::write_csv;
use super::sources::columns_of;
use crate::api::{Request, Target, path_step};
use crate::output::list;
use crate::past::live::state_at;
use crate::past::{Namesakes, Source, only_with_at, point};

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("at")))]
#[command(mut_args(only_with_at))]
#[command(after_help = "Examples:
  reprise export account --world meadow > accounts.jsonl
  reprise export recipe --plain --format csv --world meadow > recipes.csv")]
pub(crate) struct Export {
    /// The table
    #[arg(value_parser = path_step)]
    table: String,
    /// Read it as it was at this position or time, or at `latest`, from its recording. A table
    /// of more than 64 MiB needs this
    #[arg(long, value_name = "POINT", value_parser = point)]
    at: Option<Point>,
    /// Leave out the `@exported` field, by which an import tells that a row has changed since
    #[arg(long)]
    plain: bool,
    /// How the rows are written
    #[arg(long, default_value = "jsonl")]
    format: Format,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Format {
    /// An object on each line
    Jsonl,
    /// An array of objects
    Json,
    /// With a header
    Csv,
}

impl Format {
    /// Only CSV needs the columns.
    pub(super) fn write(
        self,
        columns: &[Field],
        mut rows: impl Iterator<Item = Result<Value>>,
        out: &mut impl Write,
    ) -> Result<()> {
        match self {
            Self::Jsonl => rows.try_for_each(|row| Ok(writeln!(out, "{}", Escaped(row?))?)),
            Self::Json => {
                write!(out, "[")?;
                for (number, row) in rows.enumerate() {
                    write!(
                        out,
                        "{}\n{}",
                        if number == 0 { "" } else { "," },
                        Escaped(row?)
                    )?;
                }
                Ok(writeln!(out, "\n]")?)
            }
            Self::Csv => {
                // CSV has no escapes, and a player's text must not drive a terminal.
                let is_shown = io::stdout().is_terminal();
                write_csv(columns, rows, |line| match is_shown {
                    true => Ok(writeln!(out, "{}", Escaped(line))?),
                    false => Ok(writeln!(out, "{line}")?),
                })
            }
        }
    }
}

impl Export {
    pub(crate) fn run(self) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        match self.at {
            Some(point) => self.write_past(point, &mut out)?,
            None => self.write_live(&mut out)?,
        }
        Ok(out.flush()?)
    }

    fn write_live(&self, out: &mut impl Write) -> Result<()> {
        self.source.check_unmeant()?;
        let request = match self.plain {
            true => Request::post("sql", format!("SELECT * FROM \"{}\"", self.table)),
            false => Request::get(format!("export/{}", self.table)),
        };
        let answer = self.target.send(request.repeatable()).map_err(|refusal| {
            match refusal.is(ErrorCode::QueryTooCostly) {
                true => {
                    refusal.after("the table is too large for a node to send, so add `--at latest`")
                }
                false => refusal,
            }
        })?;
        let columns = match self.format {
            Format::Csv => columns_of(&self.target.send(Request::get("schema"))?, &self.table)?,
            Format::Json | Format::Jsonl => Vec::new(),
        };
        ensure!(
            self.format != Format::Csv
                || answer["rows"][0].as_object().is_none_or(|row| {
                    row.keys()
                        .filter(|it| *it != STAMP_FIELD)
                        .eq(columns.iter().map(|it| &it.name))
                }),
            "a publish has just changed the table's columns; export it again"
        );
        self.write(columns, list(&answer["rows"]).iter().cloned().map(Ok), out)
    }

    fn write(
        &self,
        mut columns: Vec<Field>,
        rows: impl Iterator<Item = Result<Value>>,
        out: &mut impl Write,
    ) -> Result<()> {
        columns.extend((!self.plain).then(|| Field::new(STAMP_FIELD, Type::String)));
        self.format.write(&columns, rows, out)
    }

    fn write_past(&self, point: Point, out: &mut impl Write) -> Result<()> {
        let past = (self.source).open(&self.target.world, Namesakes::TakeLatest(point))?;
        let state = state_at(&past, point, &self.target)?;
        let tables = state.world.tables();
        let id = (tables.schema().table_id(&self.table))
            .with_context(|| format!("there is no table `{}`", self.table))?;
        let columns = &tables.schema().table(id).columns;

        let ty = Type::Struct(columns.clone());
        let world = past.recording.nonce();
        let stamps = stamps(world, columns, || tables.rows(id));
        let rows = tables.rows(id).zip(stamps).map(|(row, stamp)| {
            let mut row = json::from_packed(&ty, row)?;
            if !self.plain {
                row[STAMP_FIELD] = stamp?.to_string().into();
            }
            Ok(row)
        });
        self.write(columns.clone(), rows, out)
    }
}
