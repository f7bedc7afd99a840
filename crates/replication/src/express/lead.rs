//! A cruising primary's turn: it counts acknowledgements, logs what has been proposed, and sends items.

use raft::ProgressState;
use raft::eraftpb::{self, EntryType};
use reprise_types::membership::{MAX_SEATS, VoterId};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId};
use reprise_wal::Entry;

use super::Logged;
use crate::primary::QUIET_RETRIES;
use crate::{Group, Host};

/// Larger entries go by Raft's messages, which a slow link cuts into parts and keeps track of.
const MAX_ITEM_BYTES: usize = 8 << 10;

/// Other voters that have been sent the whole log, as far as it has been written.
type Streams = [Option<VoterId>; MAX_SEATS - 1];

impl Group {
    /// Each is the seated life of its node, so none is a stand-in, an heir without a seat or a learner.
    pub(super) fn streams(&self) -> Streams {
        let next = self.log().end().index.0 + 1;
        let is_streaming =
            |it: &raft::Progress| it.state == ProgressState::Replicate && it.next_idx == next;
        let mut lives = self.configuration.voters.lives().filter(|seat| {
            self.peers.get(&seat.node) == Some(seat)
                && (self.raft.raft.prs().get(seat.id())).is_some_and(is_streaming)
        });
        std::array::from_fn(|_| lives.next())
    }

    /// Returns whether that leaves nothing for [`Group::lead`] to do.
    pub(super) fn lead_by_items(&mut self, host: &mut impl Host) -> bool {
        let mut streams = self.streams().map(|it| it.filter(|it| host.is_up(it.node)));
        if streams.iter().all(Option::is_none)
            || !self.has_flushed_hard_state(host)
            || !self.do_proposals_fit_an_item()
        {
            return false;
        }
        for stream in &mut streams {
            stream.take_if(|life| !self.count_acknowledgement(*life));
        }
        self.raft.raft.maybe_commit();

        let after = self.log().end().index;
        let entries = self.write_proposals(host);
        let is_commit_news = self.commit > self.express.announced && !self.leadership.is_quiet;
        let has_news = !entries.is_empty() || is_commit_news;
        if has_news {
            self.send_items(streams, after, &entries, host);
        }

        let has_others = self.send_to_the_others(streams, has_news, host);
        self.express.is_cruising = !has_others;
        !has_others && !self.is_heartbeat_due(streams, host)
    }

    fn do_proposals_fit_an_item(&self) -> bool {
        let proposals = self.raft.raft.raft_log.unstable_entries();
        let bytes: usize = proposals.iter().map(|it| it.data.len() + 1).sum();
        let is_plain = |it: &eraftpb::Entry| it.entry_type == EntryType::EntryNormal;
        bytes <= MAX_ITEM_BYTES.min(self.settings.message_bytes) && proposals.iter().all(is_plain)
    }

    /// Tells Raft how much of what the primary has flushed a life has too. Returns whether it may be sent more.
    fn count_acknowledgement(&mut self, life: VoterId) -> bool {
        let mut index = self.flushed_by(life).unwrap_or_default();
        if !planted("items-commit-before-primary-flush") {
            index = index.min(self.flushed());
        }
        self.counts.note_acknowledgement(index);
        let progress = self.progress_of(life);
        if progress.maybe_update(index.0) {
            progress.ins.free_to(index.0);
        }
        !progress.is_paused()
    }

    fn write_proposals(&mut self, host: &mut impl Host) -> Vec<Entry> {
        self.express.has_unsent = false;
        let proposals = std::mem::take(&mut self.raft.raft.raft_log.unstable.entries);
        let unstable = &mut self.raft.raft.raft_log.unstable;
        unstable.offset += proposals.len() as u64;
        unstable.entries_size = 0;

        let write = self.write(&proposals, host);
        if !proposals.is_empty() {
            reached("replication: a primary logs by the express path");
            self.express.write = write;
            host.await_flush(Logged {
                write,
                life: self.life.id(),
                last: self.log().end(),
            });
        }
        let entry = |it: eraftpb::Entry| Entry {
            epoch: self.epoch(),
            data: it.data,
        };
        proposals.into_iter().map(entry).collect()
    }

    fn send_items(
        &mut self,
        streams: Streams,
        after: LogIndex,
        entries: &[Entry],
        host: &mut impl Host,
    ) {
        self.express.announced = self.commit;
        for life in streams.into_iter().flatten() {
            if !entries.is_empty() {
                (self.progress_of(life)).update_state(after.0 + entries.len() as u64);
            }
            let item = (self.heading()).item(life, after, self.commit, Some(entries.to_vec()));
            host.send_item(life.node, item);
        }
    }

    /// Has Raft send any news to the copies within reach that get no items. Returns whether there are any.
    fn send_to_the_others(&mut self, streams: Streams, has_news: bool, host: &impl Host) -> bool {
        let is_other = |node| {
            node != self.life.node
                && streams.iter().flatten().all(|it| it.node != node)
                && host.is_up(node)
        };
        let others = self.copies().filter(|&it| is_other(it));
        let others = Vec::from_iter(others.filter_map(|it| self.life_of(it)));
        for life in others.iter().filter(|_| has_news) {
            if self.raft.raft.prs().get(life.id()).is_some() {
                reached("replication: Raft serves a copy beside the express path");
                self.raft.raft.send_append(life.id());
            }
        }
        !others.is_empty()
    }

    /// Some of a node's messages have been lost. Returns whether an acknowledgement may be among them, which a
    /// heartbeat then asks for again.
    pub(crate) fn on_acknowledgements_lost(&mut self, node: NodeId, now: Moment) -> bool {
        let last = self.last_index();
        let flushed = self.life_of(node).and_then(|it| self.flushed_by(it));
        let is_awaited = self.express.is_cruising && flushed.is_some_and(|it| it < last);
        if is_awaited {
            (self.express.awaited, self.leadership.heartbeat_at) = (last, Some(now));
        }
        is_awaited
    }

    /// A heartbeat makes up for a last item that is lost. A voter that is late is nearly always only busy, and a link
    /// [tells](Group::on_messages_lost) of what it loses. So one is due only if a voter has long left an entry
    /// unacknowledged. No one acknowledges a commit, so one also follows as long after the last entry.
    fn is_heartbeat_due(&mut self, streams: Streams, host: &mut impl Host) -> bool {
        let (lives, last) = (streams.into_iter().flatten(), self.last_index());
        let least = lives.clone().filter_map(|it| self.flushed_by(it)).min();
        let least = least.unwrap_or_default();
        let prs = self.raft.raft.prs();
        let is_commit_known =
            (lives.filter_map(|it| prs.get(it.id()))).all(|it| it.committed_index >= self.commit.0);

        let leadership = &mut self.leadership;
        let due = Some(host.now() + self.settings.retry * QUIET_RETRIES);
        if least < last {
            if least >= self.express.awaited || leadership.heartbeat_at.is_none() {
                (self.express.awaited, leadership.heartbeat_at) = (last, due);
            }
        } else if is_commit_known {
            leadership.heartbeat_at = None;
        } else if leadership.settled != last.0 || leadership.heartbeat_at.is_none() {
            (leadership.settled, self.express.awaited) = (last.0, last);
            leadership.heartbeat_at = due;
        }
        (leadership.heartbeat_at).is_some_and(|due| host.has_come(due))
    }

    fn progress_of(&mut self, stream: VoterId) -> &mut raft::Progress {
        let progress = self.raft.raft.mut_prs().get_mut(stream.id());
        progress.expect("Raft tracks every stream")
    }
}
