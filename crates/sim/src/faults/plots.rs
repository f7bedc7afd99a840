//! Several faults in a set order, aimed at a moment that chance would take too long to find.
//!
//! Each step is an ordinary fault, and keeps to the fault model by itself.

use std::time::Duration;

use reprise_types::{Moment, NodeId, WorldId, probe};

use super::{Blow, Fault, FaultEvent};
use crate::cluster::Address;
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Inflicts a fault after a delay, for a time that the storm's end may cut short.
    pub(super) fn plan(&mut self, fault: Fault, node: NodeId, delay: Duration, span: Duration) {
        let until = self.soon(delay + span);
        let event = Event::Fault(FaultEvent::Planned(fault, node, until));
        self.agenda.after(delay, event);
    }

    pub(super) fn soon(&self, wait: Duration) -> Moment {
        self.storm.ends.min(self.now() + wait)
    }

    /// Keeps some of a node's actors from their threads.
    pub(super) fn hold_up(
        &mut self,
        node: NodeId,
        is_held: impl Fn(Address) -> bool,
        span: Duration,
    ) {
        let until = self.soon(span);
        if let Some(process) = &mut self.machine(node).process {
            for address in process.addresses().into_iter().filter(|it| is_held(*it)) {
                process.schedule(address).busy_until = until;
            }
        }
    }

    /// A primary has just sent an entry. One replica alone flushes it and says so, and then loses its
    /// disk and returns, all before the primary's own flush. By then the entry is on one disk.
    pub(crate) fn spring_ambush(&mut self, primary: NodeId, world: WorldId) {
        let is_allowed = self.stray.is_none() && self.checker.ledger.harmed().is_empty();
        if !self.storm.has_ambush || !is_allowed || self.is_calm() || world == WorldId::DIRECTORY {
            return;
        }
        let mut others = self.voters(world);
        others.retain(|it| *it != primary);
        if others.len() != 2 {
            return;
        }
        probe::reached("sim: the one replica that has flushed an entry is wiped");
        self.storm.has_ambush = false;
        let replica = others.remove(self.dice.within(0..others.len()));

        let acknowledged = self.settings.flush_trip();
        let flushed = acknowledged + self.dice.millis(50..=500);
        self.plan(Fault::DiskStall, primary, Duration::ZERO, flushed);
        self.plan(Fault::DiskStall, others[0], Duration::ZERO, flushed * 2);
        self.plan(Fault::Wipe, replica, acknowledged, Duration::ZERO);
        self.plan(Fault::DiskStall, replica, acknowledged, flushed);
    }

    /// A node's gateways are held up, with a player's calls in an inbox. The player goes to another, and says
    /// goodbye there before they wake up and propose them.
    pub(super) fn strand_calls(&mut self) -> Option<Blow> {
        let timeout = self.dice.millis(50..=500);
        let (player, node) = self.forsake_socket(timeout)?;
        let farewell = timeout + self.dice.millis(200..=1500);
        self.hold_up(
            node,
            |it| matches!(it, Address::Gateway(_)),
            farewell * 3 / 2,
        );
        self.plan(Fault::Farewell(player), node, farewell, Duration::ZERO);
        Blow::sudden(
            [node],
            format!("the gateways of node {node} keep player {player} waiting"),
        )
    }
}
