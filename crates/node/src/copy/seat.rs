//! A copy as the rest of the fleet sees it: who it takes the voters to be, what it costs, and what
//! it is fit to take on.

use reprise_actor::metrics::MemoryUse;
use reprise_actor::{DirectorySnapshot, Tuning};
use reprise_archive::Lull;
use reprise_directory::{Departure, Placement, Weight};
use reprise_replication::Group;
use reprise_types::membership::{Configuration, Growth, LEAST_SEATS, VoterId};
use reprise_types::probe::planted;
use reprise_types::settings::WorldSettings;
use reprise_types::{LogIndex, Moment, NodeId, Position, Timestamp};

use super::WorldCopy;
use crate::copy::moves::lost_partner;
use crate::host::context::Context;
use crate::limits::{COPY_BYTES, HEAVY_BYTES, HOPELESS_SKIPS, SLEEPING_COPY_BYTES};
use crate::peers::Peers;
use crate::peers::reports::Stall;
use crate::state::Rebuild;

/// Worlds give up an absent voter's seat at one of this many moments, so that thousands do not all write at once.
const ABSENCE_SLOTS: u32 = 64;

impl WorldCopy {
    /// The directory has changed, and may say whether it wants a copy here. Returns whether the copy
    /// needs a turn.
    pub(crate) fn on_listed(
        &mut self,
        placement: Option<Placement>,
        is_wanted: Option<bool>,
    ) -> bool {
        self.moves.on_listed(placement)
            | is_wanted.is_some_and(|is_wanted| self.lifecycle.want(is_wanted))
    }

    /// Returns whether the copy needs a turn.
    pub(crate) fn on_departure(&mut self, uncleared: Option<Departure>) -> bool {
        self.removed_copies.on_listed(uncleared)
    }

    /// Returns whether the copy needs a turn.
    pub(crate) fn on_deleted(&mut self, forced_at: Option<reprise_types::Timestamp>) -> bool {
        self.stays_to_mark_its_end(forced_at) || self.on_deleted_for_good()
    }

    pub(super) fn on_deleted_for_good(&mut self) -> bool {
        let was_held = self.is_held();
        self.lifecycle.drop_now();
        self.lifecycle.want(false) || was_held || self.is_vacant()
    }

    pub(crate) fn sweep(&mut self, context: &mut Context<'_>) {
        self.lifecycle.sweep(context.now());
    }

    pub(crate) fn configuration(&self) -> &Configuration {
        self.group.configuration()
    }

    pub(crate) fn growth(&self) -> Option<Growth> {
        self.group.growth()
    }

    /// For the copy of the directory.
    pub(crate) fn agreed_directory(&self) -> Option<&DirectorySnapshot> {
        let early = self.early_agreement().map(|it| &it.1);
        early.or(self.delivery.progress().agreed_directory.as_ref())
    }

    /// The entry of the last round in which a majority had its hashes.
    pub(crate) fn agreed_round(&self) -> LogIndex {
        let early = self.early_agreement().map(|it| it.0);
        early.unwrap_or(self.delivery.progress().checks.agreed_round)
    }

    fn early_agreement(&self) -> Option<&(LogIndex, DirectorySnapshot)> {
        self.early_agreement.as_ref()?.agreed()
    }

    pub(crate) fn commit(&self) -> LogIndex {
        self.group.commit()
    }

    pub(crate) fn primary(&self) -> Option<NodeId> {
        self.group.primary()
    }

    /// All that it would give back by falling asleep, beyond what any copy takes.
    pub(crate) fn used_bytes(&self) -> u64 {
        self.row_bytes() + self.unweighed_bytes()
    }

    /// What its world's weight never counts, however large.
    pub(crate) fn unweighed_bytes(&self) -> u64 {
        self.delivery.progress().unweighed_bytes
    }

    /// Its world's size, with an upgrade's second copy and its indexes of visible rows, whether or not it serves.
    fn row_bytes(&self) -> u64 {
        let progress = self.delivery.progress();
        let reserve =
            progress.partial_index_reserve.unwrap_or(0) + progress.draft_partial_index_reserve;
        progress.bytes + progress.draft_bytes + reserve
    }

    pub(crate) fn memory_use(&self) -> MemoryUse {
        MemoryUse {
            rows: self.used_bytes(),
            receipts: self.receipt_bytes(),
            log: self.group.log().bytes(),
            fixed: match self.sleep.is_asleep() {
                true => SLEEPING_COPY_BYTES,
                false => COPY_BYTES * u64::from(self.is_held()),
            },
        }
    }

    /// Whether it is so large or busy that its node should spend memory on speed.
    pub(crate) fn is_heavy(&self) -> bool {
        self.row_bytes() >= HEAVY_BYTES || self.scale.is_busy()
    }

    pub(crate) fn on_settings(&mut self, stamp: (u64, Position), settings: WorldSettings) -> bool {
        self.archiver.on_settings(stamp, settings)
    }

