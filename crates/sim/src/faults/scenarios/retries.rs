//! A scenario in which callers repeat keyed calls long after their receipts' lifetime.

use reprise_world::limits::MAX_COUNTED_GAP;

use super::script::ms;
use crate::checks::Checked;
use crate::simulation::Simulation;

impl Simulation {
    /// Receipts expire across a change of primary. Then the power is off for an hour at a time, which is all that
    /// counts of an outage, until the owner's retained receipts go too.
    pub(super) fn retries_come_late(&mut self) -> Checked {
        self.settings.tuning.receipt_lifetime = ms(2000);
        let world = self.play()?;
        self.run_for(ms(15_000))?;
        let voters @ [primary, ..] = self.cast(world);
        self.reboot(primary, ms(500));
        self.run_for(ms(15_000))?;

        for _ in 0..32 {
            voters.into_iter().for_each(|node| self.switch_off(node));
            for node in voters {
                self.machine(node).clock.leap(MAX_COUNTED_GAP);
                self.switch_on(node)?;
            }
            self.run_for(ms(7000))?;
        }
        self.run_for(ms(20_000))?;
        self.finish()
    }
}
