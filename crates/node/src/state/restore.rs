//! Getting a state: from this node's newest snapshot that will do, or else from a peer's.
//!
//! A peer's proven snapshot may be older than this copy's log. The entries between are then fetched
//! from that peer and put back in the log, so one sound copy is always enough to rebuild another.
//! A log that begins after a hole, where damage took some entries, is mended in the same way.

use std::collections::BTreeSet;
use std::io;

use reprise_actor::survey::Gap;
use reprise_actor::{Pending, Report};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_snapshot::{
    self as snapshot, Label, Load, Proof, ShardRead, Snapshot, SnapshotError, aside,
};
use reprise_types::membership::EntryId;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId, Revision, WorldId};
use reprise_wal::Folder;
use reprise_world::World;

use super::Sources;
use super::fetch::{Fetch, Terms};
use super::need::{Goal, Need};
use super::shards::Shards;
use crate::host::context::Context;
use crate::limits::{HOPELESS_LOADS, MAX_UNFLUSHED_BYTES};
use crate::peers::message::{Message, SnapshotMessage};

pub(super) struct Restore {
    need: Need,
    /// Those of our own that could not be loaded.
    failed: BTreeSet<LogIndex>,
    /// How often one of those has failed again, or the folder could not be read.
    relapses: u32,
    step: Step,
    /// Whether its peers have already been asked in vain for a state that the log goes on from.
    is_retry: bool,
    /// Of our own, when they were last listed.
    pub(super) newest_proven: LogIndex,
    /// Whether one of those lacks only a commit to vouch for it, and so will do once this copy is a forced primary.
    awaits_commit: bool,
    /// The memory that has been reserved for the rows that are being loaded.
    pub(super) reserved_bytes: u64,
    /// Whether the node has had no room for them. Every load awaits memory until it has asked.
    is_refused_memory: bool,
}

enum Step {
    Waiting(Moment),
    Listing(Pending<Result<Stock, SnapshotError>>),
    /// One of them is of a history that was given up. Its files will have this prefix.
    SettingAside(String, Pending<io::Result<()>>),
    /// Among these, the newest first.
    Choosing(Vec<Snapshot>),
    Fetching(Box<Fetch>),
    Outdated(Revision),
    /// The node has no room for this one's rows, which weigh so much.
    AwaitingMemory(Snapshot, u64),
    Reading(LogIndex, Option<Box<Load>>, Shards),
    Assembling(LogIndex, Pending<Result<(Box<World>, Snapshot), String>>),
}

/// This node's own snapshots of a world, the newest first.
#[derive(Default)]
struct Stock {
    snapshots: Vec<Snapshot>,
    damaged: Vec<SnapshotError>,
}

pub(super) enum Restored {
    /// The folder has been looked through. This is the newest snapshot there that is proven.
    Listed(Option<Snapshot>),
    /// This snapshot has come from a peer, and is being loaded. The log can go on from it meanwhile.
    /// One that was here already may yet turn out to be damaged.
    Fetched(Label),
    /// The snapshot is of a revision that this node cannot run.
    Outdated(Revision),
    /// Without a snapshot, the world is the empty one that the log starts from.
    Loaded(Box<World>, Option<Snapshot>),
}

/// How a copy is getting on.
#[derive(Clone, Copy)]
pub(crate) enum Rebuild {
    /// A count that changes with each piece that is stored, and each shard that is read.
    Steps(usize),
    /// No one has offered it a snapshot, and any other copy would fare the same.
    AwaitsPeers,
    Hopeless,
}

impl Restore {
    pub(super) fn new(need: Need) -> Self {
        Self {
            need,
            failed: BTreeSet::new(),
            relapses: 0,
            is_retry: false,
            newest_proven: LogIndex(0),
            awaits_commit: false,
            reserved_bytes: 0,
            is_refused_memory: false,
            step: Step::Waiting(Moment(i64::MIN)),
        }
    }

    pub(super) fn without_snapshots() -> Self {
        Self {
            step: Step::Choosing(Vec::new()),
            ..Self::new(Need::ANY)
        }
    }

