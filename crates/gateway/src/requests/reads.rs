//! Who pays for a request's reading, and giving it up once they have gone.

use reprise_actor::{RequestKind, Ticket};
use reprise_limits::Principal;
use reprise_types::{Error, ErrorCode, Identity, RequestId};

use super::{PendingRequest, Requester};
use crate::Gateway;

impl Gateway {
    pub(super) fn principal_of(&mut self, requester: Requester, caller: Identity) -> Principal {
        match requester {
            Requester::Http(.., address) => Principal::new(caller, address),
            Requester::Client(ticket, _) => self.connections[ticket.slot()].player().principal,
        }
    }

    /// Fails if the request came by a WebSocket that has closed.
    pub(super) fn check_requester(&self, pending: Ticket) -> Result<(), Error> {
        match self.pending_requests[&pending].requester {
            Requester::Client(ticket, _) if self.slot_of(ticket).is_none() => Err(gone()),
            _ => Ok(()),
        }
    }

    /// Only a query is given up. Anything else may have changed something, and is seen through.
    pub(crate) fn on_abandoned(&mut self, request: RequestId) {
        let is_it = |_: &_, it: &mut PendingRequest| {
            matches!(it.requester, Requester::Http(id, ..) if id == request)
                && matches!(it.kind, RequestKind::Sql { .. })
        };
        if let Some((_, pending)) = self.pending_requests.extract_if(.., is_it).next() {
            self.fail(pending.requester, gone());
        }
    }
}

fn gone() -> Error {
    ErrorCode::Unavailable.because("the client has gone")
}
