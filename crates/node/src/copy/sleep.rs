//! An idle copy lets go of its state, and loads it again when it is needed.
//!
//! Each copy decides for itself, and only its state sleeps. It goes on logging, voting and leading, lends its snapshot
//! and scrubs it, and finishes archiving if it had to make way. So sleep is no part of the argument for replication's safety, and a sleeping world seats a new life
//! or elects a primary without loading a row. Waking is the same load that follows a restart.
//!
//! A client wakes the copy that it reaches, and the primary if it has an input. Whatever that logs wakes the others.

use std::time::Duration;

use reprise_actor::{Effect, Mail, Progress};
use reprise_replication::Log;
use reprise_types::input::{Batch, Check};
use reprise_types::limits::LEAST_CAP_BYTES;
use reprise_types::membership::EntryId;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId, Position, Revision, Timestamp, WorldId};
use reprise_wal::{Asleep, Entry, RecordBody};

use super::WorldCopy;
use crate::backup::has_no_input;
use crate::commit::cap::{free_bytes_to_lift, least_of_voters};
use crate::commit::revisions::Reviser;
use crate::copy::moves::lost_partner;
use crate::host::context::Context;
use crate::host::load_queue::{LoadLimits, Unloaded};
use crate::host::requests::HostRequest;
use crate::limits::{LONGEST_SLEEP, MAX_WAKING_MAIL, UPKEEP_WAKE_GAP, WAKING_BYTES_PER_S};
use crate::state::Sources;
use crate::state::snapshot_check::SnapshotCheck;

#[derive(Default)]
pub(crate) struct Sleep {
    phase: Phase,
    /// When a client was last here, or the world last did more than age its receipts. It is `None` if neither has happened in this process.
    used_at: Option<Moment>,
    /// The world's position when the copy last served.
    position: Option<Position>,
    /// The log's last entry at that time, and since when it had been the last.
    quiet: (LogIndex, Moment),
    /// From when no one will have used its state for a while, if nothing happens. It may then be asked to make room.
    unused_from: Option<Moment>,
    /// The rows that it had when it last fell asleep.
    bytes: u64,
    /// Whether the shell has let go of its executor and view actors, with their queues.
    has_no_actors: bool,
    /// Whether the world had secrets when the copy last fell asleep. A new primary may have to seal them again.
    has_secrets: bool,
    /// Whether it is to take a turn to wake, as all of the node's copies may be.
    wants_upkeep: bool,
    /// What other worlds have sent while it wakes, and from which nodes.
    mail: Vec<(NodeId, Mail)>,
    /// If it started asleep, until it wakes or passes.
    check: Option<Box<SnapshotCheck>>,
    /// Whether it has shown, without waking, that it has a sound snapshot and a current log.
    has_passed_check: bool,
    /// The last entry that only the archive might need, when the copy was last awake.
    pub(super) dispensable: LogIndex,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Awake,
    /// It is idle, and is saving what it needs in order to sleep.
    Drowsy,
    Asleep(Summary),
    /// It has yet to run the log up to this entry and catch up. Clients wait for that until this moment.
    Waking(LogIndex, Moment),
}

/// What a sleeping copy remembers of its state.
#[derive(Clone, Copy)]
struct Summary {
    /// No entry up to this one needs to be run now.
    through: EntryId,
    since: Moment,
    next_timer: Option<Timestamp>,
    /// The directory's revision when the copy last had a chance to follow it.
    revision: Revision,
    /// The world's own revision, if it could not follow.
    held_revision: Option<Revision>,
    /// If the world is capped, the room at which that can end.
    free_bytes_to_lift: Option<u64>,
    /// When it wakes even if nothing has happened, for whatever upkeep has become due.
    until: Moment,
    /// What it will log once the archive is done with it. Until then it goes on archiving, and a restart wakes it.
    unlogged: Option<Asleep>,
}

