//! Real, silent cuts: nftables drops a node's packets on loopback, and no socket hears of it.
//!
//! Nodes share one address, so a node is known by its ports: the two that it listens on, and those
//! of the connections that it has made to its peers. Nothing in a packet says who is dialling, so
//! while a node is cut off, the peers that it dials take no *new* connection from any node.

use std::collections::HashSet;
use std::fmt::Display;
use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;

use crate::run;

/// Which of a node's packets are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// All of them, to and from peers and clients.
    Whole,
    /// All that it sends. It goes on hearing, until TCP misses the acknowledgements.
    Outgoing,
    /// Those to and from its peers. Its clients can still reach it.
    FromPeers,
}

/// A table of rules that no other cluster uses.
#[derive(Debug)]
pub(crate) struct Firewall {
    pub(crate) table: String,
}

/// How to tell one node's packets from the rest.
pub(crate) struct Ports {
    pub(crate) pid: u32,
    pub(crate) client: u16,
    pub(crate) peer: u16,
    /// The peer ports of the nodes that it dials.
    pub(crate) dialled: Vec<u16>,
}

impl Firewall {
    pub(crate) fn new() -> Self {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let number = COUNT.fetch_add(1, Ordering::Relaxed);
        let table = format!("reprise_{}_{number}", std::process::id());
        Self { table }
    }

    /// Whether `nft` is installed, and this user may use it.
    pub(crate) fn is_available(&self) -> bool {
        self.heal().is_ok()
    }

    /// Takes the place of any earlier cut, in one step.
    pub(crate) fn cut(&self, node: &Ports, cut: Cut) -> Result<()> {
        let mut sent = vec![format!("tcp sport {}", node.peer)];
        let mut received = vec![format!("tcp dport {}", node.peer)];
        if cut != Cut::FromPeers {
            sent.push(format!("tcp sport {}", node.client));
            received.push(format!("tcp dport {}", node.client));
        }
        for (own, theirs) in connections(node.pid, &node.dialled)? {
            sent.push(format!("tcp sport {own} tcp dport {theirs}"));
            received.push(format!("tcp sport {theirs} tcp dport {own}"));
        }
        let dial = |port| format!("tcp dport {port} tcp flags & (syn | ack) == syn");
        sent.extend(node.dialled.iter().map(dial));

        let lost = sent
            .iter()
            .chain(received.iter().filter(|_| cut != Cut::Outgoing));
        self.drop_all(lost)
    }

    /// Drops what passes between clients and these ports, in place of any earlier cut.
    pub(crate) fn cut_clients(&self, ports: &[u16]) -> Result<()> {
        let each_way = |port| ["sport", "dport"].map(|end| format!("tcp {end} {port}"));
        self.drop_all(ports.iter().flat_map(each_way))
    }

    fn drop_all(&self, lost: impl Iterator<Item = impl Display>) -> Result<()> {
        let rules: String = lost.map(|it| format!("iif lo {it} drop; ")).collect();
        // On the way in, since a drop on the way out is reported to the sender's TCP.
        let chain = format!("chain cut {{ type filter hook input priority 0; {rules} }}");
        self.replace(&format!("table ip {} {{ {chain}; }}", self.table))
    }

    pub(crate) fn heal(&self) -> Result<()> {
        self.replace("")
    }

    fn replace(&self, rules: &str) -> Result<()> {
        let table = &self.table;
        let script = format!("add table ip {table}; delete table ip {table}; {rules}");
        run(Command::new("nft").arg(script))
    }
}

/// A process's connections to any of `ports`, each as its own port and the other end's.
fn connections(pid: u32, ports: &[u16]) -> Result<Vec<(u16, u16)>> {
    let files = fs::read_dir(format!("/proc/{pid}/fd"))?;
    let files: HashSet<_> = (files.filter_map(|it| fs::read_link(it.ok()?.path()).ok()))
        .map(|target| target.display().to_string())
        .collect();

    // The columns are described in proc_net(5).
    let connection = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let port = |at: usize| u16::from_str_radix(columns.get(at)?.split_once(':')?.1, 16).ok();
        let (own, theirs) = (port(1)?, port(2).filter(|it| ports.contains(it))?);
        (files.contains(&format!("socket:[{}]", columns.get(9)?))).then_some((own, theirs))
    };
    let table = fs::read_to_string("/proc/net/tcp")?;
    Ok(table.lines().filter_map(connection).collect())
}
