//! Making the node's copies match the directory.
//!
//! Copies come and go only by a directory snapshot that is both fresh and agreed. One from before the process started
//! could bring back a copy that the node has dropped, with no memory of why. One that no majority's hashes
//! have confirmed could come from corrupted memory, and found a world with voters of its own.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use reprise_actor::{DirectorySnapshot, Effect, Now, Pending, Report};
use reprise_directory::{self as directory, ChangeTracker};
use reprise_snapshot as snapshot;
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, Position, WorldId};
use reprise_wal::{DeletedRun, RecordBody, WorldLog};

use crate::copy::WorldCopy;
use crate::copy::filling::awaited_match;
use crate::copy::lifecycle::Lifecycle;
use crate::fleet::FleetEvent;
use crate::limits::RUNS_PER_DELETION;
use crate::peers::message::{Body, Closure, Message};
use crate::replicator::Replicator;

#[derive(Default)]
pub(crate) struct Placement {
    /// Where the directory was when this process first served it.
    fresh_from: Option<(u64, Position)>,
    /// Whether the copies have been told of a directory snapshot from there on.
    is_fresh: bool,
    /// When to ask for another primary of the directory, if there is still none within reach.
    nominate_at: Option<Moment>,
    /// What the copies have been told.
    told: ChangeTracker,
    /// The copies that are new, or of whose worlds the directory said nothing. They are told whether or not it has changed.
    pub(crate) untold: BTreeSet<WorldId>,
    /// Where to go on reading the directory's runs of deleted worlds.
    next_run: WorldId,
    has_retired: bool,
    /// The worlds that had snapshots here when the process started.
    leftovers: Option<Pending<Option<BTreeSet<WorldId>>>>,
}

impl Replicator {
    pub(crate) fn on_listed(
        &mut self,
        directory: DirectorySnapshot,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        if directory.revision() > self.host.directory.revision() {
            self.wake_all();
        }
        if let Some(old) = self.host.directory.update(directory) {
            self.host.are_links_stale = true;
            let newest = directory::newest_world(self.host.directory.tables());
            let is_current = self.directory_copy().is_serving();
            (self.host.process.metrics).on_newest_world(newest, is_current, now.steady);
            self.tell_fleet(FleetEvent::Listed, now, effects);
            if self.placement.fresh_from.is_some() {
                let changed = self.host.directory.changed_worlds(&old);
                self.add_copies(&changed, now, effects);
                self.release_batches_for_matches(&changed, &old);
            }
        }
    }

    pub(crate) fn obey_directory(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if self.directory_copy().primary().is_some() {
            self.placement.nominate_at = None;
        }
        // What was fresh in one era says nothing of the next, which may be replayed from its start.
        let latest = self.host.directory.stamp();
        self.placement.fresh_from.take_if(|from| from.0 != latest.0);
        if self.placement.fresh_from.is_none() && self.directory_copy().is_serving() {
            self.placement.fresh_from = Some(latest);
        }
        let known = self.host.agreed_directory.stamp();
        let news = self
            .directory_copy()
            .agreed_directory()
            .filter(|it| it.stamp() > known)
            .cloned();
        let stamp = news.as_ref().map_or(known, DirectorySnapshot::stamp);
        let is_fresh = self.placement.fresh_from.is_some_and(|from| from <= stamp)
            || planted("trust-old-listing");

        let is_all_news = std::mem::replace(&mut self.placement.is_fresh, is_fresh) != is_fresh;
        if is_all_news {
            let listed =
                directory::copies_on(self.host.directory.tables(), self.host.process.config.node);
            self.placement.told = ChangeTracker::default();
            self.placement
                .untold
                .extend(listed.iter().map(|it| &it.world).chain(self.copies.keys()));
        }
        if is_all_news || news.is_some() {
            if let Some(news) = news {
                self.release_batches(&news);
                self.host.agreed_directory = news;
            }
            // A node that restarts while the directory is down must get back all that it has acted on.
            self.with_copy(WorldId::DIRECTORY, now, effects, WorldCopy::save_commit);
            let mut changed = self
                .placement
                .told
                .advance(self.host.agreed_directory.tables());
            changed.append(&mut self.placement.untold);
            if is_fresh {
                self.add_copies(&changed, now, effects);
            }
            self.tell_copies(&changed);
            if is_fresh {
                self.check_rows(&changed, now, effects);
                self.forget_deleted();
            }
        }
        if is_fresh {
            self.adopt_leftovers(now, effects);
        }
    }

