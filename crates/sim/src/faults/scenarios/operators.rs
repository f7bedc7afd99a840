//! Scenarios in which an operator gives something up, and must lose no more than that.

use reprise_types::WorldId;

use super::script::ms;
use crate::checks::Checked;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// The copies have said that none ran the input. Before the world is deleted, each gets a fixed binary.
    pub(super) fn fixed_binary_during_a_rewind(&mut self) -> Checked {
        let world = self.play()?;
        self.brew_poison();
        let poison = self.poison.as_mut().expect("the game is set up");
        poison.has_a_fix = false;
        poison.fixed.clear();
        poison.is_scripted = true;
        self.until("the operator to decide", |it| {
            it.poison.iter().any(|it| it.rewinder.has_decided())
        })?;

        for node in self.cast(world) {
            self.swap_binary(node);
            self.run_for(ms(2000))?;
        }
        self.run_for(ms(3000))?;
        self.review_rewind()?;
        (self.poison.iter_mut()).for_each(|it| it.is_scripted = false);
        self.finish()
    }

    /// Every voter of the directory is wiped. The other nodes follow its log, so it must lose nothing.
    pub(super) fn only_learners_have_the_directory(&mut self) -> Checked {
        let (_, [learner, ..]) = self.play_apart_from_the_directory()?;
        let [a, b, c] = self.cast(WorldId::DIRECTORY);
        self.until("a learner to have it all", |it| {
            it.checker.ledger.holds_all(learner, WorldId::DIRECTORY)
        })?;
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.run_for(ms(1000))?;
        self.harm_regardless(Fault::Wipe, c);
        self.run_for(ms(1000))?;
        self.finish_by_accepting_loss()
    }
}
