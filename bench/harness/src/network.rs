//! Hosts on this machine that are joined by `router.c`, whose links can be long, lossy or full.
//!
//! Each host is a network namespace, from which nothing but the other hosts can be reached. It needs root and `ip`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::Deserialize;

use crate::run;

/// The router takes packets to or from this port for those between nodes.
pub(crate) const PEER_PORT: u16 = 7500;

/// Hosts, numbered from 0, whose links at first are perfect. They lose each other when this is dropped.
#[derive(Debug)]
pub struct Network {
    router: Mutex<Router>,
    namespaces: Vec<PathBuf>,
}

#[derive(Debug)]
struct Router {
    process: Child,
    answers: BufReader<ChildStdout>,
    /// The last part of the address that any host has moved to.
    last_address: u8,
}

/// What lies between a host and the router. Each setting applies to each way by itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    /// One way.
    pub delay: Duration,
    /// The delay is up to this much more or less. It never reorders a connection's packets.
    pub jitter: Duration,
    /// The share of packets that are lost.
    pub loss: f64,
    /// How many packets it carries in a second, if there is a limit.
    pub packets_per_s: Option<f64>,
    /// A packet that would wait longer than this for that limit is dropped.
    pub queue: Duration,
}

/// What has crossed the network.
#[derive(Clone, Debug, Deserialize)]
pub struct Traffic {
    /// By host.
    pub hosts: Vec<HostTraffic>,
    /// The most that the router itself has held a packet up since it was last asked, for want of a processor.
    pub late_s: f64,
}

/// What a host has sent so far.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct HostTraffic {
    /// All of them, whether or not they arrived.
    pub packets: u64,
    /// Those that were for another node.
    pub peer_packets: u64,
    /// With IP's headers.
    pub bytes: u64,
    /// Attempts to open a connection.
    pub connections: u64,
    /// The packets, going either way, that its link's queues had no room for.
    pub dropped: u64,
}

impl Network {
    /// Compiles and starts the router.
    pub fn new(hosts: usize) -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let (source, program) = (folder.path().join("router.c"), folder.path().join("router"));
        fs::write(&source, include_str!("../router.c"))?;
        run(Command::new("cc")
            .arg("-O2")
            .arg(source)
            .arg("-o")
            .arg(&program))?;

        let mut command = Command::new(program);
        command.arg(hosts.to_string());
        let mut process = (command.stdin(Stdio::piped()).stdout(Stdio::piped())).spawn()?;
        let mut answers = BufReader::new(process.stdout.take().context("it has no output")?);
        let mut line = String::new();
        answers.read_line(&mut line)?;
        let path = |file| PathBuf::from(format!("/proc/{}/fd/{file}", process.id()));
        let namespaces = Vec::from_iter(line.split_whitespace().map(path));
        let network = Self {
            router: Mutex::new(Router {
                process,
                answers,
                last_address: 1,
            }),
            namespaces,
        };
        ensure!(
            network.hosts() == hosts,
            "a network of hosts needs root, /dev/net/tun and `ip`"
        );
        Ok(network)
    }

    /// How many there are.
    pub fn hosts(&self) -> usize {
        self.namespaces.len()
    }

    /// The address that a host has at first.
    pub fn address(host: usize) -> Ipv4Addr {
        Ipv4Addr::new(10, 9, host as u8, 1)
    }

    /// Moves this thread to a host, and with it every thread and process that it starts from now on.
    pub fn enter(&self, host: usize) -> Result<()> {
        let namespace = File::open(&self.namespaces[host])?;
        let kind = Some(LinkNameSpaceType::Network);
        Ok(move_into_link_name_space(namespace.as_fd(), kind)?)
    }

    /// Runs `start` so that what it opens and starts is on a host.
    pub fn on<T: Send>(&self, host: usize, start: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let entered = || self.enter(host).and_then(|()| start());
        let started = std::thread::scope(|scope| scope.spawn(entered).join());
        started.map_err(|_| anyhow!("a thread on host {host} panicked"))?
    }

    /// The words that run a command on a host.
    pub(crate) fn prefix(&self, host: usize) -> [String; 2] {
        let namespace = self.namespaces[host].display();
        ["nsenter".to_owned(), format!("--net={namespace}")]
    }

    /// Replaces a host's link. The packets that are on the old one still arrive.
    pub fn set(&self, host: usize, link: Link) -> Result<()> {
        self.tell(host, "delay_s", link.delay.as_secs_f64())?;
        self.tell(host, "jitter_s", link.jitter.as_secs_f64())?;
        self.tell(host, "loss", link.loss)?;
        self.tell(host, "queue_s", link.queue.as_secs_f64())?;
        self.tell(host, "packets_per_s", link.packets_per_s.unwrap_or(0.0))
    }

    /// Holds a host's packets, both ways, for so long from now.
    pub fn stall(&self, host: usize, length: Duration) -> Result<()> {
        self.tell(host, "stall_s", length.as_secs_f64())
    }

    /// Gives a host's new connections another address. The old one falls silent, as when a NAT forgets it.
    pub fn change_address(&self, host: usize) -> Result<()> {
        let last = {
            let mut router = self.router();
            router.last_address = router.last_address % 250 + 1;
            router.last_address
        };
        let script = format!(
            "PATH=$PATH:/usr/sbin; ip address replace 10.9.{host}.{last}/32 dev routed && \
             ip route replace 10.9.0.0/16 dev routed src 10.9.{host}.{last} congctl cubic"
        );
        self.on(host, || run(Command::new("sh").args(["-c", &script])))?;
        self.tell(host, "address", last.into())
    }

    /// What has crossed it so far.
    pub fn traffic(&self) -> Result<Traffic> {
        self.tell(0, "report", 0.0)?;
        let mut line = String::new();
        self.router().answers.read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }

    fn tell(&self, host: usize, key: &str, value: f64) -> Result<()> {
        let mut router = self.router();
        let orders = (router.process.stdin.as_mut()).context("the router takes no orders")?;
        Ok(orders.write_all(format!("{host} {key} {value}\n").as_bytes())?)
    }

    fn router(&self) -> std::sync::MutexGuard<'_, Router> {
        self.router.lock().expect("nothing panics with the router")
    }
}

impl Drop for Router {
    /// Waiting closes its input first.
    fn drop(&mut self) {
        drop(self.process.wait());
    }
}
