//! Whom a read is for. It stops once no one awaits it, and its result counts against their share of
//! the node's memory from the moment that it exists.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use reprise_limits::{MemoryPool, PoolPermit, Principal};
use reprise_types::{Error, ErrorCode};

use crate::limits::{NO_ROOM_WAIT, SMALL_UNSENT_BYTES};

/// Goes with the request to whoever does the reading.
#[derive(Clone)]
pub struct Recipient {
    pub(crate) principal: Principal,
    pub(crate) is_gone: Arc<AtomicBool>,
    result: Arc<Mutex<PoolPermit>>,
}

/// Stays with the gateway, until the result has come or is no longer wanted.
pub struct Awaited(Recipient);

impl Awaited {
    /// The result will take some of `pool`.
    pub fn new(pool: &MemoryPool, principal: Principal) -> Self {
        Self(Recipient {
            principal,
            is_gone: Arc::default(),
            result: Arc::new(Mutex::new(pool.open(principal))),
        })
    }

    /// The other end.
    pub fn recipient(&self) -> Recipient {
        self.0.clone()
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.is_gone.store(true, Relaxed);
        _ = self.0.make_room(0);
    }
}

impl Recipient {
    /// Who pays.
    pub fn principal(&self) -> Principal {
        self.principal
    }

    pub(crate) fn make_room(&self, bytes: usize) -> Result<(), Error> {
        let mut result = self.result.lock().unwrap_or_else(PoisonError::into_inner);
        if result.try_resize(bytes.saturating_sub(SMALL_UNSENT_BYTES)) {
            return Ok(());
        }
        let error = ErrorCode::Overloaded.because("too many large answers have not been read");
        Err(error.retry_after(NO_ROOM_WAIT))
    }
}
