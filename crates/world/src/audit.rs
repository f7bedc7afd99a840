//! Checking a world against its hashes.
//!
//! The hashes that copies compare are made of parts that are worked out once and kept, so a bit that
//! flips afterwards does not change them. Here each part is worked out again from what it stands for.

use std::sync::Arc;

use reprise_sandbox::Module;
use reprise_store::KnownLeaves;
use reprise_types::probe::planted;
use reprise_types::{Bytes, Digest, Schema, wire};
use xxhash_rust::xxh3::xxh3_128;

use crate::sessions::Sessions;
use crate::{Header, World};

/// What a living world took its parts to be when it was frozen.
#[derive(Clone, Copy, Debug)]
pub struct Checksums {
    rules: u128,
    schema: Option<[u8; 32]>,
    sessions: u128,
    candidate: Option<u128>,
    failed_timers: u128,
    outside: u128,
    /// Of the game's tables and the keyed receipts together.
    tables: u128,
    /// Of its header, without the sessions and the failed timers.
    rest: u128,
}

/// A check of one frozen world, done in slices.
pub struct Audit {
    header: Option<((Header, Bytes), Arc<Schema>)>,
    stores: Vec<reprise_store::Audit>,
    /// Of the stores that it has finished, the last first.
    known: Vec<KnownLeaves>,
}

impl Checksums {
    /// The header has no sessions or failed timers yet.
    pub(crate) fn of(world: &World, header: &Header) -> Self {
        Self {
            rules: world.game.rules_hash(),
            schema: world.game.schema_hash(),
            sessions: world.sessions.hash(),
            candidate: world.game.upgrades.candidate_hash(),
            failed_timers: world.failed_timers().hash(),
            outside: world.outside().hash(),
            tables: world.tables().hash().0.wrapping_add(world.keys.hash()),
            rest: xxh3_128(&header.encode()),
        }
    }

    /// The same, for a frozen world that has these in place of the game's tables.
    pub(crate) fn with_tables(self, tables: &reprise_store::Tables, world: &World) -> Self {
        let tables = tables.hash().0.wrapping_add(world.keys.hash());
        Self { tables, ..self }
    }

    /// Says what is wrong with a header, its module or the schema of its game's tables, if anything is.
    pub fn check(&self, mut header: Header, module: &[u8], schema: &Schema) -> Result<(), String> {
        let sessions = Sessions::hash_of(std::mem::take(&mut header.sessions));
        let failed = std::mem::take(&mut header.sections.failed_timers);
        let outside = std::mem::take(&mut header.sections.outside);
        let schema = Module::hash_of(&wire::encode(schema));
        let verdicts = [
            ("the module", header.rules.hash(module) == self.rules),
            ("the schema", self.schema.is_none_or(|it| it == schema)),
            ("a session or its receipts", sessions == self.sessions),
            (
                "a failed timer",
                failed.is_sound() && failed.hash() == self.failed_timers,
            ),
            (
                "the outbox",
                outside.is_sound() && outside.hash() == self.outside,
            ),
            (
                "the upgrade's module",
                header.upgrades.candidate_hash() == self.candidate,
            ),
            (
                "the world's header",
                xxh3_128(&header.encode()) == self.rest,
            ),
        ];
        match verdicts
            .iter()
            .find(|it| !it.1 && !planted("audit-only-tables"))
        {
            Some((part, _)) => Err(format!("{part} does not match its hash")),
            None => Ok(()),
        }
    }

    /// The same for the hashes of all the tables, that of the keyed receipts among them.
    pub fn check_tables(&self, hashes: impl Iterator<Item = Digest>) -> Result<(), String> {
        let sum = hashes.map(|hash| hash.0).fold(0, u128::wrapping_add);
        (sum == self.tables)
            .then_some(())
            .ok_or_else(|| "the tables' hashes are not the world's".into())
    }
}

impl World {
    /// Begins an audit, which may go on on another thread. Like a freeze, it copies no row or receipt.
    pub fn audit(&self) -> Audit {
        let stores = [self.keys.tables(), self.tables()].map(Clone::clone);
        Audit {
            header: Some((self.header(), self.tables().schema().clone())),
            stores: stores.map(reprise_store::Audit::new).into(),
            known: Vec::new(),
        }
    }
}

impl Audit {
    /// Takes over what the last audit of this world found, which spares it most of its work.
    pub fn recall(&mut self, known: Vec<KnownLeaves>) {
        let stores = self.stores.iter_mut().rev();
        stores.zip(known).for_each(|(store, it)| store.recall(it));
    }

    /// What it has found, for the next to [recall](Self::recall).
    pub fn into_known(self) -> Vec<KnownLeaves> {
        self.known
    }

    /// Reads about `bytes` more, and says whether that was all.
    pub fn step(&mut self, bytes: usize) -> Result<bool, String> {
        if let Some(((header, module), schema)) = self.header.take() {
            let checksums = header.checksums.expect("it came from a living world");
            checksums.check(header, &module, &schema)?;
        }
        while let Some(store) = self.stores.last_mut() {
            match store.step(bytes).map_err(|it| it.to_string())? {
                Some(_) => (self.known).extend(self.stores.pop().map(|it| it.into_known())),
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
