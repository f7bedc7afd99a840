//! `reprise node`: turns flags into a server's settings, and runs it.

mod address;
mod archive;
mod cgroups;
mod file;
mod gateways;
mod join;
mod logging;
mod machine;
mod security;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command as Process;
use std::str::FromStr;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use reprise_auth::Authenticator;
use reprise_node::{Config, Duty, MAX_FOUNDERS, Member, Newcomer, Tuning};
use reprise_os::process::replace_with;
use reprise_server::{
    Exit, FoundingNotes, NodeSecrets, Settings, default_mark_folder, mark_path, may_start_again,
    note_path,
};
use reprise_types::NodeId;

use self::archive::ArchiveFlags;
pub(crate) use self::file::read_arguments;
use self::gateways::Gateways;
use self::join::Joined;
pub(crate) use self::join::list_reader;
use self::logging::LogFormat;
use self::machine::MachineFlags;
use self::security::Security;
use crate::api::{Cluster, path_step};
use crate::fleet::Nodes;
use crate::output::Output;

/// On fewer, the jobs that run calls ahead of a replay would take their time from that replay.
const LEAST_CORES_FOR_SCOUTS: usize = 4;

pub(crate) const MAX_OUTAGE_VARIABLE: &str = "REPRISE_MAX_OUTAGE_HOURS";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(after_help = "Examples:
  reprise node --name d --data /var/lib/reprise --secrets secrets.json --join http://10.0.0.1:7001 \\
    --url http://10.0.0.4:7001 --peer 10.0.0.4:7002 --insecure
  reprise node list
  reprise node drain d")]
pub(crate) struct Command {
    #[command(subcommand)]
    order: Option<Nodes>,
    #[command(flatten)]
    node: Option<Node>,
}

impl Command {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self.order {
            Some(order) => order.run(output),
            None => self.node.context("say which node to run")?.run(),
        }
    }
}

