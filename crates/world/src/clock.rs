//! Where a world stands in its history: its position, its time, and the seed that goes with them.

use reprise_types::input::Batch;
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{Position, Timestamp};

use crate::limits::EXPIRY_STEP;

/// Hands out positions. Every input takes at least one, and no two transactions share one.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    pub(crate) position: Position,
    pub(crate) time: Timestamp,
    pub(crate) seed: [u8; 16],
    /// Whether no transaction has run at `position` yet.
    is_vacant: bool,
}

impl Clock {
    pub(crate) fn at(position: Position, time: Timestamp) -> Self {
        Self {
            position,
            time,
            ..Self::default()
        }
    }

    pub(crate) fn begin_batch(&mut self, batch: &Batch) {
        self.time = self.time.max(batch.time);
        self.seed = batch.seed;
    }

    pub(crate) fn begin_input(&mut self) {
        self.position.0 += 1;
        self.is_vacant = true;
    }

    /// An input's first transaction takes the input's position, and each later one the next.
    pub(crate) fn begin_transaction(&mut self) {
        if !std::mem::take(&mut self.is_vacant) {
            self.position.0 += 1;
        }
    }

    /// When receipts whose lifetime starts now may be dropped.
    pub(crate) fn receipt_expiry(&self) -> Timestamp {
        let step = EXPIRY_STEP.as_micros() as i64;
        let end = (self.time + RECEIPT_LIFETIME).0;
        Timestamp(end.saturating_add((-end).rem_euclid(step)))
    }
}
