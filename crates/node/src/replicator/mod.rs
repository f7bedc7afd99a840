//! The actor that gets inputs onto three disks, for all of a node's worlds.
//!
//! Each world has a [`WorldCopy`] here. Copies share one log, one link to each peer and one sign of
//! life, and a copy gets a turn only when something has happened to it or it has set an alarm. So
//! an idle world costs no time and no messages.

mod archivist;
mod chores;
mod copy;
mod delivery;
mod entries;
mod event;
mod group;
mod inquiry;
mod intake;
mod keeper;
mod links;
mod message;
mod moves;
mod pace;
mod peers;
mod placement;
mod poison;
mod read_copies;
mod reads;
mod reel;
mod revisions;
mod rosters;
mod service;
mod stage;
mod steward;
mod suspect;
mod time;
mod turn;
mod upgrades;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand_chacha::ChaCha12Rng;
use reprise_disk::{RecordBody, Recovered, WorldLog};
use reprise_types::probe::planted;
use reprise_types::roster::Roster;
use reprise_types::{Moment, NodeId, WorldId};

pub use self::archivist::Archiving;
use self::copy::WorldCopy;
pub use self::event::ReplicatorEvent;
pub(crate) use self::event::{Effort, Fault, Progress, ToReplicator};
use self::message::Health;
pub use self::message::leadership_claimed;
use self::peers::Peers;
use self::placement::Placement;
use self::steward::Steward;
use self::turn::{Host, Turn};
use self::writes::Writes;
use crate::alarms::Alarms;
use crate::{Actor, Effect, Now, Process, Report};

/// Replicates every world of one node.
pub struct Replicator {
    host: Host,
    /// The logs that the node started with, until its first turn.
    recovered: Option<Recovered>,
    copies: BTreeMap<WorldId, WorldCopy>,
    placement: Placement,
    steward: Steward,
    /// What the shell was last told to dial.
    dialled: Vec<(NodeId, String)>,
    /// Addresses that peers have given, for as long as the listing may not have them.
    hearsay: BTreeMap<NodeId, String>,
    /// Copies that get a turn at the next poll.
    stirred: BTreeSet<WorldId>,
    /// Copies that get a turn at the next flush.
    writing: BTreeSet<WorldId>,
    alarms: Alarms<WorldId>,
    is_drained: bool,
}

impl Actor for Replicator {
    type Event = ReplicatorEvent;

    fn handle(&mut self, event: ReplicatorEvent, now: Now, effects: &mut Vec<Effect>) {
        self.start(now, effects);
        match event {
            ReplicatorEvent::Peer(bytes) => self.receive(&bytes, now, effects),
            ReplicatorEvent::PeerClosed(peer) => self.host.peers.on_closed(peer),
            ReplicatorEvent::Flushed { write } => {
                if self.host.writes.is_full() {
                    self.stir_all();
                }
                self.host.writes.on_flushed(write, now.steady);
                self.stirred.append(&mut self.writing);
            }
            ReplicatorEvent::DiskFull => {
                self.host.writes.on_full();
                self.stir_all();
            }
            ReplicatorEvent::HandOver => {
                self.host.is_leaving = true;
                self.stir_all();
            }
            ReplicatorEvent::Panicked {
                world,
                reason,
                place,
            } => {
                self.with_copy(world, now, effects, |copy, turn| {
                    copy.on_panic(reason, place, turn)
                });
            }
            ReplicatorEvent::Local(_, ToReplicator::Listed(listing)) => {
                self.on_listed(listing, now, effects);
            }
            ReplicatorEvent::Local(_, ToReplicator::Propose(_))
                if planted("wait-for-directory") && self.directory().primary().is_none() => {}
            ReplicatorEvent::Local(world, message) => {
                self.with_copy(world, now, effects, |copy, turn| {
                    copy.on_local(message, turn)
                });
            }
        }
    }

    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.start(now, effects);
        self.review_links(now, effects);
        self.review_disk(now);
        for peer in self.host.peers.prune(now.steady) {
            self.forget_peer(peer);
            self.host.are_links_stale = true;
        }

        while let Some(world) = self.alarms.take_due(now.steady) {
            self.stirred.insert(world);
        }
        self.take_turns(now, effects);
        self.keep_fleet(now, effects);
        self.take_turns(now, effects);
        self.review_wanted_links(now, effects);
        self.host.writes.issue(now.steady, effects);

