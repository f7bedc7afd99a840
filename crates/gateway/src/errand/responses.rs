//! Giving an errand's result to whoever asked for it.

use reprise_actor::Effect;
use reprise_types::Error;
use reprise_types::protocol::Rows;
use serde_json::Value as Json;

use super::Asker;
use crate::Gateway;

impl Gateway {
    pub(super) fn fail(&mut self, asker: Asker, error: Error) {
        self.respond_with_rows(asker, Err(error));
    }

    pub(super) fn respond_with_rows(&mut self, asker: Asker, result: Result<Rows, Error>) {
        let (ticket, request, result) = match (asker, result) {
            (Asker::Http(id, ..), Ok(rows)) => return self.effects.push(Effect::Found(id, rows)),
            (Asker::Http(..), Err(error)) => return self.respond(asker, Err(error)),
            (Asker::Client(ticket, request), result) => (ticket, request, result),
        };
        if let Some(slot) = self.slot_of(ticket) {
            if let Err(error) = &result {
                self.count_refusal(self.connections[slot].world(), error);
            }
            self.answer_query(slot, request, result);
            self.connections[slot].count_unsent();
        }
    }

    pub(super) fn respond(&mut self, asker: Asker, result: Result<Json, Error>) {
        let Asker::Http(id, world, _) = asker else {
            unreachable!("a WebSocket's errands are all queries")
        };
        if let Err(error) = &result {
            self.count_refusal(world, error);
        }
        self.effects.push(Effect::Respond(id, result));
    }
}
