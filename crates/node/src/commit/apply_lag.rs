//! Whether a copy's executor keeps up with its log, and what to do if it does not.
//!
//! A gateway slows down for its own copy's sake, but a replica also runs what the other nodes
//! admit. So a copy that is behind says so. If it is the only one, only background work and deep
//! pipelines slow down for it, and only for a while: it takes no more clients, and skips to a peer's snapshot if it still loses ground. If
//! a majority is behind, their clients would only swamp the last, so they stay. The world slows
//! only if they are swamped: refusing calls is no cure for a slow compile, a pause or a replay.

use std::collections::BTreeMap;

use reprise_actor::Response;
use reprise_limits::Retry;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, NodeId};

use super::delivery::Delivery;
use crate::host::context::Context;
use crate::limits::{LEAST_SWAMPING_ENTRIES, LONGEST_SLACK};
use crate::peers::message::Message;

#[derive(Default)]
pub(crate) struct ApplyLag {
    /// The voters that are behind.
    behind: BTreeMap<NodeId, Lag>,
    telling: Retry,
    /// The fewest entries that this copy has had left to run since it fell behind.
    least_backlog: Option<u64>,
}

struct Lag {
    since: Moment,
    believed_until: Moment,
    is_swamped: bool,
}

impl ApplyLag {
    pub(crate) fn on_lagging(&mut self, voter: NodeId, is_swamped: bool, context: &Context<'_>) {
        let believed_until = context.now() + context.tuning().peer_timeout;
        let since = self.behind.get(&voter).map_or(context.now(), |it| it.since);
        self.behind.insert(
            voter,
            Lag {
                since,
                believed_until,
                is_swamped,
            },
        );
    }

    pub(crate) fn review(&mut self, delivery: &Delivery, context: &mut Context<'_>) {
        self.behind
            .retain(|_, lag| !context.has_come(lag.believed_until));

        let node = context.config().node;
        if !is_behind(delivery, Response::TellPeers, context) {
            self.behind.remove(&node);
            self.least_backlog = None;
        } else if context.votes() && self.telling.fire(context.tuning().ping_interval, context) {
            let is_swamped = delivery.fresh_backlog() >= LEAST_SWAMPING_ENTRIES;
            self.on_lagging(node, is_swamped, context);

            for peer in context.holders() {
                context.send(peer, Message::Lagging { is_swamped });
            }
        }
    }

    /// Whether some voter has a backlog to work off, and so needs the world to leave it time for that. One that is
    /// stuck, or that this has not helped, does not count for ever.
    pub(crate) fn has_laggard(&self, now: Moment) -> bool {
        (self.behind.values()).any(|lag| now < lag.since + LONGEST_SLACK)
    }

    /// Whether the world takes in more than most of its voters can run.
    pub(crate) fn is_outrun(&self, context: &Context<'_>) -> bool {
        let swamped = self.behind.values().filter(|lag| lag.is_swamped);
        swamped.count() * 2 > context.configuration.nodes().count()
    }

    fn are_most_behind(&self, context: &Context<'_>) -> bool {
        let are_most = self.behind.len() * 2 > context.configuration.nodes().count();
        if are_most {
            reached("node: a majority of copies is behind");
        }
        are_most
    }

    /// Whether this replica's clients would be better off elsewhere.
    pub(crate) fn is_straggling(&self, delivery: &Delivery, context: &mut Context<'_>) -> bool {
        is_behind(delivery, Response::Drain, context) && !self.are_most_behind(context)
    }

    /// Whether they should not even wait for their turn to leave.
    pub(crate) fn is_far_behind(&self, delivery: &Delivery, context: &mut Context<'_>) -> bool {
        is_behind(delivery, Response::Abandon, context)
    }

    /// Whether this replica will never catch up. One that replays a long log is gaining all along.
    pub(crate) fn is_losing(
        &mut self,
        delivery: &Delivery,
        commit: LogIndex,
        context: &mut Context<'_>,
    ) -> bool {
        if !self.is_straggling(delivery, context) {
            return false;
        }
        let backlog = commit.0.saturating_sub(delivery.progress().index.0);
        let least = self.least_backlog.map_or(backlog, |it| it.min(backlog));
        self.least_backlog = Some(least);
        backlog - least > context.tuning().lost_entries
    }
}

/// Whether the executor's lag calls for the mildest response. If not, the copy gets a turn when it would.
pub(crate) fn has_fallen_behind(delivery: &Delivery, context: &mut Context<'_>) -> bool {
    let limit = context.tuning().lag_for(Response::SeekReliefForExecutor);
    (delivery.behind_since()).is_some_and(|since| context.has_come(since + limit))
}

/// Whether it calls for this one. Each turn watches for the mildest, so until then this asks for no review.
pub(crate) fn is_behind(
    delivery: &Delivery,
    response: Response,
    context: &mut Context<'_>,
) -> bool {
    let (tuning, now) = (context.tuning(), context.now());
    let [mildest, limit] = [Response::SeekReliefForExecutor, response].map(|it| tuning.lag_for(it));
    (delivery.behind_since())
        .is_some_and(|since| now >= since + mildest && context.has_come(since + limit))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::with_context;

    #[test]
    fn a_voter_that_stays_behind_is_not_waited_for_however_often_it_says_so() {
        with_context(|context| {
            let (mut lag, voter, now) = (ApplyLag::default(), NodeId(2), context.now());
            lag.on_lagging(voter, false, context);
            assert!(lag.has_laggard(now) && !lag.has_laggard(now + LONGEST_SLACK));

            lag.behind.get_mut(&voter).unwrap().since = Moment(i64::MIN);
            lag.on_lagging(voter, false, context);
            assert!(!lag.has_laggard(now));
        });
    }
}
