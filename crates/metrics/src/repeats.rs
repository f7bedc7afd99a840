//! How a world's repeating timers fare: how late they run, and which keep failing.
//!
//! A tick that fails changes nothing, so what made it fail usually stays, and the world stands still. Each row is
//! followed by itself, since a game may have a tick for each zone. These figures outlast the world's sleep.

use std::collections::BTreeMap;

use reprise_types::{Failure, IndexId, Schema, TableId, Timestamp};
use reprise_world::{Output, Repeat};
use serde_json::{Value as Json, json};

use crate::limits::{FAILURES_TO_ALARM, MAX_FOLLOWED_TIMERS, MAX_NAMED_REDUCERS};
use crate::{Family, Histogram, Page};

const LATENESS: Family = Family(
    "reprise_world_tick_lateness_seconds",
    "How long after it was due each run of a repeating timer was given its time.",
);

/// The figures of one world's repeating timers.
#[derive(Default)]
pub struct Repeats {
    lateness: Option<Box<Histogram>>,
    /// The tables that have a timer whose last run failed.
    failing: BTreeMap<TableId, FailingTable>,
}

struct FailingTable {
    table: String,
    reducer: String,
    /// By primary key.
    streaks: BTreeMap<Vec<u8>, Streak>,
}

/// A timer's failures since it last succeeded.
struct Streak {
    failures: u64,
    since: Timestamp,
    last: Failure,
}

impl Repeats {
    /// Counts some batches that ended at `time`. Returns the reducers that have begun to keep failing, with their errors.
    pub fn add(
        &mut self,
        schema: &Schema,
        output: &Output,
        time: Timestamp,
    ) -> Vec<(String, String)> {
        if output.published {
            self.failing.clear();
        }
        let mut news = Vec::new();
        for run in &output.repeats {
            self.lateness.get_or_insert_default().record(run.lateness);
            if run.failure.is_some() || self.failing.contains_key(&run.table) {
                news.extend(self.follow(schema, run, time));
            }
        }
        news
    }

    fn follow(
        &mut self,
        schema: &Schema,
        run: &Repeat,
        time: Timestamp,
    ) -> Option<(String, String)> {
        let (declared, mut key) = (schema.table(run.table), Vec::new());
        declared.write_key(&mut key, IndexId::PRIMARY, &run.row);
        let table = self
            .failing
            .entry(run.table)
            .or_insert_with(|| FailingTable {
                table: declared.name.clone(),
                reducer: schema.reducer(run.reducer).name.clone(),
                streaks: BTreeMap::new(),
            });
        let was_alarming = table.alarming().next().is_some();
        let earlier = table.streaks.remove(&key);
        let failure = run.failure.as_deref()?;
        if table.streaks.len() == MAX_FOLLOWED_TIMERS {
            return None;
        }
        let (failures, since) = earlier.map_or((1, time), |it| (it.failures + 1, it.since));
        let last = failure.clone();
        table.streaks.insert(
            key,
            Streak {
                failures,
                since,
                last,
            },
        );
        (failures == FAILURES_TO_ALARM && !was_alarming)
            .then(|| (table.reducer.clone(), failure.message.clone()))
    }

    /// Forgets the timers that have been deleted. Returns whether any that has failed is left.
    pub fn retain(&mut self, exists: impl Fn(TableId, &[u8]) -> bool) -> bool {
        self.failing.retain(|&id, table| {
            table.streaks.retain(|key, _| exists(id, key));
            !table.streaks.is_empty()
        });
        !self.failing.is_empty()
    }

    /// The tables whose timers keep failing, each with the one that has failed most.
    fn worst(&self) -> impl Iterator<Item = (&FailingTable, &Streak)> {
        let tables = self.failing.values();
        let worst = tables.filter_map(|it| Some((it, it.alarming().max_by_key(|it| it.failures)?)));
        worst.take(MAX_NAMED_REDUCERS)
    }

    /// For the world's status.
    pub fn describe_failing(&self) -> Json {
        let describe = |(table, streak): (&FailingTable, &Streak)| {
            json!({
                "table": table.table,
                "reducer": table.reducer,
                "failures": streak.failures,
                "since": streak.since,
                "kind": streak.last.kind,
                "error": streak.last.message,
            })
        };
        self.worst().map(describe).collect()
    }

