//! What only a replay of the past may do to a world. A living copy that did any of it would part
//! from the others.

use std::sync::Arc;

use reprise_sandbox::LoadError;
use reprise_types::upgrade::Plan;
use reprise_types::{Bytes, Position};

use crate::World;

impl World {
    /// Cuts short the tick that comes to `position`, so that the world can be seen just there.
    pub fn halt_at(&mut self, position: Position) {
        self.clock.halt = Some(position);
    }

    /// Migrates to another module at once. Unlike a publish it takes no position, so that later
    /// inputs meet the same sessions and draw the same random numbers. Returns what became of the
    /// tables, if it had a module.
    pub fn substitute(&mut self, module: &Bytes) -> Result<Option<Arc<Plan>>, LoadError> {
        self.game.assumes_accounts = true;
        self.game.substitute(module, &self.clock)
    }

    /// Readies the world to be restored together with another, whose history had `old_nonce`.
    pub fn rebind(&mut self, old_nonce: u64, new: &reprise_types::outside::Address) {
        self.game.outside_mut().rebind(old_nonce, new);
    }

    /// Changes or removes a setting outside any log, in a state that is about to be restored.
    pub fn set_setting(&mut self, name: &str, value: Option<String>) -> Result<(), String> {
        let order = reprise_types::outside::Order::Setting(name.to_owned(), value);
        *self.game.outside_mut() = self.game.outside.configured(&order)?;
        Ok(())
    }

    /// Readies the world to be copied beside its original, which alone delivers the messages that wait.
    pub fn disown_messages(&mut self) {
        self.game.outside_mut().disown_messages();
    }

    /// Brings the world back into step with its log, after another module's timers have taken more
    /// positions than the recorded ones did, or fewer.
    pub fn realign(&mut self, position: Position) {
        self.clock.position = position;
    }
}
