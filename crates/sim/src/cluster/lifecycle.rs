//! Processes starting and ending.

use std::sync::Arc;
use std::time::Duration;

use reprise_node::Node;
use reprise_types::{Moment, NodeId, probe};
use reprise_wal::{Log, LogOptions, Mark, OpenError, Owner, Recovered, RecoveryReason};

use super::{Internal, Process};
use crate::backups::Backups;
use crate::checks::{Checked, Promise, require};
use crate::disk::Disk;
use crate::faults::Fault;
use crate::settings::CLUSTER;
use crate::simulation::{Event, Simulation};

/// How long a supervisor waits before it tries again a process that would not start.
const START_RETRY: Duration = Duration::from_millis(100);

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// The kernel lives on: it keeps what was written and the mark, and resets the connections.
    Crash,
    /// It goes too, and no one is told.
    PowerCut,
}

impl Simulation {
    /// Starts a node's process, unless it is running or has to stay down.
    pub(crate) fn start(&mut self, node: NodeId) -> Checked {
        let (time, name) = (self.now(), self.name_of(node));
        let is_in_service = self.is_in_service(name);
        let machine = self.machine(node);
        if machine.process.is_some() || machine.down_until > time || !is_in_service {
            return Ok(());
        }
        machine.has_power = true;
        let disk = machine.disk.clone();
        if disk.has_blown() {
            self.audit_interrupted_work(node)?;
        }
        disk.reset();

        let nonce = self.new_nonce();
        let (log, recovered) = match self.open_log(node, &disk, self.settings.has_marks, nonce) {
            Ok(opened) if !disk.has_blown() => opened,
            failure => return self.fail_to_start(node, &disk, failure.err()),
        };
        let doubt = (recovered.recovery_reason.as_ref()).map(|doubt| format!("; {doubt}"));
        let damage = (recovered.damage.as_ref()).map(|damage| format!("; {damage}"));
        let remarks: String = doubt.into_iter().chain(damage).collect();
        (self.trace).note(time, &[node], format!("node {node} starts{remarks}"));
        if std::mem::take(&mut self.machine(node).is_rotting) {
            for world in self.played_worlds() {
                self.may_have_lost_entries(node, world);
            }
        }
        self.watch_new_life(node, &recovered)?;
        self.checker.ledger.recovered(node, &recovered)?;

        let (mut config, seed) = (self.settings.config(name), self.dice.bytes());
        config.archiving = self.backups.as_ref().map(Backups::settings);
        let runtime = self.runtime.clone();
        self.tell_of_move(&mut config);
        let machine = self.machine(node);
        config.machine.revision = machine.binary.start();
        config.machine.memory_bytes = machine.memory_bytes;
        machine.life += 1;
        machine.serving.clear();
        machine.reaches.clear();
        machine.link_down_since.clear();
        machine.silent_peers.clear();
        if recovered.recovery_reason == Some(RecoveryReason::Empty) {
            machine.crumbs.time = Arc::default();
        }
        machine.crumbs.shift_leads(machine.clock.steady(time).0);
        machine.clock.restart(time);
        let now = machine.now(time);
        let (folder, crumbs) = (Arc::new(disk), Arc::new(machine.crumbs.clone()));
        let actors = Node::start(config, recovered, runtime, folder, crumbs, seed, now);

        let process = machine.process.insert(Box::new(Process::new(actors, log)));
        for address in process.addresses() {
            self.wake(node, address);
        }
        self.schedule(node, time, Internal::TendLog);
        self.plan_init(node);
        Ok(())
    }

    fn fail_to_start(&mut self, node: NodeId, disk: &Disk, error: Option<OpenError>) -> Checked {
        probe::reached("sim: a node dies during recovery");
        let is_excused = disk.has_blown() || disk.has_erred() || disk.is_full();
        require!(
            Promise::NoBreakdown,
            is_excused,
            "node {node} cannot start: {error:?}"
        );
        if !self.meets_doom(node) {
            self.agenda.after(START_RETRY, Event::Start(node));
        }
        Ok(())
    }

