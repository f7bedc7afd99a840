//! A world that had one seat, and has more now.
//!
//! Every other old configuration needs a second node, which remembers that the world has moved on. This one
//! does not, so a voter that is put back from an image of that time is a quorum by itself. It waits a
//! moment to be called before it stands. If the call comes later, nothing that it has done reaches the others:
//! they take no message from it, and tell it to start again. So they do with a learner that has followed it.
//!
//! If it has seated another node by then, two disks hold each history, and only an operator can choose.
//! Every configuration names the [`Growth`] that it comes from, and copies that differ in that stop.
//!
//! Each life of a lone voter leads an epoch of its own, so that what one has logged cannot pass for another's.

use std::collections::BTreeSet;
use std::time::Duration;

use raft::INVALID_ID;
use reprise_types::membership::{Configuration, EntryId, Growth, VoterId};
use reprise_types::{LogIndex, seal};
use reprise_wal::RecordBody;

use crate::message::{Body, Lone};
use crate::rules::{self, era};
use crate::{Group, History, Host, Message};

/// A node that has a seat beside this one dials it more often than this.
const TIME_TO_BE_CALLED: Duration = Duration::from_millis(500);

impl Group {
    /// What to tell the others, if it knows of only one seat.
    pub(crate) fn lone(&self) -> Option<Lone> {
        let seat = self.only_seat()?;
        if self.committed_change(seat).is_some() {
            return None;
        }
        // Any life may stand in for a founder that no one had met, even one that is only replaying the log.
        let is_own =
            |seat: VoterId| self.life.continues(seat) && seat != VoterId::unknown(seat.node);
        match self.configuration.lives().all(is_own) {
            true => Some(Lone::Voter(self.epoch())),
            false => (self.log().at(self.commit())).map(|it| Lone::Learner(it, self.seal_of(it))),
        }
    }

    /// Two lives of a lone voter may, very rarely, draw one epoch. An id alone then names two entries.
    fn seal_of(&self, entry: EntryId) -> Option<[u8; seal::BYTES]> {
        let (log, index) = (self.log(), entry.index);
        (log.contains(entry) && index > log.base().index).then_some(())?;
        let data = &log.between(LogIndex(index.0 - 1), index, 0).next()?.data;
        data.first_chunk().copied().filter(|_| seal::is_on(data))
    }

    fn only_seat(&self) -> Option<VoterId> {
        let seat = self.configuration.lives().next()?;
        let is_only = self.configuration.nodes().all(|it| it == seat.node);
        (is_only && !self.is_forced()).then_some(seat)
    }

    /// Whether it is a lone voter, and has logged no change that would end that.
    fn is_alone(&self) -> bool {
        matches!(self.lone(), Some(Lone::Voter(_)))
            && self
                .only_seat()
                .and_then(|it| self.next_change(it))
                .is_none()
    }

    /// Whether it is alone in an era in which the world has grown. It must not wait to be told so, since the
    /// link may fail before its answer has crossed, and it would then lead.
    pub(crate) fn has_forgotten(&self, growth: Growth) -> bool {
        era(self.epoch()) <= growth.era && self.is_alone()
    }

    /// The one that it knows to be committed. Any other may yet be replaced.
    pub fn growth(&self) -> Option<Growth> {
        let unapplied = || self.committed_change(self.only_seat()?)?.growth;
        self.configuration.growth.or_else(unapplied)
    }

    /// A copy that knows of no seat learns them from the log, which begins with the time alone. So it first puts
    /// on disk that this time is over. It then knows of no seat until it has come to the second.
    pub(crate) fn note_growth(&mut self, message: &Message, host: &mut impl Host) {
        let knows_nothing = self.configuration == Configuration::default();
        if knows_nothing
            && message.growth.is_some()
            && let Some(epoch) = message.leads()
        {
            // It goes by the era too, and Raft may see no message before a snapshot has come.
            if epoch > self.epoch() {
                self.raft.raft.become_follower(epoch.0, INVALID_ID);
                host.write(RecordBody::HardState(self.present_hard_state()));
            }
            self.configuration.growth = message.growth;
            host.write(RecordBody::Configuration(Box::new(self.configuration)));
        }
    }

    /// What to say with a snapshot that it offers.
    pub fn history(&self) -> History {
        let (lone, growth) = (self.lone(), self.growth());
        History { lone, growth }
    }

    /// Whether it may take a snapshot from a copy that says this. It takes none from one whose entries it would refuse.
    pub fn may_borrow_from(&self, History { lone, growth }: History) -> bool {
        let is_suspect = |lone| match (lone, self.growth()) {
            // With no seats to go by it cannot tell a learner that is astray from one that is behind, which will catch up.
            (Lone::Learner(commit, _), Some(own)) if self.configuration.voters.is_empty() => {
                era(commit.epoch) <= own.era
            }
            _ => self.has_outgrown(lone),
        };
        !Growth::are_rivals(self.growth(), growth) && !lone.is_some_and(is_suspect)
    }

    /// Whether it has met a copy of another history, or has been told by one that has.
    pub fn has_rival(&self) -> bool {
        self.recovery.has_rival
    }

