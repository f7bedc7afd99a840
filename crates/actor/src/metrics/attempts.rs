//! Why a world's HTTP calls are being tried again. Attempts are not logged, so only its primary knows.

use std::collections::BTreeMap;

use reprise_metrics::{Family, Page};
use reprise_world::outside::Outside;
use serde_json::{Value as Json, json};

/// How many calls' errors are kept, which is as many as a description of the outbox lists.
const MAX_KEPT_CALLS: usize = 64;

const FAILED_ATTEMPTS: Family = Family(
    "reprise_world_http_failed_attempts_total",
    "Attempts at HTTP calls that failed here, and were to be made again.",
);

/// The last failed attempt of each of the oldest calls that have had one.
#[derive(Default)]
pub struct FailedAttempts {
    /// By the calls' numbers.
    calls: BTreeMap<u64, FailedAttempt>,
    total: u64,
}

/// An attempt at an HTTP call that is to be made again.
pub struct FailedAttempt {
    /// The call's origin.
    pub destination: String,
    /// How many this primary has made of that call.
    pub attempts: u32,
    /// What was wrong.
    pub error: String,
}

impl FailedAttempts {
    /// Notes one for the call with this number. Returns whether its destination had no call that was failing.
    pub fn add(&mut self, number: u64, attempt: FailedAttempt, outside: &Outside) -> bool {
        self.total += 1;
        self.calls
            .retain(|&number, it| it.is_waiting(number, outside));
        let is_first = (self.calls.values()).all(|it| it.destination != attempt.destination);
        self.calls.insert(number, attempt);
        if self.calls.len() > MAX_KEPT_CALLS {
            self.calls.pop_last();
        }
        is_first && self.calls.contains_key(&number)
    }

    /// For the world's status: those calls that are still waiting.
    pub fn describe(&self, outside: &Outside) -> Json {
        let waiting = (self.calls.iter()).filter(|(number, it)| it.is_waiting(**number, outside));
        waiting
            .map(|(id, it)| json!({"id": id, "to": it.destination, "attempts": it.attempts, "error": it.error}))
            .collect()
    }

    pub(super) fn write(&self, world: &str, page: &mut Page) {
        if self.total > 0 {
            page.add(FAILED_ATTEMPTS, &[("world", world)], self.total);
        }
    }
}

impl FailedAttempt {
    fn is_waiting(&self, number: u64, outside: &Outside) -> bool {
        outside.outbox.get(&self.destination, number).is_some()
    }
}
