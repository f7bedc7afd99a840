//! Where a copy's state comes from, and how it is kept: snapshots, audits and rebuilds.
//!
//! A copy is either getting a state ([`restore`]) or has one, which it now and then saves
//! ([`save`]) and audits ([`audit`]). Anything that throws doubt on the state leads back to the
//! first. All the slow work is in jobs, and none of it touches the copy's part in Raft.
//!
//! **A copy takes from a peer only a snapshot that a majority has confirmed, and runs the rest of the
//! log itself.** So two copies that agree have not caught the same fault from each other. The one
//! exception is a copy that has stopped at an entry, which takes any snapshot from beyond that entry.
//! If no peer has one, the archive's are proven too ([`archive_fetch`]).
//!
//! **After an accepted loss, a snapshot from before it is used only if a log vouches for it,** since it may be
//! of the history that was given up. That is this copy's log, or the log of a lender that follows the new era.

mod archive_fetch;
mod archive_replay;
mod audit;
mod faults;
pub(crate) mod fence;
mod fetch;
mod giving_way;
mod leases;
mod need;
pub(crate) mod poison;
mod replay_time;
mod replays;
mod restore;
mod retraction;
mod save;
mod scrub;
mod shards;
pub(crate) mod snapshot_check;
mod snapshot_store;
mod storing;
mod transfer;
mod unloading;

use reprise_actor::survey::Gap;
use reprise_actor::{Divergence, Report};
use reprise_limits::Retry;
use reprise_replication::rules::era;
use reprise_replication::{Group, History, Log};
use reprise_snapshot::{Label, Proof, Snapshot, SnapshotError};
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, Moment, NodeId};

use self::archive_fetch::ArchiveFetch;
use self::audit::Auditor;
use self::giving_way::GivingWay;
use self::need::Need;
use self::replays::Replays;
pub(crate) use self::restore::Rebuild;
use self::restore::{Restore, Restored};
use self::retraction::Retraction;
use self::save::Saver;
use self::snapshot_store::SnapshotStore;
use self::storing::Storing;
use crate::commit::delivery::Delivery;
use crate::host::context::Context;
use crate::limits::MAX_REBUILDS;
use crate::peers::message::{Message, SnapshotMessage};

pub(crate) struct StateManager {
    /// `None` while the executor has a state.
    restore: Option<Restore>,
    /// Whether it only looks through its snapshots for now, and loads none.
    is_put_off: bool,
    /// The memory that was reserved for the executor's state.
    reserved_bytes: u64,
    saver: Saver,
    auditor: Auditor,
    snapshot_store: SnapshotStore,
    storing: Storing,
    archive_fetch: ArchiveFetch,
    giving_way: GivingWay,
    pub retraction: Retraction,
    /// The entry that a rebuilt state must get past to have outlived the last fault.
    strike: Option<LogIndex>,
    rebuilds: u32,
    /// Why there is no state, if only a peer or an operator can help.
    stopped: Option<String>,
    /// The input that it stopped at, if the fault lay in one.
    stopped_at: Option<Place>,
    /// The world has gone on to a revision that this process cannot run.
    is_outdated: bool,
    suspicion: Option<Divergence>,
    /// An entry that a peer has stopped at, and when this copy must have found a second that can run it.
    unwitnessed: Option<(LogIndex, Moment)>,
    /// Two copies have run the log through this entry, or this one twice with the same result.
    witnessed: LogIndex,
    replays: Option<Replays>,
    /// The entry of the last snapshot that came from a peer.
    fetched: Option<LogIndex>,
    /// The write of the latest entries to be put back in the log, until it is durable.
    fetched_entries: Option<u64>,
    asking_for_entries: Retry,
}

/// What a copy that needs a state has to go by.
#[derive(Clone, Copy)]
pub(crate) struct Sources<'a> {
    pub log: &'a Log,
    pub commit: LogIndex,
    /// The peer to spare, if another can help.
    pub primary: Option<NodeId>,
    /// The latest that the copy has heard of. A state of an earlier one may have been given up.
    era: u64,
    followed_era: u64,
    history: History,
    /// The copy has been elected because a loss was accepted, and no other has borne it out yet.
    is_forced: bool,
}

impl<'a> Sources<'a> {
    pub(crate) fn of(group: &'a Group, primary: Option<NodeId>) -> Self {
        Self {
            log: group.log(),
            commit: group.commit(),
            primary,
            era: era(group.epoch()),
            followed_era: group.followed_era(),
            history: group.history(),
            is_forced: group.is_forced() && group.is_primary(),
        }
    }

