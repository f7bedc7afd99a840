//! One-off queries whose answers come faster than their client reads them.
//!
//! All that a connection may ask for at once is too much to keep. So an answer that finds no room is
//! dropped, and its query is run again, one for each write that the socket takes.

use std::collections::VecDeque;

use reprise_actor::Ticket;
use reprise_api::SocketQuery;
use reprise_types::limits::MAX_QUERIES_IN_FLIGHT;
use reprise_types::probe::reached;
use reprise_types::protocol::{Rows, ServerMessage};
use reprise_types::{Error, ErrorCode, RequestId};

use super::Gateway;
use super::connection::Stage;
use super::outbox::Held;

/// Together they are the player's `queries_in_flight`.
#[derive(Default)]
pub(super) struct Queries {
    running: Vec<SocketQuery>,
    postponed: VecDeque<SocketQuery>,
}

impl Queries {
    /// The text of those that wait for as long as their client takes to read.
    pub(super) fn postponed_bytes(&self) -> usize {
        self.postponed.iter().map(|it| it.sql.len()).sum()
    }
}

impl Gateway {
    pub(super) fn run_query(&mut self, slot: usize, query: SocketQuery) {
        let socket = self.connections[slot].ticket;
        let player = self.connections[slot].player();
        player.queries.running.push(query.clone());
        player.queries_in_flight += 1;
        if player.queries_in_flight > MAX_QUERIES_IN_FLIGHT {
            let error = ErrorCode::Overloaded.because("too many queries are waiting");
            return self.on_query_result(socket, query.request, Err(error));
        }
        let (principal, world) = (player.principal, player.world);
        self.with_api(|api| api.on_query(socket, principal, world, query));
    }

    pub(super) fn on_query_result(
        &mut self,
        socket: Ticket,
        request: RequestId,
        result: Result<Rows, Error>,
    ) {
        if let Some(slot) = self.slot_of(socket) {
            if let Err(error) = &result {
                self.count_refusal(self.connections[slot].world(), error);
            }
            self.answer_query(slot, request, result);
            self.connections[slot].count_unsent();
        }
    }

    fn answer_query(&mut self, slot: usize, request: RequestId, result: Result<Rows, Error>) {
        let room = self.process.config.tuning.client_backlog_bytes;
        let connection = &mut self.connections[slot];
        let rows = result.iter().flat_map(|found| &found.rows);
        let bytes = rows.map(|it| it.len()).sum();
        let has_room = connection.outbox.take_room_for_rows(bytes, room);

        let player = connection.player();
        let Queries { running, postponed } = &mut player.queries;
        let place = running.iter().rposition(|it| it.request == request);
        let query = running.remove(place.expect("a query is answered once"));
        if has_room {
            player.queries_in_flight -= 1;
            let position = result.as_ref().map(|it| it.position).ok();
            let message = ServerMessage::Rows { request, result };
            match position.filter(|_| !player.pace.is_prompt()) {
                Some(position) => self.hold_until(slot, position, Held::message(&message, bytes)),
                None => self.say(slot, &message),
            }
        } else {
            reached("node: a query waits for its client to read");
            postponed.push_back(query);
        }
    }

    /// The outbox has just been emptied.
    pub(super) fn ask_postponed(&mut self, slot: usize) {
        if let Stage::Playing(player) = &mut self.connections[slot].stage
            && let Some(query) = player.queries.postponed.pop_front()
        {
            player.queries_in_flight -= 1;
            self.run_query(slot, query);
        }
    }
}
