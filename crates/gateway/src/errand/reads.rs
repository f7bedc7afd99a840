//! Who pays for an errand's reading, and giving it up once they have gone.

use reprise_actor::{Party, RequestKind, Ticket};
use reprise_types::{Error, ErrorCode, Identity, RequestId};

use super::{Asker, Errand};
use crate::Gateway;

impl Gateway {
    pub(super) fn party_of(&mut self, asker: Asker, caller: Identity) -> Party {
        match asker {
            Asker::Http(.., address) => Party::of(caller, address),
            Asker::Client(ticket, _) => self.connections[ticket.slot()].player().party,
        }
    }

    /// Fails if the errand came by a WebSocket that has closed.
    pub(super) fn check_asker(&self, errand: Ticket) -> Result<(), Error> {
        match self.errands[&errand].asker {
            Asker::Client(ticket, _) if self.slot_of(ticket).is_none() => Err(gone()),
            _ => Ok(()),
        }
    }

    /// Only a query is given up. Anything else may have changed something, and is seen through.
    pub(crate) fn on_abandoned(&mut self, request: RequestId) {
        let is_it = |_: &_, it: &mut Errand| {
            matches!(it.asker, Asker::Http(id, ..) if id == request)
                && matches!(it.kind, RequestKind::Sql { .. })
        };
        if let Some((_, errand)) = self.errands.extract_if(.., is_it).next() {
            self.fail(errand.asker, gone());
        }
    }
}

fn gone() -> Error {
    ErrorCode::Unavailable.because("the client has gone")
}
