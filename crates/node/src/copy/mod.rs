//! One world's copy on this node: where its parts meet, in the order that an input passes them.

mod comeback;
mod creation;
mod deletion;
mod early_agreement;
pub(crate) mod ending;
pub(crate) mod express;
mod extent;
pub(crate) mod filling;
pub(crate) mod footprint;
mod handover;
pub(crate) mod holding;
pub(crate) mod lifecycle;
pub(crate) mod loss;
mod making_room;
mod matches;
mod messages;
pub(crate) mod moves;
mod pacing;
mod phase;
mod progress;
mod rebuild;
pub(crate) mod removed_copies;
pub(crate) mod scale;
mod seat;
pub(crate) mod service;
pub(crate) mod short_turn;
mod sleep;
pub(crate) mod spread;
pub(crate) mod start;
mod trimming;

use reprise_actor::{ArchiveNews, Effect, Fault, Report, ToReplicator};
use reprise_replication::Group;
use reprise_types::input::Check;
use reprise_types::probe::{planted, reached};
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, WorldId};
use reprise_wal::{Entry, WorldLog};

use crate::backup::match_expiry::MatchExpiry;
use crate::backup::{Archiver, Holdings};
use crate::commit::apply_lag::ApplyLag;
use crate::commit::beginning::Beginner;
use crate::commit::catch_up::CatchUp;
use crate::commit::delivery::Delivery;
use crate::commit::intake::Intake;
use crate::commit::reads::Reads;
use crate::commit::scheduling::is_thread_behind;
use crate::commit::standby::Standby;
use crate::commit::system_inputs::SystemInputs;
use crate::copy::ending::Finisher;
use crate::copy::holding::Holder;
use crate::copy::lifecycle::{Lifecycle, Transition};
use crate::copy::matches::Matches;
use crate::copy::moves::Moves;
use crate::copy::removed_copies::RemovedCopies;
use crate::copy::scale::Scale;
use crate::copy::service::{Parts, Service};
use crate::copy::short_turn::Turns;
use crate::copy::sleep::Sleep;
use crate::copy::spread::Spread;
use crate::host::context::Context;
use crate::host::requests::{DirectoryNews, HostRequest};
use crate::limits::MAX_UNFLUSHED_BYTES;
use crate::outside::Courier;
use crate::state::fence::Fence;
use crate::state::poison::Poison;
use crate::state::{Sources, StateManager};

pub(crate) struct WorldCopy {
    group: Group,
    intake: Intake,
    beginner: Beginner,
    system_inputs: SystemInputs,
    courier: Courier,
    delivery: Delivery,
    state_manager: StateManager,
    archiver: Archiver,
    /// The snapshot that the log will start again from, once its unsent entries have been handed over.
    due_snapshot: Option<reprise_snapshot::Label>,
    poison: Poison,
    fence: Fence,
    finisher: Finisher,
    holder: Holder,
    /// Only the directory's primary has one.
    match_expiry: Option<Box<MatchExpiry>>,
    /// Only the directory's copy has one.
    early_agreement: Option<Box<early_agreement::EarlyAgreement>>,
    apply_lag: ApplyLag,
    reads: Reads,
    standby: Standby,
    turns: Turns,
    trimming: trimming::Trimming,
    service: Service,
    sleep: Sleep,
    spread: Spread,
    /// Whoever last sent it entries. It can lend a snapshot, even while this copy has lost touch.
    last_primary: Option<NodeId>,
    lifecycle: Lifecycle,
    moves: Moves,
    rebuild: rebuild::Rebuild,
    start: start::Start,
    catch_up: CatchUp,
    audience: pacing::Audience,
    matches: Matches,
    removed_copies: RemovedCopies,
    scale: Scale,
    /// How far it had come at the last report: in its log, and towards a state.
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
    pub(crate) fn new(log: WorldLog, lifecycle: Lifecycle, context: &mut Context<'_>) -> Self {
        start_executor(context);
        let mut fence = Fence::default();
        if log.has_abandoned {
            fence.abandoned = Some(0);
            let now = context.now();
            context.request(HostRequest::FinishAbandoningAt(now));
        }
        let asleep = log.asleep;
        let mut copy = Self {
            nonce: log.nonce,
            era_begun: 0,
            archiver: Archiver::new(log.archived, log.owed),
            due_snapshot: None,
            is_outgrown: false,
            start: start::Start::of(context.world, &log),
            group: creation::start_group(log, context),
            intake: Intake::default(),
            beginner: Beginner::default(),
            system_inputs: SystemInputs::default(),
            courier: Courier::default(),
            delivery: Delivery::default(),
            state_manager: StateManager::new(),
            poison: Poison::new(context),
            fence,
            finisher: Finisher::default(),
            holder: Holder::default(),
            match_expiry: None,
            early_agreement: None,
            apply_lag: ApplyLag::default(),
            reads: Reads::default(),
            standby: Standby::default(),
            turns: Turns::default(),
            trimming: Default::default(),
            service: Service::default(),
            sleep: Sleep::default(),
            spread: Spread::default(),
            last_primary: None,
            lifecycle,
            moves: Moves::default(),
            rebuild: Default::default(),
            catch_up: CatchUp::default(),
            audience: Default::default(),
            matches: Matches::default(),
            removed_copies: RemovedCopies::default(),
            scale: Scale::default(),
            milestone: Default::default(),
            skips: 0,
            is_nominated: false,
        };
        copy.sleep_from_the_start(asleep, context);
        copy
    }

