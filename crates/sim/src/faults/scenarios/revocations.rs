//! Scenarios in which a token is revoked while one of its calls is on its way.

use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A world's voters are frozen between a gateway's taking a call and the primary's logging it.
    pub(super) fn call_outwaits_its_token(&mut self) -> Checked {
        let (_, voters) = self.until_a_holder_calls()?;
        self.revoke_in_a_freeze_of(voters)
    }

    fn until_a_holder_calls(&mut self) -> Checked<(WorldId, [NodeId; 3])> {
        let (world, voters) = self.play_apart_from_the_directory()?;
        self.until_issued(self.leading_voter(WorldId::DIRECTORY))?;
        self.until("the holder's first call", |it| {
            it.administrator.first_call.is_some()
        })?;
        Ok((world, voters))
    }

    fn revoke_in_a_freeze_of(&mut self, voters: [NodeId; 3]) -> Checked {
        let until = self.now() + ms(12_000);
        for node in voters {
            self.inflict(Fault::Pause, node, until);
        }
        self.until_revoked(self.leading_voter(WorldId::DIRECTORY))?;
        self.administrator.revoked_call = self.administrator.first_call.clone();
        self.run_for(until.since(self.now()) + ms(3000))?;
        self.finish()
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::input::Batch;

    use super::super::play_unlisted;
    use super::*;

    fn logged_call_outwaits_its_token(simulation: &mut Simulation) -> Checked {
        let (world, voters) = simulation.until_a_holder_calls()?;
        let call = simulation.administrator.first_call.clone().unwrap();
        let primary = simulation.leading_voter(world);
        loop {
            let process = simulation.machine(primary).process.as_mut().unwrap();
            let last = process.replicator_mut().recent_entry_mut(world, 0).unwrap();
            if Batch::from_entry(&last.data).is_ok_and(|it| it.inputs.contains(&call)) {
                return simulation.revoke_in_a_freeze_of(voters);
            }
            simulation.step()?;
        }
    }

    /// What is left of N24: the voters cannot tell such an entry from one that was acknowledged.
    #[test]
    #[should_panic(expected = "runs after its token's revocation")]
    fn a_call_that_is_logged_but_not_committed_does_not_run_after_a_revocation() {
        play_unlisted(logged_call_outwaits_its_token, 6);
    }
}