    /// The latest era whose history one of this node's snapshots is known to be part of. Only the log can
    /// vouch for it in any but its own.
    fn era_of(&self, label: Label) -> u64 {
        match self.has_committed(label) {
            true => self.followed_era,
            false => era(label.epoch),
        }
    }

    /// Whether a snapshot cannot be of a history that was given up, unless the log is too.
    fn admits(&self, label: Label) -> bool {
        era(label.epoch) >= self.era || self.has_committed(label)
    }

    /// A forced primary's whole log is its era's history. The commit index that it had saved may be short of its
    /// newest snapshot, and it can commit nothing more until the others have taken that snapshot.
    fn has_committed(&self, label: Label) -> bool {
        (label.index <= self.commit || self.is_forced) && self.log.contains(label.into())
    }
}

impl StateManager {
    pub(crate) fn new() -> Self {
        Self {
            restore: Some(Restore::new(Need::ANY)),
            is_put_off: false,
            reserved_bytes: 0,
            saver: Saver::default(),
            auditor: Auditor::default(),
            snapshot_store: SnapshotStore::default(),
            storing: Storing::default(),
            archive_fetch: ArchiveFetch::default(),
            giving_way: GivingWay::No,
            retraction: Retraction::default(),
            strike: None,
            rebuilds: 0,
            stopped: None,
            stopped_at: None,
            is_outdated: false,
            suspicion: None,
            unwitnessed: None,
            witnessed: LogIndex(0),
            replays: None,
            fetched: None,
            fetched_entries: None,
            asking_for_entries: Retry::default(),
        }
    }

    /// For a copy that is known to have no files.
    pub(crate) fn without_snapshots() -> Self {
        Self {
            restore: Some(Restore::without_snapshots()),
            ..Self::new()
        }
    }

    pub(crate) fn stopped(&self) -> Option<&str> {
        self.stopped.as_deref()
    }

    pub(crate) fn stopped_at(&self) -> Option<Place> {
        self.stopped_at
    }

    pub(crate) fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// Whether only another process could give the copy a state.
    fn has_given_up(&self) -> bool {
        self.is_outdated || self.restore.as_ref().is_some_and(Restore::has_given_up)
    }

    fn awaited(&self) -> Option<&Snapshot> {
        self.restore.as_ref()?.awaited()
    }

    /// Whether it is left to [keep its log short](storing) without a state.
    fn only_stores(&self) -> bool {
        self.has_given_up() || self.awaited().is_some()
    }

    /// The newest snapshot that a majority has confirmed.
    pub(crate) fn proven(&self) -> Option<&Snapshot> {
        self.snapshot_store.all_proven().next()
    }

    /// Keeps the files of the snapshot that is on its way to the archive, though not the log after it.
    pub(crate) fn hold(&mut self, snapshot: Option<&Snapshot>, context: &mut Context<'_>) {
        self.snapshot_store.hold(snapshot, context);
    }

    /// Someone could not read the snapshot at this entry, so another is made.
    pub(crate) fn on_damaged(
        &mut self,
        index: LogIndex,
        error: &SnapshotError,
        context: &mut Context<'_>,
    ) {
        let (world, problem) = (context.world, error.to_string());
        context.report(Report::SnapshotFailed { world, problem });
        self.snapshot_store.on_failed_read(index, error);
        context.again();
    }

