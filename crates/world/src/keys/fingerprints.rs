//! What is left of an administrator's receipt when the day's room has no space for it.
//!
//! A *fingerprint* cannot answer a retry, but it is enough to refuse one. A row for each would weigh nearly as much as
//! the receipt, so they are packed into *pages*, which are retained rows of the world's own. The receipts whose
//! lifetimes ended in the same few hours are a *generation*. Its pages split the keys between them, as the leaves of a
//! B-tree do. So a look-up reads one page of each generation, and only the newest generations are ever written.
//!
//! A page has the latest date of any key that it has held, so that dropping it raises everyone's horizon past them all.

use std::collections::BTreeSet;

use reprise_types::input::RequestHashes;
use reprise_types::{Identity, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::{KeyedReceipt, Keys};
use crate::limits::{FINGERPRINT_GENERATION, MAX_FINGERPRINT_GENERATIONS, MAX_PAGE_FINGERPRINTS};

/// The top 32 bits of a page's key. Its generation follows, and then the least key that it may hold.
const PAGE_TAG: u128 = 1 << 101;
const FINGERPRINT_BYTES: usize = 12;
/// In place of the hash of a name. No name has this one.
const ANY_NAME: u16 = u16::MAX;

/// A hash of a key, one of its holder's name, and one of its request. As bytes, they sort by the key.
#[derive(Clone, Copy)]
struct Fingerprint([u8; FINGERPRINT_BYTES]);

impl Fingerprint {
    fn new(key: u64, name: u16, request: u16) -> Self {
        let packed = u128::from(key) << 64 | u128::from(name) << 48 | u128::from(request) << 32;
        Self(*packed.to_be_bytes().first_chunk().expect("it is shorter"))
    }

    fn key(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("it is longer"))
    }

    fn name(self) -> u16 {
        u16::from_be_bytes([self.0[8], self.0[9]])
    }

    fn request(self) -> u16 {
        u16::from_be_bytes([self.0[10], self.0[11]])
    }
}

/// The keys of the pages, and what those weigh. It follows from the rows.
#[derive(Default)]
pub(super) struct Pages {
    keys: BTreeSet<u128>,
    pub(super) weight: u64,
}

impl Pages {
    /// `weight` is negative for a page that has gone.
    pub(super) fn count(&mut self, key: u128, weight: i64) {
        self.weight = self.weight.wrapping_add_signed(weight);
        match weight > 0 {
            true => self.keys.insert(key),
            false => self.keys.remove(&key),
        };
    }

    /// The key of the first page that each generation could have.
    fn generations(&self) -> impl Iterator<Item = u128> {
        let from = |least: u128| Some(self.keys.range(least..).next()? >> 64 << 64);
        std::iter::successors(from(0), move |it| from(it + (1 << 64)))
    }

    fn page_for(&self, generation: u128, key: u64) -> Option<u128> {
        let mut earlier = self.keys.range(generation..=generation | u128::from(key));
        earlier.next_back().copied()
    }
}

impl Keys {
    /// Whether this key's receipt has shrunk, and was for the caller's name or for this same request.
    pub(crate) fn has_fingerprint(
        &self,
        caller: Identity,
        key: u128,
        request: impl Fn() -> RequestHashes,
    ) -> bool {
        let (key, pages) = (short_key(key), &self.retained.pages);
        let is_match = |it: Fingerprint| {
            let RequestHashes { digest, packed, .. } = request();
            let mut spellings = [digest, packed].into_iter().flatten();
            it.name() == ANY_NAME
                || self.short_names(caller).contains(&it.name())
                || spellings.any(|hash| hash as u16 == it.request())
        };
        let candidates = pages.generations().filter_map(|it| pages.page_for(it, key));
        candidates
            .filter_map(|page| self.bytes(Identity::WORLD, page))
            .any(|page| fingerprints(&page).any(|it| it.key() == key && is_match(it)))
    }

