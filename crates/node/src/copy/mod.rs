//! One world's copy on this node: where its parts meet, in the order that an input passes them.

mod creation;
mod deletion;
pub(crate) mod lifecycle;
pub(crate) mod loss;
mod messages;
mod seat;
pub(crate) mod service;

use reprise_actor::{Effect, Fault, ToReplicator};
use reprise_replication::Group;
use reprise_types::input::Check;
use reprise_types::probe::reached;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId};
use reprise_wal::{Entry, WorldLog};

use crate::backup::{Archivist, Holdings};
use crate::commit::beginning::Beginner;
use crate::commit::chores::Chores;
use crate::commit::delivery::Delivery;
use crate::commit::intake::Intake;
use crate::commit::pace::Pace;
use crate::commit::reads::Reads;
use crate::commit::scheduling::is_thread_behind;
use crate::copy::lifecycle::{Lifecycle, Transition};
use crate::copy::service::{Parts, Service};
use crate::fleet::departures::Departures;
use crate::fleet::ending::Finisher;
use crate::fleet::moves::Moves;
use crate::fleet::spread::Spread;
use crate::fleet::steward::Scale;
use crate::limits::{MAX_UNFLUSHED_BYTES, TRIM_ENTRIES, TRIM_PAUSE};
use crate::replicator::turn::Turn;
use crate::state::fence::Fence;
use crate::state::poison::Poison;
use crate::state::{Keeper, Sources};

pub(crate) struct WorldCopy {
    group: Group,
    intake: Intake,
    beginner: Beginner,
    chores: Chores,
    delivery: Delivery,
    keeper: Keeper,
    archivist: Archivist,
    poison: Poison,
    fence: Fence,
    finisher: Finisher,
    pace: Pace,
    reads: Reads,
    service: Service,
    spread: Spread,
    /// Whoever last sent it entries. It can lend a snapshot, even while this copy has lost touch.
    last_primary: Option<NodeId>,
    lifecycle: Lifecycle,
    moves: Moves,
    departures: Departures,
    scale: Scale,
    /// How far it had come at the last census: in its log, and towards a state.
    milestone: (LogIndex, usize),
    /// How often it has skipped to a snapshot since it last served.
    skips: u32,
    /// Another node has asked it to lead.
    is_nominated: bool,
    /// As in its world's row.
    nonce: Option<u64>,
    /// The last era of the directory that it has begun.
    era_begun: u64,
    /// It is being made again, because its disk was put back to when it was the only voter.
    is_outgrown: bool,
}

impl WorldCopy {
    pub(crate) fn new(log: WorldLog, lifecycle: Lifecycle, turn: &mut Turn<'_>) -> Self {
        start_executor(turn);
        let mut fence = Fence::default();
        if log.has_abandoned {
            fence.abandoned = Some(0);
            let now = turn.now();
            turn.host.abandonments.finish_at(turn.world, now);
        }
        Self {
            nonce: log.nonce,
            era_begun: 0,
            archivist: Archivist::new(log.archived),
            is_outgrown: false,
            group: creation::start_group(log, turn),
            intake: Intake::default(),
            beginner: Beginner::default(),
            chores: Chores::default(),
            delivery: Delivery::default(),
            keeper: Keeper::new(),
            poison: Poison::new(turn),
            fence,
            finisher: Finisher::default(),
            pace: Pace::default(),
            reads: Reads::default(),
            service: Service::default(),
            spread: Spread::default(),
            last_primary: None,
            lifecycle,
            moves: Moves::default(),
            departures: Departures::default(),
            scale: Scale::default(),
            milestone: Default::default(),
            skips: 0,
            is_nominated: false,
        }
    }

    /// Whether the copy has a part in its world.
    pub(crate) fn is_held(&self) -> bool {
        self.lifecycle.is_following()
    }

    pub(crate) fn is_vacant(&self) -> bool {
        self.lifecycle.is_vacant()
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.service.is_serving()
    }

