//! `reprise sim`: its arguments, and what it prints.

use std::fmt::Write as _;
use std::io::{self, Write as _};
use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use clap::builder::PossibleValuesParser;
use reprise_sandbox::{Compilation, Runtime};
use serde_json::json;

use crate::workloads::{self, Studio, Workload};
use crate::{Failure, SCENARIOS, Simulator, Summary, sources};

/// Failures that are told in full. Of the rest, only the seeds are.
const FAILURES_IN_FULL: usize = 3;

/// The arguments of `reprise sim`.
#[derive(Args, Debug)]
#[command(after_help = "Examples:
  reprise sim --seeds 0..10000
  reprise sim --module .
  reprise sim --seed 42 --trace trace.html")]
pub struct Command {
    /// Run this one seed
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Run the seeds from A up to, but not including, B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Play only this game, instead of a mix of them all
    #[arg(long, value_parser = workloads::NAMES)]
    workload: Option<String>,
    /// Play your own module (a folder or a .wasm), with made-up calls and its invariant reducers
    #[arg(long, value_name = "PATH", conflicts_with = "workload")]
    pub module: Option<PathBuf>,
    /// Play this directed scenario, instead of a storm
    #[arg(long, value_name = "NAME", value_parser = scenario_names(), hide_possible_values = true)]
    scenario: Option<String>,
    /// Have two voters give up the seat of a third that has been away for so long [default: 2000]
    #[arg(long, value_name = "MS")]
    drop_absent_after: Option<u64>,
    /// Write a page that draws the seed's nodes, epochs and faults over time
    #[arg(long, value_name = "FILE", requires = "seed")]
    trace: Option<PathBuf>,
    /// Print everything that happens in the seed
    #[arg(long, requires = "seed")]
    verbose: bool,
    /// Measure one fleet of mostly quiet worlds instead: its heartbeats, its directory, its repairs
    #[arg(long, num_args = 2, value_names = ["NODES", "WORLDS"], conflicts_with_all = ["seed", "seeds"])]
    fleet: Vec<NonZero<usize>>,
    /// List the rare paths, and how many seeds took each
    #[arg(long)]
    coverage: bool,
    /// How many threads to use [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Start no more seeds once this many have failed
    #[arg(long, value_name = "N", default_value_t = 100)]
    max_failures: usize,
}

/// Some seeds broke a promise.
#[derive(Debug, thiserror::Error)]
#[error("some seeds failed")]
pub struct SeedsFailed;

fn scenario_names() -> PossibleValuesParser {
    PossibleValuesParser::new(SCENARIOS.iter().map(|it| it.name))
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let ends = text.split_once("..");
    let range = ends.and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    let range = range.filter(|it| !it.is_empty());
    range.ok_or_else(|| "expected a range with some seeds in it, such as 0..1000".into())
}

impl Command {
    /// Runs the seeds, and prints what came of them. If any failed, the error is [`SeedsFailed`].
    pub fn run(&self, in_json: bool) -> Result<()> {
        let runtime = Runtime::new(Compilation::Serial)?;
        let workloads = self.workloads(&runtime)?;
        let scenario = SCENARIOS
            .iter()
            .find(|it| Some(it.name) == self.scenario.as_deref());
        let simulator = Simulator::new(runtime, workloads)
            .playing(scenario.copied())
            .dropping_absent_voters(self.drop_absent_after.map(Duration::from_millis));
        if let [nodes, worlds] = self.fleet[..] {
            return measure_fleet(&simulator, nodes.get() as u64, worlds.get(), in_json);
        }

        let start = Instant::now();
        let summary = match self.seed {
            Some(seed) => self.run_one(&simulator, seed)?,
            None => {
                let threads = self
                    .threads
                    .map_or_else(thread::available_parallelism, Ok)?;
                simulator.run_all(self.seeds.clone(), threads.get(), self.max_failures)
            }
        };
        let wall_s = start.elapsed().as_secs_f64();

        let text = match in_json {
            true => self.in_json(&summary, wall_s)?,
            false => self.in_words(&summary, wall_s)?,
        };
        writeln!(io::stdout(), "{text}")?;
        ensure!(summary.failures.is_empty(), SeedsFailed);
        Ok(())
    }

    fn workloads(&self, runtime: &Runtime) -> Result<Vec<Arc<dyn Workload>>> {
        if let Some(path) = &self.module {
            let studio = Studio::new(runtime, reprise_builder::read_module(path)?.into())?;
            return Ok(vec![Arc::new(studio)]);
        }
        let is_wanted = |name: &&str| self.workload.as_ref().is_none_or(|it| it == name);
        let names = workloads::NAMES.into_iter().filter(is_wanted);
        names.map(|name| workloads::named(name, runtime)).collect()
    }

