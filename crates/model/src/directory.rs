//! The world's row in the directory, and the copies that nodes create and drop because of it.

use reprise_replication::rules;

use crate::flaw::Flaw;
use crate::log::{EPOCHS_PER_ERA, Log};
use crate::names::{Host, Hosts};
use crate::state::{Replica, Role, State, Variant};

/// The world's placement, as the directory has it or as a node has read it.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Listing {
    /// The log up to the last configuration that a primary has reported.
    pub(crate) reported: Log,
    pub(crate) order: u8,
    pub(crate) target: Hosts,
    pub(crate) previous_target: Hosts,
    /// The nodes that have a seat, or may be given one.
    pub(crate) involved: Hosts,
}

impl Listing {
    pub(crate) fn first(log: Log) -> Self {
        let founders = Hosts::of_nodes(log.prefix(0).configuration().nodes());
        Self {
            reported: log.prefix(0),
            order: 0,
            target: founders,
            previous_target: founders,
            involved: founders,
        }
    }

    pub(crate) fn voters(&self) -> Hosts {
        Hosts::of_nodes(self.reported.configuration().nodes())
    }

    pub(crate) fn is_carried_out(&self) -> bool {
        self.reported.configuration().order == u64::from(self.order)
    }
}

impl State {
    pub(crate) fn order(&mut self, target: Hosts) -> Option<()> {
        let forgets = self.has(Flaw::ReplacedOrderForgotten);
        let row = &mut self.directory;
        if target == row.target {
            return None;
        }
        if forgets {
            row.involved = row.voters();
        }
        (row.order, row.previous_target, row.target) = (row.order + 1, row.target, target);
        row.involved = row.involved.union(target);
        Some(())
    }

    /// A primary tells the directory of its configuration.
    pub(crate) fn report(&mut self, host: Host) -> Option<()> {
        let copy = self.copy(host);
        let applied = copy.log.prefix(copy.applied).to_configuration();
        let is_known_to_quorum = copy.commit >= copy.barrier
            || self.setup.variant == Variant::B
            || self.has(Flaw::NoEntryBeforeReport);
        let is_ready = copy.role == Role::Primary && copy.forced.is_none() && is_known_to_quorum;
        let row = &mut self.directory;
        if !is_ready || applied.configuration().is_joint() || applied.last() <= row.reported.last()
        {
            return None;
        }
        row.reported = applied;
        let seated = Hosts::of_nodes(applied.configuration().nodes());
        row.involved = seated.union(if row.is_carried_out() {
            row.target
        } else {
            row.involved
        });
        self.is_loss_accepted &= applied.epoch() < EPOCHS_PER_ERA;
        Some(())
    }

    /// A forced election may seat a copy that the directory has taken away.
    fn has_unlisted_seat(&self, host: Host, listing: Listing) -> bool {
        self[host].copy.is_some() && {
            let own = self.configuration(host);
            own.names(self[host].life.name.node())
                && rules::is_void(listing.reported.last(), own.at.epoch)
        }
    }

    /// A node creates or drops its copy, as `listing` says.
    pub(crate) fn obey(&mut self, host: Host, listing: Listing) {
        let (setup, flaw) = (self.setup, self.setup.flaw);
        let keeps_seat = self.has_unlisted_seat(host, listing);
        let machine = &mut self[host];
        machine.listing = None;
        if setup.slow_listings {
            machine.order_seen = listing.order;
        }
        if !listing.involved.has(machine.life.name) && !keeps_seat {
            machine.life.incarnation += u8::from(machine.copy.take().is_some());
            return;
        }
        machine.copy.get_or_insert_with(|| {
            let mut copy = Replica::new(listing.reported);
            if flaw == Some(Flaw::EpochBelowFloor) {
                copy.epoch = 0;
            }
            copy
        });
    }
}
