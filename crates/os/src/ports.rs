//! Choosing the ports of a local cluster, and of whatever a test starts beside one.
//!
//! A port looks free until its node has started, and again whenever that node is down. So the
//! clusters of one machine take ports in turn, and one comes round again only after all the others.

use std::env;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use crate::fs::FileExt;

/// Below the ports that the system gives to outgoing connections and to whoever asks for port 0, one of which could
/// otherwise take a node's port while it is down. Above 10080, the last that browsers refuse to connect to.
const PORTS: Range<u16> = 10_100..32_000;
/// In the folder for temporary files. It holds the last port that was tried.
const TURN_FILE: &str = "reprise-last-port";

/// Different ports on loopback that nothing listens on now, and that nothing else will soon be given.
pub fn free_ports(count: usize) -> io::Result<Vec<u16>> {
    let next = || next_in_turn().unwrap_or_else(|_| any_port());
    let tries = std::iter::repeat_with(next).take(100 * count);
    let bind = |port| Some((port, TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?));
    let held: Vec<_> = tries.filter_map(bind).take(count).collect();
    if held.len() < count {
        return Err(io::Error::other(format!("cannot find {count} free ports")));
    }
    Ok(held.into_iter().map(|(port, _)| port).collect())
}

fn any_port() -> u16 {
    PORTS.start + RandomState::new().hash_one(()) as u16 % (PORTS.end - PORTS.start)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_port_is_one_that_browsers_refuse_or_that_linux_hands_out() {
        let usable = 10_081..32_768;
        let some = [PORTS.start, PORTS.end - 1, any_port()];
        for port in free_ports(2).unwrap().into_iter().chain(some) {
            assert!(usable.contains(&port), "{port}");
        }
    }
}