#[derive(clap::Args)]
#[group(args = ["name"])]
struct Node {
    /// A TOML file with any of these flags as its keys, as in `peer_listen = "10.0.0.1:7101"`
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// This node's name
    #[arg(long, value_parser = path_step)]
    name: String,
    /// Its own folder, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The cluster's secrets, from `reprise cluster secrets`, or a reader's, from `reprise cluster reader`
    #[arg(long, value_name = "FILE")]
    secrets: PathBuf,
    /// A node that founds the cluster: its name, the URL that clients are given, and
    /// where this node reaches its peer port. Name all three, in the same order on each
    #[arg(long = "member", value_name = "NAME,URL,HOST:PORT")]
    #[arg(required_unless_present = "join", conflicts_with = "join")]
    members: Vec<Listed>,
    /// Only `never` is accepted, which nodes' files have and which is what every node does
    #[arg(long, value_name = "WHEN", env = "REPRISE_FOUND", hide = true)]
    #[arg(value_parser = parse_found)]
    found: Option<()>,
    /// Join the cluster that has a node at this URL, and take a share of its worlds. Later starts wait for no one
    #[arg(long, value_name = "URL", requires = "url", requires = "peer")]
    join: Option<String>,
    /// With --join: the URL that clients are given for this node
    #[arg(long, requires = "join")]
    url: Option<String>,
    /// Where this node's peer port is. A founder needs it only if it has moved and its folder is empty
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<String>,
    /// With --join: never vote, and hold only the read copies that `reprise copy add` gives
    #[arg(long, requires = "join")]
    reader: bool,
    /// With --join: never vote, and hold a read copy of every world
    #[arg(long, requires = "join")]
    every_world: bool,
    #[command(flatten)]
    machine: MachineFlags,
    /// How long a node may be out of reach before its copies are made again elsewhere. Give every
    /// node the same [default: 30000]
    #[arg(long, value_name = "MS", env = "REPRISE_REPAIR_GRACE_MS")]
    repair_grace_ms: Option<u64>,
    /// How long a voter's machine may be silent before the other two give up its seat. Either may then reboot, but
    /// it cannot stand in for one that dies. Give every node the same [default: 2000]
    #[arg(long, value_name = "MS", env = "REPRISE_DROP_ABSENT_AFTER_MS")]
    drop_absent_after_ms: Option<u32>,
    /// The same for a voter whose process is stopped or paused, on a machine that still answers [default: 600000]
    #[arg(long, value_name = "MS", env = "REPRISE_DROP_STOPPED_AFTER_MS")]
    drop_stopped_after_ms: Option<u32>,
    /// How long a world may have no player, call or timer before its rows leave memory. With 0 they never do
    /// [default: 300000]
    #[arg(long, value_name = "MS", env = "REPRISE_SLEEP_AFTER_MS")]
    sleep_after_ms: Option<u32>,
    /// How often this node reports on its worlds, and plans moves if it is the fleet controller. Give every
    /// node the same [default: 1000]
    #[arg(long, value_name = "MS", env = "REPRISE_SURVEY_INTERVAL_MS", value_parser = clap::value_parser!(u64).range(10..))]
    survey_interval_ms: Option<u64>,
    /// How many copies of 64 MiB or more a node may be fetching at once, to repair, drain or balance. Up to eight
    /// smaller ones count as one [default: 4]
    #[arg(long, value_name = "N", env = "REPRISE_MOVES_PER_NODE", value_parser = clap::value_parser!(u8).range(1..))]
    moves_per_node: Option<u8>,
    /// Where to accept clients [default: loopback, on the port of this node's URL]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to accept peers [default: loopback, on this node's peer port]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// With this many active worlds, the node batches its work, which saves cores and adds a few
    /// milliseconds to each reply. 0 is always [default: 8]
    #[arg(long, value_name = "WORLDS", env = "REPRISE_BATCHING_WORLDS")]
    batching_worlds: Option<u32>,
    /// While it batches, the node invites all the players of each world that it leads, if there are
    /// at most this many. Give every node the same [default: 300]
    #[arg(long, value_name = "PLAYERS", env = "REPRISE_GATHERED_PLAYERS")]
    gathered_players: Option<u16>,
    /// Replicate every entry by Raft's own messages, which takes more processor time. Nodes may differ in this
    #[arg(long, env = "REPRISE_NO_EXPRESS_PATH")]
    no_express_path: bool,
    /// Share the replication of played worlds among this many threads. It costs processor time, so set it only if the
    /// replicator's thread is full while other cores idle. Nodes may differ in this [default: 0, for no sharing]
    #[arg(long, env = "REPRISE_REPLICATOR_WORKERS", value_parser = clap::value_parser!(u8).range(..=64))]
    replicator_workers: Option<u8>,
    /// How many waiting events are worth another of those threads. With 1 they are used whatever the load
    #[arg(long, hide = true, env = "REPRISE_EVENTS_PER_THREAD", value_parser = clap::value_parser!(u16).range(1..))]
    events_per_thread: Option<u16>,
    /// The most threads that serve clients [default: one for every one to four cores]
    #[arg(long, env = "REPRISE_GATEWAYS", value_parser = clap::value_parser!(u8).range(1..))]
    gateways: Option<u8>,
    /// Use huge pages even if no world is large or busy. A fleet then takes up to a tenth less time, and up to twice
    /// the memory
    #[arg(long, env = "REPRISE_HUGE_PAGES")]
    huge_pages: bool,
    /// The threads that a busy world may use to keep views up to date, at most one for each gateway
    #[arg(long, env = "REPRISE_VIEW_ACTORS", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    view_actors: u8,
    /// Where worlds may send HTTP calls, such as api.stripe.com, *.example.com or http://localhost:8080
    #[arg(
        long,
        env = "REPRISE_ALLOW_HTTP",
        value_name = "HOSTS",
        value_delimiter = ','
    )]
    allow_http: Vec<reprise_node::AllowedOrigin>,
    /// Where to keep the mark that vouches for the log after a restart. It must never be restored
    /// along with the data folder [default: in /dev/shm]
    #[arg(long, value_name = "DIR")]
    mark_dir: Option<PathBuf>,
    /// If the clocks say after a reboot that every node has been off for longer than this, worlds wait for
    /// `reprise node accept-clocks`. With 0 they never do, and wrong clocks can fire timers early [default: 24]
    #[arg(long, value_name = "HOURS", env = MAX_OUTAGE_VARIABLE)]
    max_outage_hours: Option<u32>,
    /// Keep no mark, so that the node checks with both peers after every start
    #[arg(long, conflicts_with = "mark_dir")]
    no_mark: bool,
    /// The microseconds in each second that live queries may take on one thread before they are divided. It is for
    /// tests, in which a few players are to be divided and paced as thousands would be
    #[arg(long, value_name = "US", env = "REPRISE_VIEW_WORK_US", hide = true)]
    view_work_us: Option<u32>,
    /// Take a snapshot when the log since the last would take about this long to replay
    /// [default: 10000]
    #[arg(long, value_name = "MS", env = "REPRISE_SNAPSHOT_REPLAY_MS")]
    snapshot_replay_ms: Option<u64>,
    /// Take one when that log has this many bytes, too, unless the world is much larger. Three times
    /// as much is kept for a copy that falls behind [default: 16777216]
    #[arg(long, value_name = "BYTES", env = "REPRISE_SNAPSHOT_LOG_BYTES")]
    snapshot_log_bytes: Option<u64>,
    /// Read each world's snapshot back once in this long, and replace it if it is damaged
    /// [default: 3600000]
    #[arg(long, value_name = "MS", env = "REPRISE_SNAPSHOT_SCRUB_MS")]
    snapshot_scrub_ms: Option<u64>,
    /// For tests, which cannot wait ten minutes for a receipt to expire
    #[arg(long, hide = true)]
    receipt_lifetime_ms: Option<u64>,
    /// For tests on a busy machine, where a late node or disk must not be taken for a failed one
    #[arg(long, env = "REPRISE_PEER_TIMEOUT_MS", hide = true, value_parser = clap::value_parser!(u64).range(160..=2000))]
    peer_timeout_ms: Option<u64>,
    /// The most that a world's rows may come to, unless `reprise quota` says otherwise. Give every
    /// node the same [default: 32768]
    #[arg(long, value_name = "MB", env = "REPRISE_WORLD_QUOTA_MB")]
    world_quota_mb: Option<u32>,
    /// The longest that an update to a client waits for others to join it, unless its module declares
    /// fewer `updates_per_s`. Replies never wait [default: 40]
    #[arg(long, value_name = "MS", env = "REPRISE_WRITE_DELAY_MS", value_parser = clap::value_parser!(u64).range(..=1000))]
    write_delay_ms: Option<u64>,
    /// The form of what it prints
    #[arg(long, value_name = "FORM", default_value = "text")]
    log_format: LogFormat,
    #[command(flatten)]
    security: Security,
    #[command(flatten)]
    archive: ArchiveFlags,
}

