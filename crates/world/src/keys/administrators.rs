//! Which administrators answer for each other's receipts.
//!
//! A backend's identity changes with its token, as after a restore or a rotation, and its keys do not. So a receipt
//! also answers any token that has had the same name. A dated key is unique by itself, and its receipt answers every
//! administrator.

use std::collections::BTreeSet;

use reprise_types::{Features, Identity};

use super::Keys;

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
    /// Whose receipt answers a caller's key. That is the caller, unless only another administrator has one that does.
    pub(crate) fn holder(&self, caller: Identity, key: u128, features: Features) -> Identity {
        if !caller.is_owner() || !features.receipts_outlive_tokens {
            return caller;
        }
        let answers = |&other: &Identity| {
            self.get(other, key).is_some_and(|it| {
                it.date.is_some() || it.held().is_none() && other.is_namesake_of(caller)
            })
        };
        let others = self.holders.of(key).chain([Identity::OWNER]);
        let other = others.filter(|&it| it != caller).find(answers);
        other.filter(|_| !self.has(caller, key)).unwrap_or(caller)
    }
}
