//! What an operator decides about a node.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_node::Config;
use reprise_tls::PeerTls;
use reprise_types::ClusterId;
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};

use crate::AddressLimits;

/// Everything that [`run`](crate::run) needs.
pub struct Settings {
    /// What the actors are told.
    pub config: Config,
    /// The node's own folder, which is made if it is missing.
    pub data: PathBuf,
    /// Where the mark is kept. Without one, every start is treated like a reboot.
    pub mark_folder: Option<PathBuf>,
    /// Where clients are accepted.
    pub listen: SocketAddr,
    /// Where peers are accepted.
    pub peer_listen: SocketAddr,
    /// What guards those two.
    pub defences: Defences,
}

/// What guards a node's ports.
pub struct Defences {
    /// If this is given, clients must speak TLS.
    pub public_tls: Option<Arc<ServerConfig>>,
    /// If this is given, peers must, and must show a certificate.
    pub peer_tls: Option<PeerTls>,
    /// When the first of their certificates expires, since 1970.
    pub expiry: Option<Duration>,
    /// What one address may take of the public port.
    pub addresses: AddressLimits,
}

/// What every node of a cluster shares, and nobody else may know.
#[derive(Serialize, Deserialize)]
pub struct Secrets {
    #[serde(with = "hex")]
    cluster: [u8; 8],
    /// Proves one node to another, and signs players' tokens.
    #[serde(with = "hex")]
    pub secret: [u8; 32],
    /// The admin token.
    pub token: String,
}

impl Secrets {
    /// Makes up a new cluster's secrets, and writes them to a new file that only its owner can read.
    pub fn create(path: &Path) -> Result<Self> {
        let secrets = Self {
            cluster: random()?,
            secret: random()?,
            token: hex::encode(random::<24>()?),
        };
        let write = || {
            let mut options = OpenOptions::new();
            let mut file = (options.write(true).create_new(true).mode(0o600)).open(path)?;
            writeln!(file, "{}", serde_json::to_string_pretty(&secrets)?)?;
            file.sync_all()
        };
        write().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(secrets)
    }

    /// Reads what [`create`](Self::create) wrote.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read the secrets in {}", path.display()))
    }

    /// The cluster that they belong to.
    pub fn cluster(&self) -> ClusterId {
        ClusterId(u64::from_be_bytes(self.cluster))
    }
}

pub(crate) fn random<const N: usize>() -> std::io::Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}