    /// The archive seems to have lost its files.
    pub(crate) fn doubt_archive(&mut self) {
        self.archiver.doubt();
        self.sleep.want_upkeep();
    }

    /// What it can tell the archive of how long its world has been idle.
    pub(crate) fn lulls(&mut self, time: Timestamp) -> [Option<Lull>; 2] {
        let configuration = self.configuration();
        if !self.service.takes_clients() || configuration.is_joint() {
            return [None; 2];
        }
        let quorum = configuration.nodes().count() as u8 / 2 + 1;
        self.archiver.lulls(self.group.log(), quorum, time)
    }

    pub(crate) fn declared_memory_bytes(&self) -> u64 {
        self.delivery.progress().declared_memory_bytes
    }

    /// What its rows take, or if that is more, what no cap would keep them from.
    pub(crate) fn promised_bytes(&self) -> u64 {
        let is_live = self.delivery.is_running() && self.delivery.progress().is_published;
        (self.row_bytes()).max(reprise_types::limits::LEAST_CAP_BYTES * u64::from(is_live))
    }

    pub(crate) fn receipt_bytes(&self) -> u64 {
        self.delivery.progress().receipt_bytes
    }

    /// Whether its world has committed an entry, and has seated any founder whose disk had been replaced.
    /// Until then such a founder is the one harm that the world can bear. A match must also have been filled.
    pub(crate) fn has_started(&self, peers: &Peers) -> bool {
        let configuration = self.configuration();
        let is_founding = configuration.at.index == LogIndex(0);
        let is_stale = |seat: VoterId| {
            peers.is_up(seat.node) && peers.life(seat.node).is_some_and(|it| it.disk != seat.disk)
        };
        !self.may_be_shut_match()
            && self.group.commit() > LogIndex(0)
            && !(is_founding && configuration.lives().any(is_stale))
    }

    fn lacks_only_a_voter(&self, peers: &Peers) -> bool {
        self.delivery.is_running()
            && self.lifecycle.explain().is_none()
            && lost_partner(self.configuration(), peers).is_some()
    }

    /// What it costs, if it serves or would with a new voter. Until it opens, that is at least what has
    /// been `listed` for it.
    pub(crate) fn weigh(
        &mut self,
        listed: impl FnOnce() -> u64,
        peers: &Peers,
        now: Moment,
    ) -> Option<Weight> {
        if self.sleep.is_resting() && self.service.takes_clients() {
            // It keeps the room that it will need when it wakes.
            let bytes = Some(self.sleep.bytes())
                .filter(|&it| it > 0)
                .unwrap_or_else(listed);
            return Some(Weight {
                bytes,
                work_us_per_s: 0,
            });
        }
        let is_tied =
            self.service.is_disputed() && self.configuration().voters.len() == LEAST_SEATS;
        if !self.is_serving() && !self.lacks_only_a_voter(peers) && !is_tied {
            self.scale.pause();
            return None;
        }
        let progress = self.delivery.progress();
        let mut weight = self.scale.read(progress, now);
        if !progress.is_published {
            weight.bytes = weight.bytes.max(listed());
        }
        Some(weight)
    }

    /// Why it has come no nearer to serving since this was last asked, if the fault may be its own.
    pub(crate) fn stall(&mut self) -> Option<Stall> {
        let rebuild = self.state_manager.rebuild_so_far();
        let steps = match rebuild {
            Rebuild::Steps(steps) => steps,
            Rebuild::AwaitsPeers | Rebuild::Hopeless => 0,
        };
        let milestone = (self.delivery.progress().index, steps);
        let has_moved = std::mem::replace(&mut self.milestone, milestone) != milestone;
        if self.is_serving() {
            self.skips = 0;
        }
        if self.service.takes_clients()
            || self.group.is_primary()
            || self.start.is_waiting() && !self.sleep.is_asleep()
            || self.lifecycle.explain().is_some()
        {
            return None;
        }
        match (self.primary(), rebuild) {
            (None, _) | (_, Rebuild::Hopeless) => Some(Stall::Halted),
            _ if self.skips >= HOPELESS_SKIPS => Some(Stall::Halted),
            (_, Rebuild::AwaitsPeers) => None,
            (_, Rebuild::Steps(_)) => (!has_moved).then_some(Stall::Busy),
        }
    }

    /// Whether it is meant to serve, and does not yet. One that is moving here is left out, since the fleet
    /// controller has a budget for those.
    pub(crate) fn is_catching_up(&self, tuning: &Tuning, now: Moment) -> bool {
        self.service.may_serve_soon(tuning.node_lost, now)
            && !self.moves.is_arriving(self.group.life().node)
            && self.lifecycle.explain().is_none()
            && self.state_manager.stopped().is_none()
            && !self.fence.has_ended()
    }

    /// Whether it has a state, and its executor is keeping up with what it is given.
    pub(crate) fn has_run_its_log(&self, tuning: &Tuning, now: Moment) -> bool {
        let behind_since = self.delivery.behind_since();
        self.delivery.is_running() && behind_since.is_none_or(|it| now < it + tuning.executor_lag)
    }

