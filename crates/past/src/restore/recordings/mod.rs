//! The [facts](Facts) of a real archive, and the states that a restore sends.
//!
//! Only the heartbeats, the directories and the folders of the names that are asked about are ever listed. So the cost
//! of a restore does not grow with the worlds that have ended.

mod fixed;
mod hearing;
mod life;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Bucket, HeartbeatCache, Heartbeats, Timeline};
use reprise_sandbox::Runtime;
use reprise_types::input::Succession;
use reprise_types::{Features, FoundingId, LogIndex, Position, Timestamp, WorldId};
use reprise_world::World;
use reprise_world::outside::Dealings;

use self::fixed::FixedArchive;
use self::life::{RecordedLife, guarded};
use super::session::Memo;
use super::{
    Birth, Bounds, ClusterFacts, Directory, Ending, Facts, FinalState, Jobs, LifeId, Plan, Planned,
    Refusal, Request, Rollback, Scope, Standing, Work, jobs,
};
use crate::limits::KEPT_STATE_BYTES;
use crate::{Past, Point, Recording, State, Unrecorded};

/// See the [module](self). It fixes the end of each archive when it first reads that, so it serves for one attempt.
pub struct Recordings {
    /// How many threads load a snapshot.
    pub threads: usize,
    /// Whether a replay may go past the point. An input there may abort this program.
    pub may_run_on: bool,
    /// The states that fit in this much stay in memory until they are [taken](Self::state). The rest are replayed again.
    pub keep_bytes: u64,
    bucket: Option<Arc<dyn Bucket>>,
    runtime: Arc<Runtime>,
    jobs: Arc<dyn Jobs>,
    heartbeats: HeartbeatCache,
    pinned: BTreeMap<u64, Timeline>,
    folders: BTreeMap<u64, (Arc<Past>, Option<Birth>)>,
    names: Memo<String, Arc<Vec<Archive>>>,
    lives: Memo<u64, Arc<RecordedLife>>,
    /// The lives that have been seen at a revision which records restores.
    recorded: Mutex<BTreeSet<u64>>,
    kept: Mutex<KeptStates>,
}

/// The latest state of some lives, by nonce.
#[derive(Default)]
struct KeptStates {
    states: BTreeMap<u64, State>,
    bytes: u64,
}

impl KeptStates {
    fn weight(state: &State) -> u64 {
        state.world.tables().logical_bytes() + KEPT_STATE_BYTES
    }

    fn take(&mut self, nonce: u64) -> Option<State> {
        let state = self.states.remove(&nonce)?;
        self.bytes -= Self::weight(&state);
        Some(state)
    }

