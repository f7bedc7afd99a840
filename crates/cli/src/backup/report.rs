//! What a restore says of each world: the life, the position and the time that it reaches.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use reprise_archive::Timeline;
use reprise_past::State;
use reprise_types::{Escaped, TableId, Timestamp};
use serde_json::{Value as Json, json};

use super::outbox;
use super::plan::{Outcome, Planned};
use super::transfer::Successor;
use crate::output::{Output, plain, table};
use crate::past::show;

const SECRETS: &str = "\na secret opens only under the world's name and the cluster's key that it was sealed with; if \
                       either has changed, set it again. Until then its calls wait, and its webhooks are refused";

fn secrets(state: &State) -> Option<Json> {
    let names = Vec::from_iter(state.world.outside().secret_names());
    (!names.is_empty()).then(|| json!(names))
}

/// What is said of one world among several. It has its state unless this is a drill.
pub(super) fn row(world: &Planned, state: Option<&State>, opened_at: Option<Json>) -> Json {
    json!({
        "world": world.name,
        "life": world.life.to_string(),
        "position": world.standing.position,
        "time": world.standing.time,
        "rolled_back_from": Some(world.asked).filter(|it| *it != world.standing.position),
        "closed": world.settings.testers.is_some(),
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

pub(super) fn together(rows: &[Json], output: Output) -> Result<()> {
    output.show(&json!({"worlds": rows}), || {
        listed(rows) + "\nthey agree on every message between them; `reprise outbox release` lets each send again"
    })
}

/// Fails if any world has.
pub(super) fn all(
    outcomes: &BTreeMap<String, Outcome>,
    rows: &[Json],
    failed: &BTreeMap<String, anyhow::Error>,
    output: Output,
) -> Result<()> {
    let mut done = BTreeMap::<_, Vec<_>>::new();
    for (world, outcome) in outcomes {
        done.entry(outcome).or_default().push(world.as_str());
    }
    let failed = BTreeMap::from_iter(failed.iter().map(|(world, it)| (world, format!("{it:#}"))));
    ensure!(
        !done.is_empty() || !failed.is_empty(),
        "the archive has no worlds"
    );
    output.show(
        &json!({"worlds": done, "states": rows, "failed": failed}),
        || {
            let done = done.iter().map(|(outcome, worlds)| {
                format!(
                    "{} ({}): {}",
                    plain(&json!(outcome)),
                    worlds.len(),
                    worlds.join(", ")
                )
            });
            let failed = (failed.iter()).map(|(world, error)| format!("failed: {world}: {error}"));
            let lines = done.chain(failed).map(|it| format!("{}\n", Escaped(&it)));
            let states = (!rows.is_empty()).then(|| listed(rows) + "\n");
            String::from_iter(states.into_iter().chain(lines))
                + "a restored world holds its outbox until `reprise outbox release`"
        },
    )?;
    ensure!(
        failed.is_empty(),
        "{} of the worlds have failed; run this again to try only those",
        failed.len()
    );
    Ok(())
}

/// `new` comes with the position that it has opened at.
pub(super) fn one(
    old: &str,
    life: Option<Timeline>,
    (state, outbox): (&State, Json),
    new: Option<(&Successor, Json)>,
    output: Output,
) -> Result<()> {
    let (world, tables) = (&state.world, state.world.tables());
    let ids = (0..tables.schema().tables.len() as u16).map(TableId);
    let rows: u64 = ids.map(|table| tables.len(table)).sum();
    let (position, hash) = (world.position(), world.hashes().state);

    let json = json!({
        "world": new.as_ref().map(|(it, _)| &it.target.world),
        "closed": new.as_ref().map(|(it, _)| it.settings.testers.is_some()),
        "opened_at": new.as_ref().map(|(_, position)| position),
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
        let ending = new.map_or_else(String::new, |(new, position)| {
            format!(
                "\n{} has that hash, and is open from position {position}\n\
                 {module}\n{}",
new.target.world, new.access().describe(&new.target.world)
            )
        });
        format!(
            "replayed {old} from position {} to {position} ({time}){proof}\n{rows}, hash {hash}{life}{ending}{}{}",
            state.from,
            outbox::describe(&outbox),
 secrets(state).map_or("", |_| SECRETS)
        )
    })
}
