//! `reprise cluster certificates`, and the same for a cluster on this machine.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Result;
use reprise_tls::{Authority, CertificateFolder};
use serde_json::json;

use crate::api::path_step;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise cluster certificates tls a=10.0.0.1,a.example.com b=10.0.0.2 c=10.0.0.3")]
pub(crate) struct Certificates {
    /// Where to write them. If it has an authority already, that signs them
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Each node to add or renew, with the hosts that its URL may name
    #[arg(value_name = "NAME=HOST,HOST", required = true)]
    nodes: Vec<Subject>,
}

#[derive(Clone)]
struct Subject {
    name: String,
    hosts: Vec<String>,
}

impl FromStr for Subject {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('=').filter(|(_, hosts)| !hosts.is_empty());
        let (name, hosts) = parts.ok_or("write a node as in `a=10.0.0.1,a.example.com`")?;
        Ok(Self {
            name: path_step(name)?,
            hosts: hosts.split(',').map(str::to_owned).collect(),
        })
    }
}

impl Certificates {
    pub(super) fn run(self, output: Output) -> Result<()> {
        let folder = CertificateFolder(self.folder.clone());
        (self.nodes.iter()).try_for_each(|node| folder.check_renewable(&node.name))?;
        let authority = Authority::open(folder.clone())?;
        for node in &self.nodes {
            authority.certify(&node.name, &node.hosts)?;
        }
        output.show(&json!({"authority": folder.authority()}), || {
            format!(
                "# Give each node authority.pem, NAME.pem and NAME.key from {}, and start it with \
                 --tls.\n# Keep authority.key away from them.\nexport REPRISE_AUTHORITY={}",
                self.folder.display(),
                folder.authority().display()
            )
        })
    }
}

/// Renews the certificate of a node on this machine, and returns the folder that it is in.
pub(super) fn for_local_node(cluster: &Path, name: &str) -> Result<CertificateFolder> {
    let folder = CertificateFolder(cluster.join("tls"));
    let hosts = ["127.0.0.1", "localhost"].map(str::to_owned);
    Authority::open(folder.clone())?.certify(name, &hosts)?;
    Ok(folder)
}
