//! Which addresses an allowed host's name may stand for. Whoever controls a name could otherwise
//! point it into the node's own network.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

/// Link-local networks, the clouds' metadata services, and what is no single host.
const FORBIDDEN: [&str; 9] = [
    "0.0.0.0/8",
    "169.254.0.0/16",
    "100.100.100.200/32",
    "168.63.129.16/32",
    "224.0.0.0/3",
    "::/128",
    "fe80::/10",
    "fd00:ec2::/32",
    "ff00::/8",
];
/// Loopback, private networks, and IPv6 prefixes that stand for IPv4 addresses.
const PRIVATE: [&str; 11] = [
    "10.0.0.0/8",
    "100.64.0.0/10",
    "127.0.0.0/8",
    "172.16.0.0/12",
    "192.0.0.0/24",
    "192.168.0.0/16",
    "198.18.0.0/15",
    "::/96",
    "64:ff9b::/32",
    "2002::/16",
    "fc00::/6",
];

/// The client connects to the very addresses that this has checked.
pub(super) struct Resolver {
    pub(super) allows_private: bool,
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let allows_private = self.allows_private;
        Box::pin(async move {
            let found = tokio::net::lookup_host((name.as_str(), 0)).await?;
            Ok(Box::new(permitted(found, allows_private)?.into_iter()) as Addrs)
        })
    }
}

fn permitted(
    found: impl Iterator<Item = SocketAddr>,
    allows_private: bool,
) -> Result<Vec<SocketAddr>, &'static str> {
    let is_in = |networks: &[&str], address: IpAddr| {
        let mut networks = networks
            .iter()
            .map(|it| it.parse::<IpNet>().expect("the lists are well formed"));
        networks.any(|it| it.contains(&address.to_canonical()))
    };
    let kept =
        Vec::from_iter(found.filter(|it| {
            !is_in(&FORBIDDEN, it.ip()) && (allows_private || !is_in(&PRIVATE, it.ip()))
        }));
    match kept.is_empty() {
        true => Err(
            "the host has only link-local addresses, or private ones and is not allowed by its full name",
        ),
        false => Ok(kept),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a pattern and a full name may lead to it. Nothing is dialled.
    fn verdicts(address: &str) -> [bool; 2] {
        let address = SocketAddr::new(address.parse().unwrap(), 0);
        [false, true].map(|it| permitted([address].into_iter(), it).is_ok())
    }

    #[test]
    fn a_private_address_needs_a_full_name_and_a_link_local_one_is_never_reached() {
        for public in ["203.0.113.7", "2001:db8::7"] {
            assert_eq!(verdicts(public), [true, true], "{public}");
        }
        for private in [
            "127.0.0.1",
            "10.1.2.3",
            "::1",
            "::ffff:192.168.0.1",
            "fd12::1",
        ] {
            assert_eq!(verdicts(private), [false, true], "{private}");
        }
        for forbidden in [
            "169.254.1.1",
            "::ffff:169.254.1.1",
            "fe80::1",
            "0.0.0.0",
            "255.255.255.255",
        ] {
            assert_eq!(verdicts(forbidden), [false, false], "{forbidden}");
        }
    }
}