    /// Ends a node's process, if it has one. It starts again as soon as it is allowed to.
    pub(crate) fn stop(&mut self, node: NodeId, ending: Ending) {
        let (now, loses_last_words) = (self.now(), self.dice.one_in(2));
        let pause = self.dice.micros(100..=20_000);
        (self.network).set_spacing(self.name_of(node), std::time::Duration::ZERO);
        let keeps_memory = self.settings.has_marks && ending == Ending::Crash;
        let machine = self.machine(node);
        if !keeps_memory {
            machine.crumbs.clear_memory();
        }
        if ending == Ending::PowerCut {
            machine.has_power = false;
            machine.has_mark = false;
            machine.disk.cut_power();
        }
        let restart = machine.down_until.max(now + pause);
        let was_running = machine.process.take().is_some();
        if was_running && loses_last_words {
            machine.silenced = Some(machine.life);
        }
        self.agenda.at(restart, Event::Start(node));

        if was_running {
            self.trace.down(now, node);
            self.lose_entries_in_memory(node);
            self.drop_sockets(node, ending);
            self.drop_requests(node);
        }
        if was_running && ending == Ending::Crash {
            for peer in self.settings.node_ids().filter(|peer| *peer != node) {
                self.send_packet(node, peer, None);
            }
        }
    }

    /// Stops a node whose disk's fuse has blown, and says whether it had.
    pub(super) fn meets_doom(&mut self, node: NodeId) -> bool {
        let now = self.now();
        let machine = self.machine(node);
        if !machine.disk.has_blown() {
            return false;
        }
        let (ending, downtime) = machine.doom;
        machine.down_until = machine.down_until.max(now + downtime);

        probe::reached("sim: a node dies between two disk operations");
        let text = format!("node {node} dies between two disk operations ({ending:?})");
        let legend = Fault::StopAmidDiskWork(ending).legend();
        self.trace.fault(now..now + downtime, &[node], legend, text);
        self.stop(node, ending);
        true
    }

    /// Has a process exit of its own accord.
    pub(crate) fn exit_at(&mut self, node: NodeId, time: Moment) {
        self.process(node).is_exiting = true;
        self.schedule(node, time, Internal::Exit);
    }

    /// A node that expects a reboot is sometimes wrong. An image from now has its note, and so is the most
    /// misleading one to be rolled back to.
    pub(super) fn exit(&mut self, node: NodeId) {
        if !self.process(node).expects_reboot {
            return self.stop(node, Ending::Crash);
        }
        let endings = [Ending::Crash, Ending::PowerCut, Ending::PowerCut];
        let ending = *self.dice.pick(&endings);
        self.stop(node, ending);
        self.back_up(node);
    }

    pub(crate) fn open_log(
        &self,
        node: NodeId,
        disk: &Disk,
        has_mark: bool,
        nonce: u64,
    ) -> Result<(Log, Recovered), OpenError> {
        let mark = has_mark.then(|| Arc::new(disk.clone()) as Arc<dyn Mark>);
        let owner = Owner {
            cluster: CLUSTER,
            node: self.name_of(node),
        };
        let options = LogOptions {
            segment_bytes: self.settings.segment_bytes,
            // Half of all runs pad their logs, over several sectors.
            padding_bytes: self.settings.segment_bytes % 2 * (12 << 10),
            nonce,
        };
        Log::open(Arc::new(disk.clone()), mark, owner, options)
    }

    /// A real node's 64 random bits never meet another's, but two nodes can start at one hash of the trace.
    fn new_nonce(&mut self) -> u64 {
        let mut nonce = self.trace.hash();
        while !self.nonces.insert(nonce) {
            nonce = nonce.wrapping_add(1 << 48);
        }
        nonce
    }
}
