//! How idle each of the machine's cores has been, from `/proc/stat`.

use std::collections::BTreeMap;

/// For each core, its idle time and all its time since the machine started, in clock ticks.
pub(super) struct IdleTimes(BTreeMap<usize, (u64, u64)>);

/// For each core, the share of some time that it was idle for. One that is not known was not idle.
pub(super) struct Idle(BTreeMap<usize, f64>);

impl IdleTimes {
    pub(super) fn read() -> Self {
        Self::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn parse(text: &str) -> Self {
        let core = |line: &str| {
            let mut words = line.split_whitespace();
            let number = words.next()?.strip_prefix("cpu")?.parse().ok()?;
            // User, nice, system, idle, waiting for I/O, two kinds of interrupt, and stolen.
            let ticks: Vec<u64> = words.take(8).map_while(|it| it.parse().ok()).collect();
            Some((number, (ticks.get(3)? + ticks.get(4)?, ticks.iter().sum())))
        };
        Self(text.lines().filter_map(core).collect())
    }

    pub(super) fn since(&self, earlier: &Self) -> Idle {
        let share = |(&core, &(idle, all)): (&usize, &(u64, u64))| {
            let (idle_before, all_before) = *earlier.0.get(&core)?;
            let all = all.saturating_sub(all_before).max(1);
            Some((core, idle.saturating_sub(idle_before) as f64 / all as f64))
        };
        Idle(self.0.iter().filter_map(share).collect())
    }
}

impl Idle {
    #[cfg(test)]
    pub(super) fn of_each(shares: &[f64]) -> Self {
        Self(shares.iter().copied().enumerate().collect())
    }

    pub(super) fn of(&self, core: usize) -> f64 {
        self.0.get(&core).copied().unwrap_or(0.0)
    }

    /// How many idle cores these come to.
    pub(super) fn total(&self, cores: &[usize]) -> f64 {
        cores.iter().map(|&core| self.of(core)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_disk_is_idle_and_stolen_time_is_not() {
        let earlier =
            "cpu  9 9 9 9 9\ncpu0 5 0 5 10 0 0 0 0 0 0\ncpu2 0 0 0 0 0 0 0 0 0 0\nintr 1 2";
        let later = "cpu  9 9 9 9 9\ncpu0 15 0 5 30 10 0 0 0 7 0\ncpu2 0 0 0 10 0 0 0 30 0 0";
        let idle = IdleTimes::parse(later).since(&IdleTimes::parse(earlier));
        assert_eq!([0, 1, 2].map(|core| idle.of(core)), [0.75, 0.0, 0.25]);
    }
}
