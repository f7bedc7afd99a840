//! Faults in processes, disks and clocks. Each says what it did, unless it found nothing to do.

use std::time::Duration;

use reprise_node::ReplicatorEvent;
use reprise_types::{Moment, NodeId, WorldId};

use super::{Blow, Fault, FaultEvent};
use crate::cluster::{Address, Ending, Mail};
use crate::simulation::{Event, Simulation};

/// How long a process that is asked to hand over is given before it is killed.
const HAND_OVER_GRACE: Duration = Duration::from_millis(500);

impl Simulation {
    pub(super) fn take_down(
        &mut self,
        node: NodeId,
        ending: Ending,
        until: Moment,
    ) -> Option<Blow> {
        let machine = self.machine(node);
        machine.down_until = machine.down_until.max(until);
        self.stop(node, ending);
        let verb = match ending {
            Ending::Crash => "crashes",
            Ending::PowerCut => "loses power",
        };
        Blow::lasting([node], format!("node {node} {verb}"))
    }

    /// A node that is down, or is taken down for the purpose, meets the fuse during its recovery.
    pub(super) fn light_fuse(
        &mut self,
        node: NodeId,
        ending: Ending,
        until: Moment,
    ) -> Option<Blow> {
        let (count, is_slow) = (self.dice.magnitude(0..=60) as u32, self.dice.one_in(3));
        let downtime = until.since(self.now());
        let machine = self.machine(node);
        match is_slow {
            true => machine.disk.light_slow_fuse(count / 4),
            false => machine.disk.light_fuse(count),
        }
        machine.doom = (ending, downtime);
        self.dice.one_in(3).then_some(())?;
        self.take_down(node, ending, self.now())
    }

    pub(super) fn black_out(&mut self, until: Moment) -> Option<Blow> {
        let (now, nodes) = (self.now(), self.settings.node_ids().collect::<Vec<_>>());
        for &node in &nodes {
            let back = Moment(self.dice.within(now.0.midpoint(until.0)..=until.0));
            self.take_down(node, Ending::PowerCut, back);
        }
        Blow::lasting(nodes, "every node loses power".into())
    }

    pub(super) fn hand_over(
        &mut self,
        node: NodeId,
        expects_reboot: bool,
        until: Moment,
    ) -> Option<Blow> {
        self.machine(node).process.as_mut()?.expects_reboot = expects_reboot;
        self.machine(node).down_until = until;
        self.deliver(node, Mail::Replicator(ReplicatorEvent::HandOver));
        self.exit_at(node, self.now() + HAND_OVER_GRACE);
        Blow::lasting([node], format!("node {node} hands over and exits"))
    }

    pub(super) fn pause(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let process = self.machine(node).process.as_mut()?;
        process.paused_until = process.paused_until.max(until);
        Blow::lasting([node], format!("node {node} is paused"))
    }

    pub(super) fn stutter(&mut self, node: NodeId) -> Option<Blow> {
        let period = self.dice.millis(80..=150);
        let left = self.storm.ends.since(self.now());
        for round in (0..60).take_while(|&it| period * (it + 1) < left) {
            self.plan(Fault::Pause, node, period * round, period * 4 / 5);
        }
        Blow::sudden([node], format!("node {node} begins to stutter"))
    }

    pub(super) fn busy_thread(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let addresses = self.machine(node).process.as_ref()?.addresses();
        let address = *self.dice.pick(&addresses);
        let process = self.machine(node).process.as_mut()?;
        process.schedule(address).busy_until = until;
        Blow::lasting([node], format!("node {node} has no thread for {address:?}"))
    }

    /// The world's executor never gets a turn again, though its node answers every message.
    pub(super) fn hang_executor(&mut self, node: NodeId, world: WorldId) -> Option<Blow> {
        self.machine(node).hung = vec![Address::Executor(world)];
        Blow::lasting(
            [node],
            format!("the executor of world {world} hangs on node {node}"),
        )
    }

    /// The same for all of its view actors.
    pub(super) fn hang_views(&mut self, node: NodeId, world: WorldId) -> Option<Blow> {
        let actors = self.settings.config(node).view_actor_ids();
        self.machine(node).hung = actors.map(|it| Address::Views(world, it)).collect();
        Blow::lasting(
            [node],
            format!("the view actors of world {world} hang on node {node}"),
        )
    }

    /// Overload, as the actors see it: they still get turns, but each is a long time coming.
    pub(super) fn starve(&mut self, fault: Fault, node: NodeId, until: Moment) -> Option<Blow> {
        let nodes: Vec<_> = match self.dice.one_in(2) {
            true => self.settings.node_ids().collect(),
            false => vec![node],
        };
        let gap = self.dice.millis(20..=2000);
        let (who, is_starved): (_, fn(&Address) -> bool) = match fault {
            Fault::SlowViews => ("view actors", |it| matches!(it, Address::Views(..))),
            _ if self.dice.one_in(2) => ("gateways", |it| matches!(it, Address::Gateway(_))),
            _ => ("executors", |it| matches!(it, Address::Executor(_))),
        };
        for &node in &nodes {
            if let Some(process) = &mut self.machine(node).process {
                for address in process.addresses().into_iter().filter(is_starved) {
                    process.schedule(address).starved = Some((gap, until));
                }
            }
        }
        let whose = match nodes[..] {
            [node] => format!("node {node}"),
            _ => "every node".into(),
        };
        let text = format!(
            "the {who} of {whose} get a turn every {} ms",
            gap.as_millis()
        );
        Blow::lasting(nodes, text)
    }

    pub(super) fn stall_disks(&mut self, nodes: Vec<NodeId>, until: Moment) -> Option<Blow> {
        for &node in &nodes {
            let machine = self.machine(node);
            machine.disk_stalled_until = machine.disk_stalled_until.max(until);
        }
        let text = match nodes[..] {
            [node] => format!("the disk of node {node} stalls"),
            _ => "every disk stalls".into(),
        };
        Blow::lasting(nodes, text)
    }

    pub(super) fn arm_disk_error(&mut self, node: NodeId) -> Option<Blow> {
        let operations = self.dice.magnitude(0..=30) as u32;
        self.machine(node).disk.fail_after(operations);
        Blow::sudden(
            [node],
            format!("the disk of node {node} is about to fail once"),
        )
    }

    pub(super) fn fill_disk(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        self.machine(node).disk.set_full(true);
        self.storm.crowded.insert(node);
        self.agenda.at(until, Event::Fault(FaultEvent::Room(node)));
        Blow::lasting([node], format!("the disk of node {node} is full"))
    }

    pub(super) fn back_up_now_and_then(&mut self) {
        let is_wanted = self.storm.mix.iter().any(|(it, _)| *it == Fault::RollBack);
        if is_wanted && !self.is_growing() && self.dice.one_in(2) {
            let node = self.settings.any_node(&mut self.dice);
            self.back_up(node);
        }
    }

    pub(crate) fn back_up(&mut self, node: NodeId) {
        if !self.is_growing() {
            let machine = self.machine(node);
            machine.backups.push(machine.disk.back_up());
        }
    }
}
