//! Making the node's copies match the directory.

use reprise_disk::{RecordBody, WorldLog, snapshot};
use reprise_types::probe::reached;
use reprise_types::{BootId, WorldId};
use reprise_world::directory;

use super::Replicator;
use super::copy::WorldCopy;
use crate::listing::Listing;
use crate::pending::Pending;
use crate::{Effect, Now, Report};

#[derive(Default)]
pub(super) struct Placement {
    has_news: bool,
    has_retired: bool,
    /// The worlds that had snapshots here when the process started.
    leftovers: Option<Pending<Vec<WorldId>>>,
}

impl Replicator {
    pub(super) fn on_listed(&mut self, listing: Listing, now: Now, effects: &mut Vec<Effect>) {
        self.placement.has_news |= self.host.listing.update(listing).is_some();
        self.obey_listing(now, effects);
    }

    /// A read copy may have been removed while its log was lost, and then only its files tell of it.
    pub(super) fn seek_leftovers(&mut self, effects: &mut Vec<Effect>) {
        if self.host.process.config.votes() {
            return;
        }
        let (leftovers, promise) = Pending::new(WorldId::DIRECTORY);
        let folder = self.host.process.folder.clone();
        let list = move || {
            // If the folder cannot be read, the next start tries again.
            let listed = snapshot::list(&*folder).unwrap_or_default();
            promise.keep(listed.into_keys().collect())
        };
        effects.push(Effect::vital_job(
            WorldId::DIRECTORY,
            "list snapshots",
            list,
        ));
        self.placement.leftovers = Some(leftovers);
    }

    /// A copy that is not held removes its files.
    fn adopt_leftovers(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let Some(worlds) = self.placement.leftovers.as_ref().and_then(Pending::take) else {
            return;
        };
        self.placement.leftovers = None;
        for world in worlds {
            if !self.copies.contains_key(&world) {
                reached("node: snapshots have outlived their log");
                self.add_copy(world, unborn(true), false, now, effects);
            }
        }
    }

    pub(super) fn obey_listing(&mut self, now: Now, effects: &mut Vec<Effect>) {
        self.adopt_leftovers(now, effects);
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
            && placement.leftovers.is_none()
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
