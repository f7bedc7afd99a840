//! Archiving the entries that lie before a hole in the log.
//!
//! A copy that has a snapshot from beyond a hole never fills it. If every copy has such a hole, what comes
//! before them is in no log proper, and so each sends what it has, before its next trim drops that.

use reprise_archive::{Archive, Policy, Stretch, Survey, Timeline};
use reprise_replication::Log;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::task::{ArchiveTask, Outcome};
use super::{Brief, Holdings};
use crate::host::context::Context;

#[derive(Default)]
pub(super) struct Salvage {
    /// Of those entries, the ones up to here are archived, or have been given up.
    settled: LogIndex,
    task: ArchiveTask<LogIndex>,
    rest_until: Option<Moment>,
}

impl Salvage {
    pub(super) fn problem(&self) -> Option<&str> {
        self.task.problem.as_deref()
    }

    pub(super) fn settled(&self) -> LogIndex {
        self.settled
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
    pub(super) fn advance(
        &mut self,
        brief: &Brief<'_>,
        cleared: LogIndex,
        context: &mut Context<'_>,
    ) {
        match self.task.take(context) {
            None => {}
            Some(Ok(through)) => {
                (self.settled, self.task.problem) = (self.settled.max(through), None);
            }
            Some(Err(error)) => {
                self.task.fail(&error);
                self.rest_until = Some(context.now() + brief.settings.interval);
            }
        }
        if self.task.is_out()
            || self
                .rest_until
                .is_some_and(|until| !context.has_come(until))
        {
            return;
        }
        let Some((run, after)) = self.next(brief.copy).filter(|it| it.1 < cleared) else {
            return self.task.problem = None;
        };

        let entries = run.between(after, cleared.min(run.last().index), Stretch::BYTES);
        let entries = entries.cloned().collect();
        let (stretch, archive) = (Stretch { after, entries }, brief.archive.clone());
        let policy = brief.settings.policy;
        let job = move || send(&archive, stretch, policy);
        (self.task).send("archive entries from before a hole", context, job);
    }
}

/// Returns the last entry that needs no more sending.
fn send(archive: &Archive, mut stretch: Stretch, policy: Policy) -> Outcome<LogIndex> {
    // A life that has the first entry begins there, and not with a snapshot. But the other copies may have
    // dropped what this one's hole took, because an earlier era's life has it. This life would be left with a gap.
    if stretch.after == LogIndex(0) && was_archived_before(archive, stretch.last(), policy)? {
        reached("node: a later life is spared the start of the log");
        stretch.entries.remove(0);
        stretch.after = LogIndex(1);
    }
    let through = archive.coverage(stretch.after)?.through;
    if through < stretch.last() {
        reached("node: entries from before a hole are archived");
        archive.append(&stretch)?;
    }
    Ok(through.max(stretch.last()))
}

/// Whether an earlier era's life has the log up to `last`, or has let its start expire.
fn was_archived_before(archive: &Archive, last: LogIndex, policy: Policy) -> Outcome<bool> {
    let (life, origin, reach, end) = (archive.life(), LogIndex(0), last, last);
    for era in 0..life.era {
        let earlier = archive.in_life(Timeline {
            era,
            branch: 0,
            ..life
        });
        if !earlier.has_lost(Survey { origin, reach, end }, policy)? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use reprise_archive::MemoryBucket;
    use reprise_types::Epoch;
    use reprise_wal::Entry;

    use super::*;

    const POLICY: Policy = Policy {
        snapshot_interval: Duration::from_secs(60),
        retention: Duration::from_secs(3600),
    };

    fn first_entries(count: usize) -> Stretch {
        Stretch {
            after: LogIndex(0),
            entries: vec![Entry::sealed(Epoch(1), b"entry"); count],
        }
    }

    /// The first life has so many entries, and the next is sent three. Returns how far that then leads
    /// from the start, and from the first entry.
    fn salvaged_after_a_loss(archived: usize) -> [u64; 2] {
        let first = Timeline::first(7);
        let old = Archive::new(Arc::new(MemoryBucket::default()), "world", first);
        old.append(&first_entries(archived)).unwrap();
        let new = old.in_life(Timeline { era: 1, ..first });

        assert_eq!(send(&new, first_entries(3), POLICY).unwrap(), LogIndex(3));
        [0, 1].map(|after| new.coverage(LogIndex(after)).unwrap().through.0)
    }

    #[test]
    fn a_later_life_does_not_begin_with_a_piece_of_what_an_earlier_one_has() {
        assert_eq!(salvaged_after_a_loss(5), [0, 3]);
    }

    #[test]
    fn it_is_sent_all_that_the_earlier_one_lacks() {
        assert_eq!(salvaged_after_a_loss(2), [3, 3]);
    }
}