    /// The nodes that must act on what has just been agreed do not wait for their batch of the directory's log.
    fn release_batches(&mut self, agreed: &DirectorySnapshot) {
        if self.directory_copy().primary() != Some(self.host.process.config.node)
            || !self.shard.common().directory_batches.is_in_use()
        {
            return;
        }
        let old = &self.host.agreed_directory;
        let nodes = directory::concerned_nodes(old.tables(), agreed.tables());
        let freed = directory::names_only_in(old.tables(), agreed.tables());
        let taken = directory::names_only_in(agreed.tables(), old.tables());
        let has_namesake = self
            .shard
            .common()
            .directory_batches
            .on_names(freed, &taken);
        let nodes = nodes.filter(|_| old.revision() == agreed.revision() && !has_namesake);
        let is_concerned = |node| nodes.as_ref().is_none_or(|it| it.contains(&node));
        let round = self.directory_copy().agreed_round();
        (self.shard.common().directory_batches).on_agreed(round, is_concerned);
    }

    /// The node that is to lead a new match fetches its template while the directory is being agreed, and the
    /// node that was asked for it begins to wait.
    fn release_batches_for_matches(
        &mut self,
        changed: &BTreeSet<WorldId>,
        old: &DirectorySnapshot,
    ) {
        if self.directory_copy().primary() != Some(self.host.process.config.node) {
            return;
        }
        let is_new = |&&world: &&WorldId| directory::world(old.tables(), world).is_none();
        for &world in changed.iter().filter(is_new) {
            if let Some((_, first)) = awaited_match(self.host.directory.tables(), world) {
                let commit = self.directory_copy().commit();
                (self.shard.common().directory_batches).on_new_match(first.node, commit);
            }
        }
    }

    /// A world is asking for a copy that this node lacks, and only the directory's primary can say whether to
    /// make one. If that stays out of reach, the node asks a voter that it does reach to take over.
    pub(crate) fn seek_fresh_directory(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if self.directory_copy().primary().is_some() {
            return;
        }
        let next = now.steady + self.host.process.config.tuning.node_lost;
        if now.steady < *self.placement.nominate_at.get_or_insert(next) {
            return;
        }
        self.placement.nominate_at = Some(next);
        let peers = &mut self.host.peers;
        let voters = peers.directory_voters().filter(|&it| peers.is_up(it));
        if let Some(voter) = voters.choose(&mut self.shard.random) {
            reached("node: a node asks for a primary of the directory that it can reach");
            let nomination = Body::World(WorldId::DIRECTORY, Message::Nominate);
            peers.send(voter, nomination, effects);
        }
    }

    /// A peer says that a world has been closed, which this node's directory may not show yet.
    pub(crate) fn on_closure(
        &mut self,
        Closure {
            world,
            testers,
            as_of,
        }: Closure,
    ) {
        let known = directory::testers(self.host.directory.tables(), world);
        let admits_more =
            known.is_none_or(|all| all.iter().any(|it| testers.binary_search(it).is_err()));
        if admits_more
            && !planted("keep-a-closure-quiet")
            && self.host.directory.stamp() < as_of
            && let Some(copy) = self.copies.get_mut(&world)
        {
            reached("node: a peer tells of a world's closure");
            copy.on_closed_elsewhere(as_of);
            self.woken.insert(world);
        }
    }

    /// Whether the agreed directory has all that was committed when this process first served it.
    pub(crate) fn has_fresh_directory(&self) -> bool {
        self.placement.is_fresh
    }

    /// Whether this node is known to be meant to have no copy of a world.
    pub(crate) fn is_unwanted(&self, world: WorldId) -> bool {
        let (directory, config) = (&self.host.agreed_directory, &self.host.process.config);
        self.placement.is_fresh && !directory.is_here(world, config)
    }

