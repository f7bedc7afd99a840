//! One-off queries. They change nothing, so a new link simply repeats those that are unanswered.

use std::collections::BTreeMap;

use reprise_types::limits::{MAX_QUERIES_IN_FLIGHT, MAX_SQL_BYTES};
use reprise_types::protocol::{ClientMessage, Freshness, Rows};
use reprise_types::{Error, ErrorCode, RequestId};

use super::Outbox;
use crate::Event;
use crate::limits::MAX_QUEUED_REQUESTS;

#[derive(Debug, Default)]
pub(super) struct Queries {
    unanswered: BTreeMap<RequestId, (String, Freshness)>,
    /// The current link has been sent all of them up to here.
    sent: RequestId,
}

impl Queries {
    pub(super) fn add(
        &mut self,
        request: RequestId,
        sql: String,
        freshness: Freshness,
    ) -> Result<(), Error> {
        check_length(&sql)?;
        if self.unanswered.len() >= MAX_QUEUED_REQUESTS {
            return Err(ErrorCode::Overloaded.because("this client has too many queries waiting"));
        }
        self.unanswered.insert(request, (sql, freshness));
        Ok(())
    }

    pub(super) fn are_waiting(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub(super) fn next_message(&mut self) -> Option<ClientMessage> {
        let mut window = self.unanswered.iter().take(MAX_QUERIES_IN_FLIGHT);
        let (&request, (sql, freshness)) = window.find(|(request, _)| **request > self.sent)?;
        self.sent = request;
        Some(ClientMessage::Query {
            request,
            sql: sql.clone(),
            freshness: *freshness,
        })
    }

    pub(super) fn answered(
        &mut self,
        request: RequestId,
        result: Result<Rows, Error>,
        outbox: &mut Outbox,
    ) {
        if self.unanswered.remove(&request).is_some() {
            outbox.tell(Event::Rows { request, result });
        }
    }

    pub(super) fn link_lost(&mut self) {
        self.sent = RequestId(0);
    }

    pub(super) fn give_up_all(&mut self, error: &Error, outbox: &mut Outbox) {
        while let Some((&request, _)) = self.unanswered.first_key_value() {
            self.answered(request, Err(error.clone()), outbox);
        }
    }
}

/// A frame that is too large would cost the link, and then the next one.
pub(super) fn check_length(sql: &str) -> Result<(), Error> {
    if sql.len() > MAX_SQL_BYTES {
        let message = format!("a query may be {MAX_SQL_BYTES} bytes at most");
        return Err(ErrorCode::TooLarge.because(message));
    }
    Ok(())
}
