//! A restore that is under way when its world loses entries.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::Moment;
use reprise_types::input::Restoration;

use super::script::ms;
use crate::backups::Backups;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::{Fault, FaultEvent};
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Two voters take a restore's rows and are wiped. The third is then asked to open the world.
    pub(super) fn restore_outlasts_a_loss(&mut self) -> Checked {
        self.lose_steps_before(Self::take_restore_step, |it| {
            matches!(it, Restoration::Open { .. })
        })
    }

    /// The same, but the third is asked to take the receipts, which are also tied to the hash.
    pub(super) fn restore_loses_its_last_rows(&mut self) -> Checked {
        self.lose_steps_before(Self::take_restore_step, |it| {
            matches!(it, Restoration::Carry { .. })
        })
    }

    /// The same, but the third has not even had the step that begins the restore.
    pub(super) fn restore_loses_its_beginning(&mut self) -> Checked {
        let create = |it: &mut Self| {
            it.insist(
                || FleetRequest::CreateWorld,
                "restored",
                |it| directory::find(it.directory(), "restored").is_some(),
            )
        };
        self.lose_steps_before(create, |it| matches!(it, Restoration::Carry { .. }))
    }

    /// All three voters have what `begin` does.
    fn lose_steps_before(
        &mut self,
        begin: fn(&mut Self) -> Checked,
        is_next: fn(&Restoration) -> bool,
    ) -> Checked {
        self.settings.has_quotas = false;
        let never = self.now()..self.now();
        self.backups = Some(Backups::unreliable(never, self.dice.fork()));
        self.play()?;
        self.run_for(ms(3000))?;
        begin(self)?;
        self.until_settled()?;

        let world = directory::find(self.directory(), "restored").expect("it has begun");
        let [a, b, behind] = self.cast(world.id);
        self.sever(behind, &[a, b]);
        while self.next_restore_step().is_none_or(|it| !is_next(it)) {
            self.take_restore_step()?;
        }
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        // It may still hold a step that it was sent while cut off, and would then put the lost rows back.
        self.inflict(Fault::Stop(Ending::Crash), behind, self.now());
        self.mend(behind, &[a, b]);
        self.storm.has_overstepped = true;
        (self.agenda).after(ms(1000), Event::Fault(FaultEvent::Inspect));
        self.take_restore_step()?;
        self.finish()
    }

    /// The restorer sends nothing in the calm, which thus holds its first try to one step.
    fn take_restore_step(&mut self) -> Checked {
        let mut before = self.restore_steps_left();
        for _ in 0..100 {
            self.storm.ends = Moment(self.now().0 + 1);
            self.restore();
            self.storm.ends = self.now();
            before = before.or(self.restore_steps_left());
            self.run_for(ms(500))?;
            if self.restore_steps_left() != before {
                return Ok(());
            }
        }
        panic!("a step is never answered");
    }
}
