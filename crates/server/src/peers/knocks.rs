//! Finding out whether the machine of a peer that is out of reach is still up.
//!
//! Its kernel refuses a connection if the process has ended, and accepts one if the process is paused.
//!
//! A paused process's queue of connections fills in the end, and its kernel then ignores new ones. So one that is in
//! that queue is kept open, and stands for the machine for as long as its keep-alive probes are answered.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::thread::{self, JoinHandle};

use reprise_node::ReplicatorEvent;
use reprise_types::NodeId;
use socket2::{SockRef, TcpKeepalive};

use crate::limits::{KNOCK_PROBE_INTERVAL, KNOCK_PROBES, KNOCK_TIMEOUT};

#[derive(Default)]
pub(super) struct Knocks {
    /// Each has a thread, since looking a name up blocks.
    under_way: BTreeMap<NodeId, JoinHandle<Option<Answer>>>,
    /// The connections that no process has taken up.
    queued: BTreeMap<NodeId, TcpStream>,
}

enum Answer {
    Refused,
    Accepted(TcpStream),
}

impl Knocks {
    /// The replicator asks again and again, so one that cannot begin is dropped.
    pub(super) fn begin(&mut self, peer: NodeId, hosts: Vec<String>) {
        let knock = move || {
            let addresses = hosts.iter().flat_map(ToSocketAddrs::to_socket_addrs);
            addresses.flatten().find_map(knock_at)
        };
        if !self.under_way.contains_key(&peer)
            && let Ok(thread) = thread::Builder::new().name("knock".into()).spawn(knock)
        {
            self.under_way.insert(peer, thread);
        }
    }

    pub(super) fn take_finished(&mut self) -> impl Iterator<Item = ReplicatorEvent> {
        let Self { under_way, queued } = self;
        queued.retain(|_, stream| is_queued(stream));
        let finished = under_way.extract_if(.., |_, thread| thread.is_finished());
        finished.filter_map(move |(peer, thread)| {
            let answer = thread.join().ok()?;
            let is_answered = answer.is_some() || queued.contains_key(&peer);
            // The first is the surest to have found room in the queue.
            if let Some(Answer::Accepted(stream)) = answer
                && keep_probing(&stream).is_ok()
            {
                queued.entry(peer).or_insert(stream);
            }
            Some(ReplicatorEvent::Knocked { peer, is_answered })
        })
    }
}

fn knock_at(address: SocketAddr) -> Option<Answer> {
    match TcpStream::connect_timeout(&address, KNOCK_TIMEOUT) {
        Ok(stream) => Some(Answer::Accepted(stream)),
        Err(error) => (error.kind() == ErrorKind::ConnectionRefused).then_some(Answer::Refused),
    }
}

fn keep_probing(stream: &TcpStream) -> io::Result<()> {
    let probes = TcpKeepalive::new()
        .with_time(KNOCK_PROBE_INTERVAL)
        .with_interval(KNOCK_PROBE_INTERVAL)
        .with_retries(KNOCK_PROBES);
    SockRef::from(stream).set_tcp_keepalive(&probes)?;
    stream.set_nonblocking(true)
}

/// Whether it is open, and nothing has been said on it.
fn is_queued(stream: &TcpStream) -> bool {
    (stream.peek(&mut [0])).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::{Domain, SockFilter, Socket, Type};

    use super::*;

    fn knock(knocks: &mut Knocks, address: SocketAddr) -> bool {
        knocks.begin(NodeId(1), vec![address.to_string()]);
        loop {
            if let Some(ReplicatorEvent::Knocked { is_answered, .. }) =
                knocks.take_finished().next()
            {
                return is_answered;
            }
            thread::sleep(crate::limits::LINK_UPKEEP);
        }
    }

    /// A port on which no one accepts, and whose queue has room for one connection.
    fn paused_port() -> (Socket, SocketAddr) {
        let port = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let any = SocketAddr::from(([127, 0, 0, 1], 0));
        port.bind(&any.into()).unwrap();
        port.listen(0).unwrap();
        let address = port.local_addr().unwrap().as_socket().unwrap();
        (port, address)
    }

    #[test]
    fn a_machine_whose_queue_of_connections_is_full_answers_until_it_dies() {
        let ((port, address), mut knocks) = (paused_port(), Knocks::default());
        for _ in 0..3 {
            assert!(knock(&mut knocks, address));
        }

        // This program returns 0, which drops every packet.
        let deaf = [SockFilter::new(6, 0, 0, 0)];
        port.attach_filter(&deaf).unwrap();
        let (queued, _) = port.accept().unwrap();
        queued.attach_filter(&deaf).unwrap();
        assert!((0..40).any(|_| !knock(&mut knocks, address)));
    }
}