    fn run_one(&self, simulator: &Simulator, seed: u64) -> Result<Summary> {
        if let Some(path) = self.trace.as_ref().filter(|path| path.is_file()) {
            let may_replace = fs::read(path).is_ok_and(|it| crate::trace::Trace::may_replace(&it));
            anyhow::ensure!(
                may_replace,
                "{} is not a trace, so it is kept",
                path.display()
            );
        }
        let run = simulator.run(seed, self.verbose);
        if let Some(path) = &self.trace {
            let verdict = run.verdict.clone().map_err(|it| it.to_string());
            let page = run.trace.page(&self.replay_command(seed), verdict);
            fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))?;
        }
        let mut summary = Summary::default();
        summary.add(seed, &run);
        Ok(summary)
    }

    fn replay_command(&self, seed: u64) -> String {
        let game = match (&self.module, &self.workload) {
            (Some(path), _) => format!(" --module {}", path.display()),
            (None, Some(name)) => format!(" --workload {name}"),
            (None, None) => String::new(),
        };
        let scenario = self
            .scenario
            .as_ref()
            .map(|name| format!(" --scenario {name}"));
        let timeout = self
            .drop_absent_after
            .map(|ms| format!(" --drop-absent-after {ms}"));
        let options = String::from_iter(scenario.into_iter().chain(timeout));
        format!("reprise sim --seed {seed}{game}{options}")
    }

    /// Each rare path in the code and how many seeds took it, the rarest first.
    fn coverage(&self, summary: &Summary) -> Result<Vec<(String, u64)>> {
        if !self.coverage {
            return Ok(Vec::new());
        }
        let paths = sources::rare_paths().context("cannot read the source code")?;
        let count = |path: String| {
            let seeds = summary.reached.get(path.as_str()).copied();
            (path, seeds.unwrap_or_default())
        };
        let mut counts: Vec<_> = paths.into_iter().map(count).collect();
        counts.sort_by_key(|(_, seeds)| *seeds);
        Ok(counts)
    }

    fn in_json(&self, summary: &Summary, wall_s: f64) -> Result<String> {
        let failure = |Failure {
                           seed,
                           violation,
                           timeline,
                       }: &Failure| {
            json!({
                "seed": seed,
                "promise": violation.promise.label(),
                "detail": violation.detail,
                "timeline": timeline,
                "command": self.replay_command(*seed),
            })
        };
        let mut report = json!({
            "seeds": summary.seeds,
            "failures": summary.failures.len(),
            "needed_operator": summary.needed_operator,
            "simulated_s": summary.simulated_s,
            "wall_s": wall_s,
            "trace_hash": format!("{:016x}", summary.trace_hash),
            "failed": summary.failures.iter().map(failure).collect::<Vec<_>>(),
        });
        if self.coverage {
            report["coverage"] = self.coverage(summary)?.into_iter().collect();
        }
        Ok(report.to_string())
    }

    fn in_words(&self, summary: &Summary, wall_s: f64) -> Result<String> {
        let mut text = String::new();
        for (path, seeds) in self.coverage(summary)? {
            let seeds = if seeds == 0 {
                "never".into()
            } else {
                seeds.to_string()
            };
            writeln!(text, "{seeds:>8}  {path}")?;
        }
        for (
            place,
            Failure {
                seed,
                violation,
                timeline,
            },
        ) in summary.failures.iter().enumerate()
        {
            if place >= FAILURES_IN_FULL {
                let (label, detail) = (
                    violation.promise.label(),
                    violation.detail.replace('\n', " "),
                );
                writeln!(text, "Seed {seed} breaks {label}: {detail:.150}")?;
                continue;
            }
            writeln!(
                text,
                "Seed {seed} breaks {violation}\n\n  {}\n",
                timeline.join("\n  ")
            )?;
            writeln!(
                text,
                "To see it again: {} --trace trace.html\n",
                self.replay_command(*seed)
            )?;
        }

        let Summary {
            seeds,
            needed_operator,
            simulated_s,
            trace_hash,
            ..
        } = summary;
        let failures = summary.failures.len();
        write!(
            text,
            "{failures} of {seeds} seeds failed, and {needed_operator} needed an operator. \
             {simulated_s:.0} simulated seconds in {wall_s:.1} s. Trace hash {trace_hash:016x}."
        )?;
        Ok(text)
    }
}

fn measure_fleet(simulator: &Simulator, nodes: u64, worlds: usize, in_json: bool) -> Result<()> {
    ensure!(
        nodes >= 5,
        "a fleet needs five nodes, to lose two and keep three copies"
    );
    let report = simulator.measure_fleet(nodes, worlds);
    let report = report.map_err(|violation| anyhow!("the fleet breaks {violation}"))?;
    let text = match in_json {
        true => serde_json::to_string(&report)?,
        false => report.to_string(),
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}
