//! `reprise export`. Each row gets a stamp, so that importing it again cannot erase a change made meanwhile.

use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result};
use reprise_past::Point;
use reprise_types::{Escaped, Type, json};
use reprise_world::edit::{STAMP_FIELD, stamps};

use crate::api::{Request, Target, path_step};
use crate::output::list;
use crate::past::live::state_at;
use crate::past::{Namesakes, Source, only_with_at, point};

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("at")))]
#[command(mut_args(only_with_at))]
#[command(after_help = "Examples:
  reprise export account --world meadow > accounts.jsonl
  reprise export recipe --plain --world meadow > recipes.jsonl")]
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
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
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
        let answer = self.target.send(request.repeatable())?;
        Ok((list(&answer["rows"]).iter()).try_for_each(|row| writeln!(out, "{}", Escaped(row)))?)
    }

    fn write_past(&self, point: Point, out: &mut impl Write) -> Result<()> {
        let past = (self.source).open(&self.target.world, Namesakes::TakeLatest)?;
        let state = state_at(&past, point, &self.target)?;
        let tables = state.world.tables();
        let id = (tables.schema().table_id(&self.table))
            .with_context(|| format!("there is no table `{}`", self.table))?;
        let columns = &tables.schema().table(id).columns;

        let ty = Type::Struct(columns.clone());
        let world = past.recording.nonce();
        let stamps = stamps(world, columns, || tables.rows(id));
        for (row, stamp) in tables.rows(id).zip(stamps) {
            let mut row = json::from_packed(&ty, row)?;
            if !self.plain {
                row[STAMP_FIELD] = stamp?.to_string().into();
            }
            writeln!(out, "{}", Escaped(row))?;
        }
        Ok(())
    }
}
