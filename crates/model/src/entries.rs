//! An entry's way from appended to flushed, committed, applied and trimmed.

use reprise_types::membership::Configuration;

use crate::flaw::Flaw;
use crate::log::Log;
use crate::names::Host;
use crate::network::Message;
use crate::quorum::Prefer;
use crate::state::{Role, State};

impl State {
    pub(crate) fn append(&mut self, host: Host, change: Option<Configuration>) {
        let copy = self.copy_mut(host);
        copy.log = copy.log.appended(copy.epoch, change);
    }

    /// A follower flushes before it answers, unless all that it has learned is a commit index.
    pub(crate) fn accept_entries(&mut self, message: Message) {
        let copy = self.copy_mut(message.to);
        if !copy.log.starts_with(message.log) {
            if !message.log.starts_with(copy.committed()) {
                self.history.has_lost_entry = true;
                return;
            }
            (copy.log, copy.flushed) = (message.log, 0);
        }
        copy.commit = copy.commit.max(message.commit);
        if copy.flushed < copy.log.len() {
            self.flush(message.to);
        }
        self.answer(&message, message.log.len());
    }

    pub(crate) fn flush(&mut self, host: Host) {
        let writes_commit = !self.has(Flaw::CommitNotWritten);
        let copy = self.copy_mut(host);
        copy.flushed = copy.log.len();
        copy.flushed_commit = if writes_commit {
            copy.commit
        } else {
            copy.trimmed
        };
    }

    pub(crate) fn commit(&mut self, host: Host, prefer: Prefer) -> Option<()> {
        let copy = self.copy(host);
        if copy.role != Role::Primary || copy.commit == copy.log.len() {
            return None;
        }
        let (committed, epoch) = (copy.log.prefix(self.commit_index(host, prefer)), copy.epoch);
        let is_own = committed.epoch() == epoch || self.has(Flaw::CommitEarlierEpoch);
        if committed.len() <= copy.commit || !is_own {
            return None;
        }
        let replicas = copy.peers.iter().flatten();
        let holders = 1 + replicas.filter(|it| it.agreed >= committed.len()).count();
        let is_durable = copy.flushed >= committed.len() && holders >= self.holders();
        self.history.has_hasty_commit |= !is_durable;
        self.copy_mut(host).commit = committed.len();
        self.note_committed(committed, epoch);
        Some(())
    }

    pub(crate) fn note_committed(&mut self, committed: Log, epoch: u8) {
        let history = &mut self.history;
        if !history.committed.starts_with(committed) && !history.is_void(epoch) {
            history.has_lost_entry |= !committed.starts_with(history.committed);
            (history.committed, history.committed_in) = (committed, epoch);
        }
    }

    pub(crate) fn apply(&mut self, host: Host) {
        let (node, leads_on) = (self[host].life.name.node(), self.has(Flaw::LeaverLeadsOn));
        let copy = self.copy_mut(host);
        let (before, after) = (copy.applied, copy.commit.min(copy.flushed));
        if after <= before {
            return;
        }
        copy.applied = after;
        let configuration = copy.log.prefix(after).configuration();
        copy.forced.take_if(|it| it.last() < configuration.at);
        let is_news = configuration.at.index.0 > u64::from(before) && copy.forced.is_none();
        if copy.role == Role::Primary && is_news {
            copy.barrier = copy.log.len() + 1;
            if !configuration.names(node) && !leads_on {
                copy.follow(copy.epoch);
            }
        }
    }

    /// A copy fetches any peer's snapshot, if its own log does not reach that far.
    pub(crate) fn install_snapshot(&mut self, from: Host, to: Host) -> Option<()> {
        let base = self.copy(from).log.prefix(self.copy(from).trimmed);
        let copy = self.copy_mut(to);
        if copy.log.starts_with(base) {
            return None;
        }
        let is_consistent = base.starts_with(copy.committed());
        copy.follow(base.epoch());
        let len = base.len();
        (copy.log, copy.trimmed, copy.flushed) = (base, len, len);
        (copy.commit, copy.flushed_commit, copy.applied) = (len, len, len);
        self.history.has_lost_entry |= !is_consistent;
        Some(())
    }

    /// A snapshot takes the place of all that is applied.
    pub(crate) fn trim(&mut self, host: Host) -> Option<()> {
        let copy = self.copy_mut(host);
        (copy.trimmed < copy.applied).then(|| {
            copy.trimmed = copy.applied;
            copy.flushed_commit = copy.flushed_commit.max(copy.trimmed);
        })
    }
}
