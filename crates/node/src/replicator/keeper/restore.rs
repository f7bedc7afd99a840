//! Getting a state: from this node's newest snapshot that will do, or else from a peer's.

use std::ops::Range;

use reprise_disk::Folder;
use reprise_disk::snapshot::{self, Label, Load, Snapshot, SnapshotError};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, NodeId, Position, WorldId};
use reprise_world::World;

use super::fetch::Fetch;
use super::shards::Shards;
use crate::Report;
use crate::limits::MAX_RETRY_WAIT;
use crate::pending::Pending;
use crate::replicator::message::SnapshotMessage;
use crate::replicator::turn::Turn;

pub(super) struct Restore {
    bounds: Bounds,
    step: Step,
    /// The oldest of our own that would do.
    oldest: Option<Snapshot>,
}

/// Which snapshots will do.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    /// The log cannot lead on from an earlier one.
    pub first: LogIndex,
    /// Of our own, any from here on has failed to load...
    before: LogIndex,
    /// ...and any after this position may be wrong.
    pub last_position: Position,
    /// A peer's from before here may be wrong.
    first_fetched: LogIndex,
    /// Nothing is wrong with this copy, so the one bad copy may be the lender. A fault that came with
    /// its snapshot would outvote the third, and so only one that a majority has borne out will do.
    is_only_behind: bool,
    /// Where the log begins and ends. To load one of our own from beyond it is to drop the log.
    log: (LogIndex, LogIndex),
}

enum Step {
    Waiting(Moment),
    Opening(Pending<Result<Search, SnapshotError>>),
    Fetching(Box<Fetch>),
    Reading(LogIndex, Option<Box<Load>>, Shards),
    Assembling(LogIndex, Pending<Result<(Box<World>, Snapshot), String>>),
}

/// What came of looking through this node's own snapshots.
#[derive(Default)]
struct Search {
    found: Option<Snapshot>,
    oldest: Option<Snapshot>,
    damaged: Vec<SnapshotError>,
}

pub(super) enum Restored {
    /// This snapshot is durable here, and is being loaded.
    Found(Label),
    /// Without a snapshot, the world is the empty one that the log starts from.
    Loaded(Box<World>, Option<Snapshot>),
}

impl From<LogIndex> for Bounds {
    fn from(first: LogIndex) -> Self {
        Self {
            first,
            before: LogIndex(u64::MAX),
            last_position: Position(u64::MAX),
            first_fetched: first,
            is_only_behind: false,
            log: (first, first),
        }
    }
}

impl Bounds {
    /// For a copy whose log ends before a peer's begins, at `first`.
    pub(super) fn behind(first: LogIndex) -> Self {
        Self {
            is_only_behind: true,
            ..first.into()
        }
    }

    pub(super) fn avoiding(self, entries: Range<LogIndex>) -> Self {
        Self {
            before: entries.start,
            first_fetched: entries.end,
            ..self
        }
    }
}

impl Restore {
    pub(super) fn new(bounds: Bounds) -> Self {
        Self {
            bounds,
            step: Step::Waiting(Moment(i64::MIN)),
            oldest: None,
        }
    }

    /// Stops waiting for a proven snapshot that is not coming: the peer that this copy was behind has
    /// failed, and the other cannot prove a new one without this copy's word.
    ///
    /// A member goes back to its own state, which the other's log may well lead on from. A suspect is
    /// bound to the best log, so if that one's disk has stalled it must take the other's word.
    pub(super) fn reconsider(&mut self, base: LogIndex, is_suspect: bool, turn: &Turn<'_>) {
        let Step::Fetching(fetch) = &mut self.step else {
            return;
        };
        if !self.bounds.is_only_behind || !fetch.is_in_vain() {
            return;
        }
        let peers = &turn.host.peers;
        let is_ailing = |voter| peers.is_up(voter) && !peers.is_willing_to_lead(voter);
        if is_suspect && (fetch.has_met_a_stall() || turn.config().other_voters().any(is_ailing)) {
            reached("node: a suspect takes a snapshot that is not proven");
            self.bounds.is_only_behind = false;
            fetch.despair();
        } else {
            reached("node: a copy that is behind goes back to its own state");
            *self = Self::new(base.into());
        }
    }

    /// What it is asking its peers for, if none is sending anything.
    pub(super) fn awaited(&self) -> Option<Bounds> {
        matches!(&self.step, Step::Fetching(fetch) if fetch.is_idle()).then_some(self.bounds)
    }

    pub(super) fn take_oldest(&mut self) -> Option<Snapshot> {
        self.oldest.take()
    }