/// A `--member`.
#[derive(Clone)]
struct Listed {
    name: String,
    url: String,
    peer: String,
}

impl FromStr for Listed {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts: Vec<_> = text.split(',').map(str::to_owned).collect();
        match <[_; 3]>::try_from(parts) {
            Ok([name, url, peer]) if url.contains("://") => Ok(Self { name, url, peer }),
            _ => Err("write a member as in `a,http://10.0.0.1:7001,10.0.0.1:7101`"),
        }
    }
}

fn parse_found(when: &str) -> Result<(), &'static str> {
    (when == "never").then_some(()).ok_or(
        "a node never founds a cluster by itself. Remove this setting, and if the cluster is new, run \
         `reprise cluster init` once its founders have started",
    )
}

impl Node {
    fn run(self) -> Result<()> {
        self.log_format.install();
        let ended = self.run_in_its_role();
        logging::flush();
        ended.inspect_err(|_| logging::exit_soon())
    }

    fn run_in_its_role(self) -> Result<()> {
        reprise_heap::tend()?;
        let secrets = NodeSecrets::read(&self.secrets)?;
        if let Some(own) = secrets.reader.clone() {
            return self.run_confined(&own, secrets);
        }
        let Some(url) = &self.join else {
            let (mut own, founders) = self.as_founder()?;
            own.peer = self.peer.clone().unwrap_or(own.peer);
            let has_moved = address::has_moved(&self.data, &own.peer) || self.peer.is_some();
            let config = Config {
                peer_address: has_moved.then(|| own.peer.clone()),
                ..self.config(own.id, founders, secrets)?
            };
            return serve(self.settings(&own, config)?).map(drop);
        };

        let joined = self.as_newcomer(url, &secrets)?;
        let own = joined.member();
        let mut config = Config {
            contacts: joined.contacts(),
            ..self.config(own.id, Vec::new(), secrets)?
        };
        config.auth.sign_in.reader = joined.may_be_reader().then_some(own.id);
        let settings = self.settings(&own, config)?;
        joined.run(|| serve(settings))
    }

    /// It was listed when its secrets were made, and the directory's voters will call it.
    fn run_confined(self, own: &Member, secrets: NodeSecrets) -> Result<()> {
        let Member {
            name, url, peer, ..
        } = own;
        let given = self.url.as_deref().map(|it| it.trim_end_matches('/'));
        ensure!(
            (self.reader || self.every_world)
                && (name, Some(url.as_str()), Some(peer))
                    == (&self.name, given, self.peer.as_ref()),
            "{} is only for `--reader --name {name} --url {url} --peer {peer}`",
            self.secrets.display()
        );
        let config = self.config(own.id, Vec::new(), secrets)?;
        ensure!(
            config.archiving.is_none(),
            "the archive holds every world, so a reader with secrets of its own must not be given it"
        );
        serve(self.settings(own, config)?).map(drop)
    }

