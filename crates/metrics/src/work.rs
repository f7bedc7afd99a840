//! What a world's time goes on: which reducers, and which callers.
//!
//! A module may have hundreds of the one and there is no end of the other, so only the costliest
//! are named. The figures start again at each publish.

use std::cmp::Reverse;
use std::sync::Arc;

use reprise_types::{Identity, Moment, Reducer, ReducerId, Schema};
use reprise_world::{Output, Refusal};
use serde_json::{Value as Json, json};

use super::{Family, Page};
use crate::limits::{CALLER_MEMORY, MAX_NAMED_CALLERS, MAX_NAMED_REDUCERS, MAX_WATCHED_CALLERS};

const TRANSACTIONS: Family = Family("reprise_world_transactions_total", "Runs of any reducer.");
const WORK: Family = Family("reprise_world_work_seconds_total", "Their metered work.");
const ROWS_READ: Family = Family("reprise_world_rows_read_total", "The rows that they read.");
const ROWS_WRITTEN: Family = Family(
    "reprise_world_rows_written_total",
    "The rows and events that they committed.",
);
const REDUCER_CALLS: Family = Family(
    "reprise_reducer_calls_total",
    "Runs of one of the costliest reducers.",
);
const REDUCER_FAILURES: Family = Family(
    "reprise_reducer_failures_total",
    "Those that were rolled back.",
);
const REDUCER_WORK: Family = Family("reprise_reducer_work_seconds_total", "Their metered work.");
const REDUCER_THROTTLES: Family = Family(
    "reprise_reducer_throttles_total",
    "Calls to it that were throttled, and pauses of its timers.",
);
const CALLER_WORK: Family = Family(
    "reprise_caller_work_seconds_total",
    "The work of a recent offender's costly calls to a reducer.",
);
const CALLER_THROTTLES: Family = Family(
    "reprise_caller_throttles_total",
    "That caller's calls to it that were throttled.",
);

/// What one world's reducers have done, in all and for the costliest reducers and callers.
#[derive(Clone, Default)]
pub struct Work {
    schema: Arc<Schema>,
    /// By id.
    reducers: Vec<Usage>,
    callers: Vec<Caller>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    calls: u64,
    failures: u64,
    work_us: u64,
    rows_read: u64,
    rows_written: u64,
    throttles: u64,
    last_throttled: Option<Identity>,
}

/// A caller, and the reducer that they call. With none, it is their queries that cost.
type Offence = (Identity, Option<ReducerId>);

#[derive(Clone)]
struct Caller {
    who: Offence,
    usage: Usage,
    seen_at: Moment,
}

impl Work {
    /// Counts the transactions of one batch.
    pub fn add(&mut self, schema: &Arc<Schema>, output: &Output, now: Moment) {
        if !Arc::ptr_eq(&self.schema, schema) {
            self.schema = schema.clone();
            self.reducers = vec![Usage::default(); schema.reducers.len()];
            self.callers.clear();
        }
        for run in &output.runs {
            let usage = &mut self.reducers[usize::from(run.reducer.0)];
            usage.calls += 1;
            usage.failures += u64::from(run.has_failed);
            usage.work_us += u64::from(run.work_us);
            usage.rows_read += u64::from(run.rows_read);
            usage.rows_written += u64::from(run.rows_written);
        }
        for cost in &output.costs {
            self.caller((cost.caller, Some(cost.reducer)), now).work_us += u64::from(cost.work_us);
        }
        for &Refusal { reducer, caller } in &output.refusals {
            let usage = &mut self.reducers[usize::from(reducer.0)];
            (usage.throttles, usage.last_throttled) = (usage.throttles + 1, Some(caller));
            self.caller((caller, Some(reducer)), now).throttles += 1;
        }
        for pause in &output.pauses {
            self.reducers[usize::from(pause.reducer.0)].throttles += 1;
        }
    }

    /// For the world's status.
    pub fn describe_throttled(&self) -> Json {
        let describe = |(reducer, usage): (&Reducer, &Usage)| {
            json!({
                "reducer": reducer.name,
                "throttles": usage.throttles,
                "last_caller": usage.last_throttled.map(|caller| caller.to_string()),
            })
        };
        let reducers = self.schema.reducers.iter().zip(&self.reducers);
        reducers
            .filter(|(_, it)| it.throttles > 0)
            .map(describe)
            .collect()
    }

    /// Counts a query that was refused because its viewer had read too much.
    pub fn add_throttled_reader(&mut self, viewer: Identity, now: Moment) {
        self.caller((viewer, None), now).throttles += 1;
    }

