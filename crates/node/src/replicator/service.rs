//! Whether a copy is fit to serve clients, and telling the gateways when that changes.
//!
//! This is about promptness alone. An unfit copy that went on serving would give no wrong answer,
//! but it would keep its clients waiting while another node could help them.

use reprise_types::{ErrorCode, Moment};

use super::copy::Stage;
use super::delivery::Delivery;
use super::group::Group;
use super::reads::Reads;
use super::turn::Turn;
use crate::gateway::ToGateway;
use crate::status::Status;
use crate::{Report, Role};

/// How many peer time-outs a replica's executor may fall behind.
const LAG_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(super) struct Service {
    status: Option<Status>,
    leaderless_since: Option<Moment>,
}

impl Service {
    pub(super) fn review(
        &mut self,
        stage: &Stage,
        delivery: &Delivery,
        reads: &mut Reads,
        turn: &mut Turn<'_>,
    ) {
        let (role, primary, trouble) = match (stage, delivery.stopped()) {
            (_, Some(reason)) => (Role::Stopped, None, Some(reason.to_owned())),
            (Stage::Suspect(suspect), _) => {
                (Role::Suspect, None, Some(suspect.explain(turn.config())))
            }
            (Stage::Member(group), _) => {
                let role = if group.is_primary() {
                    Role::Primary
                } else {
                    Role::Replica
                };
                let trouble = self.trouble(group, delivery, turn);
                (role, group.primary(), trouble.map(str::to_owned))
            }
        };

        let refusal = match trouble {
            Some(trouble) => {
                reads.doubt();
                Some(trouble)
            }
            None if reads.is_current(delivery, turn) => None,
            None => Some("this copy is catching up".to_owned()),
        };
        let refusal = refusal.map(|reason| ErrorCode::Unavailable.because(reason));
        let is_disk_full = turn.host.writes.is_full();
        self.announce(
            Status {
                role,
                epoch: stage.epoch(),
                primary,
                refusal,
                is_disk_full,
            },
            turn,
        );
    }

    fn trouble(
        &mut self,
        group: &Group,
        delivery: &Delivery,
        turn: &mut Turn<'_>,
    ) -> Option<&'static str> {
        let timeout = turn.tuning().peer_timeout;
        let since = self.leaderless_since.unwrap_or(turn.now());
        self.leaderless_since = group.primary().is_none().then_some(since);

        // A replica that lags has clients who would be better off elsewhere. The primary's would not.
        let behind_since = delivery.behind_since().filter(|_| !group.is_primary());

        if turn.host.is_leaving {
            Some("this node is shutting down")
        } else if !turn.host.peers.reaches_majority() {
            Some("this node cannot reach its peers")
        } else if turn.host.writes.is_stalled() {
            Some("this node's disk is stalled or full")
        } else if self
            .leaderless_since
            .is_some_and(|since| turn.has_come(since + timeout))
        {
            Some("this copy knows of no primary")
        } else if behind_since.is_some_and(|since| turn.has_come(since + timeout * LAG_TIMEOUTS)) {
            Some("this copy is lagging")
        } else {
            None
        }
    }

    fn announce(&mut self, status: Status, turn: &mut Turn<'_>) {
        let old = self.status.as_ref();
        if old == Some(&status) {
            return;
        }
        let Status { role, epoch, .. } = status;
        let world = turn.world;
        if old.is_none_or(|old| (old.role, old.epoch) != (role, epoch)) {
            turn.report(Report::Role { world, role, epoch });
        }
        if old.is_none_or(|old| old.refusal != status.refusal) {
            let refusal = status.refusal.as_ref().map(|error| error.message.clone());
            turn.report(Report::Serving { world, refusal });
        }

        let news = || ToGateway::Status(status.clone());
        turn.host.process.tell_gateways(world, turn.effects, news);
        self.status = Some(status);
    }
}
