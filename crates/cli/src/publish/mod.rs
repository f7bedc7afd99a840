//! `reprise publish`: a module goes to one world, or to many in stages.

mod clients;
mod plan;
mod stages;
mod upgrade;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use reprise_builder::Profile;
use serde_json::json;

pub(crate) use self::plan::Plan;
use self::stages::Rollout;
pub(crate) use self::upgrade::Release;
use crate::api::path_step;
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
    /// How many worlds each stage takes at once. The last size repeats
    #[arg(
        long,
        value_name = "SIZES",
        value_delimiter = ',',
        default_value = "1,4,16"
    )]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    stages: Vec<u16>,
    /// How long a stage's worlds must run without logging an error before the next stage begins
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    soak: u64,
    #[command(flatten)]
    worlds: Worlds,
}

impl Publish {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let release = Release {
            module: read_module(&self.path, output)?,
            ceiling_us: self.ceiling_us,
            allow_unused: self.allow_unused.clone(),
            reuse: self.reuse.clone(),
            may_destroy: self.destroy,
        };
        let targets = self.worlds.targets()?;

        // Every plan is seen and agreed to before any world is touched.
        let bar = output.bar("compiling and planning", targets.len() as u64);
        let plans = bar.wrap_iter(targets.into_iter()).filter_map(|it| {
            it.unless_expired(Plan::ask(it.clone(), &release))
                .transpose()
        });
        let plans = plans.collect::<Result<Vec<_>>>()?;
        bar.finish_and_clear();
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
            clients::confirm(&plans)?;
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
            output,
        };
        rollout.run(&plans)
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
