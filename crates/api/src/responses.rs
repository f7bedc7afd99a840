//! Giving a request's result to whoever asked for it.

use reprise_actor::Effect;
use reprise_types::Error;
use reprise_types::protocol::Rows;
use serde_json::Value as Json;

use crate::Api;
use crate::Requester;

impl Api<'_> {
    pub(crate) fn fail(&mut self, requester: Requester, error: Error) {
        self.respond_with_rows(requester, Err(error));
    }

    pub(crate) fn respond_with_rows(&mut self, requester: Requester, result: Result<Rows, Error>) {
        let (ticket, request, result) = match (requester, result) {
            (Requester::Http(id, ..), Ok(rows)) => {
                return self.effects.push(Effect::Found(id, rows));
            }
            (Requester::Http(..), Err(error)) => return self.respond(requester, Err(error)),
            (Requester::Client(ticket, request, _), result) => (ticket, request, result),
        };
        self.host.answer_query(ticket, request, result);
    }

    pub(crate) fn respond(&mut self, requester: Requester, result: Result<Json, Error>) {
        let Requester::Http(id, world, _) = requester else {
            unreachable!("a WebSocket's requests are all queries")
        };
        if let Err(error) = &result {
            self.host.count_refusal(world, error);
        }
        self.effects.push(Effect::Respond(id, result));
    }
}
