//! The new module at work on the old tables, before it is live.

use std::sync::Arc;

use reprise_sandbox::{CallContext, Emitted, LoadError};
use reprise_store::{Change, Frontier, Functions, Migration, Store, Tables};
use reprise_types::upgrade::{KeptValues, Plan, Version, review};
use reprise_types::{Features, Identity, Position, Revision, Timestamp};

use super::{Candidate, Rekeying};
use crate::game::FailedTimers;
use crate::game::publish::load;
use crate::game::{Game, Live};
use crate::limits::{FOLLOW_SLACK_BYTES, FOLLOW_US, FOLLOW_US_PER_CHANGE, FUNCTION_US_PER_KIB};

pub(super) struct Conversion {
    converter: Converter,
    pub(super) migration: Migration,
    /// What the present input has changed so far.
    pub(super) unfollowed: Vec<Change>,
    /// Whether it has been given the index predicates of its tables, which not every copy need have.
    pub(super) is_partial: bool,
}

/// The new module, and what its migration functions see of the world: nothing.
struct Converter {
    live: Box<Live>,
    void: Box<Store>,
    revision: Revision,
    /// The values that its functions must leave alone.
    kept: Option<KeptValues>,
}

impl Conversion {
    /// Loads the module and makes the plan. It reads no rows yet. If `is_reviewed`, the module's
    /// declarations are first [reviewed](review) against the live module's.
    pub(super) fn new(
        candidate: &Candidate,
        game: &Game,
        is_reviewed: bool,
        revision: Revision,
    ) -> Result<Self, LoadError> {
        let (live, module) = load(&game.runtime, &candidate.wasm, candidate.terms)?;
        let (schema, consents) = (game.tables().schema(), &candidate.destroy);
        if let Some(declarations) = game.declarations().filter(|_| is_reviewed) {
            let version = Version {
                schema,
                declarations,
            };
            review(version, module.version(), consents, revision)?;
        }
        let new = module.schema().clone();
        let plan = Arc::new(Plan::at(
            revision,
            schema.clone(),
            new.clone(),
            module.heritage(),
        )?);
        Ok(Self {
            converter: Converter {
                live,
                void: Box::new(Store::new(new)),
                revision: for_functions(revision),
                kept: Some(KeptValues::new(plan.clone(), consents, revision)),
            },
            migration: Migration::new(plan, revision),
            is_partial: false,
            unfollowed: Vec::new(),
        })
    }

    /// What a world's failed timers become at the switch.
    pub(super) fn convert_failed_timers(
        &mut self,
        timers: &FailedTimers,
        rekeying: &Rekeying,
        revision: Revision,
    ) -> Result<FailedTimers, LoadError> {
        // No client reads them, so a function may change any of their values.
        let (plan, kept) = (self.migration.plan(), self.converter.kept.take());
        let converted =
            (self.converter).lend(|functions| timers.upgraded(plan, rekeying, revision, functions));
        self.converter.kept = kept;
        converted
    }

    /// Whether its functions run as those of one that began at `revision` would.
    pub(super) fn suits(&self, revision: Revision) -> bool {
        self.converter.revision == for_functions(revision)
    }

    /// Converts a slice, and says whether it was the last.
    pub(super) fn advance(&mut self, budget_us: u32, tables: &Tables) -> Result<bool, LoadError> {
        (self.converter).lend(|functions| self.migration.advance(budget_us, tables, functions))
    }

    pub(super) fn catch_up(
        &mut self,
        frontier: Frontier,
        tables: &Tables,
        quota: Option<u64>,
    ) -> Result<(), LoadError> {
        self.bound_memory(tables, quota);
        (self.converter).lend(|functions| self.migration.catch_up(frontier, tables, functions))
    }

