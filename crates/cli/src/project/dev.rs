//! `reprise dev`: a local cluster that follows a project's source.
//!
//! It publishes just as `reprise publish` does, so an upgrade that works here has been through the
//! same plan, the same conversion and the same switch as it will in production. The one difference is that
//! any name may be reused: each save writes the bindings again, so there are no earlier clients to mislead.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_bindings::{Audience, Language};
use reprise_builder::{Profile, typescript};
use reprise_os::signal::{HANG_UP, STOP_SIGNALS};
use reprise_site::Site;
use serde_json::json;

use super::local::LocalCluster;
use super::sources::Sources;
use super::{name_of, refresh_sdk};
use crate::api::Target;
use crate::generate::{LanguageName, USUAL_NAMESPACE, write_bindings, write_predicted};
use crate::output::Output;
use crate::publish::{Plan, Release};
use crate::requests::show_logs;

const POLL_INTERVAL: Duration = Duration::from_millis(150);
const PAGE_FOLDER: &str = "web";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise dev
  reprise dev --port 3000 --destroy")]
pub(crate) struct Dev {
    /// The module's folder
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// Where to serve the folder `web`, if there is one. With 0, any free port
    #[arg(long, env = "REPRISE_DEV_PORT", default_value_t = 8000)]
    port: u16,
    /// Let a save drop tables and columns, and their data
    #[arg(long)]
    destroy: bool,
    /// Go ahead although this migration function, or the `was` that gives this name, does nothing
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = crate::api::path_step)]
    allow_unused: Vec<String>,
    /// Build as `publish` does, which is slower, so that calls cost exactly what they will then
    #[arg(long)]
    release: bool,
    /// Where the module may send HTTP calls, such as api.stripe.com or http://localhost:8080
    #[arg(
        long,
        env = "REPRISE_ALLOW_HTTP",
        value_name = "HOSTS",
        value_delimiter = ','
    )]
    allow_http: Vec<reprise_node::AllowedOrigin>,
    /// More worlds to run the module in. They all take each other's messages
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = crate::api::path_step)]
    also: Vec<String>,
    /// The language of the bindings
    #[arg(long, short, default_value = "typescript")]
    language: LanguageName,
    /// The folder to write them to [default: web/bindings, if there is a folder `web`]
    #[arg(long, short)]
    out: Option<PathBuf>,
    /// Use the client that the game has installed from npm, NuGet or Unity, and write no copy of it
    #[arg(long)]
    use_package: bool,
}

impl Dev {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        let folder = self.folder.display();
        let is_module =
            self.folder.join("Cargo.toml").is_file() || typescript::is_project(&self.folder);
        ensure!(
            is_module,
            "{folder} has no Cargo.toml or src/index.ts; `reprise new` makes a project"
        );
        let page = Some(self.folder.join(PAGE_FOLDER)).filter(|it| it.is_dir());
        let site = page.as_ref().map(|_| Site::listen(self.port)).transpose()?;
        self.out = self.out.or(page.as_ref().map(|it| it.join("bindings")));

        let is_stopped = Arc::new(AtomicBool::new(false));
        for signal in STOP_SIGNALS.into_iter().chain(HANG_UP) {
            signal_hook::flag::register(signal, is_stopped.clone())?;
        }
        let start = || LocalCluster::start(&self.folder, name_of(&self.folder)?, &self.allow_http);
        let (_cluster, target) = output.during("starting three nodes", start)?;
        let url = site
            .zip(page)
            .map(|(site, page)| site.serve(page, &target.cluster.urls, &target.world));

        self.also.retain(|it| *it != target.world);
        // For each world, the position that its log has been shown through.
        let (mut sources, mut logged) = (Sources::of(&self.folder), BTreeMap::new());
        while !is_stopped.load(Ordering::Relaxed) {
            if sources.have_changed() {
                let module = self.build(&mut sources, output);
                match module.and_then(|it| self.publish(it, &target, url.as_deref(), output)) {
                    Ok(positions) => {
                        for (world, position) in positions {
                            logged.entry(world).or_insert(position.saturating_sub(1));
                        }
                    }
                    Err(error) => _ = output.fail(&error),
                }
            }
            for (world, after) in &mut logged {
                let world = Target::named(world.clone(), target.cluster.clone());
                *after = show_logs(&world, *after, !self.also.is_empty(), output).unwrap_or(*after);
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn profile(&self) -> Profile {
        match self.release {
            true => Profile::Release,
            false => Profile::Quick,
        }
    }

    fn build(&self, sources: &mut Sources, output: Output) -> Result<Vec<u8>> {
        refresh_sdk(&self.folder)?;
        let built = output.during("building the module", || {
            reprise_builder::build(&self.folder, self.profile())
        })?;
        sources.watch_also(built.inputs);
        Ok(built.wasm)
    }

    /// Returns the position of each world. If any plan is refused, nothing changes until the next save.
    fn publish(
        &self,
        module: Vec<u8>,
        target: &Target,
        url: Option<&str>,
        output: Output,
    ) -> Result<BTreeMap<String, u64>> {
        let release = Release {
            hash: None,
            module,
            ceiling_us: None,
            allow_unused: self.allow_unused.clone(),
            reuse: vec![reprise_types::upgrade::ALL_NAMES.into()],
            may_destroy: self.destroy,
        };
        let others = self
            .also
            .iter()
            .map(|it| Target::named(it.clone(), target.cluster.clone()));
        let mut plans = Vec::new();
        for world in [target.clone()].into_iter().chain(others) {
            let plan = Plan::ask(world.clone(), &release)?;
            plan.check_consent(self.destroy)?;
            plans.push((world, plan));
        }
        let mut positions = BTreeMap::new();
        for (world, plan) in &plans {
            let position = release.carry_out(plan, &output.spinner("publishing"))?;
            positions.insert(world.world.clone(), position);
            if !self.also.is_empty() {
                crate::outside::accept_all(world)?;
            }
        }
        let (plan, position) = (&plans[0].1, positions[&target.world]);
        if let Some(out) = &self.out {
            let (module, language) = (&release.module, self.language.in_namespace(USUAL_NAMESPACE));
            write_bindings(module, language, Audience::Players, self.use_package, out)?;
            if language == Language::TypeScript {
                write_predicted(&self.folder, module, self.profile(), out, output)?;
            }
        }

        let (world, nodes) = (&target.world, &target.cluster.urls);
        let json = json!({"world": world, "position": position, "page": url, "nodes": nodes});
        output.show(&json, || {
            let (steps, place) = (plan.describe(), url.unwrap_or(&nodes[0]));
            format!("published to {world} at position {position}\n{steps}\nready at {place}")
        })?;
        Ok(positions)
    }
}