    /// Whether the copy has a part in its world.
    pub(crate) fn is_held(&self) -> bool {
        self.lifecycle.is_following()
    }

    pub(crate) fn is_vacant(&self) -> bool {
        self.lifecycle.is_vacant()
    }

    /// A peer says that the directory with this stamp has the world closed.
    pub(crate) fn on_closed_elsewhere(&mut self, stamp: (u64, reprise_types::Position)) {
        self.service.closed_as_of.get_or_insert(stamp);
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.service.is_serving()
    }

    /// Returns whether the copy needs a turn.
    pub(crate) fn on_local(&mut self, message: ToReplicator, context: &mut Context<'_>) -> bool {
        if let ToReplicator::Sync(_) | ToReplicator::Propose(_) | ToReplicator::Trace(..) = message
        {
            match message {
                // It may be for a status. A request that uses a match says so itself.
                ToReplicator::Sync(_) => self.stay_awake(context),
                _ => self.on_use(context),
            }
            if !self.group.is_primary() {
                self.standby.on_use(context.now());
            }
        }
        match message {
            // A gateway hears of a new copy a moment before it is made.
            ToReplicator::Sync(ticket) => self.reads.add(ticket),
            _ if !self.is_held() || self.has_abandoned() => {}
            ToReplicator::Propose(_) | ToReplicator::Failover if self.is_split(context) => {}
            ToReplicator::Propose(inputs) => self.intake.add(inputs, Vec::new()),
            ToReplicator::Trace(gateway, at) => self.intake.in_flight.trace(gateway, at),
            ToReplicator::Outside(mail) => self.on_mail(context.config().node, mail, context),
            ToReplicator::Use => self.matches.on_request(),
            ToReplicator::Awaited(wait) => self.matches.on_waiting_player(wait, context),
            ToReplicator::Slow => self.spread.on_slow_gateway(),
            ToReplicator::StandingWait(wait) => {
                let primary = self.group.primary();
                (self.system_inputs).on_standing_wait(wait, primary, &mut self.intake, context);
                // It only slows what comes later.
                return false;
            }
            ToReplicator::Failover => self.group.transfer(None, context),
            ToReplicator::Executed(progress) => {
                if !self.on_executed(progress, context) {
                    return false;
                }
            }
            ToReplicator::Faulted(generation, fault) if self.delivery.is_current(generation) => {
                self.state_manager
                    .on_fault(*fault, &mut self.delivery, context);
            }
            ToReplicator::Corrupted(state, problem) if self.delivery.is_current(state) => {
                self.state_manager
                    .on_corrupted(&problem, &mut self.delivery, context);
            }
            ToReplicator::Faulted(..)
            | ToReplicator::Corrupted(..)
            | ToReplicator::Listed(_)
            | ToReplicator::Loss(..)
            | ToReplicator::AwaitStart(_)
            | ToReplicator::End { .. }
            | ToReplicator::AwaitArchive(_)
            | ToReplicator::Deleting
            | ToReplicator::Survey(_)
            | ToReplicator::AcceptClock(..)
            | ToReplicator::Init { .. } => {}
            ToReplicator::Wake => self.courier.on_wake(),
        }
        self.turns.want_inputs_moved(context.now());
        true
    }

