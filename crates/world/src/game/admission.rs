//! Asking the game whether it would let in a player who has no session.
//!
//! `connect` is run and always rolled back. Were it kept, the game would see an arrival for every
//! HTTP request, and no leaving.

use reprise_sandbox::{CallContext, Emitted, HostFault};
use reprise_types::{Error, ErrorCode, Identity, Timestamp, Trigger};

use super::{Game, Rules};
use crate::clock::Clock;

/// What the game's `connect` makes of a player.
#[derive(Debug)]
pub struct Admission {
    /// Why they may not come in, if they may not.
    pub verdict: Result<(), Error>,
    /// What it took to find out, in nominal microseconds.
    pub work_us: u32,
}

impl Game {
    /// Changes nothing. Administrators are always let in, so that no module can lock them out.
    pub(crate) fn admit(
        &mut self,
        caller: Identity,
        time: Timestamp,
        clock: &Clock,
    ) -> Result<Admission, HostFault> {
        let schema = self.store.tables().schema();
        let hook = (!caller.is_owner()).then(|| schema.reducer_for(Trigger::Connect));
        let (Rules::Module(live), Some(reducer)) = (&mut self.rules, hook.flatten()) else {
            let (verdict, work_us) = (Ok(()), 0);
            return Ok(Admission { verdict, work_us });
        };

        let context = CallContext {
            reducer,
            arguments: &[],
            caller,
            session: None,
            time,
            position: clock.position,
            // The real seed is for the call that follows, and a refusal's text must not give it away.
            seed: [0; 16],
            budget_us: live.budget_us(schema.reducer(reducer)),
            revision: clock.revision,
        };
        let finished = (live.instance).call(&mut self.store, context, &mut Emitted::default());
        self.store.rollback();
        finished.map(|it| Admission {
            verdict: (it.result.map(drop)).map_err(|it| ErrorCode::Forbidden.because(it.message)),
            work_us: it.work_us,
        })
    }
}
