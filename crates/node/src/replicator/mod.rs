//! The actor that gets inputs onto three disks, for all of a node's worlds.
//!
//! Each world has a [`WorldCopy`] here. Copies share one log, one link to each peer and one sign of
//! life, and a copy gets a turn only when something has happened to it or it has set an alarm. So
//! an idle world costs no time and no messages.

mod abandoning;
mod alarms;
mod calendar;
mod confinement;
mod copies;
mod disk_room;
mod dispatch;
mod ending;
mod fleet_control;
mod fullness;
mod links;
mod losses;
mod news;
mod node_report;
mod notes;
mod partners;
mod placement;
mod spool_sender;
mod starting;
mod sweep;
mod turn_queue;
mod waking;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand_chacha::ChaCha12Rng;
use reprise_actor::{
    Actor, DirectorySnapshot, Done, Effect, EndRequest, Now, Process, ReplicatorEvent, Report,
    ToReplicator,
};
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, NodeId, WorldId};
use reprise_wal::{Deleted, Entry, Recovered, WorldLog};

use crate::commit::revisions::fleet_revision;
use crate::copy::WorldCopy;
use crate::copy::footprint::Footprint;
use crate::copy::lifecycle::Lifecycle;
use crate::copy::start::last_played;
use crate::fleet::founding::earlier_cluster;
use crate::fleet::losses::exit_if_lost;
use crate::fleet::{FleetControl, FleetEvent};
use crate::host::Host;
use crate::host::context::Context;
use crate::host::requests::HostView;
use crate::host::shard::{ShardState, WorldState};
use crate::limits::LATE_DISK_FACTOR;
use crate::peers::Peers;
use crate::peers::address_file::AddressFile;
pub use crate::peers::message::leadership_claimed;
use crate::peers::message::{FleetRevision, Health, Message};
use crate::replicator::alarms::Alarms;
use crate::replicator::confinement::Reach;
use crate::replicator::copies::Copies;
use crate::replicator::dispatch::{Followup, Mail};
use crate::replicator::links::{Calls, UnheardFounders};
use crate::replicator::notes::Notes;
use crate::replicator::partners::Partners;
use crate::replicator::placement::Placement;
use crate::replicator::starting::Creations;
pub use crate::replicator::workers::Threads;
use crate::replicator::workers::Workers;

/// Replicates every world of one node.
pub struct Replicator {
    host: Host,
    shard: ShardState,
    /// The logs that the node started with, until its first turn.
    recovered: Option<Recovered>,
    copies: Copies,
    workers: Workers,
    /// It is empty between two uses, and is kept for its room.
    followups: Vec<(WorldId, Followup)>,
    /// All of those but the ones that have slept undisturbed since the last report. Some may have gone since.
    active: BTreeSet<WorldId>,
    /// Theirs, as last measured.
    footprints: BTreeMap<WorldId, Footprint>,
    /// What the log has of the worlds that were once held here, and have no copy in memory.
    dropped: BTreeMap<WorldId, WorldLog>,
    /// What it has of those that have been deleted.
    deleted: Deleted,
    placement: Placement,
    partners: Partners,
    creations: Creations,
    fleet: FleetControl,
    reporter: node_report::Reporter,
    /// Where each peer that has a link may be.
    addresses: Vec<(NodeId, String)>,
    /// Those of them that the shell was last told to dial.
    dialled: Vec<(NodeId, String)>,
    /// Addresses from peers or from the file, for as long as the directory snapshot may not have them.
    told_addresses: BTreeMap<NodeId, String>,
    address_file: AddressFile,
    lacks_addresses: bool,
    /// What its pings say of the other nodes. It is worked out once for each round of pings.
    fleet_revision: Option<FleetRevision>,
    calls: Calls,
    unheard_founders: UnheardFounders,
    notes: Notes,
    disk_room: disk_room::DiskRoom,
    spool_sender: spool_sender::SpoolSender,
    /// While this node's outage is unconfirmed, how many of its peers had settled calendars at the last poll.
    settled_peers: Option<usize>,
    /// The confined readers that it has heard from.
    readers: BTreeMap<NodeId, Reach>,
    /// Copies that join the queue at the next poll.
    woken: BTreeSet<WorldId>,
    /// The same, after routine events. It may have repeats, and worlds whose copies have gone.
    routine: Vec<WorldId>,
    queue: turn_queue::TurnQueue,
    /// Whether all that do not sleep soundly join it too, with these sleepers, whose worlds count as played.
    must_wake_active: bool,
    played_sleepers: BTreeSet<WorldId>,
    sweep: sweep::Sweep,
    /// Since a simulator last asked.
    review_count: u32,
    /// Set while some turns are left from the last poll.
    turns_due_at: Option<Moment>,
    /// Copies that get a turn at the next flush.
    writing: BTreeSet<WorldId>,
    alarms: Alarms<WorldId>,
    is_drained: bool,
}

