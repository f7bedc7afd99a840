//! The simulated shell around each node: it does what `reprise-server` does, in seeded time.
//!
//! Every hand-over between actors, every job, and the log's write and its sync are events of their
//! own, so a fault can land between any two.

mod audit;
mod effects;
mod lifecycle;
mod process;
mod stopwatch;
mod upkeep;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use reprise_node::{Effect, Job, Now, ReplicatorEvent, ViewActorId};
use reprise_types::{Moment, NodeId, Position, WorldId, probe};
use reprise_world::{Hashes, World};

pub(crate) use self::audit::proven_snapshots;
pub(crate) use self::lifecycle::Ending;
pub(crate) use self::process::{Address, Mail, Process};
use crate::checks::Checked;
use crate::clock::Clock;
use crate::disk::{Disk, Image};
use crate::faults::Crumbs;
use crate::faults::{Binary, Cue};
use crate::settings::MEMORY_BYTES;
use crate::simulation::{Event, Simulation};

/// One node's hardware, and the process on it if there is one.
pub(crate) struct Machine {
    pub(crate) disk: Disk,
    pub(crate) clock: Clock,
    pub(crate) process: Option<Box<Process>>,
    /// Counts its processes, so that what was meant for one never reaches the next.
    pub(crate) life: Life,
    /// It will not start before this.
    pub(crate) down_until: Moment,
    /// Whether connections to it are refused while it is down, or just never answered.
    pub(crate) has_power: bool,
    /// Whether its log has been synced since it last lost power, and so has a mark.
    pub(crate) has_mark: bool,
    /// The last process whose messages died with it, before reaching the wire.
    pub(crate) silenced: Option<Life>,
    pub(crate) disk_stalled_until: Moment,
    /// A world whose state it cannot load until then, though its log is as fast as ever.
    pub(crate) slow_load: Option<(WorldId, Moment)>,
    /// How much longer than other jobs its reads take.
    pub(crate) slow_reads: Duration,
    /// How the process ends if the disk's fuse blows, and for how long.
    pub(crate) doom: (Ending, Duration),
    /// The files that were damaged, which may lie about long after the node has caught up.
    pub(crate) damaged: Vec<String>,
    /// Whether its log has been damaged under the present process, which has yet to mend it.
    pub(crate) is_rotting: bool,
    /// The worlds that its process last said it serves.
    pub(crate) serving: Vec<WorldId>,
    /// The names of the peers that its process last said are within reach.
    pub(crate) reaches: Vec<String>,
    /// Where its peers must dial it, if it has moved.
    pub(crate) address: Option<String>,
    /// Whether its processes take that for the address that it has always had.
    pub(crate) has_forgotten_move: bool,
    /// Since when each peer that it has met has been out of reach, if it is.
    pub(crate) link_down_since: BTreeMap<String, Option<Moment>>,
    /// The peers that have left a knock of its process unanswered.
    pub(crate) silent_peers: BTreeSet<NodeId>,
    /// When a message of its last arrived anywhere, which can be long after it died.
    pub(crate) last_heard_at: Moment,
    /// The old ones are kept, since a world may have had other voters altogether then.
    pub(crate) backups: Vec<Image>,
    /// The actors that get no thread.
    pub(crate) hung: Vec<Address>,
    pub(crate) crumbs: Crumbs,
    pub(crate) binary: Binary,
    pub(crate) memory_bytes: u64,
}

/// One run of a machine's process.
pub(crate) type Life = u32;

/// Something that happens inside one process.
pub(crate) enum Internal {
    Mail(Mail),
    /// An actor gets a thread.
    Turn(Address),
    /// An actor's deadline may have come.
    Alarm(Address),
    Job(Job),
    WriteLog,
    SyncLog,
    TendLog,
    /// A process that was asked to hand over has had long enough.
    Exit,
}

/// Something on its way from one node to another.
pub(crate) struct Packet {
    pub(crate) from: (NodeId, Life),
    pub(crate) to: NodeId,
    /// Without one, the connection has been reset.
    pub(crate) message: Option<Vec<u8>>,
}

