//! The snapshot with which a later era's life begins. No moment before a life's first snapshot can be restored from it,
//! so the primary keeps the one that it had as the era began until the archive has it, or the spool.

use reprise_archive::Stretch;
use reprise_snapshot::Snapshot;
use reprise_types::LogIndex;
use reprise_types::probe::{planted, reached};
use reprise_wal::Archived;

use super::spooler::Spooler;
use super::{Brief, Holdings};
use crate::host::context::Context;

#[derive(Default)]
pub(super) struct FirstSnapshot {
    /// The last era that has been seen to.
    era: u64,
    held: Option<Held>,
}

struct Held {
    snapshot: Snapshot,
    /// The log's last entry when the snapshot was picked.
    witness: Stretch,
    /// The next piece for the spool.
    next: u32,
}

impl FirstSnapshot {
    /// The one whose files it needs.
    pub(super) fn held(&self) -> Option<&Snapshot> {
        self.held.as_ref().map(|it| &it.snapshot)
    }

    /// The spool has the pieces before this one, or else all.
    pub(super) fn on_spooled(&mut self, next: Option<u32>) {
        self.held = self
            .held
            .take()
            .zip(next)
            .map(|(held, next)| Held { next, ..held });
    }

    /// `sent` is the last snapshot that the archive has taken or declined. Returns the entry of one that had to be
    /// given up.
    pub(super) fn advance(
        &mut self,
        (known, sent): (Archived, LogIndex),
        is_failing: bool,
        spooler: &mut Spooler,
        brief: &Brief<'_>,
        context: &mut Context<'_>,
    ) -> Option<LogIndex> {
        if self.era < known.life.0 && brief.copy.is_primary && !spooler.is_busy() {
            self.pick(known, brief.copy);
        }
        let held = self.held.as_ref()?;
        let index = held.snapshot.label().index;
        let is_replaced = brief.copy.proven.map(|it| it.label().index) != Some(index);
        let is_at_risk = is_failing || is_replaced || !brief.copy.is_primary || held.next > 0;
        if held.next == 0
            && !spooler.is_busy()
            && (sent == index || (1..=index.0).contains(&known.origin.0))
        {
            self.held = None;
        } else if is_at_risk
            && !spooler.take_snapshot((&held.snapshot, &held.witness), held.next, brief, context)
            && (is_replaced || held.next > 0 || !brief.copy.is_primary)
        {
            reached("node: an era's life cannot begin where the last one ends");
            self.held = None;
            return Some(index).filter(|_| is_failing);
        }
        None
    }

    fn pick(&mut self, known: Archived, copy: &Holdings<'_>) {
        let base = copy.log.base().index;
        // A life that is sent the log from its first entry needs no snapshot to begin with.
        if known.origin > LogIndex(0) || base == LogIndex(0) || planted("era-forgets-its-snapshot")
        {
            return (self.era, self.held) = (known.life.0, None);
        }
        let is_of_this_log = |it: &&Snapshot| {
            it.label().index <= copy.commit && copy.log.contains(it.label().into())
        };
        if let Some(snapshot) = copy.proven.filter(is_of_this_log) {
            let after = LogIndex(copy.commit.0 - 1).max(base);
            let entries = copy
                .log
                .between(after, copy.commit, usize::MAX)
                .cloned()
                .collect();
            let (snapshot, witness) = (snapshot.clone(), Stretch { after, entries });
            (self.era, self.held) = (
                known.life.0,
                Some(Held {
                    snapshot,
                    witness,
                    next: 0,
                }),
            );
        }
    }
}
