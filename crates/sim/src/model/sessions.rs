//! Sessions: who is present, and which of their calls have run.

use std::collections::BTreeMap;

use reprise_types::input::{Attach, Beginning, Call, Claim, Origin};
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::{BootId, ErrorCode, Features, Identity, NodeId, Position, Sequence, SessionId};
use reprise_types::{Timestamp, Trigger};
use reprise_world::limits::{MAX_COUNTED_POSITION, UNKNOWN_POSITIONS};

use super::{Fate, Model, Source, Told};

pub(super) struct Session {
    identity: Identity,
    nonce: u64,
    attachment: u64,
    connection: Option<Origin>,
    /// Whether the game has seen the player arrive, and not yet leave.
    is_present: bool,
    /// Whether an upgrade has added `connect`, and that has yet to run for a player who is present.
    is_unannounced: bool,
    /// Whether the game has ended it, and has yet to see the player leave.
    has_ended: bool,
    /// Whether the game has ended it, under a revision that then keeps it to turn its client away.
    is_revoked: bool,
    /// Without a connection, when the player leaves or, after that, when the session ends.
    deadline: Timestamp,
    settled: Sequence,
    acknowledged: Sequence,
    /// Every outcome, for ever: when a receipt may be dropped is the real world's problem.
    outcomes: BTreeMap<Sequence, Fate>,
}

impl Session {
    fn is_open(&self) -> bool {
        self.is_present && !self.has_ended && !self.is_revoked
    }
}

impl Model {
    /// The sessions that the world takes to have a connection.
    pub(crate) fn attached(&self) -> impl Iterator<Item = SessionId> {
        let sessions = self.sessions.iter();
        sessions.filter_map(|(id, it)| it.connection.map(|_| *id))
    }

    /// A later world of a name, and a later era, use no position and no session of an earlier one.
    pub(super) fn begin_history(&mut self, beginning: Beginning) {
        let now = self.time.0.cast_unsigned();
        if self.position == Position(1) {
            self.revision = beginning.revision;
            if let Some(last) = beginning.predecessors {
                self.position = Position(now.max(last.0 + 1));
            }
        }
        if beginning.era <= self.era {
            return;
        }
        if Features::at(self.revision).eras_pass_lost_successors {
            self.position = self
                .position
                .max(beginning.predecessors.unwrap_or_default());
        }
        let eras = beginning.era - std::mem::replace(&mut self.era, beginning.era);
        let first =
            now.max(self.position.0 + std::mem::take(&mut self.session_offset) + UNKNOWN_POSITIONS);
        self.position = Position(first + (eras - 1) * UNKNOWN_POSITIONS);
        self.sessions.retain(|_, it| it.is_present);
        for session in self.sessions.values_mut() {
            (session.has_ended, session.is_revoked) = (true, false);
            session.deadline = self.time;
            let origin = session.connection.take();
            (self.step.told).extend(origin.map(|it| (it, Told::Detached)));
        }
    }

    pub(super) fn end_sessions(&mut self) {
        for (player, spared) in std::mem::take(&mut self.step.endings) {
            let remembers = Features::at(self.revision).remembers_ended_sessions;
            if remembers {
                for (id, it) in &mut self.sessions {
                    it.is_revoked |= it.identity == player && !it.is_present && Some(*id) != spared;
                }
            } else if Features::at(self.revision).ends_absent_sessions {
                (self.sessions)
                    .retain(|id, it| it.identity != player || it.is_present || Some(*id) == spared);
            }
            let theirs = (self.sessions.iter_mut())
                .filter(|(id, it)| it.identity == player && it.is_open() && Some(**id) != spared);
            let mut theirs: Vec<_> = theirs.map(|(_, it)| it).collect();
            theirs.sort_by_key(|it| it.nonce);
            for session in theirs {
                (session.has_ended, session.is_revoked) = (!remembers, remembers);
                session.deadline = self.time;
                if let Some(origin) = session.connection.take() {
                    self.step.told.push((origin, Told::Detached));
                    self.turned_away.insert(player);
                }
            }
        }
    }

