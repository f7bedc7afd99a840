//! What the process has of its machine. A figure that the system does not give is left out.

use std::fs;
use std::path::Path;
use std::time::Duration;

use reprise_metrics::{Family, Page};
use reprise_types::{Moment, Timestamp};
use rustix::time::{ClockId, clock_gettime};

use crate::runtime::clock;

const BUILD: Family = Family("reprise_build_info", "1, for the version that is running.");
const STARTED: Family = Family(
    "process_start_time_seconds",
    "When the process began, in seconds since 1970.",
);
const CPU: Family = Family(
    "process_cpu_seconds_total",
    "The time that its threads have run for.",
);
const MEMORY: Family = Family("process_resident_memory_bytes", "The memory that it holds.");
const DISK_FREE: Family = Family(
    "reprise_disk_free_bytes",
    "The room that is left for the data folder.",
);
const DISK_SIZE: Family = Family(
    "reprise_disk_size_bytes",
    "The size of the disk that it is on.",
);

pub(super) fn write(page: &mut Page, data: &Path) {
    page.add(BUILD, &[("version", env!("CARGO_PKG_VERSION"))], 1);
    let now = clock::now();
    let started = now.wall - now.steady.since(Moment(0));
    page.add(STARTED, &[], started.since(Timestamp(0)).as_secs());

    if let Ok(used) = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)) {
        page.add(CPU, &[], used.as_secs_f64());
    }
    if let Some(pages) = resident_pages() {
        page.add(MEMORY, &[], pages * rustix::param::page_size());
    }
    if let Ok(disk) = rustix::fs::statvfs(data) {
        page.add(DISK_FREE, &[], disk.f_bavail * disk.f_frsize);
        page.add(DISK_SIZE, &[], disk.f_blocks * disk.f_frsize);
    }
}

fn resident_pages() -> Option<usize> {
    let sizes = fs::read_to_string("/proc/self/statm").ok()?;
    sizes.split(' ').nth(1)?.parse().ok()
}
