//! The *express path*: appends and acknowledgements that go round the `raft` crate's messages and batches.
//!
//! A group *cruises* while its configuration is settled and its log ends in the present epoch. Its primary then sends
//! each seated voter that keeps up an [`Item`] in place of a Raft message. Any other copy is served by Raft, beside them.
//! The node keeps a [`Row`] of each such group, which takes items and flushes so that the group need not be touched.
//!
//! Nothing is added to Raft's argument for safety, for three reasons.
//!
//! 1. An item is a Raft append or its answer. One that does not fit a row is [made into that](Item::into_message).
//! 2. A row does only what Raft would do with the same item, and is [folded](Group::fold) into its group before
//!    the group is read or changed. After any change, the node asks for [a new row](Group::row), and may get none.
//! 3. No row commits anything on a primary. It records acknowledgements, and Raft counts them.

mod item;
mod lead;
mod row;

use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use reprise_types::membership::{EntryId, LEAST_SEATS};
use reprise_types::probe::reached;
use reprise_types::{Guarded, LogIndex};

pub use self::item::Item;
use self::row::{Following, Role, Seat};
pub use self::row::{Outcome, Row};
use crate::{Group, Host};

/// What a group keeps for the express path.
#[derive(Default)]
pub(crate) struct Express {
    pub is_allowed: bool,
    /// Whether the last [`Group::advance`] found a primary that reaches every copy by items.
    pub is_cruising: bool,
    /// Whether the next must run the `raft` crate, however little has happened.
    is_raft_due: bool,
    /// Whether entries have been proposed, and sent to no one.
    pub has_unsent: bool,
    /// The last write that holds entries which the `raft` crate has not given out itself.
    pub write: u64,
    /// No later entry of the log is a configuration.
    pub last_configuration: LogIndex,
    /// The last commit index that the primary has sent in items.
    announced: LogIndex,
    /// The entry that every voter must acknowledge in time, or be sent a heartbeat.
    awaited: LogIndex,
}

impl Express {
    /// For a log that ends at `last`, and has not been searched.
    pub(crate) fn new(last: LogIndex) -> Self {
        Self {
            last_configuration: last,
            ..Self::default()
        }
    }
}

/// Entries that have been logged on the express path. Once their write is durable, the node gives this to the
/// [row](Row::on_flushed), or else to the [group](Group::on_logged_flushed).
#[derive(Clone, Copy, Debug)]
pub struct Logged {
    /// The number of the write.
    pub write: u64,
    /// The id of the life that logged them.
    life: u64,
    /// The last of them. Its epoch is that of the primary which sent it.
    last: EntryId,
}

impl Group {
    /// Whether it may use the express path, which every copy of its world must then understand.
    pub fn allow_express(&mut self, is_allowed: bool) {
        self.express.is_allowed = is_allowed;
    }

    /// Has the next [`advance`](Self::advance) run Raft even if the group cruises. Call it soon after any turn, and
    /// whenever a link goes up or down. Only entries that Raft has seen committed can be trimmed.
    pub fn want_raft(&mut self) {
        self.express.is_raft_due = true;
    }

    /// Whether it cruises, and as the primary sends items to every copy within reach.
    pub fn is_cruising(&self) -> bool {
        self.may_cruise() && (self.express.is_cruising || !self.is_primary())
    }

    /// A row that can act for it as it is now, if it cruises. The row is void once the group has been changed.
    pub fn row(&self) -> Option<Row> {
        let raft = &self.raft.raft;
        if !self.may_cruise() || !raft.raft_log.unstable_entries().is_empty() {
            return None;
        }
        let role = match self.is_primary() {
            true => Role::Primary(self.streams().map(|life| {
                let life = life?;
                Some(Seat::new(life, self.flushed_by(life)?))
            })),
            false => {
                let primary = self.find(raft.leader_id)?;
                (self.peers.get(&primary.node) == Some(&primary)).then_some(())?;
                Role::Replica(Following::new(primary))
            }
        };
        Some(Row {
            heading: self.heading(),
            last: Guarded::new(self.log().end().index),
            commit: Guarded::new(self.commit),
            flushed: Guarded::new(self.flushed()),
            role,
        })
    }

