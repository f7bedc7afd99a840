//! How short of processor time a node is, which decides how much latency it trades for that.

use std::time::Duration;

/// A node that is less full than the first share is under no pressure, and at the second under all.
const AWAKE_SHARES: (f64, f64) = (0.5, 0.8);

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

    /// That of a node whose parts are each working, or waiting for a core, for these shares of their time.
    ///
    /// A node is short of time if they fill its cores, or if one of them, which cannot be split, fills its own. How
    /// they are packed onto threads does not count, since a thread is filled on purpose while others could be had.
    pub fn of_parts(awake_shares: impl Iterator<Item = f64>, cores: usize) -> Self {
        let (sum, fullest) =
            awake_shares.fold((0.0, 0.0), |(sum, most), it| (sum + it, it.max(most)));
        let (awake_share, (least, most)) = (fullest.max(sum / cores as f64), AWAKE_SHARES);
        Self::from_percent((100.0 * (awake_share - least) / (most - least)) as u64)
    }

    /// Whether its cores, or one of its parts, have next to no time left.
    pub fn is_full(self) -> bool {
        self.percent == 100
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
    fn a_wait_grows_with_a_nodes_load_between_two_bounds() {
        let [least, most] = [2, 6].map(Duration::from_millis);
        let wait_ms = |share| {
            Pressure::of_parts([share].into_iter(), 1)
                .between(least, most)
                .as_secs_f64()
                * 1e3
        };

        let waits = [0.0, 0.5, 0.65, 0.8, 3.0].map(|it| wait_ms(it).round());
        assert_eq!(waits, [2.0, 2.0, 4.0, 6.0, 6.0]);
    }

    #[test]
    fn a_node_with_a_core_for_each_part_is_under_pressure_only_if_one_is_full() {
        let percent =
            |parts: [f64; 4], cores| Pressure::of_parts(parts.into_iter(), cores).percent();
        assert_eq!(percent([0.45; 4], 4), 0);
        assert_eq!(percent([0.45; 4], 2), 100);
        assert_eq!(percent([0.9, 0.1, 0.1, 0.1], 32), 100);
    }
}
