//! TLS, as Reprise sets it up: whom a client trusts, what a node presents on each of its ports, and
//! making a cluster's certificates. `docs/operate/security.md` says how to use them.

#[cfg(feature = "node")]
mod authority;
#[cfg(feature = "http")]
mod dialling;
#[cfg(feature = "node")]
mod node;
mod trust;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

#[cfg(feature = "node")]
pub use authority::{Authority, CertificateFolder};
#[cfg(feature = "node")]
pub use node::{Certified, PeerTls};
pub use trust::{Address, Trust, is_distrust};

/// Named everywhere, so that it does not matter what else a game links in.
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// An editor may have put a byte order mark before it, or before each of the files that it was joined from.
fn read_pem(path: &Path) -> std::io::Result<String> {
    Ok(String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', ""))
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = || {
        let certificates: Vec<_> =
            CertificateDer::pem_slice_iter(read_pem(path)?.as_bytes()).collect::<Result<_, _>>()?;
        ensure!(!certificates.is_empty(), "it holds none in PEM form");
        Ok(certificates)
    };
    read().with_context(|| format!("cannot read the certificates in {}", path.display()))
}
