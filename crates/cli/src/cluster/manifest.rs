//! `cluster.json`, which says how to reach a local cluster's nodes and how to start each again.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reprise_os::fs::OpenOptionsExt;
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

impl Manifest {
    pub(super) fn read(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(NAME);
        let read = || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?)?)),
        };
        read().with_context(|| format!("cannot read {}", path.display()))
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
