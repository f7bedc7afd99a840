//! A restore, as the new world sees it: a few inputs in its own log. So it needs nothing of
//! replication that a call does not, and every copy checks the hash for itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_sandbox::{HostFault, LoadError};
use reprise_types::input::{Ancestor, Restoration, Succession};
use reprise_types::limits::{MAX_ACCOUNT_BYTES, MAX_NAME_BYTES};
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, Features, Identity, Outcome, Position, SessionId, Timestamp,
    probe,
};

use crate::game::in_steps;
use crate::keys::Keys;
use crate::limits::{
    LEAST_RESTORED_SESSIONS, MAX_ANCESTORS, MAX_SESSIONS, MAX_TEMPLATE_TIMER_BYTES,
    RESTORED_SESSION_BYTES,
};
use crate::receipt_room::room;
use crate::sessions::{KeptAccount, Presence, Receipts, Session};
use crate::{Output, World};

const TOO_MANY_PLAYERS: &str = "the world's quota has no room for so many players; raise it";

/// By the sessions that they belong to.
pub(crate) type CarriedAccounts = BTreeMap<SessionId, Bytes>;

/// The presence of a session that was the template's, and never the match's.
const INHERITED: Presence = Presence::Ended { at: Timestamp(0) };

impl World {
    /// The steps that give a new world this one's state, with about `step_bytes` of rows in each.
    /// There are none without a module. The new world is paused if this one is.
    pub fn restoration(&self, step_bytes: usize) -> Option<impl Iterator<Item = Restoration>> {
        let (counters, state) = (self.game.counters(), self.game.carried_hash());
        let open = Restoration::Open {
            counters: counters.clone(),
            present: self.sessions.present(),
            state,
        };
        let rows = self
            .keys
            .rows()
            .filter(|_| !probe::planted("restore-without-receipts"));
        let mut receipts = in_steps(rows, step_bytes);
        // The position and the time must go even if there is no receipt.
        let first = receipts.next().unwrap_or_default();
        let carry = move |receipts| Restoration::Carry {
            counters: counters.clone(),
            state,
            position: self.clock.high_mark(),
            time: self.time(),
            receipts,
        };
        let carried = [first]
            .into_iter()
            .chain(receipts)
            .chain(self.carried_upgrade())
            .map(carry);
        let (rows, failed) = (
            self.game.filling(step_bytes)?,
            self.game.failed_timer_steps(step_bytes),
        );
        let outside = self.game.outside.restoration(step_bytes);
        let ancestors = Some(self.ancestors.clone()).filter(|it| !it.is_empty());
        Some(
            rows.chain(failed)
                .chain(ancestors.map(Restoration::Ancestors))
                .chain(self.game.conversions_step())
                .chain(self.game.retired_names_step())
                .chain(outside)
                .chain(self.session_steps(step_bytes))
                .chain(carried)
                .chain([if self.is_paused() { paused(open) } else { open }]),
        )
    }

    /// The worlds that this one comes from, the latest last.
    pub fn ancestors(&self) -> &[Ancestor] {
        &self.ancestors
    }

    /// Whether nothing says if it is a fork. Before revision 8 no world was told, so any whose outbox is held may be
    /// one, unless it has taken another's place or is a match.
    pub(crate) fn may_be_fork(&self) -> bool {
        if Features::at(self.revision()).knows_provenance {
            return self.game.outside.lineage.may_be_fork;
        }
        self.game.outside.is_held && !self.is_successor() && self.keys.match_opening().is_none()
    }

    fn is_successor(&self) -> bool {
        (self.ancestors.last()).is_some_and(|it| it.succession != Succession::Copy)
    }

    /// Prepares a replayed state for a world that is restored from the one with this name and nonce. With `None` it
    /// is for a fork, which has no ancestors.
    pub fn bequeath(&mut self, from: Option<(&str, u64)>, succession: Succession) {
        let position = self.position();
        match from {
            Some((name, nonce)) => self.ancestors.push(Ancestor {
                nonce,
                name: name.to_owned(),
                position,
                succession,
            }),
            None => self.ancestors.clear(),
        }
    }

