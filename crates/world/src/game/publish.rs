//! Giving a game its rules: a first module, the start of an upgrade to a later one, or the
//! one that a snapshot holds.

use std::sync::Arc;

use reprise_sandbox::{HostFault, Instance, LoadError, Module, Runtime};
use reprise_store::{Store, Tables};
use reprise_types::{
    Answer, Bytes, ErrorCode, Failure, Identity, Outcome, Position, Schema, Trigger, probe,
};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::restoring::load_closed;
use super::{Candidate, FrozenRules, Game, Live, Rules, Signed, Terms, TimerTable, never_runs};
use crate::Output;
use crate::clock::Clock;
use reprise_directory as directory;
use reprise_types::budget::MAX_CEILING_US;

impl Game {
    /// Makes `wasm` the game's first module, or begins an upgrade to it, or says why not.
    pub(crate) fn publish(
        &mut self,
        wasm: &Bytes,
        (metering, ceiling_us): (u32, Option<u32>),
        destroy: &[String],
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        let terms = Terms {
            metering,
            ceiling_us: ceiling_us.unwrap_or(self.ceiling_us()),
        };
        let position = match self.rules {
            Rules::Directory => Err("the directory's rules are fixed".to_owned().into()),
            Rules::Restoring(_)
                if reprise_types::Features::at(clock.revision).guards_unfinished_restores =>
            {
                return Ok(never_runs(ErrorCode::Forbidden.because(
                    "that world is half restored, and a publish would empty it; run the restore or the rewind \
                     again, or delete the world",
                )));
            }
            Rules::Unpublished | Rules::Restoring(_) => self.found(wasm, terms, clock, out),
            // A retry that comes after the switch must not run the upgrade reducer again.
            Rules::Module(ref mut live) if (&live.wasm, live.terms) == (wasm, terms) => {
                live.is_paused = false;
                self.upgrades.cancel(out);
                Ok(clock.position)
            }
            Rules::Module(_) => {
                let candidate = Candidate::new(wasm.clone(), terms, destroy.to_vec());
                Ok(self.upgrades.begin(candidate, clock.position, out))
            }
        };
        match position {
            Ok(position) => {
                let result = Ok(Bytes::new());
                Ok(Answer::Ran(Outcome { position, result }))
            }
            Err(LoadError::Invalid(problem)) => {
                probe::reached("world: a publish was refused");
                Ok(never_runs(ErrorCode::BadModule.because(problem)))
            }
            Err(LoadError::Host(fault)) => Err(fault),
        }
    }

