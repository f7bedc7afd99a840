//! Changes of configuration: seating a new life, moving, and going down to two seats and back.

use std::cmp::Ordering;

use reprise_replication::rules;
use reprise_types::NodeId;
use reprise_types::membership::{Configuration, Seats};

use crate::flaw::Flaw;
use crate::log::entry_id;
use crate::names::{Host, Hosts};
use crate::quorum::Prefer;
use crate::state::{Role, State};

/// Which nodes a primary means to have seats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Aim {
    /// Those that have them now.
    SameNodes,
    /// Those of the directory's last order.
    Order,
    /// Those of the order before, because it has not heard of the last.
    PreviousOrder,
    /// The two others, because this one has been absent for long or is lost.
    Without(Host),
}

impl State {
    /// The configuration that a primary may follow with another, if there is one.
    fn changeable(&self, host: Host) -> Option<&'static Configuration> {
        let copy = self.copy(host);
        let last = copy.log.configuration();
        let is_settled = last.at.index.0 <= u64::from(copy.applied);
        let may_change = copy.role == Role::Primary
            && copy.forced.is_none()
            && (is_settled || self.has(Flaw::OverlappingChanges))
            && (copy.has_committed_in_epoch() || self.has(Flaw::ChangeBeforeOwnCommit));
        may_change.then_some(last)
    }

    /// What a primary does as soon as it can: it logs a forced configuration, ends a joint one, or appends
    /// its barrier.
    pub(crate) fn follow_through(&mut self, host: Host) {
        if let Some(forced) = self.unlogged_forcing(host) {
            return self.append(host, Some(forced));
        }
        if self.leave_joint(host).is_none() && self.copy(host).log.len() < self.copy(host).barrier {
            self.append(host, None);
        }
    }

    fn leave_joint(&mut self, host: Host) -> Option<()> {
        let joint = self.changeable(host).filter(|it| it.is_joint())?;
        let outgoing = Seats::default();
        self.append(host, Some(Configuration { outgoing, ..*joint }));
        Some(())
    }

    pub(crate) fn enter_joint(&mut self, host: Host, aim: Aim, prefer: Prefer) -> Option<()> {
        let present = self.changeable(host).filter(|it| !it.is_joint())?;
        let (directory, seated) = (&self.directory, Hosts::of_nodes(present.voters.nodes()));
        let (order, nodes) = match aim {
            Aim::SameNodes => (present.order as u8, seated),
            Aim::Without(absent) if seated.len() < 3 || absent == self[host].life.name => {
                return None;
            }
            Aim::Without(absent) => (
                present.order as u8,
                seated.iter().filter(|&it| it != absent).collect(),
            ),
            Aim::Order => (directory.order, directory.target),
            Aim::PreviousOrder => (directory.order.checked_sub(1)?, directory.previous_target),
        };
        // An order never takes a world back to one seat.
        let nodes = match rules::has_grown(present) && nodes.len() == 1 {
            true => nodes.union(seated),
            false => nodes,
        };
        let caught_up = |node: NodeId| {
            let peer = self
                .heard(host, prefer)
                .find(|it| it.life.name.node() == node)?;
            let has_log = peer.agreed >= peer.met_at.max(1) || self.has(Flaw::SeatBeforeCatchingUp);
            // A node whose listing is older than the order may yet drop its copy.
            let keeps_copy = present.names(node)
                || peer.order_seen >= order
                || !self.setup.slow_listings
                || self.has(Flaw::SeatBeforeListing);
            (has_log && keeps_copy).then(|| peer.life.life())
        };
        let kept = match self.has(Flaw::AbsentNodeBlocksChange) {
            true => Seats::default(),
            false => present.voters,
        };
        let voters = rules::next_seats(&kept, nodes.iter().map(Host::node), caught_up)?;
        let is_change = match u64::from(order).cmp(&present.order) {
            Ordering::Less => false,
            Ordering::Equal => voters != present.voters,
            Ordering::Greater => true,
        };
        let outgoing = match self.has(Flaw::NoJointConfiguration) {
            true => Seats::default(),
            false => present.voters,
        };
        let copy = self.copy(host);
        let at = entry_id(copy.epoch, copy.log.len() + 1);
        let joint = Configuration {
            growth: rules::next_growth(present, &voters, at),
            order: order.into(),
            voters,
            outgoing,
            ..*present
        };
        is_change.then(|| self.append(host, Some(joint)))
    }
}
