//! `reprise cluster reader`: lists a reader, and makes secrets that are good only for its own worlds.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reprise_node::{Duty, Newcomer};
use reprise_server::{ReaderSecrets, Secrets};
use serde_json::json;

use crate::api::{Cluster, path_step};
use crate::node::list_reader;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "Run it again after each step of a rotation.

Examples:
  reprise cluster reader d.json --secrets secrets.json --name d --join http://10.0.0.1:7001 \\
    --url http://10.0.0.4:7001 --peer 10.0.0.4:7101")]
pub(crate) struct Reader {
    /// Where to write them. Give the reader this as its --secrets
    file: PathBuf,
    /// The file from `reprise cluster secrets`
    #[arg(long, value_name = "FILE")]
    secrets: PathBuf,
    /// The reader's name
    #[arg(long, value_parser = path_step)]
    name: String,
    /// The URL of a node of the cluster
    #[arg(long, value_name = "URL", value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// The URL that clients are given for the reader
    #[arg(long)]
    url: String,
    /// Where its peer port is
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// Give it a read copy of every world
    #[arg(long)]
    every_world: bool,
    /// The certificate that vouches for the nodes [default: those that the system trusts]
    #[arg(long, value_name = "FILE", env = "REPRISE_AUTHORITY")]
    authority: Option<PathBuf>,
}

impl Reader {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let secrets = Secrets::read(&self.secrets)?;
        let cluster = Cluster {
            urls: self.join,
            token: Some(secrets.token.clone()),
            authority: self.authority,
            connections: None,
        };
        let reader = Newcomer {
            name: self.name,
            url: self.url.trim_end_matches('/').to_owned(),
            peer: self.peer,
            duty: match self.every_world {
                true => Duty::ReadsEveryWorld,
                false => Duty::Reads,
            },
        };
        let member = list_reader(&cluster, &reader).context("cannot list the reader")?;
        let listed = json!(member);
        ReaderSecrets::new(&secrets, member).write(&self.file)?;
        output.show(&listed, || {
            format!(
                "start `{}` with --secrets {}",
                reader.name,
                self.file.display()
            )
        })
    }
}
