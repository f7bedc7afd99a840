//! Machines that answer nothing. All the nodes of a test share one kernel, which answers for those that have ended.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use socket2::{Domain, SockFilter, Socket, Type};

use crate::wait_for;

/// The instruction that ends a packet filter, with how many bytes of the packet to keep.
const BPF_RET: u16 = 6;

/// The port of a node that has ended, which neither accepts nor refuses connections until this is dropped.
#[must_use]
#[derive(Debug)]
pub struct SilentPort {
    _listener: Socket,
}

impl SilentPort {
    /// Takes the port once the node has let go of it.
    pub fn hold(address: SocketAddr) -> Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.attach_filter(&[SockFilter::new(BPF_RET, 0, 0, 0)])?;
        let (patience, address) = (Duration::from_secs(60), address.into());
        wait_for("the port to be free", patience, || {
            socket.bind(&address).ok()
        })?;
        socket.listen(0)?;
        Ok(Self { _listener: socket })
    }
}
