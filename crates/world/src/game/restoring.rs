//! Filling a new world with the state that another once had, and taking a world apart into the
//! steps that do so.

use std::sync::Arc;

use reprise_sandbox::{LoadError, Runtime};
use reprise_store::Store;
use reprise_types::input::Restoration;
use reprise_types::{Bytes, Digest, Identity, Schema, SessionId, TableId};

use super::publish::load;
use super::{Game, Rules, Terms};

impl Game {
    /// The steps that make this game again, with about `step_bytes` of rows in each.
    pub(crate) fn restoration(
        &self,
        present: Vec<(Identity, SessionId)>,
        step_bytes: usize,
    ) -> Option<impl Iterator<Item = Restoration>> {
        let Rules::Module(live) = &self.rules else {
            return None;
        };
        let begin = Restoration::Begin {
            module: live.wasm.clone(),
            metering: live.terms.metering,
            ceiling_us: live.terms.ceiling_us,
        };
        let tables = self.tables();
        let ids = || (0..tables.schema().tables.len() as u16).map(TableId);
        let rows = ids().flat_map(move |table| {
            let mut rest = tables.rows(table).map(Bytes::copy_from_slice);
            std::iter::from_fn(move || {
                let (mut rows, mut bytes) = (Vec::new(), 0);
                while bytes < step_bytes
                    && let Some(row) = rest.next()
                {
                    bytes += row.len() + 1;
                    rows.push(row);
                }
                (!rows.is_empty()).then_some(Restoration::Rows { table, rows })
            })
        });
        let open = Restoration::Open {
            counters: ids().map(|table| tables.counter(table)).collect(),
            present,
            state: self.hash(),
        };
        Some([begin].into_iter().chain(rows).chain([open]))
    }

    /// Forgets whatever an earlier restore had got to.
    pub(crate) fn begin_restoring(
        &mut self,
        wasm: &Bytes,
        metering: u32,
        ceiling_us: u32,
    ) -> Result<(), LoadError> {
        let terms = Terms {
            metering,
            ceiling_us,
        };
        let (rules, schema) = load_closed(&self.runtime, wasm, terms)?;
        (self.rules, *self.store) = (rules, Store::new(schema));
        Ok(())
    }

    pub(crate) fn put_back(&mut self, table: TableId, rows: &[Bytes]) -> Result<(), String> {
        if usize::from(table.0) >= self.tables().schema().tables.len() {
            return Err(NOT_BEGUN.to_owned());
        }
        let written = rows
            .iter()
            .try_for_each(|row| self.store.put_back(table, row));
        let written = written.map_err(|error| error.to_string());
        let allowed = written.and_then(|()| self.check_quota(None).map_err(|it| it.message));
        self.settle(allowed)
    }

    pub(crate) fn open(
        &mut self,
        counters: &[u64],
        state: Digest,
        is_paused: bool,
    ) -> Result<(), String> {
        if !matches!(self.rules, Rules::Restoring(_)) {
            return Err(NOT_BEGUN.to_owned());
        }
        let tables = (0..self.tables().schema().tables.len() as u16).map(TableId);
        for (table, &counter) in tables.zip(counters) {
            self.store.raise_counter(table, counter);
        }
        let found = self.hash();
        self.settle(match found == state {
            true => Ok(()),
            false => Err(format!("its hash came out as {found}, and not as {state}")),
        })?;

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

const NOT_BEGUN: &str = "the step belongs to no restore that has begun here";

pub(super) fn load_closed(
    runtime: &Runtime,
    wasm: &Bytes,
    terms: Terms,
) -> Result<(Rules, Arc<Schema>), LoadError> {
    let (live, module) = load(runtime, wasm, terms)?;
    Ok((Rules::Restoring(live), module.schema().clone()))
}
