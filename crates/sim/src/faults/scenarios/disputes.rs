//! A scenario in which the only two voters differ.

use reprise_directory as directory;
use reprise_node::{FleetRequest, RequestKind};
use reprise_types::{Position, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::simulation::Simulation;

impl Simulation {
    /// The directory cannot note that the third node is back, since it has stopped. That node must be seated regardless.
    pub(super) fn unseated_voter_settles_a_dispute_in_the_directory(&mut self) -> Checked {
        self.play()?;
        let create = || FleetRequest::CreateWorld;
        let find = |it: &Self| directory::find(it.directory(), "quiet").map(|it| it.id);
        self.insist(create, "quiet", |it| find(it).is_some())?;
        self.until_settled()?;
        let [primary, stray, third] = self.cast(WorldId::DIRECTORY);
        self.switch_off(third);
        self.until("its seat to go", |it| {
            !it.checker.ledger.votes_in(third, WorldId::DIRECTORY)
        })?;

        let quiet = find(self).expect("it was created");
        self.substitute_in_directory(stray, directory::calls::delete_world(quiet, Position(0)));
        self.ask_as_operator(primary, RequestKind::Fleet(create()), "other".into());
        self.until("the mistake", |it| it.is_tainted(stray))?;
        self.until("the dispute", |it| {
            !it.machines[primary.0 as usize - 1]
                .serving
                .contains(&WorldId::DIRECTORY)
        })?;
        if self.dice.one_in(2) {
            self.reboot(primary, ms(100));
        }
        self.switch_on(third)?;
        self.finish()
    }
}
