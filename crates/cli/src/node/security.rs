//! The flags of `reprise node` that say whom it lets in, and the refusal to face a network without.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use ipnet::IpNet;
use reprise_auth::{Issuer, Keys, SignIn};
use reprise_server::{
    AddressLimits, Defences, ExpectedClaims, Issuers, JwtIssuer, KeySource, MetricsTokens,
    WorldsClaim,
};
use reprise_tls::{CertificateFolder, Certified, Trust};
use reprise_types::NodeId;

const PRIVATE_NETWORKS: &str =
    "127.0.0.0/8,10.0.0.0/8,172.16.0.0/12,192.168.0.0/16,::1/128,fc00::/7";

#[derive(clap::Args)]
#[command(next_help_heading = "Security (see docs/operate/security.md)")]
pub(super) struct Security {
    /// Speak TLS to clients and peers, with the files from `reprise cluster certificates`
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// Show clients this certificate chain instead, such as one that browsers trust
    #[arg(long, value_name = "FILE", requires = "public_key")]
    public_certificate: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", requires = "public_certificate")]
    public_key: Option<PathBuf>,
    /// Accept players' JWTs whose `iss` is this. Repeat it to trust several
    #[arg(long, value_name = "URL", requires = "audience")]
    issuer: Vec<String>,
    /// Their `aud` must include this. Repeat it to accept any of several. `ISSUER=AUDIENCE` is for one issuer
    #[arg(long, requires = "issuer")]
    audience: Vec<String>,
    /// The claim in which they name their worlds, such as `custom:worlds`, or a JSON pointer such as
    /// `/app_metadata/worlds`. If this is given, a token without that claim is refused [default: worlds]
    #[arg(long, value_name = "NAME", requires = "issuer", value_parser = NonEmptyStringValueParser::new())]
    worlds_claim: Option<String>,
    /// The worlds of a token that lacks that claim. A name that ends in `*` stands for all that begin as it
    /// does. None of these opens a closed world [default: all, unless --worlds-claim is given or another claim seems to name worlds]
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "issuer")]
    default_worlds: Option<Vec<String>>,
    /// The issuer's keys, as a JWKS. With several issuers, write `ISSUER=FILE` [default: found by OpenID Connect discovery]
    #[arg(long, value_name = "FILE|URL", requires = "issuer")]
    issuer_keys: Vec<String>,
    /// The claims that a game's `connect` may read, by name or by JSON pointer. They are kept in that world's log
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "issuer", value_parser = NonEmptyStringValueParser::new())]
    claims: Vec<String>,
    /// How long a player who has shown a JWT may go on reconnecting without one [default: 43200]
    #[arg(long, value_name = "SECONDS", requires = "issuer")]
    pass_seconds: Option<u32>,
    /// Whether players with no token are let in [default: only if there is no --issuer]
    #[arg(long)]
    guests: Option<Guests>,
    /// A file with a secret that opens `/metrics` and nothing else, even while the node is cut off.
    /// It is read at the start, and may have several, one on each line
    #[arg(long, value_name = "FILE")]
    metrics_token_file: Option<PathBuf>,
    /// The connections that one address may have open
    #[arg(long, value_name = "COUNT", default_value_t = 256)]
    connections_per_address: usize,
    /// The new connections, new guests and failed sign-ins that one address may make in a second
    #[arg(long, value_name = "COUNT", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    arrivals_per_second: u32,
    /// Networks to which those two limits do not apply, such as a load balancer's
    #[arg(long, value_name = "CIDR", value_delimiter = ',', default_value = PRIVATE_NETWORKS)]
    trusted_networks: Vec<IpNet>,
    /// Proxies that append their client to X-Forwarded-For, so that those limits can apply to it
    #[arg(long, value_name = "CIDR", value_delimiter = ',')]
    trusted_proxies: Vec<IpNet>,
    /// Listen beyond this machine without TLS, or without a choice of who may sign in. Anyone on
    /// the network can then read tokens and data
    #[arg(long)]
    insecure: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Guests {
    Allow,
    Refuse,
}

impl Security {
    /// Fails if the node would be open to a network by oversight.
    pub(super) fn check(&self, url: &str, clients: SocketAddr, peers: SocketAddr) -> Result<()> {
        let has_public_tls = self.tls.is_some() || self.public_certificate.is_some();
        ensure!(
            !has_public_tls || url.starts_with("https://"),
            "this node speaks TLS, so its URL must begin with https://, unlike {url}"
        );

        let is_excused = |address: SocketAddr| address.ip().is_loopback() || self.insecure;
        let advice =
            "see docs/operate/security.md, or add --insecure if the network is wholly your own";
        ensure!(
            has_public_tls || is_excused(clients),
            "refusing to take clients on {clients} without --tls; {advice}"
        );
        ensure!(
            self.tls.is_some() || is_excused(peers),
            "refusing to take peers on {peers} without --tls; {advice}"
        );
        ensure!(
            !self.issuer.is_empty() || self.guests.is_some() || is_excused(clients),
            "refusing to take clients on {clients} without --issuer or --guests; {advice}"
        );
        Ok(())
    }

