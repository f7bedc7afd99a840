//! `reprise cluster up`.

use std::fs::{self, OpenOptions};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, iter, thread};

use anyhow::{Context, Result, bail, ensure};
use reprise_node::MAX_FOUNDERS;
use reprise_os::process::detach;
use reprise_server::{Secrets, default_mark_folder, holder, mark_path, note_path};
use reprise_types::{Escaped, NodeId};
use serde_json::json;

use super::manifest::{Manifest, Node};
use super::{certificates, init};
use crate::api::{self, Cluster};
use crate::node::MAX_OUTAGE_VARIABLE;
use crate::output::Output;

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a node that has just been killed may keep its port after its lock.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const FOUNDERS: usize = MAX_FOUNDERS as usize;
const SECRETS: &str = "secrets.json";

#[derive(clap::Args)]
pub(crate) struct Up {
    /// How many. They share out the worlds, and a cluster of three or more can be given more
    /// [default: 3, or as many as DIR already has]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    nodes: Option<u8>,
    /// How many of them, counted from the last, never vote and hold a read copy of every world
    #[arg(long, default_value_t = 0)]
    readers: usize,
    /// Deal the nodes out among this many zones
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    zones: Option<u8>,
    /// The folder for their data, their logs and `cluster.json`
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Have them speak TLS, with certificates that are made in DIR/tls
    #[arg(long)]
    tls: bool,
    /// Set a variable in each node's command, with `{name}` standing for the node's name
    #[arg(long = "env", value_name = "NAME=VALUE")]
    variables: Vec<String>,
    /// More arguments for each `reprise node`
    #[arg(last = true)]
    node_arguments: Vec<String>,
}

impl Up {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        let context = || format!("cannot make {}", self.data.display());
        fs::create_dir_all(&self.data).with_context(context)?;
        self.data = self.data.canonicalize()?;

        let mut manifest = self.plan()?;
        let mut started = Vec::new();
        let start = || self.start(&mut manifest, &mut started);
        if let Err(error) = output.during("starting the nodes", start) {
            for (_, mut process) in started {
                _ = process.kill().and_then(|()| process.wait());
            }
            return Err(error);
        }

