//! Giving a game its rules: a first module, a later one, or the one that a snapshot holds.

use std::sync::Arc;

use reprise_sandbox::{HostFault, Instance, LoadError, METERING_VERSION, Runtime};
use reprise_store::{Store, Tables};
use reprise_types::{Answer, Bytes, ErrorCode, Identity, Outcome, Schema, Trigger, probe};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::restoring::load_closed;
use super::{FrozenRules, Game, Live, Rules, Terms, condemned, never_runs};
use crate::clock::Clock;
use crate::limits::MAX_CEILING_US;
use crate::{Output, directory};

impl Game {
    /// Makes `wasm` the game's module, or else changes nothing and says why.
    pub(crate) fn publish(
        &mut self,
        wasm: &Bytes,
        metering: u32,
        ceiling_us: Option<u32>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        if clock.is_condemned() {
            return Ok(condemned());
        }
        let terms = Terms {
            metering,
            ceiling_us: ceiling_us.unwrap_or(self.ceiling_us()),
        };
        match self.replace_rules(wasm, terms, clock, out) {
            Ok(()) => {
                out.published = true;
                let (position, result) = (clock.position, Ok(Bytes::new()));
                Ok(Answer::Ran(Outcome { position, result }))
            }
            Err(LoadError::Invalid(problem)) => {
                probe::reached("world: a publish was refused");
                Ok(never_runs(ErrorCode::BadModule.because(problem)))
            }
            Err(LoadError::Host(fault)) => Err(fault),
        }
    }

    /// See [`World::substitute`](crate::World::substitute).
    pub(crate) fn substitute(&mut self, wasm: &Bytes, clock: &mut Clock) -> Result<(), LoadError> {
        let terms = Terms {
            metering: METERING_VERSION,
            ceiling_us: self.ceiling_us(),
        };
        self.replace_rules(wasm, terms, clock, &mut Output::default())
    }

    fn replace_rules(
        &mut self,
        wasm: &Bytes,
        terms: Terms,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<(), LoadError> {
        if matches!(self.rules, Rules::Directory) {
            return Err(LoadError::Invalid("the directory's rules are fixed".into()));
        }
        let (rules, schema) = load(&self.runtime, wasm, terms)?;

        if self.is_published() {
            self.store.migrate(schema).map_err(LoadError::Invalid)?;
            probe::reached("world: a module was replaced");
            self.rules = rules;
            self.tabs.forgive();
            out.forget_schema();
            return Ok(());
        }

        let mut game = Self::new(Arc::clone(&self.runtime), Store::new(schema), rules);
        let init = game.hook(Trigger::Init, Identity::OWNER, clock, out);
        if let Err(failure) = init.map_err(LoadError::Host)?.result {
            out.forget_schema();
            let problem = format!("the init reducer failed: {}", failure.message);
            return Err(LoadError::Invalid(problem));
        }
        game.tabs = std::mem::take(&mut self.tabs);
        *self = game;
        Ok(())
    }

    /// The rules and their WebAssembly, which is empty if there is no module.
    pub(crate) fn freeze_rules(&self) -> (FrozenRules, Bytes) {
        match &self.rules {
            Rules::Unpublished => (FrozenRules::Unpublished, Bytes::new()),
            Rules::Directory => (FrozenRules::Directory, Bytes::new()),
            Rules::Module(live) => (FrozenRules::Module(live.terms), live.wasm.clone()),
            Rules::Restoring(live) => (FrozenRules::Restoring(live.terms), live.wasm.clone()),
        }
    }

    pub(crate) fn restore(
        runtime: Arc<Runtime>,
        rules: FrozenRules,
        wasm: &Bytes,
        tables: Tables,
    ) -> Result<Self, LoadError> {
        let (rules, schema) = match rules {
            FrozenRules::Unpublished => (Rules::Unpublished, Arc::default()),
            FrozenRules::Directory => (Rules::Directory, directory::schema()),
            FrozenRules::Module(terms) => load(&runtime, wasm, terms)?,
            FrozenRules::Restoring(terms) => load_closed(&runtime, wasm, terms)?,
        };
        if schema != *tables.schema() {
            return Err(LoadError::Invalid("the tables are not the module's".into()));
        }
        Ok(Self::new(runtime, Store::holding(tables), rules))
    }
}

pub(super) fn load(
    runtime: &Runtime,
    wasm: &Bytes,
    terms: Terms,
) -> Result<(Rules, Arc<Schema>), LoadError> {
    let module = runtime.load(wasm, terms.metering)?;
    check_budgets(module.schema(), terms.ceiling_us).map_err(LoadError::Invalid)?;

    let seed = u64::from(terms.metering) << 32 | u64::from(terms.ceiling_us);
    let live = Live {
        instance: Instance::new(&module).map_err(LoadError::Host)?,
        wasm: wasm.clone(),
        terms,
        hash: xxh3_128_with_seed(&module.hash(), seed),
    };
    Ok((Rules::Module(Box::new(live)), Arc::clone(module.schema())))
}

fn check_budgets(schema: &Schema, ceiling_us: u32) -> Result<(), String> {
    if !(1..=MAX_CEILING_US).contains(&ceiling_us) {
        return Err(format!("the ceiling must be 1 to {MAX_CEILING_US} µs"));
    }
    for reducer in &schema.reducers {
        if let Some(budget_us) = reducer.budget_us.filter(|&it| it > ceiling_us) {
            return Err(format!(
                "`{}` declares a budget of {budget_us} µs, over the world's ceiling of \
                 {ceiling_us} µs; lower the budget or raise the ceiling",
                reducer.name
            ));
        }
    }
    Ok(())
}