impl Summary {
    /// There is one only if the log shows that nothing has changed the world since the record was written.
    fn recovered(record: Asleep, log: &Log, now: Moment) -> Option<Self> {
        let is_current = log.earlier().is_empty()
            && log.contains(record.through)
            && (log.between(record.through.index, log.last().index, usize::MAX)).all(has_no_input);
        is_current.then(|| Self {
            through: log.last(),
            since: now,
            next_timer: record.next_timer,
            revision: Revision::NEWEST,
            held_revision: None,
            free_bytes_to_lift: None,
            until: now,
            unlogged: None,
        })
    }

    /// Has a primary wake once it can raise the revision or lift the cap. Neither gives it a turn, so it polls.
    fn await_upkeep(&mut self, context: &mut Context<'_>) {
        let can_rise = (self.held_revision)
            .is_some_and(|it| Reviser::default().advance(it, context).is_some());
        let has_room = (self.free_bytes_to_lift)
            .is_some_and(|needed| least_of_voters(context, |it| it.free_bytes) >= Some(needed));
        if can_rise || has_room {
            (self.held_revision, self.free_bytes_to_lift) = (None, None);
            self.until = self.until.min(next_turn_to_wake(context));
        } else if self.free_bytes_to_lift.is_some() {
            context.wake_after(context.tuning().node_lost);
        }
    }
}

impl Sleep {
    pub(crate) fn is_asleep(&self) -> bool {
        matches!(self.phase, Phase::Asleep(_))
    }

    /// Whether it is asleep or waking. It takes clients all the same, and they wait.
    pub(crate) fn is_resting(&self) -> bool {
        matches!(self.phase, Phase::Asleep(_) | Phase::Waking(..))
    }

    /// Whether it is asleep, or is preparing for that and has had no client since.
    pub(super) fn is_idle(&self) -> bool {
        self.is_asleep() || self.is_drowsy() && self.unused_from.is_some()
    }

    /// That a copy has been moved or made again is no use of its world, so it may sleep as soon as it has caught up.
    pub(super) fn forget_use(&mut self) {
        self.used_at = None;
    }

    pub(super) fn want_upkeep(&mut self) {
        self.wants_upkeep = self.is_asleep();
    }

    /// Whether it started asleep, and has yet to show that it can load its state.
    pub(super) fn is_unchecked(&self) -> bool {
        self.is_resting() && self.position.is_none() && !self.has_passed_check
    }

    pub(super) fn is_drowsy(&self) -> bool {
        matches!(self.phase, Phase::Drowsy)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    fn set_bytes(&mut self, bytes: u64, context: &mut Context<'_>) {
        let sleepers = &mut context.shard.common().sleepers;
        sleepers.remove(&(self.bytes, context.world));
        // Smaller ones fit in the room that a cap leaves.
        sleepers.extend((bytes > LEAST_CAP_BYTES).then_some((bytes, context.world)));
        self.bytes = bytes;
    }

    pub(super) fn unused_from(&self) -> Option<Moment> {
        self.unused_from
    }
}

impl WorldCopy {
    /// A node may hold many more worlds than it could load at once. So a copy that has logged no input since it last
    /// fell asleep starts asleep. The copies then take turns to wake for their upkeep.
    pub(super) fn sleep_from_the_start(
        &mut self,
        record: Option<Asleep>,
        context: &mut Context<'_>,
    ) {
        let record = record.filter(|_| idle_time(context).is_some());
        let summary = record.and_then(|it| Summary::recovered(it, self.group.log(), context.now()));
        let Some((record, summary)) = record.zip(summary) else {
            if self.group.last_index() > LogIndex(0) {
                self.audience.presume();
            }
            return self.sleep.used_at = Some(context.now());
        };
        reached("node: a copy starts asleep");
        self.sleep.set_bytes(record.bytes, context);
        self.sleep.check = Some(Box::default());
        self.sleep.phase = Phase::Asleep(Summary {
            until: next_turn_to_wake(context),
            ..summary
        });
    }

    /// A client has sent the world something.
    pub(super) fn on_use(&mut self, context: &mut Context<'_>) {
        self.matches.on_use();
        self.stay_awake(context);
    }

