//! What a restore says of the messages and calls that wait in a new world, and of those that it does not undo.

use reprise_past::{Past, Point, State};
use serde_json::{Value as Json, json};

use crate::output::table;

/// What a new world's outbox begins with, or null if its module has nothing to do with the outside.
pub(super) fn held(state: &State) -> Json {
    let then = state.world.outside();
    match then.news() > 0 || state.world.can_reach_outside() {
        true => json!({"held": true, "waiting": then.outbox.waiting(), "crossed": []}),
        false => Json::Null,
    }
}

/// The same, with what passed between the old world and the outside after the state.
pub(super) fn crossed_since(past: &Past, state: &State, at: Point) -> Json {
    let mut shown = held(state);
    // What follows the point may be the very input that no one can run.
    if at != Point::End && !shown.is_null() {
        let crossings = || past.crossings_after(&state.world);
        let crossed = past
            .may_run_on
            .then(|| crate::past::live::guarded("--at", crossings).ok());
        shown["crossed"] = json!(crossed.flatten());
    }
    shown
}

/// Adds all that passed in a later life, which the restore undoes too.
pub(super) fn add_crossings_of(later: &Past, shown: &mut Json) {
    let crossings = || {
        let first = later.recording.origins()?.first().copied();
        first.map_or(Ok(Vec::new()), |it| {
            later.crossings_after(&later.load(&it)?)
        })
    };
    if let Some(Json::Array(all)) = shown.get_mut("crossed") {
        match later
            .may_run_on
            .then(|| crate::past::live::guarded("--at", crossings))
        {
            Some(Ok(more)) => all.extend(more),
            _ => shown["crossed"] = Json::Null,
        }
    }
}

/// That, for people.
pub(super) fn describe(outbox: &Json) -> String {
    if outbox.is_null() {
        return String::new();
    }
    let crossed = describe_crossed(outbox["crossed"].as_array());
    format!(
        "\nits outbox is held, with {} waiting, until `reprise outbox release`{crossed}",
        outbox["waiting"]
    )
}

/// The lines that list the first of these crossings, if there are any.
pub(crate) fn describe_crossed(all: Option<&Vec<Json>>) -> String {
    const SHOWN: usize = 20;
    let Some(all) = all else {
        return "\nwhat crossed after that point could not be read".to_owned();
    };
    if all.is_empty() {
        return String::new();
    }
    format!(
        "\n{} crossed after that point, and a service or a live world keeps their effects; --json lists them\n{}",
        all.len(),
        table(
            &["position", "direction", "peer", "what", "value"],
            &all[..all.len().min(SHOWN)]
        )
    )
}
