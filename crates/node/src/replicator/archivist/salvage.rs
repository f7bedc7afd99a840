//! Archiving the entries that lie before a hole in the log.
//!
//! A copy that has a snapshot from beyond a hole never fills it. If every copy has such a hole, what comes
//! before them is in no log proper, and so each sends what it has, before its next trim drops that.

use reprise_archive::Stretch;
use reprise_replication::Log;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::errand::Errand;
use super::{Brief, Holdings};
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(super) struct Salvage {
    /// Of those entries, the ones up to here are archived, or have been given up.
    settled: LogIndex,
    errand: Errand<LogIndex>,
    rest_until: Option<Moment>,
}

impl Salvage {
    pub(super) fn problem(&self) -> Option<&str> {
        self.errand.problem.as_deref()
    }

    /// The first run that is not settled, and the entry after which it is not.
    fn next<'a>(&self, copy: &Holdings<'a>) -> Option<(&'a Log, LogIndex)> {
        let mut runs = copy.log.earlier().iter();
        let run = runs.find(|it| it.last().index > self.settled)?;
        Some((run, self.settled.max(run.base().index)))
    }

    /// The entry after which it has some to send, if it has.
    pub(super) fn owed_after(&self, copy: &Holdings<'_>) -> Option<LogIndex> {
        Some(self.next(copy)?.1)
    }

    pub(super) fn forsake(&mut self, through: LogIndex) {
        self.settled = self.settled.max(through);
    }

    /// It sends nothing beyond `cleared`.
    pub(super) fn advance(&mut self, brief: &Brief<'_>, cleared: LogIndex, turn: &mut Turn<'_>) {
        match self.errand.take(turn) {
            None => {}
            Some(Ok(through)) => {
                (self.settled, self.errand.problem) = (self.settled.max(through), None);
            }
            Some(Err(error)) => {
                self.errand.fail(&error);
                self.rest_until = Some(turn.now() + brief.settings.interval);
            }
        }
        if self.errand.is_out() || self.rest_until.is_some_and(|until| !turn.has_come(until)) {
            return;
        }
        let Some((run, after)) = self.next(brief.copy).filter(|it| it.1 < cleared) else {
            return self.errand.problem = None;
        };

        let entries = run.between(after, cleared.min(run.last().index), Stretch::BYTES);
        let entries = entries.cloned().collect();
        let (stretch, archive) = (Stretch { after, entries }, brief.archive.clone());
        self.errand
            .send("archive entries from before a hole", turn, move || {
                let through = archive.coverage(after)?.through;
                if through < stretch.last() {
                    reached("node: entries from before a hole are archived");
                    archive.append(&stretch)?;
                }
                Ok(through.max(stretch.last()))
            });
    }
}