    /// The steps for a match, which has none of this world's players, receipts, secrets, webhooks or outbox.
    /// It has the rows that their `connect` wrote, so it must see those players leave.
    pub fn template(&self, step_bytes: usize) -> Option<impl Iterator<Item = Restoration>> {
        let (present, sessions) = match Features::at(self.revision()).template_players_leave {
            true => (self.sessions.present(), self.session_steps(step_bytes)),
            false => Default::default(),
        };
        let counters = self.game.counters();
        let state = self.game.outside.template_hash(self.game.hash());
        // Its rows hold this world's time, which may be ahead of the calendars. No client has seen it at any position.
        let carry = Restoration::Carry {
            counters: counters.clone(),
            state,
            position: Position(0),
            time: self.time(),
            receipts: Vec::new(),
        };
        let open = Restoration::Open {
            counters,
            present,
            state,
        };
        let failed = match self.failed_timers().bytes() <= MAX_TEMPLATE_TIMER_BYTES {
            true => self.game.failed_timer_steps(step_bytes),
            false => Vec::new(),
        };
        let outside = (self.game.outside).template(step_bytes, self.may_be_fork(), self.revision());
        let rows = self.game.filling(step_bytes)?;
        let is_readable = Features::at(self.revision()).restores_conversions;
        Some(
            rows.chain(failed)
                .chain(self.game.conversions_step().filter(|_| is_readable))
                .chain(self.game.retired_names_step())
                .chain(outside)
                .chain(sessions)
                .chain([carry, open]),
        )
    }

    /// What the game needs in order to see out the sessions that the opening names.
    fn session_steps(&self, step_bytes: usize) -> Vec<Restoration> {
        let ids = self.sessions.present();
        let present = ids.iter().filter_map(|it| self.sessions.get(it.1));
        let accounts = Vec::from_iter(
            present
                .clone()
                .filter_map(|it| Some((it.id, it.account()?))),
        );
        let unannounced = present.filter(|it| it.presence.is_unannounced());
        let unannounced = Vec::from_iter(unannounced.map(|it| it.id));
        let steps = accounts.chunks(step_bytes.div_ceil(MAX_ACCOUNT_BYTES).max(1));
        (steps.map(|it| Restoration::Accounts(it.to_vec())))
            .chain((!unannounced.is_empty()).then_some(Restoration::Unannounced(unannounced)))
            .collect()
    }

    /// Runs a hook of a session that is leaving. What it sends for a template's player is sent by the template, and not
    /// again by each match.
    pub(super) fn run_leavers_hook<T>(
        &mut self,
        presence: Presence,
        hook: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outside = (presence == INHERITED).then(|| self.game.outside.clone());
        let ran = hook(self);
        if let Some(outside) = outside {
            self.game.outside = outside;
        }
        ran
    }

    /// As `restoration`, but the new world runs no reducer until its next publish.
    pub fn paused_restoration(
        &self,
        step_bytes: usize,
    ) -> Option<impl Iterator<Item = Restoration>> {
        Some(self.restoration(step_bytes)?.map(paused))
    }

    /// Fails if this caller may not take the step here, whatever it holds.
    fn check_restoration(&self, step: &Restoration, caller: Identity) -> Result<(), Error> {
        let refuse = |code: ErrorCode, problem: &str| Err(code.because(problem));
        if self.is_published() && !probe::planted("restore-over-live-world") {
            let problem =
                "that world is live, and a restore never overwrites one; choose a new name";
            return refuse(ErrorCode::Forbidden, problem);
        }

        if matches!(step, Restoration::Begin { .. })
            && Features::at(self.revision()).restores_erase_no_orders
            && self.game.check_restoring().is_err()
            && self.game.outside.has_orders()
        {
            let problem = "that world has settings, secrets or senders, which a restore would erase; \
                           delete it, or choose a new name";
            return refuse(ErrorCode::Forbidden, problem);
        }

        if let Restoration::Open { present, .. } | Restoration::OpenPaused { present, .. } = step
            && !self.has_room_for_sessions(present.len())
        {
            return refuse(ErrorCode::TooLarge, TOO_MANY_PLAYERS);
        }

        if let Restoration::Carry { position, .. } = step
            && !self.clock.may_leap_beyond(*position, caller)
        {
            let problem = "the old world's position is too high for this token to go on from; restore it \
                           under its own name, or with the cluster's admin token";
            return refuse(ErrorCode::Forbidden, problem);
        }
        Ok(())
    }

