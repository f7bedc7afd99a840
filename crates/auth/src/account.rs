//! The account that a game's `connect` is shown. A pass carries it, so no node has to look it up.

use reprise_types::limits::MAX_ACCOUNT_BYTES;
use reprise_types::{Bytes, Data, Error, ErrorCode, Identity, Schema};

use crate::{Account, Bearer};

/// Marks the item of a pass's worlds that is the account. An older node takes that for a name which no world has.
pub(crate) const ACCOUNT_MARK: char = '@';

impl Bearer {
    /// The packed `Option<Account>` to send with whatever may run this schema's `connect`, if one is needed.
    pub fn account_for(&self, schema: &Schema) -> Result<Option<Bytes>, Error> {
        if self.identity.is_guest() || self.identity.is_owner() || !schema.connect_takes_account() {
            return Ok(None);
        }
        self.account.clone().map(Some).ok_or_else(|| {
            ErrorCode::Unauthenticated.because(format!(
                "sign in again, with a token whose issuer, subject and chosen claims fit in {MAX_ACCOUNT_BYTES} bytes"
            ))
        })
    }
}

impl Account {
    /// As the game is given it, unless it is too large. A game that does not ask for it still lets the player in.
    pub(crate) fn packed(&self, guest: Option<Identity>) -> Option<Bytes> {
        let shown = reprise_types::Account {
            issuer: self.issuer.clone(),
            subject: self.subject.clone(),
            claims: self.claims.clone(),
            guest,
        };
        let packed = Some(shown).to_packed();
        (packed.len() <= MAX_ACCOUNT_BYTES).then(|| packed.into())
    }
}