    pub(crate) fn on_local(&mut self, message: ToReplicator, turn: &mut Turn<'_>) {
        match message {
            // A gateway hears of a new copy a moment before it is made.
            ToReplicator::Sync(ticket) => self.reads.add(ticket),
            _ if !self.is_held() || self.has_abandoned() => {}
            ToReplicator::Propose(_) | ToReplicator::Failover if self.is_split(turn) => {}
            ToReplicator::Propose(inputs) => self.intake.add(inputs, Vec::new()),
            ToReplicator::Slow => self.spread.on_slow_gateway(),
            ToReplicator::Failover => self.group.transfer(None, turn),
            ToReplicator::Executed(progress) => {
                self.intake.on_executed(&progress, turn);
                self.chores.on_executed(&progress, turn.now());
                self.delivery.on_executed(*progress);
            }
            ToReplicator::Faulted(incarnation, fault) if self.delivery.is_current(incarnation) => {
                self.keeper.on_fault(*fault, &mut self.delivery, turn);
            }
            ToReplicator::Corrupted(state, problem) if self.delivery.is_current(state) => {
                self.keeper.on_corrupted(&problem, &mut self.delivery, turn);
            }
            ToReplicator::Faulted(..)
            | ToReplicator::Corrupted(..)
            | ToReplicator::Listed(_)
            | ToReplicator::Loss(..)
            | ToReplicator::AwaitStart(_)
            | ToReplicator::End { .. }
            | ToReplicator::EndIfIdle(..)
            | ToReplicator::Abandon { .. }
            | ToReplicator::Survey(_)
            | ToReplicator::Stir => {}
        }
    }

    /// Our own code panicked over this world's state, so the state is not to be trusted.
    pub(crate) fn on_panic(&mut self, reason: String, place: Option<Place>, turn: &mut Turn<'_>) {
        start_executor(turn);
        let fault = Fault {
            reason: match place {
                Some(place) => format!("{place} trips a fault in the server: {reason}"),
                None => reason,
            },
            through: place.map_or(self.delivery.delivered(), |place| place.entry),
            place,
            divergence: None,
            unknown_revision: None,
        };
        self.keeper.on_fault(fault, &mut self.delivery, turn);
    }

    /// Whether it has stopped for a second history. If only its own world has one, that can still be deleted.
    fn is_split(&self, turn: &Turn<'_>) -> bool {
        turn.host.has_rival || self.group.has_rival() && self.is_held() && !self.has_abandoned()
    }

    pub(crate) fn advance(&mut self, turn: &mut Turn<'_>) {
        if self.is_split(turn) {
            // Without the directory's state, it could not even name its worlds.
            if self.is_held() && !self.has_abandoned() {
                self.fence.review(&self.group);
                self.keep_state(turn);
            }
            return self.review_service(turn);
        }
        // A leaver that has won a forced election must first hand its log to the voters, and any must
        // hand it to the archive.
        if self.group.is_forced() && self.group.is_primary() || self.archivist.is_on_duty() {
            self.lifecycle.linger(turn);
        }
        match self.lifecycle.advance(&self.group, self.nonce, turn) {
            Some(Transition::Create) => self.create(turn),
            Some(Transition::CutBack) => self.start_before_holes(turn),
            Some(Transition::Drop) => self.vacate(turn),
            None => {}
        }
        if self.is_held() && !self.has_abandoned() {
            self.take_part(turn);
        }
        self.review_service(turn);
        self.offer_services(turn);
    }

    fn review_service(&mut self, turn: &mut Turn<'_>) {
        let parts = Parts {
            group: &self.group,
            keeper: &self.keeper,
            delivery: &self.delivery,
            pace: &self.pace,
            fence: &self.fence,
            lifecycle: &self.lifecycle,
            archivist: &self.archivist,
        };
        self.service.review(parts, &mut self.reads, turn);
        (self.spread).review(self.service.is_serving(), &self.delivery, turn);
    }

