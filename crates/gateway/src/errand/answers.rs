//! What an errand does once a world has answered its input.

use reprise_actor::{Effect, RequestKind, Ticket};
use reprise_types::{Answer, ErrorCode, Outcome, Type, WorldId};

use super::{Asker, Errand, Wait};
use crate::{Gateway, describe};

impl Gateway {
    /// An answer from a receipt comes with the type of its result.
    pub(crate) fn on_errand_answered(
        &mut self,
        from: WorldId,
        ticket: Ticket,
        answer: &Answer,
        recalled: Option<&Type>,
    ) {
        let Some(mut errand) = self.take_awaiting(from, ticket) else {
            return;
        };
        if let Err(error) = self.check_still_allowed(&errand) {
            return self.fail(errand.asker, error);
        }
        let has_inquired = errand.has_found_no_receipt(answer);
        let has_kept_quota = errand.is_keeping_quota() && matches!(answer, Answer::Ran(_));
        if has_inquired || has_kept_quota {
            errand.has_inquired |= has_inquired;
            errand.has_kept_quota |= has_kept_quota;
            // A repeat's answer must not be taken for that of the next input to the same world.
            let ticket = self.issue_ticket(0);
            return self.proceed(ticket, errand);
        }
        let Wait::Answer {
            returns,
            is_repeated,
            proposed_at,
            ..
        } = &errand.wait
        else {
            return;
        };
        self.venues
            .get(from)
            .on_answer(self.now.since(*proposed_at));
        // Only a call has a value, whatever a receipt that came with a restore may say.
        let is_call = matches!(errand.kind, RequestKind::Call { .. });
        let returns = recalled.filter(|_| is_call).unwrap_or(returns);
        if is_call && matches!(answer, Answer::Refused(it) if it.code == ErrorCode::OutdatedClient)
        {
            return self.call_again(from, errand);
        }
        if let (RequestKind::Publish(publication), Answer::Ran(outcome)) = (&errand.kind, answer)
            && from != WorldId::DIRECTORY
        {
            let stepped = self.follow_publish(from, outcome.position, publication.until);
            return self.act_on(ticket, errand, stepped);
        }
        if let (RequestKind::Call { .. }, Asker::Http(id, ..)) = (&errand.kind, errand.asker)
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
            (Err(mut error), _)
                if matches!(error.code, ErrorCode::Throttled | ErrorCode::Unavailable)
                    && *is_repeated =>
            {
                let message = format!("{}; retry with the same idempotency key", error.message);
                (error.code, error.message) = (ErrorCode::Unknown, message);
                self.fail(errand.asker, error);
            }
            (Ok(_), WorldId::DIRECTORY) => self.proceed(ticket, errand),
            (Err(error), WorldId::DIRECTORY) if error.code == ErrorCode::ReducerFailed => {
                let refusal = self.explain_refusal(&errand, error.message);
                self.fail(errand.asker, refusal);
            }
            (result, _) => self.respond(errand.asker, result),
        }
    }

    /// A publish has been repeated after a later upgrade began, and this is what came of it.
    pub(crate) fn on_publish_concluded(&mut self, from: WorldId, ticket: Ticket, end: &Answer) {
        if let Some(errand) = self.take_awaiting(from, ticket) {
            self.respond(errand.asker, describe::answer(end, &Type::UNIT));
        }
    }

    /// An input that was logged twice is answered twice, perhaps after the errand has moved on.
    fn take_awaiting(&mut self, from: WorldId, ticket: Ticket) -> Option<Errand> {
        match self.errands.get(&ticket)?.wait {
            Wait::Answer { world, .. } if world == from => self.errands.remove(&ticket),
            _ => None,
        }
    }
}
