//! Where a copy's state comes from, and how it is kept: snapshots, audits and rebuilds.
//!
//! A copy is either getting a state ([`restore`]) or has one, which it now and then saves
//! ([`save`]) and audits ([`audit`]). Anything that throws doubt on the state leads back to the
//! first. All the slow work is in jobs, and none of it touches the copy's part in Raft.

mod audit;
mod fetch;
mod restore;
mod save;
mod shards;
mod shelf;

use reprise_disk::snapshot::Label;
use reprise_types::probe::reached;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, Position};

use self::audit::Auditor;
use self::restore::{Bounds, Restore, Restored};
use self::save::Saver;
use self::shelf::Shelf;
use super::delivery::Delivery;
use super::entries::Entries;
use super::event::Fault;
use super::message::SnapshotMessage;
use super::turn::Turn;
use crate::Report;
use crate::docket::{Case, Docket, quarantine_reason};
use crate::executor::Divergence;
use crate::limits::{EVIDENCE_FILES, MAX_REBUILDS};

pub(super) struct Keeper {
    /// `None` while the executor has a state.
    restore: Option<Restore>,
    saver: Saver,
    auditor: Auditor,
    shelf: Shelf,
    /// The entry that a rebuilt state must get past to have outlived the last fault.
    strike: Option<LogIndex>,
    rebuilds: u32,
    /// Why there is no state, if only a peer or an operator can help.
    stopped: Option<String>,
    /// The input that it stopped at, if failing that might help.
    stopped_at: Option<Place>,
    suspicion: Option<Divergence>,
    /// A peer needs a snapshot from this entry or later, and there is none on the shelf.
    unmet: Option<LogIndex>,
    encore: Option<Encore>,
}

/// A copy that has stopped at an input runs up to it once more, to make a snapshot for a peer.
///
/// The peer has lost its own, and its log begins after ours. Until it has a state it can neither run
/// the input nor consent to failing it. This copy counts as stopped throughout.
struct Encore {
    /// The snapshot must be from this entry or later.
    first: LogIndex,
    /// The entry before the input's.
    last: LogIndex,
    /// What the copy was waiting for, and will wait for again.
    awaited: Bounds,
}

impl Keeper {
    pub(super) fn new(base: LogIndex) -> Self {
        Self {
            restore: Some(Restore::new(Bounds::from(base))),
            saver: Saver::default(),
            auditor: Auditor::default(),
            shelf: Shelf::default(),
            strike: None,
            rebuilds: 0,
            stopped: None,
            stopped_at: None,
            suspicion: None,
            unmet: None,
            encore: None,
        }
    }

    pub(super) fn stopped(&self) -> Option<&str> {
        self.stopped.as_deref()
    }

    pub(super) fn stopped_at(&self) -> Option<Place> {
        self.stopped_at
    }

    /// The last entry that the executor may be given, if the copy has a state although it has stopped.
    pub(super) fn ceiling(&self) -> Option<LogIndex> {
        self.encore.as_ref().map(|encore| encore.last)
    }

    pub(super) fn want_snapshot(&mut self, first: LogIndex) {
        self.saver.want(first);
    }