    /// They stay vacant until they are told that they are wanted.
    fn add_copies(&mut self, worlds: &BTreeSet<WorldId>, now: Now, effects: &mut Vec<Effect>) {
        for &world in worlds {
            let is_here = |it: &DirectorySnapshot| it.is_here(world, &self.host.process.config);
            if !self.copies.contains_key(&world)
                && (is_here(&self.host.directory) || is_here(&self.host.agreed_directory))
            {
                self.add_vacant_copy(world, now, effects);
            }
        }
    }

    /// One that was dropped first removes any files that it left.
    fn add_vacant_copy(&mut self, world: WorldId, now: Now, effects: &mut Vec<Effect>) {
        let (log, lifecycle) = match self.dropped.remove(&world).or_else(|| self.relist(world)) {
            Some(log) => (log, Lifecycle::new(false, now.steady)),
            None => (Default::default(), Lifecycle::vacant()),
        };
        self.add_copy(world, log, lifecycle, now, effects);
    }

    /// A forgotten world's next copy is a life that has never been, and so a harmed one, as if its disk were new.
    fn relist(&mut self, world: WorldId) -> Option<WorldLog> {
        let incarnation = self.deleted.incarnation_of(world);
        let incarnation = incarnation.filter(|_| !planted("forget-a-deletion"))?;
        reached("node: a forgotten world has a copy again");
        self.shard
            .writes
            .push(world, RecordBody::Relist(incarnation));
        Some(WorldLog {
            incarnation,
            ..WorldLog::default()
        })
    }

    /// Has the log let go of every dropped copy whose world has been deleted.
    fn forget_deleted(&mut self) {
        let (tables, writes) = (self.host.agreed_directory.tables(), &mut self.shard.writes);
        let is_deleted = |&world: &_, _: &mut _| directory::is_deleted(tables, world);
        let gone = Vec::from_iter(self.dropped.extract_if(.., is_deleted));
        // A dropped copy's incarnation has yet to be used. Founders are 0.
        let Some(incarnation) = gone.iter().map(|it| it.1.incarnation.max(1)).max() else {
            return;
        };
        // The directory's runs take in the worlds that were never here, which would keep this node's apart.
        // There may be as many as there are worlds, so each deletion takes its turn at a few.
        let onwards = directory::deletion_runs_from(tables, self.placement.next_run);
        let runs = onwards.chain(directory::deletion_runs(tables));
        let runs = Vec::from_iter(
            runs.take(RUNS_PER_DELETION * gone.len())
                .map(|it| (it.first, it.last)),
        );
        self.placement.next_run = runs.last().map_or(WorldId::DIRECTORY, |it| it.1);
        for (first, last) in runs.into_iter().chain(gone.iter().map(|it| (it.0, it.0))) {
            let run = DeletedRun {
                first,
                last: WorldId(last.0 + u64::from(planted("overrun-a-deletion"))),
                incarnation,
            };
            if self.deleted.add(run) {
                writes.push(WorldId::DIRECTORY, RecordBody::Deleted(run));
            }
        }
        for (world, _) in gone {
            writes.push(world, RecordBody::Forget);
        }
    }

    /// Once its files have gone, a deleted world is only an id in a run.
    pub(crate) fn forget_if_deleted(&mut self, world: WorldId, effects: &mut Vec<Effect>) {
        let is_deleted = || directory::is_deleted(self.host.agreed_directory.tables(), world);
        if !self.copies[&world].is_vacant() || !is_deleted() {
            return;
        }
        let copy = self.copies.remove(&world).expect("it has just had a turn");
        self.dropped.insert(world, copy.empty_log(0));
        self.forget_deleted();
        self.partners.on_changed(world);
        self.woken.remove(&world);
        self.writing.remove(&world);
        self.alarms.set(world, None);
        self.shard.common().rebuilds.remove(world);
        effects.push(Effect::ForgetWorld(world));
    }

    /// For the simulator: whether it has anything of a world in memory, even a dropped copy's vote.
    pub fn remembers(&self, world: WorldId) -> bool {
        self.copies.contains_key(&world) || self.dropped.contains_key(&world)
    }