    /// No budget pays for this, so it has bounds of its own.
    pub(super) fn follow(
        &mut self,
        tables: &Tables,
        quota: Option<u64>,
        draft_room: Option<u64>,
    ) -> Result<(), LoadError> {
        let changes = std::mem::take(&mut self.unfollowed);
        if changes.is_empty() {
            return Ok(());
        }
        self.bound_memory(tables, quota);
        let (mut most_bytes, mut left_us) = (u64::MAX, u64::MAX);
        if Features::at(self.converter.revision).bounded_conversion {
            most_bytes = room(tables, quota);
            left_us = FOLLOW_US + FOLLOW_US_PER_CHANGE * changes.len() as u64;
        }

        self.migration.bound_drafts(draft_room);
        self.converter.lend(|functions| {
            (self.migration).follow(&changes, tables, most_bytes, &mut |reducer, row| {
                let (converted, work_us) = functions(reducer, row)?;
                left_us = left_us.checked_sub(work_us.into()).ok_or_else(too_slow)?;
                Ok((converted, work_us))
            })
        })
    }

    /// Under earlier revisions an upgrade must go on, even when its rows cannot be kept. Later ones give
    /// it up instead, and count its indexes, which a hollow migration does not.
    fn bound_memory(&mut self, tables: &Tables, quota: Option<u64>) {
        if !Features::at(self.converter.revision).bounded_conversion {
            self.migration.set_room(room(tables, quota));
        }
    }

    pub(super) fn finish(mut self, old: &Tables) -> Result<(Box<Live>, Store), LoadError> {
        (self.converter).lend(|functions| self.migration.fill(old, functions))?;
        let store = Store::holding(self.migration.finish(old));
        Ok((self.converter.live, store))
    }
}

impl Converter {
    /// A function's answer depends on its row alone, so it does not matter when it is asked, or how
    /// often.
    fn lend<T>(&mut self, borrow: impl FnOnce(&mut Functions<'_, LoadError>) -> T) -> T {
        let schema = self.void.tables().schema().clone();
        borrow(&mut |reducer, arguments| {
            let size_us = match Features::at(self.revision).large_migration_rows {
                true => (arguments.len() >> 10) as u32 * FUNCTION_US_PER_KIB,
                false => 0,
            };
            let context = CallContext {
                reducer,
                arguments,
                caller: Identity::WORLD,
                session: None,
                sequence: None,
                time: Timestamp(0),
                position: Position(0),
                seed: [0; 16],
                budget_us: self.live.budget_us(schema.reducer(reducer)) + size_us,
                revision: self.revision,
            };
            let instance = &mut self.live.instance;
            let finished = instance.call(&mut self.void, context, &mut Emitted::default())?;
            self.void.rollback();

            let name = &schema.reducer(reducer).name;
            match finished.result {
                Ok(row) => {
                    if let Some(kept) = &self.kept {
                        kept.check(reducer, arguments, &row)?;
                    }
                    Ok((row, finished.work_us))
                }
                Err(failure) => {
                    Err(format!("`{name}` failed on a row: {}", failure.message).into())
                }
            }
        })
    }
}

/// The most that the converted rows may come to between two steps.
fn room(tables: &Tables, quota: Option<u64>) -> u64 {
    let room = quota
        .unwrap_or(u64::MAX)
        .max(tables.logical_bytes() + tables.index_bytes());
    room.saturating_add(FOLLOW_SLACK_BYTES)
}

/// The revision that migration functions run under, in a world that is at `revision`. A conversion
/// begins again when this changes, so it rises only with which functions run, and what they can do.
fn for_functions(revision: Revision) -> Revision {
    let changes = [
        Features::SINCE.large_migration_rows,
        Features::SINCE.migrations_see_only_rows,
        Features::SINCE.migrations_run_once,
        Features::SINCE.retires_names,
    ];
    let reached = changes.into_iter().filter(|&it| it <= revision);
    reached.max().unwrap_or(Revision::FIRST)
}

fn too_slow() -> LoadError {
    let problem = "the migration functions could not keep up with the rows that one call wrote; \
                   make them cheaper, or publish again when no such call is made";
    LoadError::Invalid(problem.into())
}
