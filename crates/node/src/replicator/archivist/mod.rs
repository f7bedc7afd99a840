//! A voter's part in keeping the world's archive: what goes there and when, and how long the log
//! waits for it.
//!
//! The primary sends the log as it grows, and now and then a snapshot. But no copy relies on that:
//! each looks for itself before it drops an entry, and sends what it finds missing. So a failover
//! leaves no gap, and the copies need say nothing to each other. Play never waits for any of it.

mod backlog;
mod errand;
mod log;
mod snapshots;

use reprise_actor::{ArchiveNews, ArchiveStatus, Archiving, Progress, Report};
use reprise_archive::Archive;
use reprise_disk::snapshot::Snapshot;
use reprise_replication::Log;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, WorldId};

pub(super) use self::backlog::Backlog;
use self::backlog::Share;
use self::log::{LogSender, Mark};
use self::snapshots::SnapshotSender;
use super::turn::Turn;

#[derive(Default)]
pub(super) struct Archivist {
    /// `None` until the directory has said which world this is, and for ever if there is no archive.
    archive: Option<Archive>,
    log: LogSender,
    snapshots: SnapshotSender,
    share: Share,
    /// What the operator was last told is wrong.
    alarm: Option<String>,
    forsaken: u64,
}

/// What the archivist needs to know of its copy.
pub(super) struct Holdings<'a> {
    pub log: &'a Log,
    pub commit: LogIndex,
    /// How far the state has come, if it is fit to be shown to clients.
    pub shown: Option<&'a Progress>,
    /// The newest snapshot that a majority has borne out.
    pub proven: Option<&'a Snapshot>,
    pub is_primary: bool,
    /// The last entry that may have been run, if the world has ended.
    pub last: Option<LogIndex>,
    /// Whether a deletion is waiting.
    pub is_urgent: bool,
    /// The last entry that nothing else needs the log for.
    pub dispensable: LogIndex,
}

/// What each of its parts works with.
struct Brief<'a> {
    archive: &'a Archive,
    settings: &'a Archiving,
    copy: &'a Holdings<'a>,
}

impl Archivist {
    /// Returns the last entry that the log may drop.
    pub(super) fn advance(&mut self, copy: &Holdings<'_>, turn: &mut Turn<'_>) -> LogIndex {
        let is_wanted = turn.config().archiving.is_some() && turn.world != WorldId::DIRECTORY;
        if !is_wanted || !turn.votes() {
            if self.archive.is_some() {
                *self = Self::default();
            }
            return copy.dispensable;
        }
        let process = turn.host.process.clone();
        let settings = process
            .config
            .archiving
            .as_ref()
            .expect("it was just asked");
        if self.archive.is_none() {
            // A directory that has gone astray could name another world's archive.
            let known = turn.host.agreed_listing.name_and_life(turn.world);
            self.archive =
                known.map(|(name, life)| Archive::new(settings.bucket.clone(), &name, life));
        }

        self.log.note(copy);
        let pressure = self.weigh(settings, copy, turn);
        if let Some(archive) = &self.archive {
            let brief = Brief {
                archive,
                settings,
                copy,
            };
            self.log.advance(&brief, pressure || copy.is_urgent, turn);
            self.snapshots.advance(&brief, self.log.settled(), turn);
        }
        self.review_alarm(turn);

        match planted("trim-before-archiving") {
            true => copy.dispensable,
            false => copy.dispensable.min(self.log.settled()),
        }
    }

    /// Counts the log against the node's allowance while only the archive keeps it from being trimmed,
    /// and gives it up if there is no more room. Returns whether the archive had better hurry.
    fn weigh(&mut self, settings: &Archiving, copy: &Holdings<'_>, turn: &mut Turn<'_>) -> bool {
        let is_held = copy.dispensable > self.log.settled();
        let held = if is_held { copy.log.bytes() } else { 0 };
        let total = self.share.set(held, &turn.host.backlog);
        if is_held && (total > settings.backlog_bytes || turn.host.writes.is_full()) {
            reached("node: the log stops waiting for the archive");
            self.log.forsake(copy.dispensable);
            self.forsaken += 1;
            self.share.set(0, &turn.host.backlog);
            let news = ArchiveNews::Forsaken(copy.dispensable);
            let world = turn.world;
            turn.report(Report::Archive { world, news });
        }
        turn.host.is_leaving || is_held && total > settings.backlog_bytes / 4
    }

    fn review_alarm(&mut self, turn: &mut Turn<'_>) {
        let problem = self.log.problem().or(self.snapshots.problem());
        if problem.is_some() != self.alarm.is_some() {
            self.alarm = problem.map(str::to_owned);
            let news = self
                .alarm
                .clone()
                .map_or(ArchiveNews::Working, ArchiveNews::Failing);
            let world = turn.world;
            turn.report(Report::Archive { world, news });
        }
    }

    /// The snapshot that was found damaged on this node's own disk, if one has been, and how.
    pub(super) fn take_damage(&mut self) -> Option<(LogIndex, String)> {
        self.snapshots.damage.take()
    }

    /// The latest entry that the archive is owed so far.
    pub(super) fn cleared(&self) -> LogIndex {
        self.log.cleared()
    }

    /// Fails, and says why, unless the archive could do without this copy up to `last`.
    pub(super) fn holds(&self, last: LogIndex, turn: &Turn<'_>) -> Result<(), String> {
        match &self.alarm {
            _ if turn.config().archiving.is_none() => Ok(()),
            Some(alarm) => Err(format!("its archive is failing: {alarm}")),
            None if self.archive.is_some() && self.log.settled() >= last => Ok(()),
            None => Err("its archive has yet to catch up".to_owned()),
        }
    }

    pub(super) fn status(&self) -> Option<ArchiveStatus> {
        Some(ArchiveStatus {
            life: self.archive.as_ref()?.life(),
            position: self.log.position(),
            alarm: self.alarm.clone(),
            forsaken: self.forsaken,
        })
    }
}

impl Holdings<'_> {
    /// The latest entry that may be archived. To be committed is not enough: no copy may be able to
    /// run it, and a restore to the end of the archive must not meet such an input.
    fn cleared(&self) -> Option<Mark> {
        let shown = self.shown.map(|it| (it.index, it.position));
        let proven = self.proven.map(|it| (it.label().index, it.position()));
        let marks = shown.into_iter().chain(proven);
        marks.filter(|(index, _)| *index <= self.commit).max()
    }
}
