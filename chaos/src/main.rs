//! The fault test: real nodes fail under load, and what their clients were told is checked against
//! every promise. `docs/internals/testing.md` lists the promises and the faults.

mod check;
mod clients;
mod editions;
mod faults;
mod http;
mod ledger;
mod limits;
mod record;
mod watch;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Parser};

use clients::{Caravans, Issuer, Load, Parties, Tools};
use faults::{Keeper, Links, Nemesis, Network, Nodes, SABOTAGE};
use http::Target;
use record::{CARAVANS_FILE, FAULTS_FILE, Log, Recorder, now};

/// So that the archive is being written whenever a fault strikes.
const FREQUENT_ARCHIVING: [&str; 2] = [
    "--archive-interval=500ms",
    "--archive-snapshot-interval=10s",
];

/// Real nodes fail under load, and what their clients were told is checked against every promise
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    run: Run,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Load a cluster that runs elsewhere, and record. Its faults must be mended by the end
    Record {
        /// Every node's URL
        #[arg(long, required = true, value_delimiter = ',')]
        urls: Vec<String>,
        /// The admin token
        #[arg(long, env = "REPRISE_TOKEN")]
        token: String,
        /// A new folder for the record
        #[arg(long)]
        out: PathBuf,
        /// The nodes' archive. With it there is an operator, who runs the `reprise` beside this program
        #[arg(long, value_name = "PLACE")]
        archive: Option<String>,
        #[command(flatten)]
        work: Work,
    },
    /// Check a record
    Check { folder: PathBuf },
    /// Print one file of a record
    Show { file: PathBuf },
    /// Build the test's module into a file, for a machine that has no compiler
    Module { out: PathBuf },
}

#[derive(Args)]
struct Run {
    #[command(flatten)]
    work: Work,
    /// A new folder for the record and the nodes' logs [default: one that is kept only on failure]
    #[arg(long)]
    out: Option<PathBuf>,
    /// The `reprise` to test [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Deal only the episodes whose names contain this
    #[arg(long, default_value = "", hide_default_value = true)]
    only: String,
    /// Meanwhile, have an operator change schemas, restore worlds from an archive and revoke tokens
    #[arg(long)]
    operator: bool,
    /// Also reboot machines in turn, run two under one name, lose one for good, and damage every log
    #[arg(long)]
    machines: bool,
    /// Instead, play in one name while its worlds are deleted, restored, rewound, lost and upgraded
    #[arg(long, conflicts_with_all = ["operator", "machines", "fleet", "rate"])]
    lives: bool,
    /// Meanwhile, make matches, and let idle worlds sleep
    #[arg(long, conflicts_with = "lives")]
    matches: bool,
    /// Cut links with a proxy, even where nftables could
    #[arg(long)]
    proxy: bool,
    /// More arguments for each `reprise node`
    #[arg(last = true)]
    node_arguments: Vec<String>,
}

#[derive(Args)]
struct Work {
    /// How long to keep up the load
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Chooses the faults and the calls. It cannot make real processes keep the same time
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Calls a second over sockets, in all worlds together
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// Ten worlds on six nodes, which are lost, drained and replaced. For `record`: on any fleet
    #[arg(long)]
    fleet: bool,
    /// The module, from the `module` command [default: build it]
    #[arg(long)]
    module: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let cli = Cli::parse();
    let has_held = match cli.command {
        None => run(cli.run)?,
        Some(Command::Check { folder }) => judge(&folder)?,
        Some(Command::Record {
            urls,
            token,
            out,
            archive,
            work,
        }) => record(
            &Target {
                urls,
                token,
                is_fleet: work.fleet,
                twin: None,
            },
            archive,
            &out,
            &work,
        )
        .map(|()| true)?,
        Some(Command::Show { file }) => show(&file).map(|()| true)?,
        Some(Command::Module { out }) => fs::write(out, build_module()?).map(|()| true)?,
    };
    Ok(ExitCode::from(u8::from(!has_held)))
}