    /// A newcomer takes the place of whoever matters least, so a crowd of petty callers only ever
    /// pushes out its own members.
    fn caller(&mut self, who: Offence, now: Moment) -> &mut Usage {
        let known = self.callers.iter().position(|it| it.who == who);
        let place = known.unwrap_or_else(|| {
            self.callers.retain(|it| it.is_recent(now));
            self.callers.sort_by_key(|it| it.usage.rank());
            self.callers.truncate(MAX_WATCHED_CALLERS - 1);
            let (usage, seen_at) = (Usage::default(), now);
            self.callers.push(Caller {
                who,
                usage,
                seen_at,
            });
            self.callers.len() - 1
        });
        self.callers[place].seen_at = now;
        &mut self.callers[place].usage
    }

    /// Adds these figures to the page.
    pub fn write(mut self, world: &str, page: &mut Page, now: Moment) {
        let world = ("world", world);
        let total = |part: fn(&Usage) -> u64| self.reducers.iter().map(part).sum::<u64>();
        page.add(TRANSACTIONS, &[world], total(|it| it.calls));
        page.add_micros(WORK, &[world], total(|it| it.work_us));
        for (by, is_timer) in [("calls", false), ("timers", true)] {
            let all = self.schema.reducers.iter().zip(&self.reducers);
            let chosen = all.filter(|(it, _)| it.trigger.is_timer() == is_timer);
            let total = |part: fn(&Usage) -> u64| chosen.clone().map(|it| part(it.1)).sum::<u64>();
            page.add(ROWS_READ, &[world, ("by", by)], total(|it| it.rows_read));
            // A timer's own row is moved on or deleted before its reducer runs.
            let own_rows = u64::from(is_timer) * total(|it| it.calls);
            let written = own_rows + total(|it| it.rows_written);
            page.add(ROWS_WRITTEN, &[world, ("by", by)], written);
        }

        let mut reducers: Vec<_> = self.schema.reducers.iter().zip(&self.reducers).collect();
        reducers.retain(|(_, usage)| usage.calls > 0);
        reducers.sort_by_key(|(_, usage)| usage.rank());
        for (reducer, usage) in reducers.into_iter().take(MAX_NAMED_REDUCERS) {
            let labels = &[world, ("reducer", &reducer.name)];
            page.add(REDUCER_CALLS, labels, usage.calls);
            page.add(REDUCER_FAILURES, labels, usage.failures);
            page.add_micros(REDUCER_WORK, labels, usage.work_us);
            page.add(REDUCER_THROTTLES, labels, usage.throttles);
        }

        self.callers.retain(|it| it.is_recent(now));
        self.callers.sort_by_key(|it| it.usage.rank());
        for Caller { who, usage, .. } in self.callers.iter().take(MAX_NAMED_CALLERS) {
            let caller = who.0.to_string();
            let reducer = who.1.map_or("(query)", |id| &self.schema.reducer(id).name);
            let labels = &[world, ("reducer", reducer), ("caller", &caller)];
            page.add_micros(CALLER_WORK, labels, usage.work_us);
            page.add(CALLER_THROTTLES, labels, usage.throttles);
        }
    }
}

impl Usage {
    /// Those that have been throttled come first, and then the costliest.
    fn rank(&self) -> Reverse<(bool, u64)> {
        Reverse((self.throttles > 0, self.work_us))
    }
}

impl Caller {
    fn is_recent(&self, now: Moment) -> bool {
        now < self.seen_at + CALLER_MEMORY
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Trigger;

    use reprise_types::Type;
    use reprise_world::Cost;

    use super::*;

    fn named_callers(work: &Work, now: Moment) -> Vec<String> {
        let mut page = Page::default();
        work.clone().write("bank", &mut page, now);
        let page = page.to_string();
        let samples = page.lines().filter(|it| it.starts_with(CALLER_WORK.0));
        samples.map(str::to_owned).collect()
    }

    #[test]
    fn an_offender_is_named_first_in_a_crowd_of_any_size_and_then_forgotten() {
        let schema = Arc::new(Schema {
            reducers: vec![Reducer {
                name: "dig".into(),
                trigger: Trigger::Anyone,
                parameters: Vec::new(),
                returns: Type::UNIT,
                budget_us: None,
            }],
            ..Schema::default()
        });
        let cost = |number: u128| Cost {
            reducer: ReducerId(0),
            caller: Identity(if number % 10 == 9 {
                0xbad
            } else {
                0x10_0000 + number
            }),
            work_us: 200,
            exhausted: false,
        };
        let output = Output {
            costs: (0..10_000).map(cost).collect(),
            ..Output::default()
        };

        let mut work = Work::default();
        work.add(&schema, &output, Moment(0));
        let named = named_callers(&work, Moment(0));
        assert_eq!(named.len(), MAX_NAMED_CALLERS);
        assert!(named[0].ends_with("bad\"} 0.2"), "{named:?}");
        assert!(named_callers(&work, Moment(0) + CALLER_MEMORY).is_empty());
    }
}