    pub(super) fn call(&mut self, call: &Call, is_throttled: bool) {
        let session = self.sessions.get_mut(&call.session);
        let Some(session) = session.filter(|it| it.is_open() && !it.is_unannounced) else {
            return;
        };
        session.acknowledged = session.acknowledged.max(call.acknowledged);
        session.settled = session.settled.max(call.acknowledged);
        let is_new = call.sequence > session.settled;
        if call.sequence <= session.acknowledged {
            let reply = Told::Reply(call.sequence, Fate::NotRun(ErrorCode::Malformed));
            return (self.step.told).extend(session.connection.map(|origin| (origin, reply)));
        }
        if is_new && call.after > session.settled {
            return;
        }

        session.settled = session.settled.max(call.sequence);
        if is_throttled && is_new {
            (session.outcomes).insert(call.sequence, Fate::NotRun(ErrorCode::Throttled));
        } else if let Some(invocation) = call.invocation.as_ref().filter(|_| is_new) {
            let (caller, source) = (session.identity, Source::Call(call.session, call.sequence));
            let fate = self.invoke(invocation, caller, source);
            (self.session(call.session).outcomes).insert(call.sequence, fate);
        }

        let session = &self.sessions[&call.session];
        let fate = session.outcomes.get(&call.sequence).cloned();
        let reply = Told::Reply(
            call.sequence,
            fate.unwrap_or(Fate::NotRun(ErrorCode::Superseded)),
        );
        (self.step.told).extend(session.connection.map(|origin| (origin, reply)));
    }

    pub(super) fn attach(&mut self, attach: &Attach) {
        let verdict = match attach.claim {
            Claim::Resume(id) => self.resume(id, attach),
            Claim::Open { nonce } => {
                let mut sessions = self.sessions.iter();
                match sessions.find(|(_, it)| (it.identity, it.nonce) == (attach.identity, nonce)) {
                    Some((&id, _)) => self.resume(id, attach),
                    None => self.open(nonce, attach),
                }
            }
        };
        let told = verdict.map_or_else(Told::Rejected, Told::Attached);
        self.step.told.push((attach.origin, told));
    }

    fn open(&mut self, nonce: u64, attach: &Attach) -> Result<SessionId, ErrorCode> {
        let draws = Features::at(self.revision).offset_session_ids
            && self.position.0 <= MAX_COUNTED_POSITION;
        if draws && self.session_offset == 0 {
            self.session_offset = reprise_world::session_offset(self.seed);
        }
        let id = SessionId(self.position.0 + self.session_offset);
        if !self.is_published() {
            return Err(ErrorCode::UnknownWorld);
        }
        self.connect(attach.identity, id)?;

        let session = Session {
            identity: attach.identity,
            nonce,
            attachment: attach.attachment,
            connection: Some(attach.origin),
            is_present: true,
            is_unannounced: false,
            has_ended: false,
            is_revoked: false,
            deadline: self.time,
            settled: Sequence(0),
            acknowledged: Sequence(0),
            outcomes: BTreeMap::new(),
        };
        self.sessions.insert(id, session);
        Ok(id)
    }

    fn resume(&mut self, id: SessionId, attach: &Attach) -> Result<SessionId, ErrorCode> {
        let opens_anew = Features::at(self.revision).new_tokens_open_new_sessions;
        let session = self.sessions.get_mut(&id).filter(|it| !it.has_ended);
        let session = session.ok_or(ErrorCode::SessionExpired)?;
        if session.identity != attach.identity {
            let tokens = [session.identity, attach.identity].map(|it| it.administrator_number());
            return Err(match tokens {
                [Some(_), Some(_)] if opens_anew && !session.is_revoked => {
                    ErrorCode::SessionExpired
                }
                _ => ErrorCode::Forbidden,
            });
        }
        if session.is_revoked {
            self.turned_away.insert(attach.identity);
            return Err(ErrorCode::Forbidden);
        }
        if attach.attachment <= session.attachment {
            return match (attach.attachment == session.attachment, session.connection) {
                (true, Some(origin)) if origin == attach.origin => Ok(id),
                (true, None) => Err(ErrorCode::Unavailable),
                _ => Err(ErrorCode::Superseded),
            };
        }

        session.attachment = attach.attachment;
        let (displaced, was_present) = (session.connection, session.is_present);
        (self.step.told).extend(displaced.map(|origin| (origin, Told::Detached)));
        if !was_present || session.is_unannounced {
            self.connect(attach.identity, id)?;
        }
        let session = self.session(id);
        session.is_unannounced = false;
        (session.connection, session.is_present) = (Some(attach.origin), true);
        Ok(id)
    }

