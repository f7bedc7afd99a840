//! The time for which a restarted world may log nothing, because its voters' calendars are far apart.
//!
//! A node's word for that is believed only while the machines' calendars bear it out. The excuse ends with the world's
//! next input, and a minute after the wait began or the storm ended, whichever is sooner.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::{LogIndex, Moment, NodeId, Timestamp, WorldId};

use crate::simulation::Simulation;

const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A minute, less what a peer's reading may be off by.
const LEAST_DISAGREEMENT: Duration = Duration::from_secs(58);

#[derive(Clone, Debug, Default)]
pub(super) struct ClockWaits {
    open: BTreeMap<WorldId, Wait>,
    /// When a world was last seen to be waiting.
    last_seen_at: Moment,
}

#[derive(Clone, Debug)]
struct Wait {
    began_at: Moment,
    /// The primary's last entry then.
    last: LogIndex,
    /// The world's time, once the entries up to that one have been run.
    time: Option<Timestamp>,
}

impl Simulation {
    pub(crate) fn hear_of_clock_wait(&mut self, node: NodeId, world: WorldId) {
        if self.may_calendars_disagree() {
            let wait = Wait {
                began_at: self.now(),
                last: self.checker.ledger.last_entry(node, world),
                time: None,
            };
            self.storm.clock_waits.open.insert(world, wait);
        }
    }

    /// Returns the moment from which progress is owed, as yet.
    pub(crate) fn review_clock_waits(&mut self) -> Moment {
        let (now, ends, waits) = (self.now(), self.storm.ends, &mut self.storm.clock_waits);
        waits.open.retain(|&world, wait| {
            let Ok(history) = self.checker.history(world) else {
                return false;
            };
            let has_run_all = history.entries() >= wait.last.0;
            let has_gone_on =
                has_run_all && history.time() > *wait.time.get_or_insert(history.time());
            !has_gone_on && now <= wait.began_at.min(ends) + LONGEST_WAIT
        });
        if !waits.open.is_empty() {
            waits.last_seen_at = now;
        }
        waits.last_seen_at.max(ends)
    }

    /// A node that withholds a leap goes by another time than its calendar's.
    fn may_calendars_disagree(&self) -> bool {
        let readings = (self.machines.iter()).map(|it| it.clock.calendar(self.now()));
        let extremes = readings.clone().min().zip(readings.max());
        let mut processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        extremes.is_some_and(|(earliest, latest)| latest.since(earliest) > LEAST_DISAGREEMENT)
            || processes.any(|it| it.has_clock_alarm)
    }
}
