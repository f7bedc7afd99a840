//! What only a replay of the past may do to a world. A living copy that did any of it would part
//! from the others.

use std::sync::Arc;

use reprise_sandbox::LoadError;
use reprise_types::upgrade::Plan;
use reprise_types::{Bytes, Position};

use crate::World;
use crate::outside::Dealings;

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

    /// Readies the world to be restored as the next life of its line. Without this, the new world is a fork.
    /// `has_accepted_loss` says whether any restore of the line has left a peer with its side of an undone message.
    pub fn prepare_successor(&mut self, has_accepted_loss: bool) {
        let may_be_fork = self.may_be_fork();
        (self.game.outside_mut()).prepare_successor(may_be_fork, has_accepted_loss);
    }

    /// Follows that, for a successor whose original may still be live in another cluster. The matches that are made
    /// from it are then held. Unless it `is_sure` to be a fork, none expires with messages that have yet to be sent.
    pub fn prepare_for_staging(&mut self, is_sure: bool) {
        self.game.outside_mut().prepare_for_staging(is_sure);
    }

    /// Has it note which histories its inputs deal with from now on.
    pub fn watch_dealings(&mut self) {
        self.game.dealings = Some(Box::default());
    }

    /// Those since it was last asked, if it [watches](Self::watch_dealings) for them.
    pub fn take_dealings(&mut self) -> Dealings {
        (self.game.dealings.as_deref_mut()).map_or_else(Dealings::new, std::mem::take)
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
