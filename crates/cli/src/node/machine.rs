//! What a node tells the cluster about its machine, so that it is given a fair share.

use std::fs;
use std::path::PathBuf;

use reprise_node::Machine;
use reprise_server::RestoreSigns;
use reprise_types::Revision;

/// What a machine is taken to have if it does not say.
const USUAL_MEMORY_BYTES: u64 = 16 << 30;

#[derive(clap::Args)]
pub(super) struct MachineFlags {
    /// A name that this node shares with those that can fail with it, such as a rack's. A world's
    /// voters are put in different zones
    #[arg(long, env = "REPRISE_ZONE", value_parser = parse_zone)]
    zone: Option<String>,
    /// The memory that worlds may be placed and grow in [default: the machine's, or its container's]
    #[arg(long, value_name = "MB", env = "REPRISE_MEMORY_MB", value_parser = clap::value_parser!(u32).range(1..))]
    memory_mb: Option<u32>,
    /// Run no world beyond this revision. That holds the whole cluster back, so that an upgrade of
    /// Reprise can still be undone [default: the newest that this binary knows]
    #[arg(long, value_name = "N", env = "REPRISE_MAX_REVISION", value_parser = clap::value_parser!(u32).range(1..))]
    max_revision: Option<u32>,
    /// The hypervisor's device that shows when this machine is restored with its memory
    #[arg(
        long,
        value_name = "FILE",
        env = "REPRISE_VMCLOCK",
        default_value = "/dev/vmclock0"
    )]
    vmclock: PathBuf,
    /// The kernel's log, which shows that a moment later if there is no such device
    #[arg(
        long,
        value_name = "FILE",
        env = "REPRISE_KERNEL_LOG",
        default_value = "/dev/kmsg"
    )]
    kernel_log: PathBuf,
    /// This machine is never restored with its memory, so raise no alarm if neither of those can be read
    #[arg(long)]
    never_restored: bool,
}

impl MachineFlags {
    pub(super) fn restore_signs(&self) -> RestoreSigns {
        RestoreSigns {
            vmclock: self.vmclock.clone(),
            kernel_log: self.kernel_log.clone(),
            is_never_restored: self.never_restored,
        }
    }

    pub(super) fn describe(&self) -> Machine {
        let given = self.memory_mb.map(|megabytes| u64::from(megabytes) << 20);
        let found = || {
            installed_bytes()
                .into_iter()
                .chain(super::cgroups::memory_limit("/".as_ref()))
                .min()
        };
        Machine {
            zone: self.zone.clone().unwrap_or_default(),
            memory_bytes: given.or_else(found).unwrap_or(USUAL_MEMORY_BYTES),
            revision: Revision(self.max_revision.unwrap_or(u32::MAX)).min(Revision::NEWEST),
        }
    }
}

/// A scheduler that knows of no zone sets the variable to nothing.
fn parse_zone(name: &str) -> Result<String, &'static str> {
    match name {
        "" => Ok(String::new()),
        name => crate::api::path_step(name),
    }
}

fn installed_bytes() -> Option<u64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let total = text.lines().find_map(|it| it.strip_prefix("MemTotal:"))?;
    let kilobytes: u64 = total.split_whitespace().next()?.parse().ok()?;
    Some(kilobytes << 10)
}
