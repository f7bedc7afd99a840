//! An input may take far more memory than the request that it came from, since JSON leaves things out
//! and a row takes dozens of bytes however short it is. So an issued token has only so much room for
//! the inputs that it waits on, though always enough for one.

use reprise_actor::Ticket;
use reprise_types::input::Action;
use reprise_types::{Error, ErrorCode, Identity, wire};

use super::PendingRequest;
use crate::Gateway;
use crate::limits::{MAX_TOKEN_INPUT_BYTES, SMALL_INPUT_BYTES};

/// What an input takes while its request lasts.
pub(crate) struct Share {
    ticket: Ticket,
    caller: Identity,
    bytes: usize,
}

impl Gateway {
    pub(super) fn take_share(
        &mut self,
        ticket: Ticket,
        &PendingRequest { caller, .. }: &PendingRequest,
        action: &Action,
    ) -> Result<(), Error> {
        if caller.administrator_number().is_none() {
            return Ok(());
        }
        let bytes = wire::Size::of(action).decoded_bytes();
        if bytes <= SMALL_INPUT_BYTES {
            return Ok(());
        }

        (self.shares).retain(|it| self.pending_requests.contains_key(&it.ticket));
        let own = self.shares.iter().filter(|it| it.caller == caller);
        let held: usize = own.map(|it| it.bytes).sum();
        if held > 0 && held + bytes > MAX_TOKEN_INPUT_BYTES {
            let error =
                ErrorCode::Overloaded.because("this token has too many large requests waiting");
            return Err(error.retry_after(self.process.config.tuning.input_retry));
        }
        self.shares.push(Share {
            ticket,
            caller,
            bytes,
        });
        Ok(())
    }
}