    /// For the simulator: the position at which its copy of a world sleeps, if it does.
    pub fn asleep_at(&self, world: WorldId) -> Option<Position> {
        self.copies.get(&world)?.asleep_at()
    }

    /// For the simulator: whether `/v1/ready` would find every copy caught up.
    pub fn is_ready(&self, now: Moment) -> bool {
        let process = &self.host.process;
        process.metrics.check_ready(&process.config, now).is_ok()
    }

    fn tell_copies(&mut self, worlds: &BTreeSet<WorldId>) {
        let (directory, config) = (&self.host.agreed_directory, &self.host.process.config);
        self.placement.untold.clear();
        for &world in worlds {
            let Some(copy) = self.copies.get_mut(&world) else {
                continue;
            };
            let placement = directory::placement(directory.tables(), world);
            self.placement
                .untold
                .extend(placement.is_none().then_some(world));
            // No one missing row is taken to mean that a copy must go.
            let is_wanted = match &placement {
                _ if !self.placement.is_fresh => None,
                _ if directory.is_here(world, config) => Some(true),
                placement => placement
                    .as_ref()
                    .filter(|it| !it.involves(config.node))
                    .map(|_| false),
            };
            // The directory forgets a deleted world's settings, which its archive must not.
            let has_new_settings = placement.is_some()
                && copy.on_settings(
                    directory.stamp(),
                    directory::settings(directory.tables(), world),
                );
            let is_first = placement.is_some()
                && copy.on_match_listed(
                    directory::match_of(directory.tables(), world),
                    directory::awaits_template(directory.tables(), world),
                );
            let is_news = match directory::is_deleted(directory.tables(), world) {
                true => copy.on_deleted(directory::last_forced_deletion(directory.tables())),
                false => copy.on_listed(placement, is_wanted),
            };
            let has_departure = copy.on_departure(directory::departure(directory.tables(), world));
            let is_news = is_news
                || copy.has_hold()
                || directory::fence_of(directory.tables(), world).is_some();
            self.woken.extend(
                (is_first || is_news || has_departure || has_new_settings).then_some(world),
            );
        }
    }

    fn check_rows(&mut self, worlds: &BTreeSet<WorldId>, now: Now, effects: &mut Vec<Effect>) {
        let tables = self.host.agreed_directory.tables();
        let nonce = |world| directory::world(tables, world).map(|row| row.nonce);
        let is_doubtful =
            |id: &WorldId| self.copies.get(id).is_some_and(|it| !it.is_of(nonce(*id)));
        for world in Vec::from_iter(worlds.range(WorldId(1)..).copied().filter(is_doubtful)) {
            self.with_copy(world, now, effects, WorldCopy::check_row);
        }
    }

    /// A copy may have been removed while its log was lost, and then only its files tell of it.
    pub(crate) fn seek_leftovers(&mut self, effects: &mut Vec<Effect>) {
        let (leftovers, promise) = Pending::new(WorldId::DIRECTORY);
        let folder = self.host.process.folder.clone();
        let list = move || {
            // If the folder cannot be read, the next start tries again.
            promise.keep(snapshot::worlds_with_files(&*folder).ok())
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
        self.host.worlds_with_files.clone_from(&worlds);
        for world in worlds.into_iter().flatten() {
            if !self.copies.contains_key(&world) {
                reached("node: snapshots have outlived their log");
                self.add_vacant_copy(world, now, effects);
            }
            self.with_copy(world, now, effects, WorldCopy::sweep);
        }
    }

    /// A retired node has nothing left to do once it has dropped its copies and sent their spools.
    pub(crate) fn review_retirement(&mut self, effects: &mut Vec<Effect>) {
        let (placement, host) = (&mut self.placement, &self.host);
        let mut worlds = self.copies.range(WorldId(1)..).map(|(_, copy)| copy);
        if !placement.has_retired
            && placement.leftovers.is_none()
            && host.spools.is_listed
            && host.spools.waiting.is_empty()
            && directory::is_retired(host.agreed_directory.tables(), host.process.config.node)
            && worlds.all(|it| it.is_vacant())
        {
            reached("node: a node has retired");
            placement.has_retired = true;
            effects.push(Effect::Report(Report::Retired));
        }
    }
}
