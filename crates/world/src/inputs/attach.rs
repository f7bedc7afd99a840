//! Players arriving, moving between connections and leaving.
//!
//! The game sees a session's `connect` and `disconnect` in strict turns, however its connections
//! come and go and however often their inputs are repeated.

use reprise_sandbox::{Ending, HostFault};
use reprise_types::input::{Attach, Call, Claim};
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::{
    BootId, Bytes, Error, ErrorCode, Features, Identity, NodeId, SessionId, probe,
};

use crate::limits::MAX_SESSIONS;
use crate::sessions::{Holdings, KeptAccount, Presence, Receipts, Session};
use crate::{NoticeBody, Output, World};

const CLOSED: &str = "the connection has closed";

/// The session that a connection gets, or why it gets none.
type Verdict = Result<SessionId, Error>;

impl World {
    pub(super) fn attach(&mut self, attach: &Attach, out: &mut Output) -> Result<(), HostFault> {
        let verdict = match attach.claim {
            Claim::Open { nonce } => match self.sessions.opened_with(attach.identity, nonce) {
                Some(id) => self.resume(id, attach, out)?,
                None => {
                    let id = self.clock.new_session();
                    self.open(id, nonce, attach, out)?
                }
            },
            Claim::Resume(id) => self.resume(id, attach, out)?,
        };

        let position = self.clock.position;
        let body = match verdict {
            Ok(session) => NoticeBody::Attached {
                session,
                attachment: attach.attachment,
                position,
            },
            Err(error) => NoticeBody::Rejected(error),
        };
        out.tell(attach.origin, body);
        Ok(())
    }

    fn open(
        &mut self,
        id: SessionId,
        nonce: u64,
        attach: &Attach,
        out: &mut Output,
    ) -> Result<Verdict, HostFault> {
        if let Err(error) = self.game.check_running() {
            return Ok(Err(error));
        }
        if self.sessions.len() >= MAX_SESSIONS {
            let problem = format!("the world already has {MAX_SESSIONS} sessions");
            return Ok(Err(ErrorCode::Overloaded.because(problem)));
        }
        if self.is_short_of_room(attach, Holdings::has_room_for_session) {
            return Ok(Err(no_room()));
        }
        if let Err(error) = self.connect(id, attach, out)? {
            return Ok(Err(error));
        }

        self.sessions.insert(Session {
            id,
            identity: attach.identity,
            nonce,
            attachment: attach.attachment,
            presence: Presence::Attached(attach.origin),
            receipts: Receipts::default(),
            account: self.game.account.as_deref().map(KeptAccount::new),
        });
        Ok(Ok(id))
    }

