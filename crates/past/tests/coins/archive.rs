//! What the model's archive tells the planner. Its heartbeats are ideal, and it counts what it is asked.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_directory::{heard_by_deleted, newest_world};
use reprise_past::Point;
use reprise_past::restore::{
    Birth, Bounds, ClusterFacts, Directory, DirectoryAt, Ending, Facts, FinalState, LifeId,
    Rollback, Standing,
};
use reprise_types::{FoundingId, LogIndex, Position, Timestamp, WorldId};
use reprise_world::outside::{Dealing, Dealings};

use crate::model::{Cluster, Life, LifeNumber, Model, founding, nonce, number, timestamp};

pub(crate) struct Archive<'a> {
    model: &'a Model,
    by_name: OnceLock<BTreeMap<&'a str, Vec<LifeNumber>>>,
    /// The questions that a real archive answers with a few requests.
    pub fetches: AtomicUsize,
    /// Those that take a replay.
    pub replays: AtomicUsize,
}

impl<'a> Archive<'a> {
    pub(crate) fn of(model: &'a Model) -> Self {
        let (fetches, replays) = Default::default();
        Self {
            model,
            by_name: OnceLock::new(),
            fetches,
            replays,
        }
    }

    fn cluster(&self, id: FoundingId) -> &Cluster {
        &self.model.clusters[(id.0 - founding(0).0) as usize]
    }

    /// The cluster, if this is the life of a directory.
    fn directory_of(&self, life: &LifeId) -> Option<&Cluster> {
        self.fetches.fetch_add(1, Ordering::Relaxed);
        let id = FoundingId(life.nonce);
        (*life == LifeId::directory(id)).then(|| self.cluster(id))
    }

    fn fetch(&self, life: &LifeId) -> &Life {
        self.fetches.fetch_add(1, Ordering::Relaxed);
        &self.model.lives[number(life.nonce)]
    }

    fn replay(&self, life: &LifeId) -> &Life {
        self.replays.fetch_add(1, Ordering::Relaxed);
        &self.model.lives[number(life.nonce)]
    }

    fn last_heartbeat(&self, cluster: &Cluster) -> Timestamp {
        timestamp(cluster.lost_at.unwrap_or(self.model.now))
    }

    fn peer(&self, (life, position): (LifeNumber, Position)) -> (u64, Dealing) {
        let name = self.model.lives[life].name.clone();
        (nonce(life), Dealing { name, position })
    }

    fn standing_at(&self, life: &Life, position: usize) -> Standing {
        let state = &life.log[position];
        Standing {
            position: Position(position as u64),
            time: timestamp(state.time),
            is_open: state.is_open,
            can_trade: state.is_open,
            has_traded: state.is_open,
            heard: state
                .heard
                .iter()
                .map(|it| self.peer((*it.0, *it.1)))
                .collect(),
            newest_heard: state.newest_heard,
            ..Standing::default()
        }
    }

    fn directory_at(&self, cluster: &Cluster, position: usize) -> Directory {
        self.replays.fetch_add(1, Ordering::Relaxed);
        let (time, tables) = &cluster.log[position];
        Directory {
            position: Position(position as u64),
            time: timestamp((*time).max(-1000)),
            tables: tables.clone(),
        }
    }
}

