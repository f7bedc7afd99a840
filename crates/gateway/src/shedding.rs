//! What a gateway does when passing changes on takes it longer than the world takes to make them.
//!
//! Refusing its own players' calls may not help, since the changes come from everyone's. Its mail
//! would grow for ever, so it has those who are sent the most paced. If it falls much further behind all the same, it
//! closes them.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::time::Duration;

use reprise_actor::{Response, ToViews};
use reprise_types::probe::reached;
use reprise_types::{ErrorCode, Moment};

use super::Gateway;
use crate::limits::SHED_DIVISOR;

/// A gateway takes all its mail at each turn, so the time that the mail spans is how long the last
/// turn took. One long turn may be a pause. Two in a row are not.
#[derive(Default)]
pub(super) struct Backlog {
    span: Option<RangeInclusive<Moment>>,
    last_turn: Duration,
}

impl Backlog {
    pub(super) fn add(&mut self, committed_at: Moment) {
        let first = self.span.as_ref().map_or(committed_at, |it| *it.start());
        self.span = Some(first..=committed_at);
    }

    /// Ends a turn, and returns its length or that of the one before, whichever is less.
    fn end_turn(&mut self) -> Option<Duration> {
        let span = self.span.take()?;
        let length = span.end().since(*span.start());
        Some(std::mem::replace(&mut self.last_turn, length).min(length))
    }
}

impl Gateway {
    /// Must come before the turn's writes, while each outbox shows what its connection costs.
    pub(super) fn review_backlogs(&mut self) {
        let (tuning, mut full, mut is_swamped) = (&self.process.config.tuning, Vec::new(), false);
        for world in &self.routes.visited {
            let route = self.routes.by_world.get_mut(world);
            let turn = route
                .and_then(|it| it.backlog.end_turn())
                .unwrap_or_default();
            full.extend((turn > tuning.lag_for(Response::LimitCalls)).then_some(*world));
            is_swamped |= turn > tuning.lag_for(Response::CloseWatchers);
        }
        for world in full {
            self.tell_view_actor(world, ToViews::GatewayFull);
        }
        if is_swamped {
            (self.process.entrance).on_overrun(&self.process.config.tuning, self.now);
            self.shed();
        }
    }

    fn shed(&mut self) {
        let connections = self.connections.iter();
        let mut costs: Vec<_> = connections
            .map(|(slot, it)| (it.outbox.len(), slot))
            .collect();
        costs.sort_unstable_by_key(|&cost| Reverse(cost));
        let mut excess = costs.iter().map(|(bytes, _)| bytes).sum::<usize>() / SHED_DIVISOR;

        let error = ErrorCode::Overloaded
            .because("this node cannot keep up, and your view is among its costliest");
        let error = error.retry_after(self.process.config.tuning.lag_for(Response::CloseWatchers));
        for (bytes, slot) in costs {
            if excess == 0 {
                return;
            }
            reached("node: a gateway sheds a costly watcher");
            excess = excess.saturating_sub(bytes);
            self.close(slot, error.clone());
        }
    }
}