    pub(super) fn take_restoration(
        &mut self,
        step: &Restoration,
        caller: Identity,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        if let Err(error) = self.check_restoration(step, caller) {
            return Ok(Answer::NeverRuns(error));
        }
        let revision = self.clock.revision;
        let taken = match step {
            Restoration::Begin {
                module,
                metering,
                ceiling_us,
            } => self.begin_restoring(module, *metering, *ceiling_us)?,
            Restoration::Rows { table, rows } => self.game.put_back(*table, rows, caller, revision),
            Restoration::FailedTimers {
                form,
                timers,
                discarded,
            } => self
                .game
                .restore_failed_timers(form, timers, *discarded, revision),
            &Restoration::Provenance(it) => {
                (self.game.check_restoring()).map(|()| self.game.outside_mut().take_provenance(it))
            }
            Restoration::Accounts(accounts) => self.carry_accounts(accounts),
            Restoration::Unannounced(ids) => self.carry_unannounced(ids),
            Restoration::Ancestors(all) => self.carry_ancestors(all),
            Restoration::Conversions(forms) => self.game.put_back_conversions(forms),
            Restoration::RetiredNames(names) => self.game.put_back_retired_names(names),
            Restoration::Outside(pieces) => self.game.put_back_outside(pieces, caller, revision),
            Restoration::Carry {
                counters,
                state,
                position,
                time,
                receipts,
            } => self.game.complete(counters, *state).and_then(|()| {
                self.go_on_from(*position, *time, caller);
                out.has_leapt = true;
                self.carry_receipts(receipts, caller)
            }),
            Restoration::Open {
                counters,
                present,
                state,
            }
            | Restoration::OpenPaused {
                counters,
                present,
                state,
            } => {
                let is_paused = matches!(step, Restoration::OpenPaused { .. });
                (self.game.open(counters, *state, is_paused)).map(|()| self.reopen(present, out))
            }
        };
        if let Err(problem) = taken {
            return Ok(Answer::NeverRuns(ErrorCode::BadArguments.because(problem)));
        }
        let (position, result) = (self.clock.position, Ok(Bytes::new()));
        Ok(Answer::Ran(Outcome { position, result }))
    }

    /// Erases whatever an earlier restore has sent. The inner error is the module's.
    fn begin_restoring(
        &mut self,
        module: &Bytes,
        metering: u32,
        ceiling_us: u32,
    ) -> Result<Result<(), String>, HostFault> {
        let revision = self.clock.revision;
        let since = Features::at(revision)
            .openings_follow_their_beginning
            .then_some(self.clock.position);
        match self
            .game
            .begin_restoring(module, metering, ceiling_us, since)
        {
            Ok(()) => {}
            Err(LoadError::Invalid(problem)) => return Ok(Err(problem)),
            Err(LoadError::Host(fault)) => return Err(fault),
        }
        self.forget_carried_receipts();
        self.ancestors.clear();
        self.game.outside = self.game.outside.before_restore(revision).into();
        Ok(Ok(()))
    }

    /// Takes up where the old world stood. A template gives its matches no position.
    fn go_on_from(&mut self, position: Position, time: Timestamp, caller: Identity) {
        if !probe::planted("successor-without-a-leap") {
            self.clock.leap_beyond(position, time, caller);
        }
        let (is_match, is_successor) = (position == Position(0), self.is_successor());
        (self.game.outside_mut()).settle_provenance(is_match, is_successor);
    }

    /// A tenant may bring as many as the old world's players and its own token could have had.
    fn carry_receipts(&mut self, receipts: &[Bytes], caller: Identity) -> Result<(), String> {
        // From revision 5, its players may have had a loan.
        let rooms = if Features::at(self.revision()).receipt_loans {
            5
        } else {
            3
        };
        // One more is for those that it had retained.
        let retains = self.retains_keys();
        let rooms = rooms + u64::from(retains);
        let most_bytes = match caller {
            Identity::OWNER => u64::MAX,
            _ => rooms * room(self.room().quota_bytes, self.revision()),
        };
        self.is_carrying = true;
        let retains = retains.then(|| Features::at(self.revision()));
        (self.keys).put_back(receipts, self.clock.receipt_expiry(), most_bytes, retains)
    }

    fn carry_ancestors(&mut self, all: &[Ancestor]) -> Result<(), String> {
        if !Features::at(self.revision()).bare_worlds_know_ancestors {
            self.game.check_restoring()?;
        }
        if all.iter().any(|it| it.name.len() > MAX_NAME_BYTES) {
            return Err("an ancestor's name is longer than any world's".into());
        }
        self.ancestors = all[all.len().saturating_sub(MAX_ANCESTORS)..].to_vec();
        Ok(())
    }

