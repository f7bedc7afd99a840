//! How a copy that may have forgotten something earns its vote back (promise 10).
//!
//! An old disk passes every checksum, so a copy without proof asks *both* other voters how far they
//! have come ([`Inquiry`] finds out who those are). Whatever it once acknowledged is in the log of the primary that counted it, and any
//! vote that it cast is in a candidate's epoch. So it takes the highest epoch, with its vote there
//! spent, fetches the best of the three logs, and only then joins Raft. Suspects answer each other,
//! which is how three of them recover from a power cut.

use std::time::Duration;

use rand::Rng;
use reprise_disk::{Entry, RecordBody, Standing};
use reprise_types::probe::{planted, reached};
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex, Moment, NodeId};

use super::entries::{Entries, Tip};
use super::inquiry::{Finding, Inquiry};
use super::message::{Message, Testimony};
use super::stage::Ledger;
use super::turn::Turn;
use crate::limits::{MAX_RETRY_WAIT, MAX_UNFLUSHED_BYTES};

pub(super) struct Suspect {
    ledger: Ledger,
    /// Ties answers to the present round of questions.
    nonce: u64,
    step: Step,
    ask_at: Moment,
    patience: Duration,
}

enum Step {
    Inquiring(Inquiry),
    /// Our log is the source's as far as `matched`, and must become as good as `goal`.
    Fetching {
        /// What the inquiry found.
        roster: Roster,
        source: NodeId,
        spare: Option<Spare>,
        matched: Tip,
        goal: Tip,
    },
}

/// The other voter, which may still have entries that the source has trimmed.
struct Spare {
    node: NodeId,
    tip: Tip,
    has_the_turn: bool,
}

impl Suspect {
    pub(super) fn new(ledger: Ledger, turn: &mut Turn<'_>) -> Self {
        Self {
            ledger,
            nonce: turn.host.random.random(),
            step: Step::Inquiring(Inquiry::default()),
            ask_at: turn.now(),
            patience: turn.tuning().peer_retry,
        }
    }

    pub(super) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(super) fn entries_mut(&mut self) -> &mut Entries {
        &mut self.ledger.entries
    }

    pub(super) fn roster(&self) -> Roster {
        match &self.step {
            Step::Inquiring(inquiry) => inquiry.roster(&self.ledger.entries),
            Step::Fetching { roster, .. } => *roster,
        }
    }

    /// Takes a roster that is committed. If the world has moved, the source may be gone for good.
    pub(super) fn learn(&mut self, committed: Roster, turn: &mut Turn<'_>) {
        if self.ledger.entries.learn(committed, turn)
            && matches!(self.step, Step::Fetching { roster, .. } if roster.version < committed.version)
        {
            reached("node: a world moves while a suspect fetches its log");
            *self = Self::new(std::mem::take(&mut self.ledger), turn);
        }
    }

    /// What it is waiting for, in words for an operator.
    pub(super) fn explain(&self, turn: &Turn<'_>) -> String {
        let Step::Inquiring(inquiry) = &self.step else {
            return "this copy is catching up with its peers".to_owned();
        };
        let silent = turn.other_members().filter(|&it| !inquiry.has_heard(it));
        let names = silent.map(|member| turn.host.listing.name(member, turn.config()));
        let names: Vec<_> = names.collect();
        if names.is_empty() {
            return "this copy is finding out who its world's voters are".to_owned();
        }
        format!(
            "this copy cannot prove that its disk is up to date, and waits to hear from node {}; \
             if that node is gone for good and this disk is intact, restart with --vouch",
            names.join(" and ")
        )
    }

    pub(super) fn on_message(&mut self, from: NodeId, message: Message, turn: &mut Turn<'_>) {
        match (message, &mut self.step) {
            (Message::Testify { nonce, testimony }, Step::Inquiring(inquiry))
                if nonce == self.nonce =>
            {
                inquiry.hear(from, testimony.tip, testimony.in_force);
                self.learn(testimony.committed, turn);
                self.adopt(testimony.epoch, turn);
            }
            (
                Message::Fetched {
                    nonce,
                    epoch,
                    after,
                    mut entries,
                    commit,
                },
                Step::Fetching {
                    matched,
                    spare,
                    goal,
                    ..
                },
            ) if nonce == self.nonce && after == *matched => {
                // A log that ends in another epoch is the start of the best only where it is committed.
                if (spare.as_ref()).is_some_and(|it| it.node == from && it.tip.epoch != goal.epoch)
                {
                    entries.truncate(commit.0.saturating_sub(after.index.0) as usize);
                    if entries.is_empty() {
                        return;
                    }
                }
                let Some(last) = entries.last() else {
                    reached("node: a suspect's source changed its log");
                    *self = Self::new(std::mem::take(&mut self.ledger), turn);
                    return;
                };
                let index = LogIndex(after.index.0 + entries.len() as u64);
                *matched = Tip {
                    epoch: last.epoch,
                    index,
                };

                self.adopt(epoch, turn);
                self.merge(after.index, entries, turn);
                self.ledger.commit = self.ledger.commit.max(commit.min(index));
                self.ask_now(turn);
            }
            (Message::Trimmed { base }, Step::Fetching { matched, .. })
                if base.index > matched.index =>
            {
                (*matched, self.ledger.commit) = (base, self.ledger.commit.max(base.index));
                self.ask_now(turn);
            }
            _ => {}
        }
    }

