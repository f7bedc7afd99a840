//! The commands that look into a world's past, and what they share: where it is read from, and how a
//! moment is named.

mod bisect;
mod history;
mod replay;
pub(crate) mod show;

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use reprise_archive::{Archive, Bucket, Life};
use reprise_past::{Past, Point, Reach, Recording, Span};
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::{Position, Timestamp, WorldNonce};

pub(crate) use self::bisect::Bisect;
pub(crate) use self::history::History;
pub(crate) use self::replay::{Differs, Replay};
use crate::api::path_step;

/// Where a world's past is kept.
#[derive(clap::Args)]
#[command(next_help_heading = "Where the past is read from")]
pub(crate) struct Source {
    /// The archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE", env = "REPRISE_ARCHIVE")]
    archive: Option<String>,
    /// Which of the worlds that have had this name, as `reprise backups` lists them
    #[arg(long, conflicts_with = "data")]
    pub(crate) life: Option<Life>,
    /// A node's data folder instead, which goes back only to its last snapshot or two. It is only read
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The live world's, if no other of its name will do.
    #[arg(skip)]
    pub(crate) nonce: Option<WorldNonce>,
}

/// What to do if several worlds have had the name, and the command line does not say which.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Namesakes {
    TakeLatest,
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
        let past = self.source.open(&self.world, Namesakes::TakeLatest)?;
        let (from, to) = (self.from, self.to);
        Ok((past, Span { from, to }))
    }
}

impl Source {
    pub(crate) fn open(&self, world: &str, namesakes: Namesakes) -> Result<Past> {
        let recording: Box<dyn Recording> = match (&self.data, &self.archive) {
            (Some(data), _) => Box::new(reprise_server::read_kept_log(data, world, self.nonce)?),
            (None, Some(place)) => {
                let bucket = reprise_server::open_bucket(place)?;
                Box::new(self.choose(&bucket, world, namesakes)?)
            }
            (None, None) => bail!("say where the past is, with --archive or --data"),
        };
        Ok(Past {
            recording,
            runtime: Runtime::new(Compilation::Parallel)?,
            threads: thread::available_parallelism().map_or(1, usize::from),
        })
    }

    fn choose(
        &self,
        bucket: &Arc<dyn Bucket>,
        world: &str,
        namesakes: Namesakes,
    ) -> Result<Archive> {
        if let Some(life) = self.nonce.map(|it| Life(it.0)).or(self.life) {
            return Ok(Archive::new(bucket.clone(), world, life));
        }
        let mut lives = Archive::lives(bucket, world)?;
        if lives.len() > 1 {
            let advice = "`reprise backups` lists them, and --life chooses one";
            let problem = format!("{} worlds have been named `{world}`", lives.len());
            anyhow::ensure!(namesakes == Namesakes::TakeLatest, "{problem}; {advice}");
            eprintln!("note: {problem}, and this is the latest; {advice}");
            let end = |it: &Archive| Some(Reach::of(it).ok()?.last()?.until);
            lives.sort_by_cached_key(end);
        }
        lives.pop().with_context(|| {
            let known = Archive::worlds(&**bucket).unwrap_or_default().join(", ");
            format!("the archive has no world `{world}`; it has: [{known}]")
        })
    }
}

/// Reads a position, `latest`, a time or an age.
pub(crate) fn point(text: &str) -> Result<Point, &'static str> {
    if text == "latest" {
        return Ok(Point::End);
    }
    if let Ok(position) = text.parse() {
        return Ok(Point::Position(Position(position)));
    }
    let time = match text.strip_suffix("ago").map(str::trim) {
        Some(age) => {
            (humantime::parse_duration(age).ok()).and_then(|it| SystemTime::now().checked_sub(it))
        }
        None => humantime::parse_rfc3339_weak(text).ok(),
    };
    let since_1970 = time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    (since_1970.map(|it| Point::Time(Timestamp(0) + it))).ok_or(
        "give a position, `latest`, a time in UTC (2027-01-04T13:00:00Z) or an age (`15m ago`)",
    )
}
