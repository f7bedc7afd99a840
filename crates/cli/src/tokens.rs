//! `reprise token`: tokens for administrators and the studio's own services.

use anyhow::Result;
use serde_json::json;

use crate::api::{Cluster, Repeat, Request, path_step};
use crate::output::{Output, list, plain, table};
use crate::quota;

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  reprise token list
  reprise token revoke support")]
pub(crate) enum Tokens {
    /// Make a token, and print it. It cannot be shown again
    #[command(after_help = "Examples:
  reprise token issue support --worlds 'eu-*'
  reprise token issue shop --worlds ember,frost --write --quota-mb 2000")]
    Issue {
        /// What to call it
        #[arg(value_parser = path_step)]
        name: String,
        /// The worlds that it is for. A name that ends in `*` stands for all that begin as it does
        #[arg(long, value_name = "NAMES", value_delimiter = ',', required = true)]
        worlds: Vec<String>,
        /// Let it call reducers, publish and fail over. Without this it reads, private tables too
        #[arg(long)]
        write: bool,
        /// Let it call these reducers over HTTP, and neither read nor do anything else
        #[arg(
            long,
            value_name = "NAMES",
            value_delimiter = ',',
            conflicts_with = "write"
        )]
        reducers: Vec<String>,
        /// The largest budget that a module of its may have, in microseconds [default: 10000]
        #[arg(long, value_name = "MICROSECONDS", requires = "write")]
        ceiling_us: Option<u32>,
        /// The quota of each world that it gives a first module [default: the nodes']
        #[arg(long, value_name = "MB", requires = "write")]
        quota_mb: Option<u32>,
        /// It may create a world only while it is for fewer than this many [default: 100]
        #[arg(long, value_name = "COUNT", requires = "write")]
        max_worlds: Option<u32>,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Show what each token may do
    List(Cluster),
    /// End a token for good, and wait some seconds until no node can be serving it
    Revoke {
        /// Its name
        #[arg(value_parser = path_step)]
        name: String,
        #[command(flatten)]
        cluster: Cluster,
    },
}

impl Tokens {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let answer = match self {
            Self::Issue {
                name,
                worlds,
                write,
                reducers,
                ceiling_us,
                quota_mb,
                max_worlds,
                cluster,
            } => {
                let body = json!({
                    "worlds": worlds,
                    "write": write,
                    "reducers": reducers,
                    "ceiling_us": ceiling_us,
                    "quota_bytes": quota_mb.map(quota::in_bytes),
                    "max_worlds": max_worlds,
                });
                let body = body.to_string();
                let advice = format!(
                    "it is safe to run the command again. If the name is then taken, and was free \
                     before, no one has that token, so `reprise token revoke {name}` first"
                );
                let request = Request::post(format!("tokens/{name}"), body);
                let answer = cluster.send(&request.if_in_doubt(Repeat::After(advice)))?;
                return output.show(&answer, || plain(&answer["token"]));
            }
            Self::List(cluster) => cluster.send(&Request::get("tokens"))?,
            Self::Revoke { name, cluster } => {
                cluster.send(&Request::delete(format!("tokens/{name}")))?
            }
        };
        let columns = [
            "name",
            "worlds",
            "write",
            "reducers",
            "ceiling_us",
            "quota_bytes",
            "max_worlds",
            "identity",
        ];
        output.show(&answer, || table(&columns, list(&answer["tokens"])))
    }
}