    pub(super) fn explain(&self) -> &'static str {
        match self.step {
            Step::Fetching(_) => "this copy is fetching a snapshot from a peer",
            _ => "this copy is loading its snapshot",
        }
    }

    /// Whether it is best left alone by someone who needs a state from `index` or later. A transfer
    /// always is: even if it falls short, most of what it brings will not have to come again.
    pub(super) fn will_reach(&self, index: LogIndex) -> bool {
        matches!(self.step, Step::Fetching(_)) || self.bounds.first >= index
    }

    pub(super) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        turn: &mut Turn<'_>,
    ) {
        if let Step::Fetching(fetch) = &mut self.step {
            fetch.on_message(from, message, turn);
        }
    }

    pub(super) fn advance(
        &mut self,
        primary: Option<NodeId>,
        turn: &mut Turn<'_>,
    ) -> Option<Restored> {
        match &mut self.step {
            Step::Waiting(until) if turn.has_come(*until) => {
                let (folder, world, bounds) = (turn.folder(), turn.world, self.bounds);
                self.step = Step::Opening(
                    turn.spawn("find a snapshot", move || find(&*folder, world, bounds)),
                );
            }
            Step::Waiting(_) => {}
            Step::Opening(search) => {
                match search.take()?.map(|it| it.conclude(&mut self.oldest, turn)) {
                    Ok(Some(snapshot)) => return Some(self.load(snapshot, turn)),
                    Ok(None) if self.bounds.first == LogIndex(0) => {
                        return Some(Restored::Loaded(
                            Box::new(crate::empty_world(turn.world, &turn.host.process.runtime)),
                            None,
                        ));
                    }
                    Ok(None) => {
                        let first = self.bounds.first.max(self.bounds.first_fetched);
                        self.step = Step::Fetching(Box::new(Fetch::new(
                            first,
                            !self.bounds.is_only_behind,
                            turn,
                        )));
                        return self.advance(primary, turn);
                    }
                    Err(error) => self.fail(self.bounds.before, error.to_string(), turn),
                }
            }
            Step::Fetching(fetch) => {
                return fetch.advance(primary, turn).map(|it| self.load(it, turn));
            }
            Step::Reading(index, load, shards) => {
                let index = *index;
                match shards.advance(turn.tuning().load_jobs, turn)? {
                    Ok(reads) => {
                        let (load, runtime) = (load.take()?, turn.host.process.runtime.clone());
                        let assemble = move || {
                            let (frozen, snapshot) =
                                load.finish(reads).map_err(|it| it.to_string())?;
                            let world =
                                World::restore(runtime, frozen).map_err(|it| it.to_string())?;
                            Ok((Box::new(world), snapshot))
                        };
                        self.step =
                            Step::Assembling(index, turn.spawn("assemble a world", assemble));
                    }
                    Err(error) => self.fail(index, error.to_string(), turn),
                }
            }
            Step::Assembling(index, assembled) => match (*index, assembled.take()?) {
                (_, Ok((world, snapshot))) => return Some(Restored::Loaded(world, Some(snapshot))),
                (index, Err(problem)) => self.fail(index, problem, turn),
            },
        }
        None
    }

    fn load(&mut self, snapshot: Snapshot, turn: &mut Turn<'_>) -> Restored {
        reached("node: a snapshot is loaded");
        let label = snapshot.label();
        let (load, jobs) = Load::new(turn.folder(), snapshot);
        self.step = Step::Reading(label.index, Some(Box::new(load)), Shards::new(jobs));
        turn.again();
        Restored::Found(label)
    }

    /// The log now begins after `base`, and ends at `last`.
    pub(super) fn rebase(&mut self, base: LogIndex, last: LogIndex) {
        self.bounds.log = (base, last);
        self.bounds.first = self.bounds.first.max(base);
    }

    fn fail(&mut self, index: LogIndex, problem: String, turn: &mut Turn<'_>) {
        reached("node: a snapshot cannot be loaded");
        turn.report(Report::SnapshotFailed {
            world: turn.world,
            problem,
        });
        let is_first_failure =
            self.bounds.before == LogIndex(u64::MAX) && index != self.bounds.before;
        self.bounds.before = self.bounds.before.min(index);

        let wait = if is_first_failure {
            turn.tuning().peer_retry
        } else {
            MAX_RETRY_WAIT
        };
        let abandoned = std::mem::replace(&mut self.step, Step::Waiting(turn.wake_after(wait)));
        turn.discard(abandoned);
    }
}

fn find(folder: &dyn Folder, world: WorldId, bounds: Bounds) -> Result<Search, SnapshotError> {
    let (mut search, (base, last)) = (Search::default(), bounds.log);
    let indexes = snapshot::list(folder)?.remove(&world).unwrap_or_default();
    for index in indexes
        .into_iter()
        .rev()
        .filter(|it| (bounds.first..bounds.before).contains(it))
    {
        match Snapshot::open(folder, world, index) {
            Ok(snapshot) if snapshot.position() <= bounds.last_position => {
                if index <= last {
                    search.found.get_or_insert_with(|| snapshot.clone());
                }
                search.oldest = Some(snapshot);
                continue;
            }
            Ok(_) => {}
            Err(damage @ SnapshotError::Damaged { .. }) => search.damaged.push(damage),
            Err(error) => return Err(error),
        }
        reached("node: a snapshot is passed over");
    }
    // Only a proven snapshot may take the log's place, and that is the oldest of a log that was cut.
    let has_proven = base > LogIndex(0) && bounds.first == base && search.damaged.is_empty();
    if search.found.is_none() && has_proven {
        search.found = search.oldest.clone();
    }
    search.oldest = search.oldest.filter(|_| search.found.is_some());
    Ok(search)
}

impl Search {
    /// A disk that damages files is worth hearing of, even when the copy can do without them.
    fn conclude(self, oldest: &mut Option<Snapshot>, turn: &mut Turn<'_>) -> Option<Snapshot> {
        for damage in self.damaged {
            let (world, problem) = (turn.world, damage.to_string());
            turn.report(Report::SnapshotFailed { world, problem });
        }
        *oldest = self.oldest;
        self.found
    }
}
