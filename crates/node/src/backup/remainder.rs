//! What a copy still owes the archive as its world is deleted.
//!
//! The primary answers for the archive's end, but others may be alone in having what fills a gap before that. So
//! each keeps its spool and its unsent entries until it has looked. It adds nothing beyond the end, which a restore
//! may have read already. A deletion may be forced because the archive fails, so the copy tries only a few times.

use std::sync::Arc;

use reprise_archive::{Archive, Spool, Stretch};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_replication::Log;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::spool_of;
use super::task::{ArchiveTask, Outcome};
use crate::host::backlog::Share;
use crate::host::context::Context;
use crate::limits::LAST_ARCHIVE_TRIES;

pub(crate) struct Remainder {
    unsent: Arc<Unsent>,
    task: ArchiveTask<()>,
    failures: u32,
    rest_until: Moment,
}

/// The entries in `(after, last]` of a log, which have not been seen in the archive.
pub(super) struct Unsent {
    pub archive: Archive,
    pub log: Log,
    pub after: LogIndex,
    pub last: LogIndex,
    /// They still count against the node's backlog.
    pub _share: Share,
}

impl Remainder {
    pub(super) fn new(unsent: Unsent) -> Self {
        Self {
            unsent: Arc::new(unsent),
            task: ArchiveTask::default(),
            failures: 0,
            rest_until: Moment(0),
        }
    }

    /// Returns whether it has done all that it will.
    pub(crate) fn advance(&mut self, context: &mut Context<'_>) -> bool {
        if let Some(outcome) = self.task.take(context) {
            self.failures += u32::from(outcome.is_err());
            if outcome.is_ok() || self.failures == LAST_ARCHIVE_TRIES {
                return true;
            }
            self.rest_until = context.now() + MAX_RETRY_WAIT;
        }
        if !self.task.is_out() && context.has_come(self.rest_until) {
            let (unsent, spool) = (self.unsent.clone(), spool_of(context));
            let job = move || unsent.fill_gaps(&spool);
            self.task.send("fill the archive's gaps", context, job);
        }
        false
    }
}

impl Unsent {
    fn fill_gaps(&self, spool: &Spool) -> Outcome<()> {
        let Self { archive, log, .. } = self;
        if !spool.is_empty()? {
            spool.send(archive, archive.end()?)?;
        }
        let mut after = archive.coverage(self.after.max(log.base().index))?.through;
        if after >= self.last {
            return Ok(());
        }
        let last = self.last.min(log.last().index).min(archive.end()?);
        while after < last {
            reached("node: a deleted world's copy fills a gap");
            let entries = log.between(after, last, Stretch::BYTES).cloned().collect();
            let stretch = Stretch { after, entries };
            if !archive.offer(&stretch)? {
                break;
            }
            after = stretch.last();
        }
        Ok(())
    }
}
