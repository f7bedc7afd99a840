//! What every database is asked to do, and what is measured of it.

use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use rand_distr::Zipf;

use crate::latency::Latencies;
use crate::report::Row;

pub(super) const ACCOUNTS: u32 = 100_000;
pub(super) const OPENING_BALANCE: i64 = 1_000_000_000;
const SKEW: f64 = 1.5;

/// From whom and to whom. The amount is always 1.
pub(super) type Transfer = (u32, u32);

pub(super) fn draw(random: &mut impl Rng) -> Transfer {
    static RANKS: LazyLock<Zipf<f64>> =
        LazyLock::new(|| Zipf::new(ACCOUNTS.into(), SKEW).expect("the skew is valid"));

    let mut account = || random.sample(*RANKS) as u32 - 1;
    let from = account();
    loop {
        let to = account();
        if to != from {
            return (from, to);
        }
    }
}

/// What every account should hold.
pub(super) struct Balances(Vec<i64>);

impl Default for Balances {
    fn default() -> Self {
        Self(vec![OPENING_BALANCE; ACCOUNTS as usize])
    }
}

impl Balances {
    pub(super) fn transfer(&mut self, (from, to): Transfer) {
        self.0[from as usize] -= 1;
        self.0[to as usize] += 1;
    }

    pub(super) fn rows(&self) -> Vec<(u32, i64)> {
        (0..).zip(self.0.iter().copied()).collect()
    }
}

/// A stretch of closed-loop load.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub(super) connections: usize,
    /// Calls in flight on each.
    pub(super) depth: usize,
    pub(super) warm_up: Duration,
    pub(super) length: Duration,
}

impl Load {
    pub(super) fn in_flight(&self) -> usize {
        self.connections * self.depth
    }
}

/// How a database took a load.
pub(super) struct Pace {
    pub(super) load: Load,
    pub(super) per_s: f64,
    pub(super) replies: Latencies,
    pub(super) misses: u64,
    pub(super) generator_cores: f64,
}

impl Pace {
    pub(super) fn row(&self, database: &str, waits_for: &str) -> Row {
        vec![
            ("database", database.into()),
            ("reply_waits_for", waits_for.into()),
            ("connections", self.load.connections.into()),
            ("in_flight", self.load.in_flight().into()),
            ("per_s", self.per_s.into()),
            ("p50_ms", self.replies.percentile_ms(50.0).into()),
            ("p99_ms", self.replies.percentile_ms(99.0).into()),
            ("misses", self.misses.into()),
            ("generator_cores", self.generator_cores.into()),
        ]
    }
}

/// A throughput counts only if nothing was refused.
pub(super) fn fastest(paces: &[Pace]) -> Option<&Pace> {
    let by_speed = |left: &&Pace, right: &&Pace| left.per_s.total_cmp(&right.per_s);
    paces
        .iter()
        .filter(|pace| pace.misses == 0)
        .max_by(by_speed)
}