    /// Our own code panicked over this world's state, so the state is not to be trusted.
    pub(crate) fn on_panic(
        &mut self,
        reason: String,
        place: Option<Place>,
        context: &mut Context<'_>,
    ) {
        self.wake(context);
        start_executor(context);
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
        self.state_manager
            .on_fault(fault, &mut self.delivery, context);
    }

    /// Whether it has stopped for a second history. If only its own world has one, that can still be deleted.
    fn is_split(&self, context: &Context<'_>) -> bool {
        context.host.has_rival || self.group.has_rival() && self.is_held() && !self.has_abandoned()
    }

    pub(crate) fn advance(&mut self, context: &mut Context<'_>) {
        if context.world == WorldId::DIRECTORY {
            context.send_directory_batches();
        }
        self.review_start(context);
        if self.is_split(context) {
            // Without the directory's state, it could not even name its worlds.
            if self.is_held() && !self.has_abandoned() {
                self.wake(context);
                self.fence.review(&self.group);
                self.keep_state(context);
            }
            self.review_rebuild(context);
            return self.review_service(context);
        }
        // A leaver that has won a forced election must first hand its log to the voters, and any must
        // hand it to the archive.
        if self.group.is_forced() && self.group.is_primary() || self.archiver.is_on_duty() {
            self.lifecycle.linger(context);
        }
        let transition = match self.may_let_go(context) && !self.awaits_its_turn(context) {
            true => self.lifecycle.advance(&self.group, self.nonce, context),
            false => None,
        };
        match transition {
            Some(Transition::Create) => self.create(context),
            Some(Transition::CutBack) => self.start_before_holes(context),
            Some(Transition::Drop) => self.vacate(context),
            None => {}
        }
        let has_part = self.is_held() && !self.has_abandoned();
        if has_part {
            self.doze(context);
        }
        let is_awake = has_part && !self.sleep.is_asleep();
        if is_awake {
            self.take_part(context);
        }
        if has_part {
            self.keep_hold(context);
        }
        self.review_service(context);
        if is_awake {
            self.review_sleep(context);
        }
        self.keep_matches(context);
        self.offer_services(context);
        self.review_audience(context);
        self.review_rebuild(context);
        self.hurry_absent_copies(context);
    }

    fn review_service(&mut self, context: &mut Context<'_>) {
        let parts = Parts {
            group: &self.group,
            state_manager: &self.state_manager,
            delivery: &self.delivery,
            apply_lag: &self.apply_lag,
            fence: &self.fence,
            lifecycle: &self.lifecycle,
            archiver: &self.archiver,
            sleep: &self.sleep,
            is_being_rebuilt: self.rebuild.is_under_way(),
        };
        self.service.review(parts, &mut self.reads, context);
        let memory = self.memory_use();
        self.service.meter(context).on_memory(memory);
        (self.spread).review(
            self.service.is_serving() && !self.moves.is_departing(context.config().node),
            self.group.primary(),
            &self.delivery,
            context,
        );
    }

    fn take_part(&mut self, context: &mut Context<'_>) {
        self.keep_a_primary(context);
        self.move_inputs(context);
        self.lead_moves(context);
        self.keep_pace(context);
        self.put_back_entries(context);
        self.fence.review(&self.group);
        self.fetch_entries(context);
        self.keep_state(context);

        let held_by_learners = self.group.held_by_learners(context);
        let held_by_all = self.delivery.progress().checks.held_by_all;
        let held_by_all = held_by_all.min(held_by_learners);
        let dispensable = self.state_manager.dispensable(
            self.group.log(),
            held_by_all,
            held_by_learners,
            &self.delivery,
            context,
        );
        let dispensable = match self.sleep.is_drowsy() {
            true => dispensable.max(self.state_manager.dispensable_for_sleep(held_by_all)),
            false => dispensable,
        };
        self.sleep.dispensable = dispensable;
        self.archive_and_trim(dispensable, context);
        self.finish(context);
        self.expire_matches(context);
        if context.world == WorldId::DIRECTORY {
            let early = self.early_agreement.get_or_insert_default();
            early.review(self.group.log(), self.delivery.progress(), context);
        }
    }

