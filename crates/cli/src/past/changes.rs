//! `reprise changes`: a world's change feed, as JSON lines or as SQL that fills a table.

use std::io::{self, BufWriter, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reprise_archive::{Archive, ArchiveError, Timeline};
use reprise_past::{Commit, ForeignPosition, LEAST_SUCCESSOR_POSITION, MissingTable, Past};
use reprise_types::{Escaped, Position};

use super::change_sql::SqlWriter;

use super::{Namesakes, Source};
use crate::api::path_step;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After an outage, other copies may take this long to begin sending what the primary has dropped.
const GAP_TIMEOUT: Duration = Duration::from_secs(120);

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

/// What the archive was last found to lack, and since when.
#[derive(Default)]
struct Gap(Option<(String, Instant)>);

impl Gap {
    /// A feed that follows takes a gap for the archive's end, until that has stayed the same for too long.
    fn allow(&mut self, outcome: Result<()>, follows: bool, now: Instant) -> Result<()> {
        let error = outcome.as_ref().err().and_then(|it| it.downcast_ref());
        let Some(ArchiveError::Incomplete(lack)) = error.filter(|_| follows) else {
            return outcome;
        };
        if self.0.is_none() {
            eprintln!("note: waiting for the archive to be mended, since {lack}");
        }
        self.0.take_if(|it| it.0 != *lack);
        let (_, since) = self.0.get_or_insert((lack.clone(), now));
        if now - *since < GAP_TIMEOUT {
            Ok(())
        } else {
            outcome
        }
    }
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
        let (mut out, life) = (
            BufWriter::new(io::stdout().lock()),
            past.recording.timeline(),
        );
        let sql = self
            .sql
            .then(|| SqlWriter::begin(&mut out, &self.world, &self.tables, self.after.is_none()));
        let (mut sql, mut gap) = (sql.transpose()?, Gap::default());
        loop {
            let caught_up = feed.catch_up(|it| match &mut sql {
                Some(sql) => Ok(sql.write(&mut out, it)?),
                None => write_json(&mut out, life, it),
            });
            let caught_up = gap.allow(caught_up, self.follow, Instant::now());
            // A feed whose table has been dropped ends, but all that it has given is right.
            if caught_up
                .as_ref()
                .err()
                .is_none_or(|it| it.is::<MissingTable>())
            {
                sql.as_mut()
                    .map(|it| it.end_transaction(&mut out))
                    .transpose()?;
                out.flush()?;
            }
            caught_up?;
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

fn write_json(out: &mut impl Write, life: Option<Timeline>, commit: Commit<'_>) -> Result<()> {
    let life = life.map_or_else(String::new, |it| format!("@{it}"));
    let (position, mut changes) = (commit.position, commit.changes.peekable());
    while let Some(mut change) = changes.next() {
        change["position"] = position.0.into();
        change["time"] = commit.time.0.into();
        change["last"] = changes.peek().is_none().into();
        if changes.peek().is_none() {
            change["cursor"] = format!("{position}{life}").into();
        }
        writeln!(out, "{}", Escaped(&change))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_that_follows_waits_for_as_long_as_a_gap_is_being_filled() {
        let lacking = |what: &str| Err(ArchiveError::Incomplete(what.to_owned()).into());
        let (mut gap, start) = (Gap::default(), Instant::now());
        let mut waits = |what, timeouts| {
            gap.allow(lacking(what), true, start + GAP_TIMEOUT * timeouts)
                .is_ok()
        };

        assert!(waits("1 to 9", 0) && waits("5 to 9", 1));
        assert!(!waits("5 to 9", 2));
        assert!(
            Gap::default()
                .allow(lacking("1 to 9"), false, start)
                .is_err()
        );
    }
}
