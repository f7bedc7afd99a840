//! What the machine has, and what this process holds of it. A figure that the system does not give is `None`.
#![cfg_attr(not(unix), allow(unused_variables))]

use std::path::Path;

/// Whether a socket that has given or taken less than was asked will report when it can do more.
/// On Windows it does so only after it has refused with `WouldBlock`.
pub const SHORT_TRANSFER_REARMS_SOCKET: bool = cfg!(unix);

/// The room on one disk.
pub struct DiskSpace {
    /// What an ordinary user may still fill.
    pub free_bytes: u64,
    /// The size of the disk.
    pub total_bytes: u64,
}

/// The room on the disk that holds this path.
pub fn disk_space(path: &Path) -> Option<DiskSpace> {
    cfg_select! {
        unix => rustix::fs::statvfs(path).ok().map(|disk| DiskSpace {
            free_bytes: disk.f_bavail * disk.f_frsize,
            total_bytes: disk.f_blocks * disk.f_frsize,
        }),
        _ => None,
    }
}

/// The memory that this process holds.
pub fn resident_bytes() -> Option<u64> {
    let text = ask_linux("/proc/self/status")?;
    let size = text.lines().find_map(|it| it.strip_prefix("VmRSS:"))?;
    let kilobytes: u64 = size.split_whitespace().next()?.parse().ok()?;
    Some(kilobytes << 10)
}

/// What is different after each boot.
pub fn boot_id() -> Option<String> {
    ask_linux("/proc/sys/kernel/random/boot_id")
}

/// How this process's container shifts the time since the boot, in the kernel's words.
pub fn clock_offsets() -> Option<String> {
    ask_linux("/proc/self/timens_offsets")
}

/// A folder whose files outlive a process, and not a reboot.
pub fn shared_memory() -> Option<&'static Path> {
    Some(Path::new("/dev/shm")).filter(|it| cfg!(target_os = "linux") && it.is_dir())
}

fn ask_linux(path: &str) -> Option<String> {
    cfg!(target_os = "linux").then(|| std::fs::read_to_string(path).ok())?
}