impl Actor for Replicator {
    type Event = ReplicatorEvent;

    fn handle(&mut self, event: ReplicatorEvent, now: Now, effects: &mut Vec<Effect>) {
        self.start(now, effects);
        // These see for themselves whether they would overtake any.
        if !matches!(
            event,
            ReplicatorEvent::Peer(_)
                | ReplicatorEvent::PeerSending(_)
                | ReplicatorEvent::Flushed { .. }
                | ReplicatorEvent::Local(..)
        ) {
            self.open_mail(now, effects);
        }
        match event {
            _ if self.notes.has_ended() => self.finish_note(&event, effects),
            ReplicatorEvent::Stop { expects_reboot } => self.stop(expects_reboot, now, effects),
            ReplicatorEvent::Peer(bytes) => self.receive(&bytes, now, effects),
            ReplicatorEvent::PeerSending(peer) => self.host.peers.on_sending(peer, now.steady),
            ReplicatorEvent::Reader(it, bytes) => {
                self.receive_from_reader(it, &bytes, now, effects)
            }
            ReplicatorEvent::PeerClosed(peer) => self.host.peers.on_closed(peer),
            ReplicatorEvent::Knocked { peer, is_answered } => {
                if self.host.peers.on_knocked(peer, is_answered, now.steady) {
                    self.wake_for_peer(peer);
                }
            }
            ReplicatorEvent::Flushed { write } => self.on_flushed(write, now, effects),
            ReplicatorEvent::DiskFull => {
                self.host.disk.on_full();
                self.wake_all();
            }
            ReplicatorEvent::HandOver => {
                self.host.is_leaving = true;
                self.announce_stop(effects);
                self.wake_all();
            }
            ReplicatorEvent::Panicked {
                world,
                reason,
                place,
            } => {
                self.with_copy(world, now, effects, |copy, context| {
                    copy.on_panic(reason, place, context)
                });
            }
            ReplicatorEvent::Local(world, message) => self.on_local(world, message, now, effects),
        }
    }

    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if self.notes.has_ended() {
            return;
        }
        self.host.freezes.on_poll(now.steady);
        self.review_calendar(now, effects);
        self.start(now, effects);
        self.review_links(now, effects);
        self.review_disk(now);
        let free_disk_bytes = self.disk_room.free_bytes();
        self.with_fleet(now, effects, |fleet, context| {
            fleet.review_log(free_disk_bytes, context)
        });
        self.review_stutter(now.steady);
        self.shard.review_activity(&self.host.process, now.steady);
        self.prune_links(now, effects);

        self.ring_alarms(now);
        self.run_workers(now, effects);
        self.with_fleet(now, effects, FleetControl::announce);
        self.take_turns(now, effects);
        if !self.host.has_rival {
            self.with_fleet(now, effects, FleetControl::report);
            self.with_fleet(now, effects, FleetControl::control);
            self.review_abandonments(now, effects);
        }
        self.send_spools(now.steady, effects);
        self.send_news(now, effects);
        self.take_turns(now, effects);
        self.prune_requests(now.steady);
        self.relay_questions(effects);
        self.review_wanted_links(now, effects);
        self.shard.writes.issue(now.steady, effects);
        (self.disk_room).review(&self.host.process.folder, now.steady, effects);
        self.measure_fullness(now.steady, effects);

        self.review_congestion(now.steady, effects);
        self.host.peers.send_frames(effects);
        self.ping(now, effects);
        (self.host.process.pulse).beat(now.steady, self.host.peers.deadline());
        self.review_leaving(effects);
        self.review_exit(effects);
        self.review_retirement(effects);
        self.host.freezes.expect_poll(self.deadline(), now.steady);
        self.check_invariants();
    }

    fn deadline(&self) -> Option<Moment> {
        [
            self.alarms.next(),
            self.turns_due_at,
            self.news_due_at(),
            self.spool_sender.due_at,
            self.host.peers.deadline(),
            self.fleet.deadline(&self.host),
        ]
        .into_iter()
        .flatten()
        .min()
        .filter(|_| !self.notes.has_ended())
    }
}