    /// Whether this message, or any before it, has shown another history. It passes the word on.
    pub(crate) fn stops_for(&mut self, message: &Message, host: &mut impl Host) -> bool {
        let is_told = matches!(message.body, Body::Rival);
        let is_news = message.growth.is_some()
            && !self.has_rival()
            && (is_told || Growth::are_rivals(self.growth(), message.growth));
        let mut nodes = BTreeSet::new();
        if is_news {
            self.recovery.has_rival = true;
            self.disbelieve();
            nodes.extend(self.copies().chain(host.likely_voters()));
        }
        if self.has_rival() && !is_told {
            nodes.insert(message.from.node);
        }
        nodes.remove(&self.life.node);
        (nodes.into_iter()).for_each(|node| self.send(node, Body::Rival, host));
        self.has_rival()
    }

    /// Whether a message has a configuration that would change the growth that this copy has applied. Within
    /// an era no primary of its own history logs one, and one of another history has said so.
    pub(crate) fn would_change_growth(&self, message: &Message) -> bool {
        let (own, Body::Raft(raft)) = (&self.configuration, &message.body) else {
            return false;
        };
        let mut changes =
            (raft.entries.iter()).filter_map(|it| Configuration::from_entry(&it.data));
        own.growth.is_some()
            && !own.voters.is_empty()
            && changes.any(|it| {
                it.at > own.at && era(it.at.epoch) == era(own.at.epoch) && it.growth != own.growth
            })
    }

    /// Has its next campaign be for [an epoch of its own](rules::lone_epoch), if it is a new life and needs no vote.
    pub(crate) fn choose_lone_epoch(&mut self) {
        if self.only_seat().is_some() && self.is_stand_in() {
            let before = rules::lone_epoch(self.epoch(), self.life).0 - 1;
            self.raft.raft.become_follower(before, INVALID_ID);
        }
    }

    fn committed_change(&self, seat: VoterId) -> Option<Configuration> {
        // The log is as of the last turn. Raft may since have replaced its end, and committed the new entries.
        let raft = &self.raft.raft.raft_log;
        let commit = LogIndex(raft.committed.min(raft.unstable.offset - 1));
        self.next_change(seat).filter(|it| it.at.index <= commit)
    }

    /// The first configuration that it has yet to apply and that names another node than this seat's.
    fn next_change(&self, seat: VoterId) -> Option<Configuration> {
        let applied = LogIndex(self.raft.raft.raft_log.applied);
        let (after, last) = (applied.max(self.log().base().index), self.log().last());
        let entries = self.log().between(after, last.index, usize::MAX);
        let mut changes = entries.filter_map(|it| Configuration::from_entry(&it.data));
        changes.find(|it| it.nodes().any(|node| node != seat.node))
    }

    /// What a lone voter has flushed is committed, though its disk says so only with the next write. If it stood
    /// alone once more in between, it would enter the world with an epoch in which no one else had a say.
    pub(crate) fn commit_own_change(&mut self) {
        let Configuration { voters, .. } = self.configuration;
        let own = (voters.of(self.life.node)).filter(|&it| self.life.continues(it));
        let own = own.filter(|_| voters.len() == 1 && !self.configuration.is_joint());
        if let Some(change) = own.and_then(|seat| self.next_change(seat))
            && change.outgoing == voters
        {
            self.counts.note_commit(change.at.index);
            self.raft.raft.raft_log.commit_to(change.at.index.0);
        }
    }

    /// Whether another copy is, or has followed, a voter that has forgotten that the world has others.
    pub(crate) fn has_outgrown(&self, other: Lone) -> bool {
        let at = self.configuration.at;
        let is_astray = match other {
            Lone::Voter(epoch) if self.configuration.voters.is_empty() => {
                return self.growth().is_some_and(|it| era(epoch) <= it.era);
            }
            Lone::Ahead(epoch) => return era(epoch) == era(self.epoch()),
            Lone::Voter(epoch) => era(epoch) <= era(at.epoch),
            // One that is only behind has committed nothing that came after the world had one seat.
            Lone::Learner(commit, seal) => {
                let own = (self.log().at(commit.index)).filter(|it| it.index <= self.commit());
                let is_later = commit.index > at.index || commit.epoch > at.epoch;
                let is_twin = seal.zip(self.seal_of(commit)).is_some_and(|(a, b)| a != b);
                era(commit.epoch) == era(at.epoch)
                    && (is_later || is_twin || own.is_some_and(|it| it != commit))
            }
        };
        is_astray && rules::has_grown(&self.configuration) && !self.is_forced()
    }

    /// Whether it has not been made again since it said that of itself.
    pub(crate) fn is_still(&self, said: Lone) -> bool {
        match (said, self.lone()) {
            (Lone::Voter(_), _) => self.is_alone(),
            (Lone::Ahead(epoch), Some(Lone::Learner(..))) => self.epoch() == epoch,
            (Lone::Ahead(epoch), None) => {
                self.epoch() == epoch && self.configuration == Configuration::default()
            }
            (Lone::Learner(commit, seal), Some(Lone::Learner(..))) => {
                let own = self.seal_of(commit);
                self.log().reaches(commit) && seal.zip(own).is_none_or(|(a, b)| a == b)
            }
            _ => false,
        }
    }

    /// How long to put off its first campaign.
    pub(crate) fn wait_for_a_call(&self) -> Duration {
        // A founder that has stood before may have been put back to when its seat named no life.
        let is_unseated = self.only_seat() == Some(VoterId::unknown(self.life.node));
        let may_be_outgrown = self.is_alone() || is_unseated && self.epoch().0 > 0;
        TIME_TO_BE_CALLED * u32::from(may_be_outgrown && self.is_stand_in())
    }
}
