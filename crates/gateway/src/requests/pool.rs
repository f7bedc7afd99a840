//! The memory that requests take beyond their bodies. A few bytes can ask for a long rule to be planned,
//! a wide type to be copied, or many fields to be filled in.
//!
//! An input too may take far more than the request that it came from, since a row takes dozens of bytes however
//! short it is. So an issued token has only so much for the inputs that it waits on, though always enough for one.

use reprise_actor::RequestKind;
use reprise_limits::{Class, MemoryPool, Principal};
use reprise_types::input::Action;
use reprise_types::{Error, ErrorCode, Identity, WorldId, wire};

use super::PendingRequest;
use crate::Gateway;
use crate::limits::{LARGE_REQUESTS, SMALL_INPUT_BYTES, SMALL_REQUEST_BYTES, TOKEN_INPUTS};

/// A gateway's memory for its pending requests.
pub(crate) struct RequestPools {
    large: MemoryPool<RequestShare>,
    token_inputs: MemoryPool,
}

/// Those who have one share between them. A guest can keep queries waiting at will, which must cost no one a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RequestShare {
    Readers(WorldId),
    Callers(WorldId),
    Administrator(Identity),
}

impl Default for RequestPools {
    fn default() -> Self {
        Self {
            large: MemoryPool::new(LARGE_REQUESTS),
            token_inputs: MemoryPool::new(TOKEN_INPUTS),
        }
    }
}

impl Gateway {
    /// Lets a request hold this much until it ends, in place of what it held before.
    pub(super) fn take_room(
        &self,
        world: WorldId,
        pending: &PendingRequest,
        bytes: usize,
    ) -> Result<(), Error> {
        let caller = Principal::from(pending.caller);
        let share = match pending.kind {
            _ if bytes <= SMALL_REQUEST_BYTES => return Ok(()),
            _ if caller.is_administrator() => RequestShare::Administrator(pending.caller),
            RequestKind::Sql { .. } => RequestShare::Readers(world),
            _ => RequestShare::Callers(world),
        };
        pending.memory.set(None);
        let mut permit = self.request_pools.large.open_share(share, caller.class());
        if !permit.try_resize(bytes) {
            return Err(self.overloaded("too many large requests are waiting"));
        }
        pending.memory.set(Some(permit));
        Ok(())
    }

    /// The same for the input that it is about to propose.
    pub(super) fn take_share(
        &self,
        pending: &PendingRequest,
        action: &Action,
    ) -> Result<(), Error> {
        let caller = Principal::from(pending.caller);
        if caller.class() != Class::Token {
            return Ok(());
        }
        let bytes = wire::Size::of(action).decoded_bytes();
        if bytes <= SMALL_INPUT_BYTES {
            return Ok(());
        }
        pending.input_memory.set(None);
        let mut permit = self.request_pools.token_inputs.open(caller);
        if !permit.try_resize(bytes) && !permit.resize_if_alone(bytes) {
            return Err(self.overloaded("this token has too many large requests waiting"));
        }
        pending.input_memory.set(Some(permit));
        Ok(())
    }

    fn overloaded(&self, reason: &str) -> Error {
        let wait = self.process.config.tuning.input_retry;
        ErrorCode::Overloaded.because(reason).retry_after(wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_worlds_queries_leave_room_for_its_calls_and_for_other_worlds() {
        let pools = RequestPools::default();
        let take = |share| {
            let mut permit = pools.large.open_share(share, Class::Guest);
            permit.try_resize(1 << 20).then_some(permit)
        };
        let flood = RequestShare::Readers(WorldId(1));

        let waiting = Vec::from_iter((0..999).filter_map(|_| take(flood)));

        assert_eq!(waiting.len(), 64);
        assert!(take(RequestShare::Callers(WorldId(1))).is_some());
        assert!(take(RequestShare::Readers(WorldId(2))).is_some());
        drop(waiting);
        assert!(take(flood).is_some());
    }
}
