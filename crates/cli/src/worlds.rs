//! The flags of a command that may be for many worlds.

use anyhow::{Result, ensure};

use crate::api::{Cluster, Request, Target, path_step};
use crate::output::{list, plain};

#[derive(clap::Args)]
pub(crate) struct Worlds {
    /// The world's name, or several, or a pattern such as 'eu-*'. They are taken in order
    #[arg(long = "world", short, value_name = "WORLD", env = "REPRISE_WORLD")]
    #[arg(value_delimiter = ',', required = true, value_parser = pattern)]
    worlds: Vec<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Worlds {
    /// In the order given, so that the first can be a canary.
    pub(crate) fn targets(&self) -> Result<Vec<Target>> {
        let mut names: Vec<String> = Vec::new();
        for pattern in &self.worlds {
            let mut found = self.matching(pattern)?;
            found.retain(|name| !names.contains(name));
            names.extend(found);
        }
        let target = |world| Target::named(world, self.cluster.clone());
        Ok(names.into_iter().map(target).collect())
    }

    fn matching(&self, pattern: &str) -> Result<Vec<String>> {
        let Some((start, end)) = pattern.split_once('*') else {
            return Ok(vec![pattern.to_owned()]);
        };
        let answer = self.cluster.send(&Request::get("worlds"))?;
        let names = list(&answer["worlds"]).iter().map(|it| plain(&it["name"]));
        let matches = |name: &String| name.strip_prefix(start).is_some_and(|it| it.ends_with(end));
        let mut found: Vec<_> = names.filter(matches).collect();
        ensure!(!found.is_empty(), "no world's name is like `{pattern}`");
        found.sort();
        Ok(found)
    }
}

/// A name, in which one `*` may stand for anything.
fn pattern(text: &str) -> Result<String, &'static str> {
    path_step(&text.replacen('*', "_", 1)).map(|_| text.to_owned())
}
