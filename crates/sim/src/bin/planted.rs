//! Shows that the simulator can fail: switches on each planted bug in turn, and counts the seeds that
//! it takes to catch it. `./x planted` builds and runs this.
//!
//! A process has one bug for life, so each hunt is a child process.

use std::env;
use std::process::{self, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use reprise_sim::{SeedsFailed, sources};
use serde_json::Value as Json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Hunts the planted bugs.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    /// The bugs to hunt [default: all of them]
    bugs: Vec<String>,
    /// A bug that survives this many seeds has escaped
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// How many threads to use [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    #[command(subcommand)]
    hunt: Option<Hunt>,
}

#[derive(Subcommand)]
enum Hunt {
    /// `reprise sim`, with the bug that REPRISE_PLANTED names
    Sim {
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        command: reprise_sim::Command,
    },
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let is_well = match &arguments.hunt {
        Some(Hunt::Sim { json, command }) => match command.run(*json) {
            Err(error) if error.is::<SeedsFailed>() => false,
            result => result.map(|()| true)?,
        },
        None => hunt_all(&arguments)?,
    };
    Ok(ExitCode::from(u8::from(!is_well)))
}

fn hunt_all(arguments: &Arguments) -> Result<bool> {
    let mut bugs = sources::planted_bugs()?;
    for bug in &arguments.bugs {
        ensure!(
            bugs.contains(bug),
            "no bug is named {bug}; there are {bugs:?}"
        );
    }
    bugs.retain(|bug| arguments.bugs.is_empty() || arguments.bugs.contains(bug));

    let mut options = vec![
        format!("--seeds=0..{}", arguments.seeds),
        "--max-failures=1".into(),
    ];
    options.extend(arguments.threads.map(|count| format!("--threads={count}")));

    println!("{:<32} {:>7}  caught by", "bug", "seeds");
    let mut escaped = 0;
    for bug in &bugs {
        let Some((seed, promise)) = first_failure(bug, &options)? else {
            println!("{bug:<32} ESCAPED");
            escaped += 1;
            continue;
        };
        let is_innocent = first_failure("", &[format!("--seed={seed}")])?.is_none();
        ensure!(is_innocent, "seed {seed} fails even with no bug planted");
        println!("{bug:<32} {:>7}  {promise}", seed + 1);
    }
    println!(
        "{} of {} planted bugs were caught.",
        bugs.len() - escaped,
        bugs.len()
    );
    Ok(escaped == 0)
}

/// The lowest seed that fails with the bug, and the promise that it breaks.
fn first_failure(bug: &str, options: &[String]) -> Result<Option<(u64, String)>> {
    let mut child = process::Command::new(env::current_exe()?);
    child
        .args(["sim", "--json"])
        .args(options)
        .env("REPRISE_PLANTED", bug);
    let output = child.stderr(process::Stdio::inherit()).output()?;

    let report: Json = serde_json::from_slice(&output.stdout)
        .with_context(|| format!("the hunt for {bug} ended with {}", output.status))?;
    let first = &report["failed"][0];
    Ok((first["seed"].as_u64()).zip(first["promise"].as_str().map(str::to_owned)))
}