    fn carry_accounts(&mut self, accounts: &[(SessionId, Bytes)]) -> Result<(), String> {
        let is_new = |it: &&(SessionId, Bytes)| !self.carried_accounts.contains_key(&it.0);
        let count = self.carried_accounts.len() + accounts.iter().filter(is_new).count();
        if count > MAX_SESSIONS || !self.has_room_for_sessions(count) {
            return Err(TOO_MANY_PLAYERS.into());
        }
        if accounts.iter().any(|it| it.1.len() > MAX_ACCOUNT_BYTES) {
            return Err(format!(
                "an account takes at most {MAX_ACCOUNT_BYTES} bytes"
            ));
        }
        // The bytes may be a small part of a large entry.
        let copies = accounts
            .iter()
            .map(|it| (it.0, Bytes::copy_from_slice(&it.1)));
        Arc::make_mut(&mut self.carried_accounts).extend(copies);
        Ok(())
    }

    fn carry_unannounced(&mut self, ids: &[SessionId]) -> Result<(), String> {
        self.game.check_restoring()?;
        if ids.len() > MAX_SESSIONS || !self.has_room_for_sessions(ids.len()) {
            return Err(TOO_MANY_PLAYERS.into());
        }
        self.carried_unannounced = Arc::new(ids.iter().copied().collect());
        Ok(())
    }

    /// The tables of a restore that never opened have been dropped. Its receipts would claim that calls
    /// have run which are in none of this world's rows.
    pub(super) fn forget_carried_receipts(&mut self) {
        self.carried_accounts = Arc::default();
        self.carried_unannounced = Arc::default();
        if std::mem::take(&mut self.is_carrying) {
            self.keys = Keys::new();
        }
    }

    /// The sessions of a restore have cost no one a connection, so the quota bounds them.
    fn has_room_for_sessions(&self, count: usize) -> bool {
        let room = self.room().quota_bytes.unwrap_or(u64::MAX);
        let most = (room / RESTORED_SESSION_BYTES).max(LEAST_RESTORED_SESSIONS);
        count as u64 <= most || !Features::at(self.revision()).bounded_restored_sessions
    }

    /// No session outlives a restore, since its calls may have been undone. But the game must still
    /// see its players leave, so each comes back as one that has ended.
    fn reopen(&mut self, present: &[(Identity, SessionId)], out: &mut Output) {
        out.published = true;
        self.is_carrying = false;
        if !probe::planted("successor-without-a-leap") {
            self.clock.leap();
        }
        self.clock.begin_input();
        // The list is the caller's word, and no session may share an id with another, now or later.
        let sessions = present
            .iter()
            .take(MAX_SESSIONS)
            .map(|&(who, id)| (id, who));
        let sessions: BTreeMap<_, _> = sessions.collect();
        let accounts = std::mem::take(&mut self.carried_accounts);
        let unannounced = std::mem::take(&mut self.carried_unannounced);
        // Only a match comes to its opening with an outbox that is not held.
        let is_match =
            Features::at(self.revision()).template_players_leave && !self.game.outside.is_held;
        if self.game.outside.is_fork() || self.game.outside.lineage.may_be_fork {
            self.game.outside_mut().is_held = true;
        }
        if is_match && Features::at(self.revision()).matches_refuse_earlier_sessions {
            self.keys.note_match_opening(self.clock.position);
        }
        let presence = match is_match {
            true => INHERITED,
            false => Presence::Ended {
                at: self.clock.time,
            },
        };
        for (&id, &identity) in sessions.range(..SessionId(self.clock.position.0)) {
            self.sessions.insert(Session {
                id,
                identity,
                nonce: id.0,
                attachment: u32::MAX.into(),
                presence: match unannounced.contains(&id) {
                    true => presence.unannounced(),
                    false => presence,
                },
                receipts: Receipts::default(),
                account: accounts.get(&id).map(|it| KeptAccount::new(it)),
            });
        }
    }
}

fn paused(step: Restoration) -> Restoration {
    match step {
        Restoration::Open {
            counters,
            present,
            state,
        } => Restoration::OpenPaused {
            counters,
            present,
            state,
        },
        step => step,
    }
}
