//! Giving up a query once whoever asked for it has gone.

use reprise_actor::{RequestKind, Ticket};
use reprise_types::{Error, ErrorCode, RequestId};

use crate::{Api, PendingRequest, Requester};

impl Api<'_> {
    /// Fails if the request came by a WebSocket that has closed.
    pub(crate) fn check_requester(&self, pending: Ticket) -> Result<(), Error> {
        match self.requests.pending[&pending].requester {
            Requester::Client(ticket, ..) if !self.host.is_connected(ticket) => Err(gone()),
            _ => Ok(()),
        }
    }

    /// Only a query is given up. Anything else may have changed something, and is seen through.
    pub fn on_abandoned(&mut self, request: RequestId) {
        let is_it = |_: &_, it: &mut PendingRequest| {
            matches!(it.requester, Requester::Http(id, ..) if id == request)
                && matches!(it.kind, RequestKind::Sql { .. })
        };
        if let Some((_, pending)) = self.requests.pending.extract_if(.., is_it).next() {
            self.fail(pending.requester, gone());
        }
    }
}

fn gone() -> Error {
    ErrorCode::Unavailable.because("the client has gone")
}
