//! The start of a history. A client holds only a position and a session's id, which is made from one. So
//! no position is used twice under one name: not by a later world, and not after an accepted loss.

use reprise_sandbox::HostFault;
use reprise_types::input::Beginning;
use reprise_types::{ErrorCode, Features, Position, probe};

use super::known;
use crate::limits::UNKNOWN_POSITIONS;
use crate::sessions::{Presence, Receipts};
use crate::{NoticeBody, Output, World};

impl World {
    /// The latest era that has begun.
    pub fn era(&self) -> u64 {
        self.clock.era
    }

    /// A primary that cannot tell whether it is needed logs it all the same, and it then does nothing.
    pub(super) fn begin(&mut self, it: Beginning, out: &mut Output) -> Result<(), HostFault> {
        if self.clock.position == Position(1) {
            self.clock.revision = self.revision().max(it.revision);
            if let Some(last) = it.predecessors
                && !probe::planted("successor-without-a-leap")
            {
                probe::reached("world: a name is used again");
                self.clock.position = self.clock.position.max(Position(last.0.saturating_add(1)));
                self.clock.leap();
                out.has_leapt = true;
            }
        }
        if it.era > self.era() {
            if Features::at(self.revision()).eras_pass_lost_successors {
                self.clock.position =
                    (self.clock.position).max(it.predecessors.unwrap_or_default());
            }
            self.begin_era(it.era, out);
        }
        known(self.revision()).map(drop)
    }

    /// What was given up may have had eras of its own, each of which began with a leap like this one.
    fn begin_era(&mut self, era: u64, out: &mut Output) {
        probe::reached("world: an era begins");
        let eras = era - std::mem::replace(&mut self.clock.era, era);
        if probe::planted("era-without-a-leap") {
            return;
        }
        self.clock.skip(UNKNOWN_POSITIONS);
        self.clock.leap();
        self.clock.skip(UNKNOWN_POSITIONS.saturating_mul(eras - 1));
        out.has_leapt = true;
        // The requests that were given up may have left, so their numbers must not be used again.
        let outside = self.game.outside_mut();
        (outside.outbox.stream, outside.lineage.unsent_after) = (None, None);
        self.end_every_session(out);
    }

    /// Their latest calls may have been given up. The game hears of each leaving in a later tick.
    fn end_every_session(&mut self, out: &mut Output) {
        for id in self.sessions.ids() {
            let mut session = self.sessions.take(id);
            if let Some(origin) = session.presence.connection() {
                let problem = "the world has gone on after a loss; connect again";
                let error = ErrorCode::Unavailable.because(problem);
                out.tell(origin, NoticeBody::Detached(error));
            }
            if session.presence.is_present() {
                let at = self.clock.time;
                (session.presence, session.receipts) = (
                    session.presence.then(Presence::Ended { at }),
                    Receipts::default(),
                );
                self.sessions.insert(session);
            }
        }
    }
}
