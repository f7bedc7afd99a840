//! The commands that look into a world's past, and what they share: where it is read from, and how a
//! moment is named.

mod bisect;
mod change_sql;
mod changes;
mod flame_graph;
mod history;
pub(crate) mod live;
pub(crate) mod lives;
mod replay;
pub(crate) mod show;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, thread};

use anyhow::{Result, bail, ensure};
use reprise_archive::{Archive, HeartbeatCache, Timeline};
use reprise_past::restore::{Jobs, Recordings};
use reprise_past::{KeptLog, Past, Point, Recording, Span};
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::{Position, Timestamp, WorldNonce};

pub(crate) use self::bisect::Bisect;
pub(crate) use self::changes::Changes;
pub(crate) use self::history::History;
pub(crate) use self::replay::{Differs, Replay};
use crate::api::path_step;

/// How long a running node is given to note that its last entries are committed, and how often it is asked.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRM_PAUSE: Duration = Duration::from_millis(200);

/// The states that fit in this much stay in memory until a restore sends them. The rest are replayed again.
const KEPT_BYTES: u64 = 1 << 30;

/// Where a world's past is kept.
#[derive(clap::Args)]
#[command(next_help_heading = "Where the past is read from")]
pub(crate) struct Source {
    /// The archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE", env = "REPRISE_ARCHIVE")]
    archive: Option<String>,
    /// Which of the worlds that have had this name, as `reprise backups` lists them
    #[arg(long, value_delimiter = ',', conflicts_with = "data")]
    pub(crate) life: Vec<Timeline>,
    /// A node's data folder instead, which goes back only to its last snapshot or two. It is only read
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Also run the last inputs in that folder, which it does not know to be committed
    #[arg(long, requires = "data")]
    unconfirmed: bool,
    /// Do not run on past the point to compare hashes, as when a later input aborts this program
    #[arg(long)]
    unchecked: bool,
    /// The live world's, if no other of its name will do.
    #[arg(skip)]
    pub(crate) nonce: Option<WorldNonce>,
    #[arg(skip)]
    bucket: OnceLock<Arc<dyn reprise_archive::Bucket>>,
    #[arg(skip)]
    heartbeats: HeartbeatCache,
}

/// For a command that asks the live world unless it has `--at`, and must not when the past was meant.
pub(crate) fn only_with_at(flag: clap::Arg) -> clap::Arg {
    match flag.get_id().as_str() {
        "life" | "data" | "unchecked" => flag.requires("at"),
        _ => flag,
    }
}

/// What to do if several worlds have had the name, and the command line does not say which.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Namesakes {
    /// For a reader that goes as far as this point.
    TakeLatest(Point),
    Refuse,
}

/// A part of one world's past.
#[derive(clap::Args)]
struct Passage {
    /// The world's name
    #[arg(long, short, env = "REPRISE_WORLD", value_parser = path_step)]
    world: String,
    /// Where to begin: a position, a time in UTC (2027-01-04T13:00:00Z), or an age (`15m ago`)
    #[arg(long, value_name = "POINT", value_parser = point)]
    from: Option<Point>,
    /// Where to end
    #[arg(long, value_name = "POINT", value_parser = point, default_value = "latest")]
    to: Point,
    #[command(flatten)]
    source: Source,
}

impl Passage {
    fn open(&self) -> Result<(Past, Span)> {
        let past = self
            .source
            .open(&self.world, Namesakes::TakeLatest(self.to))?;
        let (from, to) = (self.from, self.to);
        Ok((past, Span { from, to }))
    }
}

impl Source {
    /// A store that throttles is waited for. A wrong address or key fails at once.
    pub(crate) fn bucket(&self) -> Result<Arc<dyn reprise_archive::Bucket>> {
        if let Some(bucket) = self.bucket.get() {
            return Ok(bucket.clone());
        }
        let Some(place) = &self.archive else {
            bail!("say where the archive is, with --archive");
        };
        match Archive::lives(&reprise_server::open_bucket(place)?, "probe") {
            Err(error) if !reprise_server::is_throttling(&error) => return Err(error.into()),
            _ => {}
        }
        let bucket = reprise_server::open_bucket_patiently(place)?;
        Ok(self.bucket.get_or_init(|| bucket).clone())
    }

    pub(crate) fn open(&self, world: &str, namesakes: Namesakes) -> Result<Past> {
        let recording: Box<dyn Recording> = match (&self.data, &self.archive) {
            (Some(data), _) => Box::new(self.read_folder(data, world)?),
            (None, Some(_)) => {
                let bucket = self.bucket()?;
                let is_meant = |life: &Timeline| self.nonce.is_none_or(|it| it.0 == life.nonce);
                ensure!(self.life.len() < 2, "one world takes one --life");
                Box::new(
                    match (self.life.first().copied().filter(is_meant), self.nonce) {
                        (Some(life), _) => Archive::new(bucket, world, life),
                        (None, Some(nonce)) => lives::latest_of(&bucket, world, nonce.0)?,
                        (None, None) => lives::choose(&bucket, world, namesakes)?,
                    },
                )
            }
            (None, None) => bail!("say where the past is, with --archive or --data"),
        };
        self.open_recording(recording)
    }

    /// Has the nodes' heartbeats read only once, however many worlds ask.
    pub(crate) fn with_heartbeats(&self, life: Archive) -> Archive {
        life.sharing(self.heartbeats.clone())
    }