    fn settings(&self, own: &Member, config: Config) -> Result<Settings> {
        let listen = self.listen.map_or_else(|| on_loopback(&own.url), Ok)?;
        let peer_listen = (self.peer_listen).map_or_else(|| on_loopback(&own.peer), Ok)?;
        self.security.check(&own.url, listen, peer_listen)?;
        let mark_folder = self.mark_folder(&config);
        Ok(Settings {
            listen,
            peer_listen,
            defences: self.security.defences(&self.name)?,
            founding: self.founding_notes(mark_folder.as_deref(), &config),
            mark_folder,
            restore_signs: self.machine.restore_signs(),
            data: self.data.clone(),
            always_uses_huge_pages: self.huge_pages,
            prompt_gateways: self.gateways().prompt,
            config,
        })
    }

    fn gateways(&self) -> Gateways {
        (self.gateways).map_or_else(|| Gateways::for_cores(cores()), Gateways::exactly)
    }

    fn as_founder(&self) -> Result<(Member, Vec<Member>)> {
        let names: BTreeSet<_> = self.members.iter().map(|member| &member.name).collect();
        ensure!(
            names.len() == self.members.len(),
            "two members share a name"
        );
        ensure!(
            names.len() as u64 <= MAX_FOUNDERS,
            "a cluster has at most {MAX_FOUNDERS} founders; start the other nodes with --join"
        );
        let founders = (1..).zip(&self.members).map(|(id, listed)| Member {
            id: NodeId(id),
            name: listed.name.clone(),
            url: listed.url.trim_end_matches('/').to_owned(),
            peer: listed.peer.clone(),
        });
        let founders: Vec<_> = founders.collect();
        let own = founders.iter().find(|it| it.name == self.name).cloned();
        let own = own.with_context(|| format!("no --member is named `{}`", self.name))?;
        Ok((own, founders))
    }

    fn as_newcomer(&self, join: &str, secrets: &NodeSecrets) -> Result<Joined> {
        let given = self.url.as_ref().zip(self.peer.as_ref());
        let (url, peer) = given.expect("--join requires --url and --peer");
        let own = Newcomer {
            name: self.name.clone(),
            url: url.trim_end_matches('/').to_owned(),
            peer: peer.clone(),
            duty: match (self.every_world, self.reader) {
                (true, _) => Duty::ReadsEveryWorld,
                (_, true) => Duty::Reads,
                _ => Duty::Votes,
            },
        };
        let cluster = Cluster {
            urls: join.split(',').map(str::to_owned).collect(),
            token: Some(secrets.token.clone()),
            authority: self.security.public_authority(),
            connections: None,
        };
        Joined::recall_or_join(&self.data, cluster, &own)
    }

    fn config(&self, node: NodeId, founders: Vec<Member>, secrets: NodeSecrets) -> Result<Config> {
        let gateways = self.gateways();
        Ok(Config {
            cluster: secrets.cluster,
            node,
            name: self.name.clone(),
            founders,
            contacts: Vec::new(),
            remembers_founding: false,
            peer_address: self.peer.clone(),
            machine: self.machine.describe(),
            auth: Authenticator {
                secret: secrets.secret,
                also_accepted: secrets.also_accepted,
                former_sealing_keys: secrets.former_sealing_keys,
                admin_token: secrets.token,
                sign_in: self.security.sign_in(
                    secrets.keys,
                    (self.reader || self.every_world).then_some(node),
                )?,
            },
            gateways: gateways.all,
            view_actors: self.view_actors.min(gateways.prompt),
            archiving: self.archive.open()?,
            allowed_http: self.allow_http.clone(),
            tuning: self.tuning(cores()),
        })
    }

