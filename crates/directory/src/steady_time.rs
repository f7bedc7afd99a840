//! The cluster's *steady time*: how long its directory has had a primary, by clocks that cannot be set.
//!
//! A world's own time leaps when the calendars do, and its log cannot tell that from a lull. Steady time passes in a
//! lull, and not in a leap or an outage. It may fall behind real time, and never gains on it.

use std::time::Duration;

use reprise_store::{Store, Tables, WriteError};
use reprise_types::input::Invocation;
use reprise_types::{Data, Field, Type};

use super::get;
use super::schema::{Rule, STEADY_TIME};

/// The key of the only row.
const ROW: u64 = 0;

/// The cluster's steady time.
pub fn steady_time(tables: &Tables) -> Duration {
    get(tables, STEADY_TIME, ROW).map_or(Duration::ZERO, |(_, time): (u64, Duration)| time)
}

/// Adds a span that has passed since the caller saw the steady time at `seen`, unless that has moved meanwhile.
pub fn add_steady_time(seen: Duration, passed: Duration) -> Invocation {
    Rule::AddSteadyTime.call(&(seen, passed))
}

pub(super) fn parameters() -> Vec<Field> {
    ["seen", "passed"]
        .map(|it| Field::new(it, Type::Duration))
        .into()
}

pub(super) fn add(
    store: &mut Store,
    (seen, passed): (Duration, Duration),
) -> Result<(), WriteError> {
    if steady_time(store.tables()) == seen {
        store.upsert(STEADY_TIME, &(ROW, seen + passed).to_packed())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_counts_once_however_many_primaries_report_it() {
        let (mut store, span) = (Store::new(crate::schema()), Duration::from_secs(600));

        for seen in [Duration::ZERO, Duration::ZERO, span, Duration::ZERO] {
            add(&mut store, (seen, span)).unwrap();
        }

        assert_eq!(steady_time(store.tables()), span * 2);
    }
}
