//! A world that has just gone on to a later revision.

use reprise_actor::{Effect, Fault, Report};
use reprise_types::probe::planted;

use super::Running;

impl Running {
    /// If this node cannot run it, the state is given up before anything since has been announced.
    pub(super) fn on_revised(&self, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        let revision = self.world.revision();
        if !self.process.config.can_run(revision) && !planted("run-newer-revision") {
            return Err(Fault {
                unknown_revision: Some(revision),
                ..self.fault(format_args!("it begins revision {revision}"))
            });
        }
        effects.push(Effect::Report(Report::Revised {
            world: self.applied.world,
            revision,
            position: self.world.position(),
        }));
        Ok(())
    }
}