impl Machine {
    pub(crate) fn new(disk: Disk, clock: Clock) -> Self {
        Self {
            disk,
            clock,
            process: None,
            life: 0,
            down_until: Moment(0),
            has_power: true,
            has_mark: false,
            silenced: None,
            disk_stalled_until: Moment(0),
            doom: (Ending::Crash, Duration::ZERO),
            damaged: Vec::new(),
            is_rotting: false,
            serving: Vec::new(),
            reaches: Vec::new(),
            slow_load: None,
            slow_reads: Duration::ZERO,
            address: None,
            has_forgotten_move: false,
            link_down_since: BTreeMap::new(),
            silent_peers: BTreeSet::new(),
            last_heard_at: Moment(0),
            backups: Vec::new(),
            hung: Vec::new(),
            crumbs: Crumbs::default(),
            binary: Binary::NEWEST,
            memory_bytes: MEMORY_BYTES,
        }
    }

    /// Whether a file of one of a world's snapshots was damaged.
    fn has_spoiled(&self, world: WorldId) -> bool {
        let prefix = format!("snapshot-{world}-");
        self.damaged.iter().any(|file| file.starts_with(&prefix))
    }

    fn now(&self, time: Moment) -> Now {
        Now {
            steady: self.clock.steady(time),
            wall: self.clock.calendar(time),
        }
    }
}