    fn expire_matches(&mut self, context: &mut Context<'_>) {
        if context.world != WorldId::DIRECTORY || !self.group.is_primary() || !self.is_serving() {
            return self.match_expiry = None;
        }
        let archive = self.archiver.vouched().map(|it| it.0);
        (self.match_expiry.get_or_insert_default()).advance(archive, self.group.commit(), context);
    }

    fn archive_and_trim(&mut self, dispensable: LogIndex, context: &mut Context<'_>) {
        let archived = self.archive(dispensable, context);
        self.trim(archived, context);
        if archived < dispensable && context.host.disk.is_full() {
            self.trim_disk(dispensable, context);
        }
    }

    /// Loads a state if it has none, and runs what is committed.
    fn keep_state(&mut self, context: &mut Context<'_>) {
        let sources = Sources::of(&self.group, self.last_primary);
        // A fence keeps a stopped copy from taking a state, and not from lending one.
        if self.due_snapshot.is_some()
            || self.fence.bars_snapshots() && self.state_manager.stopped_at().is_some()
        {
            self.state_manager.lend(sources, &self.delivery, context);
        } else {
            self.due_snapshot = (self.state_manager).advance(sources, &mut self.delivery, context);
        }
        if let Some(snapshot) = self.due_snapshot {
            if !self.may_skip_to(snapshot, context) {
                return;
            }
            self.due_snapshot = None;
            self.fence.on_snapshot(snapshot.index);
            let old =
                (self.group).install_snapshot(snapshot.into(), snapshot.configuration, context);
            if let Some(old) = old {
                context.discard(old);
            }
            context.again();
        }
        self.execute(context);
    }

    /// Once a peer has filled a hole, what lies before it is here already. A piece goes back with each flush.
    fn put_back_entries(&mut self, context: &mut Context<'_>) {
        let log = self.group.log();
        if self.state_manager.is_fetching_entries()
            && context.shard.writes.unflushed_bytes() < MAX_UNFLUSHED_BYTES
            && let Some((after, entries)) =
                log.ending_at(log.base(), context.tuning().message_bytes)
            && let Some(write) = self.group.prepend(after, entries, context)
        {
            reached("node: entries from before a hole are put back");
            self.state_manager
                .on_fetched_entries(None, after, write, context);
        }
    }

    /// Asks peers, and then the archive, for what a copy that has lost its snapshot needs.
    fn fetch_entries(&mut self, context: &mut Context<'_>) {
        let is_peer_behind = self.group.has_trimmed_past_a_copy(context);
        if is_peer_behind {
            self.state_manager
                .fetch_entries_for_peers(self.group.log().base(), context);
        }
        let (archive, sources) = (self.archiver.vouched(), Sources::of(&self.group, None));
        let delivery = &mut self.delivery;
        if let Some((after, entries)) =
            self.state_manager
                .borrow(archive, is_peer_behind, sources, delivery, context)
            && let Some(write) = self.group.prepend(after, entries, context)
        {
            self.state_manager
                .on_fetched_entries(None, after, write, context);
        }
    }

    /// Frees the room of entries that only the archive needs. It is sent them from memory.
    fn trim_disk(&mut self, through: LogIndex, context: &mut Context<'_>) {
        if self.group.trim_disk(through, context) {
            reached("node: entries wait for the archive in memory alone");
            let news = ArchiveNews::OnlyInMemory(self.group.log().stored_base());
            let world = context.world;
            context.report(Report::Archive { world, news });
        }
    }

    /// For the copy of the directory.
    pub(crate) fn read_for_node(&mut self, context: &mut Context<'_>) {
        self.reads.add_for_node(context.now());
    }

