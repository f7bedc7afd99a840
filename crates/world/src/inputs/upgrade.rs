//! A step of an upgrade, and what its switch means for the players who are present.
//!
//! A game must not see a player act or leave whom its `connect` has never seen. So when a module brings that hook,
//! every connection is broken, and each client resumes as any player does who returns: with their account, in the
//! scheduler's time, and subject to the game's verdict.

use reprise_sandbox::HostFault;
use reprise_types::upgrade::Stage;
use reprise_types::{Features, Position, SessionId, Trigger, probe};

use crate::sessions::Presence;
use crate::{Output, World};

impl World {
    pub(super) fn step_upgrade(
        &mut self,
        upgrade: Position,
        budget_us: u32,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        let [had_connect, had_disconnect] = self.hooks();
        (self.game).step_upgrade(upgrade, budget_us, &mut self.clock, out)?;
        // A transcript takes a transaction's events out of the output.
        let last = out.transcript.as_ref().and_then(|it| it.last());
        let last = last.filter(|it| it.position == self.clock.position);
        // A view that resumes from the switch must be told apart from one that has had these events.
        if out.published
            && !last.map_or(&out.events, |it| &it.events).is_empty()
            && self.switched_at() == Some(self.clock.position)
            && Features::at(self.revision()).events_follow_the_switch
            && !self.clock.has_halted()
        {
            self.clock.skip(1);
        }
        let [has_connect, has_disconnect] = self.hooks();
        if has_connect
            && !had_connect
            && Features::at(self.revision()).new_connect_sees_everyone
            && !probe::planted("new-connect-misses-players")
        {
            self.have_everyone_arrive_again(had_disconnect && has_disconnect, out);
        }
        Ok(())
    }

    /// Where the latest upgrade switched, if it has. Its step may have taken one position more.
    pub fn switched_at(&self) -> Option<Position> {
        match self.upgrade()?.stage {
            Stage::Switched(position) => Some(position),
            _ => None,
        }
    }

    fn hooks(&self) -> [bool; 2] {
        [Trigger::Connect, Trigger::Disconnect]
            .map(|it| self.tables().schema().reducer_for(it).is_some())
    }

    /// If the game `owes_disconnect` to those who are present, it runs for them even if they never return.
    fn have_everyone_arrive_again(&mut self, owes_disconnect: bool, out: &mut Output) {
        let until = self.clock.receipt_expiry();
        for (_, id) in self.sessions.present() {
            probe::reached("world: a player must arrive again for a new hook");
            self.break_connection(id, "the game has changed; connect again", out);
            let mut session = self.sessions.take(id);
            if owes_disconnect {
                session.presence = session.presence.unannounced();
                self.sessions.insert(session);
            } else if session.presence.is_revoked() {
                self.sessions.insert(session.revoked(until));
            } else if !session.presence.has_ended() {
                session.presence = Presence::Absent { until };
                self.sessions.insert(session);
            }
        }
    }

    /// Runs `connect` for a session that is about to leave, if the game has yet to see it arrive. Returns the work that
    /// took, if it ran. It has a position of its own, so a replay may then have halted.
    pub(super) fn announce_leaver(
        &mut self,
        id: SessionId,
        out: &mut Output,
    ) -> Result<Option<u32>, HostFault> {
        if !(self.sessions.get(id)).is_some_and(|it| it.presence.is_unannounced()) {
            return Ok(None);
        }
        probe::reached("world: a player arrived only to leave");
        let mut session = self.sessions.take(id);
        let (caller, presence) = ((session.identity, id), session.presence.announced());
        session.presence = presence;
        self.sessions.insert(session);
        self.run_leavers_hook(presence, |world| {
            (world.game.connect_leaver(caller, &mut world.clock, out)).map(Some)
        })
    }
}
