//! Whether a copy is fit to serve clients, and telling the gateways when that changes.
//!
//! This is about promptness alone. An unfit copy that went on serving would give no wrong answer,
//! but it would keep its clients waiting while another node could help them.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::metrics::{CopyMeter, Headway};
use reprise_actor::{
    CLOSED_ELSEWHERE, ENDED, HelloPolicy, INCOMPLETE, INCOMPLETE_ALONE, OUT_OF_ROOM, Report, Role,
    Status, TWO_HISTORIES, ToGateway, WORLD_HAS_TWO_HISTORIES,
};
use reprise_replication::{Group, Obstacle};
use reprise_types::membership::LEAST_SEATS;
use reprise_types::{Error, ErrorCode, Moment, Position, WorldId};

use super::comeback::Comeback;
use super::lifecycle::Lifecycle;
use super::sleep::Sleep;
use crate::backup::Archiver;
use crate::commit::apply_lag::ApplyLag;
use crate::commit::delivery::Delivery;
use crate::commit::reads::Reads;
use crate::copy::moves::lost_partner;
use crate::host::context::Context;
use crate::state::fence::Fence;
use crate::state::{StateManager, poison};

const HELD: &str = "the world is fenced by `reprise restore --replace`, and will go on by itself unless it is replaced";
const FENCED: &str = "the world is fenced by `reprise rewind`; if that was cut short, run it again, or with --cancel";
const UNFOUNDED: &str = "this node is empty, and has heard from no node that has a cluster; if the cluster is new, run `reprise cluster init`";
const UNCONFIRMED_OUTAGE: &str = "the world's time is in doubt, since its nodes' clocks tell of a long outage; if they are right, run `reprise node accept-clocks`, and otherwise set them";

/// How long a node that is about to stop takes to send its players away.
const LEAVING_NOTICE: Duration = Duration::from_secs(1);
/// And a copy that is behind. By then its peers will have invited all who can take an invitation.
const LAGGING_NOTICE: Duration = Duration::from_secs(4);

/// A copy that can still serve its players waits this long before the first must go, since a brief stall is over by then.
const PASSING_TROUBLE: Duration = Duration::from_millis(500);
/// How long a copy that has lost touch with its peers keeps its players' sockets. It outlasts a quick reboot of its
/// only partner.
const LONGEST_HOLD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Service {
    status: Option<Status>,
    pub(super) comeback: Comeback,
    leaderless_since: Option<Moment>,
    /// Whether all that cuts it off is that peers are out of reach or its disk is late, as on a node that is only full.
    is_out_of_touch: bool,
    /// Whether it has no primary, though its disk works and no more than one of its world's voters is out of reach.
    awaits_primary: bool,
    /// Since when that has kept it from serving.
    out_of_touch_since: Option<Moment>,
    /// Since when it has had a stalled disk, and no commit from a present primary.
    unfed_since: Option<Moment>,
    incomplete_since: Option<Moment>,
    disputed_since: Option<Moment>,
    /// Whether the dispute has lasted long enough to be reported.
    is_stopped: bool,
    /// Whether the world has stopped because it may lack acknowledged entries.
    is_incomplete: bool,
    /// Whether it says so. It does only if the directory lists the world, which may otherwise have been deleted.
    has_raised_alarm: bool,
    /// Whether it has served, and nothing but sleep and the want of a quorum has troubled it since.
    is_sound: bool,
    /// Whether the whole world waits, for an absent voter or for room, and not only this copy.
    is_world_waiting: bool,
    /// Whether clients are refused only because the world's time is in doubt. For all else the copy serves.
    awaits_clocks: bool,
    /// The stamp of a directory that has the world closed, until this node's own has come as far.
    pub(super) closed_as_of: Option<(u64, Position)>,
    meter: Option<Arc<CopyMeter>>,
}

/// The other parts of a copy, any of which may make it unfit.
pub(crate) struct Parts<'a> {
    pub group: &'a Group,
    pub state_manager: &'a StateManager,
    pub delivery: &'a Delivery,
    pub apply_lag: &'a ApplyLag,
    pub fence: &'a Fence,
    pub lifecycle: &'a Lifecycle,
    pub archiver: &'a Archiver,
    pub sleep: &'a Sleep,
    pub is_being_rebuilt: bool,
}

