//! Who has a copy's log: a suspect that is catching up, or a member of the Raft group.

use reprise_disk::snapshot::Label;
use reprise_disk::{Entry, RecordBody, Standing};
use reprise_types::probe::reached;
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex, NodeId};

use super::entries::{Entries, Tip};
use super::group::Group;
use super::message::{Message, Testimony};
use super::suspect::Suspect;
use super::turn::Turn;
use crate::Report;
use crate::limits::{TRIM_ENTRIES, TRIM_PAUSE};

pub(super) enum Stage {
    Suspect(Box<Suspect>),
    /// It joins the group once this write has made the ledger durable.
    Joining {
        ledger: Ledger,
        write: u64,
        was_suspect: bool,
    },
    Member(Box<Group>),
}

/// What a copy keeps on disk, and carries from one stage to the next.
#[derive(Default)]
pub(super) struct Ledger {
    pub standing: Standing,
    pub entries: Entries,
    pub commit: LogIndex,
}

impl Stage {
    pub(super) fn new(ledger: Ledger, write: u64, turn: &mut Turn<'_>) -> Self {
        match ledger.standing.suspect {
            true => Self::Suspect(Box::new(Suspect::new(ledger, turn))),
            false => Self::Joining {
                ledger,
                write,
                was_suspect: false,
            },
        }
    }

    /// A copy's stage once its log has been dropped. What it keeps is its tombstone.
    pub(super) fn emptied(&self, turn: &mut Turn<'_>) -> Self {
        let ledger = Ledger {
            standing: self.standing(),
            entries: Entries::new(
                Tip::default(),
                Vec::new(),
                self.entries().committed_roster(),
            ),
            commit: LogIndex(0),
        };
        Self::new(ledger, 0, turn)
    }

