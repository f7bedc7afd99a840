//! `reprise changes`: a world's change feed, as JSON lines or as SQL that fills a table.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reprise_archive::{Archive, ArchiveError, Timeline};
use reprise_past::{Commit, ForeignPosition, LEAST_SUCCESSOR_POSITION, MissingTable, Past, Point};
use reprise_types::{Escaped, LogIndex, Position};

use super::change_sql::SqlWriter;

use super::lives::{Unopened, is_unopened};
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

/// The lives that the name had when a feed began to follow it. Each that might still open has the end of its log.
struct Rivals(BTreeMap<Timeline, Option<LogIndex>>);

impl Rivals {
    fn among(lives: &[Archive]) -> Result<Self> {
        let mut rivals = BTreeMap::new();
        for life in lives {
            let end = life.end()?;
            let may_open = lives.len() > 1 && life.deletion()?.is_none() && is_unopened(life)?;
            rivals.insert(life.life(), may_open.then_some(end));
        }
        Ok(Self(rivals))
    }

    /// Whether another life than the feed's `own` has begun or opened since.
    fn have_changed(&mut self, lives: &[Archive], own: Option<Timeline>) -> Result<bool> {
        for life in lives.iter().filter(|it| Some(it.life()) != own) {
            let has_changed = match self.0.get_mut(&life.life()) {
                Some(Some(seen)) => {
                    let end = life.end()?;
                    std::mem::replace(seen, end) != end && !is_unopened(life)?
                }
                known => known.is_none(),
            };
            if has_changed {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Changes {
    /// A feed that follows waits for a world that is being restored.
    fn open(&self) -> Result<(Past, Option<Rivals>)> {
        let mut has_waited = false;
        loop {
            let lives = self.follow.then(|| self.source.lives(&self.world));
            let rivals = lives.map(|it| Rivals::among(&it?)).transpose()?;
            match self
                .source
                .open(&self.world, Namesakes::TakeLatest(Point::End))
            {
                Err(error) if self.follow && error.is::<Unopened>() => {
                    if !std::mem::replace(&mut has_waited, true) {
                        eprintln!("note: waiting, since {error:#}");
                    }
                    thread::sleep(POLL_INTERVAL);
                }
                past => return Ok((past?, rivals)),
            }
        }
    }

    pub(crate) fn run(self) -> Result<()> {
        let (past, mut rivals) = self.open()?;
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
            let Some(rivals) = &mut rivals else {
                return past.recording.check_end();
            };
            let problem = "the world has been restored or has lost some of its past; begin again without --after";
            ensure!(
                !rivals.have_changed(&self.source.lives(&self.world)?, life)?,
                problem
            );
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
    use std::sync::Arc;

    use reprise_archive::{MemoryBucket, Stretch};
    use reprise_types::Epoch;
    use reprise_wal::Entry;

    use super::*;

    #[test]
    fn a_life_that_opens_is_news_to_a_feed_though_its_folder_was_there() {
        let own = Archive::new(Arc::new(MemoryBucket::default()), "w", Timeline::first(1));
        let lives = [own.clone(), own.in_life(Timeline::first(2))];
        let log = |after| {
            let (after, entries) = (LogIndex(after), vec![Entry::sealed(Epoch(1), b"")]);
            lives[1].append(&Stretch { after, entries }).unwrap();
        };
        let mut rivals = Rivals::among(&lives).unwrap();
        let mut have_changed = || rivals.have_changed(&lives, Some(own.life())).unwrap();

        assert!(!have_changed());
        log(5);
        assert!(have_changed());
    }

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