    pub(super) fn explain(&self) -> &'static str {
        match &self.step {
            Step::Fetching(fetch) if fetch.is_unanswered() => {
                "this copy needs a snapshot that two copies have borne out, and no peer within \
                 reach has one; if the third node is gone for good, run `reprise node lost` with its name, and \
                 if none is away, `reprise recover --accept-loss` goes back to the last state that can be run"
            }
            Step::Fetching(_) => "this copy is fetching a snapshot from a peer",
            Step::AwaitingMemory(..) if self.is_refused_memory => {
                "this node has no memory to load the world until another sleeps; if that lasts, add a node or memory"
            }
            _ => "this copy is loading its snapshot",
        }
    }

    /// The snapshot that there is no memory to load.
    pub(super) fn awaited(&self) -> Option<&Snapshot> {
        match &self.step {
            Step::AwaitingMemory(snapshot, _) => Some(snapshot),
            _ => None,
        }
    }

    pub(super) fn is_choosing(&self) -> bool {
        matches!(self.step, Step::Choosing(_))
    }

    pub(super) fn is_held_up(&self) -> bool {
        self.is_refused_memory || self.relapses > 0
    }

    pub(super) fn is_reading(&self) -> bool {
        matches!(self.step, Step::Reading(..) | Step::Assembling(..))
    }

    pub(super) fn awaited_bytes(&self) -> Option<u64> {
        match self.step {
            Step::AwaitingMemory(_, bytes) => Some(bytes),
            _ => None,
        }
    }

    /// A peer's log goes on from `base`, which ours does not reach. Returns whether this will help.
    ///
    /// A transfer always does: even if it falls short, most of what it brings need not come again.
    pub(super) fn aim_at(&mut self, base: LogIndex) -> bool {
        let is_on_course = match self.step {
            // Two jobs must not set one snapshot aside.
            Step::Fetching(_) | Step::SettingAside(..) => true,
            Step::AwaitingMemory(ref snapshot, _) => snapshot.label().index >= base,
            Step::Reading(index, ..) | Step::Assembling(index, _) => index >= base,
            _ => false,
        };
        match &mut self.need.goal {
            // Following either peer's log will do, and one of them may be unable to lend.
            Goal::CatchUp(first) if *first > base => {
                reached("node: a copy that is behind settles for the other peer's snapshot");
                *first = base;
                true
            }
            Goal::CatchUp(first) | Goal::Pass(first) => is_on_course || *first >= base,
            Goal::Resume => is_on_course,
        }
    }

    /// Whether it waits for a snapshot that there will never be.
    pub(super) fn has_given_up(&self) -> bool {
        self.need.goal == Goal::Pass(LogIndex(u64::MAX)) && matches!(self.step, Step::Fetching(_))
    }

    pub(super) fn so_far(&self) -> Rebuild {
        // A copy that has stopped at an entry needs what a new one might not.
        let has_stopped = matches!(self.need.goal, Goal::Pass(_));
        match &self.step {
            Step::Fetching(fetch) if fetch.awaits_offer() && !has_stopped => Rebuild::AwaitsPeers,
            Step::Fetching(fetch) => Rebuild::Steps(fetch.stored()),
            Step::Reading(.., shards) if self.relapses < HOPELESS_LOADS => {
                Rebuild::Steps(shards.done())
            }
            _ if self.relapses >= HOPELESS_LOADS => Rebuild::Hopeless,
            _ => Rebuild::Steps(0),
        }
    }

    pub(super) fn is_loading(&self) -> bool {
        !matches!(self.step, Step::Fetching(_) | Step::Outdated(_))
    }

    pub(super) fn gap(&self, through: EntryId) -> Option<Gap> {
        let is_lasting = self.is_retry;
        (self.is_fetching_entries() && !self.awaits_commit).then_some(Gap {
            through,
            is_lasting,
            before: Default::default(),
        })
    }

    pub(super) fn is_fetching_entries(&self) -> bool {
        self.need.goal == Goal::Resume
            && matches!(&self.step, Step::Fetching(fetch) if fetch.is_idle())
    }

    /// Whether neither its own disk nor any peer has had a state that the log goes on from, and none is sending one.
    pub(super) fn has_asked_in_vain(&self) -> bool {
        let is_receiving = matches!(&self.step, Step::Fetching(fetch) if !fetch.is_idle());
        self.is_retry && self.need.goal == Goal::Resume && !is_receiving
    }

    /// The folder has a new snapshot, which may have the name of one that failed.
    pub(super) fn look_again(&mut self, context: &mut Context<'_>) {
        self.failed.clear();
        self.start_again(context);
    }

    /// The log now begins after `base`. The peer may have more.
    pub(super) fn on_fetched_entries(
        &mut self,
        peer: Option<NodeId>,
        base: EntryId,
        context: &mut Context<'_>,
    ) {
        match &mut self.step {
            Step::Fetching(fetch) if base.index > LogIndex(0) => {
                fetch.take_heart(context);
                if let Some(peer) = peer
                    && context.shard.writes.unflushed_bytes() < MAX_UNFLUSHED_BYTES
                {
                    context.send(peer, Message::FetchEntries { base });
                }
            }
            step => *step = Step::Waiting(context.now()),
        }
    }

    pub(super) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        context: &mut Context<'_>,
    ) {
        if let Step::Fetching(fetch) = &mut self.step {
            fetch.on_message(from, message, context);
        }
    }

    pub(super) fn advance(
        &mut self,
        sources: Sources<'_>,
        may_think_again: bool,
        context: &mut Context<'_>,
    ) -> Option<Restored> {
        let terms = self.terms(sources);
        match &mut self.step {
            Step::Waiting(until) if context.has_come(*until) => {
                let (folder, world) = (context.folder(), context.world);
                let is_retry = self.is_retry;
                let list = move || Stock::of(&*folder, world, is_retry);
                self.step = Step::Listing(context.spawn("find a snapshot", list));
            }
            Step::Waiting(_) => {}
            Step::Listing(stock) => match stock.take()? {
                Ok(stock) => return Some(self.on_listed(stock, sources, context)),
                Err(error) => self.fail(None, error.to_string(), context),
            },
            Step::SettingAside(prefix, kept) => match kept.take()? {
                Ok(()) => {
                    let (world, prefix) = (context.world, std::mem::take(prefix));
                    context.report(Report::SetAside { world, prefix });
                    self.start_again(context);
                }
                Err(error) => self.fail(None, error.to_string(), context),
            },
            Step::Choosing(own) => {
                let is_fit = |it: &&Snapshot| {
                    self.need.is_met_by(it, sources.log) && sources.admits(it.label())
                };
                let chosen = own.iter().find(is_fit).cloned();
                return self.begin(chosen, terms, context);
            }
            Step::Fetching(fetch) => match fetch.advance(terms, context) {
                Some(snapshot) => return Some(Restored::Fetched(self.load(snapshot, context))),
                None if fetch.is_in_vain() && may_think_again => self.think_again(context),
                None => {}
            },
            Step::Outdated(revision) => return Some(Restored::Outdated(*revision)),
            &mut Step::AwaitingMemory(ref snapshot, bytes) => {
                let world = context.world;
                self.is_refused_memory =
                    world != WorldId::DIRECTORY && !context.reserve_memory(bytes);
                if self.is_refused_memory {
                    reached("node: a copy waits for memory");
                    return None;
                }
                let (load, jobs) = Load::new(context.folder(), snapshot.clone());
                self.step = Step::Reading(
                    snapshot.label().index,
                    Some(Box::new(load)),
                    Shards::new(jobs),
                );
                self.reserved_bytes = bytes;
                return self.advance(sources, may_think_again, context);
            }
            Step::Reading(index, load, shards) => {
                let index = *index;
                match shards.advance(context.tuning().load_jobs, context)? {
                    Ok(reads) => {
                        self.step = Step::Assembling(index, assemble(*load.take()?, reads, context))
                    }
                    Err(error) => self.fail(Some(index), error.to_string(), context),
                }
            }
            Step::Assembling(index, assembled) => match (*index, assembled.take()?) {
                // A loss may have been accepted while it was being read.
                (_, Ok((world, snapshot))) if !sources.admits(snapshot.label()) => {
                    context.discard(world);
                    self.start_again(context);
                }
                (_, Ok((world, snapshot))) => return Some(Restored::Loaded(world, Some(snapshot))),
                (index, Err(problem)) => self.fail(Some(index), problem, context),
            },
        }
        None
    }

    fn terms(
        &self,
        Sources {
            log,
            commit,
            primary,
            era,
            ..
        }: Sources<'_>,
    ) -> Terms {
        let may_fetch_entries = self.need.goal == Goal::Resume && !planted("never-recall-entries");
        Terms {
            first: self.need.first(log),
            proof: self.need.proof(),
            commit,
            fetch_entries: may_fetch_entries.then(|| log.base()),
            era,
            primary,
            is_outrun: self.need.is_outrun,
        }
    }

    /// A disk that damages files is worth hearing of, even when the copy can do without them.
    fn on_listed(
        &mut self,
        mut stock: Stock,
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> Restored {
        for damage in stock.damaged {
            let (world, problem) = (context.world, damage.to_string());
            context.report(Report::SnapshotFailed { world, problem });
        }
        (stock.snapshots).retain(|it| !self.failed.contains(&it.label().index));
        let (admitted, others): (Vec<_>, _) = stock
            .snapshots
            .into_iter()
            .partition(|it| sources.admits(it.label()));
        let proven = admitted
            .iter()
            .find(|it| it.proof() == Proof::Proven)
            .cloned();
        self.newest_proven = proven.as_ref().map_or(LogIndex(0), |it| it.label().index);
        self.awaits_commit = others.iter().any(|it| {
            self.need.is_met_by(it, sources.log) && sources.log.contains(it.label().into())
        });

        self.step = match others
            .into_iter()
            .find(|it| !sources.log.reaches(it.label().into()))
        {
            Some(given_up) => set_aside(given_up, context),
            None => Step::Choosing(admitted),
        };
        context.again();
        Restored::Listed(proven)
    }

    fn begin(
        &mut self,
        own: Option<Snapshot>,
        terms: Terms,
        context: &mut Context<'_>,
    ) -> Option<Restored> {
        match own {
            Some(snapshot) => {
                self.load(snapshot, context);
                None
            }
            None if terms.first == LogIndex(0) => {
                let world =
                    reprise_actor::empty_world(context.world, &context.host.process.runtime);
                Some(Restored::Loaded(Box::new(world), None))
            }
            None => {
                self.step = Step::Fetching(Box::new(Fetch::new(terms, context)));
                context.again();
                None
            }
        }
    }

    /// No peer has what is needed, so this node's own snapshots are worth another try: the disk may
    /// have failed only once, and the other peer's log may well lead on from them.
    fn think_again(&mut self, context: &mut Context<'_>) {
        match self.need.goal {
            Goal::Pass(_) => return,
            Goal::CatchUp(_) => reached("node: a copy that is behind goes back to its own state"),
            Goal::Resume => reached("node: a copy tries its own snapshots again"),
        }
        let is_retry = std::mem::replace(&mut self.need.goal, Goal::Resume) == Goal::Resume;
        *self = Self {
            is_retry,
            ..Self::new(self.need)
        };
        context.again();
    }

    fn start_again(&mut self, context: &mut Context<'_>) {
        self.step = Step::Waiting(context.now());
        context.again();
    }

    pub(super) fn load(&mut self, snapshot: Snapshot, context: &mut Context<'_>) -> Label {
        reached("node: a snapshot is loaded");
        let (label, revision) = (snapshot.label(), snapshot.revision());
        self.step = if context.config().can_run(revision) || planted("load-newer-snapshot") {
            let bytes = snapshot
                .loaded_bytes()
                .max(std::mem::take(context.slept_bytes()));
            Step::AwaitingMemory(snapshot, bytes)
        } else {
            reached("node: a snapshot is of too new a revision");
            Step::Outdated(revision)
        };
        context.again();
        label
    }

    fn fail(&mut self, index: Option<LogIndex>, problem: String, context: &mut Context<'_>) {
        reached("node: a snapshot cannot be loaded");
        let world = context.world;
        context.report(Report::SnapshotFailed { world, problem });

        self.reserved_bytes = 0;
        let is_first = index.is_some_and(|index| self.failed.insert(index));
        self.relapses = self.relapses.saturating_add(u32::from(!is_first));
        let wait = match is_first {
            true => context.tuning().peer_retry,
            false => MAX_RETRY_WAIT,
        };
        let abandoned = std::mem::replace(&mut self.step, Step::Waiting(context.wake_after(wait)));
        context.discard(abandoned);
    }
}

