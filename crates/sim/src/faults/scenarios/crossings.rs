//! Scenarios in which a message is overtaken by what makes it untrue.

use super::script::ms;
use crate::checks::Checked;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// One replica alone flushes an entry and says so. It is wiped, and is back before the primary's own flush.
    pub(super) fn acknowledger_is_wiped(&mut self) -> Checked {
        // Or the primary would give up its place first.
        self.settings.tuning.disk_stall = ms(5000);
        let world = self.play()?;
        let [primary, replica, third] = self.cast(world);
        let flushed_at = self.now() + ms(2000);
        self.inflict(Fault::DiskStall, primary, flushed_at);
        self.inflict(Fault::DiskStall, third, flushed_at + ms(1000));
        self.run_for(ms(500))?;

        self.inflict(Fault::Wipe, replica, self.now());
        // Its links open only once it has flushed the founding. Any more, and it would have a copy to speak for it.
        self.until("it to hear of the founding", |it| {
            it.is_flushing_founding(replica)
        })?;
        self.until("it to flush that", |it| !it.is_flushing_founding(replica))?;
        self.inflict(Fault::DiskStall, replica, flushed_at + ms(500));
        self.run_for(ms(3000))?;
        self.finish()
    }

    /// Each player always has a change of view on its way, and so has when an upgrade drops the view.
    pub(super) fn views_change_across_upgrades(&mut self) -> Checked {
        self.play()?;
        for _ in 0..1000 {
            self.keep_changing_views()?;
            self.run_for(ms(2))?;
        }
        self.finish()
    }

    /// Each view is read by a job, while the player's old one goes on being updated.
    pub(super) fn views_are_loaded_by_slow_jobs(&mut self) -> Checked {
        self.settings.tuning.inline_rows = 1;
        self.play()?;
        self.settings.longest_job_us = 200_000;
        for _ in 0..300 {
            self.keep_changing_views()?;
            self.run_for(ms(10))?;
        }
        self.finish()
    }
}