    /// Wakes the copy if need be, and starts its idle time again.
    pub(super) fn stay_awake(&mut self, context: &mut Context<'_>) {
        (self.sleep.used_at, self.sleep.unused_from) = (Some(context.now()), None);
        let is_new = !self.delivery.progress().is_published && !self.rebuild.is_under_way();
        if self.sleep.is_resting() || !is_new {
            self.audience.on_use();
        }
        self.wake(context);
    }

    /// Only the state can tell whether a sender is accepted, so mail waits for it.
    pub(super) fn wake_for_mail(&mut self, from: NodeId, mail: Mail, context: &mut Context<'_>) {
        self.audience.on_use();
        self.wake(context);
        if self.sleep.mail.len() < MAX_WAKING_MAIL {
            self.sleep.mail.push((from, mail));
        }
    }

    /// Begins to load the state, if the copy is asleep.
    pub(super) fn wake(&mut self, context: &mut Context<'_>) {
        if let Phase::Asleep(Summary { through, .. }) = self.sleep.phase {
            reached("node: a copy wakes");
            self.sleep.check = None;
            *context.slept_bytes() = self.sleep.bytes;
            context.request(HostRequest::Unloaded(Unloaded::Idle));
            if std::mem::take(&mut self.sleep.has_no_actors) {
                super::start_executor(context);
            }
            let until = context.now() + load_time(self.sleep.bytes, context) * 2;
            self.sleep.phase = Phase::Waking(through.index.min(self.group.commit()), until);
            self.sleep.quiet.1 = context.now();
            context.again();
        }
    }

    /// The rows that it would load, if it is asleep.
    pub(crate) fn sleeping_bytes(&self) -> Option<u64> {
        self.sleep.is_asleep().then_some(self.sleep.bytes)
    }

    /// Whether it is asleep and would serve. Nothing about it then changes until it is given a turn.
    pub(crate) fn sleeps_soundly(&self) -> bool {
        self.sleep.is_asleep() && self.service.takes_clients()
    }

    /// The world's position, if this copy is asleep and has been awake.
    pub(crate) fn asleep_at(&self) -> Option<Position> {
        self.sleep.position.filter(|_| self.sleep.is_asleep())
    }

    /// Whether sleep has left it without a state by which to order inputs. They wait in the intake meanwhile.
    pub(super) fn is_stateless(&self) -> bool {
        match self.sleep.phase {
            Phase::Asleep(_) => true,
            Phase::Waking(through, _) => self.delivery.progress().index < through,
            Phase::Awake | Phase::Drowsy => false,
        }
    }

    /// The turn of a copy that is asleep.
    pub(super) fn doze(&mut self, context: &mut Context<'_>) {
        let Phase::Asleep(mut summary) = self.sleep.phase else {
            return;
        };
        self.keep_a_primary(context);
        self.replicate(context);
        self.lead_moves(context);
        self.state_manager.keep_snapshots(&self.delivery, context);

        // By then they have finished whatever they had been given.
        if !self.sleep.has_no_actors
            && context.has_come(summary.since + context.tuning().peer_timeout)
        {
            self.sleep.has_no_actors = true;
            context.effects.push(Effect::ForgetWorld(context.world));
        }
        self.group.free_buffers();

        let revision = context.host.directory.revision();
        if std::mem::take(&mut self.sleep.wants_upkeep) || summary.revision < revision {
            summary.revision = summary.revision.max(revision);
            summary.until = summary.until.min(next_turn_to_wake(context));
        }
        if self.group.is_primary() {
            summary.await_upkeep(context);
        }
        let log = self.group.log();
        let has_entries = !log.contains(summary.through)
            || log
                .between(summary.through.index, log.last().index, usize::MAX)
                .any(must_be_run);
        let has_inputs = has_entries
            && log.contains(summary.through)
            && !(log.between(summary.through.index, log.last().index, usize::MAX))
                .all(has_no_input);
        if !has_entries && self.group.commit() > summary.through.index {
            summary.through = log.at(self.group.commit()).unwrap_or(summary.through);
        }
        let (loads, limits) = (
            &context.host.fullness.loads,
            LoadLimits::of(context.config()),
        );
        if context.now() >= summary.until && !loads.has_spare_room(self.sleep.bytes, limits) {
            reached("node: a copy's upkeep waits for memory");
            summary.until = next_turn_to_wake(context) + context.tuning().node_lost;
        }
        self.sleep.phase = Phase::Asleep(summary);

        let lead = load_time(self.sleep.bytes, context);
        let has_timer = summary
            .next_timer
            .is_some_and(|due| is_within(lead, due, context));
        let is_upkeep_due = context.has_come(summary.until);
        if is_upkeep_due {
            self.archiver.doubt();
        }
        let has_new_facts = summary.unlogged.is_none() && self.archiver.has_new_facts();
        if has_inputs || has_timer {
            self.audience.on_use();
        }
        if has_entries || has_timer || is_upkeep_due || has_new_facts || self.needs_state(context) {
            self.wake(context);
        } else {
            self.check_asleep(summary.through.index, context);
            self.finish_archiving(context);
        }
    }

