//! The new module at work on the old tables, before it is live.

use std::sync::Arc;

use reprise_sandbox::{CallContext, Emitted, LoadError, Runtime};
use reprise_store::{Change, Frontier, Functions, Migration, Store, Tables};
use reprise_types::upgrade::Plan;
use reprise_types::{Bytes, Identity, Position, Revision, Timestamp};

use crate::game::publish::load;
use crate::game::{Live, Terms};

pub(super) struct Conversion {
    converter: Converter,
    pub(super) migration: Migration,
    /// What the present input has changed so far.
    pub(super) unfollowed: Vec<Change>,
}

/// The new module, and what its migration functions see of the world: nothing.
struct Converter {
    live: Box<Live>,
    void: Box<Store>,
}

impl Conversion {
    /// Loads the module and makes the plan. It reads no rows yet.
    pub(super) fn new(
        wasm: &Bytes,
        terms: Terms,
        runtime: &Runtime,
        tables: &Tables,
    ) -> Result<Self, LoadError> {
        let (live, module) = load(runtime, wasm, terms)?;
        let schema = module.schema().clone();
        let plan = Plan::new(tables.schema().clone(), schema.clone(), module.heritage())?;
        let void = Box::new(Store::new(schema));
        Ok(Self {
            converter: Converter { live, void },
            migration: Migration::new(Arc::new(plan)),
            unfollowed: Vec::new(),
        })
    }

    /// Converts a slice, and says whether it was the last.
    pub(super) fn advance(&mut self, budget_us: u32, tables: &Tables) -> Result<bool, LoadError> {
        (self.converter).lend(|functions| self.migration.advance(budget_us, tables, functions))
    }

    pub(super) fn catch_up(
        &mut self,
        frontier: Frontier,
        tables: &Tables,
    ) -> Result<(), LoadError> {
        (self.converter).lend(|functions| self.migration.catch_up(frontier, tables, functions))
    }

    pub(super) fn follow(&mut self, tables: &Tables) -> Result<(), LoadError> {
        let changes = std::mem::take(&mut self.unfollowed);
        (self.converter).lend(|functions| self.migration.follow(&changes, tables, functions))
    }

    pub(super) fn finish(self, old: &Tables) -> (Box<Live>, Store) {
        (
            self.converter.live,
            Store::holding(self.migration.finish(old)),
        )
    }
}

impl Converter {
    /// A function's answer depends on its row alone, so it does not matter when it is asked, or how
    /// often.
    fn lend<T>(&mut self, borrow: impl FnOnce(&mut Functions<'_, LoadError>) -> T) -> T {
        let schema = self.void.tables().schema().clone();
        borrow(&mut |reducer, arguments| {
            let context = CallContext {
                reducer,
                arguments,
                caller: Identity::WORLD,
                session: None,
                time: Timestamp(0),
                position: Position(0),
                seed: [0; 16],
                budget_us: self.live.budget_us(schema.reducer(reducer)),
                revision: Revision::FIRST,
            };
            let instance = &mut self.live.instance;
            let finished = instance.call(&mut self.void, context, &mut Emitted::default())?;
            self.void.rollback();

            let name = &schema.reducer(reducer).name;
            match finished.result {
                Ok(row) => Ok((row, finished.work_us)),
                Err(failure) => {
                    Err(format!("`{name}` failed on a row: {}", failure.message).into())
                }
            }
        })
    }
}
