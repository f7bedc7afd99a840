//! Choosing the ports of a local cluster.
//!
//! A port looks free until its node has started, and again whenever that node is down. So the
//! clusters of one machine take ports in turn, and one comes round again only after all the others.

use std::env;
use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Result, ensure};
use reprise_os::fs::FileExt;

/// Below the ports that the system gives to outgoing connections, one of which could otherwise take
/// a node's port while it is down.
const PORTS: Range<u16> = 10_000..32_000;
/// In the folder for temporary files. It holds the last port that was tried.
const TURN_FILE: &str = "reprise-last-port";

pub(super) fn free_ports(count: usize) -> Result<Vec<u16>> {
    let next = || next_in_turn().unwrap_or_else(|_| rand::random_range(PORTS));
    let tries = std::iter::repeat_with(next).take(100 * count);
    let bind = |port| Some((port, TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?));
    let held: Vec<_> = tries.filter_map(bind).take(count).collect();
    ensure!(held.len() == count, "cannot find {count} free ports");
    Ok(held.into_iter().map(|(port, _)| port).collect())
}

/// Fails if the file is another user's.
fn next_in_turn() -> io::Result<u16> {
    let path = env::temp_dir().join(TURN_FILE);
    let mut options = File::options();
    options.read(true).write(true);
    let file = (options.clone().create_new(true).open(&path)).or_else(|_| options.open(&path))?;
    file.lock()?;

    let mut last = [0; 2];
    file.read_at(&mut last, 0)?;
    let port = match u16::from_le_bytes(last).checked_add(1) {
        Some(port) if PORTS.contains(&port) => port,
        _ => PORTS.start,
    };
    file.write_all_at(&port.to_le_bytes(), 0)?;
    Ok(port)
}
