//! Noticing that the archive has been emptied, which no sleeping copy would do for itself.
//!
//! A large archive takes a while to empty, and its heartbeats go first. So once the node's has gone, the copies check at
//! ever longer intervals. A note in the data folder says that there has been a heartbeat, and how far those checks have
//! come, so that a restart forgets neither.

use std::io;
use std::time::Duration;

use reprise_types::Moment;
use reprise_types::probe::planted;
use reprise_wal::Folder;

use crate::limits::{FIRST_ARCHIVE_RECHECK, LONGEST_SLEEP};

/// It holds the wait that follows the copies' next check, in seconds, or 0 if no check is due.
const NOTE: &str = "heartbeat";

#[derive(Clone, Copy, Default)]
pub(super) struct Watch {
    /// Whether the archive was last known to have a heartbeat. It is `None` until the note has been read.
    is_there: Option<bool>,
    /// The wait that the note is known to hold.
    noted: Option<Duration>,
    /// When the copies are next to check the archive, and how long after that again.
    check: Option<(Moment, Duration)>,
}

/// What the job that sends a heartbeat has found.
pub(super) struct Finding {
    /// Whether there had been one, and it has gone.
    has_gone: bool,
    /// The wait that an earlier process noted, if this is the first job and one did.
    inherited: Option<Duration>,
    noted: Option<Duration>,
}

impl Watch {
    /// Brings the note up to date, given whether the heartbeat is there if that could be told. It blocks on the disk, and
    /// must come before the next heartbeat is written.
    pub(super) fn review(self, exists: Option<bool>, folder: &dyn Folder) -> Finding {
        let is_first = self.is_there.is_none() && !planted("restart-forgets-an-emptied-archive");
        let inherited = is_first.then(|| read_note(folder)).flatten();
        let has_gone = exists == Some(false) && self.is_there.unwrap_or(inherited.is_some());
        let wait = match has_gone {
            true => FIRST_ARCHIVE_RECHECK,
            false => inherited.or(self.check.map(|it| it.1)).unwrap_or_default(),
        };
        let mut noted = inherited.or(self.noted);
        if (has_gone || exists == Some(true)) && noted != Some(wait) {
            noted = write_note(folder, wait).ok().map(|()| wait);
        }
        Finding {
            has_gone,
            inherited,
            noted,
        }
    }

    pub(super) fn on_beat(&mut self, finding: Finding, is_written: bool, now: Moment) {
        // Every copy checks as its process starts, so the wait that was cut short begins again.
        let resumed = finding.inherited.filter(|it| !it.is_zero());
        self.check = match finding.has_gone {
            true => Some((now, FIRST_ARCHIVE_RECHECK)),
            false => resumed.map(|it| (now + it / 2, it)).or(self.check),
        };
        let was_there = self.is_there.unwrap_or(finding.inherited.is_some());
        self.is_there = Some(was_there && !finding.has_gone || is_written);
        self.noted = finding.noted;
    }

    pub(super) fn is_check_due(&mut self, now: Moment) -> bool {
        let Some((_, wait)) = self.check.take_if(|it| it.0 <= now) else {
            return false;
        };
        // By then each copy checks for itself.
        self.check = (wait < LONGEST_SLEEP).then(|| (now + wait, wait * 2));
        true
    }
}

/// A note that is damaged starts the checks again.
fn read_note(folder: &dyn Folder) -> Option<Duration> {
    let (file, mut bytes) = (folder.open(NOTE).ok()?, [0; 4]);
    let wait = file.read_at(0, &mut bytes).ok();
    let wait = wait.map(|()| Duration::from_secs(u32::from_le_bytes(bytes).into()));
    let wait = wait.filter(|it| *it <= LONGEST_SLEEP * 2);
    Some(wait.unwrap_or(FIRST_ARCHIVE_RECHECK))
}

/// It overwrites in place, which needs no room.
fn write_note(folder: &dyn Folder, wait: Duration) -> io::Result<()> {
    let file = folder.open(NOTE).or_else(|_| folder.create(NOTE))?;
    file.write_at(0, &(wait.as_secs() as u32).to_le_bytes())?;
    file.sync()?;
    folder.sync()
}