        output.show(&json!(manifest), || {
            let urls: Vec<_> = manifest.nodes.iter().map(|it| it.url.as_str()).collect();
            let (folder, urls, token) = (
                Escaped(self.data.display()),
                urls.join(","),
                &manifest.token,
            );
            let authority = manifest.authority.as_ref();
            let trust = authority.map(|it| format!("\nexport REPRISE_AUTHORITY={}", quoted(it)));
            format!(
                "# Serving from {folder}, with a console at {}/console/\n\
                 export REPRISE_URL={urls}\nexport REPRISE_TOKEN={token}{}",
                manifest.nodes[0].url,
                trust.unwrap_or_default()
            )
        })
    }

    /// A folder that has had a cluster keeps its secrets and its addresses.
    fn plan(&self) -> Result<Manifest> {
        let path = self.data.join(SECRETS);
        let secrets = match path.exists() {
            true => Secrets::read(&path)?,
            false => Secrets::create(&path)?,
        };
        let mut nodes = Manifest::read(&self.data)?.map_or_else(Vec::new, |it| it.nodes);
        let (folder, count) = (self.data.display(), nodes.len());
        let usual = if count == 0 { FOUNDERS } else { count };
        let asked = self.nodes.map_or(usual, usize::from);
        let can_grow = count == 0 || (FOUNDERS..asked).contains(&count);
        ensure!(
            asked == count || can_grow,
            "{folder} already holds a cluster of {count}"
        );
        ensure!(
            self.readers <= asked.saturating_sub(FOUNDERS),
            "the first {FOUNDERS} nodes vote"
        );
        let has_tls = nodes
            .first()
            .map_or(self.tls, |it| it.url.starts_with("https"));
        nodes.extend(new_nodes(count..asked, has_tls, &secrets)?);

        for place in 0..asked {
            let flags = self.flags(place, &nodes);
            let node = &mut nodes[place];
            node.place_in(&self.data);
            node.command = self.command(node, &flags)?;
        }
        check_ports(&nodes[..count], &self.data)?;
        self.forget_founding_if_empty(&nodes, &secrets);
        let token = secrets.token;
        let authority = self.certify(&mut nodes)?;
        Ok(Manifest {
            token,
            authority,
            nodes,
        })
    }

    /// If no node has a data folder, this command is the operator's word to replace the cluster.
    fn forget_founding_if_empty(&self, nodes: &[Node], secrets: &Secrets) {
        let has_files =
            |node: &Node| fs::read_dir(&node.data).is_ok_and(|mut it| it.next().is_some());
        if nodes.iter().any(has_files) {
            return;
        }
        for folder in default_mark_folder().iter().chain([&self.data]) {
            for id in 1..=MAX_FOUNDERS {
                _ = fs::remove_file(note_path(folder, secrets.cluster(), NodeId(id)));
            }
        }
    }

    /// Returns the authority's certificate, if the cluster was made with `--tls`.
    fn certify(&self, nodes: &mut [Node]) -> Result<Option<PathBuf>> {
        let mut authority = None;
        for node in nodes.iter_mut().filter(|it| it.url.starts_with("https")) {
            let folder = certificates::for_local_node(&self.data, &node.name)?;
            node.command.push(format!("--tls={}", text(&folder.0)?));
            authority = Some(folder.authority());
        }
        let (is_as_asked, folder) = (authority.is_some() || !self.tls, self.data.display());
        ensure!(is_as_asked, "{folder} already holds a cluster without TLS");
        Ok(authority)
    }

    /// What tells a node of its part in the cluster.
    fn flags(&self, place: usize, nodes: &[Node]) -> Vec<String> {
        let member = |node: &Node| format!("--member={},{},{}", node.name, node.url, node.peer);
        let urls: Vec<_> = nodes[..place].iter().map(|it| &*it.url).collect();
        let mut flags = match place < FOUNDERS {
            true => nodes.iter().take(FOUNDERS).map(member).collect(),
            false => vec![
                format!("--join={}", urls.join(",")),
                format!("--url={}", nodes[place].url),
                format!("--peer={}", nodes[place].peer),
            ],
        };
        flags.extend((place + self.readers >= nodes.len()).then(|| "--every-world".to_owned()));
        flags.extend((self.zones).map(|zones| format!("--zone=z{}", place % usize::from(zones))));
        flags
    }

    fn command(&self, node: &Node, membership: &[String]) -> Result<Vec<String>> {
        let mut words = Vec::new();
        if !self.variables.is_empty() {
            words.push("env".to_owned());
            words.extend((self.variables.iter()).map(|it| it.replace("{name}", &node.name)));
        }
        let (binary, secrets) = (env::current_exe()?, self.data.join(SECRETS));
        words.extend([text(&binary)?, "node", "--name", &node.name].map(str::to_owned));
        words
            .extend(["--data", text(&node.data)?, "--secrets", text(&secrets)?].map(str::to_owned));
        words.extend(membership.iter().chain(&self.node_arguments).cloned());
        Ok(words)
    }

    /// Nodes that have run before start together with the founders, since the directory may have
    /// moved to them. New ones join one at a time, so that their ids are in order.
    fn start(&self, manifest: &mut Manifest, started: &mut Vec<(usize, Child)>) -> Result<()> {
        let count = manifest.nodes.len();
        let last_veteran = manifest.nodes.iter().rposition(|node| node.pid != 0);
        let together = last_veteran.map_or(FOUNDERS, |last| last + 1).min(count);
        let joiners = (together..count).map(|place| place..place + 1);
        for wave in iter::once(0..together).chain(joiners) {
            for place in wave.clone() {
                let node = &mut manifest.nodes[place];
                if let Some(pid) = holder(&node.data)? {
                    node.pid = pid;
                    continue;
                }
                let process = spawn(node).with_context(|| format!("cannot start {}", node.name))?;
                node.pid = process.id();
                started.push((place, process));
            }
            manifest.write(&self.data)?;
            for node in &manifest.nodes[wave] {
                await_health(node, manifest, started)?;
            }
        }
        Ok(())
    }
}

