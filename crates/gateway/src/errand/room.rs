//! The memory that errands take beyond their bodies. A few bytes can ask for a long rule to be planned,
//! a wide type to be copied, or many fields to be filled in.

use std::collections::BTreeMap;

use reprise_actor::Ticket;
use reprise_types::{Error, ErrorCode};

use crate::Gateway;
use crate::limits::{MAX_LARGE_ERRAND_BYTES, SMALL_ERRAND_BYTES};

/// What the large errands have taken. Those that have ended are looked for when there is no room.
#[derive(Default)]
pub(crate) struct Room {
    taken: BTreeMap<Ticket, usize>,
    total: usize,
}

impl Gateway {
    /// Lets an errand hold this much until it ends, in place of what it held before.
    pub(super) fn take_room(&mut self, ticket: Ticket, bytes: usize) -> Result<(), Error> {
        if bytes <= SMALL_ERRAND_BYTES {
            return Ok(());
        }
        let Room { taken, total } = &mut self.errand_room;
        *total -= taken.remove(&ticket).unwrap_or(0);
        if *total >= MAX_LARGE_ERRAND_BYTES {
            taken.retain(|ticket, _| self.errands.contains_key(ticket));
            *total = taken.values().sum();
        }
        if *total >= MAX_LARGE_ERRAND_BYTES {
            let error = ErrorCode::Overloaded.because("too many large requests are waiting");
            return Err(error.retry_after(self.process.config.tuning.input_retry));
        }
        *total += bytes;
        taken.insert(ticket, bytes);
        Ok(())
    }
}