    /// Lets the node be ready before this copy's turn to wake. No entry up to `through` needs to be run.
    fn check_asleep(&mut self, through: LogIndex, context: &mut Context<'_>) {
        if let Some(check) = &mut self.sleep.check
            && check.advance(Sources::of(&self.group, None), context)
            && (self.reads.confirmed_commit(context)).is_some_and(|it| it <= through)
        {
            reached("node: a copy is checked without waking");
            (self.sleep.check, self.sleep.has_passed_check) = (None, true);
        }
    }

    /// The archive needs only the log and the snapshots, so a copy that has made way for another can serve it asleep.
    fn finish_archiving(&mut self, context: &mut Context<'_>) {
        if !matches!(self.sleep.phase, Phase::Asleep(it) if it.unlogged.is_some()) {
            return;
        }
        self.archive_and_trim(self.sleep.dispensable, context);
        if self.is_archive_at_rest()
            && self.group.log().base().index >= self.sleep.dispensable
            && let Phase::Asleep(summary) = &mut self.sleep.phase
            && let Some(record) = summary.unlogged.take()
        {
            context.write(RecordBody::Asleep(record));
        }
    }

    fn is_archive_at_rest(&self) -> bool {
        let snapshot = self.state_manager.proven();
        !self.archiver.has_new_facts()
            && self
                .archiver
                .is_at_rest(snapshot.filter(|_| self.group.is_primary()))
    }

    /// Whether the copy's upkeep calls for its state, however idle the world is.
    fn needs_state(&self, context: &Context<'_>) -> bool {
        self.lifecycle.explain().is_some()
            || self.service.is_incomplete()
            || self.group.is_forced()
            || lost_partner(self.configuration(), &context.host.peers).is_some()
            || self.group.is_primary() && self.removed_copies.has_uncleared()
            || self.sleep.has_secrets && self.courier.is_unprepared(&self.group)
            || self.state_manager.has_damage()
    }

    /// Ends the turn of a copy that is not asleep.
    pub(super) fn review_sleep(&mut self, context: &mut Context<'_>) {
        self.sleep.unused_from = None;
        if let Phase::Waking(_, until) = self.sleep.phase {
            let has_failed = !self.delivery.is_running() && !self.state_manager.is_loading();
            let can_be_read = self.service.serves_local_reads()
                && self.delivery.is_running()
                && !self.is_stateless();
            if !self.is_serving() && !can_be_read && !has_failed && !context.has_come(until) {
                return;
            }
            context.again();
        }
        let was_drowsy = self.sleep.is_drowsy();
        self.sleep.phase = Phase::Awake;
        for (from, mail) in std::mem::take(&mut self.sleep.mail) {
            self.sleep.used_at = Some(context.now());
            self.on_mail(from, mail, context);
            context.again();
        }
        self.sleep.unused_from = self.review_use(context);
        self.make_room(context);
        if !self.is_serving() || !self.is_idle(context) {
            return;
        }

        self.sleep.phase = Phase::Drowsy;
        if !was_drowsy {
            // The next turn trims the log, or begins the snapshot.
            context.again();
        }
        // Play never waits for the archive, and so neither does memory that another world needs.
        let is_hurried = context.host.fullness.loads.first().is_some()
            && self.archiver.is_on_duty()
            && !planted("sleep-waits-for-the-archive");
        let base = self.group.log().base().index;
        let trimmed = match is_hurried {
            true => base.max(self.sleep.dispensable),
            false => base,
        };
        let progress = self.delivery.progress();
        if self
            .state_manager
            .prepare_to_sleep(trimmed, progress, context)
        {
            let is_done = self.is_archive_at_rest() && trimmed == base;
            if is_done || is_hurried {
                self.fall_asleep(is_done, context);
            }
        }
    }

