//! Driving [fleet control](crate::fleet): giving it its turns, and carrying out what it asks of the copies.

use std::collections::BTreeSet;

use reprise_actor::{Effect, Now};
use reprise_types::{NodeId, WorldId};

use super::Replicator;
use crate::copy::WorldCopy;
use crate::fleet::context::{Copies, CopyStatus, FleetContext, FleetEffect};
use crate::fleet::{FleetControl, FleetEvent};

impl Copies for super::Copies {
    fn directory(&self) -> CopyStatus<'_> {
        status(WorldId::DIRECTORY, &self[&WorldId::DIRECTORY])
    }

    fn all(&self) -> Box<dyn Iterator<Item = CopyStatus<'_>> + '_> {
        Box::new(self.iter().map(|(&world, copy)| status(world, copy)))
    }
}

fn status(world: WorldId, copy: &WorldCopy) -> CopyStatus<'_> {
    CopyStatus {
        world,
        configuration: copy.configuration(),
        primary: copy.primary(),
        growth: copy.growth(),
        is_serving: copy.is_serving(),
    }
}

impl Replicator {
    pub(super) fn tell_fleet(&mut self, event: FleetEvent, now: Now, effects: &mut Vec<Effect>) {
        self.with_fleet(now, effects, |fleet, context| fleet.handle(event, context));
    }

    pub(super) fn with_fleet(
        &mut self,
        now: Now,
        effects: &mut Vec<Effect>,
        act: impl FnOnce(&mut FleetControl, &mut FleetContext<'_>),
    ) {
        let mut context = FleetContext {
            confined_reader: self.confined_reader(),
            host: &mut self.host,
            copies: &self.copies,
            writes: &mut self.shard.writes,
            random: &mut self.shard.random,
            clocks: now,
            effects,
            fleet_effects: Vec::new(),
        };
        act(&mut self.fleet, &mut context);
        for effect in context.fleet_effects {
            self.obey_fleet(effect, now, effects);
        }
    }

    pub(super) fn confined_reader(&self) -> Option<NodeId> {
        self.readers.keys().next().copied()
    }

    fn obey_fleet(&mut self, effect: FleetEffect, now: Now, effects: &mut Vec<Effect>) {
        self.open_mail(now, effects);
        match effect {
            FleetEffect::Wake(world) => self.wake(world, false),
            FleetEffect::WakeAll => self.wake_all(),
            FleetEffect::StartDirectory => {
                if let Some(directory) = self.copies.get_mut(&WorldId::DIRECTORY) {
                    directory.on_listed(None, Some(true));
                    self.woken.insert(WorldId::DIRECTORY);
                }
            }
            FleetEffect::Nominate(world) => {
                if let Some(copy) = self.copies.get_mut(&world) {
                    copy.nominate();
                    self.woken.insert(world);
                }
            }
            FleetEffect::SeekDirectoryPrimary => self.seek_fresh_directory(now, effects),
            FleetEffect::DoubtArchive => {
                self.copies.values_mut().for_each(|it| it.doubt_archive());
                self.wake_all();
            }
            FleetEffect::GatherLulls => {
                let event = self.gather_lulls(now);
                self.tell_fleet(event, now, effects);
            }
            FleetEffect::GatherReport { is_first } => {
                let report = Box::new(self.node_report(is_first, now.steady));
                self.tell_fleet(FleetEvent::OwnReport(report), now, effects);
            }
        }
    }

    fn gather_lulls(&mut self, now: Now) -> FleetEvent {
        let (mut lulls, mut silent) = (Vec::new(), BTreeSet::new());
        for (&world, copy) in self.copies.iter_mut() {
            match copy.lulls(now.wall) {
                [None, None] if world == WorldId::DIRECTORY => {
                    silent.extend(self.host.peers.founding().map(|it| it.0));
                }
                [None, None] => {
                    let listed = self.host.directory.name_and_life(world);
                    silent.extend(listed.map(|it| it.1.nonce));
                }
                some => lulls.extend(some.into_iter().flatten()),
            }
        }
        FleetEvent::Lulls { lulls, silent }
    }
}
