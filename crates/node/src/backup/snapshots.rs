//! Offering the archive each proven snapshot of the primary's. It takes only those that it needs.

use reprise_archive::{ArchiveError, Upload};
use reprise_snapshot::{Snapshot, SnapshotError};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::Brief;
use super::task::ArchiveTask;
use crate::host::context::Context;

#[derive(Default)]
pub(super) struct SnapshotSender {
    /// The last snapshot that was taken or found needless.
    done: LogIndex,
    /// Whether the archive had a snapshot then, and no loss has been reported since.
    has_one: bool,
    /// The one that is being offered or sent.
    pub offered: Option<Snapshot>,
    /// An upload between two of its jobs, and when the last job began.
    resting: Option<Upload>,
    sent_at: Moment,
    rest_until: Option<Moment>,
    task: ArchiveTask<Option<Upload>>,
    pub damage: Option<(LogIndex, SnapshotError)>,
}

impl SnapshotSender {
    pub(super) fn problem(&self) -> Option<&str> {
        self.task.problem.as_deref()
    }

    /// The last snapshot that the archive has taken or declined.
    pub(super) fn done(&self) -> LogIndex {
        self.done
    }

    /// Whether no upload is under way, and the archive has taken or declined this snapshot.
    pub(super) fn is_done_with(&self, snapshot: Option<&Snapshot>) -> bool {
        self.offered.is_none() && snapshot.is_none_or(|it| it.label().index <= self.done)
    }

    /// The archive lacks something, so it may now need a snapshot that it has had or declined.
    /// Unless that `is_reported`, the next upload must still tell if the earlier ones have gone.
    pub(super) fn offer_again(&mut self, is_reported: bool) {
        self.done = LogIndex(0);
        self.has_one &= !is_reported;
    }

    /// The log is `settled` up to some entry. Only then can a gap before a snapshot be told.
    pub(super) fn advance(
        &mut self,
        brief: &Brief<'_>,
        settled: LogIndex,
        context: &mut Context<'_>,
    ) {
        let proven = brief.copy.proven.filter(|_| brief.copy.is_primary);
        let index = proven.map(|it| it.label().index);
        self.collect(index, brief, context);
        if self.resting.take_if(|_| !brief.copy.is_primary).is_some() {
            reached("node: a deposed primary leaves an upload unfinished");
        }
        self.offered
            .take_if(|_| self.resting.is_none() && !self.task.is_out());
        let wanted = proven.filter(|_| index > Some(self.done) && self.damage.is_none());
        if self.task.is_out()
            || self
                .rest_until
                .is_some_and(|until| !context.has_come(until))
        {
            return;
        }

        // A loss is found only once, so its alarm must ring even if this copy has just been deposed.
        if wanted.is_none() {
            self.task.problem = None;
        }

        self.sent_at = context.now();
        if let Some(upload) = self.resting.take() {
            let pieces = brief.settings.pieces_per_job;
            (self.task).send("archive a snapshot", context, move || upload.step(pieces));
        } else if let Some(snapshot) = wanted.filter(|_| index <= Some(settled)) {
            self.offered = Some(snapshot.clone());
            let (archive, policy) = (brief.archive.clone(), brief.settings.policy);
            let (folder, snapshot) = (context.folder(), snapshot.clone());
            let is_sequel = self.has_one;
            let plan = move || Upload::plan(archive, policy, folder, snapshot, is_sequel);
            self.task
                .send("offer the archive a snapshot", context, plan);
        }
    }

    /// `proven` is the snapshot that would be offered now.
    fn collect(&mut self, proven: Option<LogIndex>, brief: &Brief<'_>, context: &mut Context<'_>) {
        let (now, interval) = (context.now(), brief.settings.interval);
        let Some(offered) = self.offered.as_ref().map(|it| it.label().index) else {
            return;
        };
        match self.task.take(context) {
            None => {}
            Some(Ok(None)) => (self.done, self.has_one, self.task.problem) = (offered, true, None),
            // Resting as long as it worked leaves the disk and the network to the log half of the time.
            Some(Ok(upload)) => {
                self.resting = upload;
                self.rest_until = Some(now + now.since(self.sent_at).min(interval));
            }
            Some(Err(ArchiveError::Snapshot(_))) if proven != Some(offered) => {
                reached("node: a snapshot is replaced while it is being archived");
            }
            Some(Err(ArchiveError::Snapshot(damage))) if damage.is_damage() => {
                // This one is not forgotten, and would be offered again at once.
                if let SnapshotError::Unreadable { .. } = damage {
                    self.rest_until = Some(now + interval);
                }
                self.damage = Some((offered, damage));
            }
            Some(Err(error)) => {
                self.has_one &= !matches!(error, ArchiveError::Incomplete(_));
                self.task.fail(&error);
                self.rest_until = Some(now + interval);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::fixture::{INTERVAL, as_a_replica};
    use crate::fixture::{run_jobs, snapshot, with_context};

    fn advance_as_a_replica(sender: &mut SnapshotSender, context: &mut Context<'_>) {
        as_a_replica(|brief| sender.advance(brief, LogIndex(1), context));
    }

    #[test]
    fn a_loss_that_an_upload_finds_is_a_problem_though_its_copy_has_just_been_deposed() {
        with_context(|context| {
            let mut sender = SnapshotSender {
                offered: Some(snapshot(1)),
                ..SnapshotSender::default()
            };
            let loss = || Err(ArchiveError::Incomplete("a snapshot has gone".to_owned()));
            sender.task.send("archive a snapshot", context, loss);
            run_jobs(context);

            advance_as_a_replica(&mut sender, context);
            assert!(sender.problem().is_some());

            context.clocks.steady = context.now() + INTERVAL;
            advance_as_a_replica(&mut sender, context);
            assert_eq!(sender.problem(), None);
        });
    }

    #[test]
    fn that_the_archive_had_a_snapshot_is_forgotten_only_once_a_loss_is_reported() {
        let mut sender = SnapshotSender {
            has_one: true,
            ..SnapshotSender::default()
        };

        sender.offer_again(false);
        assert!(sender.has_one);

        sender.offer_again(true);
        assert!(!sender.has_one);
    }
}