    /// Moves on to the next stage, if it is time.
    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) {
        if let Self::Suspect(suspect) = self
            && let Some(ledger) = suspect.advance(turn)
        {
            turn.write(RecordBody::Commit(ledger.commit));
            let write = turn.write(RecordBody::Standing(ledger.standing));
            *self = Self::Joining {
                ledger,
                write,
                was_suspect: true,
            };
        }
        if let Self::Joining {
            ledger,
            write,
            was_suspect,
        } = self
            && turn.is_flushed(*write)
            && ledger.entries.roster().is_known()
        {
            if *was_suspect {
                turn.report(Report::Cleared {
                    world: turn.world,
                    through: ledger.entries.tip().index,
                });
            }
            *self = Self::Member(Box::new(Group::new(std::mem::take(ledger), turn)));
        }
        turn.roster = self.roster();
    }

    /// Takes a roster that is committed.
    pub(super) fn learn(&mut self, roster: Roster, turn: &mut Turn<'_>) {
        match self {
            Self::Suspect(suspect) => suspect.learn(roster, turn),
            Self::Joining { ledger, .. } => _ = ledger.entries.learn(roster, turn),
            Self::Member(group) => group.learn(roster, turn),
        }
        turn.roster = self.roster();
    }

    /// Who the copy takes the voters to be.
    pub(super) fn roster(&self) -> Roster {
        match self {
            Self::Suspect(suspect) => suspect.roster(),
            _ => self.entries().roster(),
        }
    }

    /// Makes sure that the log goes on from a snapshot. If it does not hold the snapshot's last
    /// entry, which is committed, then it holds nothing of value beyond that.
    pub(super) fn go_on_from(&mut self, snapshot: Label, turn: &mut Turn<'_>) {
        let base @ Tip { epoch, index } = snapshot.into();
        self.learn(snapshot.roster, turn);
        if self.entries().contains(base) {
            return;
        }
        reached("node: a log starts again from a snapshot");
        let mut standing = self.standing();
        if standing.epoch < epoch {
            standing = Standing {
                epoch,
                vote: None,
                ..standing
            };
        }
        turn.write(RecordBody::Standing(standing));
        let write = turn.write(RecordBody::Reset { index, epoch });

        let ledger = Ledger {
            standing,
            entries: Entries::new(base, Vec::new(), self.entries().committed_roster()),
            commit: index,
        };
        let mut stage = Self::new(ledger, write, turn);
        if let (
            Self::Joining { was_suspect, .. },
            Self::Joining {
                was_suspect: still, ..
            },
        ) = (&*self, &mut stage)
        {
            *still = *was_suspect;
        }
        let old = std::mem::replace(self, stage);
        turn.discard(old);
        turn.again();
    }

    /// Drops entries up to `through`, a few at a time, since freeing them all would be a stall.
    pub(super) fn trim(&mut self, through: LogIndex, turn: &mut Turn<'_>) {
        let Self::Member(group) = self else {
            return;
        };
        let base = group.entries().base().index;
        let through = through.min(group.durably_committed());
        if through > base && turn.has_come(turn.host.next_trim_at) {
            reached("node: the log is trimmed");
            let Tip { index, epoch } = group
                .entries_mut()
                .trim(through.min(LogIndex(base.0 + TRIM_ENTRIES)));
            turn.write(RecordBody::Trim { index, epoch });
            turn.host.next_trim_at = turn.wake_after(TRIM_PAUSE);
        }
    }

    /// Makes the log begin earlier, if these entries end where it begins now. Returns the write.
    pub(super) fn prepend(
        &mut self,
        after: Tip,
        entries: Vec<Entry>,
        turn: &mut Turn<'_>,
    ) -> Option<u64> {
        let log = match self {
            Self::Suspect(suspect) => suspect.entries_mut(),
            Self::Joining { ledger, .. } => &mut ledger.entries,
            Self::Member(group) => group.entries_mut(),
        };
        log.prepend(after, &entries).then(|| {
            reached("node: a log is made to begin earlier");
            let base = (after.index, after.epoch);
            turn.write(RecordBody::Earlier { base, entries })
        })
    }

    /// Answers a suspect.
    pub(super) fn testify(&self, nonce: u64) -> Message {
        let log = self.entries();
        let testimony = Box::new(Testimony {
            epoch: self.epoch(),
            tip: log.tip(),
            in_force: log.roster(),
            committed: log.committed_roster(),
        });
        Message::Testify { nonce, testimony }
    }

    /// Answers a suspect.
    pub(super) fn fetch(&self, nonce: u64, after: Tip, max_bytes: usize) -> Message {
        let (log, epoch) = (self.entries(), self.epoch());
        if after.index < log.base().index {
            return Message::Trimmed { base: log.base() };
        }
        let entries = match log.contains(after) {
            true => log
                .between(after.index, log.tip().index, max_bytes)
                .cloned()
                .collect(),
            false => Vec::new(),
        };
        Message::Fetched {
            nonce,
            epoch,
            after,
            entries,
            commit: self.commit(),
        }
    }

    pub(super) fn group(&mut self) -> Option<&mut Group> {
        match self {
            Self::Member(group) => Some(group),
            _ => None,
        }
    }

    pub(super) fn primary(&self) -> Option<NodeId> {
        match self {
            Self::Member(group) => group.primary(),
            _ => None,
        }
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.standing().epoch
    }

    fn standing(&self) -> Standing {
        match self {
            Self::Suspect(suspect) => suspect.ledger().standing,
            Self::Joining { ledger, .. } => ledger.standing,
            Self::Member(group) => group.standing(),
        }
    }

    pub(super) fn entries(&self) -> &Entries {
        match self {
            Self::Suspect(suspect) => &suspect.ledger().entries,
            Self::Joining { ledger, .. } => &ledger.entries,
            Self::Member(group) => group.entries(),
        }
    }

    pub(super) fn commit(&self) -> LogIndex {
        match self {
            Self::Suspect(suspect) => suspect.ledger().commit,
            Self::Joining { ledger, .. } => ledger.commit,
            Self::Member(group) => group.commit(),
        }
    }
}
