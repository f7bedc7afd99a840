//! What `reprise recover` tells its operator that each world keeps and gives up, and what the archive has of that.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use reprise_archive::{Archive, Bucket};
use reprise_node::survey::{DIRECTORY_NAME, Extent, Forecast, Horizon, Survey};
use reprise_past::{Point, Reach, Recording};
use reprise_types::{Position, Timestamp};
use serde_json::{Value as Json, json};

use super::horizon;
use crate::api::Target;
use crate::backup::outbox::describe_crossed;
use crate::backup::peers::{Disagreement, Records};
use crate::past::{lives, past_of, show};

/// An archive's last position is found by a replay, unless its snapshot is larger than this.
const MAX_REPLAYED_SNAPSHOT_BYTES: u64 = 256 << 20;

/// The archive, or why the worlds cannot be compared with it. It is `None` if the cluster has none.
pub(super) struct Backups(Option<Result<Arc<dyn Bucket>, String>>);

impl Backups {
    /// The nodes' own archive is used only if it is a folder, since a store needs the operator's keys.
    pub(super) fn open(given: Option<&str>, survey: &Survey) -> Self {
        let open = |place| reprise_server::open_bucket(place).map_err(|it| format!("{it:#}"));
        let theirs = survey.0.iter().find_map(|it| it.archive.as_deref());
        Self(given.map(open).or_else(|| {
            Some(match theirs? {
                folder if Path::new(folder).is_dir() => open(folder),
                place => Err(format!(
                    "give `--archive {place}` from a machine that reaches it"
                )),
            })
        }))
    }

    pub(super) fn bucket(&self) -> Option<&Arc<dyn Bucket>> {
        self.0.as_ref()?.as_ref().ok()
    }

    pub(super) fn into_bucket(self) -> Result<Option<Arc<dyn Bucket>>, String> {
        self.0.transpose()
    }

    /// After one failure it is asked nothing more, since worlds are waiting.
    fn look_up(&mut self, name: &str, nonce: u64) -> Option<Result<Option<Backup>, String>> {
        let found = match self.0.as_ref()? {
            Ok(bucket) => Backup::find(bucket, name, nonce).map_err(|it| format!("{it:#}")),
            Err(problem) => Err(problem.clone()),
        };
        if let Err(problem) = &found {
            self.0 = Some(Err(problem.clone()));
        }
        Some(found)
    }
}

/// The latest that the archive can restore of one world.
struct Backup {
    archive: Archive,
    time: Timestamp,
    position: Option<Position>,
    /// What passed between the world and the outside after the position that is kept, if that could be read.
    crossed: Option<Vec<Json>>,
}

impl Backup {
    fn find(bucket: &Arc<dyn Bucket>, name: &str, nonce: u64) -> Result<Option<Self>> {
        let archive = lives::latest_of(bucket, name, nonce)?;
        Ok(Reach::of(&archive)?.pop().map(|reach| Self {
            archive,
            time: reach.until,
            position: None,
            crossed: None,
        }))
    }

    fn replay(&mut self, kept: Extent) -> Result<()> {
        let origin = self.archive.origins()?.pop().context("it is empty")?;
        let snapshot = Recording::open(&self.archive, &origin)?;
        let bytes = snapshot.map_or(0, |(_, it)| it.disk_bytes());
        anyhow::ensure!(bytes <= MAX_REPLAYED_SNAPSHOT_BYTES, "it is too large");
        let past = past_of(Box::new(self.archive.clone()))?;
        let end = past.state_at(Point::End)?.world;
        self.position = Some(end.position());
        let may_have_crossed = end.position() > kept.position
            && (end.outside().news() > 0 || end.outside().totals.webhooks > 0);
        drop(end);
        self.crossed = Some(match may_have_crossed {
            true => past.crossings_after(&past.state_at(end_of(kept))?.world)?,
            false => Vec::new(),
        });
        Ok(())
    }
}

