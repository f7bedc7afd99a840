//! Who pays for a request, and whose share it counts against.

use std::net::IpAddr;

use reprise_types::Identity;

/// Someone who has signed in: their identity, and for a guest where they came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Principal {
    identity: Identity,
    address: Option<IpAddr>,
}

/// How far a principal is trusted, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// The holder of the cluster's own token, whom no share bounds.
    Owner,
    /// The holder of an admin token that the owner has issued.
    Token,
    /// A player whom the studio vouches for.
    Account,
    /// A player whom no one vouches for.
    Guest,
}

/// Names the principals who have one share between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ShareId {
    /// Anyone but a guest, and a guest behind a trusted proxy.
    Identity(Identity),
    /// Guests' identities are free, so the guests of an address count as one.
    Address(IpAddr),
}

impl Principal {
    /// There is no `address` if it is a trusted proxy's, which speaks for many. Only a guest's is kept.
    pub fn new(identity: Identity, address: Option<IpAddr>) -> Self {
        let address = address.filter(|_| identity.is_guest());
        Self { identity, address }
    }

    /// Who they are to a world.
    pub fn identity(self) -> Identity {
        self.identity
    }

    /// The address whose other guests they are counted with, if any.
    pub fn address(self) -> Option<IpAddr> {
        self.address
    }

    /// How far they are trusted.
    pub fn class(self) -> Class {
        match self.identity {
            Identity::OWNER => Class::Owner,
            identity if identity.is_owner() => Class::Token,
            identity if identity.is_guest() => Class::Guest,
            _ => Class::Account,
        }
    }

    /// Whether they are the cluster's owner, or hold an issued token.
    pub fn is_administrator(self) -> bool {
        matches!(self.class(), Class::Owner | Class::Token)
    }

    /// The share that what they hold counts against.
    pub fn share(self) -> ShareId {
        self.address
            .map_or(ShareId::Identity(self.identity), ShareId::Address)
    }
}

/// One who is counted alone, wherever they came from.
impl From<Identity> for Principal {
    fn from(identity: Identity) -> Self {
        Self::new(identity, None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_guests_share_by_address_and_not_behind_a_proxy() {
        let address = IpAddr::from([192, 0, 2, 1]);
        for (identity, class) in [
            (Identity::OWNER, Class::Owner),
            (Identity::administrator(1), Class::Token),
            (Identity::account(1), Class::Account),
        ] {
            let principal = Principal::new(identity, Some(address));
            assert_eq!(principal.class(), class);
            assert_eq!(principal.share(), ShareId::Identity(identity));
        }

        let guest = Identity::guest(1);
        let direct = Principal::new(guest, Some(address));
        assert_eq!(direct.class(), Class::Guest);
        assert_eq!(direct.share(), ShareId::Address(address));
        assert_eq!(Principal::from(guest).share(), ShareId::Identity(guest));
    }
}
