//! What a call costs: its time on the thread, the waiting that this causes, and its bytes.

use std::time::Duration;

use super::Payer;
use crate::limits::{
    BYTE_COST, EXHAUSTED_COST_FACTOR, FREE_BYTES, LONG_CALL, MAX_TIME_OVER_METERED,
};

/// Measures the real time that a world's thread spends on each input. The shell supplies it.
pub trait Stopwatch: Send {
    /// The thread begins a run of inputs.
    fn start(&mut self);

    /// The time since the last lap, or the start. A simulator makes it up from `metered`.
    fn lap(&mut self, metered: Duration) -> Duration;
}

/// What the executor saw of one input.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Timing {
    pub elapsed: Duration,
    pub metered: Duration,
    /// A repeat is answered from its receipt, and says nothing about its reducer.
    pub has_run: bool,
    pub is_exhausted: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    /// On the thread.
    pub time: Duration,
    /// With the waiting that it caused.
    pub total: Duration,
}

impl Timing {
    /// Twice as long a call holds up twice as many others, each for twice as long. So the cost grows
    /// with the square of the time, and long calls get so small a share that few players meet one.
    pub(super) fn cost(self, payer: &Payer) -> Cost {
        // What the owner loads on purpose is the owner's business.
        if payer.caller.is_owner() && !self.is_exhausted {
            return Cost::default();
        }
        // Beyond this it is far likelier that the machine stalled than that the call was slow.
        let most = (self.metered + Duration::from_micros(1)) * MAX_TIME_OVER_METERED;
        let time = self.elapsed.min(most);

        let waiting_ns = time.as_nanos().pow(2) / LONG_CALL.as_nanos();
        let waiting = Duration::from_nanos(waiting_ns.try_into().unwrap_or(u64::MAX));
        let factor = if self.is_exhausted {
            EXHAUSTED_COST_FACTOR
        } else {
            1
        };
        Cost {
            time,
            total: (time + waiting) * factor,
        }
    }
}

/// The cost of logging so many bytes of arguments, which is known beforehand.
pub(super) fn of_bytes(bytes: usize, payer: &Payer) -> Duration {
    match payer.caller.is_owner() {
        true => Duration::ZERO,
        false => BYTE_COST * bytes.saturating_sub(FREE_BYTES) as u32,
    }
}
