//! Which administrators answer for each other's receipts.
//!
//! A backend's identity changes with its token, as after a restore or a rotation, and its keys do not. So a receipt
//! also answers the same request from any token that has had the same name.

use std::collections::BTreeSet;

use reprise_types::{Features, Identity};

use super::{KeyedReceipt, Keys};

/// The low half of the key of each row that belongs to an issued token, with that token's number. It follows from the rows.
#[derive(Default)]
pub(super) struct Holders(BTreeSet<(u64, u64)>);

impl Holders {
    pub(super) fn set(&mut self, caller: Identity, key: u128, has_row: bool) {
        if let Some(number) = caller.administrator_number() {
            match has_row {
                true => self.0.insert((key as u64, number)),
                false => self.0.remove(&(key as u64, number)),
            };
        }
    }

    /// The issued tokens that may have a row under this key.
    pub(super) fn of(&self, key: u128) -> impl Iterator<Item = Identity> {
        let rows = self.0.range((key as u64, 0)..=(key as u64, u64::MAX));
        rows.map(|it| Identity::administrator(it.1))
    }
}

impl Keys {
    /// The receipts under a key that may answer a caller, each with its holder. The caller's own comes first.
    pub(crate) fn open_to(
        &self,
        caller: Identity,
        key: u128,
        features: Features,
    ) -> Vec<(Identity, KeyedReceipt)> {
        let with_receipt = |holder| Some((holder, self.get(holder, key)?));
        let mut receipts = Vec::from_iter(with_receipt(caller));
        if features.receipts_outlive_tokens {
            let is_namesake = |&it: &Identity| it != caller && it.is_namesake_of(caller);
            let namesakes = self.holders.of(key).filter(is_namesake);
            let theirs = namesakes.filter_map(with_receipt);
            receipts.extend(theirs.filter(|it| it.1.held().is_none()));
        }
        receipts
    }
}
