//! Handing the lead to another voter without waiting for a time-out.

use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId};

use crate::message::Body;
use crate::{Group, Host};

/// A primary's attempts to hand over.
#[derive(Default)]
pub(crate) struct Transfers {
    present: Option<Transfer>,
    /// How many have begun. Successors take turns, so that one which declines is not asked for ever.
    count: u64,
    /// After one that failed, when the next may begin.
    next_at: Moment,
}

struct Transfer {
    successor: VoterId,
    is_told: bool,
    give_up_at: Moment,
}

impl Group {
    /// Whether a proposal now would be logged. None is during a transfer, so the successor can catch up.
    pub fn takes_entries(&self) -> bool {
        self.is_primary() && self.raft.raft.lead_transferee.is_none()
    }

    /// Starts to hand over, to `successor` or to any voter, or asks the primary to.
    pub fn transfer(&mut self, successor: Option<NodeId>, host: &mut impl Host) {
        if !self.is_primary() {
            if let Some(primary) = self.primary() {
                self.send(primary, Body::Transfer(successor), host);
            }
            return;
        }
        let is_forced = self.is_forced();
        let transfers = &self.leadership().transfers;
        if is_forced || transfers.present.is_some() || !host.has_come(transfers.next_at) {
            return;
        }
        let Some(successor) = self.choose_successor(successor, host) else {
            self.leadership.transfers.next_at = host.wake_after(self.settings.retry);
            return;
        };
        let lag = host
            .lag(successor.node)
            .min(self.settings.transfer_timeout * 4);
        self.raft.transfer_leader(successor.id());
        self.leadership.transfers.count += 1;
        self.leadership.transfers.present = Some(Transfer {
            successor,
            is_told: false,
            // Entries logged after giving up would make the successor lose an election that it has already begun.
            give_up_at: host.wake_after(self.settings.transfer_timeout + lag),
        });
    }

    /// One of the willing voters that have everything committed.
    fn choose_successor(&self, wanted: Option<NodeId>, host: &impl Host) -> Option<VoterId> {
        let is_fit = |&voter: &VoterId| {
            voter.node != self.life.node
                && self.life_of(voter.node) == Some(voter)
                && self.flushed_by(voter) >= Some(self.commit())
                && wanted.is_none_or(|it| it == voter.node)
                && host.is_willing_to_lead(voter.node)
        };
        let mut fit = self.configuration.voters.lives().filter(is_fit);
        let turn = self.leadership.transfers.count + self.settings.rotation + self.epoch().0;
        fit.nth(turn.checked_rem(fit.clone().count() as u64)? as usize)
    }

    pub(crate) fn continue_transfer(&mut self, host: &mut impl Host) {
        let Some(mut transfer) = self.leadership.transfers.present.take() else {
            return;
        };
        if self.has_waited(transfer.give_up_at, host) {
            reached("replication: a transfer is given up");
            self.raft.raft.abort_leader_transfer();
            self.leadership.transfers.next_at = host.wake_after(self.settings.transfer_timeout);
            return self.resign_if_stalled(host);
        }

        // Raft would tell the successor itself, but for the acknowledgement that is being held back.
        let last = self.last_index();
        let is_held_back =
            self.flushed() < last && self.flushed_by(transfer.successor) == Some(last);
        if is_held_back && !std::mem::replace(&mut transfer.is_told, true) {
            reached("replication: the primary hands over ahead of its own disk");
            self.raft.raft.send_timeout_now(transfer.successor.id());
        }
        self.leadership.transfers.present = Some(transfer);
    }

    /// While acknowledgements are held back, Raft sends only a message for each heartbeat, so a successor
    /// may never catch up. Two sound voters need nothing of ours: what is committed is with one of them.
    fn resign_if_stalled(&mut self, host: &mut impl Host) {
        let mut others = self
            .configuration
            .nodes()
            .filter(|&it| it != self.life.node);
        if host.is_disk_stalled() && others.all(|it| host.is_willing_to_lead(it)) {
            reached("replication: a stalled primary resigns");
            self.disbelieve();
            host.wake_at(host.now());
        }
    }
}