    /// How often the nodes archived their logs, or zero if they have not said.
    pub(crate) fn interval(&self) -> Result<Duration> {
        Ok(match self.is_folder() {
            true => Duration::ZERO,
            false => self.heartbeats.get(&*self.bucket()?)?.interval,
        })
    }

    /// What a restore is planned from. It reads each life only as far as that went when it was first looked at.
    pub(crate) fn recordings(&self, jobs: Arc<dyn Jobs>) -> Result<Recordings> {
        reprise_server::name_input_on_abort();
        let bucket = (!self.is_folder()).then(|| self.bucket()).transpose()?;
        let mut recordings = Recordings::new(bucket, runtime()?, jobs);
        (recordings.threads, recordings.may_run_on) = (threads(), !self.unchecked);
        recordings.keep_bytes = KEPT_BYTES;
        self.life.iter().for_each(|&life| recordings.pin(life));
        Ok(recordings)
    }

    pub(crate) fn folder(&self) -> Option<&Path> {
        self.data.as_deref()
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.data.is_some()
    }

    pub(crate) fn open_life(&self, life: Archive) -> Result<Past> {
        self.open_recording(Box::new(life))
    }

    fn open_recording(&self, recording: Box<dyn Recording>) -> Result<Past> {
        Ok(Past {
            may_run_on: !self.unchecked,
            ..past_of(recording)?
        })
    }

    /// The histories of this name that the archive has.
    pub(crate) fn lives(&self, world: &str) -> Result<Vec<Archive>> {
        if self.archive.is_none() {
            return Ok(Vec::new());
        }
        let lives = Archive::lives(&self.bucket()?, world)?.into_iter();
        Ok(lives.map(|it| self.with_heartbeats(it)).collect())
    }

    /// For a command that is about to ask the live world. An archive in the environment is meant for others.
    pub(crate) fn check_unmeant(&self) -> Result<()> {
        ensure!(
            self.archive.is_none() || self.archive == env::var("REPRISE_ARCHIVE").ok(),
            "--archive needs --at, as in `--at latest`; without both, the live world is asked"
        );
        Ok(())
    }

    /// Whether it is the folder of a node that is running.
    pub(crate) fn is_in_use(&self) -> Result<bool> {
        let holder = self.data.as_deref().map(reprise_server::holder);
        Ok(holder.transpose()?.flatten().is_some())
    }

    /// A node notes late what is committed. One that is running is given time to, for the entries that it had
    /// at first. Later ones were not acknowledged when the command began.
    fn read_folder(&self, data: &Path, world: &str) -> Result<KeptLog> {
        let mut kept = reprise_server::read_kept_log(data, world, self.nonce)?;
        let (last, give_up_at) = (kept.last(), Instant::now() + CONFIRM_TIMEOUT);
        if self.unconfirmed {
            kept.log.commit = last;
        }
        while kept.unconfirmed() > 0 && Instant::now() < give_up_at && self.is_in_use()? {
            thread::sleep(CONFIRM_PAUSE);
            kept = reprise_server::read_kept_log(data, world, self.nonce)?;
            if kept.log.commit >= last {
                let committed = kept.log.commit.0 - kept.log.base.0.0;
                kept.log.entries.truncate(committed as usize);
            }
        }
        Ok(kept)
    }
}

pub(crate) fn past_of(recording: Box<dyn Recording>) -> Result<Past> {
    Ok(Past {
        recording,
        runtime: runtime()?,
        threads: threads(),
        may_run_on: true,
    })
}

/// It is shared, so that a module is compiled once however many worlds run it.
pub(crate) fn runtime() -> Result<Arc<Runtime>> {
    static RUNTIME: OnceLock<Arc<Runtime>> = OnceLock::new();
    let fresh = Runtime::new(Compilation::Parallel)?;
    Ok(RUNTIME.get_or_init(|| fresh).clone())
}

fn threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Reads a position, `latest`, a time or an age.
pub(crate) fn point(text: &str) -> Result<Point, &'static str> {
    if text == "latest" {
        return Ok(Point::End);
    }
    if let Ok(position) = text.parse() {
        return Ok(Point::Position(Position(position)));
    }
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let point = match text.strip_suffix("ago").map(str::trim) {
        Some(age) => humantime::parse_duration(age).ok().and_then(|age| {
            let [time, now] = [now.checked_sub(age)?, now].map(|it| Timestamp(0) + it);
            Some(Point::Ago { time, now })
        }),
        None => reprise_query::read_time(text).map(|it| Point::at(it, Timestamp(0) + now)),
    };
    point.ok_or(
        "give a position, `latest`, a time in UTC (2027-01-04T13:00:00Z) or an age (`15m ago`)",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_with_an_offset_is_honoured_even_if_it_has_a_fraction() {
        let at = |ending| point(&format!("2027-01-05T03:23:20{ending}"));

        for ending in [".173+02Z", " CET", "+2:00 or so"] {
            assert!(at(ending).is_err(), "{ending}");
        }
        assert_eq!(at(".173+02:00"), point("2027-01-05T01:23:20.173Z"));
        assert_eq!(at("-00:30"), point("2027-01-05 03:53:20"));
        for ending in [".173", ".173Z", ".173+00:00"] {
            assert_eq!(
                at(ending).map(Point::time),
                Ok(Some(Timestamp(1_799_119_400_173_000)))
            );
        }
    }
}
