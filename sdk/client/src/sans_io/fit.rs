//! Holding each schema that a node sends against what the game's bindings expect of it.

use reprise_types::Error;
use reprise_types::protocol::ServerMessage;

use super::Core;

impl Core {
    /// Fails if acting on this message would put rows in the view that the game cannot read.
    pub(super) fn check_fit(&mut self, message: &ServerMessage) -> Result<(), Error> {
        let expected = self.config.expected;
        match message {
            ServerMessage::Welcome(welcome) => self.schema = welcome.schema.clone(),
            ServerMessage::Subscribed {
                result: Ok(swap), ..
            } => {
                let tables = swap.tables.iter().map(|id| usize::from(id.0));
                let mut tables = tables.filter_map(|place| self.schema.tables.get(place));
                return tables.try_for_each(|table| expected.check_table(table));
            }
            _ => return Ok(()),
        }
        (self.calls).bar(expected.misfits(&self.schema), &mut self.outbox);
        Ok(())
    }
}
