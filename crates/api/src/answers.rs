//! What a request does once a world has answered its input.

use reprise_actor::{Effect, RequestKind, Ticket};
use reprise_types::json::from_unreadable_result;
use reprise_types::{Answer, Error, ErrorCode, Outcome, Type, WorldId};
use serde_json::Value as Json;

use crate::{Api, describe, writes};
use crate::{PendingRequest, Requester, Wait};

/// A refusal of one copy of a request, while another copy may still run.
fn in_doubt(mut error: Error) -> Error {
    let message = format!("{}; retry with the same idempotency key", error.message);
    (error.code, error.message) = (ErrorCode::Unknown, message);
    error
}

impl PendingRequest {
    /// The answer as this kind of request gives it.
    fn shape(&self, answer: &Answer, usual: Result<Json, Error>) -> Result<Json, Error> {
        match self.kind {
            RequestKind::Import { .. } => describe::import(answer),
            RequestKind::Write { .. } => writes::describe_answer(answer),
            _ => usual,
        }
    }
}

impl Api<'_> {
    /// An answer from a receipt comes with the type of its result, or with `Some(None)` if the world no longer
    /// knows that.
    pub fn on_request_answered(
        &mut self,
        from: WorldId,
        ticket: Ticket,
        answer: &Answer,
        recalled: Option<Option<&Type>>,
    ) {
        let Some(mut pending) = self.take_awaiting(from, ticket) else {
            return;
        };
        if let Err(error) = self.check_still_allowed(&pending) {
            return self.fail(pending.requester, error);
        }
        let has_inquired = pending.has_found_no_receipt(answer);
        let has_kept_quota = pending.is_keeping_quota() && matches!(answer, Answer::Ran(_));
        if has_inquired || has_kept_quota {
            pending.has_inquired |= has_inquired;
            pending.has_kept_quota |= has_kept_quota;
            // A repeat's answer must not be taken for that of the next input to the same world.
            let ticket = self.host.issue_ticket();
            return self.proceed(ticket, pending);
        }
        let Wait::Answer {
            returns,
            is_repeated,
            proposed_at,
            ..
        } = &pending.wait
        else {
            return;
        };
        let waited = self.now.since(*proposed_at);
        self.host.route(from).on_answer(waited);
        // Only a call has a value, whatever a receipt that came with a restore may say.
        let is_call = matches!(pending.kind, RequestKind::Call { .. });
        if let (true, Some(None), Answer::Ran(it)) = (is_call, recalled, answer) {
            return self.respond(pending.requester, Ok(from_unreadable_result(it.position)));
        }
        let returns = recalled.flatten().filter(|_| is_call).unwrap_or(returns);
        if is_call && matches!(answer, Answer::Refused(it) if it.code == ErrorCode::OutdatedClient)
        {
            return self.call_again(from, pending);
        }
        if let (RequestKind::Publish(_), Answer::Ran(outcome)) = (&pending.kind, answer)
            && from != WorldId::DIRECTORY
        {
            let stepped = self.follow_publish(from, outcome.position, ticket, &mut pending);
            return self.act_on(ticket, pending, stepped);
        }
        if let (RequestKind::Call { .. }, Requester::Http(id, ..)) =
            (&pending.kind, pending.requester)
            && let Answer::Ran(Outcome {
                position,
                result: Ok(value),
            }) = answer
            && from != WorldId::DIRECTORY
        {
            let returned =
                Effect::Returned(id, *position, Box::new(returns.clone()), value.clone());
            return self.effects.push(returned);
        }
        match (describe::answer(answer, returns), from) {
            // The world keeps no receipt of throttling or a pause, so a repeat in the log may run.
            (Err(error), _)
                if matches!(error.code, ErrorCode::Throttled | ErrorCode::Unavailable)
                    && *is_repeated =>
            {
                self.fail(pending.requester, in_doubt(error));
            }
            (result, WorldId::DIRECTORY) if pending.is_unsynced_creation(answer) => {
                self.on_unsynced_creation(pending, result.is_err());
            }
            (Ok(_), WorldId::DIRECTORY) => self.proceed(ticket, pending),
            (Err(error), WorldId::DIRECTORY) if error.code == ErrorCode::ReducerFailed => {
                let refusal = self.explain_refusal(&pending, error.message);
                self.fail(pending.requester, refusal);
            }
            (result, _) => self.respond(pending.requester, pending.shape(answer, result)),
        }
    }

    /// A publish has been repeated after a later upgrade began, and this is what came of it.
    pub fn on_publish_concluded(&mut self, from: WorldId, ticket: Ticket, end: &Answer) {
        if let Some(pending) = self.take_awaiting(from, ticket) {
            self.respond(pending.requester, describe::answer(end, &Type::UNIT));
        }
    }

    /// An input that was logged twice is answered twice, perhaps after the request has moved on.
    fn take_awaiting(&mut self, from: WorldId, ticket: Ticket) -> Option<PendingRequest> {
        match self.requests.pending.get(&ticket)?.wait {
            Wait::Answer { world, .. } if world == from => self.requests.pending.remove(&ticket),
            _ => None,
        }
    }
}