    fn resume(
        &mut self,
        id: SessionId,
        attach: &Attach,
        out: &mut Output,
    ) -> Result<Verdict, HostFault> {
        let Some(session) = self.sessions.get(id).filter(|it| !it.presence.has_ended()) else {
            if probe::planted("rerun-expired-session") {
                return self.open(id, id.0, attach, out);
            }
            // A client whose session has merely expired would open another, and give it the calls that wait.
            if self.keys.match_opening().is_some_and(|it| id.0 < it.0) {
                let problem =
                    "the match that this session was in has ended, and another has its name";
                return Ok(Err(ErrorCode::Forbidden.because(problem)));
            }
            probe::reached("world: an ended session was claimed");
            let problem = "the session has ended; open a new one";
            return Ok(Err(ErrorCode::SessionExpired.because(problem)));
        };
        if session.identity != attach.identity {
            // A backend's identity changes with its token, and the world may not know an old token's name.
            let is_issued = |it: Identity| it.administrator_number().is_some();
            if is_issued(session.identity)
                && is_issued(attach.identity)
                && !session.presence.is_revoked()
                && Features::at(self.revision()).new_tokens_open_new_sessions
            {
                let problem = "the session was another token's; open a new one";
                return Ok(Err(ErrorCode::SessionExpired.because(problem)));
            }
            let problem = "the session belongs to someone else";
            return Ok(Err(ErrorCode::Forbidden.because(problem)));
        }
        if session.presence.is_revoked() {
            let problem = "the game has ended this session";
            return Ok(Err(ErrorCode::Forbidden.because(problem)));
        }
        if attach.attachment <= session.attachment {
            return Ok(repeated(session, attach));
        }
        if !session.presence.is_present()
            && self.is_short_of_room(attach, Holdings::has_room_for_return)
        {
            return Ok(Err(no_room()));
        }

        let mut session = self.sessions.take(id);
        let was_present = session.presence.is_open();
        let admitted = match session.presence {
            Presence::Attached(displaced) => {
                probe::reached("world: a connection was displaced");
                out.tell(displaced, NoticeBody::Detached(moved_on()));
                Ok(())
            }
            Presence::Awaited { .. } => Ok(()),
            Presence::Ended { .. } | Presence::Revoking { .. } | Presence::Revoked { .. } => {
                unreachable!("it was taken for gone")
            }
            Presence::Unannounced { .. } => self.connect(id, attach, out)?,
            Presence::Absent { .. } => {
                probe::reached("world: a player came back after leaving");
                self.connect(id, attach, out)?
            }
        };
        // The attempt is used up even if the game said no, so a repeat of it cannot ask again.
        session.attachment = attach.attachment;
        if admitted.is_ok() {
            session.presence = Presence::Attached(attach.origin);
            if self.takes_account(&session, was_present, out)? {
                session.account = self.game.account.as_deref().map(KeptAccount::new);
            }
        }
        self.sessions.insert(session);
        Ok(admitted.map(|()| id))
    }

    /// Whether a resumed session gives up its account for the one that its new connection has brought.
    fn takes_account(
        &mut self,
        session: &Session,
        was_present: bool,
        out: &mut Output,
    ) -> Result<bool, HostFault> {
        if !Features::at(self.revision()).sessions_keep_accounts || session.account.is_none() {
            return Ok(true);
        }
        // A gateway that has yet to hear of the module brings none.
        if self.game.account.is_none() || self.game.account == session.account() {
            return Ok(false);
        }
        // `connect` has not run for a player who never left, and no reducer may see an account that it would refuse.
        Ok(!was_present
            || self
                .game
                .admit_caller(session.identity, &mut self.clock, out)?
                .is_ok())
    }

    fn is_short_of_room(&self, attach: &Attach, has_room: fn(&Holdings, Identity) -> bool) -> bool {
        Features::at(self.revision()).bounded_sessions
            && !has_room(self.sessions.holdings(), attach.identity)
    }

    /// Carries out an input that has brought its player's account.
    pub(super) fn with_account<T>(
        &mut self,
        account: &Bytes,
        carry_out: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.game.account = Some(account.clone());
        let result = carry_out(self);
        self.game.account = None;
        result
    }

    /// Runs a call in a world where some session has an account.
    #[inline(never)]
    pub(super) fn settle_with_account(
        &mut self,
        call: &Call,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        self.game.account = self.sessions.get(call.session).and_then(Session::account);
        let settled = self.settle(call, None, out);
        self.game.account = None;
        settled
    }

    /// Asks the game to let a player in.
    fn connect(
        &mut self,
        id: SessionId,
        attach: &Attach,
        out: &mut Output,
    ) -> Result<Result<(), Error>, HostFault> {
        self.game.connect(attach.identity, id, &mut self.clock, out)
    }

    pub(super) fn detach(
        &mut self,
        id: SessionId,
        attachment: u64,
        for_good: bool,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        if (self.sessions.get(id)).is_none_or(|session| session.attachment != attachment) {
            probe::reached("world: a detach came too late");
            return Ok(());
        }

        self.break_connection(id, CLOSED, out);
        if for_good {
            let has_just_arrived = self.announce_leaver(id, out)?.is_some();
            let session = self.sessions.take(id);
            if has_just_arrived {
                // Only a tick may run several reducers, so the next one sees the player out.
                let presence = Presence::Ended {
                    at: self.clock.time,
                };
                self.sessions.insert(Session {
                    presence,
                    ..session
                });
            } else if session.presence.is_present() {
                let caller = (session.identity, id);
                self.game
                    .disconnect(caller, session.account(), &mut self.clock, out)?;
            }
        }
        Ok(())
    }

