//! Finding out whether the machine of a peer that is out of reach is still up.
//!
//! Its kernel refuses a connection if the process has ended, and accepts one if the process is paused.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::thread::{self, JoinHandle};

use reprise_node::ReplicatorEvent;
use reprise_types::NodeId;

use crate::limits::KNOCK_TIMEOUT;

/// Those under way. Each has a thread, since looking a name up blocks.
#[derive(Default)]
pub(super) struct Knocks(BTreeMap<NodeId, JoinHandle<bool>>);

impl Knocks {
    /// The replicator asks again and again, so one that cannot begin is dropped.
    pub(super) fn begin(&mut self, peer: NodeId, hosts: Vec<String>) {
        let knock = move || {
            let addresses = hosts.iter().flat_map(ToSocketAddrs::to_socket_addrs);
            addresses.flatten().any(answers)
        };
        if !self.0.contains_key(&peer)
            && let Ok(thread) = thread::Builder::new().name("knock".into()).spawn(knock)
        {
            self.0.insert(peer, thread);
        }
    }

    pub(super) fn take_finished(&mut self) -> impl Iterator<Item = ReplicatorEvent> {
        let finished = self.0.extract_if(.., |_, thread| thread.is_finished());
        finished.filter_map(|(peer, thread)| {
            let is_answered = thread.join().ok()?;
            Some(ReplicatorEvent::Knocked { peer, is_answered })
        })
    }
}

fn answers(address: SocketAddr) -> bool {
    let failure = TcpStream::connect_timeout(&address, KNOCK_TIMEOUT).err();
    failure.is_none_or(|it| it.kind() == ErrorKind::ConnectionRefused)
}
