//! The flags of a command that may be for many worlds.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::api::{Cluster, Connections, Refusal, Request, Target, path_step};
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
        let (mut targets, mut names) = (Vec::new(), BTreeSet::new());
        for pattern in &self.worlds {
            let found = self.matching(pattern)?.into_iter();
            targets.extend(found.filter(|it| names.insert(it.world.clone())));
        }
        if targets.len() > 1 {
            let connections = Some(Connections::default());
            (targets.iter_mut()).for_each(|it| it.cluster.connections.clone_from(&connections));
        }
        Ok(targets)
    }

    /// A pattern means the very worlds that are listed, so it never creates one.
    fn matching(&self, pattern: &str) -> Result<Vec<Target>> {
        let named = |world| Target::named(world, self.cluster.clone());
        let Some((start, end)) = pattern.split_once('*') else {
            return Ok(vec![named(pattern.to_owned())]);
        };
        let answer = self.cluster.send(&Request::get("worlds"))?;
        let listed = list(&answer["worlds"]).iter().map(|it| Target {
            may_expire: it["match"].is_object(),
            ..named(plain(&it["name"])).pinned_by(it)
        });
        let matches = |name: &str| name.strip_prefix(start).is_some_and(|it| it.ends_with(end));
        let mut found = Vec::from_iter(listed.filter(|it| matches(&it.world)));
        ensure!(!found.is_empty(), "no world's name is like `{pattern}`");
        found.sort_by(|one, other| one.world.cmp(&other.world));
        Ok(found)
    }
}

impl Target {
    /// Passes over a failure that came of a match having expired since a pattern found it.
    pub(crate) fn unless_expired<T>(&self, result: Result<T>) -> Result<Option<T>> {
        let refusal = result
            .as_ref()
            .err()
            .and_then(|it| it.downcast_ref::<Refusal>());
        let has_expired = self.may_expire
            && refusal.is_some_and(|it| it.is_not_found() || it.is_transient())
            && self.listed().is_err_and(|it| it.is_not_found());
        if has_expired {
            eprintln!("note: the match {} has ended meanwhile", self.world);
            return Ok(None);
        }
        result.map(Some)
    }
}

/// A name, in which one `*` may stand for anything.
fn pattern(text: &str) -> Result<String, &'static str> {
    path_step(&text.replacen('*', "_", 1)).map(|_| text.to_owned())
}