    /// From when the state counts as unused, unless the world has players, an upgrade or a timer that is near.
    fn review_use(&mut self, context: &mut Context<'_>) -> Option<Moment> {
        let idle_time = idle_time(context).filter(|_| self.delivery.is_running())?;
        let is_serving = self.is_serving();
        let (progress, sleep, now) = (self.delivery.progress(), &mut self.sleep, context.now());
        let has_moved = is_serving
            && sleep
                .position
                .replace(progress.position)
                .is_some_and(|it| it < progress.last_use);
        if has_moved || !progress.processes.is_empty() {
            sleep.used_at = Some(now);
        }
        let last = self.group.last_index();
        if sleep.quiet.0 != last {
            sleep.quiet = (last, now);
        }
        let from = sleep
            .used_at
            .map_or(sleep.quiet.1, |it| it.max(sleep.quiet.1))
            + idle_time.min(context.tuning().node_lost);
        let near = idle_time + load_time(progress.bytes, context);
        let is_unused = progress.processes.is_empty()
            && progress.index >= self.group.commit()
            && !next_timer(progress).is_some_and(|due| is_within(near, due, context))
            && progress.upgrade.is_none();
        is_unused.then_some(from)
    }

    fn is_idle(&mut self, context: &mut Context<'_>) -> bool {
        let Some((idle_time, unused_from)) = idle_time(context).zip(self.sleep.unused_from) else {
            return false;
        };
        // One that was woken only for upkeep waits just for that to end, as does one whose memory is wanted.
        let used_at =
            (self.sleep.used_at).filter(|_| context.host.fullness.loads.first().is_none());
        if !context.has_come(used_at.map_or(unused_from, |it| unused_from.max(it + idle_time))) {
            return false;
        }

        let (progress, last) = (self.delivery.progress(), self.group.last_index());
        let checks = &progress.checks;
        progress.index == last
            && checks.agreed == Some(progress.position)
            && checks.owed.is_none()
            && !checks.is_invalidation_owed
            && !self.has_work_pending()
            && !self.needs_state(context)
            && !self.finisher.is_asked()
            && self.reads.is_empty()
            && !self.intake.has_inputs()
    }

