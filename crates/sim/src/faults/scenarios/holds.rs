//! A scenario in which a restore fences a live world, and then dies.

use reprise_directory::{self as directory, FENCE_LEASE};
use reprise_node::{RequestKind, RestoreRequest};
use reprise_types::{Revision, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;

const RESTORE: u64 = 7;

impl Simulation {
    /// The primary that has logged the hold is lost. The others' directories have never shown the fence.
    pub(super) fn held_world_gets_a_primary_that_is_behind(&mut self) -> Checked {
        let (world, _) = self.play_apart_from_the_directory()?;
        self.until("the newest revision", |it| {
            let history = it.checker.history(WorldId::DIRECTORY);
            history.is_ok_and(|it| it.revision() == Revision::NEWEST)
        })?;
        self.run_for(ms(3000))?;
        let name = self.checker.history(world)?.name.clone();
        let [primary, second, third] = self.cast(world);
        let asked = self.leading_voter(WorldId::DIRECTORY);
        for node in [second, third] {
            self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), node, NEVER);
        }

        self.ask_as_operator(
            asked,
            RequestKind::Restores(RestoreRequest::Fence(RESTORE)),
            name,
        );
        self.until("the fence", |it| {
            directory::fence_of(it.directory(), world).is_some()
        })?;
        self.run_for(ms(2000))?;
        let seen = self.checker.history(world)?.seen;
        self.switch_off(primary);
        self.run_for(ms(2000))?;
        self.switch_on(primary)?;
        self.run_for(ms(3000))?;
        self.release_hung_actors();
        self.run_for(FENCE_LEASE / 2)?;
        let later = self.checker.history(world)?.seen;
        require!(
            Promise::Backup,
            later == seen,
            "world {world} goes on from position {seen} to {later}, though it is fenced"
        );

        self.until_served(world)?;
        self.finish()
    }
}
