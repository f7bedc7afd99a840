//! What a restore says of each world: the life, the position and the time that it reaches.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use reprise_archive::Timeline;
use reprise_past::State;
use reprise_past::restore::{Failure, LeftOut, LifeId, Planned};
use reprise_types::{Escaped, TableId, Timestamp};
use serde_json::{Value as Json, json};

use super::check::CheckedPlan;
use super::filling::Filled;
use super::outbox;
use crate::access::Access;
use crate::output::{Output, table};
use crate::past::show;

const SECRETS: &str = "\na secret opens only under the world's name and the cluster's key that it was sealed with; if \
                       either has changed, set it again. Until then its calls wait, and its webhooks are refused";

fn secrets(state: &State) -> Option<Json> {
    let names = Vec::from_iter(state.world.outside().secret_names());
    (!names.is_empty()).then(|| json!(names))
}

/// Notes what a plan does to worlds that it does not fill.
pub(super) fn consequences(checked: &CheckedPlan) {
    let plan = &checked.plan;
    if !checked.ended.is_empty() {
        let names = checked.ended.join(", ");
        eprintln!("note: this deletes these worlds, and restores no other state of them: {names}");
    }
    let note = |what: &str, lives: &[LifeId]| {
        if !lives.is_empty() {
            let names = Vec::from_iter(lives.iter().map(|it| &*it.name));
            eprintln!("note: {what}: {}", Escaped(&names.join(", ")));
        }
    };
    note("these deleted worlds are undone too", &plan.undone);
    note(
        "what these deleted worlds did counts again",
        &plan.counted_again,
    );
    for objection in &plan.accepted {
        eprintln!("note: {}", Escaped(objection));
    }
}

/// What is said of one world among several. It has been filled unless this is a dry run.
pub(super) fn row(world: &Planned, state: Option<&State>, filled: Option<Filled>) -> Json {
    let is_closed = filled.as_ref().map(|it| it.access != Access::Open);
    let opened_at = filled.map(|it| it.opened_at);
    json!({
        "world": world.name,
        "life": Timeline::first(world.from.nonce).to_string(),
        "position": world.position,
        "time": Some(world.time).filter(|_| world.position.0 > 0),
        "rolled_back_from": Some(world.asked).filter(|it| *it != world.position),
        "closed": is_closed.unwrap_or(world.settings.testers.is_some()),
        "paused": state.map(|it| it.world.is_paused()),
        "hash": state.map(|it| it.world.hashes().state.to_string()),
        "waiting": state.map(|it| it.world.outside().outbox.waiting()),
        "secrets": state.and_then(secrets),
        "opened_at": opened_at,
    })
}

/// A column that says nothing of any world is left out.
fn listed(rows: &[Json]) -> String {
    let mut rows = rows.to_vec();
    for row in &mut rows {
        row["time"] = json!(row["time"].as_i64().map(|it| show::time(Timestamp(it))));
    }
    let mut columns = vec![
        "world",
        "life",
        "position",
        "time",
        "rolled_back_from",
        "closed",
        "paused",
        "waiting",
        "secrets",
        "opened_at",
    ];
    columns.retain(|&name| {
        rows.iter()
            .any(|it| !it[name].is_null() && it[name] != false)
    });
    table(&columns, &rows)
        + if columns.contains(&"secrets") {
            SECRETS
        } else {
            ""
        }
}

/// Each world's row, or why it could not be filled.
type Results = BTreeMap<String, Result<Json>>;

pub(super) fn together(results: Results, output: Output) -> Result<()> {
    let context = |name: String| format!("`{name}` waits to be restored; run this again to go on");
    let rows = (results.into_iter()).map(|(name, row)| row.map_err(|it| it.context(context(name))));
    let rows = rows.collect::<Result<Vec<_>>>()?;
    output.show(&json!({"worlds": rows}), || {
        listed(&rows) + "\nthey agree on every message between them; `reprise outbox release` lets each send again"
    })
}

