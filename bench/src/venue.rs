//! Where a scenario runs: the standard set-up, or a cluster that is already running elsewhere.

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_client::Config;
use reprise_harness::{
    Cluster, LocalCluster, Network, STANDARD_FLUSH, Usage, allowed_cores, keep_to_cores,
};
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::backup::Backup;
use crate::issuer::Issuer;
use crate::swarm::Crew;

pub(crate) const STANDARD_NODES: usize = 3;
/// With these, each stage of a busy world can have a core of its own.
const LEAST_NODE_CORES: usize = 8;
pub(crate) const PLAYERS_PER_THREAD: usize = 625;
const COPY_TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster with a new world on it.
pub(crate) struct Venue {
    pub(crate) cluster: Cluster,
    pub(crate) world: String,
    /// The processes, if they are ours.
    pub(crate) local: Option<LocalCluster>,
    /// Where they archive the world, if they do.
    pub(crate) backup: Option<Backup>,
    /// For the simulated players.
    pub(crate) threads: usize,
    pub(crate) generator: GeneratorSetup,
    /// Whether the module is in TypeScript, and so does less within a budget.
    pub(crate) is_typescript: bool,
    /// The one node that players may use, if they have no choice.
    only_node: Option<usize>,
    is_one_of_many: bool,
}

/// How the players are shared out, and how closely they look. The options have the same meanings.
pub(crate) struct GeneratorSetup {
    pub(crate) processes: Option<u32>,
    pub(crate) elsewhere: Vec<String>,
    pub(crate) check_one_in: u32,
    /// The cores that the players have to themselves, if they do. Each gets one thread, which never sleeps.
    pub(crate) cores: Vec<usize>,
    pub(crate) seconds: Option<u64>,
    /// The threads on those cores, if all of a fleet's worlds share them.
    pub(crate) crew: Option<Arc<Crew>>,
    issuer: Option<Issuer>,
}

/// All that a guest needs to know to find a world.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Directions {
    pub(crate) world: String,
    pub(crate) authority: Option<PathBuf>,
    urls: Vec<String>,
    may_use_others: bool,
    issuer: Option<Issuer>,
}

impl GeneratorSetup {
    fn of(options: &Options) -> Self {
        Self {
            processes: options.processes,
            elsewhere: options.generators.clone(),
            check_one_in: options.check_one_in.unwrap_or(1),
            seconds: options.seconds,
            cores: Vec::new(),
            crew: None,
            issuer: (options.issuer_secret.as_ref()).map(|it| Issuer::new(it.as_bytes())),
        }
    }
}

impl Directions {
    pub(crate) fn guest(&self) -> Config {
        Config {
            discover: self.may_use_others,
            authority: self.authority.clone(),
            ..Config::new(&self.urls)
        }
    }

    /// Someone who has never played here: with a signed token if there is an issuer, and else as a guest.
    pub(crate) fn newcomer(&self) -> Config {
        let Some(issuer) = &self.issuer else {
            return self.guest();
        };
        let token = issuer.sign(&rand::random::<u128>().to_string());
        self.guest().token(token.expect("any secret can sign"))
    }
}

impl Venue {
    /// Publishes one of the example modules.
    pub(crate) fn open(options: &Options, example: &str) -> Result<Self> {
        Self::open_with(options, example, &[])
    }

    /// The same, with these arguments for any nodes that it starts.
    pub(crate) fn open_with(
        options: &Options,
        example: &str,
        node_arguments: &[String],
    ) -> Result<Self> {
        let module = Self::module(options, example)?;
        let mut venue = match options.url.is_empty() {
            true => Self::local(options, example.to_owned(), STANDARD_NODES, node_arguments)?,
            false => Self::elsewhere(options, format!("{example}_{:08x}", rand::random::<u32>()))?,
        };
        venue.cluster.publish(&venue.world, &module)?;
        for (node, url) in venue.cluster.urls.iter().enumerate() {
            let serves = || venue.cluster.is_current(node, &venue.world).then_some(());
            reprise_harness::wait_for(&format!("{url} to serve the world"), COPY_TIMEOUT, serves)?;
        }
        if options.primary_only {
            venue.only_node = Some(venue.cluster.primary(&venue.world)?);
        }
        Ok(venue)
    }