/// A copy of a cluster's folder has the same ports and secrets, so the original's nodes would pass for its own.
fn check_ports(nodes: &[Node], folder: &Path) -> Result<()> {
    let give_up_at = Instant::now() + EXIT_TIMEOUT;
    while let Some(Node { name, url, .. }) = nodes.iter().find(|it| it.is_supplanted()) {
        ensure!(
            Instant::now() < give_up_at,
            "node {name} cannot start, since {url} is already in use; if {} is a copy, stop the cluster that it was \
             copied from, or delete the copy to begin a new one",
            folder.display()
        );
        thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn new_nodes(places: Range<usize>, has_tls: bool, secrets: &Secrets) -> Result<Vec<Node>> {
    let ports = reprise_os::ports::free_ports(2 * places.len())?;
    let mark = |id| Some(mark_path(&default_mark_folder()?, secrets.cluster(), id));
    let scheme = if has_tls { "https" } else { "http" };
    let nodes = places.zip(ports.chunks(2)).map(|(place, ports)| Node {
        name: name(place),
        url: format!("{scheme}://127.0.0.1:{}", ports[0]),
        peer: format!("127.0.0.1:{}", ports[1]),
        pid: 0,
        data: PathBuf::new(),
        log: PathBuf::new(),
        mark: mark(NodeId(place as u64 + 1)),
        command: Vec::new(),
    });
    Ok(nodes.collect())
}

/// `a` to `z`, then `aa`, `ab` and so on.
fn name(place: usize) -> String {
    let last = char::from(b'a' + (place % 26) as u8);
    let rest = (place / 26).checked_sub(1).map_or_else(String::new, name);
    format!("{rest}{last}")
}

fn await_health(node: &Node, manifest: &Manifest, started: &mut [(usize, Child)]) -> Result<()> {
    let give_up_at = Instant::now() + START_TIMEOUT;
    let cluster = Cluster {
        urls: vec![manifest.nodes[0].url.clone()],
        token: Some(manifest.token.clone()),
        authority: manifest.authority.clone(),
        connections: None,
    };
    let mut may_be_new = node.url == cluster.urls[0];
    loop {
        let health = api::health(&node.url, manifest.authority.as_deref());
        // If one has exited, a good answer may have come from whatever took its port.
        for (place, process) in started.iter_mut() {
            if process.try_wait()?.is_some() {
                return Err(last_words(&manifest.nodes[*place]));
            }
        }
        let Err(refusal) = health else { return Ok(()) };
        // A lasting refusal means that there is a cluster, or that the founders wait for the nodes that have it.
        may_be_new = may_be_new
            && (init::order(&cluster, &node.url, false).err()).is_none_or(|it| it.is_transient());
        if Instant::now() > give_up_at {
            bail!("{} is not serving: {refusal}", node.name);
        }
        thread::sleep(Duration::from_millis(20));
    }
}

/// In a process group of its own, so that Ctrl-C in this terminal does not reach it.
fn spawn(node: &Node) -> std::io::Result<Child> {
    let log = (OpenOptions::new().create(true).append(true)).open(&node.log)?;
    let mut command = Command::new(&node.command[0]);
    // Someone who runs this command is at the machine, and sees its clock.
    command.env(MAX_OUTAGE_VARIABLE, "0");
    detach(command.args(&node.command[1..]));
    command.stdin(Stdio::null()).stdout(log.try_clone()?);
    command.stderr(log).spawn()
}

fn last_words(node: &Node) -> anyhow::Error {
    let log = fs::read_to_string(&node.log).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(5)..].join("\n");
    let (name, path) = (&node.name, node.log.display());
    anyhow::anyhow!("node {name} exited; {path} ends:\n{tail}")
}

/// As one word of a shell's.
fn quoted(path: &Path) -> String {
    let word = shlex::try_quote(&path.to_string_lossy()).map(String::from);
    word.expect("a path has no NUL")
}

fn text(path: &Path) -> Result<&str> {
    (path.to_str()).with_context(|| format!("{} is not UTF-8", path.display()))
}
