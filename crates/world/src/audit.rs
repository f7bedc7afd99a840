//! Checking a world against its hashes.
//!
//! The hashes that copies compare are made of parts that are worked out once and kept, so a bit that
//! flips afterwards does not change them. Here each part is worked out again from what it stands for.

use reprise_types::probe::planted;
use reprise_types::{Bytes, Digest};
use xxhash_rust::xxh3::xxh3_128;

use crate::sessions::Sessions;
use crate::{Header, World};

/// What a living world took its parts to be when it was frozen.
#[derive(Clone, Copy, Debug)]
pub struct Checksums {
    rules: u128,
    sessions: u128,
    candidate: Option<u128>,
    /// Of the game's tables and the keyed receipts together.
    tables: u128,
    /// Of its header, without the sessions.
    rest: u128,
}

/// A check of one frozen world, done in slices.
pub struct Audit {
    header: Option<(Header, Bytes)>,
    stores: Vec<reprise_store::Audit>,
}

impl Checksums {
    /// The header has no sessions yet.
    pub(crate) fn of(world: &World, header: &Header) -> Self {
        Self {
            rules: world.game.rules_hash(),
            sessions: world.sessions.hash(),
            candidate: world.game.upgrades.candidate_hash(),
            tables: world.tables().hash().0.wrapping_add(world.keys.hash()),
            rest: xxh3_128(&header.encode()),
        }
    }

    /// Says what is wrong with a header and its module, if anything is.
    pub fn check(&self, mut header: Header, module: &[u8]) -> Result<(), &'static str> {
        let sessions = std::mem::take(&mut header.sessions);
        Err(if planted("audit-only-tables") {
            return Ok(());
        } else if header.rules.hash(module) != self.rules {
            "the module does not match its hash"
        } else if Sessions::hash_of(sessions) != self.sessions {
            "the sessions and their receipts do not match their hash"
        } else if header.upgrades.candidate_hash() != self.candidate {
            "the upgrade's module does not match its hash"
        } else if xxh3_128(&header.encode()) != self.rest {
            "the world's header does not match its checksum"
        } else {
            return Ok(());
        })
    }

    /// The same for the hashes of all the tables, that of the keyed receipts among them.
    pub fn check_tables(&self, hashes: impl Iterator<Item = Digest>) -> Result<(), &'static str> {
        let sum = hashes.map(|hash| hash.0).fold(0, u128::wrapping_add);
        (sum == self.tables)
            .then_some(())
            .ok_or("the tables' hashes are not the world's")
    }
}

impl World {
    /// Begins an audit, which may go on on another thread. Like a freeze, it copies no row or receipt.
    pub fn audit(&self) -> Audit {
        let stores = [self.keys.tables(), self.tables()].map(Clone::clone);
        Audit {
            header: Some(self.header()),
            stores: stores.map(reprise_store::Audit::new).into(),
        }
    }
}

impl Audit {
    /// Reads about `bytes` more, and says whether that was all.
    pub fn step(&mut self, bytes: usize) -> Result<bool, String> {
        if let Some((header, module)) = self.header.take() {
            let checksums = header.checksums.expect("it came from a living world");
            checksums.check(header, &module)?;
        }
        while let Some(store) = self.stores.last_mut() {
            match store.step(bytes).map_err(|it| it.to_string())? {
                Some(_) => _ = self.stores.pop(),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Does all that is left.
    pub fn finish(mut self) -> Result<(), String> {
        self.step(usize::MAX).map(drop)
    }
}
