//! A cluster of processes on this machine, and the faults that can be dealt to them.

mod routed;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpStream;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Advice, fadvise};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;

use crate::cores::start_on;
use crate::firewall::{Cut, Firewall, Ports};
use crate::janitor::Janitor;
use crate::slow_disk::SlowDisk;
use crate::usage::{has_ended, has_stopped};
use crate::{Cluster, Usage, raise_file_limit, run, wait_for};

/// The least that a flush takes in the standard set-up.
pub const STANDARD_FLUSH: Duration = Duration::from_millis(2);

const PROCESS_TIMEOUT: Duration = Duration::from_secs(60);

/// Node processes that end, and whose files go, when this is dropped or this process ends.
#[derive(Debug)]
pub struct LocalCluster {
    cluster: Cluster,
    nodes: Vec<Node>,
    /// What every node of a routed cluster is started with.
    routed_arguments: Vec<String>,
    folder: PathBuf,
    disk: SlowDisk,
    firewall: Firewall,
    janitor: Janitor,
}

/// What `cluster up` writes.
#[derive(Deserialize)]
struct Manifest {
    token: String,
    authority: Option<PathBuf>,
    nodes: Vec<Node>,
}

#[derive(Debug, Deserialize)]
struct Node {
    url: String,
    peer: String,
    pid: Option<u32>,
    data: PathBuf,
    log: PathBuf,
    mark: Option<PathBuf>,
    command: Vec<String>,
    #[serde(skip)]
    variables: BTreeMap<String, String>,
    /// Those that it is held to, if it is.
    #[serde(skip)]
    cores: Vec<usize>,
}

impl LocalCluster {
    /// Starts `nodes` nodes, whose every flush takes at least `flush`, and waits until they serve.
    ///
    /// Their files are kept beside the binary, since a temporary folder may not be on a disk.
    pub fn start(binary: impl Into<PathBuf>, nodes: usize, flush: Duration) -> Result<Self> {
        Self::start_with(binary, nodes, flush, &[])
    }

    /// The same, with more arguments for each `reprise node`.
    pub fn start_with(
        binary: impl Into<PathBuf>,
        nodes: usize,
        flush: Duration,
        node_arguments: &[&str],
    ) -> Result<Self> {
        Self::up(binary, nodes, flush, &[&["--"], node_arguments].concat())
    }

    /// The same, with more arguments for `reprise cluster up`.
    pub fn up(
        binary: impl Into<PathBuf>,
        nodes: usize,
        flush: Duration,
        arguments: &[&str],
    ) -> Result<Self> {
        let mut local = Self::empty(binary.into(), flush)?;
        let data = local.folder.join("cluster");
        let mut up = Command::new(&local.binary);
        local.disk.mount(&mut up);
        up.args(["cluster", "up", "--nodes", &nodes.to_string(), "--data"]);
        run(up.arg(&data).args(arguments))?;

        let manifest: Manifest = serde_json::from_slice(&fs::read(data.join("cluster.json"))?)?;
        (local.janitor).mind(manifest.nodes.iter().filter_map(|node| node.pid))?;
        local.cluster.urls = Vec::from_iter(manifest.nodes.iter().map(|node| node.url.clone()));
        (local.cluster.token, local.cluster.authority) = (manifest.token, manifest.authority);
        local.nodes = manifest.nodes;
        Ok(local)
    }

    /// It has a folder and a disk, and no nodes yet.
    fn empty(binary: PathBuf, flush: Duration) -> Result<Self> {
        let binary = (binary.canonicalize())
            .with_context(|| format!("{} is not built", binary.display()))?;
        let folder = tempfile::Builder::new()
            .prefix("cluster-")
            .tempdir_in(binary.with_file_name(""))?
            .keep();
        let firewall = Firewall::new();
        let janitor = Janitor::hire(&binary, &folder, &firewall)?;
        let disk = SlowDisk::build(&folder, flush)?;
        raise_file_limit()?;
        Ok(Self {
            cluster: Cluster {
                binary,
                urls: Vec::new(),
                token: String::new(),
                authority: None,
            },
            nodes: Vec::new(),
            routed_arguments: Vec::new(),
            folder,
            disk,
            firewall,
            janitor,
        })
    }

