//! Scenarios that are expected to fail.

use reprise_sandbox::{Compilation, Runtime};
use reprise_types::Moment;
use reprise_world::directory;

use super::Scenario;
use super::script::ms;
use crate::backups::Backups;
use crate::checks::Checked;
use crate::faults::{Fault, FaultEvent};
use crate::simulation::{Event, Simulation};
use crate::{Simulator, workloads};

impl Simulation {
    /// Two voters take a restore's rows and are wiped. The third is then asked to open the world.
    fn restore_outlasts_a_loss(&mut self) -> Checked {
        self.settings.has_quotas = false;
        let never = self.now()..self.now();
        self.backups = Some(Backups::unreliable(never, self.dice.fork()));
        self.play()?;
        self.run_for(ms(3000))?;
        self.take_restore_step()?;
        self.until_settled()?;

        let world = directory::find(self.directory(), "restored").expect("it has begun");
        let [a, b, behind] = self.cast(world.id);
        self.sever(behind, &[a, b]);
        while self.restore_steps_left() > Some(1) {
            self.take_restore_step()?;
        }
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.mend(behind, &[a, b]);
        self.storm.has_overstepped = true;
        (self.agenda).after(ms(1000), Event::Fault(FaultEvent::Inspect));
        self.take_restore_step()?;
        self.finish()
    }

    /// The restorer sends nothing in the calm, which thus holds it to one step.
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

/// N103, which is expected to fail.
#[test]
#[should_panic = "a step of a restore fails: its hash came out as"]
fn a_restore_that_lost_rows_to_an_accepted_loss_may_be_refused() {
    let scenario = Scenario {
        name: "restore_outlasts_a_loss",
        nodes: 3,
        script: Simulation::restore_outlasts_a_loss,
    };
    let runtime = Runtime::new(Compilation::Serial).unwrap();
    let bank = workloads::named("bank", &runtime).unwrap();
    let simulator = Simulator::new(runtime, vec![bank]).playing(Some(scenario));

    if let Some(failure) = simulator.run_all(0..4, 1, 1).failures.first() {
        panic!("{}", failure.violation);
    }
}
