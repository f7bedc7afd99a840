//! Making the node's copies match the directory.

use reprise_disk::{RecordBody, Recovered, snapshot};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, WorldId};
use reprise_world::directory;

use super::Replicator;
use super::copy::WorldCopy;
use crate::listing::Listing;
use crate::pending::Pending;
use crate::{Effect, Now, Report};

#[derive(Default)]
pub(super) struct Placement {
    has_news: bool,
    /// The listing was obeyed when it may have been old, and so no copy was given up.
    owes_removals: bool,
    /// How much of the directory's log was committed when the process started.
    recovered: LogIndex,
    /// The newest world that the log then had a record of.
    horizon: WorldId,
    has_retired: bool,
    /// The worlds that had snapshots here when the process started.
    leftovers: Option<Pending<Vec<WorldId>>>,
}

impl Placement {
    pub(super) fn new(recovered: &Recovered) -> Self {
        let directory = recovered.worlds.get(&WorldId::DIRECTORY);
        Self {
            recovered: directory.map(|log| log.commit).unwrap_or_default(),
            horizon: recovered.worlds.keys().copied().max().unwrap_or_default(),
            ..Self::default()
        }
    }
}

impl Replicator {
    pub(super) fn on_listed(&mut self, listing: Listing, now: Now, effects: &mut Vec<Effect>) {
        if listing.revision() > self.host.listing.revision() {
            self.stir_all();
        }
        if self.host.listing.update(listing).is_some() {
            (self.placement.has_news, self.host.are_links_stale) = (true, true);
            self.steward.on_listed(now.steady, &self.host);
        }
        self.obey_listing(now, effects);
    }

    /// Whether this node can be believed about a world of which its log says nothing. It may have
    /// lost a tombstone along with an earlier disk, and then only the directory knows better.
    pub(super) fn can_testify_without_copy(&mut self, world: WorldId) -> bool {
        world > self.placement.horizon || self.has_replayed_directory()
    }

    /// Leaves a tombstone for the newest world. Any lost one is for that world or an older one, so
    /// the next run can speak of newer worlds even if its disk stalls before it has a directory.
    fn mark_horizon(&mut self) {
        let newest = directory::newest_world(self.host.listing.tables());
        if !self.copies.contains_key(&newest) {
            self.begin_log(newest, true);
            let roster = self.host.listing.roster(newest);
            self.host.writes.push(newest, RecordBody::Roster(roster));
        }
    }

    /// Whether the listing has all that it had before the process last ended.
    fn has_replayed_directory(&mut self) -> bool {
        if self.directory().executed() >= self.placement.recovered {
            self.placement.recovered = LogIndex(0);
        }
        self.placement.recovered == LogIndex(0)
    }

    /// A copy may have been removed while its log was lost, and then only its files tell of it.
    pub(super) fn seek_leftovers(&mut self, effects: &mut Vec<Effect>) {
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
                let log = self.begin_log(world, true);
                self.add_copy(world, log, false, now, effects);
                self.placement.has_news = true;
            }
        }
        self.mark_horizon();
    }

    /// An old listing can be trusted to add a copy, which at worst is dropped again. Only one that
    /// has been up to date since the process started can take one away.
    pub(super) fn obey_listing(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let Placement {
            has_news,
            owes_removals,
            ..
        } = self.placement;
        if !(has_news || owes_removals || self.placement.leftovers.is_some())
            || !self.has_replayed_directory()
        {
            return;
        }
        let is_current = self.directory().is_serving() || planted("drop-by-old-listing");
        if has_news || owes_removals && is_current {
            (self.placement.has_news, self.placement.owes_removals) = (false, !is_current);
            self.begin_copies(now, effects);
            self.tell_copies(is_current);
        }
        if is_current {
            self.adopt_leftovers(now, effects);
        }
    }

    fn begin_copies(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let listing = self.host.listing.clone();
        for copy in directory::copies_on(listing.tables(), self.host.process.config.node) {
            if !self.copies.contains_key(&copy.world)
                && let Some(world) = directory::world(listing.tables(), copy.world)
            {
                // A process that is older than the world cannot have forgotten anything about it.
                let is_older = world.boots.contains(&self.host.process.boot);
                let log = self.begin_log(world.id, !is_older);
                self.add_copy(world.id, log, true, now, effects);
            }
        }
    }

    fn tell_copies(&mut self, is_current: bool) {
        let (listing, config) = (&self.host.listing, &self.host.process.config);
        for (&world, copy) in &mut self.copies {
            // Even an old listing is right about that. Copies that lingered could found it again.
            if directory::is_deleted(listing.tables(), world) {
                self.stirred.extend(copy.on_deleted().then_some(world));
                continue;
            }
            let placement = directory::placement(listing.tables(), world);
            let is_wanted = listing.is_here(world, config);
            if copy.on_listed(placement, (is_wanted || is_current).then_some(is_wanted)) {
                self.stirred.insert(world);
            }
        }
    }

    /// A retired node has nothing left to do once it has dropped its copies.
    pub(super) fn review_retirement(&mut self, effects: &mut Vec<Effect>) {
        let (placement, host) = (&mut self.placement, &self.host);
        let mut worlds = self.copies.range(WorldId(1)..).map(|(_, copy)| copy);
        if !placement.has_retired
            && placement.leftovers.is_none()
            && worlds.all(WorldCopy::is_vacant)
            && directory::is_retired(host.listing.tables(), host.process.config.node)
        {
            reached("node: a node has retired");
            placement.has_retired = true;
            effects.push(Effect::Report(Report::Retired));
        }
    }
}
