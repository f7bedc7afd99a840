//! `cluster.json`, which says how to reach a local cluster's nodes and how to start each again.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reprise_os::fs::OpenOptionsExt;
use reprise_server::holder;
use serde::{Deserialize, Serialize};

const NAME: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) token: String,
    /// The certificate that vouches for the nodes, if they speak TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) authority: Option<PathBuf>,
    pub(super) nodes: Vec<Node>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Node {
    pub(super) name: String,
    pub(super) url: String,
    /// The address of its peer port.
    pub(super) peer: String,
    pub(super) pid: u32,
    pub(super) data: PathBuf,
    /// Where `cluster up` sends what it prints.
    pub(super) log: PathBuf,
    /// Removing this while the node is down has the effect of a reboot.
    pub(super) mark: Option<PathBuf>,
    pub(super) command: Vec<String>,
}

impl Node {
    /// Whether something other than the node of this data folder listens on its port.
    pub(super) fn is_supplanted(&self) -> bool {
        let address = self.url.split_once("://").map_or(&*self.url, |it| it.1);
        TcpStream::connect(address).is_ok() && matches!(holder(&self.data), Ok(None))
    }

    pub(super) fn place_in(&mut self, folder: &Path) {
        self.data = folder.join(&self.name);
        self.log = self.data.with_extension("log");
    }
}

impl Manifest {
    /// The folder may be a copy, whose file still has the paths of the original's nodes.
    pub(super) fn read(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(NAME);
        let read = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        };
        let mut manifest: Option<Self> =
            read().with_context(|| format!("cannot read {}", path.display()))?;
        for node in manifest.iter_mut().flat_map(|it| &mut it.nodes) {
            node.place_in(folder);
        }
        Ok(manifest)
    }

    pub(super) fn write(&self, folder: &Path) -> Result<()> {
        let (draft, path) = (folder.join(format!("{NAME}.new")), folder.join(NAME));
        let write = || {
            let mut options = OpenOptions::new();
            options.write(true).create(true).truncate(true).mode(0o600);
            let text = serde_json::to_string_pretty(self)?;
            writeln!(options.open(&draft)?, "{text}")?;
            fs::rename(&draft, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
