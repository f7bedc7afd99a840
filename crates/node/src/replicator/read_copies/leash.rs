//! A read copy runs an entry only once a voter that serves has run it.
//!
//! Otherwise one with another binary could show an input that stops every voter, and be gone when
//! they agree to fail that input. As it is, a read copy shows nothing that a voter would not object
//! to failing, so its own consent is never needed.

use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};
use serde::{Deserialize, Serialize};

use crate::replicator::message::{FollowMessage, Message};
use crate::replicator::turn::Turn;

/// How far a voter that serves has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::replicator) struct Lead {
    /// The last entry that it has run.
    pub run: LogIndex,
    /// Any input that it failed instead has its motion here or before.
    pub motions: LogIndex,
}

#[derive(Default)]
pub(in crate::replicator) struct Leash {
    heard: Lead,
    /// The last entry that may be run.
    end: LogIndex,
    /// When to ask, if the log stays ahead of `end`. The primary usually tells before then.
    ask_at: Option<Moment>,
}

impl Leash {
    pub(in crate::replicator) fn on_lead(&mut self, lead: Lead) {
        if lead.run >= self.heard.run {
            self.heard = lead;
        }
    }

    /// The last entry that may be run, of a log that has been read as far as `commit`.
    pub(in crate::replicator) fn allow(
        &mut self,
        commit: LogIndex,
        turn: &mut Turn<'_>,
    ) -> LogIndex {
        if self.heard.motions <= commit && self.heard.run > self.end {
            (self.end, self.ask_at) = (self.heard.run, None);
        }
        if commit > self.end {
            self.ask(turn);
        }
        commit.min(self.end)
    }

    fn ask(&mut self, turn: &mut Turn<'_>) {
        let wait = turn.tuning().peer_retry;
        if turn.has_come(*self.ask_at.get_or_insert(turn.now() + wait)) {
            reached("node: a read copy asks how far the voters have come");
            for voter in turn.other_voters() {
                turn.send(voter, Message::Follow(FollowMessage::HowFar));
            }
            self.ask_at = Some(turn.wake_after(wait));
        }
    }
}
