//! A scenario in which callers repeat keyed calls long after their receipts' lifetime.

use reprise_types::limits::KEY_RETENTION;

use super::script::ms;
use crate::checks::Checked;
use crate::simulation::Simulation;

impl Simulation {
    /// Receipts expire across a change of primary. Then the power is off for two days, after which the
    /// owner's retained receipts go too.
    pub(super) fn retries_come_late(&mut self) -> Checked {
        self.settings.tuning.receipt_lifetime = ms(2000);
        let world = self.play()?;
        self.run_for(ms(15_000))?;
        let voters @ [primary, ..] = self.cast(world);
        self.reboot(primary, ms(500));
        self.run_for(ms(15_000))?;

        voters.into_iter().for_each(|node| self.switch_off(node));
        for node in voters {
            self.machine(node).clock.leap(KEY_RETENTION * 2);
            self.switch_on(node)?;
        }
        self.run_for(ms(20_000))?;
        self.finish()
    }
}