    /// Returns the ledger once it can be trusted.
    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) -> Option<Ledger> {
        if let Step::Inquiring(inquiry) = &self.step {
            match inquiry.finding(turn.config().node, &self.ledger.entries) {
                Some(Finding::Bystander) => return Some(self.clear(turn)),
                Some(Finding::Voter) => {
                    self.step = self.begin_fetching(inquiry, turn);
                    self.ask_now(turn);
                }
                None => {}
            }
        }
        if let Step::Fetching { goal, .. } = self.step
            && (self.ledger.entries.tip() >= goal || planted("suspect-skips-fetch"))
        {
            return Some(self.clear(turn));
        }
        turn.roster = self.roster();
        self.ask(turn);
        None
    }

    fn begin_fetching(&self, inquiry: &Inquiry, turn: &Turn<'_>) -> Step {
        let roster = inquiry.roster(&self.ledger.entries);
        let tips = || inquiry.tips().filter(|&(node, _)| roster.names(node));
        let best = tips().max_by_key(|&(node, tip)| (tip, roster.is_voter(node)));
        let (source, goal) = best.unwrap_or((turn.config().node, Tip::default()));
        let matched = self.ledger.entries.at(self.ledger.commit);
        let others = tips().filter(|&(node, _)| node != source);
        let spare = others.max_by_key(|&(_, tip)| tip);
        Step::Fetching {
            roster,
            source,
            spare: spare.map(|(node, tip)| Spare {
                node,
                tip,
                has_the_turn: false,
            }),
            matched: matched.expect("what is committed is in the log"),
            goal,
        }
    }

    fn clear(&mut self, turn: &Turn<'_>) -> Ledger {
        self.ledger.standing.vote = Some(turn.config().node);
        self.ledger.standing.suspect = false;
        std::mem::take(&mut self.ledger)
    }

    fn ask_now(&mut self, turn: &Turn<'_>) {
        self.ask_at = turn.now();
        self.patience = turn.tuning().peer_retry;
    }

    fn ask(&mut self, turn: &mut Turn<'_>) {
        if !turn.has_come(self.ask_at) || turn.host.writes.unflushed_bytes() > MAX_UNFLUSHED_BYTES {
            return;
        }
        let nonce = self.nonce;
        match &mut self.step {
            // Those who have answered may since have moved on to a roster without those who have not.
            Step::Inquiring(_) => {
                (turn.other_members()).for_each(|it| turn.send(it, Message::Inquire { nonce }))
            }
            Step::Fetching {
                source,
                spare,
                matched,
                ..
            } => {
                let (mut asked, after) = (*source, *matched);
                if let Some(spare) = spare.as_mut().filter(|it| it.tip.index > after.index) {
                    // The wait has grown if the last question brought nothing.
                    spare.has_the_turn ^= self.patience != turn.tuning().peer_retry;
                    if spare.has_the_turn {
                        reached("node: a suspect asks the other voter for entries");
                        asked = spare.node;
                    }
                }
                turn.send(asked, Message::Fetch { nonce, after });
                self.patience = MAX_RETRY_WAIT.min(self.patience * 2);
            }
        }
        self.ask_at = turn.wake_after(self.patience);
    }

    fn adopt(&mut self, epoch: Epoch, turn: &mut Turn<'_>) {
        if epoch > self.ledger.standing.epoch {
            self.ledger.standing = Standing {
                epoch,
                vote: None,
                suspect: true,
            };
            turn.write(RecordBody::Standing(self.ledger.standing));
        }
    }

    /// Appends the source's entries, dropping ours only from the first that disagrees.
    fn merge(&mut self, after: LogIndex, mut entries: Vec<Entry>, turn: &mut Turn<'_>) {
        let log = &mut self.ledger.entries;
        let tips = (after.0 + 1..).zip(&entries);
        let tips = tips.map(|(index, entry)| Tip {
            epoch: entry.epoch,
            index: LogIndex(index),
        });
        let known = tips.take_while(|&tip| log.contains(tip)).count();

        let (first, entries) = (
            LogIndex(after.0 + 1 + known as u64),
            entries.split_off(known),
        );
        if !entries.is_empty() {
            reached("node: a suspect fetched entries that it lacked");
            log.replace(first, &entries);
            turn.write(RecordBody::Entries { first, entries });
        }
    }
}

/// What a node tells a suspect about a world of which it has no copy. If it should have one, this is
/// what the empty copy would say, but on a disk that is full or stalled that may never come to be. If
/// it once had one, the directory's roster stands in for the tombstone that was lost.
pub(super) fn answer_without_copy(question: &Message, listed: Roster) -> Option<Message> {
    let (epoch, commit) = Default::default();
    let answer = match *question {
        Message::Inquire { nonce } => Message::Testify {
            nonce,
            testimony: Box::new(Testimony {
                in_force: listed,
                committed: listed,
                ..Testimony::default()
            }),
        },
        Message::Fetch { nonce, after } => Message::Fetched {
            nonce,
            epoch,
            after,
            entries: Vec::new(),
            commit,
        },
        _ => return None,
    };
    reached("node: a suspect asks about a world that is not listed here yet");
    (!planted("unlisted-world-is-silent")).then_some(answer)
}
