//! The operator's deletions, which may come long after the name has passed to another world.

use std::collections::BTreeSet;

use reprise_directory::{self as directory, WorldRow};
use reprise_node::{FleetRequest, Report, RequestKind};
use reprise_types::{NodeId, WorldId, WorldNonce};

use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

/// This name is deleted as by a caller that knows nothing of nonces.
const BARE_NAME: &str = "quiet-1";

#[derive(Default)]
pub(crate) struct Deletions {
    /// Each world that the operator has meant to delete, and whether by force.
    orders: Vec<(WorldRow, bool)>,
    /// The worlds that some copy knows to have ended.
    ended: BTreeSet<WorldId>,
    /// How many deletions have been sent without a nonce, less those that have been refused for that.
    bare_requests: usize,
}

impl Deletions {
    pub(crate) fn has_ended(&self, world: WorldId) -> bool {
        self.ended.contains(&world)
    }

    pub(crate) fn was_forced(&self, world: WorldId) -> bool {
        (self.orders.iter()).any(|(row, is_forced)| row.id == world && *is_forced)
    }

    /// Returns the world whose end this is the first word of, if it is.
    pub(crate) fn hear(&mut self, report: &Report) -> Option<WorldId> {
        let Report::Serving { world, refusal } = report else {
            return None;
        };
        (refusal.as_deref() == Some(reprise_node::ENDED) && self.ended.insert(*world))
            .then_some(*world)
    }
}

impl Simulation {
    pub(crate) fn order_deletion(&mut self, world: WorldId, is_forced: bool) {
        if let Some(row) = directory::world(self.directory(), world) {
            self.fleet.deletions.orders.push((row.clone(), is_forced));
            self.send_deletion(row, is_forced);
        }
    }

    /// A restore's record is about to delete a fenced world, whose outbox goes to its successor.
    pub(crate) fn allow_replacement(&mut self, world: WorldId) {
        let row = directory::world(self.directory(), world);
        self.fleet.deletions.orders.extend(row.map(|it| (it, true)));
    }

    pub(crate) fn force_deletion_at(&mut self, node: NodeId, world: WorldId) {
        let row = directory::world(self.directory(), world).expect("the world is listed");
        self.fleet.deletions.orders.push((row.clone(), true));
        let order = RequestKind::Fleet(FleetRequest::DeleteWorld {
            is_forced: true,
            idle_at: None,
            receipts: None,
        });
        self.ask_of_world(node, order, row.name, Some(WorldNonce(row.nonce)));
    }

    pub(crate) fn delete_by_name(&mut self, name: &str) {
        if let Some(row) = directory::find(self.directory(), name) {
            let is_forced = self.dice.one_in(4);
            self.order_deletion(row.id, is_forced);
        }
    }

    /// As if a request had been held up on its way.
    pub(super) fn repeat_a_deletion(&mut self) {
        if let Some((row, is_forced)) = self.dice.pick_any(&self.fleet.deletions.orders).cloned() {
            self.send_deletion(row, is_forced);
        }
    }

    fn send_deletion(&mut self, row: WorldRow, is_forced: bool) {
        let nonce = (row.name != BARE_NAME).then_some(WorldNonce(row.nonce));
        let order = FleetRequest::DeleteWorld {
            is_forced,
            idle_at: None,
            receipts: None,
        };
        if let Some(node) = self.choose_node_for(&order, &row.name) {
            self.fleet.deletions.bare_requests += usize::from(nonce.is_none());
            self.ask_of_world(node, RequestKind::Fleet(order), row.name, nonce);
        }
    }

    /// Counts a refusal for lack of a nonce, and says whether a deletion has earned it.
    pub(super) fn excuse_nonce_refusal(&mut self) -> bool {
        let left = self.fleet.deletions.bare_requests.checked_sub(1);
        self.fleet.deletions.bare_requests = left.unwrap_or(0);
        left.is_some() && directory::last_position(self.directory(), BARE_NAME).is_some()
    }

    /// A world ends with nothing to deliver, unless an operator has given that up.
    fn check_ending(&self, world: WorldId) -> Checked {
        let state = self.checker.history(world)?.world();
        let (outside, outbox) = (state.outside(), &state.outside().outbox);
        let is_given_up = outside.is_held
            || state.is_paused()
            || self.fleet.deletions.was_forced(world)
            || self.checker.ledger.is_forfeit(world);
        let owed = outbox.waiting() + outbox.failed_count();
        require!(
            Promise::Messages,
            is_given_up || owed == 0,
            "world {world} ends with {owed} requests in its outbox"
        );
        Ok(())
    }

    /// Only a world that was meant is deleted. Unless that was forced, it has ended first.
    pub(crate) fn review_deletions(&self) -> Checked {
        let deletions = &self.fleet.deletions;
        for (world, realm) in self.checker.worlds() {
            let name = &self.checker.histories[realm].name;
            if !directory::is_deleted(self.directory(), world) {
                continue;
            }
            require!(
                Promise::Survival,
                deletions.orders.iter().any(|(row, _)| row.id == world)
                    || self.fleet.matches.expired.contains(&world),
                "world {world} is deleted too soon, or by an order for another `{name}`"
            );
            require!(
                Promise::Survival,
                deletions.has_ended(world) || deletions.was_forced(world),
                "the name of world {world} is free before it has ended"
            );
            self.check_ending(world)?;
        }
        Ok(())
    }
}
