//! Machines that answer nothing. All the nodes of a test share one kernel, which answers for those that have ended.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use anyhow::Result;

use crate::wait_for;

/// The port of a node that has ended, which neither accepts nor refuses connections until this is dropped.
#[must_use]
#[derive(Debug)]
pub struct SilentPort {
    _listener: TcpListener,
}

impl SilentPort {
    /// Takes the port once the node has let go of it.
    pub fn hold(address: SocketAddr) -> Result<Self> {
        let bind = || TcpListener::bind(address).ok();
        let _listener = wait_for("the port to be free", Duration::from_secs(60), bind)?;
        Self::fill(address)?;
        Ok(Self { _listener })
    }

    /// Silences a port on which no one accepts, since the kernel ignores a connection that it has no room to queue.
    pub fn fill(address: SocketAddr) -> Result<()> {
        loop {
            match TcpStream::connect_timeout(&address, Duration::from_millis(300)) {
                Err(error) if error.kind() == ErrorKind::TimedOut => return Ok(()),
                outcome => drop(outcome?),
            }
        }
    }
}
