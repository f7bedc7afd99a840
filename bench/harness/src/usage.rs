//! What processes have used, as `/proc` tells it.

use std::iter::Sum;
use std::time::Duration;

use anyhow::{Context, Result};

/// The processor time and memory of one process, or of several together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// In user space and in the kernel, since it started.
    pub cpu: Duration,
    /// In memory now.
    pub resident_bytes: u64,
}

impl Usage {
    /// Reads one process's.
    pub fn of(pid: u32) -> Result<Self> {
        let fields = stat(pid).with_context(|| format!("process {pid} has gone"))?;
        // Numbered as in proc_pid_stat(5).
        let field = |number: usize| fields[number - 3].parse::<u64>();
        let ticks = u32::try_from(field(14)? + field(15)?)?;
        let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
        Ok(Self {
            cpu: tick * ticks,
            resident_bytes: field(24)? * rustix::param::page_size() as u64,
        })
    }

    /// Reads it from what a node serves at `/metrics`.
    pub(crate) fn from_metrics(text: &str) -> Result<Self> {
        let value = |name: &str| {
            let mut values = text.lines().filter_map(|line| line.strip_prefix(name));
            let value = values.find_map(|value| value.trim().parse::<f64>().ok());
            value.with_context(|| format!("the metrics have no {name}"))
        };
        Ok(Self {
            cpu: Duration::try_from_secs_f64(value("process_cpu_seconds_total")?)?,
            resident_bytes: value("process_resident_memory_bytes")? as u64,
        })
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            cpu: total.cpu + part.cpu,
            resident_bytes: total.resident_bytes + part.resident_bytes,
        })
    }
}

/// Whether a process has let go of its files and ports: it is gone, or only its zombie is left.
pub(crate) fn has_ended(pid: u32) -> bool {
    let (state, threads) = (0, 20 - 3);
    stat(pid).is_none_or(|fields| fields[state] == "Z" && fields[threads] == "1")
}

/// The fields after the name, which may itself hold spaces.
fn stat(pid: u32) -> Option<Vec<String>> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let (_, fields) = text.rsplit_once(')')?;
    Some(fields.split_whitespace().map(str::to_owned).collect())
}
