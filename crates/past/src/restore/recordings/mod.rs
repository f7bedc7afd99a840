//! The [facts](super::Facts) of a real archive, and the states that a restore sends.
//!
//! Only the heartbeats, the directories and the folders of the names that are asked about are ever listed. So the cost
//! of a restore does not grow with the worlds that have ended.

mod answers;
mod bare;
mod fixed;
mod hearing;
mod kept;
mod life;
mod settings;
mod watched;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, ensure};
use reprise_archive::{Archive, Bucket, HeartbeatCache, Heartbeats, Timeline};
use reprise_sandbox::Runtime;
use reprise_types::{Features, FoundingId, LogIndex, Position, WorldId};
use reprise_world::World;

use self::fixed::FixedArchive;
use self::kept::KeptStates;
use self::life::{RecordedLife, guarded};
use self::watched::WatchedBucket;
use super::session::Memo;
use super::{Birth, DirectoryAt, Jobs, LifeId, Plan, Planned, Refusal, Request, Scope, Work, jobs};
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
    /// The same one.
    watched: Option<Arc<WatchedBucket>>,
    runtime: Arc<Runtime>,
    jobs: Arc<dyn Jobs>,
    heartbeats: HeartbeatCache,
    pinned: BTreeMap<u64, Timeline>,
    folders: BTreeMap<u64, (Arc<Past>, Option<Birth>)>,
    names: Memo<String, Arc<Vec<Archive>>>,
    lives: Memo<u64, Arc<RecordedLife>>,
    directories: Memo<(FoundingId, Point), DirectoryAt>,
    /// The lives that have been seen at a revision which records restores.
    recorded: Mutex<BTreeSet<u64>>,
    kept: Mutex<KeptStates>,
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
        let watched = bucket.map(|it| Arc::new(WatchedBucket::new(it)));
        Self {
            threads: 1,
            may_run_on: true,
            keep_bytes: 0,
            bucket: watched.clone().map(|it| it as Arc<dyn Bucket>),
            watched,
            runtime,
            jobs,
            heartbeats: HeartbeatCache::default(),
            pinned: BTreeMap::new(),
            folders: BTreeMap::new(),
            names: Memo::default(),
            lives: Memo::default(),
            directories: Memo::default(),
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

    /// [Plans](super::plan) a restore from these. It fails if any of them could not be asked, whatever came of that.
    pub fn plan(&self, request: &Request) -> Result<Plan, Refusal> {
        let plan = self.plan_with_settings(request);
        (self.watched.as_ref())
            .map_or(Ok(()), |it| it.check())
            .and(plan)
    }

    fn plan_with_settings(&self, request: &Request) -> Result<Plan, Refusal> {
        let mut plan = super::plan(self, &*self.jobs, request)?;
        if request.at == Point::End {
            return Ok(plan);
        }
        if plan.record.is_some() && !request.accepts_loss {
            plan.worlds.iter().try_for_each(|it| {
                self.check_kept(it)
                    .map_err(|error| Refusal::of(&it.name, error))
            })?;
        }
        let is_listed = matches!(request.scope, Scope::All { .. }) && request.listing.is_none();
        let terms = jobs::map(&*self.jobs, Work::Fetch, &plan.worlds, |world| {
            let mut world = world.clone();
            match self.update_settings(&mut world, request.at, is_listed) {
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

    /// A record has no place for an era, so it cannot say that log which a loss has given up counts again.
    fn check_kept(&self, world: &Planned) -> Result<()> {
        ensure!(
            !self.life(&world.from)?.has_given_up(world.position),
            "an accepted loss has given up position {}, and other worlds may have gone on without it. Add \
             --accept-loss, or make a copy with --as and --closed",
            world.position
        );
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

    /// Takes back a [state](Self::state) that has only been looked at.
    pub fn keep(&self, life: &LifeId, state: State) {
        lock(&self.kept).put(life.nonce, state, self.keep_bytes);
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