fn run(mut run: Run) -> Result<bool> {
    let beside = own_folder()?;
    let is_own_binary = run.binary.is_none();
    let binary = run.binary.unwrap_or_else(|| beside.join("reprise"));
    let folder = run.out.clone().map_or_else(new_folder, Ok)?;
    let (work, module) = (&run.work, run.work.module()?);
    let recorder = begin_record(&folder)?;
    let archive = folder.join("archive").display().to_string();
    if run.operator || run.lives {
        (run.node_arguments).extend(["--archive", &archive].map(String::from));
        (run.node_arguments).extend(FREQUENT_ARCHIVING.map(String::from));
    }
    (run.node_arguments).extend(run.matches.then(|| Parties::NODE_ARGUMENT.to_owned()));
    let tools = (run.operator).then(|| Tools::gather(binary.clone(), archive.clone()));
    let keeper = run.lives.then(|| Keeper::new(binary.clone(), archive));
    let (tools, keeper) = (tools.transpose()?, keeper.transpose()?);

    let network = Network::build(match (work.fleet, run.proxy) {
        (true, _) => Links::Direct,
        (false, true) => Links::Proxied,
        (false, false) => Links::Filtered,
    })?;
    println!(
        "Recording to {}. Links are {}.",
        folder.display(),
        network.describe()
    );
    // The shop must be on the nodes' network. Another binary may be of a release that has no outbox.
    let shop = Caravans::open_shop(is_own_binary && !run.lives, &mut run.node_arguments)?;
    let issuer = shop
        .as_ref()
        .map(|_| Issuer::open(&folder, &mut run.node_arguments))
        .transpose()?;
    let nodes = Nodes::start(
        &binary,
        run.node_arguments,
        run.lives.then_some(SABOTAGE),
        &folder.join("nodes"),
        network,
        recorder,
        run.machines,
    )?;
    let mut load = match &keeper {
        Some(keeper) => Load::start_ledger(&nodes.target, &module, keeper, &folder, work.seed)?,
        None => Load::start(&nodes.target, &module, tools, &folder, work.rate, work.seed)?,
    };
    issuer
        .iter()
        .try_for_each(|it| load.open_club(&nodes.target, it, &folder, work.seed))?;
    let caravans = shop
        .map(|it| Caravans::start(&nodes.target, it))
        .transpose()?;
    let parties = run
        .matches
        .then(|| Parties::start(&nodes.target, &folder))
        .transpose()?;
    let mut nemesis = Nemesis::new(nodes, &load.worlds, &module, work.seed);
    nemesis.keeper = keeper;
    nemesis.rage(Duration::from_secs(work.seconds), &run.only)?;
    load.finish(nemesis.mended)?;
    if let Some(caravans) = caravans {
        caravans.finish(Recorder::create(&folder.join(CARAVANS_FILE))?, now());
    }
    parties.map_or(Ok(()), Parties::finish)?;
    nemesis.finish()?;

    let has_held = judge(&folder)?;
    if has_held && run.out.is_none() {
        fs::remove_dir_all(&folder)?;
    }
    Ok(has_held)
}

fn record(target: &Target, archive: Option<String>, folder: &Path, work: &Work) -> Result<()> {
    begin_record(folder)?;
    let binary = own_folder()?.join("reprise");
    let tools = archive.map(|it| Tools::gather(binary, it)).transpose()?;
    let load = Load::start(target, &work.module()?, tools, folder, work.rate, work.seed)?;
    println!("The load is on, in {}.", load.worlds.join(", "));
    std::thread::sleep(Duration::from_secs(work.seconds));
    load.finish(now())
}

/// Beside the program, since a temporary folder may not be on a disk.
fn new_folder() -> Result<PathBuf> {
    Ok(tempfile::TempDir::with_prefix_in("chaos-", own_folder()?)?.keep())
}

fn own_folder() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name(""))
}

fn begin_record(folder: &Path) -> Result<Recorder> {
    fs::create_dir_all(folder)?;
    Recorder::create(&folder.join(FAULTS_FILE))
}

fn judge(folder: &Path) -> Result<bool> {
    let report = check::check(folder)?;
    println!("\n{report}");
    Ok(report.broken().is_empty())
}

fn show(file: &Path) -> Result<()> {
    use std::io::Write;

    let mut out = std::io::stdout().lock();
    for line in Log::read(file)?.lines() {
        writeln!(out, "{:.6} {:?}", line.at as f64 / 1e6, line.note)?;
    }
    Ok(())
}

fn build_module() -> Result<Vec<u8>> {
    reprise_builder::bundled_module("witness")
}

impl Work {
    fn module(&self) -> Result<Vec<u8>> {
        let read = |file: &PathBuf| fs::read(file).with_context(|| format!("{}", file.display()));
        self.module.as_ref().map_or_else(build_module, read)
    }
}
