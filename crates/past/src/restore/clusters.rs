//! Which of the clusters that have used an archive a restore of every world is from.
//!
//! It is the last whose directory had begun by the point. Records give the order, since each names the clusters that
//! it replaces. Where they do not, the operator must choose.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_directory::{Ledger, ReplacedCluster};
use reprise_types::{FoundingId, Timestamp, WorldId};

use super::session::Session;
use super::{ClusterFacts, Directory, DirectoryAt, Refusal, Work};
use crate::Point;
use crate::limits::MAX_CLOCK_SKEW;

/// A cluster, and its directory at some point.
#[derive(Clone)]
pub(super) struct Source {
    pub cluster: ClusterFacts,
    pub directory: Arc<Directory>,
    pub ledger: Ledger,
    /// Whether a later cluster had been founded by the point, so that this one had been lost.
    pub was_lost: bool,
}

/// What the archive says of each cluster at one point, but for those that had been replaced by then.
#[derive(Default)]
pub(super) struct Survey {
    /// They had listed a world, or written a record.
    pub begun: Vec<Source>,
    /// They had been founded, and no more.
    founded: Vec<ClusterFacts>,
    /// They had yet to archive a directory.
    unrecorded: Vec<ClusterFacts>,
    /// Their directories are damaged, or no longer go back so far.
    unreadable: Vec<(ClusterFacts, Refusal)>,
}

impl Source {
    pub(super) fn new(cluster: ClusterFacts, directory: Arc<Directory>) -> Self {
        Self {
            cluster,
            ledger: Ledger::of(&directory.tables, cluster.id),
            directory,
            was_lost: false,
        }
    }

    /// One cluster at a point, whatever the others say.
    pub(super) fn of(session: &Session, id: FoundingId, at: Point) -> Result<Self, Refusal> {
        let cluster = (session.facts.clusters()?.into_iter()).find(|it| it.id == id);
        let unknown = || Refusal::Archive(format!("the archive has no cluster {id}"));
        Self::read(session, cluster.ok_or_else(unknown)?, at)?.ok_or(Refusal::NoDirectory)
    }

    /// There is none if the cluster had yet to be founded.
    fn read(session: &Session, cluster: ClusterFacts, at: Point) -> Result<Option<Self>, Refusal> {
        let directory = (cluster.has_directory).then(|| session.directory(cluster.id, at));
        match directory.unwrap_or(Ok(DirectoryAt::BeforeRevision8)) {
            Ok(DirectoryAt::State(directory)) => Ok(Some(Self::new(cluster, directory))),
            Ok(DirectoryAt::NotFounded) => Ok(None),
            Ok(DirectoryAt::BeforeRevision8) => Err(Refusal::NoDirectory),
            Ok(DirectoryAt::Pruned(_)) => Err(Refusal::PrunedDirectory(cluster.id)),
            Err(error) => Err(Refusal::DamagedDirectory(cluster.id, format!("{error:#}"))),
        }
    }

    /// Fails if the directory's time was so far ahead that it lacks worlds which had been made by the time.
    pub(super) fn check_clock(&self, session: &Session, time: Timestamp) -> Result<(), Refusal> {
        // Damage after the point stops no restore.
        let last = Self::read(session, self.cluster, Point::End).ok().flatten();
        let worlds = last.iter().flat_map(|it| it.ledger.worlds.values());
        let later = Vec::from_iter(worlds.filter(|it| it.id > self.ledger.newest));
        let early = session.map(Work::Fetch, &later, |&life| {
            let born = session.facts.birth(&life.into()).ok()??.time?;
            (born <= time).then_some(life)
        });
        let mut early = Vec::from_iter(early.into_iter().flatten());
        if !early.is_empty() {
            let newest = (session.facts).newest_world_by(self.cluster.id, time + MAX_CLOCK_SKEW)?;
            early.retain(|it| it.id > newest);
        }
        match early.is_empty() || session.request.accepts_loss {
            true => Ok(()),
            false => Err(Refusal::DirectoryAhead(
                early.iter().map(|it| it.name.clone()).collect(),
            )),
        }
    }