    /// Adds the fingerprint of a retained receipt, which lasts at least as long as that would have. The caller commits.
    pub(super) fn add_fingerprint(
        &mut self,
        (caller, key): (Identity, u128),
        retained: Timestamp,
        receipt: &KeyedReceipt,
    ) {
        let digest = receipt.sent.as_ref().and_then(|it| it.digest);
        let (key, [name, _]) = (short_key(key), self.short_names(caller));
        let added = Fingerprint::new(key, name, digest.unwrap_or(receipt.action) as u16);

        let number = retained.0.unsigned_abs() / FINGERPRINT_GENERATION.as_micros() as u64;
        let generation = PAGE_TAG | u128::from(number) << 64;
        let page = (self.retained.pages.page_for(generation, key)).unwrap_or(generation);
        let expires =
            (self.expiry_of(Identity::WORLD, page)).map_or(retained, |it| it.max(retained));
        let row = self.get(Identity::WORLD, page);
        let date = row.as_ref().and_then(|it| it.date).max(receipt.date);
        let bytes = row.as_ref().and_then(KeyedReceipt::held);
        let mut held = Vec::from_iter(bytes.into_iter().flat_map(|it| fingerprints(it)));
        held.insert(held.partition_point(|it| it.0 < added.0), added);

        // The fingerprints of one key stay together, so a page is split where the key changes.
        let changes = (1..held.len()).filter(|&it| held[it - 1].key() < held[it].key());
        if held.len() > MAX_PAGE_FINGERPRINTS
            && let Some(split) = changes.min_by_key(|it| it.abs_diff(held.len() / 2))
        {
            let upper = held.split_off(split);
            self.write_page(
                generation | u128::from(upper[0].key()),
                (expires, date),
                &upper,
            );
        }
        // So many names have used this one key that it is refused to them all.
        if held.len() > MAX_PAGE_FINGERPRINTS && held.iter().all(|it| it.key() == key) {
            held = vec![Fingerprint::new(key, ANY_NAME, 0)];
        }
        self.write_page(page, (expires, date), &held);
    }

    /// Refuses larger pages and more generations than any world has, since a restore's are its caller's word.
    /// `added` has the key and the size of each page.
    pub(super) fn check_pages(&self, added: &[(u128, usize)]) -> Result<(), String> {
        let generations = self.retained.pages.generations();
        let all = BTreeSet::from_iter(generations.chain(added.iter().map(|it| it.0 >> 64 << 64)));
        let most_bytes = 2 * MAX_PAGE_FINGERPRINTS * FINGERPRINT_BYTES;
        match all.len() <= MAX_FINGERPRINT_GENERATIONS && added.iter().all(|it| it.1 <= most_bytes)
        {
            true => Ok(()),
            false => Err("the fingerprints of its keys are not as any world keeps them".into()),
        }
    }

    fn write_page(
        &mut self,
        page: u128,
        (expires, date): (Timestamp, Option<Timestamp>),
        held: &[Fingerprint],
    ) {
        let bytes = Vec::from_iter(held.iter().flat_map(|it| it.0));
        let row = KeyedReceipt {
            date,
            ..KeyedReceipt::holding(&bytes)
        };
        self.write(Identity::WORLD, page, expires, &row);
    }

    /// Hashes of the caller's name as the world knows it now, and as it did before an older token had told it.
    fn short_names(&self, caller: Identity) -> [u16; 2] {
        let Some(number) = caller.administrator_number() else {
            return [0; 2];
        };
        let own = number & Identity::TOKEN_NAME_BITS;
        [self.name_bits(number), own]
            .map(|it| (xxh3_64(&it.to_le_bytes()) % u64::from(ANY_NAME)) as u16)
    }
}

impl KeyedReceipt {
    /// Whether this, in a retained row of the world's own with that key, is a page.
    pub(super) fn is_page(&self, caller: Identity, key: u128) -> bool {
        caller == Identity::WORLD && key >> 96 << 96 == PAGE_TAG && self.held().is_some()
    }
}

fn short_key(key: u128) -> u64 {
    xxh3_64(&key.to_le_bytes())
}

fn fingerprints(page: &[u8]) -> impl Iterator<Item = Fingerprint> {
    page.as_chunks().0.iter().copied().map(Fingerprint)
}