    pub(crate) fn save_commit(&mut self, context: &mut Context<'_>) {
        self.group.save_commit(context);
    }

    /// Only a primary that has stopped logs a fence, so a late request cannot halt a world that has been
    /// cured. Returns whether the world is fenced, as yet.
    pub(crate) fn set_fence(&mut self, is_up: bool) -> bool {
        let check = match (is_up, self.fence.holds(&self.group)) {
            (true, false) if self.state_manager.stopped_at().is_some() => Some(Check::Fence),
            (false, true) => Some(Check::Unfence),
            _ => None,
        };
        if let Some(check) = check {
            self.group.propose(check.into_entry());
        }
        self.fence.is_up()
    }

    /// Returns how much of what is otherwise dispensable the archive has no more need of.
    fn archive(&mut self, dispensable: LogIndex, context: &mut Context<'_>) -> LogIndex {
        if !self.may_archive(context) {
            return LogIndex(0);
        }
        let last = self.last_entry(context);
        let is_awaited =
            last.is_some() || self.finisher.is_asked() || self.is_archive_awaited(context);
        let holdings = Holdings {
            last,
            held: self.held_through(context),
            is_urgent: self.group.is_primary() && is_awaited,
            log: self.group.log(),
            commit: self.group.commit(),
            shown: self.service.is_serving().then(|| self.delivery.progress()),
            proven: self.state_manager.proven(),
            epoch: self.group.epoch(),
            is_primary: self.group.is_primary(),
            dispensable,
        };
        let dispensable = self.archiver.advance(&holdings, context);
        if let Some(record) = self.archiver.debt_record(self.group.epoch(), context) {
            // After a restart, no primary may tell it again how much is committed.
            self.group.save_commit(context);
            context.write(record);
        }
        self.state_manager.hold(self.archiver.upload(), context);
        if let Some((index, error)) = self.archiver.take_damage() {
            self.state_manager.on_damaged(index, &error, context);
        }
        dispensable
    }

    fn execute(&mut self, context: &mut Context<'_>) {
        let is_serving = self.is_serving();
        let may_wait = self
            .standby
            .review(&mut self.group, &self.delivery, is_serving, context);
        let commit = self.fence.limit(self.group.commit());
        let through =
            (self.poison).advance(commit, &mut self.state_manager, &mut self.delivery, context);
        if !may_wait {
            let through = self.state_manager.limit(through);
            let through = self.give_way_to_players(through, is_serving, context);
            self.delivery.deliver(self.group.log(), through, context);
        }

        // A request that has been brought up to date is served even by a copy that turns others away.
        if !self.delivery.progress().checks.is_disputed {
            self.reads.release(&self.delivery, context);
        }
    }

    fn keep_a_primary(&mut self, context: &mut Context<'_>) {
        let is_straggling = self.apply_lag.is_straggling(&self.delivery, context);
        if context.world == WorldId::DIRECTORY {
            let since = self.delivery.behind_since().filter(|_| is_straggling);
            // A reload forgets what the executor had left undone, and cures nothing until the executor answers.
            let is_unproven = !self.delivery.has_answered() && !planted("reload-cures-a-hang");
            let since = context
                .directory_stuck_since()
                .filter(|_| is_unproven)
                .or(since);
            context.request(HostRequest::Directory(DirectoryNews::StuckSince(since)));
        }
        // A primary that stutters gives way only to a voter that does not, or the lead would go round and round.
        let only_stutters = self.group.is_primary()
            && context.host.is_able_to_lead()
            && !context.host.is_willing_to_lead();
        // A copy without a state still logs and votes, since the others may need it to.
        let is_willing = (context.host.is_willing_to_lead() || only_stutters)
            && (self.delivery.is_running() || self.sleep.is_resting())
            && (self.start.is_over() || self.sleep.is_resting() || self.group.is_primary())
            && !is_straggling
            && !self.would_hold_up_messages(context)
            // Another voter's calendar has settled, so it can log what this copy could not.
            && !(context.awaits_clocks() && context.calendars().is_alone);
        // A dispute needs the third voter's word, which only a primary that reaches it can log.
        let is_deaf = context
            .other_voters()
            .any(|it| !context.host.peers.is_up(it));
        let is_in_the_way = is_deaf && self.delivery.progress().checks.is_disputed;
        (self.group).keep_a_primary(is_willing && !is_in_the_way, context);
        if only_stutters && self.group.is_primary() {
            let is_steady = |&it: &NodeId| context.host.peers.is_steady(it);
            let steady = Vec::from_iter(context.other_voters().filter(is_steady));
            if let Some(place) = (context.world.0 as usize).checked_rem(steady.len()) {
                reached("node: a primary that stutters gives way");
                self.group.transfer(Some(steady[place]), context);
            }
        }
        self.begin_era(context);
    }

