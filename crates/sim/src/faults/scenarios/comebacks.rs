//! Scenarios in which every node restarts under its players.

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// One copy is slow to replay its log. The others wait for it, but not for ever.
    pub(super) fn crowd_waits_for_a_slow_replay(&mut self) -> Checked {
        self.settings.tuning.crowd_players = 1;
        let world = self.play()?;
        for slow_ms in [1000, 3000, 60_000] {
            self.until_settled()?;
            let voters = self.cast(world);
            for node in voters {
                self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
            }
            let slow = voters[1];
            self.until("a restart", |it| {
                let process = it.machines[slow.0 as usize - 1].process.as_ref();
                process.is_some_and(|it| it.addresses().contains(&Address::Executor(world)))
            })?;
            let starve = |it: &mut Self, starved| {
                let process = it.machine(slow).process.as_mut().expect("it has restarted");
                process.schedule(Address::Executor(world)).starved = starved;
            };
            starve(self, Some((ms(300), self.now() + ms(slow_ms))));
            self.until_served(world)?;
            starve(self, None);
        }
        self.finish()
    }
}