    fn take_part(&mut self, turn: &mut Turn<'_>) {
        self.replicate(turn);
        self.keep_pace(turn);
        self.put_back_entries(turn);
        self.fence.review(&self.group);
        self.recall(turn);
        self.keep_state(turn);

        let held_by_learners = self.group.held_by_learners(turn);
        let held_by_all = self.delivery.progress().checks.held_by_all;
        let held_by_all = held_by_all.min(held_by_learners);
        let dispensable =
            self.keeper
                .dispensable(self.group.log(), held_by_all, &self.delivery, turn);
        let dispensable = self.archive(dispensable, turn);
        self.trim(dispensable, turn);
        self.finish(turn);
    }

    /// Loads a state if it has none, and runs what is committed.
    fn keep_state(&mut self, turn: &mut Turn<'_>) {
        let sources = Sources::of(&self.group, self.last_primary);
        // A fence keeps a stopped copy from taking a state, and not from lending one.
        if self.fence.bars_snapshots() && self.keeper.stopped_at().is_some() {
            self.keeper.lend(sources, &self.delivery, turn);
        } else if let Some(snapshot) = self.keeper.advance(sources, &mut self.delivery, turn) {
            self.fence.on_snapshot(snapshot.index);
            let old = (self.group).install_snapshot(snapshot.into(), snapshot.configuration, turn);
            if let Some(old) = old {
                turn.discard(old);
                turn.again();
            }
        }
        self.execute(turn);
    }

    /// Once a peer has filled a hole, what lies before it is here already. A piece goes back with each flush.
    fn put_back_entries(&mut self, turn: &mut Turn<'_>) {
        let log = self.group.log();
        if self.keeper.is_recalling()
            && turn.host.writes.unflushed_bytes() < MAX_UNFLUSHED_BYTES
            && let Some((after, entries)) = log.ending_at(log.base(), turn.tuning().message_bytes)
            && let Some(write) = self.group.prepend(after, entries, turn)
        {
            reached("node: entries from before a hole are put back");
            self.keeper.on_recalled(None, after, write, turn);
        }
    }

    /// Asks peers, and then the archive, for what a copy that has lost its snapshot needs.
    fn recall(&mut self, turn: &mut Turn<'_>) {
        let is_peer_behind = self.group.has_trimmed_past_a_copy(turn);
        if is_peer_behind {
            self.keeper.recall_for_peers(self.group.log().base(), turn);
        }
        let (archive, sources) = (self.archivist.vouched(), Sources::of(&self.group, None));
        let delivery = &mut self.delivery;
        if let Some((after, entries)) =
            self.keeper
                .borrow(archive, is_peer_behind, sources, delivery, turn)
            && let Some(write) = self.group.prepend(after, entries, turn)
        {
            self.keeper.on_recalled(None, after, write, turn);
        }
    }

    /// Drops entries a few at a time, since freeing them all would be a stall.
    fn trim(&mut self, through: LogIndex, turn: &mut Turn<'_>) {
        let base = self.group.log().base().index;
        if through > base
            && turn.has_come(turn.host.next_trim_at)
            && self
                .group
                .trim(through.min(LogIndex(base.0 + TRIM_ENTRIES)), turn)
        {
            reached("node: the log is trimmed");
            turn.host.next_trim_at = turn.wake_after(TRIM_PAUSE);
        }
    }

    pub(crate) fn save_commit(&mut self, turn: &mut Turn<'_>) {
        self.group.save_commit(turn);
    }

    /// Only a primary that has stopped logs a fence, so a late request cannot halt a world that has been
    /// cured. Returns whether the world is fenced, as yet.
    pub(crate) fn set_fence(&mut self, is_up: bool) -> bool {
        let check = match (is_up, self.fence.holds(&self.group)) {
            (true, false) if self.keeper.stopped_at().is_some() => Some(Check::Fence),
            (false, true) => Some(Check::Unfence),
            _ => None,
        };
        if let Some(check) = check {
            self.group.propose(check.into_entry());
        }
        self.fence.is_up()
    }

