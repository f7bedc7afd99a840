//! What only the live world can say about its recording: whether that has all of it.

use anyhow::{Context, Result};
use reprise_past::{Past, Point, State, Unrecorded};
use reprise_types::Position;

use crate::api::{Request, Target};
use crate::output::{list, plain};

/// A recording that ends before the time asked for will do if the world has been idle ever since.
pub(crate) fn state_at(past: &Past, point: Point, live: &Target) -> Result<State> {
    if point == Point::End {
        past.recording.check_end()?;
    }
    guarded("--at", || past.state_at(point)).or_else(|error| {
        if let Some(&Unrecorded::LaterTime(end)) = error.downcast_ref()
            && let Some(hash) = hash_if_at(end, live)
        {
            let state = past.state_at(Point::Position(end))?;
            if state.world.hashes().state.to_string() == hash {
                return Ok(state);
            }
        }
        Err(error)
    })
}

/// As [`reprise_past::guarded`], and an input that aborts this program is named too.
pub(crate) fn guarded<T>(flag: &str, replay: impl FnOnce() -> Result<T>) -> Result<T> {
    reprise_server::name_input_on_abort();
    reprise_past::guarded(flag, replay)
}

/// The live world's hash, if it can be asked and has acknowledged nothing beyond `position`.
fn hash_if_at(position: Position, live: &Target) -> Option<String> {
    live.cluster.urls.first()?;
    let live = live.pinned().ok()?;
    (latest_position(&live).ok()? == position).then_some(())?;
    let status = live.send(Request::get("status")).ok()?;
    (status["position"] == position.0).then(|| plain(&status["hash"]))
}

/// A position that is past every acknowledged write, which any query's is.
pub(crate) fn latest_position(live: &Target) -> Result<Position> {
    let schema = live.send(Request::get("schema"))?;
    let position = list(&schema["tables"]).iter().find_map(|table| {
        let sql = format!("SELECT * FROM \"{}\" LIMIT 0", plain(&table["name"]));
        live.send(Request::post("sql", sql).repeatable()).ok()?["position"].as_u64()
    });
    position
        .map(Position)
        .context("the live world answers no query")
}
