//! `reprise changes`: a world's change feed, as JSON lines or as SQL that fills a table.

use std::io::{self, BufWriter, Write};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_archive::{Archive, Timeline};
use reprise_past::{Commit, ForeignPosition, Past};
use reprise_types::{Escaped, Position};
use serde_json::Value;

use super::lives::LEAST_SUCCESSOR_POSITION;
use super::{Namesakes, Source};
use crate::api::path_step;
use crate::output::plain;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A transaction of the target ends with the commit that takes it past so many rows.
const ROWS_PER_TRANSACTION: usize = 20_000;
const ROWS_PER_STATEMENT: usize = 500;
/// The opening reset is numbered from here, so that it follows the changes of its position and is taken for none of them.
const FIRST_OPENING_ORDINAL: u64 = 1 << 40;
/// PostgreSQL and DuckDB both take this.
const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS reprise_change (world TEXT, \"position\" NUMERIC(20), \
    ordinal BIGINT, time_us BIGINT, table_name TEXT, op TEXT, before JSON, after JSON, \
    PRIMARY KEY (world, table_name, \"position\", ordinal));";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise changes --world meadow --tables item,purse --archive backups --follow
  reprise changes --world meadow --after 81920 --archive backups --sql")]
pub(crate) struct Changes {
    /// The world's name
    #[arg(long, short, env = "REPRISE_WORLD", value_parser = path_step)]
    world: String,
    /// Only these tables [default: all]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    tables: Vec<String>,
    /// Go on from the last position that was stored whole, as POSITION or POSITION@LIFE [default: begin with every row]
    #[arg(long, value_name = "CURSOR", value_parser = cursor)]
    after: Option<Cursor>,
    /// Wait for more, until interrupted
    #[arg(long, short, conflicts_with = "data")]
    follow: bool,
    /// Print SQL for psql or duckdb, which fills the table `reprise_change`
    #[arg(long)]
    sql: bool,
    #[command(flatten)]
    source: Source,
}

/// Where a reader has got to.
#[derive(Clone, Copy)]
struct Cursor {
    position: Position,
    life: Option<Timeline>,
}

fn cursor(text: &str) -> Result<Cursor, &'static str> {
    let (position, life) = (text.split_once('@')).map_or((text, None), |it| (it.0, Some(it.1)));
    Ok(Cursor {
        position: Position(position.parse().or(Err("give POSITION or POSITION@LIFE"))?),
        life: life.map(str::parse).transpose()?,
    })
}

impl Changes {
    pub(crate) fn run(self) -> Result<()> {
        let lives = || {
            let lives = self.follow.then(|| self.source.lives(&self.world));
            anyhow::Ok(
                lives
                    .transpose()?
                    .map(|it| Vec::from_iter(it.iter().map(Archive::life))),
            )
        };
        let first_lives = lives()?;
        let past = self.source.open(&self.world, Namesakes::TakeLatest)?;
        if let Some(cursor) = self.after {
            self.check(cursor, &past)?;
        }
        let mut feed = past.feed(self.tables.clone(), self.after.map(|it| it.position))?;
        let mut printer = Printer {
            out: BufWriter::new(io::stdout().lock()),
            world: &self.world,
            life: past.recording.timeline(),
            rows: 0,
            last_key: None,
        };
        if self.sql {
            writeln!(printer.out, "{CREATE_TABLE}")?;
        }
        loop {
            feed.catch_up(|it| {
                if self.sql {
                    printer.sql(it)
                } else {
                    printer.json(it)
                }
            })?;
            printer.end_transaction()?;
            let (Some(first), Some(lives)) = (&first_lives, lives()?) else {
                return Ok(());
            };
            let problem = "the world has been restored or has lost some of its past; begin again without --after";
            ensure!(lives.iter().all(|it| first.contains(it)), problem);
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Fails if the reader's tables may not be the ones that this life had at the cursor.
    fn check(&self, Cursor { position, life }: Cursor, past: &Past) -> Result<()> {
        let Some(own) = past.recording.timeline() else {
            ensure!(
                life.is_none(),
                "a data folder does not say which life it has"
            );
            return Ok(());
        };
        let is_settled = life.or(self.source.life.first().copied()) == Some(own);
        if is_settled || position == Position(0) {
            return Ok(());
        }
        // Lives share positions if their disks were put back, or if each began in an empty cluster.
        let may_share = |it: Timeline| {
            (it.nonce, it.era) == (own.nonce, own.era) || position < LEAST_SUCCESSOR_POSITION
        };
        let mut others = self.source.lives(&self.world)?;
        others.retain(|it| {
            it.life() != own && life.map_or(may_share(it.life()), |life| life == it.life())
        });
        ensure!(
            life.is_none() || !others.is_empty(),
            ForeignPosition(position)
        );
        for other in others {
            let its = self.source.open_life(other.clone())?.hash_at(position)?;
            if its.is_none() && life.is_none() {
                continue;
            }
            let hash = past.hash_at(position)?;
            ensure!(
                hash.is_some() && (hash == its || life.is_none()),
                ForeignPosition(position)
            );
            ensure!(
                hash == its,
                "lives {} and {own} differ at position {position}; say which was read, as in `--after {position}@{own}`",
                other.life()
            );
        }
        Ok(())
    }
}

struct Printer<'a, W> {
    out: W,
    world: &'a str,
    life: Option<Timeline>,
    /// In the open SQL transaction.
    rows: usize,
    /// The table, position and ordinal of the last row that was printed.
    last_key: Option<(String, Position, u64)>,
}

impl<W: Write> Printer<'_, W> {
    fn json(
        &mut self,
        Commit {
            position,
            time,
            changes,
            ..
        }: Commit<'_>,
    ) -> Result<()> {
        let life = self.life.map_or_else(String::new, |it| format!("@{it}"));
        let mut changes = changes.peekable();
        while let Some(mut change) = changes.next() {
            change["position"] = position.0.into();
            change["time"] = time.0.into();
            change["last"] = changes.peek().is_none().into();
            if changes.peek().is_none() {
                change["cursor"] = format!("{position}{life}").into();
            }
            writeln!(self.out, "{}", Escaped(&change))?;
        }
        Ok(())
    }