    /// Returns how much of what is otherwise dispensable the archive has no more need of.
    fn archive(&mut self, dispensable: LogIndex, turn: &mut Turn<'_>) -> LogIndex {
        let last = self.last_entry(turn);
        let holdings = Holdings {
            last,
            is_urgent: self.group.is_primary() && (last.is_some() || self.finisher.is_asked()),
            log: self.group.log(),
            commit: self.group.commit(),
            shown: self.service.is_serving().then(|| self.delivery.progress()),
            proven: self.keeper.proven(),
            epoch: self.group.epoch(),
            is_primary: self.group.is_primary(),
            dispensable,
        };
        let dispensable = self.archivist.advance(&holdings, turn);
        self.keeper.hold(self.archivist.upload(), turn);
        if let Some((index, error)) = self.archivist.take_damage() {
            self.keeper.on_damaged(index, &error, turn);
        }
        dispensable
    }

    fn execute(&mut self, turn: &mut Turn<'_>) {
        let (log, commit) = (self.group.log(), self.fence.limit(self.group.commit()));
        let through = (self.poison).advance(commit, &mut self.keeper, &mut self.delivery, turn);
        self.delivery.deliver(log, through, turn);

        // A request that has been brought up to date is served even by a copy that turns others away.
        if !self.delivery.progress().checks.is_disputed {
            self.reads.release(&self.delivery, turn);
        }
    }

    fn replicate(&mut self, turn: &mut Turn<'_>) {
        // A copy without a state still logs and votes, since the others may need it to.
        let is_willing = turn.host.is_willing_to_lead()
            && self.delivery.is_running()
            && !self.pace.is_straggling(&self.delivery, turn);
        // A dispute needs the third voter's word, which only a primary that reaches it can log.
        let is_deaf = turn.other_voters().any(|it| !turn.host.peers.is_up(it));
        let is_in_the_way = is_deaf && self.delivery.progress().checks.is_disputed;
        (self.group).keep_a_primary(is_willing && !is_in_the_way, turn);
        self.begin_era(turn);
        let group = &mut self.group;

        let is_behind = is_thread_behind(&self.delivery, turn.now()) || self.pace.is_outrun(turn);
        self.chores.set_behind(is_behind, turn.now());
        (self.keeper.retraction).review(group.last_index(), &self.delivery, turn);
        if self.fence.has_ended() {
            self.intake.clear();
        } else if self.beginner.advance(group, &self.delivery, turn) {
            (self.chores).propose(group, &self.delivery, &mut self.intake, turn);
            if group.primary().is_some()
                && let Some(doubt) =
                    (self.keeper.retraction).advance(self.service.is_serving(), group.epoch(), turn)
            {
                self.intake.add(vec![doubt.into()], Vec::new());
            }
            self.intake.submit(group, &self.delivery, turn);
        }
        self.departures.forget_the_departed(group, turn);
        if self.service.is_serving() {
            self.departures.lead(group, &self.delivery, turn);
        }
        self.reads.ask(group, turn);
        group.advance(turn);
        if self.moves.lead(group, turn) {
            group.advance(turn);
        }
        turn.configuration = *group.configuration();
        self.reads.on_answers(group, turn);
    }

    fn keep_pace(&mut self, turn: &mut Turn<'_>) {
        self.pace.review(&self.delivery, turn);
        let commit = self.group.commit();
        let is_replica = self.group.primary().is_some() && !self.group.is_primary();
        if is_replica && self.pace.is_losing(&self.delivery, commit, turn) {
            reached("node: a slow replica skips to a snapshot");
            self.keeper.on_behind(commit, &mut self.delivery, turn);
            self.skips = self.skips.saturating_add(1);
        }
    }

    pub(crate) fn recent_entry_mut(&mut self, back: usize) -> Option<&mut Entry> {
        self.group.recent_entry_mut(back)
    }

    pub(crate) fn awaits_flush(&self) -> bool {
        match self.is_held() {
            true => self.group.awaits_flush() || self.keeper.awaits_flush(),
            false => !self.is_vacant(),
        }
    }
}

fn start_executor(turn: &mut Turn<'_>) {
    let process = turn.host.process.clone();
    turn.effects
        .push(Effect::StartExecutor(turn.world, process));
}
