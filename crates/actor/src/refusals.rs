//! How often this process has turned clients away for the sake of the others.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use reprise_types::{Error, ErrorCode};
use serde_json::Value as Json;

const COUNTED: [ErrorCode; 4] = [
    ErrorCode::Throttled,
    ErrorCode::Overloaded,
    ErrorCode::QueryTooCostly,
    ErrorCode::TooSlow,
];

/// Shared by the gateways. Nothing is decided by it.
#[derive(Default)]
pub struct Refusals([AtomicU64; COUNTED.len()]);

impl Refusals {
    /// Counts the error, if it is one of those that turn clients away.
    pub fn count(&self, error: &Error) {
        if let Some(place) = COUNTED.iter().position(|&code| code == error.code) {
            self.0[place].fetch_add(1, Relaxed);
        }
    }

    /// The counts by error code, for a world's status.
    pub fn describe(&self) -> Json {
        let counts = COUNTED.iter().zip(&self.0);
        counts
            .map(|(code, count)| (code.name(), count.load(Relaxed)))
            .collect()
    }
}
