//! Running a reducer for a caller who may be barred from it, and charging them for it.

use reprise_sandbox::{Finished, HostFault};
use reprise_types::probe::reached;
use reprise_types::{Error, Identity, ReducerId, SessionId, Trigger};

use super::{Game, cost};
use crate::clock::Clock;
use crate::{Output, Party};

impl Game {
    /// The inner error says that the reducer did not run, and when it might.
    #[inline]
    pub(crate) fn run_rationed(
        &mut self,
        reducer: ReducerId,
        arguments: &[u8],
        (caller, session): (Identity, Option<SessionId>),
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Result<Finished, Error>, HostFault> {
        self.rationed(
            reducer,
            (caller, session),
            clock,
            out,
            |game, clock, out| game.run(reducer, arguments, (caller, session), clock, out),
        )
    }

    /// Lets `run` run the reducer unless the caller is barred from it, and charges them for the work.
    #[inline]
    pub(super) fn rationed(
        &mut self,
        reducer: ReducerId,
        (caller, session): (Identity, Option<SessionId>),
        clock: &mut Clock,
        out: &mut Output,
        run: impl FnOnce(&mut Self, &mut Clock, &mut Output) -> Result<Finished, HostFault>,
    ) -> Result<Result<Finished, Error>, HostFault> {
        let last_regular = self.tabs.last_regular();
        // Whoever is arriving is a newcomer, however old their session.
        let is_arriving = self.tables().schema().reducer(reducer).trigger == Trigger::Connect;
        let parties = || Party::of_call(caller, session.filter(|_| !is_arriving), last_regular);

        if let Some((party, until, cause)) = self.tabs.obstacle(reducer, parties(), clock.time) {
            reached("world: a call in the log is throttled");
            let name = &self.tables().schema().reducer(reducer).name;
            return Ok(Err(party.refusal(name, cause, until.since(clock.time))));
        }

        let finished = run(self, clock, out)?;
        if let Some(cost) = cost(reducer, caller, &finished) {
            parties().for_each(|party| self.tabs.charge(party, cost, cost.cause(), clock, out));
        }
        Ok(Ok(finished))
    }
}
