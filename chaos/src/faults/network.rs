//! The links between nodes, and from clients to nodes, each of which can be cut in either direction.
//!
//! Every link has a loopback address of its own, at which one end dials the other. Where it can, the
//! test moves into a network namespace that ends with it, and has nftables drop a cut link's
//! packets. Elsewhere a proxy stands at each link's address, and holds a cut link's bytes.
//! A cap on all the links together is a queue on that namespace's loopback, or one that the proxies share.
//!
//! A fleet's nodes learn one address for each peer, so its links cannot be told apart, or cut.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::proxy::{self, Cuts};
use super::{FLEET, FOUNDERS};

/// Stands for all the clients, as one end of a link.
pub(super) const CLIENTS: usize = FLEET;

/// Below the ports that the system hands out, so that none is taken while its node is down.
const PUBLIC_PORT: u16 = 17_001;
const PEER_PORT: u16 = 17_101;
/// From those, for a twin.
const TWIN_OFFSET: u16 = 50;

pub(crate) struct Network {
    /// Makes the addresses differ from those of any other run.
    run: u16,
    links: Links,
    cuts: Cuts,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Links {
    /// Or through proxies, if that cannot be.
    Filtered,
    Proxied,
    Direct,
}

impl Network {
    /// Only this thread, and whatever it starts from now on, is on the network.
    pub(crate) fn build(links: Links) -> Result<Self> {
        let network = Self {
            run: rand::random_range(256..u16::MAX),
            links: match links {
                Links::Filtered if !enter_namespace()? => Links::Proxied,
                links => links,
            },
            cuts: Cuts::default(),
        };
        if network.links == Links::Proxied {
            let links = |from: usize| (0..FOUNDERS).map(move |to| (from, to));
            let all = (0..FOUNDERS).chain([CLIENTS]).flat_map(links);
            for (from, to) in all.filter(|(from, to)| from != to) {
                let (front, back) = (network.dialled(from, to), network.listening(from, to));
                proxy::start(front, back, (from, to), &network.cuts)?;
            }
        }
        Ok(network)
    }

    pub(crate) fn describe(&self) -> &'static str {
        match self.links {
            Links::Filtered => "cut by nftables in a network namespace",
            Links::Proxied => "cut by TCP proxies",
            Links::Direct => "not cut",
        }
    }

    pub(super) fn is_for_fleet(&self) -> bool {
        self.links == Links::Direct
    }

    pub(super) fn is_proxied(&self) -> bool {
        self.links == Links::Proxied
    }

    /// Where `from` reaches `to`.
    pub(super) fn dialled(&self, from: usize, to: usize) -> SocketAddr {
        let first_port = if from == CLIENTS {
            PUBLIC_PORT
        } else {
            PEER_PORT
        };
        let host = match self.links {
            Links::Direct => self.host(1),
            _ => self.host(10 * (from + 1) + to),
        };
        (host, first_port + to as u16).into()
    }

    /// Where `to` listens for the likes of `from`.
    pub(super) fn listening(&self, from: usize, to: usize) -> SocketAddr {
        let host = if self.links == Links::Filtered {
            Ipv4Addr::UNSPECIFIED
        } else {
            self.host(1)
        };
        (host, self.dialled(from, to).port()).into()
    }

    /// Where a twin listens for clients, and for peers. No peer knows that, so the twin must dial.
    pub(super) fn twin(&self) -> [SocketAddr; 2] {
        [PUBLIC_PORT, PEER_PORT].map(|port| (self.host(1), port + TWIN_OFFSET).into())
    }

    /// Loses what `from` sends to `to`.
    pub(super) fn cut(&self, from: usize, to: usize) -> Result<()> {
        self.cuts.add(from, to);
        // Either end may have dialled.
        let (out, back) = (self.dialled(from, to).ip(), self.dialled(to, from).ip());
        let rule = "add rule ip chaos cuts ip";
        self.nft(&format!(
            "{rule} daddr {out} drop\n{rule} saddr {back} drop"
        ))
    }

    /// Has the links carry about so many packets a second between them, behind a queue.
    pub(super) fn cap(&self, packets_per_s: u32) -> Result<()> {
        self.cuts.cap(packets_per_s);
        match self.links {
            // Any small packet counts as 1,000 bytes.
            Links::Filtered => tc(&format!(
                "qdisc replace dev lo root tbf rate {packets_per_s}kbps burst 128kb latency 100ms mpu 1000"
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn heal(&self) -> Result<()> {
        if self.cuts.is_capped() && self.links == Links::Filtered {
            tc("qdisc del dev lo root")?;
        }
        self.cuts.clear();
        self.nft("flush chain ip chaos cuts")
    }

    fn host(&self, last: usize) -> Ipv4Addr {
        let [high, low] = self.run.to_be_bytes();
        Ipv4Addr::new(127, high, low, last as u8)
    }

    fn nft(&self, script: &str) -> Result<()> {
        if self.links == Links::Filtered {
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

fn tc(arguments: &str) -> Result<()> {
    let status = Command::new("tc").args(arguments.split(' ')).status()?;
    ensure!(status.success(), "tc refused: {arguments}");
    Ok(())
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
