//! What a restore does about the messages between worlds.

use anyhow::{Context, Result, ensure};
use reprise_past::{Past, Point, State, make_consistent};
use reprise_types::WorldId;
use reprise_types::outside::Address;
use serde_json::{Value as Json, json};

use super::restore::{create, fill};
use crate::access::Access;
use crate::api::{Request, Target};
use crate::output::{Output, table};

/// Restores worlds to states that agree on every message.
pub(super) fn restore_together(
    mut worlds: Vec<(Past, State)>,
    new: &[(Target, Access)],
    output: Output,
) -> Result<Vec<Json>> {
    output.during("finding where they agree", || make_consistent(&mut worlds))?;
    let created = worlds
        .iter()
        .zip(new)
        .map(|((_, state), (it, access))| create(state, it, access));
    let created = created.collect::<Result<Vec<_>>>()?;
    rebind(
        &mut Vec::from_iter(worlds.iter_mut().map(|it| &mut it.1)),
        &created,
    )?;

    let mut restored = Vec::new();
    for ((_, state), new) in worlds.iter().zip(&created) {
        let advice = "the worlds that are open already are bound to this attempt, so delete them all before the next";
        restored.push(json!({
            "world": new.world,
            "position": state.world.position(),
            "time": state.world.time(),
            "hash": state.world.hashes().state.to_string(),
            "waiting": state.world.outside().outbox.waiting(),
            "opened_at": fill(state, new, output).context(advice)?,
        }));
    }
    Ok(restored)
}

pub(super) fn show_together(restored: &[Json], output: Output) -> Result<()> {
    output.show(&json!({"worlds": restored}), || {
        let listed = table(&["world", "position", "time", "waiting", "opened_at"], restored);
        format!("{listed}\nthey agree on every message between them; `reprise outbox release` lets each send again")
    })
}

/// Binds the messages between these states, and from each to itself, to the worlds that are made from them.
pub(super) fn rebind(states: &mut [&mut State], created: &[Target]) -> Result<()> {
    if states
        .iter()
        .all(|it| it.world.outside().outbox.waiting() == 0)
    {
        return Ok(());
    }
    for (place, new) in created.iter().enumerate() {
        let answer = new.send(Request::put("", ""))?;
        let (id, nonce) = answer["id"]
            .as_u64()
            .zip(new.nonce)
            .context("the node does not say which world it made")?;
        ensure!(
            answer["nonce"] == nonce.to_string(),
            "`{}` has been replaced meanwhile",
            new.world
        );
        let address = Address {
            name: new.world.clone(),
            id: WorldId(id),
            nonce: nonce.0,
        };
        let old = states[place].world.outside().address.nonce;
        states
            .iter_mut()
            .for_each(|it| it.world.rebind(old, &address));
    }
    Ok(())
}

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

/// That, for people.
pub(super) fn describe(outbox: &Json) -> String {
    if outbox.is_null() {
        return String::new();
    }
    let crossed = match outbox["crossed"].as_array() {
        Some(all) => describe_crossed(all),
        None => "\nwhat crossed after that point could not be read".to_owned(),
    };
    format!(
        "\nits outbox is held, with {} waiting, until `reprise outbox release`{crossed}",
        outbox["waiting"]
    )
}

/// The lines that list the first of these crossings, if there are any.
pub(crate) fn describe_crossed(all: &[Json]) -> String {
    const SHOWN: usize = 20;
    if all.is_empty() {
        return String::new();
    }
    format!(
        "\n{} crossed after that point, and the other side keeps their effects; --json lists them\n{}",
        all.len(),
        table(
            &["position", "direction", "peer", "what", "value"],
            &all[..all.len().min(SHOWN)]
        )
    )
}
