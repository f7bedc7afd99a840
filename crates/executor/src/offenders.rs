//! Putting into words what a world has throttled, for the operator.

use reprise_types::Schema;
use reprise_world::{Output, Pause, Refusal};

/// Only the first refusal is put into words, since a flood is refused thousands of times.
pub(super) fn describe(output: &Output, schema: &Schema) -> impl Iterator<Item = String> {
    let calls = output.refusals.first().map(|&Refusal { reducer, caller }| {
        let name = &schema.reducer(reducer).name;
        format!("calls to `{name}` by {caller} have been taking too much of the world's time")
    });
    let timers = output.pauses.iter().map(|&Pause { reducer, .. }| {
        let name = &schema.reducer(reducer).name;
        format!("timers for `{name}` use up their budget, or are set faster than they can fire")
    });
    calls.into_iter().chain(timers)
}