        let health = Health {
            flush_time: self.host.writes.flush_time(now.steady),
            willing_to_lead: self.host.is_willing_to_lead(),
            is_disk_full: self.host.writes.is_full(),
            revision: self.host.process.config.machine.revision,
        };
        let directory = self.directory().committed_roster();
        self.host.peers.ping(health, directory, now, effects);
        self.review_leaving(effects);
        self.review_retirement(effects);
    }

    fn deadline(&self) -> Option<Moment> {
        [
            self.alarms.next(),
            self.host.peers.deadline(),
            self.steward.deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

impl Replicator {
    pub(crate) fn new(
        process: Arc<Process>,
        recovered: Recovered,
        random: ChaCha12Rng,
        now: Now,
    ) -> Self {
        let peers = Peers::new(process.clone(), now.steady);
        Self {
            placement: Placement::new(&recovered),
            steward: Steward::default(),
            dialled: Vec::new(),
            hearsay: BTreeMap::new(),
            host: Host {
                listing: process.empty_listing(),
                process,
                peers,
                writes: Writes::default(),
                random,
                is_leaving: false,
                are_links_stale: true,
                directory_calls: Vec::new(),
                next_trim_at: now.steady,
                jobs: BTreeMap::new(),
                world_clocks: BTreeMap::new(),
                backlog: Arc::default(),
            },
            recovered: Some(recovered),
            copies: BTreeMap::new(),
            stirred: BTreeSet::new(),
            writing: BTreeSet::new(),
            alarms: Alarms::default(),
            is_drained: false,
        }
    }

    fn start(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let Some(recovered) = self.recovered.take() else {
            return;
        };
        if let Some(doubt) = recovered.doubt {
            effects.push(Effect::Report(Report::Doubt(doubt.to_string())));
        }
        let process = self.host.process.clone();
        let config = &process.config;
        for (world, mut log) in recovered.worlds {
            if config.vouched {
                log.standing.suspect = false;
                self.host
                    .writes
                    .push(world, RecordBody::Standing(log.standing));
            }
            // A copy with an empty log and no seat has been dropped, or might as well have been.
            let is_empty = log.entries.is_empty() && log.base == Default::default();
            let is_unseated = log.roster.version > 0 && !log.roster.names(config.node);
            let is_held = !(is_empty && is_unseated) || world == WorldId::DIRECTORY;
            self.add_copy(world, log, is_held, now, effects);
        }
        if !self.copies.contains_key(&WorldId::DIRECTORY) {
            // An empty folder cannot tell a new cluster from a wiped disk.
            let log = self.begin_log(WorldId::DIRECTORY, !config.vouched);
            self.add_copy(WorldId::DIRECTORY, log, true, now, effects);
        }
        if !config.founders.is_empty() {
            let founders = Roster::founding(config.founders.iter().map(|it| it.id));
            self.learn_directory_roster(founders, now, effects);
        }
        self.seek_leftovers(effects);
        self.announce_boots(effects);
    }

    /// The standing must be a world's first record, since a log that has none is read as trusted.
    fn begin_log(&mut self, world: WorldId, suspect: bool) -> WorldLog {
        let mut log = WorldLog::default();
        log.standing.suspect = suspect;
        (self.host.writes).push(world, RecordBody::Standing(log.standing));
        log
    }

    fn add_copy(
        &mut self,
        world: WorldId,
        log: WorldLog,
        is_held: bool,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let mut turn = Turn {
            world,
            roster: log.roster,
            host: &mut self.host,
            effects,
            clocks: now,
            alarm: None,
        };
        self.copies
            .insert(world, WorldCopy::new(log, is_held, &mut turn));
        self.stirred.insert(world);
        self.host.are_links_stale = true;
    }

    fn directory(&self) -> &WorldCopy {
        &self.copies[&WorldId::DIRECTORY]
    }

    fn review_disk(&mut self, now: Now) {
        let Host {
            process,
            peers,
            writes,
            ..
        } = &mut self.host;
        let was_stalled = writes.is_stalled();
        // A write may be for a world that has no voters within reach, or none any more.
        let yardsticks = writes
            .yardstick()
            .into_iter()
            .flat_map(|it| [it, WorldId::DIRECTORY]);
        let mut copies = yardsticks.filter_map(|world| self.copies.get(&world));
        let best_peer = copies.find_map(|copy| peers.best_flush_time(copy.roster()));
        writes.compare(best_peer, process.config.tuning.disk_stall, now.steady);
        if writes.is_stalled() != was_stalled {
            self.stir_all();
        }
    }

    fn review_leaving(&mut self, effects: &mut Vec<Effect>) {
        if self.host.is_leaving && !self.is_drained {
            self.is_drained = (self.copies.values()).all(|it| it.is_dispensable(&self.host.peers));
            effects.extend(self.is_drained.then_some(Effect::Report(Report::Drained)));
        }
    }

    fn stir_all(&mut self) {
        self.stirred.extend(self.copies.keys());
    }

    /// Tells a copy of an event. What follows from it happens in its turn at the next poll.
    fn with_copy(
        &mut self,
        world: WorldId,
        now: Now,
        effects: &mut Vec<Effect>,
        tell: impl FnOnce(&mut WorldCopy, &mut Turn<'_>),
    ) {
        if self.lend_turn(world, now, effects, tell).is_some() {
            self.stirred.insert(world);
        }
    }

    fn take_turns(&mut self, now: Now, effects: &mut Vec<Effect>) {
        loop {
            if !self.host.directory_calls.is_empty() {
                let calls = ToReplicator::Propose(std::mem::take(&mut self.host.directory_calls));
                self.with_copy(WorldId::DIRECTORY, now, effects, |copy, turn| {
                    copy.on_local(calls, turn)
                });
            }
            let Some(world) = self.stirred.pop_first() else {
                return;
            };
            self.advance(world, now, effects);
            self.obey_listing(now, effects);
        }
    }

    fn advance(&mut self, world: WorldId, now: Now, effects: &mut Vec<Effect>) {
        let advanced = self.lend_turn(world, now, effects, |copy, turn| {
            copy.advance(turn);
            (turn.alarm, copy.awaits_flush())
        });
        let (alarm, awaits_flush) = advanced.expect("only copies are stirred");
        self.alarms.set(world, alarm);
        if awaits_flush {
            self.writing.insert(world);
        }
    }

    fn lend_turn<T>(
        &mut self,
        world: WorldId,
        now: Now,
        effects: &mut Vec<Effect>,
        act: impl FnOnce(&mut WorldCopy, &mut Turn<'_>) -> T,
    ) -> Option<T> {
        let copy = self.copies.get_mut(&world)?;
        let company = copy.company();
        let mut turn = Turn {
            world,
            roster: copy.roster(),
            host: &mut self.host,
            effects,
            clocks: now,
            alarm: None,
        };
        let result = act(copy, &mut turn);
        self.host.are_links_stale |= copy.company() != company;
        Some(result)
    }
}
