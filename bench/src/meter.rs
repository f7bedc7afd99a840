//! What a stretch of a run cost the nodes and the load generator.

use anyhow::Result;
use reprise_harness::Usage;
use reprise_types::Moment;

use crate::clock::{self, Window};
use crate::report::Report;
use crate::swarm::{Bot, Swarm};
use crate::venue::Venue;

/// The counters at the start of a stretch.
pub(crate) struct Meter {
    at: Moment,
    nodes: Option<Usage>,
    generator: Usage,
    bytes_received: u64,
    epoch: Option<u64>,
}

pub(crate) struct Costs {
    pub(crate) window: Window,
    pub(crate) server_cores: Option<f64>,
    pub(crate) server_gb: Option<f64>,
    pub(crate) generator_cores: f64,
    pub(crate) bytes_per_s: f64,
    pub(crate) elections: Option<u64>,
}

impl Meter {
    pub(crate) fn start(venue: &Venue, swarm: &Swarm<impl Bot>) -> Result<Self> {
        Ok(Self {
            epoch: venue.cluster.epoch(&venue.world),
            at: clock::now(),
            nodes: venue.usage()?,
            generator: Usage::of(std::process::id())?,
            bytes_received: swarm.bytes_received(),
        })
    }

    pub(crate) fn stop(self, venue: &Venue, swarm: &Swarm<impl Bot>) -> Result<Costs> {
        let end = Self::start(venue, swarm)?;
        let window = self.at..end.at;
        let seconds = clock::seconds(&window);
        let cores = |(start, end): (Usage, Usage)| {
            end.cpu.saturating_sub(start.cpu).as_secs_f64() / seconds
        };
        Ok(Costs {
            window,
            server_cores: self.nodes.zip(end.nodes).map(cores),
            server_gb: end.nodes.map(|usage| usage.resident_bytes as f64 / 1e9),
            generator_cores: cores((self.generator, end.generator)),
            bytes_per_s: (end.bytes_received - self.bytes_received) as f64 / seconds,
            elections: self
                .epoch
                .zip(end.epoch)
                .map(|(start, end)| end.saturating_sub(start)),
        })
    }
}

impl Costs {
    pub(crate) fn report(&self, report: &mut Report) {
        report.heading("Costs");
        report.add("server_cores", self.server_cores, "all nodes together");
        report.add("server_memory_gb", self.server_gb, "all nodes together");
        report.add("generator_cores", self.generator_cores, "");
    }
}
