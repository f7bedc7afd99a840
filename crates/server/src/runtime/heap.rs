//! How much memory the node's [heap](reprise_heap) spends on speed.

use std::sync::Arc;

use reprise_heap::Mode;
use reprise_node::WaitingWrites;
use reprise_node::metrics::Metrics;
use reprise_os::machine::resident_bytes;
use reprise_types::Moment;

use crate::limits::{DENSE_HEAP_LINGER, DENSE_HEAP_SHARES, HEAP_REVIEW_INTERVAL};
use crate::runtime::clock;
use crate::settings::Settings;

#[derive(Default)]
struct Density {
    wanted_until: Moment,
    is_on: bool,
}

impl Density {
    /// `resident_share` is the part of the node's memory that the process holds.
    fn review(&mut self, is_batching: bool, resident_share: impl Fn() -> f64, now: Moment) -> Mode {
        if is_batching {
            self.wanted_until = now + DENSE_HEAP_LINGER;
        }
        let (to_begin, to_go_on) = DENSE_HEAP_SHARES;
        let most = if self.is_on { to_go_on } else { to_begin };
        self.is_on = now < self.wanted_until && resident_share() < most;
        if self.is_on { Mode::Dense } else { Mode::Lean }
    }
}

pub(crate) fn keep_choosing(
    settings: &Settings,
    metrics: Arc<Metrics>,
    node: Arc<WaitingWrites>,
) -> impl Future<Output = ()> + use<> {
    let is_always_fast = settings.always_uses_huge_pages;
    let memory_bytes = settings.config.machine.memory_bytes as f64;
    let share = move || resident_bytes().map_or(1.0, |it| it as f64 / memory_bytes);
    let mut density = Density::default();
    async move {
        loop {
            tokio::time::sleep(HEAP_REVIEW_INTERVAL).await;
            let light = density.review(node.is_batching(), share, clock::steady());
            let is_fast = is_always_fast || metrics.heavy_copies.get() > 0;
            reprise_heap::set_mode(if is_fast { Mode::Fast } else { light });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_heap_is_dense_while_its_node_batches_and_has_memory_to_spare() {
        let (mut density, mut now) = (Density::default(), Moment(0));
        let mut is_dense_after = |seconds, is_batching, share| {
            now = now + Duration::from_secs(seconds);
            density.review(is_batching, || share, now) == Mode::Dense
        };

        assert!(!is_dense_after(1, false, 0.1) && is_dense_after(1, true, 0.1));
        assert!(is_dense_after(1, true, 0.5) && !is_dense_after(1, true, 0.7));
        assert!(!is_dense_after(1, true, 0.5) && is_dense_after(1, true, 0.3));
        assert!(is_dense_after(1, false, 0.3) && !is_dense_after(60, false, 0.3));
    }
}
