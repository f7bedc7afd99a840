//! The node processes, and what can be done to a process. Whenever one cannot start a flush, the
//! record says so, which is what makes promise 1 visible from outside.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use reprise_harness::{STANDARD_FLUSH, SilentPort, SlowDisk, free_address, wait_for};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::directory::Directory;
use super::network::{CLIENTS, Network};
use super::{FLEET, FOUNDERS, folders};
use crate::http::Target;
use crate::limits::RECOVERY;
use crate::record::{Note, Recorder, Time, now};

pub(super) const NAMES: [&str; FLEET] = ["a", "b", "c", "d", "e", "f"];
/// So that a repair begins within an episode.
const HASTY_UPKEEP: [&str; 2] = ["--repair-grace-ms=2000", "--survey-interval-ms=200"];
/// So that snapshots, trimming and transfers are under way whenever a fault strikes.
const FREQUENT_SNAPSHOTS: [(&str, &str); 2] = [
    ("REPRISE_SNAPSHOT_REPLAY_MS", "50"),
    ("REPRISE_SNAPSHOT_LOG_BYTES", "100000"),
];
/// Each start of a node takes the next of these budgets for live queries, in microseconds a second. With the small ones, a
/// few players are divided among threads, paced and made prompt again, as thousands would be. The last is the default.
const VIEW_WORK_US: [&str; 5] = ["20", "500", "3000", "15000", "500000"];
/// And the next of these numbers of the replicator's workers, which take a thread each however little they have to do.
const REPLICATOR_WORKERS: [&str; 6] = ["7", "0", "1", "4", "0", "2"];

pub(crate) struct Nodes {
    pub(super) recorder: Recorder,
    pub(super) network: Network,
    pub target: Target,
    binary: PathBuf,
    arguments: Vec<String>,
    variable: Option<(&'static str, &'static str)>,
    folder: PathBuf,
    disk: SlowDisk,
    /// The last is the twin.
    nodes: Vec<Node>,
    /// Whose old machine the twin is.
    twin_of: Option<usize>,
    /// The peer address of each node that has moved.
    addresses: BTreeMap<usize, SocketAddr>,
}

#[derive(Default)]
struct Node {
    process: Option<Child>,
    starts: usize,
    is_paused: bool,
    is_stalled: bool,
    is_full: bool,
    silent_ports: Vec<SilentPort>,
    out_since: Option<Time>,
}

impl Nodes {
    /// Starts them, with their data and logs in `folder`. They end when this thread does.
    pub(crate) fn start(
        binary: &Path,
        arguments: Vec<String>,
        variable: Option<(&'static str, &'static str)>,
        folder: &Path,
        network: Network,
        recorder: Recorder,
        may_have_twin: bool,
    ) -> Result<Self> {
        fs::create_dir(folder)?;
        let folder = folder.canonicalize()?;
        let count = if network.is_for_fleet() {
            FLEET
        } else {
            FOUNDERS
        };
        let mut nodes = Self {
            recorder,
            target: Target {
                is_fleet: network.is_for_fleet(),
                urls: (0..count).map(|node| url(&network, node)).collect(),
                twin: may_have_twin.then(|| format!("http://{}", network.twin()[0])),
                token: make_secrets(binary, &folder.join("secrets.json"))?,
            },
            network,
            binary: binary.into(),
            arguments,
            variable,
            disk: SlowDisk::build(&folder, STANDARD_FLUSH)?,
            folder,
            nodes: (0..=count).map(|_| Node::default()).collect(),
            twin_of: None,
            addresses: BTreeMap::new(),
        };
        (0..FOUNDERS).try_for_each(|node| nodes.revive(node))?;
        found_cluster(binary, &nodes.target)?;
        for node in FOUNDERS..count {
            let directory = Directory::new(&nodes.target);
            directory.read(Directory::machines)?;
            nodes.revive(node)?;
            directory.await_arrival(node)?;
        }
        Ok(nodes)
    }