impl Replicator {
    pub(crate) fn new(
        process: Arc<Process>,
        recovered: Recovered,
        random: ChaCha12Rng,
        now: Now,
    ) -> Self {
        (recovered.lost.iter()).for_each(|&disk| process.lost_disks.note(disk));
        let lost = recovered.lost.iter().copied().collect();
        let peers = Peers::new(process.clone(), lost, now.steady);
        let workers = usize::from(process.config.tuning.replicator_workers);
        let mut shard = ShardState::new(random, now.steady);
        Self {
            workers: Workers::new(workers, &mut shard),
            followups: Vec::new(),
            placement: Placement::default(),
            partners: Partners::default(),
            creations: Creations::default(),
            fleet: FleetControl::default(),
            reporter: Default::default(),
            addresses: Vec::new(),
            dialled: Vec::new(),
            told_addresses: BTreeMap::new(),
            address_file: AddressFile::default(),
            lacks_addresses: false,
            fleet_revision: None,
            calls: Calls::default(),
            unheard_founders: UnheardFounders::default(),
            notes: Notes::new(&recovered),
            disk_room: Default::default(),
            spool_sender: Default::default(),
            settled_peers: None,
            readers: BTreeMap::new(),
            host: Host::new(process, peers, now),
            shard,
            deleted: recovered.deleted.clone(),
            recovered: Some(recovered),
            active: BTreeSet::new(),
            footprints: BTreeMap::new(),
            copies: Copies::new(workers.max(1)),
            dropped: BTreeMap::new(),
            woken: BTreeSet::new(),
            queue: Default::default(),
            must_wake_active: false,
            played_sleepers: BTreeSet::new(),
            sweep: Default::default(),
            review_count: 0,
            turns_due_at: None,
            routine: Vec::new(),
            writing: BTreeSet::new(),
            alarms: Alarms::default(),
            is_drained: false,
        }
    }

    fn on_local(
        &mut self,
        world: WorldId,
        message: ToReplicator,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        match message {
            ToReplicator::Propose(_)
                if planted("wait-for-directory") && self.directory_copy().primary().is_none() => {}
            ToReplicator::Propose(_)
            | ToReplicator::Executed(_)
            | ToReplicator::Outside(_)
            | ToReplicator::StandingWait(_)
            | ToReplicator::Trace(..) => {
                self.post(world, Mail::Local(message), now, effects);
            }
            message => self.on_request(world, message, now, effects),
        }
    }

    /// Sees to a local message that is not routine.
    fn on_request(
        &mut self,
        world: WorldId,
        message: ToReplicator,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        self.open_mail_before(world, now, effects);
        match message {
            ToReplicator::Listed(directory) => {
                self.open_mail(now, effects);
                self.on_listed(directory, now, effects);
            }
            ToReplicator::Loss(ticket, loss) => {
                self.open_mail(now, effects);
                self.on_loss(ticket, world, loss, now, effects);
            }
            ToReplicator::Init { ticket, replace } => {
                let event = FleetEvent::Init {
                    ticket,
                    world,
                    replace,
                };
                self.tell_fleet(event, now, effects);
            }
            ToReplicator::AwaitStart(ticket) => {
                self.await_start(world, ticket, now, effects);
            }
            ToReplicator::End {
                ticket,
                request: EndRequest::Abandon { is_order },
                reach,
            } => {
                let ending = self.ask_to_abandon(world, is_order, reach, now, effects);
                effects.push(ticket.done(world, Done::Abandoning(ending)));
            }
            ToReplicator::End {
                ticket, request, ..
            } => {
                self.ask_for_end((world, ticket), || request.into(), now, effects);
            }
            ToReplicator::AwaitArchive(ticket) => {
                self.ask_for_end((world, ticket), || Message::AwaitArchive, now, effects);
            }
            ToReplicator::Deleting => self.tell_fleet(FleetEvent::DeletionAsked, now, effects),
            ToReplicator::AcceptClock(ticket, time) => {
                let done = Done::ClockAccepted(self.accept_calendar(time, now));
                effects.push(ticket.done(world, done));
            }
            ToReplicator::Survey(ticket) => {
                effects.push(ticket.done(world, Done::Surveyed(Box::new(self.inventory()))));
            }
            message => self.with_copy(world, now, effects, |copy, context| {
                copy.on_local(message, context);
            }),
        }
    }

