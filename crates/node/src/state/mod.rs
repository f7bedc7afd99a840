//! Where a copy's state comes from, and how it is kept: snapshots, audits and rebuilds.
//!
//! A copy is either getting a state ([`restore`]) or has one, which it now and then saves
//! ([`save`]) and audits ([`audit`]). Anything that throws doubt on the state leads back to the
//! first. All the slow work is in jobs, and none of it touches the copy's part in Raft.
//!
//! **A copy takes from a peer only a snapshot that a majority has borne out, and runs the rest of the
//! log itself.** So two copies that agree have not caught the same fault from each other. The one
//! exception is a copy that has stopped at an entry, which takes any snapshot from beyond that entry.
//! If no peer has one, the archive's are proven too ([`borrowing`]).
//!
//! **After an accepted loss, a snapshot from before it is used only if a log vouches for it,** since it may be
//! of the history that was given up. That is this copy's log, or the log of a lender that follows the new era.

mod audit;
mod borrowing;
mod faults;
pub(crate) mod fence;
mod fetch;
mod giving_way;
mod loans;
mod need;
pub(crate) mod poison;
mod remaking;
mod restore;
mod retraction;
mod save;
mod scrub;
mod shards;
mod shelf;
mod storing;
mod transfer;

use reprise_actor::survey::Gap;
use reprise_actor::{Divergence, Report};
use reprise_replication::rules::era;
use reprise_replication::{Group, History, Log};
use reprise_snapshot::{Label, Proof, Snapshot, SnapshotError};
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, Moment, NodeId};

use self::audit::Auditor;
use self::borrowing::Borrowing;
use self::giving_way::GivingWay;
use self::need::Need;
pub(crate) use self::restore::Rebuild;
use self::restore::{Restore, Restored};
use self::retraction::Retraction;
use self::save::Saver;
use self::shelf::Shelf;
use self::storing::Storing;
use crate::commit::delivery::Delivery;
use crate::limits::MAX_REBUILDS;
use crate::peers::message::{Message, SnapshotMessage};
use crate::replicator::turn::Turn;

pub(crate) struct Keeper {
    /// `None` while the executor has a state.
    restore: Option<Restore>,
    saver: Saver,
    auditor: Auditor,
    shelf: Shelf,
    storing: Storing,
    borrowing: Borrowing,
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
    /// The write of the latest entries to be put back in the log, until it is durable.
    recalled: Option<u64>,
    recall_at: Moment,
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

    fn has_committed(&self, label: Label) -> bool {
        label.index <= self.commit && self.log.contains(label.into())
    }
}

impl Keeper {
    pub(crate) fn new() -> Self {
        Self {
            restore: Some(Restore::new(Need::ANY)),
            saver: Saver::default(),
            auditor: Auditor::default(),
            shelf: Shelf::default(),
            storing: Storing::default(),
            borrowing: Borrowing::default(),
            giving_way: GivingWay::No,
            retraction: Retraction::default(),
            strike: None,
            rebuilds: 0,
            stopped: None,
            stopped_at: None,
            is_outdated: false,
            suspicion: None,
            recalled: None,
            recall_at: Moment::default(),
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

    /// The newest snapshot that a majority has borne out.
    pub(crate) fn proven(&self) -> Option<&Snapshot> {
        self.shelf.all_proven().next()
    }

    /// Keeps the files of the snapshot that is on its way to the archive, though not the log after it.
    pub(crate) fn hold(&mut self, snapshot: Option<&Snapshot>, turn: &mut Turn<'_>) {
        self.shelf.hold(snapshot, turn);
    }

    /// Someone could not read the snapshot at this entry, so another is made.
    pub(crate) fn on_damaged(
        &mut self,
        index: LogIndex,
        error: &SnapshotError,
        turn: &mut Turn<'_>,
    ) {
        let (world, problem) = (turn.world, error.to_string());
        turn.report(Report::SnapshotFailed { world, problem });
        self.shelf.on_failed_read(index, error);
        turn.again();
    }

    /// What it is doing to get a state, if it has none.
    pub(crate) fn explain(&self) -> Option<&'static str> {
        let restore = self.restore.as_ref()?;
        Some(match self.has_given_way() || self.borrowing.is_remaking() {
            true => "this copy is making its snapshot again from the archive",
            false => restore.explain(),
        })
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
        turn: &mut Turn<'_>,
    ) {
        if self.has_given_up() {
            self.storing.on_behind(base, turn);
        } else if !self.restore.as_mut().is_some_and(|it| it.aim_at(base)) {
            reached("node: a copy is too far behind for the log");
            self.rebuild(Need::behind(base), delivery, turn);
        }
    }

    /// Whether it wants the entries from before its log's first, for want of a snapshot.
    pub(crate) fn is_recalling(&self) -> bool {
        (self.restore.as_ref()).map_or(self.shelf.has_lost_anchor(), Restore::is_recalling)
    }

    /// A primary that has a state may still have no proven snapshot that its log goes on from. Proving one takes
    /// a commit, and that may take a peer who is behind the log. So it asks for the entries before its first.
    pub(crate) fn recall_for_peers(&mut self, base: EntryId, turn: &mut Turn<'_>) {
        let is_needed = self.restore.is_none() && self.is_recalling() && base.index > LogIndex(0);
        if is_needed && turn.has_come(self.recall_at) {
            reached("node: a primary recalls entries for a peer's sake");
            (turn.other_voters()).for_each(|voter| turn.send(voter, Message::Recall { base }));
            self.recall_at = turn.wake_after(turn.tuning().peer_retry);
        }
    }

    /// Some have been put back, from a peer or from before a hole, and the log now begins after `base`.
    pub(crate) fn on_recalled(
        &mut self,
        peer: Option<NodeId>,
        base: EntryId,
        write: u64,
        turn: &mut Turn<'_>,
    ) {
        self.recalled = Some(write);
        if let Some(restore) = &mut self.restore {
            restore.on_recalled(peer, base, turn);
        }
    }

    pub(crate) fn awaits_flush(&self) -> bool {
        self.recalled.is_some()
    }

    pub(crate) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        sources: Sources<'_>,
        turn: &mut Turn<'_>,
    ) {
        let has_given_up = self.has_given_up();
        match (message, &mut self.restore) {
            (SnapshotMessage::Want { first, proof }, _) => {
                match (self.shelf.offer(from, first, proof, sources, turn), proof) {
                    (true, _) => {}
                    (false, Proof::Proven) => self.saver.want(first),
                    (false, Proof::Unproven) => self.saver.want_unproven(first),
                }
            }
            (SnapshotMessage::WantPiece { index, number }, _) => {
                self.shelf.loans.lend(from, index, number, turn)
            }
            (SnapshotMessage::Remind { index, round }, _) => {
                self.shelf.loans.on_reminder(from, index, round, turn)
            }
            // Two jobs must not write at once. The peer will be asked again.
            (SnapshotMessage::Offer { .. }, _) if self.borrowing.is_writing() => {}
            (message, _) if has_given_up => self.storing.on_message(from, message, turn),
            (message, Some(restore)) => restore.on_message(from, message, turn),
            (_, None) => {}
        }
    }

