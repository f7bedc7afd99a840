//! The cluster's own tokens: a claim and [its seal](super::keys), which any node can check by itself.
//!
//! | Whose | Looks like |
//! |---|---|
//! | A guest's or an administrator's | `IDENTITY.SEAL` |
//! | The pass of a player whom the studio vouched for | `IDENTITY:0EXPIRY:WORLD,WORLD,@ACCOUNT.SEAL` |
//!
//! The studio's own token is traded for a pass at once. It may expire within minutes, and a player
//! must be able to move to another node hours later, along with thousands of others.
//!
//! A guest who has made an account signs in with `JWT~GUEST`, which proves that they hold both tokens.
//!
//! While the secret is being rotated, a player whose token has the other secret's hash is given the
//! same claim with the present one's.

use reprise_types::{Error, ErrorCode, Identity, Timestamp};

use super::account::ACCOUNT_MARK;
use super::keys::{Seal, lacks_signature};
use super::{Account, Bearer};
use crate::Authenticator;

/// Comes first among a pass's worlds if they are the nodes' default. An older node takes it for a name which no world has.
const DEFAULT_MARK: &str = "?";

impl Authenticator {
    /// Whether a client who signs in with this may be owed a token that this node cannot make.
    pub fn must_sign_in_elsewhere(&self, token: Option<&str>) -> bool {
        let is_lasting = |it| {
            self.is_owners(it)
                || self.holder_of_reader_token(it).is_some()
                || matches!(self.unseal(it), Some((_, Seal::Present)))
        };
        self.is_confined() && !token.is_some_and(is_lasting)
    }

    /// Whether a token is an administrator's, if it is genuine. This is only for choosing where a request goes.
    pub fn claims_to_administer(&self, token: &str) -> bool {
        let claimed = token.split('.').next().and_then(Identity::parse);
        self.is_owners(token) || claimed.is_some_and(|it| it.is_owner())
    }

    /// Who holds this token.
    pub fn identify(&self, token: &str, now: Timestamp) -> Result<Bearer, Error> {
        self.identify_with_pass_until(token, now, now + self.sign_in.pass_lifetime)
    }

    /// The same, for one request. A JWT's pass then has no end, so it must never leave the node.
    pub fn identify_for_request(&self, token: &str, now: Timestamp) -> Result<Bearer, Error> {
        self.identify_with_pass_until(token, now, Timestamp(i64::MAX))
    }

    fn identify_with_pass_until(
        &self,
        token: &str,
        now: Timestamp,
        until: Timestamp,
    ) -> Result<Bearer, Error> {
        if self.is_owners(token) {
            return Ok(Bearer::new(Identity::OWNER));
        }
        if let Some(holder) = self.holder_of_reader_token(token) {
            return Ok(Bearer::new(holder));
        }
        let (jwt, guest) = token
            .split_once('~')
            .map_or((token, None), |(jwt, guest)| (jwt, Some(guest)));
        let is_jwt = jwt.bytes().filter(|byte| *byte == b'.').count() == 2;
        if let Some(issuer) = self.sign_in.issuer.as_ref().filter(|_| is_jwt) {
            let guest = guest.map(|it| self.guest_of(it)).transpose()?;
            return match issuer.verify(jwt, now) {
                Err(error) if self.is_confined() && error.code == ErrorCode::Unavailable => {
                    Err(lacks_secret())
                }
                account => Ok(self.issue_pass(account?, guest, until)),
            };
        }

        if self.is_confined() && lacks_signature(token) {
            return Err(lacks_secret());
        }
        let foreign = || refuse("this cluster did not issue that token");
        let (claim, seal) = self.unseal(token).ok_or_else(foreign)?;
        let (mut bearer, expiry) = read_claim(claim).ok_or_else(foreign)?;
        if expiry <= now {
            return Err(refuse("this pass has expired; sign in again"));
        }
        if bearer.identity.is_guest() {
            self.check_guests()?;
        }
        // Whoever has stolen the old secret must not trade it for lasting power.
        if seal == Seal::Dated && !bearer.identity.is_owner() {
            bearer.new_token = self.sign(claim);
        }
        Ok(bearer)
    }