    /// For a simulator that means to corrupt it: the entry of a world's log that is so many before the last.
    pub fn recent_entry_mut(&mut self, world: WorldId, back: usize) -> Option<&mut Entry> {
        self.copies.get_mut(&world)?.recent_entry_mut(back)
    }

    /// The same, for the last directory snapshot that a majority has confirmed.
    pub fn agreed_directory_mut(&mut self) -> &mut DirectorySnapshot {
        &mut self.host.agreed_directory
    }

    /// Tells the peers how this node is, if that is due or owed.
    fn ping(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let config = &self.host.process.config;
        let votes_in_directory = self.directory_copy().configuration().names(config.node);
        let is_ping_due = (self.host.peers.deadline()).is_some_and(|at| at <= now.steady);
        if is_ping_due {
            self.fleet_revision = votes_in_directory
                .then(|| fleet_revision(&self.host))
                .flatten();
            self.host.peers.knock(&self.addresses, now.steady, effects);
        }
        let health = Health {
            flush_time: self.shard.writes.flush_time(now.steady),
            willing_to_lead: self.host.is_willing_to_lead(),
            is_steady: self.host.stutter.is_steady(now.steady) && self.reporter.has_loaded,
            is_batching: self.shard.activity.is_batching(),
            is_disk_full: self.host.is_disk_full(config.node),
            memory: self.host.fullness.memory,
            is_disk_failing: self.host.disk.is_full() || self.host.disk.is_stalled(),
            votes_in_directory,
            lacks_addresses: self.needs_addresses(),
            revision: config.machine.revision,
            fleet_revision: self.fleet_revision,
            earlier_cluster: earlier_cluster(self.confined_reader(), config),
            archives: config.archiving.is_some(),
            directory: self.host.directory.stamp(),
            growth: self.directory_copy().growth(),
            has_rival: self.host.has_rival,
            calendar: self.host.calendar.trust(now),
            predecessor: self.notes.predecessor,
        };
        if is_ping_due || !self.host.calendar.is_settled() {
            self.share_calendars(now);
            self.tell_fleet(FleetEvent::Pinging, now, effects);
        }
        self.host.peers.send_parts(now.steady, effects);
        let revision = self.host.directory.revision();
        self.host.peers.ping(health, revision, now, effects);
    }

    fn on_flushed(&mut self, write: u64, now: Now, effects: &mut Vec<Effect>) {
        if self.host.disk.is_full() {
            self.wake_all();
        }
        self.host.disk.on_flushed();
        self.shard.writes.on_flushed(write, now.steady);
        self.routine.extend(std::mem::take(&mut self.writing));
        while let Some((world, logged)) = self.shard.writes.take_flushed_entries() {
            self.post(world, Mail::Flushed(logged), now, effects);
        }
    }

    fn start(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let Some(mut recovered) = self.recovered.take() else {
            return;
        };
        if let Some(id) = recovered.founding {
            let directory = recovered.worlds.get(&WorldId::DIRECTORY);
            let is_witness = directory.is_some_and(|it| it.nonce == Some(id.0));
            self.tell_fleet(
                FleetEvent::FoundingRecovered { id, is_witness },
                now,
                effects,
            );
        }
        if let Some(recovery_reason) = recovered.recovery_reason {
            effects.push(Effect::Report(Report::Doubt(recovery_reason.to_string())));
        }
        effects.extend(exit_if_lost(&self.host));

        let directory = recovered.worlds.remove(&WorldId::DIRECTORY);
        let mut lifecycle = match &directory {
            Some(log) => Lifecycle::new(log.is_held, now.steady),
            None => Lifecycle::vacant(),
        };
        let may_be_new = self.host.process.config.is_lone_founder() && recovered.founding.is_none();
        lifecycle.want(!may_be_new || lifecycle.is_following());
        let log = directory.unwrap_or_default();
        self.add_copy(WorldId::DIRECTORY, log, lifecycle, now, effects);
        let played = last_played(&recovered.worlds, now.wall);
        for (world, log) in recovered.worlds {
            match log.is_held {
                true => self.add_copy(world, log, Lifecycle::new(true, now.steady), now, effects),
                false => _ = self.dropped.insert(world, log),
            }
        }
        for world in played {
            (self.copies.get_mut(&world).into_iter()).for_each(WorldCopy::on_last_played);
        }
        self.seek_leftovers(effects);
        (self.address_file).load(self.host.process.folder.clone(), effects);
    }