    pub(super) fn abandon(&mut self, attach: &Attach, out: &mut Output) {
        let claimed = match attach.claim {
            Claim::Open { nonce } => self.sessions.opened_with(attach.identity, nonce),
            Claim::Resume(id) => Some(id),
        };
        let has_it = |it: &&Session| it.presence.connection() == Some(attach.origin);
        match claimed.and_then(|id| self.sessions.get(id)).filter(has_it) {
            Some(session) => self.break_connection(session.id, CLOSED, out),
            None => {
                let error = ErrorCode::Unavailable.because(CLOSED);
                out.tell(attach.origin, NoticeBody::Rejected(error));
            }
        }
    }

    /// Carries out what the input's transactions ordered. The game hears of each leaving in a later
    /// tick, since ticks are what bound the work of many disconnects.
    pub(super) fn end_sessions(&mut self, out: &mut Output) {
        let remembers = Features::at(self.revision()).remembers_ended_sessions;
        for (Ending { player, reason }, spared) in std::mem::take(&mut self.game.endings) {
            if Features::at(self.revision()).ends_absent_sessions {
                let absent = self
                    .sessions
                    .left_by(player)
                    .filter(|&id| Some(id) != spared);
                for id in absent.collect::<Vec<_>>() {
                    probe::reached("world: the game ended an absent session");
                    let session = self.sessions.take(id);
                    if let (true, Presence::Absent { until }) = (remembers, session.presence) {
                        self.sessions.insert(session.revoked(until));
                    }
                }
            }
            let open = self
                .sessions
                .open_to(player)
                .filter(|&id| Some(id) != spared);
            for id in open.collect::<Vec<_>>() {
                probe::reached("world: the game ended a session");
                let mut session = self.sessions.take(id);
                if let Some(origin) = session.presence.connection() {
                    let error = ErrorCode::Forbidden.because(&reason);
                    out.tell(origin, NoticeBody::Detached(error));
                }
                let at = self.clock.time;
                session.presence = match remembers {
                    true => session.presence.then(Presence::Revoking { at }),
                    false => Presence::Ended { at },
                };
                self.sessions.insert(session);
            }
        }
    }

    pub(super) fn lose_node(&mut self, node: NodeId, boot: BootId, out: &mut Output) {
        while let Some(id) = self.sessions.first_attached_to(node, boot) {
            probe::reached("world: a session lost its node");
            self.break_connection(id, "this node was taken for dead; connect again", out);
        }
    }

    /// Starts the wait for a session's client, if it is attached.
    pub(super) fn break_connection(&mut self, id: SessionId, reason: &str, out: &mut Output) {
        let mut session = self.sessions.take(id);
        if let Presence::Attached(origin) = session.presence {
            let until = self.clock.time + PRESENCE_GRACE;
            session.presence = Presence::Awaited { until };
            let error = ErrorCode::Unavailable.because(reason);
            out.tell(origin, NoticeBody::Detached(error));
        }
        self.sessions.insert(session);
    }
}

/// Answers an attempt that is no newer than one which the session has seen. It changes nothing.
fn repeated(session: &Session, attach: &Attach) -> Verdict {
    probe::reached("world: an attach came late or twice");
    let is_latest = attach.attachment == session.attachment;
    match session.presence.connection() {
        Some(origin) if is_latest && origin == attach.origin => Ok(session.id),
        None if is_latest => {
            Err(ErrorCode::Unavailable.because("this connection was detached; connect again"))
        }
        _ => Err(moved_on()),
    }
}

fn moved_on() -> Error {
    ErrorCode::Superseded.because("the session has moved to a newer connection")
}

fn no_room() -> Error {
    ErrorCode::Overloaded.because("abandoned sessions take too much room, until some expire")
}