    /// A node's data folder.
    pub fn data(&self, node: usize) -> &Path {
        &self.nodes[node].data
    }

    /// Where a node's peer port is.
    pub fn peer_address(&self, node: usize) -> &str {
        &self.nodes[node].peer
    }

    /// Everything that a node has printed, over all its runs.
    pub fn log(&self, node: usize) -> Result<String> {
        Ok(fs::read_to_string(&self.nodes[node].log)?)
    }

    /// From its next start, a founder dials another at this address.
    pub fn reroute(&mut self, node: usize, peer: usize, address: &str) {
        let usual = format!(",{}", self.nodes[peer].peer);
        for word in &mut self.nodes[node].command {
            if let Some(rest) = word.strip_suffix(&usual) {
                *word = format!("{rest},{address}");
            }
        }
    }

    /// What `cluster.json` says will start a node again.
    pub fn node_command(&self, node: usize) -> Command {
        let words = &self.nodes[node].command;
        let mut command = Command::new(&words[0]);
        self.disk.mount(&mut command);
        command.args(&words[1..]).envs(self.variables(node));
        command
    }

    /// Acts as the owner with this token from now on, as after a rotation of the secrets.
    pub fn set_token(&mut self, token: &str) {
        token.clone_into(&mut self.cluster.token);
    }

    /// Gives a node's later runs another binary.
    pub fn set_binary(&mut self, node: usize, binary: &Path) {
        self.nodes[node].command[0] = binary.display().to_string();
    }

    /// Gives a node's later runs an environment variable.
    pub fn set_variable(&mut self, node: usize, name: &str, value: &str) {
        (self.nodes[node].variables).insert(name.to_owned(), value.to_owned());
    }

    /// Holds a node to these cores from now on. That restarts it, since a node counts its cores as it starts.
    pub fn confine(&mut self, node: usize, cores: &[usize]) -> Result<()> {
        self.nodes[node].cores = cores.to_vec();
        self.terminate(node)?;
        self.restart(node)?;
        let is_ready = || {
            self.http(node, "GET", "ready", "", &[])
                .ok()?
                .success()
                .ok()
        };
        wait_for("the node to be ready", PROCESS_TIMEOUT, is_ready).map(drop)
    }

    /// Those that have been set.
    pub fn variables(&self, node: usize) -> &BTreeMap<String, String> {
        &self.nodes[node].variables
    }

    /// Whether a running node has died by itself. If so, it can be started again.
    pub fn has_died(&mut self, node: usize) -> Result<bool> {
        let has_died = has_ended(self.pid(node)?);
        if has_died {
            self.set_pid(node, None)?;
        }
        Ok(has_died)
    }

    /// A node's process, unless it has been ended.
    pub fn pid(&self, node: usize) -> Result<u32> {
        (self.nodes[node].pid).with_context(|| format!("node {node} is not running"))
    }

    /// What the running nodes have used, together. It is an error if one has died by itself.
    pub fn usage(&self) -> Result<Usage> {
        let of_living = |pid| {
            ensure!(!has_ended(pid), "the node with process id {pid} has died");
            Usage::of(pid)
        };
        let pids = self.nodes.iter().filter_map(|node| node.pid);
        pids.map(of_living).sum()
    }

    /// The room that a node's files take.
    pub fn disk_bytes(&self, node: usize) -> Result<u64> {
        // A file may be removed between the listing and the look.
        let files = fs::read_dir(self.data(node))?.filter_map(|it| it.ok()?.metadata().ok());
        Ok(files.map(|file| file.blocks() * 512).sum())
    }