fn role(group: &Group, is_stopped: bool) -> Role {
    match is_stopped {
        true => Role::Stopped,
        false if group.is_stand_in() => Role::Recovering,
        false if group.is_primary() => Role::Primary,
        false => Role::Replica,
    }
}

fn second_history(group: &Group, context: &Context<'_>) -> Option<&'static str> {
    let own = group.has_rival().then_some(WORLD_HAS_TWO_HISTORIES);
    context.host.has_rival.then_some(TWO_HISTORIES).or(own)
}

/// Why there is no copy to speak of, if there is none.
fn absence(lifecycle: &Lifecycle, context: &Context<'_>) -> Option<String> {
    let is_founder = !context.config().founders.is_empty();
    let unfounded = (is_founder && context.host.peers.founding().is_none()).then_some(UNFOUNDED);
    unfounded.or(lifecycle.explain()).map(str::to_owned)
}

fn has_one_seat(group: &Group) -> bool {
    group.configuration().nodes().count() == 1
}

impl Service {
    pub(crate) fn review(
        &mut self,
        parts: Parts<'_>,
        reads: &mut Reads,
        context: &mut Context<'_>,
    ) {
        let Parts {
            group,
            state_manager,
            delivery,
            apply_lag,
            fence,
            sleep,
            ..
        } = parts;
        let stop = poison::stop(state_manager, fence, group, context);
        let cut_off = (self.cut_off(group, context)).filter(|_| parts.lifecycle.is_following());
        let stopped = self.why_stopped(group, state_manager, delivery, context);
        let role = role(group, stopped.is_some());
        let stopped = stopped.map(|it| format!("{it}{}", poison::advice(stop, context)));
        let hindrance = state_manager.explain().filter(|_| !sleep.is_resting());
        let trouble = trouble(role, fence, stopped, hindrance, cut_off.as_ref());
        let trouble = absence(parts.lifecycle, context)
            .or(trouble)
            .or(self.closure(context));
        self.is_sound = (self.is_sound || self.is_serving())
            && trouble == cut_off
            && matches!(role, Role::Primary | Role::Replica)
            && (delivery.is_running() || sleep.is_resting());
        let is_lagging = role == Role::Replica && apply_lag.is_straggling(delivery, context);
        if trouble.is_some() || is_lagging {
            reads.doubt();
        }

        let is_only_stalled = self.is_only_stalled(group, context);
        let is_fit = trouble.is_none() && !context.host.is_leaving && !is_lagging;
        let is_current = is_fit && delivery.is_running() && reads.is_current(delivery, context);
        let is_current = !self.comeback.must_wait(is_current, delivery, context) && is_current;
        let (refusal, notice) = match trouble {
            // It still runs what the others commit, so its players need not all leave at once.
            Some(_) if self.is_sound && is_only_stalled => (trouble, LEAVING_NOTICE),
            Some(_) => (trouble, Duration::ZERO),
            None if is_fit && (is_current || sleep.is_resting()) => (None, Duration::ZERO),
            None => unfitness(is_lagging, apply_lag, delivery, context),
        };
        let is_cut_off = refusal.is_some() && (state_manager.is_outdated() || cut_off.is_some());
        let may_pass = !context.host.is_leaving && !is_lagging;
        self.is_out_of_touch &= !is_only_stalled;
        let holds_players = self.holds_players(refusal.is_some(), cut_off.is_some(), context);
        self.awaits_clocks = refusal.is_none() && context.awaits_clocks();
        let refusal = refusal.or(self.awaits_clocks.then(|| UNCONFIRMED_OUTAGE.to_owned()));
        let may_serve = may_pass && role != Role::Stopped && parts.lifecycle.explain().is_none();
        let status = Status {
            role,
            epoch: group.epoch(),
            primary: group.primary(),
            refusal: refusal.map(as_error),
            notice,
            grace: PASSING_TROUBLE * u32::from(may_pass),
            holds_players: holds_players && self.is_sound && may_pass,
            hellos: self.hello_policy(may_serve, is_cut_off),
            is_cut_off: is_cut_off || self.awaits_clocks,
            serves_local_reads: is_cut_off && self.is_sound && self.is_world_waiting,
            is_closed_elsewhere: self.closed_as_of.is_some(),
            is_asleep: sleep.is_resting() && !is_current,
            is_being_rebuilt: parts.is_being_rebuilt,
            has_state: delivery.is_running(),
            revision: delivery.revision(),
            is_out_of_room: context.is_out_of_room(),
            votes: group.is_seated(),
            stop,
            is_outrun: apply_lag.is_outrun(context),
            archive: parts.archiver.status().map(Box::new),
        };
        self.show_headway(delivery, sleep, context);
        self.announce(status, context);
    }

    pub(super) fn show_headway(
        &mut self,
        delivery: &Delivery,
        sleep: &Sleep,
        context: &Context<'_>,
    ) {
        self.meter(context).on_headway(headway(delivery, sleep));
    }

    fn hello_policy(&self, may_serve: bool, is_cut_off: bool) -> HelloPolicy {
        match may_serve {
            true if self.awaits_primary && is_cut_off => HelloPolicy::Hold,
            true => HelloPolicy::KeepHeld,
            false => HelloPolicy::Refuse,
        }
    }

    /// A hold begins when the copy loses touch, and goes on while it catches up.
    fn holds_players(
        &mut self,
        is_unfit: bool,
        is_cut_off: bool,
        context: &mut Context<'_>,
    ) -> bool {
        let old = self.status.as_ref();
        let may_go_on =
            old.is_some_and(|it| it.refusal.is_none() || it.holds_players || !it.notice.is_zero());
        let since = match is_cut_off {
            true if self.is_out_of_touch => self.out_of_touch_since.or(Some(context.now())),
            true if !context.host.disk.is_stalled() => None,
            _ => self.out_of_touch_since,
        };
        self.out_of_touch_since = since.filter(|_| is_unfit && may_go_on);
        (self.out_of_touch_since).is_some_and(|since| !context.has_come(since + LONGEST_HOLD))
    }

    fn why_stopped<'a>(
        &mut self,
        group: &Group,
        state_manager: &'a StateManager,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> Option<&'a str> {
        let stopped = second_history(group, context);
        let stopped =
            (stopped.or(state_manager.stopped())).or(self.dispute(group, delivery, context));
        stopped.or(self.has_raised_alarm.then(|| match has_one_seat(group) {
            true => INCOMPLETE_ALONE,
            false => INCOMPLETE,
        }))
    }

    fn closure(&mut self, context: &mut Context<'_>) -> Option<String> {
        self.closed_as_of
            .take_if(|it| *it <= context.host.directory.stamp());
        self.closed_as_of?;
        context.wake_after(context.tuning().peer_retry);
        Some(CLOSED_ELSEWHERE.to_owned())
    }

    /// Whether this node's disk has stalled, while the world goes on without it, or will once it has been handed over.
    fn is_only_stalled(&mut self, group: &Group, context: &mut Context<'_>) -> bool {
        let since = self.unfed_since.take().unwrap_or(context.now());
        if !context.host.disk.is_stalled() {
            return false;
        }
        let committed = group.log().at(group.commit()).map(|it| it.epoch);
        let is_fed = group.primary().is_some() && committed == Some(group.epoch());
        self.unfed_since = (!is_fed).then_some(since);
        let is_willing = |&node: &_| context.host.peers.is_willing_to_lead(node);
        context.other_voters().filter(is_willing).count() >= LEAST_SEATS
            && (is_fed || !context.has_come(since + context.tuning().peer_retry * 2))
    }

    pub(super) fn meter(&mut self, context: &Context<'_>) -> &CopyMeter {
        (self.meter).get_or_insert_with(|| context.host.process.metrics.meter(context.world))
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.takes_clients() && (self.status.as_ref()).is_some_and(|status| !status.is_asleep)
    }

    /// Whether its gateways would pass a call on to the log.
    pub(super) fn takes_calls(&self) -> bool {
        let status = self.status.as_ref();
        status.is_some_and(|it| it.refusal.is_none() && !it.is_asleep && !it.is_out_of_room)
    }

    pub(super) fn serves_local_reads(&self) -> bool {
        (self.status.as_ref()).is_some_and(|status| status.serves_local_reads)
    }

    /// Whether it serves, or would as soon as a client had woken it.
    pub(crate) fn takes_clients(&self) -> bool {
        self.awaits_clocks || (self.status.as_ref()).is_some_and(|status| status.refusal.is_none())
    }

    /// Whether it takes no clients, though its world has had a primary within `patience`.
    pub(crate) fn may_serve_soon(&self, patience: Duration, now: Moment) -> bool {
        !self.takes_clients() && (self.leaderless_since).is_none_or(|since| now < since + patience)
    }

    /// Whether it has stopped because no majority agrees on a hash.
    pub(crate) fn is_disputed(&self) -> bool {
        self.is_stopped
    }

    pub(crate) fn refusal(&self) -> Option<String> {
        Some(self.status.as_ref()?.refusal.as_ref()?.message.clone())
    }

    /// The third copy usually settles a dispute within a flush or two.
    fn dispute(
        &mut self,
        group: &Group,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> Option<&'static str> {
        let since = self.disputed_since.unwrap_or(context.now());
        self.disputed_since = delivery.progress().checks.is_disputed.then_some(since);

        let timeout = context.tuning().peer_timeout * 2;
        let is_stopped =
            (self.disputed_since).is_some_and(|it| group.has_waited(it + timeout, context));
        if !std::mem::replace(&mut self.is_stopped, is_stopped) && is_stopped {
            context.report(Report::Disputed {
                world: context.world,
            });
        }
        is_stopped.then_some("the world's copies have different hashes, and no two agree")
    }

    pub(crate) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Why nothing that this node is asked can get to the world and back, if it cannot.
    fn cut_off(&mut self, group: &Group, context: &mut Context<'_>) -> Option<String> {
        (self.is_out_of_touch, self.awaits_primary) = (false, false);
        if let Some(reason) = second_history(group, context) {
            return Some(reason.to_owned());
        }
        let since = self.leaderless_since.unwrap_or(context.now());
        self.leaderless_since = group.primary().is_none().then_some(since);
        let timeout = context.tuning().peer_timeout;
        let has_lasted =
            (self.leaderless_since).is_some_and(|it| group.has_waited(it + timeout, context));

        let obstacle = group.obstacle(context);
        // The verdict rests on what peers last said, so they are given time to say otherwise.
        self.incomplete_since = (obstacle == Some(Obstacle::Incomplete))
            .then(|| self.incomplete_since.unwrap_or(context.now()));
        let is_incomplete =
            (self.incomplete_since).is_some_and(|it| context.has_come(it + timeout));
        self.is_incomplete = is_incomplete;
        // Peers have no copy of a deleted world either, and a directory that is still being replayed may not know of it.
        let is_alarming = is_incomplete
            && (context.world == WorldId::DIRECTORY
                || !context.host.likely_voters(context.world).is_empty());
        if !std::mem::replace(&mut self.has_raised_alarm, is_alarming) && is_alarming {
            let (world, is_alone) = (context.world, has_one_seat(group));
            context.report(Report::Incomplete { world, is_alone });
        }
        // Full disks look like stalled ones, and their nodes like absent ones.
        let is_stalled = context.host.disk.is_stalled();
        let is_absent = matches!(obstacle, Some(Obstacle::Absent(_) | Obstacle::Unreachable));
        self.is_world_waiting =
            context.is_out_of_room() || matches!(obstacle, Some(Obstacle::Absent(_)));
        if context.is_out_of_room() && (is_stalled || is_absent || has_lasted) {
            return Some(OUT_OF_ROOM.to_owned());
        } else if is_stalled {
            self.is_out_of_touch = !context.host.disk.is_full();
            return Some("this node's disk is stalled or full".to_owned());
        }
        if group.is_primary()
            && let Some(lost) = lost_partner(group.configuration(), &context.host.peers)
        {
            let name = context.host.directory.name(lost, context.config());
            return Some(format!(
                "the world has every write, but needs a second voter now that node {name} is lost; if no \
                 other node is running, start a lost one again under its name, on an empty folder"
            ));
        }
        self.is_out_of_touch = true;
        self.awaits_primary = group.primary().is_none() && obstacle != Some(Obstacle::Unreachable);
        let misses_its_voters =
            context.host.peers.misses_every_peer() && context.other_voters().next().is_some();
        match obstacle {
            // Nodes that start together should not each be told to declare the other lost.
            Some(Obstacle::Absent(node))
                if context.has_come(since + context.tuning().node_lost) =>
            {
                let name = context.host.directory.name(node, context.config());
                Some(format!(
                    "the world cannot prove that it has every write without node {name}, which is out \
                     of reach or cannot write; if that machine is gone for good, run `reprise node lost {name}`"
                ))
            }
            _ if is_absent || misses_its_voters => {
                Some("this node cannot reach its peers".to_owned())
            }
            _ => has_lasted.then(|| "this copy knows of no primary".to_owned()),
        }
    }

    fn announce(&mut self, status: Status, context: &mut Context<'_>) {
        let old = self.status.as_ref();
        if old == Some(&status) {
            return;
        }
        // A copy that has stopped can still be elected, and no election may go unreported.
        let (world, node) = (context.world, context.config().node);
        let part = |it: &Status| match it.primary == Some(node) {
            true => (Role::Primary, it.epoch),
            false => (it.role, it.epoch),
        };
        let (role, epoch) = part(&status);
        if old.map(part) != Some((role, epoch)) {
            context.report(Report::Role { world, role, epoch });
        }
        if old.is_some_and(|old| old.role == Role::Recovering)
            && matches!(status.role, Role::Primary | Role::Replica)
        {
            context.report(Report::Seated { world });
        }
        if old.is_none_or(|old| old.refusal != status.refusal) {
            let refusal = status.refusal.as_ref().map(|error| error.message.clone());
            context.report(Report::Serving { world, refusal });
        }

        if status.refusal.is_none() {
            context
                .host
                .process
                .crash_record
                .reach(world)
                .note_serving(world);
        }
        self.meter(context).on_status(&status);
        let news = || ToGateway::Status(status.clone());
        context
            .host
            .process
            .tell_gateways(world, context.effects, news);
        self.status = Some(status);
    }
}

/// Why a copy that has no trouble still takes no clients, and the notice that its players get.
fn unfitness(
    is_lagging: bool,
    apply_lag: &ApplyLag,
    delivery: &Delivery,
    context: &mut Context<'_>,
) -> (Option<String>, Duration) {
    let (reason, notice) = match is_lagging {
        _ if context.host.is_leaving => ("this node is shutting down", LEAVING_NOTICE),
        true if apply_lag.is_far_behind(delivery, context) => {
            ("this copy is lagging", Duration::ZERO)
        }
        true => ("this copy is lagging", LAGGING_NOTICE),
        false => ("this copy is catching up", LAGGING_NOTICE),
    };
    (Some(reason.to_owned()), notice)
}

fn as_error(reason: String) -> Error {
    match reason.as_str() {
        OUT_OF_ROOM => ErrorCode::DiskFull.because(reason),
        _ => ErrorCode::Unavailable.because(reason),
    }
}

fn headway(delivery: &Delivery, sleep: &Sleep) -> Headway {
    let progress = delivery.progress();
    Headway {
        position: progress.position,
        backlog: delivery.delivered().0.saturating_sub(progress.index.0),
        behind_since: delivery.behind_since(),
        agreed: progress.checks.agreed,
        is_disputed: progress.checks.is_disputed,
        is_unchecked: sleep.is_unchecked(),
    }
}

/// The gravest reason why a copy cannot serve.
fn trouble(
    role: Role,
    fence: &Fence,
    stopped: Option<String>,
    hindrance: Option<&str>,
    cut_off: Option<&String>,
) -> Option<String> {
    match (stopped, hindrance) {
        _ if fence.has_ended() || fence.abandoned.is_some() => Some(ENDED.to_owned()),
        _ if fence.is_up() => Some(FENCED.to_owned()),
        _ if fence.hold().is_some() => Some(HELD.to_owned()),
        (Some(reason), _) => Some(format!("this copy has stopped: {reason}")),
        (_, Some(reason)) if role != Role::Recovering => Some(reason.to_owned()),
        _ if cut_off.is_some() => cut_off.cloned(),
        _ => {
            (role == Role::Recovering).then(|| "this copy is catching up with its peers".to_owned())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_whose_world_has_long_had_no_primary_is_not_catching_up() {
        let service = Service {
            leaderless_since: Some(Moment(0)),
            ..Service::default()
        };
        let may_serve_soon = |now| service.may_serve_soon(Duration::from_micros(10), Moment(now));

        assert_eq!([9, 10].map(may_serve_soon), [true, false]);
    }
}
