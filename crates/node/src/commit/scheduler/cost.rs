//! What a call is expected to cost, and what it has cost.

use std::time::Duration;

use reprise_actor::{Payer, Timing};

use super::queue::Lane;
use crate::limits::{
    BYTE_COST, FREE_BYTES, LONG_LOOP_PAUSE_FACTOR, MAX_SCHEDULED_LAG, MAX_TIME_OVER_BUDGET,
    MAX_TIME_OVER_METERED, SHORT_LOOP_PAUSE_FACTOR,
};

/// What is known of a call before it runs.
#[derive(Clone, Copy)]
pub(super) struct Estimate {
    /// On the thread.
    pub time: Duration,
    pub lane: Lane,
    /// Whether its account has lately used much of the thread.
    pub is_heavy: bool,
    /// Whether it is logged without waiting for a turn, however full the thread is.
    pub is_free: bool,
}

/// How a call has taken time that no game needs to take. The worst is last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Waste {
    /// It used up its budget, and so achieved nothing. An honest call may do that now and then.
    Exhausted,
    /// It took far more than its reducer was granted, as some arithmetic does on some processors.
    /// So does any call during which the machine stalls.
    Ungranted,
    /// It did both.
    Both,
}

impl Waste {
    pub(super) fn of(timing: Timing, payer: &Payer) -> Option<Self> {
        let time = time_taken(timing);
        let most = || Duration::from_micros(payer.budget_us.into()) * MAX_TIME_OVER_BUDGET;
        // What an administrator loads on purpose is the administrator's business.
        if time > MAX_SCHEDULED_LAG && time > most() && !payer.caller.is_owner() {
            return Some(match timing.is_exhausted {
                true => Self::Both,
                false => Self::Ungranted,
            });
        }
        timing.is_exhausted.then_some(Self::Exhausted)
    }
}

pub(crate) fn time_taken(timing: Timing) -> Duration {
    // Beyond this it is far likelier that the machine stalled than that the input was slow.
    let most = (timing.metered + Duration::from_micros(1)) * MAX_TIME_OVER_METERED;
    timing.elapsed.min(most)
}

/// How long to keep suspects off the thread after a wasted call. Players notice a long one, so
/// those must be so rare that few players meet one.
pub(super) fn pause_after(timing: Timing) -> Duration {
    match time_taken(timing).max(timing.metered) {
        time if time <= MAX_SCHEDULED_LAG => time * SHORT_LOOP_PAUSE_FACTOR,
        time => time * LONG_LOOP_PAUSE_FACTOR,
    }
}

/// The cost of logging so many bytes of arguments, which is known beforehand.
pub(super) fn of_bytes(bytes: usize, payer: &Payer) -> Duration {
    match payer.caller.is_owner() {
        true => Duration::ZERO,
        false => BYTE_COST * bytes.saturating_sub(FREE_BYTES) as u32,
    }
}
