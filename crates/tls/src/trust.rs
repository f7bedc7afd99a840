//! A client's side: where a node is, and who may vouch for it.

use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};

use crate::{provider, read_certificates};

/// The authorities whose word a client takes. By default, those that the system trusts.
#[derive(Clone, Debug, Default)]
pub struct Trust(Option<Arc<Roots>>);

#[derive(Debug)]
struct Roots {
    #[cfg(feature = "http")]
    http: ureq::tls::TlsConfig,
    sockets: Arc<ClientConfig>,
}

/// Read only once something needs them.
static SYSTEM: LazyLock<Roots> =
    LazyLock::new(|| Roots::new(rustls_native_certs::load_native_certs().certs));

impl Trust {
    /// Only the authorities in this PEM file, if one is given.
    pub fn new(authority: Option<&Path>) -> Result<Self> {
        let certificates = authority.map(read_certificates).transpose()?;
        Ok(Self(certificates.map(Roots::new).map(Arc::new)))
    }

    /// For `rustls`.
    pub fn for_sockets(&self) -> Arc<ClientConfig> {
        self.roots().sockets.clone()
    }

    /// For a request to this URL with `ureq`.
    #[cfg(feature = "http")]
    pub fn for_http(&self, url: &str) -> ureq::tls::TlsConfig {
        match url.starts_with("https://") {
            true => self.roots().http.clone(),
            false => ureq::tls::TlsConfig::default(),
        }
    }

    fn roots(&self) -> &Roots {
        self.0.as_deref().unwrap_or_else(|| &SYSTEM)
    }
}

impl Roots {
    fn new(certificates: Vec<CertificateDer<'static>>) -> Self {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(certificates.iter().cloned());
        let sockets = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .expect("the provider speaks the usual versions")
            .with_root_certificates(store)
            .with_no_client_auth();
        Self {
            #[cfg(feature = "http")]
            http: for_http(&certificates),
            sockets: Arc::new(sockets),
        }
    }
}

#[cfg(feature = "http")]
fn for_http(certificates: &[CertificateDer<'_>]) -> ureq::tls::TlsConfig {
    use ureq::tls::{Certificate, RootCerts, TlsConfig};

    let roots = (certificates.iter()).map(|it| Certificate::from_der(it).to_owned());
    TlsConfig::builder()
        .root_certs(RootCerts::Specific(Arc::new(roots.collect())))
        .unversioned_rustls_crypto_provider(provider())
        .build()
}

/// Whether a connection failed because no one that is trusted vouches for the node.
pub fn is_distrust(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}

/// A node's URL, taken apart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// What to connect to.
    pub host_and_port: String,
    /// What a proxy has the API under, such as `/db`. It is empty for a node's own URL.
    pub path: String,
    /// The name that its certificate must bear, or `None` if it does not speak TLS.
    pub tls_name: Option<ServerName<'static>>,
}

impl Address {
    /// Takes `http`, `https`, `ws` and `wss`.
    pub fn parse(url: &str) -> Option<Self> {
        let (scheme, place) = url.trim_end_matches('/').split_once("://")?;
        let (place, path) = place.split_at(place.find('/').unwrap_or(place.len()));
        if path.contains(['?', '#', ' ']) || path == "/v1" {
            return None;
        }
        let (is_secure, usual_port) = match scheme {
            "http" | "ws" => (false, 80),
            "https" | "wss" => (true, 443),
            _ => return None,
        };
        let (host, port): (_, u16) = match place.rsplit_once(':') {
            Some((host, port)) if !place.ends_with(']') => (host, port.parse().ok()?),
            _ => (place, usual_port),
        };
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).ok()?;
        Some(Self {
            host_and_port: format!("{host}:{port}"),
            path: path.to_owned(),
            tls_name: is_secure.then(|| name.to_owned()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_gives_a_place_to_connect_to_and_a_name_to_expect() {
        let parse = |url| {
            let address = Address::parse(url)?;
            let name = address.tls_name.map(|name| name.to_str().into_owned());
            Some(format!(
                "{} {}",
                address.host_and_port,
                name.unwrap_or_default()
            ))
        };
        assert_eq!(parse("http://127.0.0.1:7001/").unwrap(), "127.0.0.1:7001 ");
        assert_eq!(parse("https://a.test").unwrap(), "a.test:443 a.test");
        assert_eq!(parse("wss://[::1]:7").unwrap(), "[::1]:7 ::1");
        assert_eq!(parse("https://[::1]").unwrap(), "[::1]:443 ::1");
        assert_eq!(Address::parse("http://a.test:8/b/c/").unwrap().path, "/b/c");
        for bad in ["a.test:7001", "ftp://a.test", "http://a.test/v1", "http://"] {
            assert_eq!(parse(bad), None);
        }
    }
}