    fn tuning(&self, cores: usize) -> Tuning {
        let usual = Tuning::default();
        let peer_timeout = (self.peer_timeout_ms).map_or(usual.peer_timeout, Duration::from_millis);
        Tuning {
            peer_timeout,
            // A longer time-out is for machines that stall, whose executors stall too.
            executor_lag: usual.executor_lag.max(peer_timeout),
            disk_stall: usual.disk_stall + (peer_timeout - usual.peer_timeout),
            awake_copies: Tuning::awake_copies_within(
                reprise_os::process::address_limit(),
                reprise_os::process::mapping_limit(),
            ),
            scouted_entries: usual.scouted_entries * usize::from(cores >= LEAST_CORES_FOR_SCOUTS),
            snapshot_replay: (self.snapshot_replay_ms)
                .map_or(usual.snapshot_replay, Duration::from_millis),
            prompt_view_work: (self.view_work_us).map_or(usual.prompt_view_work, |it| {
                Duration::from_micros(it.into())
            }),
            snapshot_log_bytes: self.snapshot_log_bytes.unwrap_or(usual.snapshot_log_bytes),
            snapshot_scrub: (self.snapshot_scrub_ms)
                .map_or(usual.snapshot_scrub, Duration::from_millis),
            receipt_lifetime: (self.receipt_lifetime_ms)
                .map_or(usual.receipt_lifetime, Duration::from_millis),
            max_outage: (self.max_outage_hours).map_or(usual.max_outage, |it| {
                (it > 0).then(|| Duration::from_secs(3600) * it)
            }),
            repair_grace: (self.repair_grace_ms).map_or(usual.repair_grace, Duration::from_millis),
            drop_absent_after: self
                .drop_absent_after_ms
                .map_or(usual.drop_absent_after, |it| {
                    Duration::from_millis(it.into())
                }),
            drop_stopped_after: self
                .drop_stopped_after_ms
                .map_or(usual.drop_stopped_after, |it| {
                    Duration::from_millis(it.into())
                }),
            settling_time: (self.survey_interval_ms).map_or(usual.settling_time, |it| {
                Duration::from_millis(it).saturating_mul(120)
            }),
            sleep_after: (self.sleep_after_ms).map_or(usual.sleep_after, |it| {
                (it > 0).then(|| Duration::from_millis(it.into()))
            }),
            survey_interval: (self.survey_interval_ms)
                .map_or(usual.survey_interval, Duration::from_millis),
            moves_per_node: self
                .moves_per_node
                .map_or(usual.moves_per_node, usize::from),
            gathered_players: self
                .gathered_players
                .map_or(usual.gathered_players, usize::from),
            batching_worlds: self.batching_worlds.unwrap_or(usual.batching_worlds),
            uses_express_path: !self.no_express_path,
            replicator_workers: self.replicator_workers.unwrap_or(usual.replicator_workers),
            events_per_thread: self
                .events_per_thread
                .map_or(usual.events_per_thread, usize::from),
            write_delay: (self.write_delay_ms).map_or(usual.write_delay, Duration::from_millis),
            quota_bytes: (self.world_quota_mb).map_or(usual.quota_bytes, crate::quota::in_bytes),
            ..usual
        }
    }

    /// One is beside the mark, since the folder of the secrets may be read-only.
    fn founding_notes(&self, marks: Option<&Path>, config: &Config) -> FoundingNotes {
        let folders = marks.into_iter().chain(self.secrets.parent());
        let paths = folders.map(|it| note_path(it, config.cluster, config.node));
        FoundingNotes(paths.filter(|_| self.join.is_none()).collect())
    }

    fn mark_folder(&self, config: &Config) -> Option<PathBuf> {
        let folder = self.mark_dir.clone().or_else(default_mark_folder)?;
        if self.no_mark {
            // One from an earlier run is about to fall behind.
            _ = fs::remove_file(mark_path(&folder, config.cluster, config.node));
            return None;
        }
        Some(folder)
    }
}

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

fn serve(settings: Settings) -> Result<Exit> {
    let exit = reprise_server::run(settings)?;
    if exit == Exit::Again {
        start_again()?;
    }
    Ok(exit)
}

/// Puts a new process in this one's place, unless it has been asked to stop.
fn start_again() -> Result<()> {
    if !may_start_again() {
        return Ok(());
    }
    logging::flush();
    // A program whose file has been replaced no longer has a path.
    let path = env::current_exe().ok().filter(|it| it.exists());
    let mut again = Process::new(path.map_or_else(reprise_os::process::own_program, Ok)?);
    Err(replace_with(again.args(env::args_os().skip(1)))).context("cannot start again")
}

fn on_loopback(address: &str) -> Result<SocketAddr> {
    let port = address.trim_end_matches('/').rsplit(':').next();
    let port = port.and_then(|port| port.parse().ok());
    let port = port.with_context(|| format!("`{address}` has no port, so say where to listen"))?;
    Ok((Ipv4Addr::LOCALHOST, port).into())
}