    /// Makes a guest from a random number.
    pub fn admit_guest(&self, random: u128) -> Result<Bearer, Error> {
        self.check_guests()?;
        let identity = Identity::guest(random);
        Ok(Bearer {
            new_token: Some(self.token_of(identity)?),
            ..Bearer::new(identity)
        })
    }

    /// The token of a guest or an administrator.
    pub fn token_of(&self, identity: Identity) -> Result<String, Error> {
        self.sign(&identity.to_string()).ok_or_else(lacks_secret)
    }

    fn check_guests(&self) -> Result<(), Error> {
        match self.sign_in.admits_guests {
            true => Ok(()),
            false => Err(refuse(
                "this cluster admits no guests; sign in with a token",
            )),
        }
    }

    /// This holds even if guests are no longer let in, so that those who have played can still make accounts.
    fn guest_of(&self, token: &str) -> Result<Identity, Error> {
        let identity = self
            .unseal(token)
            .and_then(|(claim, _)| Identity::parse(claim));
        identity.filter(|it| it.is_guest()).ok_or_else(|| {
            refuse("what follows `~` is not the token of one of this cluster's guests")
        })
    }

    fn issue_pass(
        &self,
        mut account: Account,
        guest: Option<Identity>,
        expiry: Timestamp,
    ) -> Bearer {
        let mut hasher = blake3::Hasher::new_derive_key("reprise account identity 1");
        hasher.update(blake3::hash(account.issuer.as_bytes()).as_bytes());
        let hash = hasher.update(account.subject.as_bytes()).finalize();
        let hash = hash.as_bytes().first_chunk().expect("a hash is 32 bytes");
        let identity = Identity::account(u128::from_be_bytes(*hash));

        // No world has such a name, and in a pass it would be read as something else.
        account
            .worlds
            .retain(|world| !world.contains([',', '.', ACCOUNT_MARK]) && world != DEFAULT_MARK);
        let mut worlds = account.worlds.join(",");
        if account.has_default_worlds {
            worlds = format!("{DEFAULT_MARK},{worlds}");
        }
        let packed = account.packed(guest);
        worlds.extend(
            packed
                .as_ref()
                .map(|it| format!(",{ACCOUNT_MARK}{}", hex::encode(it))),
        );
        Bearer {
            account: packed,
            identity,
            new_token: self.sign(&format!("{identity}:0{}:{worlds}", expiry.0)),
            worlds: account.worlds,
            has_default_worlds: account.has_default_worlds,
        }
    }

    fn sign(&self, claim: &str) -> Option<String> {
        self.sign_in.keys.seal(&self.secret, claim)
    }
}

fn lacks_secret() -> Error {
    ErrorCode::Unavailable
        .because("this reader lacks the secret for that token; ask a node that votes")
}

/// Whom a claim names, and until when.
fn read_claim(claim: &str) -> Option<(Bearer, Timestamp)> {
    let mut parts = claim.splitn(3, ':');
    let mut bearer = Bearer::new(Identity::parse(parts.next()?)?);
    let Some(expiry) = parts.next() else {
        return Some((bearer, Timestamp(i64::MAX)));
    };
    let mut worlds = parts.next()?.split(',').peekable();
    bearer.has_default_worlds = worlds.next_if_eq(&DEFAULT_MARK).is_some();
    bearer.worlds = worlds.map(str::to_owned).collect();
    // Earlier releases put no 0 before the expiry, and copied a JWT's worlds even if they had the mark.
    if expiry.starts_with('0')
        && let Some(account) = bearer.worlds.pop_if(|it| it.starts_with(ACCOUNT_MARK))
    {
        bearer.account = hex::decode(&account[1..]).ok().map(Into::into);
    }
    Some((bearer, Timestamp(expiry.parse().ok()?)))
}

fn refuse(reason: &str) -> Error {
    ErrorCode::Unauthenticated.because(reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_world_in_the_pass_of_an_earlier_release_is_never_taken_for_an_account() {
        let read = |rest| read_claim(&format!("{}:{rest}", Identity::account(7))).unwrap();
        let ((earlier, _), (present, expiry)) = (read("99:*,@01"), read("099:*,@01"));

        assert_eq!(earlier.account, None);
        assert_eq!(
            (present.account, expiry),
            (Some(vec![1].into()), Timestamp(99))
        );
    }
}
