//! Times each input, for the scheduler. Every copy does, since any may be the primary.

use std::time::Duration;

use reprise_actor::{DisconnectCosts, Stopwatch, Timing, Timings};
use reprise_types::input::Batch;
use reprise_types::{LogIndex, Trigger};
use reprise_world::{HostFault, Output, World};

/// Takes metered work at its word, until the shell supplies a clock.
pub(super) struct Metered;

impl Stopwatch for Metered {
    fn start(&mut self) {}

    fn lap(&mut self, metered: Duration) -> Duration {
        metered
    }
}

/// Adds up another stopwatch's laps.
pub(super) struct Summing<'a> {
    pub stopwatch: &'a mut dyn Stopwatch,
    pub total: &'a mut Duration,
}

impl Summing<'_> {
    #[inline]
    fn lap(&mut self, metered: Duration) -> Duration {
        let lap = self.stopwatch.lap(metered);
        *self.total += lap;
        lap
    }
}

/// Runs the next part of a batch, and says whether that was the last.
pub(super) fn apply_timed(
    world: &mut World,
    (entry, batch): (LogIndex, &Batch),
    done: &mut usize,
    output: &mut Output,
    mut stopwatch: Summing<'_>,
    (timings, departures): (&mut Timings, &mut DisconnectCosts),
) -> Result<bool, HostFault> {
    let (mut place, mut runs, mut costs) = (*done, output.runs.len(), output.costs.len());
    let disconnect = world.tables().schema().reducer_for(Trigger::Disconnect);
    // What came before the entry's first input is no fault of its caller.
    stopwatch.lap(Duration::ZERO);

    world.apply_part(batch, done, output, |output| {
        // A publish empties these.
        let new_runs = output.runs.get(runs..).unwrap_or_default();
        let new_costs = output.costs.get(costs..).unwrap_or_default();
        // A `connect` that is only tried, before an HTTP call, has a cost and is no run.
        let run_us: u64 = new_runs.iter().map(|it| u64::from(it.work_us)).sum();
        let costly_us = new_costs.iter().map(|it| u64::from(it.work_us)).sum();
        let metered = Duration::from_micros(run_us.max(costly_us));
        let timing = Timing {
            elapsed: stopwatch.lap(metered),
            metered,
            has_run: !new_runs.is_empty(),
            is_exhausted: new_costs.iter().any(|it| it.exhausted),
        };
        timings.push(((entry, place), timing));
        for cost in new_costs.iter().filter(|it| Some(it.reducer) == disconnect) {
            let share = f64::from(cost.work_us) / run_us.max(costly_us).max(1) as f64;
            let own = Timing {
                elapsed: timing.elapsed.mul_f64(share),
                metered: Duration::from_micros(cost.work_us.into()),
                has_run: true,
                is_exhausted: cost.exhausted,
            };
            departures.push((cost.caller, own));
        }
        (place, runs, costs) = (place + 1, output.runs.len(), output.costs.len());
    })
}
