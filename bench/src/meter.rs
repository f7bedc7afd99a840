//! What a stretch of a run cost the nodes and the load generator.

use std::time::Duration;

use anyhow::Result;
use reprise_harness::{MachineTime, Usage};
use reprise_types::Moment;
use serde::{Deserialize, Serialize};

use crate::clock::{self, Window};
use crate::report::Report;
use crate::swarm::WireUsage;
use crate::venue::Venue;

/// A run counts neither way if the host stole more than this percentage of the processors' time.
const MOST_STOLEN_PERCENT: f64 = 0.5;

/// The stages of an action, by the names of their threads in a node. The gateways come first.
const STAGES: [&str; 5] = ["gateway", "replicator", "log", "executor", "views"];

/// The counters of one process of the load generator.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GeneratorUsage {
    pub(crate) cpu: Duration,
    /// With WebSocket framing and without TCP's.
    pub(crate) bytes_received: u64,
    pub(crate) frames_received: u64,
    pub(crate) wire: WireUsage,
    pub(crate) machine: MachineTime,
}

/// The counters at the start of a stretch.
pub(crate) struct Meter {
    at: Moment,
    generators: Vec<GeneratorUsage>,
    nodes: Option<Usage>,
    /// For each node.
    copies: Vec<CopyUsage>,
    epoch: Option<u64>,
}

/// What one node's copy of the world has done, as far as the node says.
struct CopyUsage {
    busy_s: Option<f64>,
    rows: Option<RowCounts>,
    /// The processor time of the node's threads for each of the [`STAGES`], less their polling.
    stages: [Option<Duration>; STAGES.len()],
}

/// The rows that reducers read and wrote.
#[derive(Clone, Copy)]
pub(crate) struct RowCounts {
    pub(crate) read_by_calls: f64,
    pub(crate) written_by_calls: f64,
    pub(crate) written_by_timers: f64,
}

pub(crate) struct Costs {
    pub(crate) window: Window,
    pub(crate) server_cores: Option<f64>,
    /// For each of the [`STAGES`], the cores that it took on each node that is on this machine.
    stage_cores: [Vec<f64>; STAGES.len()],
    pub(crate) server_gb: Option<f64>,
    /// The share of the time for which the world's thread had work, on the node where it was most.
    pub(crate) thread_load: Option<f64>,
    pub(crate) rows: Option<RowCounts>,
    pub(crate) generator_cores: f64,
    pub(crate) generator_processes: usize,
    pub(crate) bytes_per_s: f64,
    pub(crate) frames_per_s: f64,
    pub(crate) wire: WireUsage,
    /// On the generator's machine where it was most.
    pub(crate) stolen_percent: f64,
    pub(crate) elections: Option<u64>,
}

impl Meter {
    pub(crate) fn start(venue: &Venue, generators: Vec<GeneratorUsage>) -> Result<Self> {
        let copy = |node| CopyUsage::read(venue, node);
        Ok(Self {
            at: clock::now(),
            generators,
            copies: (0..venue.cluster.urls.len()).map(copy).collect(),
            nodes: match &venue.local {
                Some(local) => Some(local.usage()?),
                None => venue.cluster.reported_usage().ok(),
            },
            epoch: venue.cluster.epoch(&venue.world),
        })
    }

    pub(crate) fn stop(self, venue: &Venue, generators: Vec<GeneratorUsage>) -> Result<Costs> {
        let end = Self::start(venue, generators)?;
        let window = self.at..end.at;
        let seconds = clock::seconds(&window);
        let cores = |start, end: Duration| end.saturating_sub(start).as_secs_f64() / seconds;

        let generators = || self.generators.iter().zip(&end.generators);
        let per_s = |counter: fn(&GeneratorUsage) -> u64| {
            let counts = generators().map(|(start, end)| counter(end) - counter(start));
            counts.sum::<u64>() as f64 / seconds
        };
        let stolen = generators().map(|(start, end)| end.machine.stolen_since(start.machine));
        let copies = || self.copies.iter().zip(&end.copies);
        let loads =
            copies().filter_map(|(start, end)| Some((end.busy_s? - start.busy_s?) / seconds));
        Ok(Costs {
            window,
            server_cores: (self.nodes.zip(end.nodes)).map(|(start, end)| cores(start.cpu, end.cpu)),
            stage_cores: std::array::from_fn(|stage| {
                let times =
                    copies().filter_map(|(start, end)| start.stages[stage].zip(end.stages[stage]));
                times.map(|(start, end)| cores(start, end)).collect()
            }),
            server_gb: end.nodes.map(|usage| usage.resident_bytes as f64 / 1e9),
            thread_load: loads.reduce(f64::max),
            rows: copies().find_map(|(start, end)| Some(end.rows?.since(start.rows?))),
            generator_cores: (generators().map(|(start, end)| cores(start.cpu, end.cpu))).sum(),
            generator_processes: end.generators.len(),
            bytes_per_s: per_s(|it| it.bytes_received),
            frames_per_s: per_s(|it| it.frames_received),
            wire: generators().map(|(start, end)| end.wire - start.wire).sum(),
            stolen_percent: 100.0 * stolen.fold(0.0, f64::max),
            elections: (self.epoch.zip(end.epoch)).map(|(start, end)| end.saturating_sub(start)),
        })
    }
}

