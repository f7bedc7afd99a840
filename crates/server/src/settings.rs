//! What an operator decides about a node.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::mem;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reprise_auth::OtherSecrets;
use reprise_node::Config;
use reprise_os::fs::OpenOptionsExt;
use reprise_tls::PeerTls;
use reprise_types::ClusterId;
use rustls::ServerConfig;
use serde::{Deserialize, Serialize};

use crate::{AddressLimits, FoundingNotes};

/// Everything that [`run`](crate::run) needs.
pub struct Settings {
    /// What the actors are told.
    pub config: Config,
    /// How many of the gateways take players while the node is not batching.
    pub prompt_gateways: u8,
    /// Whether the heap is [fast](reprise_heap::set_fast) even while no copy is heavy.
    ///
    /// That saves 3 to 10% of the processor time of a fleet. It is off by default, since it took up to 1.9 times
    /// the memory, and what sleeping worlds free is kept for minutes. Turn it on where the cores are full and over half of
    /// the memory is free. See `journal/decisions/idle-cores.md`.
    pub always_uses_huge_pages: bool,
    /// The node's own folder, which is made if it is missing.
    pub data: PathBuf,
    /// Where the mark is kept. Without one, every start is treated like a reboot.
    pub mark_folder: Option<PathBuf>,
    /// What voids the mark, and ends the process, if the machine is restored with its memory.
    pub restore_signs: crate::RestoreSigns,
    /// What keeps it from founding the cluster a second time.
    pub founding: FoundingNotes,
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
    /// Who vouches for the other nodes' public ports.
    pub public_trust: reprise_tls::Trust,
    /// If this is given, peers must, and must show a certificate.
    pub peer_tls: Option<PeerTls>,
    /// Who vouches for the other nodes' public ports.
    pub trust: reprise_tls::Trust,
    /// When the first of their certificates expires, since 1970.
    pub expiry: Option<Duration>,
    /// What one address may take of the public port.
    pub addresses: AddressLimits,
    /// What a scraper may show for the metrics, in place of a token that the directory must vouch for.
    pub metrics_tokens: crate::MetricsTokens,
}

/// What every node of a cluster but a confined reader shares, and nobody else may know.
#[derive(Serialize, Deserialize)]
pub struct Secrets {
    #[serde(with = "hex")]
    cluster: [u8; 8],
    /// Proves one node to another, and signs players' tokens.
    #[serde(with = "hex")]
    pub secret: [u8; 32],
    /// The admin token.
    pub token: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    also_accepted: Option<Other>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_sealing_keys: Vec<SealingKey>,
}

/// All that is kept of a secret that has been replaced.
#[derive(Serialize, Deserialize)]
struct SealingKey(#[serde(with = "hex")] [u8; 32]);

/// The secret and the admin token that are accepted as well, during a rotation.
#[derive(Serialize, Deserialize)]
struct Other {
    #[serde(with = "hex")]
    secret: [u8; 32],
    token: String,
    is_newer: bool,
}

/// A step in replacing the secret and the admin token. Nodes that are one step apart can talk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rotation {
    /// Makes up new ones, which are accepted but not yet used.
    Add,
    /// Uses the new ones, and still accepts the old.
    Switch,
    /// Forgets the old ones, but for the key that opens the worlds' secrets that they sealed.
    Finish,
}

impl Secrets {
    /// Makes up a new cluster's secrets, and writes them to a new file that only its owner can read.
    pub fn create(path: &Path) -> Result<Self> {
        let secrets = Self {
            cluster: random()?,
            secret: random()?,
            token: admin_token()?,
            also_accepted: None,
            former_sealing_keys: Vec::new(),
        };
        write_new(path, &secrets).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(secrets)
    }

    /// Takes the file through a step, which must be the next.
    pub fn rotate(path: &Path, step: Rotation) -> Result<Self> {
        let mut secrets = Self::read(path)?;
        match (step, &mut secrets.also_accepted) {
            (Rotation::Add, other @ None) => {
                let (secret, token, is_newer) = (random()?, admin_token()?, true);
                *other = Some(Other {
                    secret,
                    token,
                    is_newer,
                });
            }
            (Rotation::Switch, Some(other)) if other.is_newer => {
                mem::swap(&mut secrets.secret, &mut other.secret);
                mem::swap(&mut secrets.token, &mut other.token);
                other.is_newer = false;
            }
            (Rotation::Finish, Some(other)) if !other.is_newer => {
                let key = SealingKey(reprise_auth::sealing_key(&other.secret));
                secrets.former_sealing_keys.push(key);
                secrets.also_accepted = None;
            }
            (_, None) => bail!("the next step is `add`"),
            (_, Some(Other { is_newer: true, .. })) => bail!("the next step is `switch`"),
            (_, Some(_)) => bail!("the next step is `finish`"),
        }

        replace_privately(path, &secrets)?;
        Ok(secrets)
    }

    /// What else a node accepts, during a rotation.
    pub fn also_accepted(&self) -> Option<OtherSecrets> {
        self.also_accepted.as_ref().map(|other| OtherSecrets {
            secret: other.secret,
            is_newer: other.is_newer,
            admin_token: other.token.clone(),
        })
    }

    pub(crate) fn former_sealing_keys(&self) -> Vec<[u8; 32]> {
        self.former_sealing_keys.iter().map(|it| it.0).collect()
    }

    /// Reads what [`create`](Self::create) wrote.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_value(read_json(path)?)?);
        read().with_context(|| format!("cannot read the secrets in {}", path.display()))
    }

    /// The cluster that they belong to.
    pub fn cluster(&self) -> ClusterId {
        ClusterId(u64::from_be_bytes(self.cluster))
    }
}

/// An editor may have put a byte order mark before it.
pub(crate) fn read_json(path: &Path) -> Result<serde_json::Value> {
    Ok(fs::read_to_string(path)?
        .trim_start_matches('\u{feff}')
        .parse()?)
}

pub(crate) fn replace_privately(path: &Path, secrets: &impl Serialize) -> Result<()> {
    let draft = path.with_extension(hex::encode(random::<4>()?));
    let replaced = write_new(&draft, secrets).and_then(|()| fs::rename(&draft, path));
    replaced.with_context(|| format!("cannot replace {}", path.display()))
}

fn write_new(path: &Path, secrets: &impl Serialize) -> io::Result<()> {
    let mut options = OpenOptions::new();
    let mut file = (options.write(true).create_new(true).mode(0o600)).open(path)?;
    writeln!(file, "{}", serde_json::to_string_pretty(secrets)?)?;
    file.sync_all()
}

fn admin_token() -> io::Result<String> {
    Ok(hex::encode(random::<24>()?))
}

pub(crate) fn random<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}