    /// Ends a node at once, as a crash would.
    pub fn kill(&mut self, node: usize) -> Result<()> {
        self.end(node, Signal::KILL)
    }

    /// Asks a node to hand over and stop, and waits until it has.
    pub fn terminate(&mut self, node: usize) -> Result<()> {
        self.end(node, Signal::TERM)
    }

    /// Starts a node that was ended, and waits until it listens.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.restart_with(node, &[])
    }

    /// The same, with more arguments for this one run.
    pub fn restart_with(&mut self, node: usize, arguments: &[&str]) -> Result<()> {
        self.launch(node, arguments)?;
        let address = self.client_address(node)?;
        let connect = || TcpStream::connect(address).ok().map(drop);
        wait_for("the node to listen", PROCESS_TIMEOUT, connect)
    }

    /// The same, without waiting, for a node that may die at once.
    pub fn launch(&mut self, node: usize, arguments: &[&str]) -> Result<()> {
        let log = File::options().append(true).open(&self.ended(node)?.log)?;

        let mut command = self.node_command(node);
        command.args(arguments).process_group(0);
        command.stdin(Stdio::null()).stdout(log.try_clone()?);
        let mut process = start_on(&self.nodes[node].cores, || {
            Ok(command.stderr(log).spawn()?)
        })?;
        self.set_pid(node, Some(process.id()))?;
        std::thread::spawn(move || process.wait());
        Ok(())
    }

    /// Freezes a node. Its sockets stay open.
    pub fn pause(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::STOP)?;
        // The process runs on until one of its threads is scheduled and takes the signal.
        let (pid, deadline) = (self.pid(node)?, Instant::now() + PROCESS_TIMEOUT);
        while !has_stopped(pid) {
            ensure!(Instant::now() < deadline, "node {node} does not pause");
            thread::sleep(Duration::from_micros(100));
        }
        Ok(())
    }

    /// Ends a pause.
    pub fn resume(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::CONT)
    }

    /// Keeps a node's flushes from starting. One that has started still ends.
    pub fn stall(&self, node: usize) -> Result<()> {
        Ok(fs::write(self.disk.stall_file(self.pid(node)?), "")?)
    }

    /// Ends a stall.
    pub fn unstall(&self, node: usize) -> Result<()> {
        Ok(fs::remove_file(self.disk.stall_file(self.pid(node)?))?)
    }

    /// Whether `cut` will work here. It needs nftables, and the right to use it.
    pub fn can_cut(&self) -> bool {
        self.firewall.is_available()
    }

    /// Drops a node's packets, in place of any earlier cut.
    pub fn cut(&self, node: usize, cut: Cut) -> Result<()> {
        let dialled = self.nodes[..node].iter().map(|it| port(&it.peer));
        let ports = Ports {
            pid: self.pid(node)?,
            client: port(&self.nodes[node].url)?,
            peer: port(&self.nodes[node].peer)?,
            dialled: dialled.collect::<Result<_>>()?,
        };
        self.firewall.cut(&ports, cut)
    }

    /// Drops the packets between these nodes and their clients, in place of any earlier cut.
    pub fn cut_clients(&self, nodes: impl Iterator<Item = usize>) -> Result<()> {
        let ports = nodes.map(|node| port(&self.nodes[node].url));
        (self.firewall).cut_clients(&ports.collect::<Result<Vec<_>>>()?)
    }

    /// Where a node listens for clients.
    pub fn client_address(&self, node: usize) -> Result<&str> {
        let url = self.nodes[node].url.split_once("//");
        Ok(url.context("a node's URL has no scheme")?.1)
    }

    /// Ends a cut.
    pub fn heal(&self) -> Result<()> {
        self.firewall.heal()
    }

    /// Leaves no room for a node's files to grow.
    pub fn fill_disk(&self, node: usize) -> Result<()> {
        Ok(fs::write(self.disk.full_file(self.pid(node)?), "")?)
    }

    /// Makes room again.
    pub fn free_disk(&self, node: usize) -> Result<()> {
        Ok(fs::remove_file(self.disk.full_file(self.pid(node)?))?)
    }

    /// Takes from an ended node what a reboot would: the mark that vouches for its disk.
    pub fn erase_mark(&self, node: usize) -> Result<()> {
        match &self.ended(node)?.mark {
            Some(mark) if mark.exists() => Ok(fs::remove_file(mark)?),
            _ => Ok(()),
        }
    }

    /// Takes an ended node's files out of the page cache, so that it must read them from the disk.
    pub fn evict(&self, node: usize) -> Result<()> {
        for entry in fs::read_dir(&self.ended(node)?.data)? {
            let file = File::open(entry?.path())?;
            file.sync_all()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    /// Gives an ended node an empty disk.
    pub fn wipe(&self, node: usize) -> Result<()> {
        let data = &self.ended(node)?.data;
        fs::remove_dir_all(data)?;
        Ok(fs::create_dir(data)?)
    }

    /// Copies an ended node's data folder.
    pub fn back_up(&self, node: usize) -> Result<TempDir> {
        let backup = TempDir::new_in(&self.folder)?;
        copy_files(&self.ended(node)?.data, backup.path())?;
        Ok(backup)
    }

    /// Puts a copy in place of an ended node's data folder.
    pub fn restore(&self, node: usize, backup: impl AsRef<Path>) -> Result<()> {
        self.wipe(node)?;
        copy_files(backup.as_ref(), self.data(node))
    }

    /// Swaps an ended node's machine for a new one. Returns the old one's data folder and its mark.
    pub fn set_aside(&self, node: usize) -> Result<(TempDir, TempDir)> {
        // A copy of a mark vouches for nothing, so the file itself is kept.
        let mark = self.mark(node)?;
        let memory = TempDir::new_in(mark.parent().context("the mark is in no folder")?)?;
        fs::hard_link(mark, memory.path().join("mark"))?;
        let machine = (self.back_up(node)?, memory);
        self.wipe(node)?;
        self.erase_mark(node)?;
        Ok(machine)
    }

    /// Swaps it back, as if it had been away and never rebooted.
    pub fn bring_back(&self, node: usize, (data, memory): &(TempDir, TempDir)) -> Result<()> {
        self.restore(node, data)?;
        self.erase_mark(node)?;
        Ok(fs::hard_link(memory.path().join("mark"), self.mark(node)?)?)
    }

    /// Where an ended node keeps its mark.
    pub fn mark(&self, node: usize) -> Result<&Path> {
        (self.ended(node)?.mark.as_deref()).context("the node keeps no mark")
    }

    fn ended(&self, node: usize) -> Result<&Node> {
        ensure!(self.nodes[node].pid.is_none(), "node {node} is running");
        Ok(&self.nodes[node])
    }

    fn end(&mut self, node: usize, signal: Signal) -> Result<()> {
        let pid = self.pid(node)?;
        self.signal(node, signal)?;
        let ended = || has_ended(pid).then_some(());
        wait_for("the node to end", PROCESS_TIMEOUT, ended)?;
        self.set_pid(node, None)
    }

    fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid(node)?.try_into()?).context("a process id is 0")?;
        Ok(kill_process(pid, signal)?)
    }

    fn set_pid(&mut self, node: usize, pid: Option<u32>) -> Result<()> {
        self.nodes[node].pid = pid;
        (self.janitor).mind(self.nodes.iter().filter_map(|node| node.pid))
    }
}

fn port(address: &str) -> Result<u16> {
    let (_, port) = address.rsplit_once(':').context("an address has no port")?;
    Ok(port.parse()?)
}

fn copy_files(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-R").arg(from.join(".")).arg(to))
}

impl Deref for LocalCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}
