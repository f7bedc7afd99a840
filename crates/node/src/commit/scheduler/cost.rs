//! What a call costs: its time on the thread, the waiting that this causes, and its bytes.

use std::time::Duration;

use reprise_actor::{Payer, Timing};
use reprise_types::Identity;

use crate::limits::{
    BYTE_COST, EXHAUSTED_COST_FACTOR, FREE_BYTES, LONG_CALL, MAX_TIME_OVER_METERED,
};

#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    /// On the thread.
    pub time: Duration,
    /// With the waiting that it caused.
    pub total: Duration,
}

pub(crate) fn time_taken(timing: Timing) -> Duration {
    // Beyond this it is far likelier that the machine stalled than that the input was slow.
    let most = (timing.metered + Duration::from_micros(1)) * MAX_TIME_OVER_METERED;
    timing.elapsed.min(most)
}

/// Twice as long a call holds up twice as many others, each for twice as long. So the cost grows
/// with the square of the time, and long calls get so small a share that few players meet one.
pub(super) fn of_time(timing: Timing, payer: &Payer) -> Cost {
    // What the owner loads on purpose is the owner's business.
    if payer.caller == Identity::OWNER && !timing.is_exhausted {
        return Cost::default();
    }
    let time = time_taken(timing);
    // A tenant may keep its own players waiting, but the thread is not its own.
    if payer.caller.is_owner() && !timing.is_exhausted {
        return Cost { time, total: time };
    }
    let waiting_ns = time.as_nanos().pow(2) / LONG_CALL.as_nanos();
    let waiting = Duration::from_nanos(waiting_ns.try_into().unwrap_or(u64::MAX));
    let factor = if timing.is_exhausted {
        EXHAUSTED_COST_FACTOR
    } else {
        1
    };
    Cost {
        time,
        total: (time + waiting) * factor,
    }
}

/// The cost of logging so many bytes of arguments, which is known beforehand.
pub(super) fn of_bytes(bytes: usize, payer: &Payer) -> Duration {
    match payer.caller.is_owner() {
        true => Duration::ZERO,
        false => BYTE_COST * bytes.saturating_sub(FREE_BYTES) as u32,
    }
}
