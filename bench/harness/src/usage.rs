//! What processes have used, as `/proc` tells it.

use std::iter::Sum;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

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
        Ok(Self {
            cpu: cpu(&fields)?,
            resident_bytes: field(&fields, 24)? * rustix::param::page_size() as u64,
        })
    }

    /// The processor time of those of a process's threads that have this name.
    pub fn of_threads(pid: u32, name: &str) -> Result<Duration> {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let stats = threads.filter_map(|it| std::fs::read_to_string(it.path().join("stat")).ok());
        let named = stats.filter(|text| text.contains(&format!("({name})")));
        named
            .filter_map(|text| fields(&text))
            .map(|it| cpu(&it))
            .sum()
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

/// How all this machine's processors have spent their time, in ticks of the kernel's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineTime {
    stolen: u64,
    all: u64,
}

impl MachineTime {
    /// Reads it.
    pub fn now() -> Result<Self> {
        // Stolen time is the eighth kind, and those after it are counted twice: see proc_stat(5).
        let text = std::fs::read_to_string("/proc/stat")?;
        let kinds = text.split_whitespace().skip(1).take(8).map(str::parse);
        let kinds: Vec<u64> = kinds.collect::<Result<_, _>>()?;
        Ok(Self {
            stolen: *kinds.get(7).context("/proc/stat is cut short")?,
            all: kinds.iter().sum(),
        })
    }

    /// The share of the time since `start` that a virtual machine's host gave to someone else.
    pub fn stolen_since(self, start: Self) -> f64 {
        self.stolen.saturating_sub(start.stolen) as f64
            / self.all.saturating_sub(start.all).max(1) as f64
    }
}

/// Whether a process has let go of its files and ports: it is gone, or only its zombie is left.
pub(crate) fn has_ended(pid: u32) -> bool {
    let (state, threads) = (0, 20 - 3);
    stat(pid).is_none_or(|fields| fields[state] == "Z" && fields[threads] == "1")
}

/// Once one thread has stopped, no other runs any more of the program.
pub(crate) fn has_stopped(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten();
    let mut stats =
        threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("stat")).ok());
    has_ended(pid) || stats.any(|it| fields(&it).is_some_and(|it| it[0] == "T"))
}

fn stat(pid: u32) -> Option<Vec<String>> {
    fields(&std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)
}

/// The fields after the name, which may itself hold spaces.
fn fields(stat: &str) -> Option<Vec<String>> {
    let (_, fields) = stat.rsplit_once(')')?;
    Some(fields.split_whitespace().map(str::to_owned).collect())
}

/// Numbered as in proc_pid_stat(5).
fn field(fields: &[String], number: usize) -> Result<u64> {
    Ok(fields[number - 3].parse()?)
}

fn cpu(fields: &[String]) -> Result<Duration> {
    let ticks = u32::try_from(field(fields, 14)? + field(fields, 15)?)?;
    Ok(Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32 * ticks)
}