    fn fall_asleep(&mut self, is_archived: bool, context: &mut Context<'_>) {
        // It is otherwise written only with the next entry. Without it, the log could not vouch for the snapshot.
        self.group.save_commit(context);
        reached("node: a copy falls asleep");
        let progress = self.delivery.progress();
        let bytes = progress.bytes + progress.unweighed_bytes;
        self.sleep.set_bytes(bytes, context);
        self.sleep.has_secrets = progress.outside.secret_names().next().is_some();
        let record = Asleep {
            through: self.group.log().last(),
            next_timer: next_timer(progress),
            bytes,
        };
        match is_archived {
            true => _ = context.write(RecordBody::Asleep(record)),
            false => reached("node: a copy sleeps before the archive is done with it"),
        }
        self.sleep.phase = Phase::Asleep(Summary {
            through: record.through,
            since: context.now(),
            next_timer: record.next_timer,
            revision: progress.revision.max(context.host.directory.revision()),
            held_revision: Some(progress.revision)
                .filter(|&it| it < context.host.directory.revision()),
            free_bytes_to_lift: free_bytes_to_lift(progress),
            until: context.now() + context.jitter(LONGEST_SLEEP),
            unlogged: (!is_archived).then_some(record),
        });
        self.state_manager.unload(&mut self.delivery, context);
        self.group.set_quiet(false);
        self.reads.doubt();
        (self.intake, self.system_inputs, self.apply_lag, self.scale) = Default::default();
        self.audience = Default::default();
        self.review_service(context);
        context.again();
    }
}

/// How long the world must be idle before it sleeps, if it ever does.
fn idle_time(context: &Context<'_>) -> Option<Duration> {
    context
        .tuning()
        .sleep_after
        .filter(|_| context.world != WorldId::DIRECTORY)
}

/// More than it should take to wake with so many rows.
fn load_time(bytes: u64, context: &Context<'_>) -> Duration {
    context.tuning().node_lost / 2
        + Duration::from_secs_f64(bytes as f64 / WAKING_BYTES_PER_S as f64)
}

fn next_timer(progress: &Progress) -> Option<Timestamp> {
    progress
        .next_timer
        .into_iter()
        .chain(progress.next_background)
        .min()
}

/// Whether the world's time may reach `due` within `span`. A calendar can step, so the copy looks again now and then.
fn is_within(span: Duration, due: Timestamp, context: &mut Context<'_>) -> bool {
    let now = context.now();
    let time = context
        .calendars()
        .median
        .max(context.world_clock().unsteered(now));
    let wait = due.since(time + span).min(context.tuning().request_timeout);
    context.has_come(now + wait)
}

/// When a copy may wake for upkeep that all of the node's copies may have at once.
fn next_turn_to_wake(context: &mut Context<'_>) -> Moment {
    let mut common = context.shard.common();
    let turn = common.next_wake_at.max(context.clocks.steady);
    common.next_wake_at = turn + UPKEEP_WAKE_GAP;
    turn
}

/// A new epoch, a change of voters and another copy's hashes can all wait until the copy wakes.
fn must_be_run(entry: &Entry) -> bool {
    let can_wait = |it: &Check| matches!(it, Check::Configuration(_) | Check::Attest(_));
    let is_inert = |it: Batch| it.inputs.is_empty() && it.checks.iter().all(can_wait);
    !entry.data.is_empty() && !Batch::from_entry(&entry.data).is_ok_and(is_inert)
}

#[cfg(test)]
mod tests {
    use reprise_replication::{Group, Settings};
    use reprise_types::input::Input;
    use reprise_types::membership::VoterId;
    use reprise_types::{Epoch, wire};
    use reprise_wal::WorldLog;

    use super::*;

    /// The timer of a copy that starts asleep. It slept at entry 5, and its log goes on from `base`.
    fn recovered_timer(base: u64, entry: &[u8]) -> Option<Timestamp> {
        let (epoch, index) = (Epoch(1), LogIndex(5));
        let log = WorldLog {
            base: (LogIndex(base), epoch),
            commit: LogIndex(base),
            entries: vec![Entry::sealed(epoch, entry)],
            ..WorldLog::default()
        };
        let settings = Settings {
            retry: Duration::ZERO,
            transfer_timeout: Duration::ZERO,
            message_bytes: 1,
            messages_in_flight: 1,
            uncommitted_bytes: 1,
            rotation: 0,
        };
        let record = Asleep {
            through: EntryId { epoch, index },
            next_timer: Some(Timestamp(77)),
            bytes: 0,
        };
        let group = Group::new(VoterId::unknown(NodeId(1)), log, settings);
        Summary::recovered(record, group.log(), Moment(0))?.next_timer
    }

    #[test]
    fn a_restarted_copy_knows_its_timer_unless_an_input_may_have_changed_it() {
        let tick = wire::encode(&Batch::new(Timestamp(1), [0; 16], vec![Input::Tick]));
        assert_eq!(recovered_timer(5, &[]), Some(Timestamp(77)));
        assert_eq!(recovered_timer(4, &tick), Some(Timestamp(77)));
        assert_eq!(recovered_timer(5, &tick), None);
        assert_eq!(recovered_timer(6, &[]), None);
    }
}