    /// How many of those that are followed keep failing.
    pub fn count_failing(&self) -> u64 {
        self.failing
            .values()
            .flat_map(FailingTable::alarming)
            .count() as u64
    }

    /// Adds the lateness, if a repeating timer has run.
    pub fn write_lateness(&self, world: &str, page: &mut Page) {
        if let Some(lateness) = &self.lateness {
            page.add_histogram(LATENESS, &[("world", world)], lateness);
        }
    }
}

impl FailingTable {
    fn alarming(&self) -> impl Iterator<Item = &Streak> {
        (self.streaks.values()).filter(|it| it.failures >= FAILURES_TO_ALARM)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_types::{
        FailureKind, Field, Index, Reducer, ReducerId, Table, TableKind, Trigger, Type, Visibility,
    };

    use super::*;

    fn schema() -> Schema {
        let zone = Table {
            name: "zone".into(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: vec![Field::new("id", Type::U8), Field::new("turn", Type::U8)],
            indexes: vec![Index {
                name: "id".into(),
                columns: vec![0],
                unique: true,
            }],
            auto_increment: None,
        };
        let tick = Reducer {
            name: "tick".into(),
            trigger: Trigger::Timer,
            parameters: Vec::new(),
            returns: Type::UNIT,
            budget_us: None,
        };
        Schema {
            tables: vec![zone],
            reducers: vec![tick],
        }
    }

    /// Runs the ticks of the zones up to 100, at a time that is also in their rows. Returns how many alarms are new.
    fn turn(repeats: &mut Repeats, time: u8, fails: impl Fn(u8) -> bool) -> usize {
        let run = |zone| Repeat {
            table: TableId(0),
            reducer: ReducerId(0),
            row: [zone, time][..].into(),
            lateness: Duration::from_millis(4),
            failure: fails(zone).then(|| {
                let (kind, message) = (FailureKind::OutOfBudget, format!("zone {zone}"));
                Box::new(Failure { kind, message })
            }),
        };
        let output = Output {
            repeats: (0..100).map(run).collect(),
            ..Output::default()
        };
        let news = repeats.add(&schema(), &output, Timestamp(time.into()));
        repeats.retain(|_, _| true);
        news.len()
    }

    fn page(repeats: &Repeats) -> String {
        let mut page = Page::default();
        repeats.write_lateness("west", &mut page);
        page.to_string()
    }

    #[test]
    fn one_timer_that_keeps_failing_shows_among_many_that_succeed_until_it_succeeds() {
        let mut repeats = Repeats::default();

        let news = [1, 2, 3, 4].map(|time| turn(&mut repeats, time, |zone| zone == 7));

        assert_eq!(news, [0, 0, 1, 0]);
        let shown = &repeats.describe_failing()[0];
        assert_eq!(
            (&shown["failures"], &shown["since"]),
            (&json!(4), &json!(1))
        );
        assert_eq!(shown["error"], "zone 7");
        assert_eq!(repeats.count_failing(), 1);
        turn(&mut repeats, 5, |_| false);
        assert_eq!(repeats.describe_failing(), json!([]));
        assert_eq!(repeats.count_failing(), 0);
    }

    #[test]
    fn timers_that_fail_now_and_then_ring_no_alarm() {
        let mut repeats = Repeats::default();

        let news = (0..30).map(|time| turn(&mut repeats, time, |zone| (zone + time) % 3 > 0));

        assert_eq!(news.sum::<usize>(), 0);
    }

    #[test]
    fn a_bounded_number_are_followed_and_a_deleted_one_is_forgotten() {
        let mut repeats = Repeats::default();

        let news = (0..5).map(|time| turn(&mut repeats, time, |_| true));

        assert_eq!(news.sum::<usize>(), 1);
        assert_eq!(repeats.count_failing(), 8);
        assert!(repeats.retain(|_, key| key == [3]));
        assert_eq!(repeats.describe_failing()[0]["error"], "zone 3");
        assert!(!repeats.retain(|_, _| false));
    }

    #[test]
    fn each_run_counts_towards_the_lateness() {
        let mut repeats = Repeats::default();
        assert_eq!(page(&repeats), "");

        turn(&mut repeats, 1, |_| false);

        let page = page(&repeats);
        assert!(page.contains(r#"le="0.003"} 0"#) && page.contains(r#"le="0.005"} 100"#));
    }
}
