//! A node's side: what it shows its clients, and what it shows and demands of its peers.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection,
};
use x509_cert::der::Decode;

use crate::{provider, read_certificates, read_pem};

/// Every node's certificate bears this name, and a node asks for it whatever address it dialled:
/// that may be a proxy's. Which node has answered is settled inside the connection.
pub(crate) const PEER_NAME: &str = "node.reprise.invalid";

/// A certificate, and its key.
pub struct Certified {
    resolver: Arc<SingleCertAndKey>,
    /// When it ceases to be valid, since 1970.
    pub expiry: Duration,
}

/// Mutual TLS with the other nodes.
#[derive(Clone)]
pub struct PeerTls {
    dialling: Arc<ClientConfig>,
    answering: Arc<ServerConfig>,
}

impl Certified {
    /// Both are in PEM form. The certificate may be followed by those that vouch for it.
    pub fn read(certificate: &Path, key: &Path) -> Result<Self> {
        let chain = read_certificates(certificate)?;
        let (certificate_file, key_file) = (certificate.display(), key.display());
        let parsed = x509_cert::Certificate::from_der(&chain[0])
            .map_err(|error| anyhow!("cannot understand {certificate_file}: {error}"))?;
        let read_key = || anyhow::Ok(PrivateKeyDer::from_pem_slice(read_pem(key)?.as_bytes())?);
        let key = read_key().with_context(|| format!("cannot read the key in {key_file}"))?;
        let certified = CertifiedKey::from_der(chain, key, &provider())
            .with_context(|| format!("{key_file} is not the key of {certificate_file}"))?;
        Ok(Self {
            resolver: Arc::new(certified.into()),
            expiry: parsed.tbs_certificate.validity.not_after.to_unix_duration(),
        })
    }

    /// For the public port. It speaks TLS 1.2 as well, which is all that Unity's Mono does.
    pub fn for_clients(&self) -> Result<Arc<ServerConfig>> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(self.resolver.clone());
        // A client sees no byte of a record until it has them all, and takes the wait for silence.
        config.max_fragment_size = Some(4 << 10);
        Ok(without_resumption(config))
    }

    /// For the peer port, where only the authority in this file is trusted.
    pub fn for_peers(&self, authority: &Path) -> Result<PeerTls> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(read_certificates(authority)?);
        let roots = Arc::new(roots);

        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let answering = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_cert_resolver(self.resolver.clone());
        let mut dialling = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_cert_resolver(self.resolver.clone());
        dialling.resumption = Resumption::disabled();
        Ok(PeerTls {
            dialling: Arc::new(dialling),
            answering: without_resumption(answering),
        })
    }
}

impl PeerTls {
    /// One end of a new link.
    pub fn connection(&self, has_dialled: bool) -> Result<Connection, rustls::Error> {
        let name = ServerName::try_from(PEER_NAME).expect("the name is valid");
        Ok(match has_dialled {
            true => ClientConnection::new(self.dialling.clone(), name)?.into(),
            false => ServerConnection::new(self.answering.clone())?.into(),
        })
    }
}

/// A client that reconnects goes to another node, where a ticket from this one is of no use.
fn without_resumption(mut config: ServerConfig) -> Arc<ServerConfig> {
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}