    /// What it is doing to get a state, if it has none.
    pub(crate) fn explain(&self) -> Option<&'static str> {
        let restore = self.restore.as_ref()?;
        Some(
            match self.has_given_way() || self.archive_fetch.is_replaying_archive() {
                true => "this copy is making its snapshot again from the archive",
                false => restore.explain(),
            },
        )
    }

    pub(crate) fn rebuild_so_far(&self) -> Rebuild {
        match &self.restore {
            Some(_) if self.is_outdated || self.rebuilds > MAX_REBUILDS => Rebuild::Hopeless,
            Some(restore) => restore.so_far(),
            None => Rebuild::Steps(0),
        }
    }

    /// Whether it may yet find a state on its own disk.
    pub(crate) fn is_loading(&self) -> bool {
        let is_loading = |it: &Restore| it.is_loading() || self.has_given_way();
        self.stopped.is_none() && self.restore.as_ref().is_some_and(is_loading)
    }

    pub(crate) fn put_off_loading(&mut self, is_put_off: bool) {
        self.is_put_off = is_put_off;
    }

    /// Whether it has no state, and waits for something other than this node's disk and processors.
    pub(crate) fn is_held_up(&self) -> bool {
        !self.is_loading() || self.restore.as_ref().is_some_and(Restore::is_held_up)
    }

    pub(crate) fn gap(&self, log: &Log) -> Option<Gap> {
        let restore = self.restore.as_ref().filter(|_| !self.has_given_way());
        restore?.gap(log.base())
    }

    /// The latest entry whose state a copy with a gap can still load.
    pub(crate) fn own_state(&self) -> LogIndex {
        (self.restore.as_ref()).map_or(LogIndex(0), |it| it.newest_proven)
    }

    /// A peer's log begins after `base`, and ours does not reach it.
    pub(crate) fn on_behind(
        &mut self,
        base: LogIndex,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        if self.has_given_up() {
            self.storing.on_behind(base, context);
        } else if !self.restore.as_mut().is_some_and(|it| it.aim_at(base)) {
            reached("node: a copy is too far behind for the log");
            let is_outrun = (self.fetched.take()).is_some_and(|it| delivery.delivered() <= it);
            self.rebuild(Need::behind(base).outrun(is_outrun), delivery, context);
        }
    }

    /// Whether it wants the entries from before its log's first, for want of a snapshot.
    pub(crate) fn is_fetching_entries(&self) -> bool {
        (self.restore.as_ref()).map_or(
            self.snapshot_store.has_lost_anchor(),
            Restore::is_fetching_entries,
        )
    }

    /// A primary that has a state may still have no proven snapshot that its log goes on from. Proving one takes
    /// a commit, and that may take a peer who is behind the log. So it asks for the entries before its first.
    pub(crate) fn fetch_entries_for_peers(&mut self, base: EntryId, context: &mut Context<'_>) {
        let is_needed =
            self.restore.is_none() && self.is_fetching_entries() && base.index > LogIndex(0);
        if is_needed
            && self
                .asking_for_entries
                .fire(context.tuning().peer_retry, context)
        {
            reached("node: a primary recalls entries for a peer's sake");
            (context.other_voters())
                .for_each(|voter| context.send(voter, Message::FetchEntries { base }));
        }
    }

    /// Some have been put back, from a peer or from before a hole, and the log now begins after `base`.
    pub(crate) fn on_fetched_entries(
        &mut self,
        peer: Option<NodeId>,
        base: EntryId,
        write: u64,
        context: &mut Context<'_>,
    ) {
        self.fetched_entries = Some(write);
        if let Some(restore) = &mut self.restore {
            restore.on_fetched_entries(peer, base, context);
        }
    }

    pub(crate) fn awaits_flush(&self) -> bool {
        self.fetched_entries.is_some()
    }

    pub(crate) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) {
        let only_stores = self.only_stores() || self.storing.is_busy();
        match (message, &mut self.restore) {
            (SnapshotMessage::Want { first, proof }, _) => {
                match (
                    self.snapshot_store
                        .offer(from, first, proof, sources, context),
                    proof,
                ) {
                    (true, _) => {}
                    (false, Proof::Proven) => self.saver.want(first),
                    (false, Proof::Unproven) if first <= self.witnessed => {
                        self.saver.want_unproven(first)
                    }
                    (false, Proof::Unproven) => {
                        self.saver.want(first);
                        let deadline = context.now() + context.tuning().node_lost;
                        self.unwitnessed.get_or_insert((first, deadline));
                    }
                }
            }
            (SnapshotMessage::WantPiece { index, number }, _) => self
                .snapshot_store
                .leases
                .lend(from, index, number, context),
            (SnapshotMessage::Remind { index, round }, _) => self
                .snapshot_store
                .leases
                .on_reminder(from, index, round, context),
            // Two jobs must not write at once. The peer will be asked again.
            (SnapshotMessage::Offer { .. }, _) if self.archive_fetch.is_writing() => {}
            (message, _) if only_stores => self.storing.on_message(from, message, context),
            (message, Some(restore)) => restore.on_message(from, message, context),
            (_, None) => {}
        }
    }

    /// Returns the place of a snapshot that the log must now go on from, if there is a new one.
    pub(crate) fn advance(
        &mut self,
        sources: Sources<'_>,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) -> Option<Label> {
        self.fetched_entries
            .take_if(|write| context.is_flushed(*write));
        self.replay_if_unwitnessed(sources.log, delivery, context);
        self.lend(sources, delivery, context);
        if self.restore.is_none() {
            self.snapshot_store.scrub(context);
        }
        (self.saver).advance(&mut self.snapshot_store, delivery, context);

        let has_given_up = self.has_given_up();
        let is_too_long = self.only_stores() && self.is_too_long(sources.log, context);
        let Some(restore) = &mut self.restore else {
            self.audit(delivery, context);
            return None;
        };
        // The saver's last job may still be writing or removing files. And a copy that has a state
        // counts as repaired, so the log that leads to it must outlive a power cut.
        if self.saver.is_busy() || self.archive_fetch.is_writing() || self.fetched_entries.is_some()
        {
            return None;
        }
        if self.is_put_off && restore.is_choosing() {
            return None;
        }
        let is_storing = has_given_up || self.storing.is_busy();
        // Another try at a damaged snapshot would take the memory of a second state.
        let may_think_again = !self.archive_fetch.is_replaying_archive();
        let was_waiting = restore.awaited().is_some();
        let restored = (!is_storing).then(|| restore.advance(sources, may_think_again, context));
        let Some(restored) = restored.flatten() else {
            let awaited = restore.awaited();
            if !(is_storing || was_waiting && awaited.is_some()) {
                return None;
            }
            let stored = (self.storing).advance(
                is_too_long,
                awaited,
                sources,
                &mut self.snapshot_store,
                context,
            );
            if is_storing && !has_given_up && !self.storing.is_busy() {
                context.again();
            }
            return stored.map(|it| match restore.awaited() {
                Some(_) => {
                    reached("node: a copy that waits for memory stores a snapshot");
                    restore.load(it, context)
                }
                None => it.label(),
            });
        };
        match restored {
            Restored::Listed(proven) => self
                .snapshot_store
                .take_stock(proven, sources.log.base().index),
            Restored::Fetched(snapshot) => {
                self.fetched = Some(snapshot.index);
                return Some(snapshot);
            }
            Restored::Outdated(revision) => self.refuse(revision, delivery, context),
            Restored::Loaded(world, snapshot) => {
                let at = snapshot.as_ref().map(|snapshot| snapshot.label());
                self.reserved_bytes = restore.reserved_bytes;
                delivery.restore(world, snapshot.as_ref(), self.suspicion.take(), context);
                (self.saver, self.storing) = (Saver::from(snapshot.clone()), Storing::default());
                self.snapshot_store.start_from(snapshot);
                (self.restore, self.stopped, self.stopped_at) = (None, None, None);
                return at;
            }
        }
        None
    }

    fn audit(&mut self, delivery: &mut Delivery, context: &mut Context<'_>) {
        let (is_urgent, progress) = (self.saver.take_doubt(), delivery.progress());
        if let Some(problem) = self.auditor.advance(is_urgent, progress, context) {
            self.on_corrupted(&problem, delivery, context);
        }
    }

    /// Only looks after the snapshots that it has, and the peers who are fetching them.
    pub(crate) fn lend(
        &mut self,
        sources: Sources<'_>,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        self.snapshot_store
            .advance(delivery.progress(), sources.is_forced, context);
    }

    /// The last entry that the log can do without.
    pub(crate) fn dispensable(
        &self,
        log: &Log,
        held_by_all: LogIndex,
        held_by_learners: LogIndex,
        delivery: &Delivery,
        context: &Context<'_>,
    ) -> LogIndex {
        let is_too_long = self.is_too_long(log, context);
        let needed = match self.restore {
            None => (self.snapshot_store.dispensable()).map(|it| it.min(delivery.delivered())),
            Some(_) if self.has_given_up() => self.snapshot_store.dispensable(),
            Some(_) => (self.snapshot_store.dispensable().filter(|_| is_too_long))
                .min(self.awaited().map(|it| it.label().index)),
        };
        // A peer that is a little behind would rather have entries than a whole snapshot.
        // So would one that is within reach and still behind, since its link is what is slow.
        // A learner that replaces the absent voter needs the entries after the snapshot that it fetched.
        let is_slow_to_replay = |index| {
            let is_slow = index <= held_by_learners
                && context
                    .other_voters()
                    .any(|it| !context.host.peers.is_up(it))
                && self
                    .saver
                    .is_quicker_to_fetch(held_by_all, index, context.tuning());
            if is_slow {
                reached("node: the log is not kept for a peer, since a snapshot is quicker");
            }
            is_slow
        };
        let is_unwanted =
            |&index: &_| is_too_long || index <= held_by_all || is_slow_to_replay(index);
        needed.filter(is_unwanted).unwrap_or_default()
    }

    fn is_too_long(&self, log: &Log, context: &Context<'_>) -> bool {
        log.bytes() > self.saver.longest_log(context.tuning())
    }
}