    /// Returns the place of a snapshot that the log must now go on from, if there is a new one.
    pub(crate) fn advance(
        &mut self,
        sources: Sources<'_>,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) -> Option<Label> {
        self.recalled.take_if(|write| turn.is_flushed(*write));
        self.lend(sources, delivery, turn);
        if self.restore.is_none() {
            self.shelf.scrub(turn);
        }
        (self.saver).advance(&mut self.shelf, delivery, turn);

        let has_given_up = self.has_given_up();
        let Some(restore) = &mut self.restore else {
            if let Some(problem) = self.auditor.advance(self.saver.take_doubt(), turn) {
                self.on_corrupted(&problem, delivery, turn);
            }
            return None;
        };
        // The saver's last job may still be writing or removing files. And a copy that has a state
        // counts as repaired, so the log that leads to it must outlive a power cut.
        if self.saver.is_busy() || self.borrowing.is_writing() || self.recalled.is_some() {
            return None;
        }
        if has_given_up {
            let is_too_long = self.is_too_long(sources.log, turn);
            return (self.storing).advance(is_too_long, sources, &mut self.shelf, turn);
        }

        // Another try at a damaged snapshot would take the memory of a second state.
        match restore.advance(sources, !self.borrowing.is_remaking(), turn)? {
            Restored::Listed(proven) => self.shelf.take_stock(proven, sources.log.base().index),
            Restored::Fetched(snapshot) => return Some(snapshot),
            Restored::Outdated(revision) => self.refuse(revision, delivery, turn),
            Restored::Loaded(world, snapshot) => {
                let at = snapshot.as_ref().map(|snapshot| snapshot.label());
                delivery.restore(world, snapshot.as_ref(), self.suspicion.take(), turn);
                self.saver = Saver::from(snapshot.clone());
                self.shelf.start_from(snapshot);
                (self.restore, self.stopped, self.stopped_at) = (None, None, None);
                return at;
            }
        }
        None
    }

    /// Only looks after the snapshots that it has, and the peers who are fetching them.
    pub(crate) fn lend(&mut self, sources: Sources<'_>, delivery: &Delivery, turn: &mut Turn<'_>) {
        self.shelf
            .advance(delivery.progress(), sources.is_forced, turn);
    }

    /// The last entry that the log can do without.
    pub(crate) fn dispensable(
        &self,
        log: &Log,
        held_by_all: LogIndex,
        delivery: &Delivery,
        turn: &Turn<'_>,
    ) -> LogIndex {
        let is_too_long = self.is_too_long(log, turn);
        let needed = match self.restore {
            None => (self.shelf.dispensable()).map(|it| it.min(delivery.delivered())),
            Some(_) => self.shelf.dispensable().filter(|_| self.has_given_up()),
        };
        // A peer that is a little behind would rather have entries than a whole snapshot.
        let is_unwanted = |index: &_| is_too_long || *index <= held_by_all;
        needed.filter(is_unwanted).unwrap_or_default()
    }

    fn is_too_long(&self, log: &Log, turn: &Turn<'_>) -> bool {
        log.bytes() > self.saver.longest_log(turn.tuning())
    }
}
