//! `reprise world template` and `reprise world match`: short-lived worlds that begin as copies of another.

use anyhow::Result;

use crate::api::{Cluster, Request, Target, path_step};
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Template {
    #[arg(value_parser = path_step)]
    name: String,
    /// Delete a match once it has been empty for this long. With 0 it is kept [default: 60]
    #[arg(long, value_name = "SECONDS")]
    expire_after: Option<u32>,
    /// How many matches it may have at once [default: 1000]
    #[arg(long, value_name = "N")]
    max_matches: Option<u32>,
    /// Let each player who has signed in make matches, and have this many at once [default: only administrators]
    #[arg(long, value_name = "N")]
    per_player: Option<u32>,
    /// Let guests do so too. One person can be many guests, and so use up --max-matches
    #[arg(long, requires = "per_player")]
    guests: bool,
    /// Make no more matches from it
    #[arg(long, conflicts_with_all = ["expire_after", "max_matches", "per_player"])]
    off: bool,
    #[command(flatten)]
    cluster: Cluster,
}

impl Template {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let numbers = [
            ("expire_after_s", self.expire_after),
            ("max_matches", self.max_matches),
            ("per_player", self.per_player),
        ];
        let mut path = format!("template?guests={}", self.guests);
        path.extend(
            numbers
                .iter()
                .filter_map(|&(name, value)| Some(format!("&{name}={}", value?))),
        );
        let (request, outcome) = match self.off {
            true => (Request::delete("template"), "is not a template"),
            false => (Request::put(path, ""), "is a template"),
        };
        let world = Target::named(self.name.clone(), self.cluster)
            .listed()?
            .send(request)?;
        output.show(&world, || format!("{} {outcome}", self.name))
    }
}

#[derive(clap::Args)]
pub(crate) struct Match {
    /// The world whose module and rows it begins with
    #[arg(value_parser = path_step)]
    template: String,
    /// What tells it from the template's other matches. It is named TEMPLATE--KEY
    #[arg(value_parser = path_step)]
    key: String,
    #[command(flatten)]
    cluster: Cluster,
}

impl Match {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let path = format!("worlds/{}/matches/{}", self.template, self.key);
        let made = self.cluster.send(&Request::put(path, ""))?;
        output.show(&made, || {
            made["name"].as_str().unwrap_or_default().to_owned()
        })
    }
}
