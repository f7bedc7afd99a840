//! Liveness: what a cluster owes once the storm is over.
//!
//! First every client must be answered and get one new call through. Then the clients fall quiet,
//! and with no traffic to carry them, every copy and view must still catch up and timers must fire.

use std::time::Duration;

use reprise_types::{NodeId, Position, WorldId};

use crate::checks::{Checked, Promise, require};
use crate::faults::Stray;
use crate::settings::VOTERS;
use crate::simulation::Simulation;

/// How long all of that may take.
const RECOVERY_BOUND: Duration = Duration::from_secs(20);
/// How late a timer may be, by the slowest calendar.
const TIMER_SLACK: Duration = Duration::from_secs(2);

impl Simulation {
    /// Says whether nothing more is owed.
    pub(crate) fn has_recovered(&mut self) -> Checked<bool> {
        self.review_time()?;
        let debt = self.debt().map(|debt| (Promise::Progress, debt));
        let Some((promise, debt)) = self.unhealed().map(|it| (Promise::SameHash, it)).or(debt)
        else {
            return Ok(true);
        };
        require!(
            promise,
            self.now() < self.storm.ends + RECOVERY_BOUND,
            "{RECOVERY_BOUND:?} after the storm, {debt}"
        );
        Ok(false)
    }

    /// A world's time never goes back, so whatever the storm did to it is still there to be seen.
    fn review_time(&self) -> Checked {
        let mut bounds = [0, 1, 2].map(|it| self.machines[it].clock.beyond_any_reading(self.now()));
        bounds.sort_unstable();
        let [_, bound, _] = bounds;
        for history in &self.checker.histories {
            require!(
                Promise::SoundTime,
                history.time() <= bound,
                "the time of {} is {:?} beyond any that two calendars have shown",
                history.name,
                history.time().since(bound)
            );
        }
        Ok(())
    }

    fn unhealed(&self) -> Option<String> {
        let &Stray { node, world, .. } = self.stray.as_ref()?;
        let is_unhealed = self.is_astray(node, world) && !self.storm.excuses(&[node]);
        is_unhealed.then(|| format!("node {node} still has a wrong copy of world {world}"))
    }

    fn debt(&mut self) -> Option<String> {
        self.owed_to_clients().or_else(|| {
            let positions = self.checker.histories.iter().map(|it| it.position());
            let finish_line = self.finish_line.get_or_insert(positions.collect()).clone();
            (self.owed_by_copies(&finish_line))
                .or_else(|| self.owed_to_views(&finish_line))
                .or_else(|| self.owed_to_timers())
                .or_else(|| self.owed_to_operator())
        })
    }

    fn owed_to_clients(&self) -> Option<String> {
        let players = self.players.iter().map(|it| (it.realm, it.is_owed()));
        let callers = self.callers.iter().map(|it| (it.realm, it.is_owed()));
        let players = players.enumerate().map(|it| ("player", it));
        let mut all = players.chain(callers.enumerate().map(|it| ("caller", it)));
        all.find_map(|(kind, (id, (realm, debt)))| {
            let name = &self.checker.histories[realm].name;
            debt.map(|debt| format!("{kind} {id} of {name} is still owed {debt}"))
        })
    }

    /// Under a lasting fault, the two copies that can talk owe it; otherwise every copy does.
    fn owed_by_copies(&self, finish_line: &[Position]) -> Option<String> {
        self.checker.worlds().find_map(|(world, realm)| {
            let (name, finish) = (&self.checker.histories[realm].name, finish_line[realm]);
            let is_behind = |&node: &NodeId| {
                self.is_placed(node, world) && !self.has_caught_up(node, world, finish)
            };
            let behind: Vec<NodeId> = self.settings.node_ids().filter(is_behind).collect();
            let debt = || format!("{behind:?} have not caught up with position {finish} of {name}");
            (!self.storm.excuses(&behind)).then(debt)
        })
    }

    fn has_caught_up(&self, node: NodeId, world: WorldId, finish: Position) -> bool {
        let reached = self.copy(node, world).map(|copy| copy.position());
        reached >= Some(finish) && !self.checker.ledger.is_suspect(node, world)
    }

    fn owed_to_views(&self, finish_line: &[Position]) -> Option<String> {
        self.players.iter().enumerate().find_map(|(id, player)| {
            let (history, finish) = (
                &self.checker.histories[player.realm],
                finish_line[player.realm],
            );
            let debt = || {
                format!(
                    "player {id} has not seen position {finish} of {}",
                    history.name
                )
            };
            (!player.has_seen(finish, history)).then(debt)
        })
    }

    fn owed_to_timers(&self) -> Option<String> {
        let voters = self.machines.iter().take(VOTERS.len());
        let slowest = voters.map(|it| it.clock.calendar(self.now())).min()?;
        self.checker.histories.iter().find_map(|history| {
            let lateness = slowest.since(history.next_due()?);
            (lateness > TIMER_SLACK)
                .then(|| format!("a tick of {} is {lateness:?} late", history.name))
        })
    }
}
