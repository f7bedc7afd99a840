//! One-off queries whose answers come faster than their client reads them.
//!
//! All that a connection may ask for at once is too much to keep. So an answer that finds no room is
//! dropped, and its query is run again, one for each write that the socket takes.

use std::collections::VecDeque;

use reprise_types::probe::reached;
use reprise_types::protocol::{Freshness, Rows, ServerMessage};
use reprise_types::{Error, RequestId};

use super::Gateway;
use super::connection::Stage;

/// Together they are the player's `queries_in_flight`.
#[derive(Default)]
pub(super) struct Queries {
    running: Vec<Query>,
    postponed: VecDeque<Query>,
}

pub(super) struct Query {
    pub request: RequestId,
    pub sql: String,
    pub freshness: Freshness,
}

impl Queries {
    /// The text of those that wait for as long as their client takes to read.
    pub(super) fn postponed_bytes(&self) -> usize {
        self.postponed.iter().map(|it| it.sql.len()).sum()
    }
}

impl Gateway {
    pub(super) fn run_query(&mut self, slot: usize, query: Query) {
        let (request, sql, freshness) = (query.request, query.sql.clone(), query.freshness);
        self.connections[slot].player().queries.running.push(query);
        self.on_query(slot, request, sql, freshness);
    }

    pub(super) fn answer_query(
        &mut self,
        slot: usize,
        request: RequestId,
        result: Result<Rows, Error>,
    ) {
        let room = self.process.config.tuning.client_backlog_bytes;
        let connection = &mut self.connections[slot];
        let rows = result.iter().flat_map(|found| &found.rows);
        let has_room = (connection.outbox).take_room_for_rows(rows.map(|it| it.len()).sum(), room);

        let player = connection.player();
        let Queries { running, postponed } = &mut player.queries;
        let place = running.iter().rposition(|it| it.request == request);
        let query = running.remove(place.expect("a query is answered once"));
        if has_room {
            player.queries_in_flight -= 1;
            self.say(slot, &ServerMessage::Rows { request, result });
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