impl CopyUsage {
    fn read(venue: &Venue, node: usize) -> Self {
        let page = venue.cluster.metrics(node, &venue.cluster.token);
        let (page, world) = (page.unwrap_or_default(), ("world", &*venue.world));
        let rows = |name, by| metric(&page, name, &[world, ("by", by)]);
        let counts = || {
            Some(RowCounts {
                read_by_calls: rows("reprise_world_rows_read_total", "calls")?,
                written_by_calls: rows("reprise_world_rows_written_total", "calls")?,
                written_by_timers: rows("reprise_world_rows_written_total", "timers")?,
            })
        };

        // A node that is too old to say never spins, so its threads' processor time is the same thing.
        let busy_s = metric(&page, "reprise_world_busy_seconds_total", &[world]);
        Self {
            busy_s: busy_s.or_else(|| Some(thread_time(venue, node, "executor")?.as_secs_f64())),
            rows: counts(),
            stages: STAGES.map(|name| {
                let polling = metric(&page, "reprise_polling_seconds_total", &[("thread", name)]);
                let polling = Duration::from_secs_f64(polling.unwrap_or(0.0));
                Some(thread_time(venue, node, name)?.saturating_sub(polling))
            }),
        }
    }
}

/// A value on a page of metrics.
pub(crate) fn metric(page: &str, name: &str, labels: &[(&str, &str)]) -> Option<f64> {
    page.lines().find_map(|line| {
        let (found, value) = line
            .strip_prefix(name)?
            .strip_prefix('{')?
            .rsplit_once('}')?;
        let has =
            |(key, value): &(_, _)| found.split(',').any(|it| it == format!("{key}={value:?}"));
        labels.iter().all(has).then(|| value.trim().parse().ok())?
    })
}

/// The processor time of a node's threads that have one name, if the node is on this machine.
fn thread_time(venue: &Venue, node: usize, name: &str) -> Option<Duration> {
    Usage::of_threads(venue.local.as_ref()?.pid(node).ok()?, name).ok()
}

impl RowCounts {
    fn since(self, start: Self) -> Self {
        Self {
            read_by_calls: self.read_by_calls - start.read_by_calls,
            written_by_calls: self.written_by_calls - start.written_by_calls,
            written_by_timers: self.written_by_timers - start.written_by_timers,
        }
    }
}

impl Costs {
    pub(crate) fn report(&self, actions_per_s: f64, report: &mut Report) {
        report.heading("Costs");
        report.add("server_cores", self.server_cores, "all nodes together");
        report.add("gateway_cores", total(&self.stage_cores[0]), "of those");
        report.add("server_memory_gb", self.server_gb, "all nodes together");
        let percent = self.thread_load.map(|load| 100.0 * load);
        report.add(
            "thread_busy_percent",
            percent,
            "the world's, on the worst node",
        );
        let micros = self.thread_load.map(|load| 1e6 * load / actions_per_s);
        report.add("thread_us_per_action", micros, "");
        report.add(
            "frames_per_action",
            self.frames_per_s / actions_per_s,
            "received",
        );
        report.add("generator_cores", self.generator_cores, "");
        report.add("generator_processes", self.generator_processes, "");
        report_stolen(self.stolen_percent, report);
        self.report_stages(actions_per_s, report);
    }

    /// Processor time for an action, without the nodes' polling. The generator's own is counted.
    fn report_stages(&self, actions_per_s: f64, report: &mut Report) {
        let micros = |cores: Option<f64>| cores.map(|it| 1e6 * it / actions_per_s).into();
        let generator = ("generator", &vec![self.generator_cores]);
        for (stage, cores) in STAGES.into_iter().zip(&self.stage_cores).chain([generator]) {
            let busiest = cores.iter().copied().reduce(f64::max);
            let row = vec![
                ("stage", stage.into()),
                ("us_per_action", micros(total(cores))),
                ("on_busiest_node", micros(busiest)),
            ];
            report.add_row("stages", row);
        }
    }
}

fn total(cores: &[f64]) -> Option<f64> {
    cores.iter().copied().reduce(|sum, more| sum + more)
}

/// Runs a scenario. If it has no one stretch whose stolen time it reports, the whole run's is added.
pub(crate) fn with_stolen_time(scenario: impl FnOnce() -> Result<Report>) -> Result<Report> {
    let start = MachineTime::now()?;
    let mut report = scenario()?;
    if report.get("stolen_percent").is_none() {
        report.heading("The machine, over the whole run");
        report_stolen(100.0 * MachineTime::now()?.stolen_since(start), &mut report);
    }
    Ok(report)
}

pub(crate) fn report_stolen(percent: f64, report: &mut Report) {
    report.add("stolen_percent", percent, "by the host; at most 0.5");
    let counts = percent <= MOST_STOLEN_PERCENT;
    report.add("counts", counts, "or too much was stolen");
}
