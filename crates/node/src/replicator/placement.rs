//! Making the node's copies match the directory.

use reprise_disk::{RecordBody, WorldLog};
use reprise_types::probe::reached;
use reprise_types::{BootId, WorldId};
use reprise_world::directory;

use super::Replicator;
use super::copy::WorldCopy;
use crate::listing::Listing;
use crate::{Effect, Now, Report};

#[derive(Default)]
pub(super) struct Placement {
    has_news: bool,
    has_retired: bool,
}

impl Replicator {
    pub(super) fn on_listed(&mut self, listing: Listing, now: Now, effects: &mut Vec<Effect>) {
        self.placement.has_news |= self.host.listing.update(listing).is_some();
        self.obey_listing(now, effects);
    }

    pub(super) fn obey_listing(&mut self, now: Now, effects: &mut Vec<Effect>) {
        // A directory that is replaying its log adds and removes read copies all over again.
        let is_current = || self.copies[&WorldId::DIRECTORY].is_serving();
        if !self.placement.has_news || !(self.host.process.config.votes() || is_current()) {
            return;
        }
        self.placement.has_news = false;

        let listing = self.host.listing.clone();
        for world in directory::worlds(listing.tables()) {
            let is_here = listing.is_here(world.id, &self.host.process.config);
            match self.copies.get_mut(&world.id) {
                Some(copy) => self
                    .stirred
                    .extend(copy.on_listed(is_here).then_some(world.id)),
                None if is_here => self.begin_copy(world.id, &world.boots, now, effects),
                None => {}
            }
        }
    }

    fn begin_copy(
        &mut self,
        world: WorldId,
        boots: &[BootId],
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        // A process that is older than the world cannot have forgotten anything about it.
        let log = unborn(!boots.contains(&self.host.process.boot));
        self.host
            .writes
            .push(world, RecordBody::Standing(log.standing));
        self.add_copy(world, log, true, now, effects);
    }

    /// A retired node has nothing left to do once it has dropped its copies.
    pub(super) fn review_retirement(&mut self, effects: &mut Vec<Effect>) {
        let (placement, host) = (&mut self.placement, &self.host);
        let mut worlds = self.copies.range(WorldId(1)..).map(|(_, copy)| copy);
        if !placement.has_retired
            && directory::is_retired(host.listing.tables(), host.process.config.node)
            && worlds.all(WorldCopy::is_vacant)
        {
            reached("node: a node has retired");
            placement.has_retired = true;
            effects.push(Effect::Report(Report::Retired));
        }
    }
}

pub(super) fn unborn(suspect: bool) -> WorldLog {
    let mut log = WorldLog::default();
    log.standing.suspect = suspect;
    log
}
