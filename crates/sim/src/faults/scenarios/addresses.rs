//! Scenarios in which nodes change their addresses.

use reprise_directory as directory;

use super::script::ms;
use crate::checks::Checked;
use crate::simulation::Simulation;

impl Simulation {
    /// No founder is ever told of another's move, so in the end only the directory has a good address.
    pub(super) fn every_node_changes_its_address(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        for node in self.settings.node_ids() {
            self.readdress(node, self.now() + ms(500));
            self.until("the new address to be listed", |it| {
                directory::node(it.directory(), node).is_some_and(|row| it.is_at(node, &row.peer))
            })?;
            self.until_settled()?;
            self.until_served(world)?;
        }
        self.finish()
    }
}
