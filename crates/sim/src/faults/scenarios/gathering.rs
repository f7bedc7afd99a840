//! Scenarios in which a small world's primary gathers its players.

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Address;
use crate::simulation::Simulation;

impl Simulation {
    /// The primary is slow for a moment, so its peers take its players. It must gather them again in good time.
    pub(super) fn gatherer_is_slow_for_a_moment(&mut self) -> Checked {
        self.settings.tuning.batching_worlds = 0;
        let world = self.play()?;
        self.run_for(ms(5000))?;
        let [primary, ..] = self.cast(world);
        self.machine(primary).hung.push(Address::Executor(world));
        self.run_for(ms(400))?;
        self.release_hung_actors();
        self.finish()
    }
}
