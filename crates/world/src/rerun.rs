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

    /// Says which unfinished restore a state is about to be part of, if any.
    pub fn mark_restore(&mut self, mark: Option<String>) {
        self.game.outside_mut().mark_restore(mark);
    }

    /// Readies the world to go on under another name, with the messages that it has sent to itself.
    pub fn follow_rename(&mut self, new: &reprise_types::outside::Address) {
        self.game.outside_mut().follow_rename(new);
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
