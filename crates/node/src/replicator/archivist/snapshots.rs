//! Offering the archive each proven snapshot of the primary's. It takes only those that it needs.

use reprise_archive::{ArchiveError, Upload};
use reprise_disk::snapshot::SnapshotError;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::Brief;
use super::errand::Errand;
use crate::replicator::turn::Turn;

#[derive(Default)]
pub(super) struct SnapshotSender {
    /// The last snapshot that was taken or found needless, and the one that is being offered.
    done: LogIndex,
    offered: LogIndex,
    rest_until: Option<Moment>,
    errand: Errand<Option<Upload>>,
    pub damage: Option<(LogIndex, String)>,
}

impl SnapshotSender {
    pub(super) fn problem(&self) -> Option<&str> {
        self.errand.problem.as_deref()
    }

    /// The log is `settled` up to some entry. Only then can a gap before a snapshot be told.
    pub(super) fn advance(&mut self, brief: &Brief<'_>, settled: LogIndex, turn: &mut Turn<'_>) {
        let proven = brief.copy.proven.filter(|_| brief.copy.is_primary);
        let index = proven.map(|it| it.label().index);
        match self.errand.take(turn) {
            None => {}
            Some(Ok(None)) => (self.done, self.errand.problem) = (self.offered, None),
            Some(Ok(Some(upload))) if brief.copy.is_primary => {
                let pieces = brief.settings.pieces_per_job;
                (self.errand).send("archive a snapshot", turn, move || upload.step(pieces));
            }
            Some(Ok(Some(_))) => reached("node: a deposed primary leaves an upload unfinished"),
            Some(Err(ArchiveError::Snapshot(_))) if index != Some(self.offered) => {
                reached("node: a snapshot is replaced while it is being archived");
            }
            Some(Err(ArchiveError::Snapshot(damage @ SnapshotError::Damaged { .. }))) => {
                self.damage = Some((self.offered, damage.to_string()));
                return;
            }
            Some(Err(error)) => {
                self.errand.fail(&error);
                self.rest_until = Some(turn.now() + brief.settings.interval);
            }
        }
        if self.errand.is_out() {
            return;
        }

        let Some(snapshot) = proven.filter(|_| index > Some(self.done)) else {
            self.errand.problem = None;
            return;
        };
        if index <= Some(settled) && self.rest_until.is_none_or(|until| turn.has_come(until)) {
            self.offered = snapshot.label().index;
            let (archive, policy) = (brief.archive.clone(), brief.settings.policy);
            let (folder, snapshot) = (turn.folder(), snapshot.clone());
            let plan = move || Upload::plan(archive, policy, folder, snapshot);
            self.errand.send("offer the archive a snapshot", turn, plan);
        }
    }
}
