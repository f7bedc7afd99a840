//! The links between nodes, and from clients to nodes, each of which can be cut in either direction.
//!
//! Every link has a loopback address of its own, at which one end dials the other. Where it can, the
//! test moves into a network namespace that ends with it, and has nftables drop a cut link's
//! packets. Elsewhere a proxy stands at each link's address, and holds a cut link's bytes.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::NODES;
use super::proxy::{self, Cuts};

/// Stands for all the clients, as one end of a link.
pub(super) const CLIENTS: usize = NODES;

/// Below the ports that the system hands out, so that none is taken while its node is down.
const PUBLIC_PORT: u16 = 17_001;
const PEER_PORT: u16 = 17_101;

pub(crate) struct Network {
    /// Makes the addresses differ from those of any other run.
    run: u16,
    has_nftables: bool,
    cuts: Cuts,
}

impl Network {
    /// Only this thread, and whatever it starts from now on, is on the network.
    pub(crate) fn build(must_proxy: bool) -> Result<Self> {
        let network = Self {
            run: rand::random_range(256..u16::MAX),
            has_nftables: !must_proxy && enter_namespace()?,
            cuts: Cuts::default(),
        };
        if !network.has_nftables {
            for (from, to) in (0..=CLIENTS).flat_map(|from| (0..from).map(move |to| (from, to))) {
                let (front, back) = (network.dialled(from, to), network.listening(from, to));
                proxy::start(front, back, (from, to), &network.cuts)?;
            }
        }
        Ok(network)
    }

    pub(crate) fn describe(&self) -> &'static str {
        if self.has_nftables {
            "nftables in a network namespace"
        } else {
            "TCP proxies"
        }
    }

    /// Where `from` reaches `to`.
    pub(super) fn dialled(&self, from: usize, to: usize) -> SocketAddr {
        let first_port = if from == CLIENTS {
            PUBLIC_PORT
        } else {
            PEER_PORT
        };
        let host = self.host(10 * (from + 1) + to);
        (host, first_port + to as u16).into()
    }

    /// Where `to` listens for the likes of `from`.
    pub(super) fn listening(&self, from: usize, to: usize) -> SocketAddr {
        let host = if self.has_nftables {
            Ipv4Addr::UNSPECIFIED
        } else {
            self.host(1)
        };
        (host, self.dialled(from, to).port()).into()
    }

    /// Loses what `from` sends to `to`.
    pub(super) fn cut(&self, from: usize, to: usize) -> Result<()> {
        self.cuts.add(from, to);
        // The later end dials the earlier.
        let link = self.dialled(from.max(to), from.min(to)).ip();
        let field = if from > to { "daddr" } else { "saddr" };
        self.nft(&format!("add rule ip chaos cuts ip {field} {link} drop"))
    }

    pub(super) fn heal(&self) -> Result<()> {
        self.cuts.clear();
        self.nft("flush chain ip chaos cuts")
    }

    fn host(&self, last: usize) -> Ipv4Addr {
        let [high, low] = self.run.to_be_bytes();
        Ipv4Addr::new(127, high, low, last as u8)
    }

    fn nft(&self, script: &str) -> Result<()> {
        if self.has_nftables {
            nft(script)
        } else {
            Ok(())
        }
    }
}

/// Returns whether there is now a chain of rules to put cuts in.
fn enter_namespace() -> Result<bool> {
    let has = |program, flag| Command::new(program).arg(flag).output().is_ok();
    // SAFETY: only `FILES` can leave other threads with descriptors that they cannot use.
    let enter = || unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.is_ok();
    if !(has("ip", "-V") && has("nft", "-v") && enter()) {
        return Ok(false);
    }
    let up = Command::new("ip")
        .args(["link", "set", "lo", "up"])
        .status()?;
    ensure!(up.success(), "cannot bring up the namespace's loopback");

    // Dropped on the way in, so that the sender is not told.
    let chain = "add chain ip chaos cuts { type filter hook input priority 0; }";
    Ok(nft(&format!("add table ip chaos\n{chain}")).is_ok())
}

fn nft(script: &str) -> Result<()> {
    let mut nft = Command::new("nft")
        .args(["-f", "-"])
        .stdin(Stdio::piped())
        .spawn()?;
    writeln!(nft.stdin.take().context("nft has no input")?, "{script}")?;
    ensure!(nft.wait()?.success(), "nft refused: {script}");
    Ok(())
}