/// Fails if any world has.
pub(super) fn all(
    results: Results,
    left_out: &BTreeMap<String, LeftOut>,
    is_dry: bool,
    output: Output,
) -> Result<()> {
    let (mut done, mut rows, mut failed) =
        (BTreeMap::<_, Vec<_>>::new(), Vec::new(), BTreeMap::new());
    for (name, result) in results {
        match result {
            Ok(row) => {
                rows.push(row);
                done.entry(if is_dry { "checked" } else { "restored" })
                    .or_default()
                    .push(name);
            }
            Err(error) => _ = failed.insert(name, format!("{error:#}")),
        }
    }
    for (name, why) in left_out {
        let outcome = match why {
            LeftOut::Live => "live",
            LeftOut::Deleted => "deleted",
            LeftOut::Pending => "pending",
            LeftOut::Failed(problem) => {
                eprintln!(
                    "note: `{name}` cannot be restored with the others: {}",
                    Escaped(problem)
                );
                "left_out"
            }
        };
        done.entry(outcome).or_default().push(name.clone());
    }
    summary(&done, &rows, &failed, output)?;
    ensure!(
        failed.is_empty(),
        "{} of the worlds have failed; run this again to try only those",
        failed.len()
    );
    Ok(())
}

/// For a restore of every world that these stand in the way of. It always fails.
pub(super) fn refused(failures: &BTreeMap<String, Failure>, output: Output) -> Result<()> {
    let failed = BTreeMap::from_iter(
        failures
            .iter()
            .map(|(name, it)| (name.clone(), it.to_string())),
    );
    summary(&BTreeMap::new(), &[], &failed, output)?;
    bail!(
        "{} of the worlds have failed, so none has been restored; mend them, or name them in --except",
        failed.len()
    )
}

fn summary(
    done: &BTreeMap<&str, Vec<String>>,
    rows: &[Json],
    failed: &BTreeMap<String, String>,
    output: Output,
) -> Result<()> {
    let json = json!({"worlds": done, "states": rows, "failed": failed});
    output.show(&json, || {
        let outcomes = (done.iter())
            .map(|(outcome, names)| format!("{outcome} ({}): {}", names.len(), names.join(", ")));
        let failures = (failed.iter()).map(|(name, error)| format!("failed: {name}: {error}"));
        let lines = outcomes.chain(failures).map(|it| Escaped(&it).to_string());
        let states = (!rows.is_empty()).then(|| listed(rows));
        let advice = "a restored world holds its outbox until `reprise outbox release`";
        let advice = done.contains_key("restored").then(|| advice.to_owned());
        Vec::from_iter(states.into_iter().chain(lines).chain(advice)).join("\n")
    })
}

/// `new` is the world that has been made and its name, unless this is a dry run.
pub(super) fn one(
    old: &str,
    life: Option<Timeline>,
    (state, outbox): (&State, Json),
    new: Option<(&str, Filled)>,
    output: Output,
) -> Result<()> {
    let (world, tables) = (&state.world, state.world.tables());
    let ids = (0..tables.schema().tables.len() as u16).map(TableId);
    let rows: u64 = ids.map(|table| tables.len(table)).sum();
    let (position, hash) = (world.position(), world.hashes().state);

    let json = json!({
        "world": new.as_ref().map(|it| it.0),
        "closed": new.as_ref().map(|it| it.1.access != Access::Open),
        "copy": new.as_ref().map(|it| it.1.is_copy),
        "opened_at": new.as_ref().map(|it| &it.1.opened_at),
        "paused": world.is_paused(),
        "life": life.map(|it| it.to_string()),
        "position": position,
        "time": world.time(),
        "hash": hash.to_string(),
        "rows": rows,
        "replayed_from": state.from,
        "borne_out_at": state.confirmed_at,
        "outbox": outbox,
        "secrets": secrets(state),
    });
    output.show(&json, || {
        let (time, rows) = (show::time(world.time()), show::count(rows, "row"));
        let proof = state.confirmed_at.map_or_else(String::new, |position| {
            format!(", and matched its copies' logged hashes through {position}")
        });
        let module = match world.is_paused() {
            true => "it is paused, as it was then, until you publish to it",
            false => "it runs the module of that moment, so publish any later fix to it too",
        };
        let life = life.map_or_else(String::new, |it| format!(", of life {it}"));
        let ending = new.map_or_else(String::new, |(name, Filled { access, opened_at, is_copy })| {
            let access = access.describe(name);
            let role = match is_copy {
                true => "it is a copy, and gets none of its original's messages",
                false => "it has taken its original's place, and gets the messages that were on their way there",
            };
            format!("\n{name} has that hash, and is open from position {opened_at}\n{role}\n{module}\n{access}")
        });
        format!(
            "replayed {old} from position {} to {position} ({time}){proof}\n{rows}, hash {hash}{life}{ending}{}{}",
            state.from,
            outbox::describe(&outbox),
 secrets(state).map_or("", |_| SECRETS)
        )
    })
}