    /// The cluster that the request is for.
    pub(super) fn choose(session: &Session, at: Point) -> Result<Self, Refusal> {
        Self::choose_but(session, at, None)
    }

    /// The cluster whose place another has been founded to take, at its end.
    pub(super) fn predecessor(session: &Session, successor: FoundingId) -> Result<Self, Refusal> {
        Self::choose_but(session, Point::End, Some(successor))
    }

    fn choose_but(session: &Session, at: Point, but: Option<FoundingId>) -> Result<Self, Refusal> {
        if let Some(id) = session.request.cluster {
            return Self::of(session, id, at);
        }
        let mut survey = Survey::at(session, at)?;
        survey.begun.retain(|it| Some(it.cluster.id) != but);
        if let Some((_, refusal)) = survey.unreadable.pop() {
            return Err(refusal);
        }
        if survey.begun.len() > 1 {
            let mut ids = Vec::from_iter(survey.begun.iter().map(|it| it.cluster.id));
            ids.sort();
            return Err(Refusal::AmbiguousCluster(ids));
        }
        let mut source = survey.begun.pop().ok_or(Refusal::NoDirectory)?;

        let last = source.cluster.last_heartbeat;
        let had_ended = at.time().is_none_or(|time| Some(time) > last);
        let is_later = |it: &ClusterFacts| had_ended && it.last_heartbeat > last;
        let target = session.request.ledger.as_ref().map(|it| it.cluster);
        // A later cluster with no directory may have taken this one's place, unless it has only just been founded to.
        let is_new = |it: &ClusterFacts| Some(it.id) == target && !it.has_directory;
        if (survey.unrecorded.iter()).any(|it| is_later(it) && !is_new(it)) {
            return Err(Refusal::NoDirectory);
        }
        source.was_lost = survey.founded.iter().any(is_later);
        Ok(source)
    }
}

impl Survey {
    /// The latest clusters come first, so the directories that they have replaced are seldom replayed.
    pub(super) fn at(session: &Session, at: Point) -> Result<Self, Refusal> {
        let mut clusters = session.facts.clusters()?;
        clusters.sort_by_key(|it| Reverse(it.last_heartbeat.unwrap_or(Timestamp(i64::MAX))));
        let (mut survey, mut replaced) = (Self::default(), Replacements::default());
        for cluster in clusters {
            if replaced.has(&cluster) {
                continue;
            }
            match Source::read(session, cluster, at) {
                Ok(Some(source)) => {
                    replaced.add(&source.ledger.replaced);
                    if source.ledger.newest > WorldId::DIRECTORY || source.ledger.generation > 0 {
                        survey.begun.push(source);
                    } else {
                        survey.founded.push(cluster);
                    }
                }
                Ok(None) => {}
                Err(Refusal::NoDirectory) => survey.unrecorded.push(cluster),
                Err(refusal) => survey.unreadable.push((cluster, refusal)),
            }
        }
        survey.begun.retain(|it| !replaced.has(&it.cluster));
        survey.unrecorded.retain(|it| !replaced.has(it));
        survey.unreadable.retain(|it| !replaced.has(&it.0));
        Ok(survey)
    }
}

/// For each cluster that a record names, its last heartbeat by then.
#[derive(Default)]
struct Replacements(BTreeMap<FoundingId, Timestamp>);

impl Replacements {
    fn add(&mut self, replaced: &[ReplacedCluster]) {
        for it in replaced {
            let heartbeat = self.0.entry(it.cluster).or_insert(it.heartbeat);
            *heartbeat = it.heartbeat.max(*heartbeat);
        }
    }

    /// One that has gone on since does not count as replaced.
    fn has(&self, cluster: &ClusterFacts) -> bool {
        (self.0.get(&cluster.id)).is_some_and(|&it| cluster.last_heartbeat <= Some(it))
    }
}
