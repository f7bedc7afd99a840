//! What the process has of its machine. A figure that the system does not give is left out.

use std::path::Path;

use reprise_metrics::{Family, Page};
use reprise_os::machine;
use reprise_types::{Moment, Timestamp};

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

    if let Some(used) = reprise_os::clock::process_time() {
        page.add(CPU, &[], used.as_secs_f64());
    }
    if let Some(bytes) = machine::resident_bytes() {
        page.add(MEMORY, &[], bytes);
    }
    if let Some(disk) = machine::disk_space(data) {
        page.add(DISK_FREE, &[], disk.free_bytes);
        page.add(DISK_SIZE, &[], disk.total_bytes);
    }
}
