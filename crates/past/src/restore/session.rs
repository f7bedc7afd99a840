//! One run of the planner: its request, and the facts that it has been told, so that no replay is made twice.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::Result;
use reprise_types::{FoundingId, LogIndex, Position, Timestamp};
use reprise_world::outside::{Dealings, END};

use super::{
    DirectoryAt, Ending, Facts, Failure, Jobs, LifeId, Request, Rule, Standing, Work, jobs,
};
use crate::failure::SharedError;
use crate::{Point, Unrecorded, cause_of};

pub(super) struct Session<'a> {
    pub facts: &'a dyn Facts,
    pub request: &'a Request,
    /// The request's [margin](Request::margin).
    pub margin: Duration,
    jobs: &'a dyn Jobs,
    /// The last entry that each fenced world may run, by nonce.
    fences: BTreeMap<u64, LogIndex>,
    directories: Memo<(FoundingId, Point), DirectoryAt>,
    endings: Memo<u64, Ending>,
    openings: Memo<u64, bool>,
    standings: Memo<(u64, Point), Arc<Standing>>,
    dealings: Memo<(u64, Position, Position), Arc<Dealings>>,
}

/// Answers that are each worked out once, however many jobs ask at the same time.
pub(super) struct Memo<K, V>(Mutex<BTreeMap<K, Arc<Answer<V>>>>);

type Answer<V> = OnceLock<Result<V, SharedError>>;

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Clone> Memo<K, V> {
    pub(super) fn get(&self, key: K, find: impl FnOnce() -> Result<V>) -> Result<V> {
        let cell = Arc::clone(self.cells().entry(key).or_default());
        let answer = cell.get_or_init(|| find().map_err(SharedError::from));
        Ok(answer.clone()?)
    }

    pub(super) fn peek(&self, key: &K) -> Option<V> {
        self.cells().get(key)?.get()?.clone().ok()
    }

    /// Those that have been found.
    pub(super) fn values(&self) -> Vec<V> {
        let cells = self.cells();
        Vec::from_iter(cells.values().filter_map(|it| it.get()?.clone().ok()))
    }

    fn cells(&self) -> std::sync::MutexGuard<'_, BTreeMap<K, Arc<Answer<V>>>> {
        self.0.lock().expect("no answer is sought under the lock")
    }
}

impl<'a> Session<'a> {
    pub(super) fn new(
        facts: &'a dyn Facts,
        jobs: &'a dyn Jobs,
        request: &'a Request,
    ) -> Result<Self> {
        Ok(Self {
            facts,
            request,
            margin: request.margin(facts.archive_interval()?),
            jobs,
            fences: (request
                .replaced
                .iter()
                .filter_map(|it| Some((it.nonce, it.fence?.1))))
            .collect(),
            directories: Memo::default(),
            endings: Memo::default(),
            openings: Memo::default(),
            standings: Memo::default(),
            dealings: Memo::default(),
        })
    }

    pub(super) fn lacks(&self, rule: Rule) -> bool {
        cfg!(debug_assertions) && self.request.without == Some(rule)
    }

    pub(super) fn map<T: Sync, R: Send>(
        &self,
        work: Work,
        items: &[T],
        job: impl Fn(&T) -> R + Sync,
    ) -> Vec<R> {
        jobs::map(self.jobs, work, items, job)
    }

    pub(super) fn directory(&self, cluster: FoundingId, at: Point) -> Result<DirectoryAt> {
        let find = || self.as_kept(at, |at| self.facts.directory(cluster, at));
        self.directories.get((cluster, at), find)
    }

    /// A time that a loss has given up cannot be asked for. But a plan that only looks back to one means what was kept.
    fn as_kept<T>(&self, at: Point, read: impl Fn(Point) -> Result<T>) -> Result<T> {
        read(at).or_else(|error| match cause_of(&error) {
            Some(&Unrecorded::GivenUp { kept, .. }) if at != self.request.at => {
                read(Point::Position(kept))
            }
            _ => Err(error),
        })
    }

    pub(super) fn ending(&self, life: &LifeId) -> Result<Ending> {
        self.endings.get(life.nonce, || self.facts.ending(life))
    }

