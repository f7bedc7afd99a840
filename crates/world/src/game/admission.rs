//! Asking the game whether it would let in a player.
//!
//! For one who has no session, `connect` is run and always rolled back. Were it kept, the game would see an arrival for every
//! HTTP request, and no leaving.

use reprise_sandbox::{CallContext, Emitted, Finished, HostFault};
use reprise_types::{
    Account, Bytes, Data, Error, ErrorCode, FailureKind, Features, Identity, LogLine, ReducerId,
    SessionId, Timestamp, Trigger,
};

use super::{Game, Live, Rules, cost};
use crate::Output;
use crate::clock::Clock;

/// What the game's `connect` makes of a player.
#[derive(Debug)]
pub struct Admission {
    /// Why they may not come in, if they may not.
    pub verdict: Result<(), Error>,
    /// What it took to find out, in nominal microseconds.
    pub work_us: u32,
    /// A line for the log, if `connect` panicked, trapped or ran out of budget.
    pub crash: Option<LogLine>,
}

impl Admission {
    fn without_running(verdict: Result<(), Error>) -> Self {
        Self {
            verdict,
            work_us: 0,
            crash: None,
        }
    }
}

impl Game {
    /// For a query, which one copy answers alone. It changes nothing.
    pub(crate) fn admit_reader(
        &mut self,
        caller: Identity,
        account: Option<Bytes>,
        time: Timestamp,
        clock: &Clock,
    ) -> Result<Admission, HostFault> {
        let Some(reducer) = self.connect_for(caller) else {
            return Ok(Admission::without_running(Ok(())));
        };
        let arguments = match self
            .check_running()
            .and_then(|()| self.arguments(reducer, caller, account))
        {
            Ok(arguments) => arguments,
            Err(error) => return Ok(Admission::without_running(Err(error))),
        };
        let finished = self.run_and_roll_back(reducer, &arguments, caller, time, clock)?;
        let failure = finished.result.as_ref().err();
        Ok(Admission {
            crash: failure.and_then(|it| self.obituary(reducer, it, clock)),
            work_us: finished.work_us,
            verdict: verdict(finished),
        })
    }