    /// Takes all that its row has done. The row stays valid until the group is changed in any other way.
    pub fn fold(&mut self, row: &mut Row) {
        assert!(
            row.heading == self.heading(),
            "a row has outlived a change to its group"
        );
        match &mut row.role {
            Role::Primary(seats) => seats.iter().flatten().for_each(|it| self.fold_seat(it)),
            Role::Replica(following) => self.fold_entries(following, row.last.get()),
        }
        if row.commit.get() > self.commit {
            // The row holds no configuration, and neither does the rest of the log.
            (self.commit, self.saved_commit) = (row.commit.get(), row.commit.get());
            self.counts.note_commit(self.commit);
            self.raft.raft.raft_log.commit_to(self.commit.0);
        }
        if row.flushed.get() > self.flushed() {
            (self.raft.raft).on_persist_entries(row.flushed.get().0, row.heading.epoch.0);
        }
    }

    fn fold_seat(&mut self, seat: &Seat) {
        let id = seat.life.id();
        if let Some(follower) = self.leadership.followers.get_mut(&id) {
            follower.flushed = follower.flushed.max(seat.flushed.get());
        }
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(id) {
            progress.update_committed(seat.commit.0);
        }
    }

    fn fold_entries(&mut self, following: &mut Following, last: LogIndex) {
        if std::mem::take(&mut following.is_heard) {
            self.election.on_primary_heard();
        }
        if following.entries.is_empty() {
            return;
        }
        let first = LogIndex(self.log().end().index.0 + 1);
        assert_eq!(
            first.0 + following.entries.len() as u64,
            last.0 + 1,
            "a row's entries follow its group's"
        );
        self.counts.note_entries(first);
        (self.raft.mut_store().log).append(following.entries.drain(..));
        self.raft.raft.raft_log.unstable.offset = last.0 + 1;
        self.express.write = following.write;
    }

    /// For entries whose write is durable, when no row would take that news.
    pub fn on_logged_flushed(&mut self, logged: Logged, host: &mut impl Host) {
        let EntryId { epoch, index } = logged.last;
        if logged.life != self.life.id() || !self.log().contains(logged.last) {
            return;
        }
        reached("replication: a group hears of a flush for a row that has gone");
        self.raft.raft.on_persist_entries(index.0, epoch.0);
        if epoch == self.epoch() && !self.is_primary() {
            let answer = eraftpb::Message {
                msg_type: MessageType::MsgAppendResponse,
                to: self.raft.raft.leader_id,
                term: epoch.0,
                index: index.0,
                commit: self.commit.0,
                ..Default::default()
            };
            self.send_raft(answer, host);
        }
    }

    /// Does what can be done without the `raft` crate's messages. Returns whether that is all.
    pub(crate) fn cruise(&mut self, host: &mut impl Host) -> bool {
        let is_raft_due = std::mem::take(&mut self.express.is_raft_due);
        self.express.is_cruising = false;
        let is_plain = self.may_cruise() && (!self.is_primary() || self.lead_by_items(host));
        let raft = &self.raft.raft;
        is_plain
            && !is_raft_due
            && self.unflushed.is_empty()
            && raft.msgs.is_empty()
            && raft.read_states.is_empty()
            && raft.raft_log.unstable_entries().is_empty()
            && raft.raft_log.committed == self.commit.0
    }

    /// Whether an entry that is appended now can change nothing but the end of the log.
    fn may_cruise(&self) -> bool {
        let (raft, voters) = (&self.raft.raft, &self.configuration.voters);
        let has_role = || match raft.state {
            StateRole::Leader => {
                self.takes_entries() && self.leadership.is_settled(self.epoch(), self.last_index())
            }
            StateRole::Follower => raft.leader_id != raft::INVALID_ID,
            StateRole::PreCandidate | StateRole::Candidate => false,
        };
        let searched = self.saved_commit.min(LogIndex(raft.raft_log.applied));
        self.express.is_allowed
            && has_role()
            && self.hard_state.0 == self.present_hard_state()
            && searched >= self.express.last_configuration
            && self.log().end().epoch == self.epoch()
            && !self.configuration.is_joint()
            && voters.len() >= LEAST_SEATS
            && voters.of(self.life.node) == Some(self.life)
            && self.recovery.seating_write.is_none()
            && !self.is_forced()
            && !self.has_rival()
    }
}
