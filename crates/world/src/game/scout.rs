//! Running calls ahead of their turn on a frozen view, only to learn which rows they read.
//!
//! Each call is rolled back, and none sees what the inputs before it will do. So the answer is a guess, which is good
//! for rows that a call finds by its arguments, its random numbers and rows that seldom change.

use std::sync::Arc;

use reprise_sandbox::{CallContext, DEFAULT_BUDGET_US, Emitted, Instance, Module, OutsideCall};
use reprise_store::{Lookups, Store, Tables};
use reprise_types::input::{Batch, Call, Input};
use reprise_types::{Identity, Position, ReducerId, Revision, SessionId};
use rustc_hash::FxHashMap;

use super::Rules;
use crate::World;
use crate::limits::{MAX_SCOUTED_LOOKUPS, SCOUTED_TRIALS};
use crate::outside::Outside;

/// All that calls need of a world, as it once was. Any thread may use it.
pub struct ScoutView {
    tables: Tables,
    module: Arc<Module>,
    ceiling_us: u32,
    outside: Arc<Outside>,
    callers: FxHashMap<SessionId, Identity>,
    position: Position,
    revision: Revision,
}

/// Runs calls on a [`ScoutView`].
pub struct ScoutRunner<'a> {
    view: &'a ScoutView,
    store: Box<Store>,
    /// `None` if the host could not make one.
    instance: Option<Instance>,
    least_lookups: usize,
    /// By reducer, how many of its calls in a row have made fewer.
    light_calls: Vec<usize>,
}

impl World {
    /// Whether it has a module that is cheap to make more instances of.
    pub fn can_be_scouted(&self) -> bool {
        matches!(self.game.rules, Rules::Module(_)) && self.game.declared_memory_bytes().is_none()
    }

    /// Freezes a world that [can be scouted](Self::can_be_scouted).
    pub fn scout_view(&self) -> ScoutView {
        let Rules::Module(live) = &self.game.rules else {
            unreachable!("only a module is scouted")
        };
        ScoutView {
            tables: self.tables().clone(),
            module: live.instance.shared_module().clone(),
            ceiling_us: live.terms.ceiling_us,
            outside: self.game.outside.clone(),
            callers: self.sessions.callers().collect(),
            position: self.position(),
            revision: self.revision(),
        }
    }
}

impl ScoutView {
    /// It passes over the reducers whose calls keep making fewer than `least_lookups`.
    pub fn runner(&self, least_lookups: usize) -> ScoutRunner<'_> {
        let mut store = Box::new(Store::holding(self.tables.clone()));
        store.record_lookups();
        ScoutRunner {
            view: self,
            store,
            instance: Instance::new(&self.module).ok(),
            least_lookups,
            light_calls: vec![0; self.tables.schema().reducers.len()],
        }
    }
}

impl ScoutRunner<'_> {
    /// Where the sessions' calls in a batch are likely to look.
    pub fn lookups_of(&mut self, batch: &Batch) -> Lookups {
        let mut all = Lookups::default();
        for input in &batch.inputs {
            if let Input::Call(call) = input
                && all.len() < MAX_SCOUTED_LOOKUPS
                && let Some(reducer) = self.run(call, batch)
            {
                let (lookups, light_calls) = (self.store.take_lookups(), &mut self.light_calls);
                let light_calls = &mut light_calls[usize::from(reducer.0)];
                if lookups.len() < self.least_lookups {
                    *light_calls += 1;
                } else {
                    *light_calls = 0;
                    all.extend_to(MAX_SCOUTED_LOOKUPS, &lookups);
                }
            }
        }
        all
    }

    /// Returns the call's reducer, if it has been run.
    fn run(&mut self, call: &Call, batch: &Batch) -> Option<ReducerId> {
        let (view, invocation) = (self.view, call.invocation.as_ref()?);
        let (schema, caller) = (view.tables.schema(), *view.callers.get(&call.session)?);
        let id = schema.callable(invocation.target().0, caller).ok()?;
        let reducer = schema.reducer(id);
        if self.light_calls[usize::from(id.0)] >= SCOUTED_TRIALS {
            return None;
        }
        reducer.check_arguments(&invocation.arguments).ok()?;

        let instance = self.instance.as_mut()?;
        if let Some(outside) = instance.outside() {
            *outside = OutsideCall {
                surroundings: Some(view.outside.clone()),
                ..OutsideCall::default()
            };
        }
        let context = CallContext {
            reducer: id,
            arguments: &invocation.arguments,
            caller,
            session: Some(call.session),
            sequence: Some(call.sequence),
            time: batch.time,
            position: view.position,
            seed: batch.seed,
            budget_us: (reducer.budget_us).unwrap_or(DEFAULT_BUDGET_US.min(view.ceiling_us)),
            revision: view.revision,
        };
        // Whatever goes wrong here, the world will meet it for itself.
        _ = instance.call(&mut self.store, context, &mut Emitted::default());
        self.store.rollback();
        Some(id)
    }
}
