//! Whether a copy is fit to serve clients, and telling the gateways when that changes.
//!
//! This is about promptness alone. An unfit copy that went on serving would give no wrong answer,
//! but it would keep its clients waiting while another node could help them.

use std::sync::Arc;

use reprise_types::{ErrorCode, Moment};

use super::archivist::Archivist;
use super::delivery::Delivery;
use super::group::Group;
use super::keeper::Keeper;
use super::pace::Pace;
use super::read_copies::Tenancy;
use super::reads::Reads;
use super::stage::Stage;
use super::turn::Turn;
use crate::gateway::ToGateway;
use crate::metrics::{CopyMeter, Headway};
use crate::status::Status;
use crate::{Report, Role};

#[derive(Default)]
pub(super) struct Service {
    status: Option<Status>,
    leaderless_since: Option<Moment>,
    disputed_since: Option<Moment>,
    /// Whether the dispute has lasted long enough to be reported.
    is_stopped: bool,
    meter: Option<Arc<CopyMeter>>,
}

/// The other parts of a copy, any of which may make it unfit.
pub(super) struct Parts<'a> {
    pub stage: &'a Stage,
    pub keeper: &'a Keeper,
    pub delivery: &'a Delivery,
    pub pace: &'a Pace,
    pub tenancy: &'a Tenancy,
    pub archivist: &'a Archivist,
}

impl Service {
    pub(super) fn review(&mut self, parts: Parts<'_>, reads: &mut Reads, turn: &mut Turn<'_>) {
        let Parts {
            stage,
            keeper,
            delivery,
            pace,
            tenancy,
            archivist,
        } = parts;
        let stopped = keeper.stopped().or(self.dispute(delivery, turn));
        let (role, trouble) = match (stage, stopped) {
            (_, Some(reason)) => (
                Role::Stopped,
                Some(format!("this copy has stopped: {reason}")),
            ),
            (Stage::Suspect(suspect), _) => (Role::Suspect, Some(suspect.explain(turn))),
            (Stage::Joining { was_suspect, .. }, _) => {
                let role = if *was_suspect {
                    Role::Suspect
                } else {
                    Role::Replica
                };
                (role, Some("this copy is joining its peers".to_owned()))
            }
            (Stage::Member(group), _) => {
                let role = if group.is_primary() {
                    Role::Primary
                } else {
                    Role::Replica
                };
                let trouble = self.trouble(group, delivery, pace, turn);
                (role, keeper.explain().or(trouble).map(str::to_owned))
            }
        };

        let trouble = tenancy.explain().map(str::to_owned).or(trouble);
        let is_leaving = turn.host.is_leaving && trouble.is_none();
        let refusal = match trouble {
            Some(trouble) => {
                reads.doubt();
                Some(trouble)
            }
            None if is_leaving => Some("this node is shutting down".to_owned()),
            None if reads.is_current(delivery, turn) => None,
            None => Some("this copy is catching up".to_owned()),
        };
        let is_cut_off =
            refusal.is_some() && (keeper.is_outdated() || self.cut_off(turn).is_some());
        let refusal = refusal.map(|reason| ErrorCode::Unavailable.because(reason));
        let status = Status {
            role,
            epoch: stage.epoch(),
            primary: stage.primary(),
            refusal,
            is_leaving,
            is_cut_off,
            has_state: delivery.is_running(),
            revision: delivery.revision(),
            is_out_of_room: turn.is_out_of_room(),
            votes: turn.votes(),
            stopped_at: keeper.stopped_at(),
            is_outrun: pace.is_outrun(turn),
            archive: archivist.status().map(Box::new),
        };
        self.meter(turn).on_headway(headway(delivery));
        self.announce(status, turn);
    }

    fn meter(&mut self, turn: &Turn<'_>) -> &CopyMeter {
        (self.meter).get_or_insert_with(|| turn.host.process.metrics.meter(turn.world))
    }

    pub(super) fn is_serving(&self) -> bool {
        (self.status.as_ref()).is_some_and(|status| status.refusal.is_none())
    }

    /// The third copy usually settles a dispute within a flush or two.
    fn dispute(&mut self, delivery: &Delivery, turn: &mut Turn<'_>) -> Option<&'static str> {
        let since = self.disputed_since.unwrap_or(turn.now());
        self.disputed_since = delivery.progress().checks.is_disputed.then_some(since);

        let patience = turn.tuning().peer_timeout * 2;
        let is_stopped = (self.disputed_since).is_some_and(|it| turn.has_come(it + patience));
        if !std::mem::replace(&mut self.is_stopped, is_stopped) && is_stopped {
            turn.report(Report::Disputed { world: turn.world });
        }
        is_stopped.then_some("the world's copies have different hashes, and no two agree")
    }

    fn trouble(
        &mut self,
        group: &Group,
        delivery: &Delivery,
        pace: &Pace,
        turn: &mut Turn<'_>,
    ) -> Option<&'static str> {
        let since = self.leaderless_since.unwrap_or(turn.now());
        self.leaderless_since = group.primary().is_none().then_some(since);

        if turn.host.is_leaving {
            return Some("this node is shutting down");
        }
        self.cut_off(turn).or_else(|| {
            let is_lagging = !group.is_primary() && pace.is_straggling(delivery, turn);
            is_lagging.then_some("this copy is lagging")
        })
    }

    /// Why nothing that this node is asked can get to the world and back, if it cannot.
    fn cut_off(&self, turn: &mut Turn<'_>) -> Option<&'static str> {
        let timeout = turn.tuning().peer_timeout;
        if !turn.reaches_quorum() {
            Some("this node cannot reach its peers")
        } else if turn.host.writes.is_stalled() {
            Some("this node's disk is stalled or full")
        } else if (self.leaderless_since).is_some_and(|since| turn.has_come(since + timeout)) {
            Some("this copy knows of no primary")
        } else {
            None
        }
    }

    fn announce(&mut self, status: Status, turn: &mut Turn<'_>) {
        let old = self.status.as_ref();
        if old == Some(&status) {
            return;
        }
        // A copy that has stopped can still be elected, and no election may go unreported.
        let (world, node) = (turn.world, turn.config().node);
        let part = |it: &Status| match it.primary == Some(node) {
            true => (Role::Primary, it.epoch),
            false => (it.role, it.epoch),
        };
        let (role, epoch) = part(&status);
        if old.map(part) != Some((role, epoch)) {
            turn.report(Report::Role { world, role, epoch });
        }
        if old.is_none_or(|old| old.refusal != status.refusal) {
            let refusal = status.refusal.as_ref().map(|error| error.message.clone());
            turn.report(Report::Serving { world, refusal });
        }

        self.meter(turn).on_status(&status);
        let news = || ToGateway::Status(status.clone());
        turn.host.process.tell_gateways(world, turn.effects, news);
        self.status = Some(status);
    }
}

fn headway(delivery: &Delivery) -> Headway {
    let progress = delivery.progress();
    Headway {
        position: progress.position,
        backlog: delivery.delivered().0.saturating_sub(progress.index.0),
        behind_since: delivery.behind_since(),
        agreed: progress.checks.agreed,
        is_disputed: progress.checks.is_disputed,
    }
}