    fn add_copy(
        &mut self,
        world: WorldId,
        log: WorldLog,
        lifecycle: Lifecycle,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let (host, shard) = (HostView::exclusive(&mut self.host), &mut self.shard);
        let mut state = WorldState::default();
        let mut context = Context::new(
            world,
            log.configuration,
            host,
            shard,
            &mut state,
            now,
            effects,
        );
        let copy = Box::new(WorldCopy::new(log, lifecycle, &mut context));
        self.copies.insert(world, copy, state);
        self.placement.untold.insert(world);
        self.active.insert(world);
        self.partners.on_changed(world);
        self.woken.insert(world);
        self.host.are_links_stale = true;
    }

    /// Forgets the deletions and creations that no gateway is waiting for any more.
    fn prune_requests(&mut self, now: Moment) {
        self.host.are_links_stale |= self.host.deletions.prune(now);
        self.host.are_links_stale |= self.creations.prune(now);
    }

    /// What holds at the end of each poll.
    fn check_invariants(&self) {
        debug_assert!(
            !self.shard.writes.has_unissued(),
            "a record has missed its poll's write"
        );
        debug_assert!(
            self.workers.are_idle(),
            "a worker's mail has missed its poll"
        );
        debug_assert!(
            !self.shard.has_local_messages(),
            "a message between two copies has missed its poll"
        );
        debug_assert!(
            self.woken
                .iter()
                .chain(&self.writing)
                .all(|it| self.copies.contains_key(it)),
            "a turn is owed to a copy that has gone"
        );
        debug_assert!(
            self.dropped.keys().all(|it| !self.copies.contains_key(it)),
            "a world has both a copy and a dropped copy's log"
        );
    }

    fn directory_copy(&self) -> &WorldCopy {
        &self.copies[&WorldId::DIRECTORY]
    }

    fn review_disk(&mut self, now: Now) {
        let Host {
            process,
            peers,
            disk,
            stutter,
            ..
        } = &mut self.host;
        let (writes, was_stalled) = (&self.shard.writes, disk.is_stalled());
        // A write may be for a world that has no voters within reach, or none any more.
        let yardsticks = writes
            .yardstick()
            .into_iter()
            .flat_map(|it| [it, WorldId::DIRECTORY]);
        let mut copies = yardsticks.filter_map(|world| self.copies.get(&world));
        let best_peer = || {
            let voter = copies.find_map(|copy| peers.best_flush_time(copy.configuration().nodes()));
            // A copy learns who votes only from entries that it has flushed, which a stall may prevent.
            voter.or_else(|| peers.best_flush_time(peers.directory_voters()))
        };
        // A process that keeps being held up is late to start its writes, and to see them end.
        let limit = process.config.tuning.disk_stall
            * if stutter.is_late() {
                LATE_DISK_FACTOR
            } else {
                1
            };
        let limits = (limit, peers.write_spacing());
        disk.compare(writes.wait(now.steady), best_peer, limits, now.steady);
        if disk.is_stalled() != was_stalled {
            self.wake_active();
        }
    }

    fn review_stutter(&mut self, now: Moment) {
        let Host {
            process,
            peers,
            stutter,
            ..
        } = &mut self.host;
        let was_outpaced = stutter.is_outpaced();
        if let Some(due) = peers.deadline().filter(|&it| it <= now) {
            // A ping that waits out a longer rest is late by design, and on average by half of it.
            let due = due + crate::Pass::extension_on(&process.waiting_writes) / 2;
            stutter.observe(due, now, || peers.are_half_steady());
        }
        if stutter.is_outpaced() != was_outpaced {
            reached("node: a process that stutters gives way");
            self.wake_active();
        }
    }

    fn review_leaving(&mut self, effects: &mut Vec<Effect>) {
        if self.host.is_leaving && !self.is_drained {
            self.is_drained = self.host.has_rival
                || (self.copies.values()).all(|it| it.is_dispensable(&self.host.peers));
            effects.extend(self.is_drained.then_some(Effect::Report(Report::Drained)));
        }
    }
}