impl Stock {
    fn of(folder: &dyn Folder, world: WorldId, is_retry: bool) -> Result<Self, SnapshotError> {
        let mut stock = Self::default();
        // An operator may have put files back for a copy that has found none.
        let indexes = match is_retry {
            true => snapshot::list(folder)?.remove(&world).unwrap_or_default(),
            false => snapshot::list_of(folder, world)?,
        };
        for index in indexes.into_iter().rev() {
            match Snapshot::open(folder, world, index) {
                Ok(snapshot) => stock.snapshots.push(snapshot),
                Err(damage) if damage.is_damage() => stock.damaged.push(damage),
                Err(error) => return Err(error),
            }
        }
        Ok(stock)
    }
}

fn set_aside(snapshot: Snapshot, context: &mut Context<'_>) -> Step {
    reached("node: a snapshot is of a history that was given up");
    let place = context.aside(snapshot.label().into());
    let prefix = aside::prefix(place.world, place.last);
    Step::SettingAside(
        prefix,
        context.spawn("set a snapshot aside", move || {
            place.take_snapshot(&snapshot)
        }),
    )
}

fn assemble(
    load: Load,
    reads: Vec<ShardRead>,
    context: &mut Context<'_>,
) -> Pending<Result<(Box<World>, Snapshot), String>> {
    let runtime = context.host.process.runtime.clone();
    context.spawn("assemble a world", move || {
        let (frozen, snapshot) = load.finish(reads).map_err(|it| it.to_string())?;
        let world = World::restore(runtime, frozen).map_err(|it| it.to_string())?;
        Ok((Box::new(world), snapshot))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_is_behind_settles_for_the_earlier_of_two_logs() {
        let mut restore = Restore::new(Need::behind(LogIndex(12)));
        assert!(restore.aim_at(LogIndex(11)));
        assert!(restore.need.goal == Goal::CatchUp(LogIndex(11)));
    }
}