    pub(crate) fn module(options: &Options, example: &str) -> Result<Vec<u8>> {
        eprintln!("Building {example}");
        match &options.module {
            Some(file) => Ok(std::fs::read(file)?),
            None if options.is_typescript() => {
                reprise_builder::bundled_module(&format!("{example}/typescript"))
            }
            None => reprise_builder::bundled_module(example),
        }
    }

    /// A world on new nodes, each started with these arguments. It does not exist yet.
    pub(crate) fn local(
        options: &Options,
        world: String,
        nodes: usize,
        node_arguments: &[String],
    ) -> Result<Self> {
        reprise_harness::raise_file_limit()?;
        let (nodes, readers) = (nodes + options.readers, options.readers.to_string());
        eprintln!("Starting {nodes} nodes");
        let backup = options.archive.as_ref();
        let backup = backup
            .map(|it| Backup::new(it.as_ref(), &binary(options)?))
            .transpose()?;
        let mut arguments = Vec::from_iter(options.tls.then_some("--tls"));
        let zones = options.zones.map(|it| format!("--zones={it}"));
        arguments.extend(zones.as_deref());
        arguments.extend(["--readers", &readers, "--"]);
        arguments.extend(node_arguments.iter().map(String::as_str));
        arguments.extend(backup.iter().flat_map(Backup::node_arguments));
        let mut local = LocalCluster::up(binary(options)?, nodes, STANDARD_FLUSH, &arguments)?;
        let mut generator = GeneratorSetup::of(options);
        if let Some(each) = options.node_cores {
            generator.cores = divide_cores(&mut local, each as usize)?;
            generator.cores.retain(|_| options.threads.is_none());
        }
        Ok(Self {
            cluster: Cluster::clone(&local),
            world,
            local: Some(local),
            backup,
            threads: threads(options),
            generator,
            is_typescript: options.is_typescript(),
            only_node: None,
            is_one_of_many: false,
        })
    }

    /// A world on new nodes that each have a host of a network, from host 1 on. This thread moves to host 0.
    pub(crate) fn routed(
        options: &Options,
        world: String,
        network: &Network,
        nodes: usize,
        node_arguments: &[&str],
    ) -> Result<Self> {
        eprintln!("Starting {nodes} nodes");
        network.enter(0)?;
        let binary = binary(options)?;
        let local = LocalCluster::routed(binary, network, nodes, options.tls, node_arguments)?;
        let cluster = Cluster::clone(&local);
        Ok(Self {
            local: Some(local),
            ..Self::on(options, cluster, world)
        })
    }

    /// A world on the cluster at `--url`, which may not exist yet.
    pub(crate) fn elsewhere(options: &Options, world: String) -> Result<Self> {
        reprise_harness::raise_file_limit()?;
        let cluster = Cluster {
            binary: binary(options)?,
            urls: options.url.clone(),
            token: options.token.clone().context("--url needs --token")?,
            authority: options.authority.clone(),
        };
        Ok(Self::on(options, cluster, world))
    }

    fn on(options: &Options, cluster: Cluster, world: String) -> Self {
        Self {
            cluster,
            world,
            local: None,
            backup: None,
            threads: threads(options),
            generator: GeneratorSetup::of(options),
            is_typescript: options.is_typescript(),
            only_node: None,
            is_one_of_many: false,
        }
    }

    /// Another world of the same cluster, for so many players, as it is reached at `urls`.
    pub(crate) fn beside(&self, world: &str, urls: Vec<String>, players: u32) -> Self {
        Self {
            cluster: self.cluster.at(urls),
            world: world.to_owned(),
            local: None,
            is_typescript: self.is_typescript,
            threads: (players as usize).div_ceil(PLAYERS_PER_THREAD).max(1),
            generator: GeneratorSetup {
                processes: None,
                elsewhere: Vec::new(),
                check_one_in: self.generator.check_one_in,
                seconds: self.generator.seconds,
                cores: Vec::new(),
                crew: self.generator.crew.clone(),
                issuer: self.generator.issuer.clone(),
            },
            only_node: None,
            backup: None,
            is_one_of_many: true,
        }
    }