impl Simulation {
    pub(crate) fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize - 1]
    }

    /// The process on a machine that is known to have one.
    /// Whether a node's replicator, or any of its gateways, keeps something for a world.
    pub(crate) fn remembers(&self, node: NodeId, world: WorldId) -> bool {
        let process = self.machines[node.0 as usize - 1].process.as_ref();
        process.is_some_and(|it| it.remembers(world))
    }

    fn process(&mut self, node: NodeId) -> &mut Process {
        let process = self.machine(node).process.as_mut();
        process.expect("events for a dead process are dropped")
    }

    /// The run of a node's process, if it is up.
    pub(crate) fn life(&self, node: NodeId) -> Option<Life> {
        let machine = &self.machines[node.0 as usize - 1];
        machine.process.is_some().then_some(machine.life)
    }

    /// A node's copy of a world, if it has one running.
    pub(crate) fn copy(&self, node: NodeId, world: WorldId) -> Option<&World> {
        let process = self.machines[node.0 as usize - 1].process.as_ref()?;
        process.executor(world)?.world()
    }

    /// How far a node's copy has run, whether it is awake or asleep.
    pub(crate) fn position_at(&self, node: NodeId, world: WorldId) -> Option<Position> {
        let process = self.machines[node.0 as usize - 1].process.as_ref()?;
        self.copy(node, world)
            .map(World::position)
            .or(process.asleep_at(world))
    }

    /// The position and hashes of a node's copy of a forfeit world, whether it is awake or asleep.
    pub(crate) fn forfeit_state(&self, node: NodeId, world: WorldId) -> Option<(Position, Hashes)> {
        let process = self.machines[node.0 as usize - 1].process.as_ref()?;
        let last = process.last_states.get(&world).copied();
        let awake = self
            .copy(node, world)
            .map(|it| (it.position(), it.hashes()));
        awake.or(last.filter(|it| Some(it.0) == process.asleep_at(world)))
    }

    /// Has something happen inside a node's present process.
    pub(crate) fn schedule(&mut self, node: NodeId, time: Moment, internal: Internal) {
        let life = self.machine(node).life;
        self.agenda.at(time, Event::Internal(node, life, internal));
    }

    pub(crate) fn internal(&mut self, node: NodeId, life: Life, internal: Internal) -> Checked {
        if self.life(node) != Some(life) {
            return Ok(());
        }
        let paused_until = self.process(node).paused_until;
        match internal {
            Internal::Mail(mail) => self.deliver(node, mail),
            Internal::Alarm(address) => self.ring(node, address),
            Internal::Exit => self.exit(node),
            _ if paused_until > self.now() => self.schedule(node, paused_until, internal),
            Internal::Turn(address) => self.take_turn(node, address)?,
            Internal::Job(job) => self.run_job(node, job)?,
            Internal::WriteLog => self.write_log(node)?,
            Internal::SyncLog => self.sync_log(node)?,
            Internal::TendLog => self.tend_log(node)?,
        }
        Ok(())
    }

    /// Puts mail in an actor's inbox, if the node is up.
    pub(crate) fn deliver(&mut self, node: NodeId, mail: Mail) {
        let process = self.machine(node).process.as_mut();
        if let Some(address) = process.and_then(|process| process.post(mail)) {
            self.wake(node, address);
        }
    }

    pub(crate) fn packet_arrives(&mut self, Packet { from, to, message }: Packet) {
        let (sender, life) = from;
        let name = self.name_of(sender);
        if self.is_silenced_twin(sender) || self.network.is_severed(name, self.name_of(to)) {
            return;
        }
        let event = match message {
            Some(_) if self.machine(sender).silenced == Some(life) => return,
            Some(message) => ReplicatorEvent::Peer(message),
            None => ReplicatorEvent::PeerClosed(name),
        };
        self.machine(sender).last_heard_at = self.now();
        self.deliver(to, Mail::Replicator(event));
    }

    pub(crate) fn send_packet(&mut self, from: NodeId, to: NodeId, message: Option<Vec<u8>>) {
        let Some(machine) = self.route(from, to) else {
            return;
        };
        let [first, again] = self.network.send(self.name_of(from), to, self.agenda.now());
        let to = machine;
        let from = (from, self.machine(from).life);
        let packet = |message| Event::Packet(Packet { from, to, message });
        if let Some(time) = again.filter(|_| message.is_some()) {
            self.agenda.at(time, packet(message.clone()));
        }
        if let Some(time) = first {
            self.agenda.at(time, packet(message));
        }
    }

    /// How long it takes to pass something between threads: now and then, far longer than usual.
    fn hand_over_time(&mut self) -> Moment {
        let usual = self.settings.hand_over.as_micros() as u64;
        let longest = if self.dice.one_in(200) { 20 } else { 2 } * usual;
        self.agenda.now() + Duration::from_micros(self.dice.within(1..=longest))
    }

    /// Lets every actor that has been made to hang go on with its mail.
    pub(crate) fn release_hung_actors(&mut self) {
        for node in self.settings.node_ids() {
            for address in std::mem::take(&mut self.machine(node).hung) {
                self.wake(node, address);
            }
        }
    }

    fn wake(&mut self, node: NodeId, address: Address) {
        if self.machine(node).hung.contains(&address) {
            return;
        }
        let now = self.now();
        let schedule = self.process(node).schedule(address);
        if !std::mem::replace(&mut schedule.is_woken, true) {
            let fed_at = schedule
                .starved
                .map_or(now, |(gap, until)| until.min(now + gap));
            let time = schedule.busy_until.max(fed_at).max(self.hand_over_time());
            self.schedule(node, time, Internal::Turn(address));
        }
    }

    /// An alarm is not taken back when its deadline moves, so it may ring too early.
    fn ring(&mut self, node: NodeId, address: Address) {
        let now = self.now();
        let schedule = self.process(node).schedule(address);
        if schedule.alarm.take_if(|alarm| *alarm == now).is_some() {
            self.set_alarm(node, address);
        }
    }

    fn set_alarm(&mut self, node: NodeId, address: Address) {
        let Some(deadline) = self.process(node).deadline(address) else {
            return;
        };
        let time = self.machine(node).clock.when(deadline);
        if time <= self.now() {
            return self.wake(node, address);
        }
        let alarm = &mut self.process(node).schedule(address).alarm;
        if alarm.is_none_or(|alarm| time < alarm) {
            *alarm = Some(time);
            self.schedule(node, time, Internal::Alarm(address));
        }
    }

    fn take_turn(&mut self, node: NodeId, address: Address) -> Checked {
        let time = self.now();
        let now = self.machine(node).now(time);
        let mut effects = Vec::new();
        let is_tainted = self.is_tainted(node)
            || match address {
                Address::Replicator => self.has_flipped_entry(node),
                // It may still be following a state that has been given up.
                Address::Views(world, _) => {
                    (self.stray.as_ref()).is_some_and(|it| (it.node, it.world) == (node, world))
                }
                _ => false,
            };
        let state = |it: &mut Self| match address {
            Address::Executor(world) => it.process(node).executor(world)?.generation(),
            _ => None,
        };
        let old_state = state(self);
        if address == Address::Replicator {
            let is_dropping = self.network.is_dropping(node, self.now());
            (self.process(node).waiting_writes).set_losing_packets(is_dropping);
        }
        let run = || self.process(node).run(address, now, &mut effects);
        match (catch_if(is_tainted, run), address) {
            (Ok(()), Address::Executor(world)) => {
                let is_replaced = old_state.is_some() && state(self) != old_state;
                if self.checker.ledger.is_forfeit(world)
                    && let Some(state) = self.forfeit_state(node, world)
                {
                    self.process(node).last_states.insert(world, state);
                }
                self.watch_copy(node, world, is_replaced)?
            }
            (Ok(()), _) => {}
            (Err(reason), Address::Executor(world)) => {
                probe::reached("sim: corrupt memory makes an executor panic");
                self.fail_executor(node, world, reason, None);
                // The wrong state ends here. The next executor may have a new one after its very first turn.
                self.watch_copy(node, world, true)?;
                return Ok(());
            }
            (Err(reason), Address::Views(world, actor)) => {
                probe::reached("sim: corrupt memory makes a view actor panic");
                self.fail_view_actor(node, world, actor, reason);
                return Ok(());
            }
            (Err(_), _) => {
                probe::reached("sim: corrupt memory makes a process exit");
                self.stop(node, Ending::Crash);
                return Ok(());
            }
        }
        self.review_harm(node);
        let review_time = self.settings.review_time;
        self.process(node).charge_for_reviews(review_time, time);
        self.process(node).count_in_pass(address, time);
        self.set_alarm(node, address);
        self.finish_step(node, Some(address), effects)
    }

    /// Does what the server does when a view actor panics.
    pub(crate) fn fail_view_actor(
        &mut self,
        node: NodeId,
        world: WorldId,
        actor: ViewActorId,
        reason: String,
    ) {
        drop(self.process(node).recover(world, actor));
        self.wake(node, Address::Views(world, actor));
        let panicked = ReplicatorEvent::Panicked {
            world,
            reason,
            place: None,
        };
        self.deliver(node, Mail::Replicator(panicked));
    }

    /// The jobs that a world cannot do without are those that use the disk.
    fn run_job(&mut self, node: NodeId, job: Job) -> Checked {
        let (vital_to, stalled_until) = (job.vital_to, self.machine(node).disk_stalled_until);
        let slow_load = self.machine(node).slow_load;
        let slow_load = slow_load.filter(|it| Some(it.0) == vital_to);
        let stalled_until = slow_load.map_or(stalled_until, |it| it.1.max(stalled_until));
        if vital_to.is_some() && stalled_until > self.now() {
            self.schedule(node, stalled_until, Internal::Job(job));
            return Ok(());
        }
        let is_remote = job.is_remote;
        if let Some(until) = is_remote.then(|| self.reach_archive(node)).flatten() {
            self.schedule(node, until, Internal::Job(job));
            return Ok(());
        }
        let (now, name) = (self.now(), job.name);
        self.trace.absorb(now, name.as_bytes());
        (self.trace).detail(now, || {
            format!("node {node} runs a job to {name} for {vital_to:?}")
        });
        if vital_to.is_some() {
            self.cue(Cue::SnapshotWork, node);
        }

        // A job may still hold a frozen view of a state that has since been given up.
        let may_panic = self.stray.as_ref().is_some_and(|stray| stray.node == node);
        let effects = catch_if(may_panic, || job.run()).unwrap_or_else(|reason| {
            let panicked = |world| {
                Effect::Replicator(ReplicatorEvent::Panicked {
                    world,
                    reason,
                    place: None,
                })
            };
            vital_to.map(panicked).into_iter().collect()
        });
        if is_remote {
            self.sample_archive()?;
        }
        self.finish_step(node, None, effects)
    }

    /// Carries out what a step asked for, unless the machine stopped in the middle of it.
    fn finish_step(
        &mut self,
        node: NodeId,
        actor: Option<Address>,
        mut effects: Vec<Effect>,
    ) -> Checked {
        if self.meets_doom(node) {
            return Ok(());
        }
        // The checks must see what a node has logged before they see what follows from it. Before that they must
        // see that it is an heir, since that may complete its election in the same step.
        effects.sort_by_key(|effect| match effect {
            Effect::Report(reprise_node::Report::Succeeded { .. }) => 0,
            Effect::WriteLog { .. } => 1,
            _ => 2,
        });
        (effects.into_iter()).try_for_each(|effect| self.carry_out(node, actor, effect))
    }
}

/// Catches a panic, if corrupt memory would excuse one. Any other ends the run.
fn catch_if<T>(is_excused: bool, work: impl FnOnce() -> T) -> Result<T, String> {
    match is_excused {
        true => catch_unwind(AssertUnwindSafe(work)).map_err(|_| "it panicked".to_owned()),
        false => Ok(work()),
    }
}