    /// Logs or forwards the inputs that are waiting, and has the group do what follows.
    fn replicate(&mut self, context: &mut Context<'_>) {
        let (is_stateless, holds_inputs) = (self.is_stateless(), self.holds_inputs());
        let is_loading = self.state_manager.is_loading();
        let group = &mut self.group;

        let is_behind =
            is_thread_behind(&self.delivery, context.now()) || self.apply_lag.is_outrun(context);
        let has_laggard = self.apply_lag.has_laggard(context.now());
        (self.system_inputs).set_behind(is_behind, has_laggard, context.now());
        self.intake.set_has_laggard(has_laggard);
        (self.state_manager.retraction).review(group.last_index(), &self.delivery, context);
        if self.fence.has_ended() {
            self.intake.clear();
        } else if !is_stateless
            && !holds_inputs
            && (self.beginner).advance(group, &self.delivery, is_loading, context)
        {
            self.courier.advance(
                (group, &self.delivery),
                is_behind,
                &mut self.intake,
                context,
            );
            let takes_calls = self.service.takes_calls();
            (self.system_inputs).age_receipts(takes_calls, group, &self.delivery, context);
            (self.system_inputs).propose(group, &self.delivery, &mut self.intake, context);
            if group.primary().is_some()
                && let Some(doubt) = (self.state_manager.retraction).advance(
                    self.service.is_serving(),
                    group.epoch(),
                    context,
                )
            {
                self.intake.add(vec![doubt.into()], Vec::new());
            }
            self.intake.submit(group, &self.delivery, context);
            self.log_template(context);
        }
        let group = &mut self.group;
        self.removed_copies.forget_the_departed(group, context);
        if self.service.is_serving() {
            self.removed_copies.lead(group, &self.delivery, context);
        }
        self.reads.ask(group, context);
        group.advance(context);
        context.configuration = *group.configuration();
        self.reads.on_answers(group, context);
    }

    fn lead_moves(&mut self, context: &mut Context<'_>) {
        if self.moves.lead(&mut self.group, &self.delivery, context) {
            self.group.advance(context);
            context.configuration = *self.group.configuration();
        }
    }

    /// Such a copy skips to no snapshot, which would take the place of the entries that it owes.
    fn stays_only_for_the_archive(&self, context: &Context<'_>) -> bool {
        self.archiver.is_on_duty()
            && !context.votes()
            && !(context.host.directory).is_here(context.world, context.config())
    }

    fn keep_pace(&mut self, context: &mut Context<'_>) {
        self.apply_lag.review(&self.delivery, context);
        let commit = self.group.commit();
        let is_replica = self.group.primary().is_some() && !self.group.is_primary();
        if is_replica
            && !self.stays_only_for_the_archive(context)
            && self.apply_lag.is_losing(&self.delivery, commit, context)
        {
            reached("node: a slow replica skips to a snapshot");
            self.state_manager
                .on_behind(commit, &mut self.delivery, context);
            self.skips = self.skips.saturating_add(1);
        }
    }

    pub(crate) fn recent_entry_mut(&mut self, back: usize) -> Option<&mut Entry> {
        self.group.recent_entry_mut(back)
    }

    pub(crate) fn awaits_flush(&self) -> bool {
        match self.is_held() {
            true => self.group.awaits_flush() || self.state_manager.awaits_flush(),
            false => !self.is_vacant(),
        }
    }
}

fn start_executor(context: &mut Context<'_>) {
    let process = context.host.process.clone();
    context
        .effects
        .push(Effect::StartExecutor(context.world, process));
}