    /// Each table's changes are numbered apart, so that feeds of different tables may fill one target.
    fn sql(
        &mut self,
        Commit {
            position,
            time,
            is_opening,
            changes,
        }: Commit<'_>,
    ) -> Result<()> {
        let first = if is_opening { FIRST_OPENING_ORDINAL } else { 0 };
        let mut ordinals = std::collections::BTreeMap::new();
        for change in changes {
            if self.rows == 0 {
                self.begin_transaction()?;
            }
            let start = match self.rows {
                0 => "INSERT INTO reprise_change VALUES",
                rows if rows % ROWS_PER_STATEMENT == 0 => {
                    " ON CONFLICT DO NOTHING;\nINSERT INTO reprise_change VALUES"
                }
                _ => ",",
            };
            let (world, time, table, op) = (
                self.world,
                time.0,
                plain(&change["table"]),
                plain(&change["op"]),
            );
            let ordinal = ordinals
                .entry(table.clone())
                .and_modify(|it| *it += 1)
                .or_insert(first);
            let (before, after) = (literal(&change["before"]), literal(&change["after"]));
            write!(
                self.out,
                "{start}\n('{world}', {position}, {ordinal}, {time}, '{table}', '{op}', {before}, {after})"
            )?;
            self.rows += 1;
            self.last_key = Some((table, position, *ordinal));
        }
        if self.rows >= ROWS_PER_TRANSACTION {
            self.end_transaction()?;
        }
        Ok(())
    }

    /// `psql` goes on after an error. So each transaction breaks the primary key, and fails, unless the one before
    /// it has been stored. The table then has no hole for a later run to resume beyond.
    fn begin_transaction(&mut self) -> io::Result<()> {
        writeln!(self.out, "BEGIN;")?;
        let (world, Some((table, position, ordinal))) = (self.world, &self.last_key) else {
            return Ok(());
        };
        writeln!(
            self.out,
            "INSERT INTO reprise_change (op) SELECT 'an earlier transaction failed; resume the feed' WHERE NOT EXISTS \
             (SELECT 1 FROM reprise_change WHERE world = '{world}' AND table_name = '{table}' AND \
             \"position\" = {position} AND ordinal = {ordinal});"
        )
    }

    fn end_transaction(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.rows) > 0 {
            writeln!(self.out, " ON CONFLICT DO NOTHING;\nCOMMIT;")?;
        }
        self.out.flush()
    }
}

/// A quote is written as JSON's escape for it, so no player's text can end the string in any dialect.
fn literal(row: &Value) -> String {
    match row {
        Value::Null => "NULL".into(),
        row => format!("'{}'", Escaped(row).to_string().replace('\'', "\\u0027")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_transaction_requires_the_last_row_of_the_one_before() {
        let mut printer = Printer {
            out: Vec::new(),
            world: "w",
            life: None,
            rows: 0,
            last_key: None,
        };

        for position in [7, 8].map(Position) {
            let changes = Box::new([serde_json::json!({"table": "t", "op": "reset"})].into_iter());
            let (time, is_opening) = (reprise_types::Timestamp(0), false);
            printer
                .sql(Commit {
                    position,
                    time,
                    is_opening,
                    changes,
                })
                .unwrap();
            printer.end_transaction().unwrap();
        }

        let text = String::from_utf8(printer.out).unwrap();
        let is_guarded = |it: &str| it.contains("\"position\" = 7 AND ordinal = 0");
        assert!(
            text.split("BEGIN;")
                .map(is_guarded)
                .eq([false, false, true])
        );
    }

    #[test]
    fn a_players_text_stays_text() {
        let row = serde_json::json!({"name": "\\'); DROP TABLE x; --\n\\! é"});

        let literal = literal(&row);

        let inner = &literal[1..literal.len() - 1];
        assert!(!inner.contains(['\'', '\n']));
        assert_eq!(serde_json::from_str::<Value>(inner).unwrap(), row);
    }
}
