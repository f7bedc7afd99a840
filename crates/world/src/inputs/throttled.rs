//! Attempts that the primary's scheduler had no time for.
//!
//! The refusal is logged in the attempt's place, so that it is settled in order with the caller's
//! other calls, and with any repeat of the same one.

use std::time::Duration;

use reprise_sandbox::HostFault;
use reprise_types::input::{Attempt, Throttled};
use reprise_types::{Answer, Error, ErrorCode, Identity, ReducerId, Trigger, probe};

use super::keyed::Reach;
use crate::{NoticeBody, Output, Refusal, World};

impl World {
    pub(super) fn throttle(
        &mut self,
        input: &Throttled,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        probe::reached("world: an attempt is throttled");
        let schema = self.tables().schema();
        let reducer = match input.attempt {
            Attempt::Attach(_) => schema.reducer_for(Trigger::Connect),
            _ => schema.reducer_id(&input.reducer),
        };
        let error = self.report_refusal(reducer, input.caller, out);
        let error = error.retry_after(Duration::from_millis(input.retry_after_ms.into()));

        match input.attempt {
            Attempt::Call(ref call) => self.settle(call, Some(&error), out)?,
            // A receipt would refuse the very retry that the caller is told to make.
            Attempt::Request {
                origin,
                key,
                action,
            } => {
                let first = self.first_answer(input.caller, key, action);
                out.tell(
                    origin,
                    NoticeBody::Answered(first.unwrap_or(Answer::Refused(error))),
                );
            }
            Attempt::Sent {
                origin,
                key,
                hashes,
            } => {
                let first = self.recall((input.caller, key), Reach::World, hashes, &input.reducer);
                out.tell(
                    origin,
                    first.unwrap_or(NoticeBody::Answered(Answer::Refused(error))),
                );
            }
            Attempt::Attach(to) => out.tell(to, NoticeBody::Rejected(error)),
        }
        Ok(())
    }

    fn report_refusal(&self, id: Option<ReducerId>, caller: Identity, out: &mut Output) -> Error {
        let Some(reducer) = id else {
            return ErrorCode::Throttled.because("the world has no time for that now");
        };
        out.refusals.push(Refusal { reducer, caller });
        let name = &self.tables().schema().reducer(reducer).name;
        let problem = format!("calls to `{name}` have been taking too much of the world's time");
        ErrorCode::Throttled.because(problem)
    }
}
