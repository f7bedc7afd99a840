//! Holds migration functions to the values of the columns that keep their name and type.
//!
//! No client can tell that such a column has been converted, and the world cannot tell new units from a gift to every
//! player. So a function may change one only if the publisher says so.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Plan;
use super::consent::reuse_advice;
use crate::{Features, ReducerId, Revision, TableId, row};

/// The columns that an upgrade's functions must leave as they are.
pub struct KeptValues {
    plan: Arc<Plan>,
    by_function: BTreeMap<ReducerId, KeptColumns>,
}

struct KeptColumns {
    old: TableId,
    new: TableId,
    /// Each column's old place and its new one.
    places: Vec<(u16, u16)>,
}

impl KeptValues {
    /// Those of a plan that `consents` do not [give away](super::reuse).
    pub fn new(plan: Arc<Plan>, consents: &[String], revision: Revision) -> Self {
        let consents = BTreeSet::from_iter(consents.iter().map(String::as_str));
        let descents = plan
            .descents()
            .filter(|_| Features::at(revision).retires_names);
        let by_function = descents.filter_map(|(new, descent)| {
            let (function, old) = (descent.function?, descent.from);
            let places = descent.unconverted(plan.old.table(old), plan.new.table(new), &consents);
            (!places.is_empty()).then_some((function, KeptColumns { old, new, places }))
        });
        let by_function = by_function.collect();
        Self { plan, by_function }
    }

    /// Fails if a function has changed one of them in a checked row. A malformed result is for the store to refuse.
    pub fn check(&self, function: ReducerId, row: &[u8], result: &[u8]) -> Result<(), String> {
        let Some(kept) = self.by_function.get(&function) else {
            return Ok(());
        };
        let (old, new) = (self.plan.old.table(kept.old), self.plan.new.table(kept.new));
        if row::check(&new.columns, result).is_err() {
            return Ok(());
        }
        let before = row::Located::new(&old.columns, row);
        let after = row::Located::new(&new.columns, result);
        let changed = kept
            .places
            .iter()
            .filter(|(from, to)| before.column(*from) != after.column(*to));
        let name =
            |&(_, to): &(u16, u16)| format!("{}.{}", new.name, new.columns[usize::from(to)].name);
        match &Vec::from_iter(changed.map(name))[..] {
            [] => Ok(()),
            names => Err(format!(
                "`{}` changes values of `{}`, which keeps its name and type, so an earlier client would take \
                 the new values for the old. {}",
                self.plan.new.reducer(function).name,
                names.join("`, `"),
                reuse_advice(names)
            )),
        }
    }
}
