//! Watching each node's memory and disk while something else is waited for.

use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_harness::{LocalCluster, Usage};
use reprise_types::Moment;

use crate::clock;

const SAMPLE_GAP: Duration = Duration::from_millis(50);
/// Far longer than any stage should take.
const TIMEOUT: Duration = Duration::from_secs(1200);

/// The extremes so far, of any one node.
pub(super) struct Gauge {
    pub(super) least_resident_bytes: u64,
    pub(super) most_resident_bytes: u64,
    pub(super) most_disk_bytes: u64,
    sample_at: Moment,
}

impl Gauge {
    pub(super) fn new() -> Self {
        Self {
            least_resident_bytes: u64::MAX,
            most_resident_bytes: 0,
            most_disk_bytes: 0,
            sample_at: clock::now(),
        }
    }

    /// Every node must be running.
    pub(super) fn watch_until(
        &mut self,
        what: &str,
        nodes: &LocalCluster,
        mut is_over: impl FnMut() -> bool,
    ) -> Result<()> {
        let give_up_at = clock::now() + TIMEOUT;
        while !is_over() {
            ensure!(clock::now() < give_up_at, "waited {TIMEOUT:?} for {what}");
            if clock::now() >= self.sample_at {
                self.sample(nodes)?;
            }
            std::thread::sleep(SAMPLE_GAP / 5);
        }
        Ok(())
    }

    fn sample(&mut self, nodes: &LocalCluster) -> Result<()> {
        self.sample_at = clock::now() + SAMPLE_GAP;
        nodes.usage()?;
        for node in 0..nodes.urls.len() {
            let resident = Usage::of(nodes.pid(node)?)?.resident_bytes;
            self.least_resident_bytes = self.least_resident_bytes.min(resident);
            self.most_resident_bytes = self.most_resident_bytes.max(resident);
            self.most_disk_bytes = self.most_disk_bytes.max(nodes.disk_bytes(node)?);
        }
        Ok(())
    }
}
