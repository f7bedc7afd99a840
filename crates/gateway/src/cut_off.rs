//! Keeping a copy's players while it cannot reach its world.
//!
//! A network that is full looks like one that is cut, and closing every socket would only fill it further. So the
//! players are told, and each may try another node meanwhile. Their calls wait here until the copy serves again.

use reprise_types::probe::reached;
use reprise_types::protocol::{NEWEST_MINOR, ServerMessage};
use reprise_types::{Error, WorldId};

use super::Gateway;

impl Gateway {
    /// A client that cannot be told is closed, and so is one that has yet to be welcomed.
    pub(super) fn hold_players(&mut self, world: WorldId, reason: &Error) {
        self.routes.get(world).has_told_of_cut = true;
        self.close_all(world, reason, |it| {
            !it.is_playing() || it.minor < NEWEST_MINOR
        });
        for slot in self.players_of(world) {
            reached("node: a player is told that their copy is cut off");
            self.say(slot, &ServerMessage::CutOff(true));
        }
    }

    /// Some may be left even if the hold has ended, since their notice had yet to run out.
    pub(super) fn release_players(&mut self, world: WorldId) {
        self.routes.get(world).has_told_of_cut = false;
        for slot in self.players_of(world) {
            reached("node: a player has outwaited a cut");
            self.say(slot, &ServerMessage::CutOff(false));
        }
    }
}