/// A copy that has yet to run all of its log knows only the time at which that ends.
fn end_of(kept: Extent) -> Point {
    match kept.time.filter(|_| !kept.is_position_exact) {
        Some(time) => Point::Time(time),
        None => Point::Position(kept.position),
    }
}

/// The name and the nonce by which the archive knows a world of a survey.
pub(super) fn archived_as<'a>(
    name: &'a str,
    nonce: Option<u64>,
    survey: &Survey,
) -> Option<(&'a str, u64)> {
    match name {
        DIRECTORY_NAME => Some((
            Archive::DIRECTORY,
            survey.0.iter().find_map(|it| it.founding)?.0,
        )),
        _ => Some((name, nonce?)),
    }
}

/// One world's loss.
pub(super) struct Account {
    node: String,
    forecast: Forecast,
    /// It is looked up before the world goes on, and so before that begins a new life in the archive.
    backup: Option<Result<Option<Backup>, String>>,
    pub(super) horizon: Horizon,
    peers: Vec<Disagreement>,
}

impl Account {
    pub(super) fn new(
        name: &str,
        forecast: Forecast,
        survey: &Survey,
        backups: &mut Backups,
    ) -> Self {
        let life = archived_as(name, forecast.nonce, survey);
        let backup = life.and_then(|(name, nonce)| backups.look_up(name, nonce));
        let horizon = (life.zip(backups.bucket()))
            .and_then(|((name, nonce), bucket)| horizon::find(bucket, name, nonce).ok());
        Self {
            horizon: horizon.unwrap_or_default(),
            node: String::new(),
            forecast,
            backup,
            peers: Vec::new(),
        }
    }

    /// A log that has been cut back no longer shows what it had, but has been run, so its position is known.
    pub(super) fn update(&mut self, forecast: Forecast, survey: &Survey) {
        self.node = survey.name(forecast.node);
        self.forecast = Forecast {
            damaged_until: forecast.damaged_until.max(self.forecast.damaged_until),
            ..forecast
        };
    }

    pub(super) fn keeps_nothing(&self) -> bool {
        self.forecast.kept.is_empty
    }

    fn has_more(&self, backup: &Backup) -> bool {
        let kept = self.forecast.kept;
        match backup.position.filter(|_| kept.is_position_exact) {
            Some(position) => position > kept.position,
            None => Some(backup.time) > kept.time,
        }
    }

    /// This may take a while, so it is left until the worlds serve. Without it only the time is shown.
    pub(super) fn find_archived_position(&mut self) {
        if let Some(Ok(Some(backup))) = &mut self.backup {
            _ = backup.replay(self.forecast.kept);
        }
    }

    /// Only a world that serves again can say who its peers are.
    pub(super) fn ask_peers(&mut self, world: &Target, records: &Records) {
        if !self.keeps_nothing() {
            self.peers = records.disagreements(world, None);
        }
    }

    pub(super) fn json(&self) -> Json {
        let kept = self.forecast.kept;
        let archive = match &self.backup {
            None | Some(Ok(None)) => Json::Null,
            Some(Err(problem)) => json!({"problem": problem}),
            Some(Ok(Some(backup))) => json!({
                "life": backup.archive.life().to_string(),
                "position": backup.position,
                "time": show::time(backup.time),
                "has_more": self.has_more(backup),
                "crossed": backup.crossed,
            }),
        };
        json!({
            "node": self.node,
            "keeps_nothing": kept.is_empty,
            "position": kept.position,
            "is_position_exact": kept.is_position_exact,
            "time": kept.time.map(show::time),
            "damaged_until": self.forecast.damaged_until.map(show::time),
            "archive": archive,
            "peers": self.peers,
        })
    }

    pub(super) fn text(&self, name: &str) -> String {
        let mut lines = vec![format!("{name}, from the log of node {}:", self.node)];
        lines.push(format!("  keeps     {}", self.kept()));
        lines.push(format!("  gives up  {}", self.given_up()));
        lines.extend(self.archived(name).map(|it| format!("  archive   {it}")));
        lines.extend(self.peers.iter().map(|it| format!("  messages  {it}")));
        let crossed = match &self.backup {
            Some(Ok(Some(backup))) if backup.crossed.is_some() || self.has_more(backup) => {
                describe_crossed(backup.crossed.as_ref())
            }
            _ => String::new(),
        };
        lines.join("\n") + &crossed
    }

