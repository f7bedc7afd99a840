//! Proposing inputs again, and giving up on what has waited too long.
//!
//! No wait shows that an input is lost, and on a full network its repeat would only queue behind it. So a gateway that has
//! waited a while has its inputs traced, and repeats those that have no answer once the trace has come back.

use std::time::Duration;

use reprise_api::Route;
use reprise_types::{ErrorCode, Moment, Position, WorldId};

use super::connection::{Stage, too_slow};
use super::world_route::WorldRoute;
use super::{Gateway, WorldRoutes};

/// How many sweeps there are in one retry interval.
const SWEEPS_PER_RETRY: u32 = 2;

impl Gateway {
    pub(super) fn keep_sweeping(&mut self) {
        let interval = self.process.config.tuning.input_retry / SWEEPS_PER_RETRY;
        self.sweep_at.get_or_insert(self.now + interval);
    }

    /// The old primary may have lost any input that has not been answered.
    pub(super) fn on_new_primary(&mut self, world: WorldId) {
        let route = self.routes.get(world);
        for (_, connection) in self
            .connections
            .iter_mut()
            .filter(|(_, it)| it.world() == Some(world))
        {
            match &mut connection.stage {
                Stage::Greeting(greeting) => greeting.propose(route, self.now),
                Stage::Playing(player) => player.calls.propose_again(route, self.now),
            }
        }
        route.proposals.extend(
            route
                .partings
                .values()
                .map(|parting| parting.detach.clone()),
        );
        self.with_api(|api| api.resume_requests(world));
    }

    pub(super) fn propose_kept_calls(&mut self, world: WorldId) {
        for slot in self.players_of(world) {
            let calls = &mut self.connections[slot].player().calls;
            if calls.has_kept_calls() {
                calls.propose_again(self.routes.get(world), self.now);
            }
        }
    }

    pub(super) fn sweep(&mut self) {
        let is_waiting = self.sweep_connections()
            | self.sweep_unsent()
            | self.sweep_partings()
            | self.with_api(|api| api.sweep_requests())
            | self.sweep_readiness()
            | self.sweep_routes();
        if is_waiting {
            self.keep_sweeping();
        }
    }

    /// Each sweep returns whether anything still waits.
    fn sweep_connections(&mut self) -> bool {
        let (tuning, now) = (&self.process.config.tuning, self.now);
        let (mut is_waiting, gap) = (false, tuning.input_retry / SWEEPS_PER_RETRY);
        let (mut expired, mut paused) = (Vec::new(), Vec::new());

        for (slot, connection) in &mut self.connections {
            is_waiting |= connection.outbox.backlogged_since.is_some();
            if connection.is_stuck(now) {
                expired.push((slot, too_slow()));
                continue;
            }
            if !connection.unread.is_empty() {
                paused.push(slot);
                is_waiting = true;
            }
            match &mut connection.stage {
                Stage::Greeting(greeting) if now >= greeting.expires_at => {
                    let held_at = greeting
                        .held_for
                        .and_then(|it| self.routes.by_world.get(&it));
                    let too_long = || ErrorCode::Unavailable.because("signing in took too long");
                    let refusal = held_at.and_then(|route| route.refusal());
                    expired.push((slot, refusal.unwrap_or_else(too_long)));
                }
                Stage::Greeting(greeting) => {
                    is_waiting = true;
                    let Some(route) = greeting.world().map(|it| self.routes.get(it)) else {
                        continue;
                    };
                    if route.has_traced(greeting.proposed_at, gap, now)
                        && now >= greeting.proposed_at + tuning.input_retry
                    {
                        greeting.propose(route, now);
                    }
                }
                Stage::Playing(player) if !player.calls.is_empty() => {
                    is_waiting = true;
                    // An answer may still be on its way here, and a call may be waiting for its turn at the primary.
                    let route = self.routes.get(player.world);
                    let retry = tuning.input_retry + route.lag.wait() * 2;
                    if route.has_traced(player.calls.proposed_at(), gap, now)
                        && player.calls.is_overdue(retry, now)
                    {
                        player.calls.propose_again(route, now);
                        if !player.calls.is_intact() {
                            let problem = "this node's memory has corrupted a call; reconnect";
                            expired.push((slot, ErrorCode::Unavailable.because(problem)));
                        }
                    }
                }
                Stage::Playing(_) => {}
            }
        }

        paused.into_iter().for_each(|slot| self.sweep_paused(slot));
        expired
            .into_iter()
            .for_each(|(slot, error)| self.close(slot, error));
        is_waiting
    }

    fn sweep_partings(&mut self) -> bool {
        let WorldRoutes {
            by_world, parting, ..
        } = &mut self.routes;
        parting.retain(|it| by_world.get(it).is_some_and(|it| !it.partings.is_empty()));
        let worlds = Vec::from_iter(
            parting
                .iter()
                .copied()
                .filter(|it| by_world[it].has_primary()),
        );

        for &world in &worlds {
            let position = self.process.metrics.meter(world).position();
            self.routes.get(world).repeat_partings(position);
        }
        !worlds.is_empty()
    }
}

impl WorldRoute {
    /// Whether an input has been executed here or lost. If that is not known `patience` after it was proposed, it asks.
    fn has_traced(&mut self, proposed_at: Moment, patience: Duration, now: Moment) -> bool {
        let has_traced = proposed_at < self.traced_before;
        self.needs_trace |= !has_traced && now >= proposed_at + patience;
        has_traced
    }

    /// A parting that comes too late is not answered, so each is given up in the end. But its tries count only while
    /// this copy's `position` moves, since a world that commits nothing may yet lose them all.
    fn repeat_partings(&mut self, position: Position) {
        const SWEEPS_PER_TRY: u8 = 2 * SWEEPS_PER_RETRY as u8;
        let (seen, still_for) = self.standstill;
        let still_for = if seen == position {
            still_for.saturating_add(1)
        } else {
            0
        };
        self.standstill = (position, still_for);
        self.partings.retain(|_, parting| {
            parting.tries_left -= 1;
            if parting.tries_left.is_multiple_of(SWEEPS_PER_TRY) {
                self.proposals.push(parting.detach.clone());
                parting.tries_left += SWEEPS_PER_TRY * u8::from(still_for >= SWEEPS_PER_TRY);
            }
            parting.tries_left > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use reprise_actor::Ticket;
    use reprise_types::input::Input;

    use super::*;
    use crate::limits::MAX_DETACH_TRIES;
    use crate::world_route::Parting;

    #[test]
    fn a_parting_is_given_up_only_in_a_world_that_has_moved_on() {
        let mut route = WorldRoute::default();
        let (detach, tries_left) = (Input::Tick.into(), MAX_DETACH_TRIES);
        route
            .partings
            .insert(Ticket(1), Parting { detach, tries_left });

        (0..1000).for_each(|_| route.repeat_partings(Position(7)));
        assert_eq!(route.partings.len(), 1);

        (0..1000).for_each(|it| route.repeat_partings(Position(it)));
        assert!(route.partings.is_empty());
    }
}