    /// A world without a module has no players to keep waiting, so its first is loaded on the spot.
    pub(super) fn found(
        &mut self,
        wasm: &Bytes,
        terms: Terms,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Position, LoadError> {
        let (live, module) = load(&self.runtime, wasm, terms)?;
        let store = Store::new(module.schema().clone());
        let game = Self::new(Arc::clone(&self.runtime), store, Rules::Module(live));
        self.hand_over(game, Some(Trigger::Init), |_, _| Ok(()), clock, out)?;
        // A restore that never opened may have brought some.
        self.failed_timers = Arc::default();
        Ok(clock.position)
    }

    /// Takes the rules and tables of `next`, if its reducer for `trigger` succeeds, and the old tables and the new then
    /// pass `check`.
    pub(super) fn hand_over(
        &mut self,
        mut next: Self,
        trigger: Option<Trigger>,
        check: impl FnOnce(&Tables, &Tables) -> Result<(), String>,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<(), LoadError> {
        next.limits.own_quota_bytes = self.limits.quota_bytes();
        next.trace = self.trace;
        next.outside = match self.rules {
            // What a restore that never opened has brought is not this module's.
            Rules::Restoring(_) => Arc::new(self.outside.cleared()),
            _ => self.outside.clone(),
        };
        next.limits.cap_bytes = self.limits.cap_bytes;
        let transcript = out.transcript.take();
        let transactions = transcript.as_ref().map(Vec::len);
        let mut first = Output {
            transcript,
            ..Output::default()
        };
        let result = match trigger {
            Some(it) => (next.hook(it, (Identity::OWNER, None), clock, &mut first)?).result,
            None => Ok(Bytes::new()),
        };
        let has_run = first.transcript.as_ref().map(Vec::len) > transactions;
        self.trace = next.trace;
        out.logs.append(&mut first.logs);
        out.transcript = first.transcript.take();

        let hook = if trigger == Some(Trigger::Init) {
            "init"
        } else {
            "upgrade"
        };
        let explain = |it: Failure| format!("the {hook} reducer failed: {}", it.message);
        let check = |_| {
            check(self.tables(), next.tables()).inspect_err(|problem| {
                // The reducer's transaction goes with the game in which it committed.
                let ran = out.transcript.as_mut().filter(|_| has_run);
                if let Some(transaction) = ran.and_then(|it| it.last_mut()) {
                    transaction.undo(problem);
                }
            })
        };
        let result = result.map_err(explain).and_then(check);
        if result.is_ok() {
            if matches!(self.rules, Rules::Restoring(_)) {
                self.set_conversions(&[]);
                self.retired = Arc::default();
            }
            std::mem::swap(&mut self.store, &mut next.store);
            std::mem::swap(&mut self.rules, &mut next.rules);
            self.endings.append(&mut next.endings);
            self.outside = std::mem::take(&mut next.outside);
            out.begin_schema(first);
        }
        out.spent.push(Box::new(next));
        Ok(result?)
    }

    /// The rules and their WebAssembly, which is empty if there is no module.
    pub(crate) fn freeze_rules(&self) -> (FrozenRules, Bytes) {
        match &self.rules {
            Rules::Unpublished => (FrozenRules::Unpublished, Bytes::new()),
            Rules::Directory => (FrozenRules::Directory, Bytes::new()),
            Rules::Module(live) if live.is_paused => {
                (FrozenRules::Paused(live.terms), live.wasm.clone())
            }
            Rules::Module(live) => (FrozenRules::Module(live.terms), live.wasm.clone()),
            Rules::Restoring(live) => match live.restored_since {
                Some(since) => (
                    FrozenRules::RestoringSince(live.terms, since),
                    live.wasm.clone(),
                ),
                None => (FrozenRules::Restoring(live.terms), live.wasm.clone()),
            },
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
            FrozenRules::Module(terms) | FrozenRules::Paused(terms) => {
                let (mut live, module) = load(&runtime, wasm, terms)?;
                live.is_paused = matches!(rules, FrozenRules::Paused(_));
                (Rules::Module(live), module.schema().clone())
            }
            FrozenRules::Restoring(terms) => load_closed(&runtime, wasm, terms, None)?,
            FrozenRules::RestoringSince(terms, since) => {
                load_closed(&runtime, wasm, terms, Some(since))?
            }
        };
        let tables = match rules {
            Rules::Directory => directory::grow(tables),
            _ => Some(tables).filter(|it| *it.schema() == schema),
        };
        let tables =
            tables.ok_or_else(|| LoadError::Invalid("the tables are not the module's".into()))?;
        Ok(Self::new(runtime, Store::holding(tables), rules))
    }
}

impl Terms {
    /// Of a module that has this hash, under these terms.
    fn hash(self, module: [u8; 32]) -> u128 {
        let seed = u64::from(self.metering) << 32 | u64::from(self.ceiling_us);
        xxh3_128_with_seed(&module, seed)
    }
}

impl FrozenRules {
    /// What [`Game::rules_hash`] is, worked out afresh.
    pub(crate) fn hash(self, wasm: &[u8]) -> u128 {
        match self {
            Self::Unpublished | Self::Directory => 0,
            Self::Module(terms)
            | Self::Restoring(terms)
            | Self::RestoringSince(terms, _)
            | Self::Paused(terms) => terms.hash(Module::hash_of(wasm)),
        }
    }
}

pub(super) fn load(
    runtime: &Runtime,
    wasm: &Bytes,
    terms: Terms,
) -> Result<(Box<Live>, Arc<Module>), LoadError> {
    let module = runtime.load(wasm, terms.metering)?;
    check_budgets(module.schema(), terms.ceiling_us).map_err(LoadError::Invalid)?;

    let live = Live {
        timer_tables: TimerTable::all_of(module.schema()),
        signed: Signed::all_of(module.schema()),
        instance: Instance::new(&module).map_err(LoadError::Host)?,
        wasm: wasm.clone(),
        terms,
        hash: terms.hash(module.hash()),
        schema_hash: module.schema_hash(),
        declarations: module.declarations().clone(),
        is_paused: false,
        restored_since: None,
    };
    Ok((Box::new(live), module))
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
