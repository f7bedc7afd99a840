//! Real node processes to test and measure, and the means to make them fail.
//!
//! A [`LocalCluster`] is started as a user would start one, on a disk whose flushes can be slowed
//! and stalled. It is reached through a [`Cluster`], as one that runs elsewhere is. Everything here
//! blocks, and nodes are numbered from 0.

mod cluster;
mod cores;
mod firewall;
mod janitor;
mod local;
mod network;
mod page;
mod servers;
mod shop;
mod silence;
mod slow_disk;
mod usage;
mod wait;

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;

pub use cluster::{Cluster, Response};
pub use cores::{allowed_cores, keep_to_cores};
pub use firewall::Cut;
pub use janitor::Janitor;
pub use local::{LocalCluster, STANDARD_FLUSH};
pub use network::{HostTraffic, Link, Network, Traffic};
pub use reprise_os::ports::free_ports;
pub use servers::Servers;
pub use shop::{Order, Shop};
pub use silence::SilentPort;
pub use slow_disk::SlowDisk;
pub use usage::{MachineTime, Usage};
pub use wait::{note_for_wait, wait_for};

/// Where another process can listen, now and after a restart. Port 0 is only for a listener that is never let go.
pub fn free_address() -> Result<SocketAddr> {
    Ok((Ipv4Addr::LOCALHOST, free_ports(1)?[0]).into())
}

/// Lets this process, and those that it starts, open as many sockets as the system allows.
pub fn raise_file_limit() -> Result<()> {
    use rustix::process::{Resource, getrlimit, setrlimit};

    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// Runs a command to its end, and fails with what it said if it fails.
fn run(command: &mut std::process::Command) -> Result<()> {
    use anyhow::Context;

    let program = command.get_program().display().to_string();
    let output = (command.output()).with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    anyhow::ensure!(output.status.success(), "{program}: {}", complaint.trim());
    Ok(())
}
