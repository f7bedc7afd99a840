//! The answer to each of the planner's questions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_archive::{Archive, HeartbeatCache};
use reprise_types::input::Succession;
use reprise_types::{Features, FoundingId, LogIndex, Position, Timestamp, WorldId};
use reprise_world::World;
use reprise_world::outside::Dealings;

use super::fixed::FixedArchive;
use super::life::guarded;
use crate::restore::{
    Birth, Bounds, ClusterFacts, Directory, DirectoryAt, Ending, Facts, FinalState, LifeId,
    Rollback, Standing,
};
use crate::{Point, Unrecorded};

use super::{Recordings, hearing, lock};

fn directory_of(world: &World) -> Directory {
    Directory {
        position: world.position(),
        time: world.time(),
        tables: world.tables().clone(),
    }
}

impl Recordings {
    fn replay_directory(&self, cluster: FoundingId, at: Point) -> Result<DirectoryAt> {
        let id = LifeId::directory(cluster);
        let world = match self.life(&id)?.state(at) {
            Err(error) => {
                return match (error.downcast_ref(), at.time()) {
                    (Some(Unrecorded::Earlier(_)), Some(time)) => self.before_start(&id, time),
                    _ => Err(error),
                };
            }
            Ok(state) => state.world,
        };
        let mut directory = directory_of(&world);
        if directory.position == Position(0) {
            return Ok(DirectoryAt::NotFounded);
        }
        if !Features::at(world.revision()).records_restores {
            if reprise_directory::newest_world(world.tables()) != WorldId::DIRECTORY {
                return Ok(DirectoryAt::BeforeRevision8);
            }
            // One that has never listed a world has nothing to record, but it lacks the tables for that.
            let blank = reprise_store::Store::new(reprise_directory::schema());
            directory.tables = blank.tables().clone();
        }
        Ok(DirectoryAt::State(Arc::new(directory)))
    }

    /// Why a directory's recording does not go back to a time. Its birth is when its copies began to archive it.
    fn before_start(&self, id: &LifeId, time: Timestamp) -> Result<DirectoryAt> {
        if self.birth(id)?.and_then(|it| it.time) > Some(time) {
            return Ok(DirectoryAt::BeforeRevision8);
        }
        let life = self.life(id)?;
        let oldest = life.eras.iter().filter_map(|it| it.0.snapshots.first());
        let start = oldest.map(|it| it.time).find(|it| *it > time);
        Ok(DirectoryAt::Pruned(start.unwrap_or(time)))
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

    fn directory(&self, cluster: FoundingId, at: Point) -> Result<DirectoryAt> {
        (self.directories).get((cluster, at), || self.replay_directory(cluster, at))
    }

    fn newest_world_by(&self, cluster: FoundingId, time: Timestamp) -> Result<WorldId> {
        let life = self.life(&LifeId::directory(cluster))?;
        let state = life
            .state(Point::Time(time))
            .or_else(|error| match error.downcast_ref() {
                Some(
                    &(Unrecorded::Earlier(position) | Unrecorded::GivenUp { kept: position, .. }),
                ) => life.state(Point::Position(position)),
                _ => Err(error),
            })?;
        Ok(reprise_directory::newest_world(state.world.tables()))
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

    fn lives(&self, name: &str) -> Result<Vec<LifeId>> {
        let nonces = BTreeSet::from_iter(self.namesakes(name)?.iter().map(|it| it.life().nonce));
        let id = |nonce| LifeId {
            name: name.to_owned(),
            nonce,
        };
        Ok(nonces.into_iter().map(id).collect())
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
