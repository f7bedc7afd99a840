//! What a read may cost, and the counting of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use reprise_types::{Error, ErrorCode};

use crate::limits::BYTES_PER_ROW_CHARGE;

const TOO_MANY_BYTES: &str = "the query returns or sorts too much; ask for fewer rows";

/// The most that one read may cost.
#[derive(Clone, Debug)]
pub struct Budget {
    /// Rows looked at, whether or not they are returned. Large rows count for more.
    pub rows: usize,
    /// Bytes of memory: the result, and whatever is held on the way to it.
    pub bytes: usize,
    /// Once this is set, the read fails at its next row.
    pub stop: Option<Arc<AtomicBool>>,
}

impl Budget {
    /// For callers who trust the query.
    pub const UNLIMITED: Self = Self {
        rows: usize::MAX,
        bytes: usize::MAX,
        stop: None,
    };

    /// Lets `work` spend no more than `rows` of it.
    pub(crate) fn capped<T>(&mut self, rows: usize, work: impl FnOnce(&mut Self) -> T) -> T {
        let withheld = self.rows.saturating_sub(rows);
        self.rows -= withheld;
        let result = work(self);
        self.rows += withheld;
        result
    }

    pub(crate) fn spend_rows(&mut self, rows: usize) -> Result<(), Error> {
        if self.stop.as_ref().is_some_and(|it| it.load(Relaxed)) {
            return Err(ErrorCode::Unavailable.because("no one is waiting for this query"));
        }
        let problem = "the query reads too many rows; filter on an indexed column";
        spend(&mut self.rows, rows, problem)
    }

    pub(crate) fn exhaust(&mut self) {
        // A read that has been stopped has not run out.
        if self.spend_rows(0).is_ok() {
            self.rows = 0;
        }
    }

    pub(crate) fn spend_on_reading(&mut self, row: &[u8]) -> Result<(), Error> {
        self.spend_rows(1 + row.len() / BYTES_PER_ROW_CHARGE)
    }

    pub(crate) fn spend_bytes(&mut self, bytes: usize) -> Result<(), Error> {
        spend(&mut self.bytes, bytes, TOO_MANY_BYTES)
    }

    /// For memory that is given back at once.
    pub(crate) fn require_bytes(&self, bytes: usize) -> Result<(), Error> {
        spend(&mut { self.bytes }, bytes, TOO_MANY_BYTES)
    }
}

fn spend(left: &mut usize, cost: usize, problem: &str) -> Result<(), Error> {
    let rest = left.checked_sub(cost);
    *left = rest.ok_or_else(|| ErrorCode::QueryTooCostly.because(problem))?;
    Ok(())
}