    /// One state is kept however large it is, since it has just been in memory.
    fn put(&mut self, nonce: u64, state: State, limit: u64) {
        self.take(nonce);
        let bytes = self.bytes + Self::weight(&state);
        if bytes <= limit || limit > 0 && self.states.is_empty() {
            self.bytes = bytes;
            self.states.insert(nonce, state);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no replay runs under the lock")
}

impl Recordings {
    /// With no bucket it has only the [folders](Self::add_folder). It touches no file.
    pub fn new(
        bucket: Option<Arc<dyn Bucket>>,
        runtime: Arc<Runtime>,
        jobs: Arc<dyn Jobs>,
    ) -> Self {
        Self {
            threads: 1,
            may_run_on: true,
            keep_bytes: 0,
            bucket,
            runtime,
            jobs,
            heartbeats: HeartbeatCache::default(),
            pinned: BTreeMap::new(),
            folders: BTreeMap::new(),
            names: Memo::default(),
            lives: Memo::default(),
            recorded: Mutex::default(),
            kept: Mutex::default(),
        }
    }

    /// Takes a life to end with this era, whatever later ones it has had.
    pub fn pin(&mut self, timeline: Timeline) {
        self.pinned.insert(timeline.nonce, timeline);
    }

    /// Reads a life from a data folder, as far back as that goes. `home` is its cluster and its id there.
    pub fn add_folder(
        &mut self,
        nonce: u64,
        recording: Box<dyn Recording>,
        home: Option<(FoundingId, WorldId)>,
    ) {
        let time = None;
        let birth = home.map(|(cluster, id)| Birth { cluster, id, time });
        let past = Arc::new(self.past(recording));
        self.folders.insert(nonce, (past, birth));
    }

    /// [Plans](super::plan) a restore from these.
    pub fn plan(&self, request: &Request) -> Result<Plan, Refusal> {
        let mut plan = super::plan(self, &*self.jobs, request)?;
        if request.at == Point::End {
            return Ok(plan);
        }
        let is_listed = matches!(request.scope, Scope::All { .. }) && request.listing.is_none();
        let terms = jobs::map(&*self.jobs, Work::Fetch, &plan.worlds, |world| {
            let mut world = world.clone();
            match self.update_settings(&mut world, is_listed) {
                Ok(()) => Ok((world.name, world.settings)),
                Err(error) => Err(Refusal::of(&world.name, error)),
            }
        });
        let terms = terms.into_iter().collect::<Result<BTreeMap<_, _>, _>>()?;
        for world in &mut plan.worlds {
            world.settings = terms[&world.name].clone();
        }
        for pending in plan.record.iter_mut().flat_map(|it| &mut it.pending) {
            (pending.terms.0) = terms.get(&pending.name).unwrap_or(&pending.terms.0).clone();
        }
        Ok(plan)
    }

    /// An earlier time undoes play, and not what the operator has since decided of a world's access and quota.
    fn update_settings(&self, world: &mut Planned, is_listed: bool) -> Result<()> {
        let life = self.life(&world.from)?;
        let archive = life.present().map(|it| &it.archive);
        if let Some(archive) = archive.filter(|_| is_listed)
            && archive.settings_stamp()?.is_some()
        {
            let latest = archive.settings()?;
            world.settings.testers = latest.testers;
            world.settings.template = latest.template;
            world.settings.quota_bytes = latest.quota_bytes.or(world.settings.quota_bytes);
        }
        let is_lifted = |it: &Past| it.has_lifted_quota(world.position).unwrap_or(false);
        if world.settings.quota_bytes.is_some() && life.pasts().next().is_some_and(is_lifted) {
            world.settings.quota_bytes = None;
        }
        Ok(())
    }

    /// The state that a world is to be filled from.
    pub fn state(&self, life: &LifeId, position: Position) -> Result<State> {
        let kept = lock(&self.kept).take(life.nonce);
        let state = match kept.filter(|it| it.world.position() == position) {
            Some(state) => state,
            None => self.life(life)?.state(Point::Position(position))?,
        };
        ensure!(
            state.world.is_published(),
            Unrecorded::Unpublished(position)
        );
        Ok(state)
    }

    fn past(&self, recording: Box<dyn Recording>) -> Past {
        Past {
            recording,
            runtime: self.runtime.clone(),
            threads: self.threads,
            may_run_on: self.may_run_on,
        }
    }

    fn heartbeats(&self) -> Result<Option<&Heartbeats>> {
        let read = self.bucket.as_ref().map(|it| self.heartbeats.get(&**it));
        Ok(read.transpose()?)
    }

    /// The archives of every life that has had a name.
    fn namesakes(&self, name: &str) -> Result<Arc<Vec<Archive>>> {
        let Some(bucket) = self.bucket.as_ref().filter(|_| !name.is_empty()) else {
            return Ok(Arc::default());
        };
        self.names.get(name.to_owned(), || {
            let lives = Archive::lives(bucket, name)?.into_iter();
            Ok(Arc::new(
                lives
                    .map(|it| it.sharing(self.heartbeats.clone()))
                    .collect(),
            ))
        })
    }

    /// Those of one life's eras, in order.
    fn archives(&self, life: &LifeId) -> Result<Vec<Archive>> {
        let all = self.namesakes(&life.name)?;
        let own = all[all.partition_point(|it| it.life().nonce < life.nonce)..].iter();
        let last = self.pinned.get(&life.nonce);
        let is_own = |it: &&Archive| {
            it.life().nonce == life.nonce && last.is_none_or(|last| it.life() <= *last)
        };
        Ok(own.take_while(is_own).cloned().collect())
    }

    fn life(&self, life: &LifeId) -> Result<Arc<RecordedLife>> {
        self.lives.get(life.nonce, || {
            let mut archives = self.archives(life)?;
            let folder = self.folders.get(&life.nonce).map(|it| it.0.clone());
            if let Some(bucket) = self.bucket.clone().filter(|_| archives.is_empty()) {
                let empty = Archive::new(bucket, &life.name, Timeline::first(life.nonce));
                archives.push(empty.sharing(self.heartbeats.clone()));
            }
            let mut eras = Vec::<(FixedArchive, Past)>::new();
            for archive in archives {
                let fixed = FixedArchive::new(archive, self.jobs.clone())?;
                if eras.is_empty() || fixed.end > LogIndex(0) {
                    eras.push((fixed.clone(), self.past(Box::new(fixed))));
                }
            }
            if eras.len() > 1 && !self.pinned.contains_key(&life.nonce) {
                check_order(&eras)?;
            }
            let folder_end = folder.as_ref().map(|it| it.end()).transpose()?;
            let is_folder_behind =
                (folder_end.zip(eras.last())).is_some_and(|(it, era)| it.0 < era.0.end);
            Ok(Arc::new(RecordedLife {
                eras,
                folder,
                is_folder_behind,
            }))
        })
    }

    /// The world at some point at which it had a module. None of that module's calls is run.
    fn opened(&self, life: &LifeId) -> Result<Option<World>> {
        let life = self.life(life)?;
        (life.pasts().next()).map_or(Ok(None), |it| guarded(|| it.opened()))
    }

    fn replay(&self, life: &LifeId, at: Point) -> Result<State> {
        let state = self.life(life)?.state(at)?;
        if Features::at(state.world.revision()).records_restores {
            lock(&self.recorded).insert(life.nonce);
        }
        Ok(state)
    }

    fn replay_to_end(&self, life: &LifeId) -> Result<State> {
        ensure!(
            self.may_run_on,
            "--unchecked forbids replaying a life to its end"
        );
        self.replay(life, Point::End)
    }
}

/// Disks that are put back from images can bring back an era after a later one.
fn check_order(eras: &[(FixedArchive, Past)]) -> Result<()> {
    let ends = eras.iter().map(|it| it.0.last_time());
    let ends = ends.collect::<Result<Vec<_>>>()?;
    let last = eras[eras.len() - 1].0.archive.life();
    ensure!(
        ends.last() == ends.iter().max(),
        "{last} should be the last, but an earlier one goes further; `reprise backups` lists them, and --life chooses one"
    );
    Ok(())
}

fn directory_of(world: &World) -> Directory {
    Directory {
        position: world.position(),
        time: world.time(),
        tables: world.tables().clone(),
    }
}

impl Facts for Recordings {
    fn clusters(&self) -> Result<Vec<ClusterFacts>> {
        let Some(heartbeats) = self.heartbeats()? else {
            return Ok(Vec::new());
        };
        let directories = self.namesakes(Archive::DIRECTORY)?;
        let directories =
            BTreeSet::from_iter(directories.iter().map(|it| FoundingId(it.life().nonce)));
        let ids = BTreeSet::from_iter(heartbeats.clusters().chain(directories.iter().copied()));
        let facts = |id| ClusterFacts {
            id,
            has_directory: directories.contains(&id),
            last_heartbeat: heartbeats.latest_of(id),
        };
        Ok(ids.into_iter().map(facts).collect())
    }

    fn archive_interval(&self) -> Result<Duration> {
        Ok(self.heartbeats()?.map_or(Duration::ZERO, |it| it.interval))
    }

    fn progress(&self, cluster: FoundingId) -> Result<Duration> {
        let Some((bucket, then)) = self.bucket.as_ref().zip(self.heartbeats()?) else {
            return Ok(Duration::ZERO);
        };
        let now = HeartbeatCache::default().get(&**bucket)?.latest_of(cluster);
        let times = now.zip(then.latest_of(cluster));
        Ok(times.map_or(Duration::ZERO, |(now, then)| now.since(then)))
    }

    fn directory(&self, cluster: FoundingId, at: Point) -> Result<Option<Directory>> {
        let world = match self.life(&LifeId::directory(cluster))?.state(at) {
            Err(it) if matches!(it.downcast_ref(), Some(Unrecorded::Earlier(_))) => {
                return Ok(None);
            }
            state => state?.world,
        };
        if Features::at(world.revision()).records_restores {
            return Ok(Some(directory_of(&world)));
        }
        // One that has never listed a world has nothing to record, but it lacks the tables for that.
        let is_blank = reprise_directory::newest_world(world.tables()) == WorldId::DIRECTORY;
        Ok(is_blank.then(|| Directory {
            tables: reprise_store::Store::new(reprise_directory::schema())
                .tables()
                .clone(),
            ..directory_of(&world)
        }))
    }

    fn directory_within(
        &self,
        cluster: FoundingId,
        end: Position,
        bounds: &BTreeMap<WorldId, Position>,
    ) -> Result<Directory> {
        let life = self.life(&LifeId::directory(cluster))?;
        let turn = life.first_turn(end, |world, _| {
            let is_beyond = |it: reprise_directory::Heard| {
                bounds
                    .get(&it.world)
                    .is_some_and(|most| it.position > *most)
            };
            Features::at(world.revision()).records_restores
                && reprise_directory::heard_by_deleted(world.tables()).any(is_beyond)
        })?;
        Ok(directory_of(
            &life.state(Point::Position(turn.before))?.world,
        ))
    }

    fn birth(&self, life: &LifeId) -> Result<Option<Birth>> {
        if let Some(&(_, Some(birth))) = self.folders.get(&life.nonce) {
            return Ok(Some(birth));
        }
        let archives = self.archives(life)?;
        let birth = archives.iter().find_map(|it| it.birth().transpose());
        Ok(birth.transpose()?.map(|it| Birth {
            cluster: it.cluster,
            id: it.world,
            time: Some(it.time),
        }))
    }

    fn parent(&self, life: &LifeId) -> Result<Option<(LifeId, Position)>> {
        let world = self.opened(life)?;
        let last = world.as_ref().and_then(|it| it.ancestors().last());
        Ok(last
            .filter(|it| it.succession != Succession::Copy)
            .map(|it| {
                let (name, nonce) = (it.name.clone(), it.nonce);
                (LifeId { name, nonce }, it.position)
            }))
    }

    fn has_opened(&self, life: &LifeId) -> Result<bool> {
        Ok(self.opened(life)?.is_some())
    }

    fn is_recorded(&self, life: &LifeId) -> Result<bool> {
        if lock(&self.recorded).contains(&life.nonce) {
            return Ok(true);
        }
        // One that never had a module has dealt with no one.
        let is_recorded = |it: &World| Features::at(it.revision()).records_restores;
        let answer = self.opened(life)?.is_none_or(|it| is_recorded(&it))
            || self
                .replay_to_end(life)
                .is_ok_and(|it| is_recorded(&it.world));
        lock(&self.recorded).extend(answer.then_some(life.nonce));
        Ok(answer)
    }

    fn has_traded(&self, name: &str) -> bool {
        let has_traded = |archive: &Archive| {
            guarded(|| self.past(Box::new(archive.clone())).has_traded()).unwrap_or(false)
        };
        self.namesakes(name)
            .is_ok_and(|it| it.iter().any(has_traded))
    }

    fn ending(&self, life: &LifeId) -> Result<Ending> {
        let life = self.life(life)?;
        let last = life.present().map_or(LogIndex(0), |it| it.end);
        let deletion = life.present().map(|it| it.archive.deletion());
        let deletion = deletion.transpose()?.flatten();
        Ok(Ending {
            last,
            is_cut_short: life.is_folder_behind,
            is_complete: deletion.is_some_and(|it| (LogIndex(1)..=last).contains(&it.last)),
        })
    }

    fn was_idle(&self, life: &LifeId, time: Timestamp) -> Result<bool> {
        let life = self.life(life)?;
        let answer = life.present().map(|it| it.archive.was_idle(it.end, time));
        Ok(answer.transpose()?.unwrap_or(false))
    }

    fn last_time(&self, life: &LifeId) -> Result<Option<Timestamp>> {
        let life = self.life(life)?;
        let archived = life.present().map(FixedArchive::last_time).transpose()?;
        let kept = life.folder.as_ref().map(|it| it.end()).transpose()?;
        Ok(archived.flatten().max(kept.and_then(|it| it.1)))
    }

    fn known_position(&self, id: &LifeId) -> Result<Position> {
        let life = self.life(id)?;
        let snapshot = life.present().and_then(|it| it.snapshots.last());
        let opened = self.opened(id).ok().flatten().map(|it| it.position());
        Ok(opened
            .max(snapshot.map(|it| it.position))
            .unwrap_or_default())
    }

    fn standing(&self, life: &LifeId, at: Point) -> Result<Standing> {
        let state = self.replay(life, at)?;
        let standing = Standing::of(&state.world);
        lock(&self.kept).put(life.nonce, state, self.keep_bytes);
        Ok(standing)
    }

    fn rollback(&self, life: &LifeId, end: Position, bounds: &Bounds) -> Result<Rollback> {
        lock(&self.kept).take(life.nonce);
        self.life(life)?
            .first_turn(end, |world, news| hearing::is_beyond(bounds, world, news))
    }

    fn dealings(
        &self,
        life: &LifeId,
        after: Position,
        through: Option<Position>,
    ) -> Result<Dealings> {
        let to = through.map_or(Point::End, Point::Position);
        // A state remembers all whom its life has dealt with, long after the beginning of the log has expired.
        if after == Position(0) {
            let world = through
                .map_or_else(|| self.replay_to_end(life), |_| self.replay(life, to))?
                .world;
            if !world.outside().may_have_forgotten_peers() {
                return Ok(hearing::all_peers(&world));
            }
        }
        self.life(life)?.dealings(after, to)
    }

    fn final_state(&self, life: &LifeId) -> Result<FinalState> {
        let state = self.replay_to_end(life);
        let world = state.context("cannot replay it to its end")?.world;
        Ok(FinalState {
            standing: Standing::of(&world),
            receipts: (world.is_published()).then(|| world.outside().final_receipts().to_vec()),
        })
    }
}
