//! Which administrators answer for each other's receipts.
//!
//! A backend's identity changes with its token, as after a restore or a rotation, and its keys do not. So a receipt
//! also answers any token that has had the same name.
//!
//! A token's number has some bits of a hash of its name. An earlier release's token has random ones, and so have its
//! heirs in the same cluster. Their requests bring the bits of the name, which the world keeps in one row, for an heir
//! in another cluster.
//!
//! Nothing tells a backend whose token has a new name from a second backend. So a receipt gives its outcome to no other
//! name, but the very request that it ran is refused to all of them.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::{Answer, Features, Identity, wire};

use super::retention::{NEVER, TOKEN_NAMES};
use super::{KeyedReceipt, Keys};
use crate::limits::MAX_TOKEN_NAMES;

/// For the random bits that some tokens have in place of their name's, those of the name.
type Names = BTreeMap<u64, u64>;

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
            let is_namesake = |&it: &Identity| it != caller && self.are_namesakes(it, caller);
            let namesakes = self.holders.of(key).filter(is_namesake);
            let theirs = namesakes.filter_map(with_receipt);
            receipts.extend(theirs.filter(|it| it.1.held().is_none()));
        }
        receipts
    }

    /// The receipts of requests that have run under a key for any administrator but this one.
    pub(crate) fn ran_for_others(
        &self,
        caller: Identity,
        key: u128,
    ) -> impl Iterator<Item = KeyedReceipt> {
        let others =
            (self.holders.of(key).chain([Identity::OWNER])).filter(move |&it| it != caller);
        let receipts = others.filter_map(move |it| self.get(it, key));
        receipts.filter(|it| it.held().is_none() && matches!(it.answer, Answer::Ran(_)))
    }

    /// Whether both hold issued tokens, and those have had the same name.
    pub(super) fn are_namesakes(&self, one: Identity, other: Identity) -> bool {
        let numbers = one.administrator_number().zip(other.administrator_number());
        numbers.is_some_and(|(one, other)| self.name_bits(one) == self.name_bits(other))
    }

    /// The bits of the name of the token with this number, as far as the world has been told.
    pub(super) fn name_bits(&self, number: u64) -> u64 {
        let own = number & Identity::TOKEN_NAME_BITS;
        self.names().get(&own).copied().unwrap_or(own)
    }

    pub(crate) fn note_name(&mut self, caller: Identity, name_bits: u64) {
        let number = caller.administrator_number();
        self.add_names(number.map(|it| (it & Identity::TOKEN_NAME_BITS, name_bits)));
        self.commit();
    }

    /// A token keeps the first name that it is given. The caller commits.
    pub(super) fn add_names(&mut self, added: impl IntoIterator<Item = (u64, u64)>) {
        let mut names = self.names();
        let added = added.into_iter().filter(|it| !names.contains_key(&it.0));
        let added = Vec::from_iter(added.take(MAX_TOKEN_NAMES.saturating_sub(names.len())));
        if !added.is_empty() {
            names.extend(added);
            let row = KeyedReceipt::holding(&wire::encode(&names));
            self.write(Identity::WORLD, TOKEN_NAMES, NEVER, &row);
        }
    }

    fn names(&self) -> Names {
        let row = self.get(Identity::WORLD, TOKEN_NAMES);
        row.map(|it| it.held_names()).unwrap_or_default()
    }
}

impl KeyedReceipt {
    pub(super) fn held_names(&self) -> Names {
        let names = self.held().and_then(|it| wire::decode(it).ok());
        names.unwrap_or_default()
    }
}
