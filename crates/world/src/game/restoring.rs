//! Filling a new world with the state that another once had, and taking a world apart into the
//! steps that do so.

use std::sync::Arc;

use reprise_sandbox::{LoadError, Runtime};
use reprise_store::Store;
use reprise_types::input::Restoration;
use reprise_types::limits::UNCAPPED_QUOTA_BYTES;
use reprise_types::{Bytes, Digest, Identity, Position, Reducer, Revision, Schema, TableId};

use super::publish::load;
use super::{Game, Rules, Terms};

impl Game {
    /// The steps that fill a new game's tables like these, with about `step_bytes` of rows in each.
    pub(crate) fn filling(&self, step_bytes: usize) -> Option<impl Iterator<Item = Restoration>> {
        let Rules::Module(live) = &self.rules else {
            return None;
        };
        let begin = Restoration::Begin {
            module: live.wasm.clone(),
            metering: live.terms.metering,
            ceiling_us: live.terms.ceiling_us,
        };
        let rows = self.table_ids().flat_map(move |table| {
            let steps = in_steps(self.tables().rows(table), step_bytes);
            steps.map(move |rows| Restoration::Rows { table, rows })
        });
        Some([begin].into_iter().chain(rows))
    }

    /// Each table's auto-increment counter.
    pub(crate) fn counters(&self) -> Vec<u64> {
        let tables = self.tables();
        self.table_ids().map(|it| tables.counter(it)).collect()
    }

    fn table_ids(&self) -> impl Iterator<Item = TableId> + use<> {
        (0..self.tables().schema().tables.len() as u16).map(TableId)
    }

    pub(crate) fn check_restoring(&self) -> Result<(), String> {
        match self.rules {
            Rules::Restoring(_) => Ok(()),
            _ => Err(NOT_BEGUN.to_owned()),
        }
    }

    /// Forgets whatever an earlier restore had got to.
    pub(crate) fn begin_restoring(
        &mut self,
        wasm: &Bytes,
        metering: u32,
        ceiling_us: u32,
        since: Option<Position>,
    ) -> Result<(), LoadError> {
        let terms = Terms {
            metering,
            ceiling_us,
        };
        let (rules, schema) = load_closed(&self.runtime, wasm, terms, since)?;
        (self.rules, *self.store) = (rules, Store::new(schema));
        self.failed_timers = Arc::default();
        self.set_conversions(&[]);
        self.retired = Arc::default();
        Ok(())
    }

    pub(crate) fn put_back_conversions(&mut self, forms: &[Reducer]) -> Result<(), String> {
        self.check_restoring().map(|()| self.set_conversions(forms))
    }

    pub(crate) fn put_back(
        &mut self,
        table: TableId,
        rows: &[Bytes],
        caller: Identity,
        revision: Revision,
    ) -> Result<(), String> {
        if usize::from(table.0) >= self.tables().schema().tables.len() {
            return Err(NOT_BEGUN.to_owned());
        }
        let written = rows
            .iter()
            .try_for_each(|row| self.store.put_back(table, row));
        let written = written.map_err(|error| error.to_string());
        let allowed = written.and_then(|()| match self.is_uncapped(caller) {
            true => Ok(()),
            false => self.check_quota(None, revision).map_err(|it| it.message),
        });
        self.settle(allowed)
    }

    fn is_uncapped(&self, caller: Identity) -> bool {
        caller == Identity::OWNER && self.limits.quota_bytes() == Some(UNCAPPED_QUOTA_BYTES)
    }

    /// Takes some of the old world's outbox, inboxes and settings. If it fails, it has taken none of these pieces.
    pub(crate) fn put_back_outside(
        &mut self,
        pieces: &[Bytes],
        caller: Identity,
        revision: Revision,
    ) -> Result<(), String> {
        self.check_restoring()?;
        let before = self.outside.clone();
        let taken = self.outside_mut().put_back(pieces, revision);
        let allowed = taken.and_then(|()| {
            match self.is_uncapped(caller) || self.may_remember_more(revision) {
                true => Ok(()),
                false => Err(
                    "the world has no room for its outbox and inboxes; raise its quota".to_owned(),
                ),
            }
        });
        allowed.inspect_err(|_| self.outside = before)
    }

    /// The hash that a restore of this game must come to.
    pub(crate) fn carried_hash(&self) -> Digest {
        self.outside.carried_hash(self.hash())
    }

    /// Fails if the counters end with the position of a `Begin` that another has followed. The hash would not show all
    /// that this has erased.
    fn check_beginning(&self, counters: &[u64]) -> Result<(), String> {
        let Rules::Restoring(live) = &self.rules else {
            return Err(NOT_BEGUN.to_owned());
        };
        match live
            .restored_since
            .zip(counters.get(self.tables().schema().tables.len()))
        {
            Some((latest, &own)) if latest.0 != own => Err(OVERTAKEN.to_owned()),
            _ => Ok(()),
        }
    }

    /// Sets the counters, and fails unless what has been restored then has that hash.
    pub(crate) fn complete(&mut self, counters: &[u64], state: Digest) -> Result<(), String> {
        self.check_beginning(counters)?;
        for (table, &counter) in self.table_ids().zip(counters) {
            self.store.raise_counter(table, counter);
        }
        let found = self.carried_hash();
        self.settle(match found == state {
            true => Ok(()),
            false => Err(format!("its hash came out as {found}, and not as {state}")),
        })
    }

    pub(crate) fn open(
        &mut self,
        counters: &[u64],
        state: Digest,
        is_paused: bool,
    ) -> Result<(), String> {
        self.complete(counters, state)?;
        self.outside_mut().succeed();
        if let Rules::Restoring(mut live) = std::mem::replace(&mut self.rules, Rules::Unpublished) {
            live.is_paused = is_paused;
            self.rules = Rules::Module(live);
        }
        Ok(())
    }

    /// No one can be watching a closed world, so its changes go nowhere.
    fn settle(&mut self, result: Result<(), String>) -> Result<(), String> {
        match result {
            Ok(()) => self.store.commit(&mut Vec::new()),
            Err(_) => self.store.rollback(),
        }
        result
    }
}

/// Gathers rows until they make about `step_bytes`.
pub(crate) fn in_steps<'a>(
    mut rest: impl Iterator<Item = &'a [u8]>,
    step_bytes: usize,
) -> impl Iterator<Item = Vec<Bytes>> {
    std::iter::from_fn(move || {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while bytes < step_bytes
            && let Some(row) = rest.next()
        {
            bytes += row.len() + 1;
            rows.push(Bytes::copy_from_slice(row));
        }
        (!rows.is_empty()).then_some(rows)
    })
}

/// What an order is told until a restored world has opened.
pub const BEING_RESTORED: &str = "that world is being restored; try again once it has opened";
const OVERTAKEN: &str =
    "another run has begun to restore that world; if it has stopped, run this again";
const NOT_BEGUN: &str = "the step belongs to no restore that has begun here";

pub(super) fn load_closed(
    runtime: &Runtime,
    wasm: &Bytes,
    terms: Terms,
    since: Option<Position>,
) -> Result<(Rules, Arc<Schema>), LoadError> {
    let (mut live, module) = load(runtime, wasm, terms)?;
    live.restored_since = since;
    Ok((Rules::Restoring(live), module.schema().clone()))
}
