//! A cluster's own certificate authority, which is a folder of PEM files.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use time::{Duration, OffsetDateTime};
use x509_cert::der::Decode;

use crate::node::{Certified, PEER_NAME};
use crate::read_certificates;

const AUTHORITY: &str = "authority";
const AUTHORITY_LIFETIME: Duration = Duration::days(20 * 365);
/// Apple's systems accept nothing over 825 days.
const NODE_LIFETIME: Duration = Duration::days(2 * 365);
/// A certificate is valid from this long before it was made, for clocks that are behind.
const BACKDATING: Duration = Duration::days(1);

/// Holds `NAME.pem` and `NAME.key` for the authority and for each node.
#[derive(Clone, Debug)]
pub struct CertificateFolder(pub PathBuf);

impl CertificateFolder {
    /// The certificate that nodes and clients are to trust.
    pub fn authority(&self) -> PathBuf {
        self.certificate(AUTHORITY)
    }

    /// Where a node's certificate is, if it has one.
    pub fn certificate(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.pem"))
    }

    /// A node's certificate and key.
    pub fn read(&self, name: &str) -> Result<Certified> {
        Certified::read(&self.certificate(name), &self.key(name))
    }

    fn key(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.key"))
    }

    /// Fails if a node's files are there and were not made by [`Authority::certify`].
    pub fn check_renewable(&self, name: &str) -> Result<()> {
        let (certificate, key) = (self.certificate(name), self.key(name));
        let subject = read_certificates(&certificate).ok().and_then(|chain| {
            let parsed = x509_cert::Certificate::from_der(chain.first()?).ok()?;
            Some(parsed.tbs_certificate.subject.to_string())
        });
        if subject == Some(format!("CN={}", node_subject(name))) {
            return Ok(());
        }
        match [certificate, key].iter().find(|path| path.exists()) {
            Some(path) => bail!(
                "{} is not part of a certificate that Reprise made, so it is kept; move it, or choose \
                 another folder",
                path.display()
            ),
            None => Ok(()),
        }
    }

    fn write(&self, name: &str, certificate: &str, key: &KeyPair) -> Result<()> {
        write_file(&self.key(name), &key.serialize_pem(), 0o600)?;
        write_file(&self.certificate(name), certificate, 0o644)
    }
}

/// Signs nodes' certificates.
pub struct Authority {
    folder: CertificateFolder,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Reads the folder's authority, or makes one if it has none.
    pub fn open(folder: CertificateFolder) -> Result<Self> {
        let path = folder.key(AUTHORITY);
        let key = if folder.authority().exists() {
            let read = || anyhow::Ok(KeyPair::from_pem(&crate::read_pem(&path)?)?);
            read()
                .with_context(|| format!("cannot read the authority's key, {}", path.display()))?
        } else {
            let context = || format!("cannot make {}", folder.0.display());
            fs::create_dir_all(&folder.0).with_context(context)?;
            ensure!(
                !path.exists(),
                "{} has no certificate beside it; put {} back, or move the key away to make a new authority",
                path.display(),
                folder.authority().display()
            );
            let key = new_key()?;
            let certificate = describe_authority(&key).self_signed(&key)?;
            folder.write(AUTHORITY, &certificate.pem(), &key)?;
            key
        };
        let issuer = Issuer::new(describe_authority(&key), key);
        Ok(Self { folder, issuer })
    }

    /// Gives a node a new key and certificate. Clients reach it by these names or addresses.
    pub fn certify(&self, name: &str, hosts: &[String]) -> Result<()> {
        ensure!(name != AUTHORITY, "a node cannot be named `{AUTHORITY}`");
        self.folder.check_renewable(name)?;
        let names = CertificateParams::new([hosts, &[PEER_NAME.to_owned()]].concat())?;
        let mut about = describe(&node_subject(name), NODE_LIFETIME);
        about.subject_alt_names = names.subject_alt_names;
        about.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        about.extended_key_usages = vec![ServerAuth, ClientAuth];
        about.use_authority_key_identifier_extension = true;

        let key = new_key()?;
        let certificate = about.signed_by(&key, &self.issuer)?;
        self.folder.write(name, &certificate.pem(), &key)
    }
}

fn node_subject(name: &str) -> String {
    format!("Reprise node {name}")
}

/// A node signs once for each client, and this is the cheapest curve that every client knows.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// Its name follows from its key, so that no two clusters' authorities share one.
fn describe_authority(key: &KeyPair) -> CertificateParams {
    let tail = (key.public_key_raw().last_chunk().copied()).map_or(0, u64::from_be_bytes);
    let mut about = describe(&format!("Reprise cluster {tail:016x}"), AUTHORITY_LIFETIME);
    about.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    about.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    about
}

fn describe(name: &str, lifetime: Duration) -> CertificateParams {
    let (mut about, now) = (CertificateParams::default(), OffsetDateTime::now_utc());
    about.distinguished_name = DistinguishedName::new();
    about.distinguished_name.push(DnType::CommonName, name);
    (about.not_before, about.not_after) = (now - BACKDATING, now + lifetime);
    about
}

#[cfg_attr(not(unix), allow(unused_variables))]
fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, mode);
    let write = || {
        let mut file = options.open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