    pub(super) fn standing(&self, life: &LifeId, at: Point) -> Result<Arc<Standing>> {
        if at == Point::Position(Position(0)) {
            return Ok(Arc::default());
        }
        let find = || {
            Ok(Arc::new(
                self.as_kept(at, |at| self.facts.standing(life, at))?,
            ))
        };
        let standing = self.standings.get((life.nonce, at), find)?;
        match Point::Position(standing.position) {
            exact if exact == at => Ok(standing),
            exact => self.standings.get((life.nonce, exact), || Ok(standing)),
        }
    }

    /// The same for a position that may be [`END`].
    pub(super) fn standing_at(&self, life: &LifeId, position: Position) -> Result<Arc<Standing>> {
        match position {
            END => self.standing(life, Point::End),
            _ => self.standing(life, Point::Position(position)),
        }
    }

    /// The lives that a log deals with after one position and through another, which may be [`END`].
    pub(super) fn dealings(
        &self,
        life: &LifeId,
        after: Position,
        through: Position,
    ) -> Result<Arc<Dealings>> {
        let end = self.standings.peek(&(life.nonce, Point::End));
        if end.is_some_and(|it| it.position <= after) && self.ending(life)?.is_final() {
            return Ok(Arc::default());
        }
        let bound = Some(through).filter(|it| *it != END);
        let find = || Ok(Arc::new(self.facts.dealings(life, after, bound)?));
        self.dealings.get((life.nonce, after, through), find)
    }

    /// Whether a message that is bound to a successor can do without that, and follow the line from its source.
    ///
    /// It can if the successor never opened. Otherwise the successor may have run it, and may count again after the
    /// sender has been told by an earlier life's final receipts that it never ran.
    pub(super) fn is_stub(&self, successor: &LifeId) -> bool {
        let has_opened = || self.facts.has_opened(successor);
        self.lacks(Rule::BirthsCount)
            || (self.openings.get(successor.nonce, has_opened)).is_ok_and(|it| !it)
    }

    /// Whether to have heard this much from a life is more than is kept of it.
    pub(super) fn is_beyond(&self, life: &LifeId, heard: Position, kept: Position) -> bool {
        let is_all_kept = || {
            self.ending(life).is_ok_and(Ending::is_final)
                && (self.standing(life, Point::End)).is_ok_and(|it| it.position <= kept)
        };
        if heard == END && self.lacks(Rule::MarkIsTheEnd) {
            return false;
        }
        heard > kept && !(heard == END && is_all_kept())
    }

    /// Fails unless the recording has every input that the life had taken by the time that was asked for.
    pub(super) fn check_reaches(&self, life: &LifeId, time: Timestamp) -> Result<(), Failure> {
        if self.request.assumes_idle || self.lacks(Rule::Vouching) {
            return Ok(());
        }
        let has_come = self.request.at != Point::Ahead(time) || self.has_come(time)?;
        if has_come && self.is_vouched_for(life, time)? || self.facts.last_time(life)? >= Some(time)
        {
            return Ok(());
        }
        Err(match has_come {
            true => Failure::Behind,
            false => anyhow::Error::from(Unrecorded::Future).into(),
        })
    }

    /// Whether some cluster's nodes or directory have reached a time.
    fn has_come(&self, time: Timestamp) -> Result<bool> {
        for cluster in self.facts.clusters()? {
            let last_time = || self.facts.last_time(&LifeId::directory(cluster.id));
            if cluster.last_heartbeat >= Some(time)
                || cluster.has_directory && last_time()? >= Some(time)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether its deletion, its fence or its voters show that the recording lacks no input up to a time, by the nodes' clocks.
    pub(super) fn is_vouched_for(&self, life: &LifeId, time: Timestamp) -> Result<bool> {
        let ending = self.ending(life)?;
        let is_fenced = self
            .fences
            .get(&life.nonce)
            .is_some_and(|it| ending.last >= *it);
        Ok(ending.is_complete || is_fenced || self.facts.was_idle(life, time)?)
    }
}
