//! Scenarios in which logs are damaged, and nothing may be lost.

use reprise_types::WorldId;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::faults::Fault;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    /// The power is cut, and each log loses entries that the others keep. No operator helps.
    pub(super) fn a_hole_in_every_log(&mut self) -> Checked {
        let world = self.play()?;
        let mut most = 0;
        for _ in 0..3 {
            self.run_for(ms(2000))?;
            self.inflict(
                Fault::EveryLogRots,
                self.cast(world)[0],
                self.now() + ms(500),
            );
            most = most.max(self.storm.holed.len());
            self.until("the holes to be filled", |it| it.storm.holed.is_empty())?;
            self.until_served(world)?;
        }
        require!(Promise::Progress, most == 3, "only {most} logs had holes");
        self.finish()
    }

    /// The same when the directory has left its founders, and is all that the logs hold. No node then has a
    /// listing, or was started with the address of a voter.
    pub(super) fn holes_in_a_moved_directory(&mut self) -> Checked {
        self.gather()?;
        FOUNDERS.into_iter().try_for_each(|node| self.drain(node))?;
        self.until("the directory to move", |it| {
            let voters = it.voters(WorldId::DIRECTORY);
            !FOUNDERS.iter().any(|node| voters.contains(node))
        })?;
        self.until_settled()?;

        for _ in 0..3 {
            self.run_for(ms(1000))?;
            let until = self.now() + ms(500);
            let blow = self.make_holes(until);
            self.record(Fault::EveryLogRots, blow, until);
            self.until("the holes to be filled", |it| it.storm.holed.is_empty())?;
        }
        self.play()?;
        self.finish()
    }

    /// Each log in turn is damaged while its node runs. Then the power is cut.
    pub(super) fn rot_under_each_node(&mut self) -> Checked {
        let world = self.play()?;
        let nodes = self.cast(world);
        for node in nodes {
            self.inflict(Fault::Rot, node, self.now());
            self.until("a scrub", |it| it.checker.ledger.harmed().is_empty())?;
        }
        self.inflict(Fault::Blackout, nodes[0], self.now() + ms(500));
        self.until_served(world)?;
        self.finish()
    }
}