    pub(super) fn detach(&mut self, id: SessionId, attachment: u64, for_good: bool) {
        if (self.sessions.get(&id)).is_some_and(|it| it.attachment == attachment) {
            self.disconnect(id);
            let (time, session) = (self.time, self.session(id));
            if for_good && std::mem::take(&mut session.is_unannounced) {
                (session.has_ended, session.is_revoked) = (true, false);
                session.deadline = time;
                let identity = session.identity;
                self.hook(Trigger::Connect, identity, Source::Hook(id));
            } else if for_good {
                self.see_out(id);
                self.sessions.remove(&id);
            }
        }
    }

    pub(super) fn abandon(&mut self, attach: &Attach) {
        let mut sessions = self.sessions.iter();
        match sessions.find(|(_, it)| it.connection == Some(attach.origin)) {
            Some((&id, _)) => self.disconnect(id),
            None => (self.step.told).push((attach.origin, Told::Rejected(ErrorCode::Unavailable))),
        }
    }

    pub(super) fn lose_process(&mut self, node: NodeId, boot: BootId) {
        let is_there = |origin: Origin| (origin.node, origin.boot) == (node, boot);
        let lost = (self.sessions.iter()).filter(|(_, it)| it.connection.is_some_and(is_there));
        for id in lost.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.disconnect(id);
        }
    }

    /// An upgrade has added `connect`. A game that `owes_disconnect` still counts its players as present.
    pub(super) fn have_everyone_arrive_again(&mut self, owes_disconnect: bool) {
        let (departure, expiry) = (self.time + PRESENCE_GRACE, self.expiry());
        self.sessions
            .retain(|_, it| owes_disconnect || !it.has_ended);
        let mut present = Vec::from_iter(self.sessions.values_mut().filter(|it| it.is_present));
        present.sort_by_key(|it| (it.identity, it.nonce));
        for session in present {
            if let Some(origin) = session.connection.take() {
                self.step.told.push((origin, Told::Detached));
                session.deadline = departure;
            }
            session.is_unannounced = owes_disconnect;
            if !owes_disconnect {
                (session.is_present, session.deadline) = (false, expiry);
            }
        }
    }

    /// Moves on the sessions whose time has come, as far as the position `end` allows.
    pub(super) fn expire_sessions(&mut self, cutoff: Timestamp, end: Position) {
        let waiting = (self.sessions.iter()).filter(|(_, it)| it.connection.is_none());
        let mut due: Vec<_> = waiting.map(|(id, it)| (it.deadline, *id)).collect();
        due.retain(|(deadline, id)| match self.sessions[id].is_present {
            true => *deadline <= self.time,
            false => *deadline <= cutoff,
        });
        due.sort_unstable();

        let has_hook = self.state.schema().reducer_for(Trigger::Disconnect);
        for (place, (_, id)) in due.into_iter().enumerate() {
            if !self.sessions[&id].is_present {
                self.sessions.remove(&id);
            } else if place > 0 && has_hook.is_some() && self.next_position() > end {
                return;
            } else {
                self.session(id).deadline = self.expiry();
                self.see_out(id);
                if self.sessions[&id].has_ended {
                    self.sessions.remove(&id);
                }
            }
        }
    }

    fn disconnect(&mut self, id: SessionId) {
        if let Some(origin) = self.session(id).connection.take() {
            self.session(id).deadline = self.time + PRESENCE_GRACE;
            self.step.told.push((origin, Told::Detached));
        }
    }

    fn see_out(&mut self, id: SessionId) {
        let session = self.session(id);
        let identity = session.identity;
        if std::mem::take(&mut session.is_present) {
            if std::mem::take(&mut session.is_unannounced) {
                self.hook(Trigger::Connect, identity, Source::Hook(id));
            }
            self.hook(Trigger::Disconnect, identity, Source::Hook(id));
        }
    }

    fn session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.get_mut(&id).expect("it was looked up")
    }
}
