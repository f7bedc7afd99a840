//! How far a log has reached, as said outside it. A log that has lost its last files looks whole by itself.

use std::io::ErrorKind;

use reprise_types::{LogIndex, wire};

use crate::error::at;
use crate::heartbeat::HEARTBEATS;
use crate::{Archive, ArchiveError, Result, envelope};

/// No world can have this name.
const ENDS: &str = ".ends";

impl Archive {
    /// Notes that the log has reached an entry. A note that arrives late replaces a later one, and is still true.
    pub fn note_end(&self, last: LogIndex) -> Result<()> {
        let path = self.note_path();
        let sealed = envelope::seal(&path, &wire::encode(&last));
        self.bucket.put(&path, sealed).map_err(at(&path))
    }

    /// The mark of a deletion says as much. A store may forbid removals, and the note does no harm.
    pub(crate) fn forget_end(&self) {
        _ = self.bucket.remove(&[self.note_path()]);
    }

    /// Whether the world has been deleted, and this has its log to the end.
    pub fn is_complete(&self) -> Result<bool> {
        match self.deletion()? {
            Some(deletion) => Ok((LogIndex(1)..=self.end()?).contains(&deletion.last)),
            None => Ok(false),
        }
    }

    /// Fails if its last files have gone, have been left out of a listing, or had yet to come when it was deleted.
    pub fn check_end(&self) -> Result<()> {
        // The log is listed last, since all of them may grow meanwhile.
        let seen = self.heartbeats.get(&*self.bucket)?.archived(self.life());
        let seen = seen.max(self.noted_end()?);
        let deleted_at = self.deletion()?.unwrap_or_default().last;
        let (end, log) = (self.end()?, self.path("log"));
        let problem = if end < deleted_at {
            format!(
                "the world was deleted at entry {deleted_at}. To restore what there is, give --at the end that `reprise backups` shows"
            )
        } else if end < seen {
            format!(
                "a node has seen it reach {seen}. If the rest is lost for good, move {HEARTBEATS}/ and {ENDS}/ aside to restore what there is"
            )
        } else {
            return Ok(());
        };
        Err(ArchiveError::Incomplete(format!(
            "{log} ends with entry {end}, and {problem}"
        )))
    }

    /// A note that is damaged says nothing.
    fn noted_end(&self) -> Result<LogIndex> {
        let path = self.note_path();
        let body = match self.bucket.get(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(LogIndex(0)),
            sealed => envelope::open(&path, &sealed.map_err(at(&path))?),
        };
        let body = body.or_else(ArchiveError::or_default_if_damaged)?;
        Ok(wire::decode(&body).unwrap_or_default())
    }

    fn note_path(&self) -> String {
        let (world, life) = self.place();
        format!("{ENDS}/{world}_{life}")
    }
}
