//! How short of processor time a node is, which decides how much latency it trades for that.

use std::time::Duration;

/// A shard that is awake for less than the first share of its time is under no pressure, and at the second under all.
const AWAKE_SHARES: (f64, f64) = (0.3, 0.7);

/// From none to full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pressure {
    percent: u8,
}

impl Pressure {
    /// Any more than 100 is full.
    pub fn from_percent(percent: u64) -> Self {
        let percent = percent.min(100) as u8;
        Self { percent }
    }

    /// That of a node whose fullest shard is working, or waiting for a core, for this share of its time.
    pub fn of_shard(awake_share: f64) -> Self {
        let (least, most) = AWAKE_SHARES;
        Self::from_percent((100.0 * (awake_share - least) / (most - least)) as u64)
    }

    /// From 0 to 100.
    pub fn percent(self) -> u64 {
        self.percent.into()
    }

    /// The first with no pressure, the second with full pressure, and in proportion between them.
    pub fn between(self, least: Duration, most: Duration) -> Duration {
        least + most.saturating_sub(least) * self.percent.into() / 100
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_grows_with_a_shards_load_between_two_bounds() {
        let [least, most] = [2, 6].map(Duration::from_millis);
        let wait_ms = |share| Pressure::of_shard(share).between(least, most).as_secs_f64() * 1e3;

        let waits = [0.0, 0.3, 0.5, 0.7, 3.0].map(|it| wait_ms(it).round());
        assert_eq!(waits, [2.0, 2.0, 4.0, 6.0, 6.0]);
    }
}