    /// What it is doing to get a state, if it has none.
    pub(super) fn explain(&self) -> Option<&'static str> {
        self.restore.as_ref().map(Restore::explain)
    }

    /// A peer's log begins after `base`, and ours does not reach it.
    pub(super) fn on_behind(
        &mut self,
        base: LogIndex,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) {
        if self
            .restore
            .as_ref()
            .is_none_or(|restore| !restore.will_reach(base))
        {
            reached("node: a copy is too far behind for the log");
            self.rebuild(Bounds::behind(base), delivery, turn);
        }
    }

    /// See [`Restore::reconsider`].
    pub(super) fn reconsider(&mut self, log: &Entries, is_suspect: bool, turn: &Turn<'_>) {
        if let Some(restore) = &mut self.restore {
            restore.reconsider(log.base().index, is_suspect, turn);
        }
    }

    /// The state is wrong or lost. The first remedy is this node's own snapshot and log. If that
    /// leads to the same place, only a peer's snapshot from beyond it can help.
    pub(super) fn on_fault(
        &mut self,
        fault: Fault,
        log: &Entries,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) {
        let Fault {
            reason,
            through,
            place,
            divergence,
        } = fault;
        let is_repeat = self.strike.is_some_and(|at| delivery.progress().index < at);
        self.rebuilds += 1;
        self.keep_evidence(&reason, divergence.as_deref(), turn);

        let mut bounds = Bounds::from(log.base().index);
        if let Some(divergence) = &divergence {
            bounds.last_position = divergence.agreed.unwrap_or(Position(0));
        }
        if is_repeat || self.rebuilds > MAX_REBUILDS {
            reached("node: a rebuilt copy fails at the same place");
            let first = if is_repeat {
                through
            } else {
                LogIndex(u64::MAX)
            };
            bounds.first = bounds.first.max(first);
            self.stop(reason, place, delivery, turn);
        } else {
            turn.report(Report::Rebuilding {
                world: turn.world,
                reason,
            });
        }

        self.strike = Some(through);
        self.suspicion = divergence.map(|it| *it);
        // If the input is at fault, a peer that has lost its disk needs our snapshot to get there.
        if !is_repeat || place.is_none() {
            self.shelf.distrust();
        }
        self.rebuild(bounds, delivery, turn);
    }

    /// The state has come up to an input that would take the process down.
    pub(super) fn quarantine(
        &mut self,
        place: Place,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) {
        let reason = quarantine_reason(place);
        self.stop(reason, Some(place), delivery, turn);
        self.rebuild(Bounds::from(place.entry), delivery, turn);
    }

    /// An input has been condemned, so the state must be made again from before it.
    pub(super) fn start_before(
        &mut self,
        case: &Case,
        log: &Entries,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) {
        (self.stopped, self.stopped_at, self.strike) = (None, None, None);
        self.shelf.distrust();
        let bounds = Bounds::from(log.base().index).avoiding(case.place.entry..case.motion);
        self.rebuild(bounds, delivery, turn);
    }

    fn stop(
        &mut self,
        reason: String,
        place: Option<Place>,
        delivery: &Delivery,
        turn: &mut Turn<'_>,
    ) {
        self.stopped = Some(reason.clone());
        self.stopped_at = place.filter(|it| it.position.is_some() && !delivery.fails(*it));
        let world = turn.world;
        turn.report(Report::Stopped { world, reason });
    }

    fn rebuild(&mut self, bounds: Bounds, delivery: &mut Delivery, turn: &mut Turn<'_>) {
        delivery.retire(turn);
        self.saver.cancel();
        self.encore = None;
        turn.discard((
            std::mem::take(&mut self.auditor),
            self.restore.replace(Restore::new(bounds)),
        ));
        turn.again();
    }

    fn keep_evidence(&self, reason: &str, divergence: Option<&Divergence>, turn: &mut Turn<'_>) {
        let name = format!(
            "evidence-{}-{}.txt",
            turn.world,
            self.rebuilds % EVIDENCE_FILES
        );
        let (folder, reason, divergence) = (turn.folder(), reason.to_owned(), divergence.cloned());
        turn.spawn("keep evidence", move || {
            let trail = divergence
                .into_iter()
                .flat_map(|divergence| divergence.trail);
            let lines = trail.map(|it| format!("{} {} {:08x}\n", it.position, it.table, it.hash));
            let text = format!("{reason}\nposition, table, hash after each write:\n");
            let text = text + &lines.collect::<String>();
            // Repair matters more than evidence, so a failure here is let pass.
            folder
                .create(&name)
                .and_then(|file| file.write_at(0, text.as_bytes()))
                .ok()
        });
    }

    pub(super) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        turn: &mut Turn<'_>,
    ) {
        match (message, &mut self.restore) {
            (
                SnapshotMessage::Want {
                    first,
                    is_desperate,
                },
                _,
            ) => {
                if !self.shelf.offer(from, first, is_desperate, turn) {
                    self.saver.want(first);
                    self.unmet = Some(self.unmet.map_or(first, |unmet| unmet.min(first)));
                }
            }
            (SnapshotMessage::WantPiece { index, number }, _) => {
                self.shelf.lend(from, index, number, turn)
            }
            (message, Some(restore)) => restore.on_message(from, message, turn),
            (_, None) => {}
        }
    }

    /// Returns the place of a snapshot that the log must now go on from, if there is a new one.
    pub(super) fn advance(
        &mut self,
        log: &Entries,
        docket: &Docket,
        primary: Option<NodeId>,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) -> Option<Label> {
        self.shelf.advance(delivery.progress(), turn);
        self.begin_encore(log, delivery, turn);
        self.save(docket, delivery, turn);

        let Some(restore) = &mut self.restore else {
            if let Some(reason) = self.auditor.advance(self.saver.take_doubt(), turn) {
                let fault = Fault {
                    reason,
                    through: delivery.delivered(),
                    place: None,
                    divergence: None,
                };
                self.on_fault(fault, log, delivery, turn);
            }
            return None;
        };
        // The saver's last job may still be writing or removing files.
        if self.saver.is_busy() {
            return None;
        }

        restore.rebase(log.base().index, log.tip().index);
        match restore.advance(primary, turn)? {
            Restored::Found(label) => return Some(label),
            Restored::Loaded(world, snapshot) => {
                let at = snapshot.as_ref().map(|snapshot| snapshot.label());
                delivery.restore(world, at, self.suspicion.take(), turn);
                self.saver = Saver::from(snapshot.clone());
                (self.shelf).replace(snapshot, restore.take_oldest(), log.base().index);
                self.restore = None;
                self.encore.take_if(|it| it.last < delivery.delivered());
                match &self.encore {
                    Some(encore) => self.saver.want(encore.first),
                    None => (self.stopped, self.stopped_at) = (None, None),
                }
            }
        }
        None
    }

    fn begin_encore(&mut self, log: &Entries, delivery: &mut Delivery, turn: &mut Turn<'_>) {
        if let Some(first) = self.unmet.take()
            && let Some(place) = self.stopped_at.filter(|place| first < place.entry)
            && let Some(awaited) = self.restore.as_ref().and_then(Restore::awaited)
            && self.encore.is_none()
        {
            reached("node: a stopped copy makes a snapshot for a peer");
            self.rebuild(Bounds::from(log.base().index), delivery, turn);
            self.encore = Some(Encore {
                first,
                last: LogIndex(place.entry.0 - 1),
                awaited,
            });
        }
    }

    fn save(&mut self, docket: &Docket, delivery: &mut Delivery, turn: &mut Turn<'_>) {
        let index = delivery.progress().index;
        let may_begin = match self.ceiling() {
            Some(last) => !docket.is_pending_between(index, last),
            None => !docket.is_pending_at(index),
        };
        let was_idle = !self.saver.is_busy();
        (self.saver).advance(may_begin, &mut self.shelf, delivery, turn);

        // Whether the snapshot was made or failed, there is no more to do. The peer can ask again.
        let is_done = was_idle && !self.saver.is_busy() && delivery.is_running();
        if let Some(encore) = self.encore.take_if(|it| is_done && index >= it.last) {
            self.rebuild(encore.awaited, delivery, turn);
        } else if self.encore.is_some() && !was_idle && !self.saver.is_busy() {
            turn.again();
        }
    }

    /// The last entry that the log can do without.
    pub(super) fn dispensable(
        &self,
        log: &Entries,
        held_by_all: LogIndex,
        turn: &Turn<'_>,
    ) -> LogIndex {
        let is_too_long = log.bytes() > self.saver.longest_log(turn.tuning());
        let needed = self.shelf.dispensable().filter(|_| self.restore.is_none());
        // A peer that is a little behind would rather have entries than a whole snapshot.
        let is_unwanted = |index: &_| is_too_long || *index <= held_by_all;
        needed.filter(is_unwanted).unwrap_or_default()
    }
}