    fn kept(&self) -> String {
        let kept = self.forecast.kept;
        let time = kept.time.map(|it| format!(", at {}", show::time(it)));
        let (position, time) = (kept.position, time.unwrap_or_default());
        match (kept.is_empty, kept.is_position_exact) {
            (true, _) => "nothing, not even its tables".to_owned(),
            (false, true) => format!("every write through position {position}{time}"),
            (false, false) => format!("every write through position {position} or beyond{time}"),
        }
    }

    fn given_up(&self) -> String {
        let which = match self.keeps_nothing() {
            true => "every write",
            false => "any later write",
        };
        match self.forecast.damaged_until.map(show::time) {
            Some(time) => format!("{which}; a damaged log has some, until {time}"),
            None => format!("{which}; the copies that are left cannot tell how many there were"),
        }
    }

    fn archived(&self, name: &str) -> Option<String> {
        let backup = match self.backup.as_ref()? {
            Err(problem) => return Some(format!("was not compared, and may have more: {problem}")),
            Ok(None) => return Some("has nothing of this world".to_owned()),
            Ok(Some(backup)) => backup,
        };
        let position = backup.position.map(|it| format!("position {it}, at "));
        let end = position.unwrap_or_default() + &show::time(backup.time);
        let life = backup.archive.life();
        Some(match self.has_more(backup) {
            true if name == DIRECTORY_NAME => format!(
                "has more, through {end}; until this loss is accepted, `reprise restore --all` in a new cluster brings \
                 that back"
            ),
            true => format!(
                "has more, through {end}; `reprise restore --world {name} --life {life} --as NAME` brings \
                 that back"
            ),
            false => format!("has no more: it ends at {end}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use reprise_archive::{MemoryBucket, Stretch};
    use reprise_node::survey::{Condition, Holding, Inventory};
    use reprise_types::membership::EntryId;
    use reprise_types::{Epoch, FoundingId, LogIndex, WorldId};

    use super::*;

    #[test]
    fn the_directory_is_looked_up_under_its_name_in_the_archive() {
        let (bucket, cluster) = (Arc::new(MemoryBucket::default()), FoundingId(7));
        let (epoch, index) = (Epoch(1), LogIndex(1));
        let (after, entries) = (LogIndex(0), vec![reprise_wal::Entry::sealed(epoch, b"")]);
        let archive = Archive::directory(bucket.clone(), cluster);
        archive.append(&Stretch { after, entries }).unwrap();
        let copy = Holding {
            world: WorldId::DIRECTORY,
            last: EntryId { epoch, index },
            voters: Vec::new(),
            extent: Extent::default(),
            nonce: Some(0),
            condition: Condition::Led,
            gap: None,
            refusal: None,
        };
        let survey = Survey(vec![Inventory {
            founding: Some(cluster),
            copies: vec![copy],
            ..Inventory::default()
        }]);
        let forecast = survey.forecast(WorldId::DIRECTORY).unwrap();

        let account = Account::new(
            DIRECTORY_NAME,
            forecast,
            &survey,
            &mut Backups(Some(Ok(bucket))),
        );

        assert!(account.text(DIRECTORY_NAME).contains("restore --all"));
    }

    #[test]
    fn a_log_that_has_yet_to_be_run_ends_at_its_time_and_not_where_its_copy_stands() {
        let unrun = Extent {
            time: Some(Timestamp(7)),
            ..Extent::default()
        };
        let run = Extent {
            position: Position(9),
            is_position_exact: true,
            ..unrun
        };
        assert!(matches!(end_of(unrun), Point::Time(Timestamp(7))));
        assert!(matches!(end_of(run), Point::Position(Position(9))));
    }
}