    /// Who vouches for the other nodes' public ports, unless it is an authority that the system trusts.
    pub(super) fn public_authority(&self) -> Option<PathBuf> {
        let folder = self.folder().filter(|_| self.public_certificate.is_none());
        folder.map(|folder| folder.authority())
    }

    pub(super) fn defences(&self, node: &str) -> Result<Defences> {
        let own = self.folder().map(|it| it.read(node)).transpose()?;
        let public = self
            .public_certificate
            .as_ref()
            .zip(self.public_key.as_ref());
        let public = public.map(|(certificate, key)| Certified::read(certificate, key));
        let public = public.transpose()?;

        let peers = own.as_ref().zip(self.folder());
        let peers = peers.map(|(own, folder)| own.for_peers(&folder.authority()));
        let metrics_tokens = self.metrics_token_file.as_deref().map(MetricsTokens::read);
        Ok(Defences {
            metrics_tokens: metrics_tokens.transpose()?.unwrap_or_default(),
            expiry: own.iter().chain(&public).map(|it| it.expiry).min(),
            peer_tls: peers.transpose()?,
            trust: Trust::new(self.public_authority().as_deref())?,
            public_tls: public.or(own).map(|it| it.for_clients()).transpose()?,
            public_trust: reprise_tls::Trust::new(self.public_authority().as_deref())?,
            addresses: AddressLimits {
                connections: self.connections_per_address,
                arrivals_per_s: self.arrivals_per_second,
                trusted: self.trusted_networks.clone(),
                proxies: self.trusted_proxies.clone(),
            },
        })
    }

    /// Splits `ISSUER=VALUE`, if a flag's value is for only one issuer.
    fn scope<'a>(&'a self, value: &'a str) -> (Option<&'a str>, &'a str) {
        let scoped = |issuer: &'a String| {
            Some((
                Some(&**issuer),
                value.strip_prefix(issuer)?.strip_prefix('=')?,
            ))
        };
        self.issuer.iter().find_map(scoped).unwrap_or((None, value))
    }

    fn values_for(&self, issuer: &str, values: &[String]) -> Vec<String> {
        let own = values
            .iter()
            .map(|it| self.scope(it))
            .filter(|(scope, _)| scope.is_none_or(|it| it == issuer));
        own.map(|(_, value)| value.to_owned()).collect()
    }

    fn start_issuer(&self, name: &str) -> Result<JwtIssuer> {
        let source = match &self.values_for(name, &self.issuer_keys)[..] {
            [] => KeySource::Discovered(name.to_owned()),
            [url] if url.contains("://") => KeySource::Url(url.clone()),
            [file] => KeySource::File(file.into()),
            _ => bail!("give --issuer-keys only once for {name}"),
        };
        let audiences = self.values_for(name, &self.audience);
        ensure!(!audiences.is_empty(), "give an --audience for {name}");
        let expected = ExpectedClaims {
            issuer: name.to_owned(),
            audiences,
            worlds: WorldsClaim {
                name: self.worlds_claim.clone(),
                fallback: self.default_worlds.clone(),
            },
            shown: self.claims.clone(),
        };
        JwtIssuer::start(expected, source)
    }

    pub(super) fn sign_in(&self, keys: Keys, reader: Option<NodeId>) -> Result<SignIn> {
        ensure!(
            self.issuer.len() == 1 || self.issuer_keys.iter().all(|it| self.scope(it).0.is_some()),
            "with several issuers, say whose keys these are: --issuer-keys ISSUER=FILE"
        );
        let issuers = self
            .issuer
            .iter()
            .map(|it| self.start_issuer(it))
            .collect::<Result<Vec<_>>>()?;
        let issuer = (!issuers.is_empty()).then(|| Arc::new(Issuers(issuers)) as Arc<dyn Issuer>);
        let lifetime = self.pass_seconds.map(|it| Duration::from_secs(it.into()));
        Ok(SignIn {
            reader,
            admits_guests: (self.guests).map_or(issuer.is_none(), |it| it == Guests::Allow),
            issuer,
            pass_lifetime: lifetime.unwrap_or(SignIn::default().pass_lifetime),
            keys,
        })
    }

    fn folder(&self) -> Option<CertificateFolder> {
        self.tls.clone().map(CertificateFolder)
    }
}