    /// For a call in the log. Its time is charged with that call's.
    pub(crate) fn admit_caller(
        &mut self,
        caller: Identity,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Result<(), Error>, HostFault> {
        let Some(reducer) = self.connect_for(caller) else {
            return Ok(Ok(()));
        };
        if self.is_paused() && Features::at(clock.revision).pause_skips_connect {
            return Ok(self.check_running());
        }
        let arguments = match self.arguments(reducer, caller, self.account.clone()) {
            Ok(arguments) => arguments,
            Err(error) => return Ok(Err(error)),
        };
        let finished = self.run_and_roll_back(reducer, &arguments, caller, clock.time, clock)?;
        out.costs.extend(cost(reducer, caller, &finished));
        if let Err(failure) = &finished.result {
            out.logs.extend(self.obituary(reducer, failure, clock));
        }
        Ok(verdict(finished))
    }

    /// For a session, which is the one case in which what `connect` writes is kept.
    pub(crate) fn connect(
        &mut self,
        caller: Identity,
        session: SessionId,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Result<(), Error>, HostFault> {
        let Some(reducer) = self.tables().schema().reducer_for(Trigger::Connect) else {
            return Ok(Ok(()));
        };
        let arguments = match self.arguments(reducer, caller, self.account.clone()) {
            Ok(arguments) => arguments,
            Err(error) => return Ok(Err(error)),
        };
        let finished = self.run(reducer, &arguments, (caller, Some(session)), clock, out)?;
        // Clients give up when they are forbidden, and a lack of room is not the game's verdict.
        let may_retry = Features::at(clock.revision).connects_to_a_full_world;
        Ok(match finished.result {
            Err(failure) if may_retry && failure.kind == FailureKind::OutOfMemory => {
                Err(ErrorCode::Overloaded.because(failure.message))
            }
            _ => verdict(finished),
        })
    }

    /// What `connect` is given. A gateway that has yet to hear of an upgrade sends no account, and its player
    /// must not be passed off as a guest.
    fn arguments(
        &self,
        connect: ReducerId,
        caller: Identity,
        account: Option<Bytes>,
    ) -> Result<Bytes, Error> {
        if self
            .tables()
            .schema()
            .reducer(connect)
            .parameters
            .is_empty()
        {
            return Ok(Bytes::new());
        }
        account_of(caller, account.as_ref(), self.assumes_accounts).ok_or_else(|| {
            ErrorCode::Unavailable.because("an upgrade has just changed `connect`; try again")
        })
    }

    /// Runs `connect` for a player who is about to leave, whatever it makes of them, and returns its work. Their
    /// session is from before the game took accounts, so it has a blank one, as in `disconnect`.
    pub(crate) fn connect_leaver(
        &mut self,
        (caller, session): (Identity, SessionId),
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<u32, HostFault> {
        let Some(reducer) = self.tables().schema().reducer_for(Trigger::Connect) else {
            return Ok(0);
        };
        self.account = account_of(caller, None, true);
        let arguments = self.arguments(reducer, caller, self.account.clone());
        let arguments = arguments.expect("every caller has an account, if only a blank one");
        let finished = self.run(reducer, &arguments, (caller, Some(session)), clock, out);
        self.account = None;
        Ok(finished?.work_us)
    }

    /// Tells the game that a player has left.
    pub(crate) fn disconnect(
        &mut self,
        (caller, session): (Identity, SessionId),
        account: Option<Bytes>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Finished, HostFault> {
        // A session from before the game took accounts has none, and nothing would try this again.
        let is_assumed = Features::at(clock.revision).disconnect_assumes_account;
        self.account = account_of(caller, account.as_ref(), is_assumed);
        let finished = self.hook(Trigger::Disconnect, (caller, Some(session)), clock, out);
        self.account = None;
        finished
    }

    /// Administrators are always let in, so that no module can lock them out.
    fn connect_for(&self, caller: Identity) -> Option<ReducerId> {
        let is_asked = !caller.is_owner() && matches!(self.rules, Rules::Module(_));
        let schema = self.tables().schema();
        schema.reducer_for(Trigger::Connect).filter(|_| is_asked)
    }

    fn run_and_roll_back(
        &mut self,
        reducer: ReducerId,
        arguments: &[u8],
        caller: Identity,
        time: Timestamp,
        clock: &Clock,
    ) -> Result<Finished, HostFault> {
        self.show_outside(clock.revision);
        let Rules::Module(live) = &mut self.rules else {
            unreachable!("only a module is asked")
        };
        let context = CallContext {
            reducer,
            arguments,
            caller,
            session: None,
            sequence: None,
            time,
            position: clock.position,
            // The real seed is for the call that follows, and a refusal's text must not give it away.
            seed: [0; 16],
            budget_us: live.budget_us(self.store.tables().schema().reducer(reducer)),
            revision: clock.revision,
        };
        live.show_account(Some(&Bytes::copy_from_slice(arguments)), false, caller);
        let finished = (live.instance).call(&mut self.store, context, &mut Emitted::default());
        self.collect_requests(false, clock);
        self.store.rollback();
        finished
    }
}

impl Live {
    /// Lets the next call read its caller's account.
    pub(super) fn show_account(
        &mut self,
        logged: Option<&Bytes>,
        is_assumed: bool,
        caller: Identity,
    ) {
        if let Some(call) = self.instance.outside() {
            call.account = account_of(caller, logged, is_assumed);
        }
    }
}

/// The caller's packed `Option<Account>`, unless they have an account that the log does not show.
fn account_of(caller: Identity, logged: Option<&Bytes>, is_assumed: bool) -> Option<Bytes> {
    match logged {
        Some(account) => Some(account.clone()),
        None if caller.is_guest() || caller.is_owner() || caller == Identity::WORLD => {
            Some(Bytes::from_static(&[0]))
        }
        None => is_assumed.then(|| Some(Account::default()).to_packed().into()),
    }
}

fn verdict(finished: Finished) -> Result<(), Error> {
    (finished.result.map(drop)).map_err(|failure| ErrorCode::Forbidden.because(failure.message))
}