impl Facts for Archive<'_> {
    fn clusters(&self) -> Result<Vec<ClusterFacts>> {
        let facts = |(place, cluster)| ClusterFacts {
            id: founding(place),
            has_directory: true,
            last_heartbeat: Some(self.last_heartbeat(cluster)),
        };
        Ok(self.model.clusters.iter().enumerate().map(facts).collect())
    }

    fn archive_interval(&self) -> Result<Duration> {
        Ok(Duration::from_secs(7))
    }

    fn progress(&self, _: FoundingId) -> Result<Duration> {
        Ok(Duration::ZERO)
    }

    fn directory(&self, cluster: FoundingId, at: Point) -> Result<DirectoryAt> {
        let cluster = self.cluster(cluster);
        let is_in = |it: &(i64, _)| at.time().is_none_or(|time| timestamp(it.0) <= time);
        let position = cluster.log[1..=cluster.archived].partition_point(is_in);
        Ok(match position {
            _ if position < cluster.floor => {
                DirectoryAt::Pruned(timestamp(cluster.log[cluster.floor].0))
            }
            0 => DirectoryAt::NotFounded,
            _ => DirectoryAt::State(Arc::new(self.directory_at(cluster, position))),
        })
    }

    fn newest_world_by(&self, cluster: FoundingId, time: Timestamp) -> Result<WorldId> {
        let own = self.cluster(cluster);
        let state = self.directory(cluster, Point::Time(time))?.state();
        Ok(newest_world(
            &state
                .unwrap_or_else(|| Arc::new(self.directory_at(own, own.floor)))
                .tables,
        ))
    }

    fn directory_within(
        &self,
        cluster: FoundingId,
        end: Position,
        bounds: &BTreeMap<WorldId, Position>,
    ) -> Result<Directory> {
        let cluster = self.cluster(cluster);
        let count = cluster.log[..end.0 as usize].partition_point(|(_, tables)| {
            heard_by_deleted(tables).all(|it| {
                bounds
                    .get(&it.world)
                    .is_none_or(|most| it.position <= *most)
            })
        });
        ensure!(
            count > cluster.floor,
            "the directory does not go back so far"
        );
        Ok(self.directory_at(cluster, count - 1))
    }

    /// A real archive has listed a name's folder for the first replay of one of its lives, so this is not counted.
    fn lives(&self, name: &str) -> Result<Vec<LifeId>> {
        let by_name = self.by_name.get_or_init(|| {
            let mut by_name = BTreeMap::<_, Vec<_>>::new();
            let lives = self.model.lives.iter().enumerate();
            for (number, life) in lives.filter(|it| it.1.archived > 0) {
                by_name.entry(&*life.name).or_default().push(number);
            }
            by_name
        });
        let lives = by_name.get(name).into_iter().flatten();
        Ok(lives.map(|&it| self.model.id_of(it)).collect())
    }

    fn birth(&self, life: &LifeId) -> Result<Option<Birth>> {
        if self.directory_of(life).is_some() {
            return Ok(None);
        }
        let life = self.fetch(life);
        Ok((life.archived > 0).then(|| Birth {
            cluster: founding(life.cluster),
            id: life.id,
            time: Some(timestamp(life.log[1].time)),
        }))
    }

    fn parent(&self, life: &LifeId) -> Result<Option<(LifeId, Position)>> {
        let life = self.replay(life);
        let parent = (life.parent).filter(|it| it.1 > 0 && life.log[life.archived].is_open);
        Ok(parent.map(|it| (self.model.id_of(it.0), Position(it.1 as u64))))
    }

    fn has_opened(&self, life: &LifeId) -> Result<bool> {
        let life = self.replay(life);
        Ok(life.log[life.archived].is_open)
    }

    fn is_recorded(&self, life: &LifeId) -> Result<bool> {
        self.fetch(life);
        Ok(true)
    }

    fn has_traded(&self, _: &str) -> bool {
        true
    }

    fn ending(&self, life: &LifeId) -> Result<Ending> {
        let (last, is_complete) = match self.directory_of(life) {
            Some(cluster) => (cluster.archived, false),
            None => (self.fetch(life).archived, self.fetch(life).is_sealed),
        };
        let last = LogIndex(last as u64);
        Ok(Ending {
            last,
            is_complete,
            is_cut_short: false,
        })
    }

    fn was_idle(&self, life: &LifeId, time: Timestamp) -> Result<bool> {
        let (cluster, next) = match self.directory_of(life) {
            Some(cluster) => (
                cluster,
                cluster.log.get(cluster.archived + 1).map(|it| it.0),
            ),
            None => {
                let life = self.fetch(life);
                let next = life.log.get(life.archived + 1);
                (
                    &self.model.clusters[life.cluster],
                    next.map(|it| it.time - life.skew),
                )
            }
        };
        Ok(time <= self.last_heartbeat(cluster) && next.is_none_or(|it| timestamp(it) > time))
    }

    fn last_time(&self, life: &LifeId) -> Result<Option<Timestamp>> {
        Ok(match self.directory_of(life) {
            Some(cluster) => Some(timestamp(cluster.log[cluster.archived].0)),
            None => {
                let life = self.fetch(life);
                (life.archived > 0).then(|| timestamp(life.log[life.archived].time))
            }
        })
    }

    fn known_position(&self, life: &LifeId) -> Result<Position> {
        Ok(Position(self.replay(life).archived as u64))
    }

    fn standing(&self, life: &LifeId, at: Point) -> Result<Standing> {
        let life = self.replay(life);
        let is_in =
            |it: &crate::model::State| at.time().is_none_or(|time| timestamp(it.time) <= time);
        let position = match at {
            Point::Position(it) => it.0 as usize,
            _ => life.log[1..=life.archived].partition_point(is_in),
        };
        ensure!(
            position <= life.archived,
            "the archive lacks the end of a log"
        );
        Ok(self.standing_at(life, position))
    }

    fn rollback(&self, life: &LifeId, end: Position, bounds: &Bounds) -> Result<Rollback> {
        let log = &self.replay(life).log[..=end.0 as usize];
        let first = log.partition_point(|state| {
            let is_within =
                |(&nonce, most)| state.heard.get(&number(nonce)).is_none_or(|it| it <= most);
            bounds.newest.is_none_or(|it| state.newest_heard <= it)
                && bounds.positions.iter().all(is_within)
        });
        Ok(Rollback {
            before: Position(first as u64 - 1),
            time: timestamp(log[first].time),
            peer: log[first].met.map(|it| self.peer(it).1.name),
        })
    }

    fn dealings(
        &self,
        life: &LifeId,
        after: Position,
        through: Option<Position>,
    ) -> Result<Dealings> {
        let life = self.replay(life);
        let through = through.map_or(life.archived, |it| it.0 as usize);
        ensure!(
            through <= life.archived,
            "the archive lacks the end of a log"
        );
        let inputs = life.log[..=through].iter().skip(after.0 as usize + 1);
        let mut met = Vec::from_iter(inputs.filter_map(|it| it.met));
        met.sort();
        Ok(met.into_iter().map(|it| self.peer(it)).collect())
    }

    fn final_state(&self, id: &LifeId) -> Result<FinalState> {
        let life = self.replay(id);
        assert_eq!(life.archived, life.end());
        Ok(FinalState {
            standing: self.standing_at(life, life.end()),
            receipts: self.model.receipts_of(number(id.nonce)),
        })
    }
}