    pub(crate) fn nominate(&mut self) {
        self.is_nominated = true;
    }

    /// Only a copy that serves asks for a seat, or to lead, unless none can serve without it.
    pub(super) fn offer_services(&mut self, context: &mut Context<'_>) {
        let (is_nominated, node) = (
            std::mem::take(&mut self.is_nominated),
            context.config().node,
        );
        let is_unled = self.is_held() && self.primary().is_none();
        self.moves.seek_primary(is_unled, context);
        let Some(primary) = self.primary().filter(|&it| it != node) else {
            return;
        };
        let is_disputed = self.service.is_disputed();
        if !self.service.takes_clients() {
            if self.lacks_only_a_voter(&context.host.peers) {
                self.moves.volunteer(primary, false, is_disputed, context);
            } else if (self.state_manager.stopped_at().is_some() || is_disputed)
                && self.configuration().voters.len() == LEAST_SEATS
            {
                // It has come as far as any copy can. A rewind needs its seat back, and so do two voters that differ.
                self.moves.volunteer(primary, true, is_disputed, context);
            }
            return;
        }
        if self.moves.is_departing(node) && !context.votes() {
            self.spread.see_off(primary, &self.delivery, context);
        }
        let progress = self.delivery.progress();
        if progress.checks.agreed.is_some() || progress.position == Position(0) {
            self.moves.volunteer(primary, true, is_disputed, context);
        }
        if is_nominated && !self.would_hold_up_messages(context) {
            self.group.transfer(Some(node), context);
        }
    }

    /// A primary finds a message's receiver, or learns that there is none, in its own node's directory.
    pub(super) fn would_hold_up_messages(&self, context: &Context<'_>) -> bool {
        context.is_directory_stuck() && self.delivery.progress().has_outbox()
    }

    /// Whether the world has a majority only for as long as both of two voters keep their lives, and no one has
    /// asked the third to stop.
    pub(crate) fn has_failed_voter(&self, peers: &Peers) -> bool {
        let voters = self.configuration().nodes();
        self.configuration().names(self.group.life().node)
            && voters.clone().count() > LEAST_SEATS
            && voters.clone().any(|it| peers.has_failed(it))
    }

    /// Whether the world would do as well without this copy.
    pub(crate) fn is_dispensable(&self, peers: &Peers) -> bool {
        (peers.best_flush_time(self.configuration().nodes())).is_none()
            || self.group.is_stand_in()
            || self.group.has_rival()
            || self.primary().is_some() && !self.group.is_primary()
    }
}

/// Whether the primary should give up a seat. Without one that no one fills, either of the other two voters can
/// reboot and need no operator. But the world then needs both, so they must be sound, and agree.
///
/// A voter whose machine still answers keeps its seat far longer, since it can come back and make a majority with
/// either of them. `journal/decisions/absent-voters.md` shows that no rule among the three gives both.
pub(super) fn is_gone(
    seat: VoterId,
    group: &Group,
    is_disputed: bool,
    context: &mut Context<'_>,
) -> bool {
    let Some(since) = context.host.peers.down_since(seat.node) else {
        return false;
    };
    if context.host.peers.lost().contains(&seat.disk) {
        return true;
    }
    let timeout = context.tuning().drop_absent_after;
    let slot = (context.world.0 % u64::from(ABSENCE_SLOTS)) as u32;
    let latest = since + context.tuning().drop_stopped_after;
    let silent_since = context.host.peers.silent_since(seat.node);
    let silent_since = silent_since.or(planted("drop-a-stopped-voter").then_some(since));
    let given_up_at = silent_since.unwrap_or(latest).max(since + timeout);
    let due = given_up_at + timeout / 2 * slot / ABSENCE_SLOTS;
    if !context.has_come(due) {
        return false;
    }

    let host = &context.host;
    // A node that only stutters would rather not lead, and is as sound a voter as any.
    let can_vote = |node| match node == group.life().node {
        true => host.is_able_to_lead(),
        false => host.peers.can_vote(node),
    };
    // With a stand-in the change could not commit, and the absent voter would be no help once it was back.
    let is_seated = |it: VoterId| {
        host.peers
            .life(it.node)
            .is_some_and(|life| life.nonce == it.nonce)
    };
    let is_sound = |it: VoterId| can_vote(it.node) && is_seated(it);
    let mut others = (group.configuration().lives()).filter(|it| it.node != seat.node);
    // The directory's word shows that it is more than this node's link to it that has failed.
    let is_gone = others.all(is_sound) && !is_disputed && !host.directory.is_up(seat.node);
    if !is_gone {
        // Nothing wakes a world when either changes, so it looks again, ever more seldom.
        let overdue = context.now().since(due);
        context.wake_after((overdue / 2).clamp(timeout / 8, timeout * 4));
    }
    is_gone
}
