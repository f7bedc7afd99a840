//! How much of a world's time one caller, or one reducer, may take, and how much room the world may.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The numbers that a world throttles by. They decide outcomes, so they reach it through its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ration {
    /// For one caller's calls to one reducer.
    pub caller: Allowances,
    /// For the calls to one reducer by all regulars, again by all newcomers, and for its timers.
    pub crowd: Allowances,
    /// A session is a newcomer's for between one and two of these.
    pub probation: Duration,
    /// Wasted work beyond a call's first millisecond counts this many times on a crowd's tab. One
    /// long wait shows in everyone's latency, where the same time in short ones would not.
    pub long_waste_weight: u8,
    /// The most that the rows of a world may come to, packed, unless it has a quota of its own.
    pub quota_bytes: u64,
}

/// Work that came to nothing is allowed far less than work that was merely heavy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// For transactions that finished.
    pub work: Allowance,
    /// For those that used up their budget, and timers that breed.
    pub waste: Allowance,
}

/// A share of the world's time, and how far it may be overdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// The share is one part in this many.
    pub one_in: u16,
    /// In nominal microseconds of work.
    pub burst_us: u32,
}

impl Default for Ration {
    fn default() -> Self {
        let allowance = |one_in, burst_us| Allowance { one_in, burst_us };
        Self {
            caller: Allowances {
                work: allowance(10, 20_000),
                waste: allowance(800, 4_000),
            },
            crowd: Allowances {
                work: allowance(3, 40_000),
                waste: allowance(50, 15_000),
            },
            probation: Duration::from_secs(30),
            long_waste_weight: 4,
            quota_bytes: 32 << 30,
        }
    }
}
