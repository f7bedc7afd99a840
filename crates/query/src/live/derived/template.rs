//! A derived query, planned once for all who watch one like it.
//!
//! Watchers' queries mostly differ only in their innermost subqueries, as in `WHERE owner = :caller`. Those are a
//! watcher's *keys*. The rest is its *template*: a chain of stages, each of which is tested against what earlier ones
//! have found, and an end. So a move reads nothing of a watcher's own query, and equal templates are one in memory.

use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::FixedState;
use reprise_store::Tables;
use reprise_types::Error;
use smallvec::SmallVec;

use crate::Budget;
use crate::live::LiveQuery;
use crate::live::audit::{check, seal_of};
use crate::live::form::Form;
use crate::live::probes::{Gives, Key, ProbeId, Probes};
use crate::live::query::{Definition, Link, OUTPUT, PARTNER};
use crate::plan::{Filter, Selection};

#[derive(PartialEq, Eq, Hash)]
pub(super) struct Plan {
    /// One for each subquery, after those of the subqueries inside it. There is none where a watcher has a key.
    pub(super) stages: Vec<Option<(Stage, Gives)>>,
    pub(super) output: Stage,
    partner: Option<(Stage, Link)>,
    pub(super) totals: Option<Form>,
    pub(super) is_on_events: bool,
}

/// A selection, and where the answers to its subqueries come from.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Stage {
    /// Its subqueries are [hollow](Filter::hollow).
    pub(super) rows: Selection,
    /// The places of their stages, in the order in which they are written.
    pub(super) inputs: SmallVec<[usize; 4]>,
    /// Its comparisons and listed values.
    pub(super) size: usize,
}

#[derive(Clone)]
pub(super) struct Template {
    pub(super) plan: Arc<Plan>,
    /// It tells the templates that are in use apart.
    pub(super) number: u64,
}

/// Those that are in use.
pub(super) struct Templates {
    /// Each with its number, its seal and how many feeds have it.
    all: HashMap<Arc<Plan>, (u64, u64, usize), FixedState>,
    issued: u64,
}

impl Plan {
    /// Takes a query apart. Its keys come in the order of their stages.
    pub(super) fn of(query: &LiveQuery) -> (Self, Vec<Key>) {
        let (mut stages, mut keys) = (Vec::new(), Vec::new());
        let mut stage = |side| Stage::of(query.side(side), &mut stages, &mut keys);
        let output = stage(OUTPUT);
        let partner = query.link().map(|link| (stage(PARTNER), *link));
        let plan = Self {
            stages,
            output,
            partner,
            totals: query.totals().cloned(),
            is_on_events: query.is_on_events(),
        };
        (plan, keys)
    }

    /// Whether it has a limit or totals, and so comes to no plain query.
    pub(super) fn has_own_end(&self) -> bool {
        self.output.rows.top.is_some() || self.totals.is_some()
    }

    /// The stages that the end is made of.
    pub(super) fn sides(&self) -> impl Iterator<Item = &Stage> {
        let partner = self.partner.iter().map(|it| &it.0);
        [&self.output].into_iter().chain(partner)
    }

    /// The plain query that it comes to for a feed that has these probes.
    pub(super) fn plain(
        &self,
        inputs: &[ProbeId],
        read: (&Probes, &Tables),
        budget: &mut Budget,
    ) -> Result<LiveQuery, Error> {
        let output = self.output.filled_in(inputs, read, budget)?;
        let join = match &self.partner {
            Some((stage, link)) => Some((stage.filled_in(inputs, read, budget)?, *link)),
            None => None,
        };
        let definition = Definition::new(output, join, None);
        Ok(LiveQuery::new(read.1.schema(), definition))
    }
}

impl Stage {
    /// Appends the stages and the keys of its subqueries.
    fn of(rows: &Selection, stages: &mut Vec<Option<(Self, Gives)>>, keys: &mut Vec<Key>) -> Self {
        let mut inputs = SmallVec::new();
        for subquery in rows.filter.subqueries() {
            let (rows, gives) = match subquery.is_count() {
                true => (&subquery.rows, Gives::Count),
                false => (&subquery.rows, Gives::Values(subquery.column)),
            };
            let stage =
                (rows.filter.has_subqueries()).then(|| (Self::of(rows, stages, keys), gives));
            if stage.is_none() {
                let rows = limited(rows, rows.filter.clone());
                keys.push(Key { rows, gives });
            }
            inputs.push(stages.len());
            stages.push(stage);
        }
        let filter = rows.filter.hollow();
        Self {
            size: filter.size(),
            rows: Selection {
                filter,
                ..rows.clone()
            },
            inputs,
        }
    }

    /// Its selection, with what a feed's probes have found in place of its subqueries.
    pub(super) fn filled_in(
        &self,
        inputs: &[ProbeId],
        (probes, tables): (&Probes, &Tables),
        budget: &mut Budget,
    ) -> Result<Selection, Error> {
        let mut answers = self.inputs.iter().map(|&it| inputs[it]);
        let filter = self.rows.filter.replace(&mut |test| match test {
            Filter::Subquery(subquery) => {
                let probe = probes.get(answers.next().expect("each subquery has a probe"));
                subquery.answered(probe.values().found(), tables.schema(), budget)
            }
            _ => Ok(test.clone()),
        })?;
        Ok(limited(&self.rows, filter))
    }
}

/// The first rows of a selection under another filter. A limit of none needs no list.
fn limited(rows: &Selection, filter: Filter) -> Selection {
    match &rows.top {
        Some(top) if top.limit == 0 => rows.with_filter(Filter::NEVER),
        top => Selection {
            top: top.clone(),
            ..rows.with_filter(filter)
        },
    }
}

impl Templates {
    pub(super) fn new(hasher: FixedState) -> Self {
        let (all, issued) = (HashMap::with_hasher(hasher), 0);
        Self { all, issued }
    }

    pub(super) fn hold(&mut self, plan: Plan) -> Template {
        let entry = self.all.entry(Arc::new(plan));
        let plan = entry.key().clone();
        let (number, _, holds) = entry.or_insert_with(|| {
            self.issued += 1;
            (self.issued, seal_of(&plan), 0)
        });
        *holds += 1;
        let number = *number;
        Template { plan, number }
    }

    pub(super) fn release(&mut self, template: &Template) {
        self.check(template);
        let (.., holds) = self.all.get_mut(&template.plan).expect("it was checked");
        *holds -= 1;
        if *holds == 0 {
            self.all.remove(&template.plan);
        }
    }

    /// It panics if a bit has flipped in the template.
    pub(super) fn check(&self, template: &Template) {
        let known = self.all.get(&template.plan).map(|it| (it.0, it.1));
        check(
            known == Some((template.number, seal_of(&template.plan))),
            "template",
        );
    }
}

#[cfg(test)]
impl Template {
    pub(super) fn flip_bit(&mut self, query: &LiveQuery) {
        let (mut plan, _) = Plan::of(query);
        plan.output.inputs[0] ^= 1;
        self.plan = Arc::new(plan);
    }
}
