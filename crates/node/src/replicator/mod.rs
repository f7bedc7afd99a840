//! The actor that gets inputs onto three disks, for all of a node's worlds.
//!
//! Each world has a [`WorldCopy`] here. Copies share one log, one link to each peer and one sign of
//! life, and a copy gets a turn only when something has happened to it or it has set an alarm. So
//! an idle world costs no time and no messages.

mod chores;
mod copy;
mod delivery;
mod entries;
mod event;
mod group;
mod intake;
mod keeper;
mod message;
mod pace;
mod peers;
mod placement;
mod poison;
mod read_copies;
mod reads;
mod reel;
mod service;
mod stage;
mod suspect;
mod turn;
mod upgrades;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand_chacha::ChaCha12Rng;
use reprise_disk::{RecordBody, Recovered, WorldLog};
use reprise_types::{Moment, NodeId, WorldId};

use self::copy::WorldCopy;
pub use self::event::ReplicatorEvent;
pub(crate) use self::event::{Effort, Fault, Progress, ToReplicator};
pub use self::message::leadership_claimed;
use self::message::{Body, Health};
use self::peers::Peers;
use self::placement::{Placement, unborn};
use self::turn::{Host, Turn};
use self::writes::Writes;
use crate::alarms::Alarms;
use crate::gateway::ToGateway;
use crate::{Actor, Effect, Now, Process, Report};

/// Replicates every world of one node.
pub struct Replicator {
    host: Host,
    /// The logs that the node started with, until its first turn.
    recovered: Option<Recovered>,
    copies: BTreeMap<WorldId, WorldCopy>,
    placement: Placement,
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
                self.host.writes.on_flushed(write, now.steady);
                self.stirred.append(&mut self.writing);
            }
            ReplicatorEvent::DiskFull => self.host.writes.on_full(),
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
        }

        while let Some(world) = self.alarms.take_due(now.steady) {
            self.stirred.insert(world);
        }
        while let Some(world) = self.stirred.pop_first() {
            self.advance(world, now, effects);
            self.obey_listing(now, effects);
        }
        self.host.writes.issue(now.steady, effects);

        let health = Health {
            flush_time: self.host.writes.flush_time(now.steady),
            willing_to_lead: self.host.is_willing_to_lead(),
            is_disk_full: self.host.writes.is_full(),
        };
        self.host.peers.ping(health, now, effects);
        self.review_leaving(effects);
        self.review_retirement(effects);
    }

    fn deadline(&self) -> Option<Moment> {
        [self.alarms.next(), self.host.peers.deadline()]
            .into_iter()
            .flatten()
            .min()
    }
}

impl Replicator {
    pub(crate) fn new(
        process: Arc<Process>,
        mut recovered: Recovered,
        mut random: ChaCha12Rng,
        now: Now,
    ) -> Self {
        // An empty folder cannot tell a new cluster from a wiped disk.
        recovered
            .worlds
            .entry(WorldId::DIRECTORY)
            .or_insert_with(|| unborn(true));

        let peers = Peers::new(process.clone(), &mut random, now.steady);
        Self {
            placement: Placement::default(),
            host: Host {
                listing: process.empty_listing(),
                process,
                peers,
                writes: Writes::default(),
                random,
                is_leaving: false,
                is_out_of_room: false,
                next_trim_at: now.steady,
                jobs: BTreeMap::new(),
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
        for (world, mut log) in recovered.worlds {
            if self.host.process.config.vouched {
                log.standing.suspect = false;
                self.host
                    .writes
                    .push(world, RecordBody::Standing(log.standing));
            }
            // A read copy with an empty log has been dropped, or might as well have been.
            let is_empty = log.entries.is_empty() && log.base == Default::default();
            let is_held =
                !is_empty || world == WorldId::DIRECTORY || self.host.process.config.votes();
            self.add_copy(world, log, is_held, now, effects);
        }
        self.seek_leftovers(effects);
        self.announce_boots(effects);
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
            host: &mut self.host,
            effects,
            clocks: now,
            alarm: None,
        };
        self.copies
            .insert(world, WorldCopy::new(log, is_held, &mut turn));
        self.stirred.insert(world);
    }

    fn receive(&mut self, bytes: &[u8], now: Now, effects: &mut Vec<Effect>) {
        let Host { peers, random, .. } = &mut self.host;
        let Some(arrival) = peers.receive(bytes, random, now.steady) else {
            return;
        };
        if arrival.is_new_process {
            self.forget_peer(arrival.from);
            self.announce_boots(effects);
        }
        self.review_links(now, effects);

        let Some((world, message)) = arrival.message else {
            return;
        };
        if self.copies.contains_key(&world) {
            self.with_copy(world, now, effects, |copy, turn| {
                copy.on_message(arrival.from, message, turn);
            });
        } else if let Some(answer) = suspect::answer_without_copy(&message) {
            let body = Body::World(world, answer);
            self.host.peers.send(arrival.from, body, effects);
        }
    }

    fn forget_peer(&mut self, peer: NodeId) {
        (self.copies.values_mut()).for_each(|copy| copy.forget_peer(peer));
        self.stir_all();
    }

    fn review_links(&mut self, now: Now, effects: &mut Vec<Effect>) {
        for (peer, up) in self.host.peers.review(now.steady) {
            if !up {
                (self.copies.values_mut()).for_each(|copy| copy.on_link_down(peer));
            }
            let peer = self.host.listing.name(peer, &self.host.process.config);
            effects.push(Effect::Report(Report::Link { peer, up }));
            self.stir_all();
        }
    }

    fn review_disk(&mut self, now: Now) {
        let Host {
            process,
            peers,
            writes,
            is_out_of_room,
            ..
        } = &mut self.host;
        let before = (writes.is_stalled(), *is_out_of_room);
        *is_out_of_room = peers.is_out_of_room(writes.is_full());
        writes.compare(
            peers.best_flush_time(),
            process.config.tuning.disk_stall,
            now.steady,
        );
        if (writes.is_stalled(), *is_out_of_room) != before {
            self.stir_all();
        }
    }

    fn review_leaving(&mut self, effects: &mut Vec<Effect>) {
        if self.host.is_leaving && !self.is_drained {
            let is_alone = self.host.peers.best_flush_time().is_none();
            self.is_drained = is_alone || self.copies.values().all(WorldCopy::follows_another);
            effects.extend(self.is_drained.then_some(Effect::Report(Report::Drained)));
        }
    }

    fn announce_boots(&self, effects: &mut Vec<Effect>) {
        let Host { process, peers, .. } = &self.host;
        let voters = process.config.voters();
        let boots: Vec<_> = voters.filter_map(|voter| peers.boot(voter)).collect();
        process.tell_gateways(WorldId::DIRECTORY, effects, || {
            ToGateway::Boots(boots.clone())
        });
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
        if let Some(copy) = self.copies.get_mut(&world) {
            tell(
                copy,
                &mut Turn {
                    world,
                    host: &mut self.host,
                    effects,
                    clocks: now,
                    alarm: None,
                },
            );
            self.stirred.insert(world);
        }
    }

    fn advance(&mut self, world: WorldId, now: Now, effects: &mut Vec<Effect>) {
        let copy = self
            .copies
            .get_mut(&world)
            .expect("only copies are stirred");
        let mut turn = Turn {
            world,
            host: &mut self.host,
            effects,
            clocks: now,
            alarm: None,
        };
        copy.advance(&mut turn);

        self.alarms.set(world, turn.alarm);
        if copy.awaits_flush() {
            self.writing.insert(world);
        }
    }
}
