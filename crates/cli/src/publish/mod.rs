//! `reprise publish`: a module goes to one world, or to many in stages.

mod clients;
mod plan;
mod schedule;
mod stages;
mod upgrade;

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use reprise_builder::Profile;
use serde_json::json;

pub(crate) use self::plan::{Plan, some_of};
use self::schedule::Pace;
use self::stages::Rollout;
pub(crate) use self::upgrade::Release;
use crate::api::{Target, path_step};
use crate::backup::jobs::{REQUESTS, side_by_side};
use crate::output::Output;
use crate::worlds::Worlds;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise publish . --world meadow
  reprise publish . --world meadow --plan
  reprise publish game.wasm --world 'canary,eu-*' --stages 1,10,50 --soak 60")]
pub(crate) struct Publish {
    /// The module's folder, or a built `.wasm` file
    path: PathBuf,
    /// Show what would change, and change nothing
    #[arg(long)]
    plan: bool,
    /// Go ahead although the plan drops tables or columns, and their data
    #[arg(long)]
    destroy: bool,
    /// Go ahead without asking, although connected clients that have not been rebuilt may be closed
    #[arg(long, env = "REPRISE_BREAK_CLIENTS")]
    break_clients: bool,
    /// Go ahead although this migration function, or the `was` that gives this name, does nothing
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = path_step)]
    allow_unused: Vec<String>,
    /// Go ahead although earlier clients would read other values under this name. A table stands for all its columns
    #[arg(long, value_name = "TABLE.COLUMN", value_delimiter = ',', value_parser = column_name)]
    reuse: Vec<String>,
    /// The most work that a reducer may declare, in microseconds
    #[arg(long)]
    ceiling_us: Option<u32>,
    /// How many worlds each stage takes. The last size repeats [default: 1,4,16,64 and so on]
    #[arg(long, value_name = "SIZES", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    stages: Vec<u32>,
    /// The most worlds to begin in a second. A sleeping world wakes for its plan, and for its upgrade
    #[arg(long, value_name = "WORLDS", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The most worlds to work on at once
    #[arg(long, value_name = "COUNT", default_value_t = REQUESTS)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
    /// How long a stage's worlds must run without logging an error before the next stage begins
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    soak: u64,
    #[command(flatten)]
    worlds: Worlds,
}

impl Publish {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let module = read_module(&self.path, output)?;
        let targets = self.worlds.targets()?;
        let release = Release {
            hash: (targets.len() > 1).then(|| blake3::hash(&module)),
            module,
            ceiling_us: self.ceiling_us,
            allow_unused: self.allow_unused.clone(),
            reuse: self.reuse.clone(),
            may_destroy: self.destroy,
        };

        // Every plan is seen and agreed to before any world is touched.
        let plans = self.plan_each(targets, &release, output)?;
        if self.plan || !output.json {
            plan::show(&plans, output)?;
        }
        if self.plan {
            return Ok(());
        }
        plans
            .iter()
            .try_for_each(|plan| plan.check_consent(self.destroy))?;
        if !self.break_clients {
            clients::confirm(&plans, self.jobs)?;
        }

        if let [only] = &plans[..] {
            let published = release.carry_out(only, &output.spinner("publishing"));
            let Some(position) = only.target.unless_expired(published)? else {
                return Ok(());
            };
            let summary = || format!("published to {} at position {position}", only.target.world);
            return output.show(
                &json!({"position": position, "steps": only.steps, "unused": only.unused}),
                summary,
            );
        }
        let rollout = Rollout {
            release: &release,
            sizes: &self.stages,
            soak: Duration::from_secs(self.soak),
            jobs: self.jobs,
            worlds_per_second: self.rate,
            output,
        };
        rollout.run(&plans)
    }

    /// The plans are in the order of the worlds. No world is asked after the first refusal.
    fn plan_each(
        &self,
        targets: Vec<Target>,
        release: &Release,
        output: Output,
    ) -> Result<Vec<Plan>> {
        let bar = output.bar("compiling and planning", targets.len() as u64);
        let pace = Mutex::new(Pace::new(self.rate, Instant::now()));
        let is_refused = AtomicBool::new(false);
        let ask = |target: Target| {
            if is_refused.load(Relaxed) {
                return Ok(None);
            }
            let turn = (pace.lock().expect("it does not panic")).book(Instant::now());
            thread::sleep(turn.saturating_duration_since(Instant::now()));
            let plan = target.unless_expired(Plan::ask(target.clone(), release));
            is_refused.fetch_or(plan.is_err(), Relaxed);
            bar.inc(1);
            plan
        };
        // The first request waits for the compiler, and all that came beside it would too.
        let mut targets = targets.into_iter();
        let first = targets.next().map(ask).transpose()?;
        let plans = first
            .into_iter()
            .chain(side_by_side(targets, self.jobs, ask)?);
        bar.finish_and_clear();
        Ok(plans.flatten().collect())
    }
}

/// Takes `table.column`, or `table` alone.
fn column_name(name: &str) -> Result<String, &'static str> {
    let parts: Result<Vec<_>, _> = name.splitn(2, '.').map(path_step).collect();
    Ok(parts
        .map_err(|_| "write it as TABLE.COLUMN, or as TABLE")?
        .join("."))
}

/// Builds a module's folder with this release's SDK, or reads one that is built.
pub(crate) fn read_module(path: &Path, output: Output) -> Result<Vec<u8>> {
    read_module_as(path, Profile::Release, output)
}

pub(crate) fn read_module_as(path: &Path, profile: Profile, output: Output) -> Result<Vec<u8>> {
    crate::project::refresh_sdk(path)?;
    output.during("building the module", || match path.is_dir() {
        true => Ok(reprise_builder::build(path, profile)?.wasm),
        false => reprise_builder::read_module(path),
    })
}