    /// Says what is being done to the world, unless hundreds would say the same.
    pub(crate) fn announce(&self, step: std::fmt::Arguments<'_>) {
        if !self.is_one_of_many {
            eprintln!("{step}");
        }
    }

    /// The processes, for a scenario that cannot do without them.
    pub(crate) fn nodes(&mut self) -> Result<&mut LocalCluster> {
        let local = self.local.as_mut();
        local.context("this scenario makes nodes fail, so it cannot use --url")
    }

    /// How a new guest finds the world.
    pub(crate) fn guest(&self) -> Config {
        self.directions().guest()
    }

    pub(crate) fn directions(&self) -> Directions {
        let urls = &self.cluster.urls;
        Directions {
            world: self.world.clone(),
            authority: self.cluster.authority.clone(),
            urls: (self.only_node).map_or_else(|| urls.clone(), |node| vec![urls[node].clone()]),
            may_use_others: self.only_node.is_none(),
            issuer: self.generator.issuer.clone(),
        }
    }

    /// What the nodes have used, if they are ours to look at.
    pub(crate) fn usage(&self) -> Result<Option<Usage>> {
        self.local.as_ref().map(LocalCluster::usage).transpose()
    }

    /// What a reader of the figures needs to know about the machine.
    pub(crate) fn describe(&self) -> String {
        let about = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        let model = about.lines().find(|line| line.starts_with("model name"));
        let model = model.and_then(|line| line.split(": ").nth(1));
        let machine = format!("{} cores ({})", cores(), model.unwrap_or("unknown model"));

        let nodes = self.cluster.urls.len();
        let is_secure = self.cluster.urls[0].starts_with("https");
        let machine = machine + if is_secure { ", over TLS" } else { "" };
        let machine = machine + self.backup.as_ref().map_or("", |_| ", archiving");
        let machine = match self.generator.elsewhere.len() {
            0 => machine,
            more => format!("{machine} and {more} more machines"),
        };
        match self.local {
            Some(_) => format!(
                "{nodes} nodes and the players on {machine}, flushes of {STANDARD_FLUSH:?} or more"
            ),
            None => format!("{nodes} nodes elsewhere, the players on {machine}"),
        }
    }
}

/// How many this process had at first.
pub(crate) fn cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *CORES
}

/// A node's cores when the nodes and the players have equal shares, unless that is too few to be worth having.
pub(crate) fn equal_share_of_cores(options: &Options) -> Option<u32> {
    let each = cores() / (STANDARD_NODES + options.readers + 1);
    (each >= LEAST_NODE_CORES).then_some(each as u32)
}

/// Gives each node so many cores, and keeps this process and its children to the others, which it returns.
fn divide_cores(local: &mut LocalCluster, each: usize) -> Result<Vec<usize>> {
    static ALL: LazyLock<Vec<usize>> = LazyLock::new(|| allowed_cores().unwrap_or_default());
    let (nodes, all) = (local.urls.len(), cores().min(ALL.len()));
    ensure!(
        nodes * each < all,
        "{nodes} nodes with {each} cores each leave none of the {all} for the players"
    );
    let (theirs, ours) = ALL.split_at(nodes * each);
    for (node, cores) in theirs.chunks(each).enumerate() {
        local.confine(node, cores)?;
    }
    keep_to_cores(ours)?;
    Ok(ours.to_vec())
}

fn threads(options: &Options) -> usize {
    let needed = options.players.unwrap_or(0) as usize / PLAYERS_PER_THREAD;
    let usual = needed.clamp(cores().div_ceil(4), cores().div_ceil(2));
    options.threads.map_or(usual, |it| it as usize)
}

fn binary(options: &Options) -> Result<PathBuf> {
    let beside = std::env::current_exe()?.with_file_name("reprise");
    Ok(options.binary.clone().unwrap_or(beside))
}