    pub(super) fn count(&self) -> usize {
        self.target.urls.len()
    }

    /// The number by which a twin is started, paused and recorded.
    pub(super) fn twin(&self) -> usize {
        self.count()
    }

    pub(super) fn data(&self, node: usize) -> PathBuf {
        let is_twin = node == self.twin();
        self.folder.join(if is_twin { "twin" } else { NAMES[node] })
    }

    /// Stands for the machine's shared memory.
    pub(super) fn memory(&self, node: usize) -> PathBuf {
        self.data(node).with_extension("memory")
    }

    pub(super) fn is_sound(&self, node: usize) -> bool {
        self.nodes[node].out_since.is_none()
    }

    /// Sends every signal before it waits, so that the nodes die together.
    pub(super) fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.bury_the_dead()?;
        (nodes.iter()).try_for_each(|node| self.signal(*node, Signal::KILL))?;
        for node in nodes {
            if let Some(process) = &mut self.nodes[*node].process {
                process.wait()?;
                self.note_end(*node, None);
            }
        }
        Ok(())
    }

    /// Has a dead node's machine answer nothing, until the node is revived.
    pub(super) fn unplug(&mut self, node: usize) -> Result<()> {
        let usual = self.network.listening(node, node);
        let address = self.addresses.get(&node).copied().unwrap_or(usual);
        self.nodes[node]
            .silent_ports
            .push(SilentPort::hold(address)?);
        self.unplug_from_clients(node)
    }

    /// The same for its clients alone.
    pub(super) fn unplug_from_clients(&mut self, node: usize) -> Result<()> {
        let port = SilentPort::hold(self.network.listening(CLIENTS, node))?;
        self.nodes[node].silent_ports.push(port);
        Ok(())
    }

    pub(super) fn terminate(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::TERM)?;
        let Some(process) = &mut self.nodes[node].process else {
            return Ok(());
        };
        let complaint = match wait_for("it to obey SIGTERM", RECOVERY, || {
            process.try_wait().ok()?
        }) {
            Ok(status) => (!status.success()).then(|| format!("{status} after SIGTERM")),
            Err(error) => Some(error.to_string()),
        };
        process.kill()?;
        process.wait()?;
        self.note_end(node, complaint);
        Ok(())
    }

    pub(super) fn pause(&mut self, node: usize) -> Result<()> {
        let Some(pid) = self.pid(node).filter(|_| !self.nodes[node].is_paused) else {
            return Ok(());
        };
        kill_process(pid, Signal::STOP)?;
        let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(pid), stopped)?;
        self.nodes[node].is_paused = true;
        self.nodes[node].out_since.get_or_insert_with(now);
        Ok(())
    }

    pub(super) fn stall(&mut self, node: usize) -> Result<()> {
        if let Some(process) = &self.nodes[node].process {
            fs::write(self.disk.stall_file(process.id()), "")?;
            self.nodes[node].is_stalled = true;
            self.nodes[node].out_since.get_or_insert_with(now);
        }
        Ok(())
    }

    /// No file can grow. The log may still have room, so this is no outage.
    pub(super) fn fill_disk(&mut self, node: usize) -> Result<()> {
        if let Some(process) = &self.nodes[node].process {
            fs::write(self.disk.full_file(process.id()), "")?;
            self.nodes[node].is_full = true;
        }
        Ok(())
    }

    /// Gives a node's later runs another peer address, of which no other node is told.
    pub(super) fn readdress(&mut self, node: usize) -> Result<String> {
        let address = free_address()?;
        self.addresses.insert(node, address);
        Ok(address.to_string())
    }

    /// Starts, resumes or unstalls a node: whichever it needs.
    pub(super) fn revive(&mut self, node: usize) -> Result<()> {
        // In a fleet an outage does not say which worlds it stops, nor does it beside a twin.
        let is_telling = !self.target.is_fleet && self.twin_of.is_none();
        if let Some(since) = self.nodes[node].out_since.take().filter(|_| is_telling) {
            self.recorder.note(Note::Outage { node, since });
        }
        self.unstall(node)?;
        if std::mem::take(&mut self.nodes[node].is_paused) {
            self.signal(node, Signal::CONT)?;
        }
        if self.nodes[node].process.is_none() {
            self.nodes[node].silent_ports.clear();
            self.nodes[node].process = Some(self.command(node)?.spawn()?);
            self.nodes[node].starts += 1;
        }
        Ok(())
    }

    /// Kills a node and makes its machine the twin, so that it next starts on a new one.
    pub(super) fn set_aside(&mut self, node: usize) -> Result<()> {
        self.kill(&[node])?;
        self.twin_of = Some(node);
        self.move_machine(node, self.twin())
    }

    /// Scraps a dead node's machine, and puts the twin back in its place.
    pub(super) fn bring_back(&mut self, node: usize) -> Result<()> {
        self.twin_of = None;
        self.move_machine(self.twin(), node)
    }

    pub(super) fn scrap_twin(&mut self) -> Result<()> {
        self.twin_of = None;
        self.kill(&[self.twin()])
    }

    fn move_machine(&mut self, from: usize, to: usize) -> Result<()> {
        for part in [Self::data, Self::memory] {
            folders::erase(&part(self, to))?;
            fs::rename(part(self, from), part(self, to))?;
        }
        // Of the two, only the node's place is filled by a machine that lacks something.
        let node = from.min(to);
        self.recorder.note(Note::Amnesia { node });
        Ok(())
    }

    /// Gives `reprise node lost`, once.
    pub(super) fn declare_lost(&mut self, node: usize) -> Result<()> {
        let (since, target) = (now(), &self.target);
        let mut command = Command::new(&self.binary);
        command.args(["node", "lost", NAMES[node], "--url", &target.urls.join(",")]);
        let output = command.env("REPRISE_TOKEN", &target.token).output()?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let what = format!("`node lost` to succeed, which said: {said}");
        self.recorder.awaited(what, since, output.status.success());
        Ok(())
    }

    /// A node is to end by itself, and its log is to say why.
    pub(super) fn await_exit(&mut self, node: usize, reason: &str) -> Result<()> {
        let since = now();
        let process = (self.nodes[node].process.as_mut()).context("it is not running")?;
        let has_ended = wait_for("an exit", RECOVERY, || process.try_wait().ok()?).is_ok();
        if has_ended {
            self.note_end(node, None);
        }
        let log = fs::read_to_string(self.data(node).with_extension("log"))?;
        let has_said = log.lines().rev().take(20).any(|it| it.contains(reason));
        let what = format!("node {node} to say that it {reason}, and exit");
        self.recorder.awaited(what, since, has_ended && has_said);
        Ok(())
    }

    /// Notes the nodes that have ended without being told to.
    pub(super) fn bury_the_dead(&mut self) -> Result<()> {
        for node in 0..self.nodes.len() {
            if let Some(process) = &mut self.nodes[node].process
                && let Some(status) = process.try_wait()?
            {
                self.note_end(node, Some(format!("it ended by itself, with {status}")));
            }
        }
        Ok(())
    }

    fn note_end(&mut self, node: usize, complaint: Option<String>) {
        // A stall file that stayed would stall whichever process next had this id.
        drop(self.unstall(node));
        self.nodes[node] = Node {
            out_since: self.nodes[node].out_since.or_else(|| Some(now())),
            ..Node::default()
        };
        self.recorder.note(Note::Ended { node, complaint });
    }

    fn unstall(&mut self, node: usize) -> Result<()> {
        let node = &mut self.nodes[node];
        if let (true, Some(process)) = (std::mem::take(&mut node.is_stalled), &node.process) {
            fs::remove_file(self.disk.stall_file(process.id()))?;
        }
        if let (true, Some(process)) = (std::mem::take(&mut node.is_full), &node.process) {
            fs::remove_file(self.disk.full_file(process.id()))?;
        }
        Ok(())
    }

    fn pid(&self, node: usize) -> Option<Pid> {
        self.nodes[node].process.as_ref().map(Pid::from_child)
    }

    fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        Ok(self
            .pid(node)
            .map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// The arguments that tell a node which cluster it belongs to.
    fn introduction(&self, node: usize) -> Vec<String> {
        let (urls, network) = (&self.target.urls, &self.network);
        let founder = |peer: usize| {
            format!(
                "--member={},{},{}",
                NAMES[peer],
                urls[peer],
                network.dialled(node, peer)
            )
        };
        let moved = self.addresses.get(&node).map(|it| format!("--peer={it}"));
        match node < FOUNDERS {
            true => (0..FOUNDERS).map(founder).chain(moved).collect(),
            false => vec![
                format!(
                    "--join={}",
                    urls[(0..FOUNDERS).find(|it| self.is_sound(*it)).unwrap_or(0)]
                ),
                format!("--url={}", urls[node]),
                moved.unwrap_or_else(|| format!("--peer={}", network.dialled(node, node))),
            ],
        }
    }

    fn command(&self, node: usize) -> Result<Command> {
        let listening = |from| self.network.listening(from, node);
        let (named, [public, peer]) = match self.twin_of {
            Some(named) if node == self.twin() => (named, self.network.twin()),
            _ => (node, [CLIENTS, node].map(listening)),
        };
        let peer = self.addresses.get(&node).copied().unwrap_or(peer);
        let mut command = Command::new(&self.binary);
        command.args(["node", "--insecure", "--name", NAMES[named]]);
        command.arg("--data").arg(self.data(node));
        command.arg("--mark-dir").arg(self.memory(node));
        command
            .arg("--secrets")
            .arg(self.folder.join("secrets.json"));
        command.arg(format!("--listen={public}"));
        command.arg(format!("--peer-listen={peer}"));
        command.args(self.introduction(named));
        command.args(HASTY_UPKEEP.iter().filter(|_| self.target.is_fleet));
        command.envs(FREQUENT_SNAPSHOTS).args(&self.arguments);
        let view_work_us = VIEW_WORK_US[(node + self.nodes[node].starts) % VIEW_WORK_US.len()];
        command.env("REPRISE_VIEW_WORK_US", view_work_us);
        let workers =
            REPLICATOR_WORKERS[(node + self.nodes[node].starts) % REPLICATOR_WORKERS.len()];
        command.env("REPRISE_REPLICATOR_WORKERS", workers);
        command.env("REPRISE_EVENTS_PER_THREAD", "1");
        command.envs(self.variable);
        if self.network.is_proxied() {
            // A proxy answers for a machine that has gone.
            command.env("REPRISE_DROP_STOPPED_AFTER_MS", "0");
        }

        let log = self.data(node).with_extension("log");
        let log = File::options().create(true).append(true).open(log)?;
        command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        self.disk.mount(&mut command);
        let die_with_parent = || {
            Ok(rustix::process::set_parent_process_death_signal(Some(
                Signal::KILL,
            ))?)
        };
        // SAFETY: it makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(die_with_parent) };
        Ok(command)
    }
}

fn url(network: &Network, node: usize) -> String {
    format!("http://{}", network.dialled(CLIENTS, node))
}

/// Returns the admin token.
fn found_cluster(binary: &Path, target: &Target) -> Result<()> {
    let mut command = Command::new(binary);
    command.args([
        "cluster",
        "init",
        "--url",
        &target.urls[..FOUNDERS].join(","),
    ]);
    let output = command.env("REPRISE_TOKEN", &target.token).output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{complaint}");
    Ok(())
}

fn make_secrets(binary: &Path, file: &Path) -> Result<String> {
    let mut command = Command::new(binary);
    let output = (command.args(["cluster", "secrets"]).arg(file).output())
        .with_context(|| format!("cannot run {}", binary.display()))?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let secrets: serde_json::Value = serde_json::from_slice(&fs::read(file)?)?;
    Ok(secrets["token"].as_str().context("no token")?.into())
}
