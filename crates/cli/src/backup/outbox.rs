//! What a restore does about the messages between worlds.

use anyhow::{Context, Result, ensure};
use reprise_archive::Timeline;
use reprise_past::{Past, Point, State, make_consistent};
use reprise_types::outside::Address;
use reprise_types::{WorldId, wire};
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64;

use super::attempt::Attempt;
use super::restore::{create, fill};
use super::site::side_by_side;
use crate::access::Access;
use crate::api::{Request, Target};
use crate::output::{Output, table};

/// The world that is to take an old one's place.
pub(super) struct Successor {
    pub target: Target,
    pub access: Access,
    /// The old one's.
    pub life: Timeline,
    /// The run that has opened it already, if one has.
    pub earlier: Option<Attempt>,
}

/// Restores worlds to states that agree on every message.
pub(super) fn restore_together(
    mut worlds: Vec<(Past, State)>,
    new: &[Successor],
    at: Point,
    jobs: u8,
    output: Output,
) -> Result<Vec<Json>> {
    output.during("finding where they agree", || make_consistent(&mut worlds))?;
    let mut states = Vec::from_iter(worlds.into_iter().map(|it| it.1));
    let created = side_by_side(states.iter_mut().zip(new), jobs, |(state, new)| {
        match new.earlier {
            Some(_) => Ok(new.target.listed()?),
            None => create(state, &new.target, &new.access),
        }
    })?;

    let made_of = |it: usize| {
        (
            new[it].life.to_string(),
            states[it].world.position(),
            created[it].nonce.map(|it| it.0),
        )
    };
    let digest = xxh3_64(&wire::encode(&Vec::from_iter((0..new.len()).map(made_of))));
    let is_other = |it: &&Successor| it.earlier.is_some_and(|it| it.digest != digest);
    let others = Vec::from_iter(new.iter().filter(is_other).map(|it| &*it.target.world));
    ensure!(
        others.is_empty() || others.len() == new.len(),
        "an earlier restore of other worlds or states has opened {}; repeat that one, or delete them first",
        others.join(", ")
    );
    rebind(&mut Vec::from_iter(&mut states), &created)?;
    let at = match at {
        Point::Time(time) => Some(time),
        Point::Position(_) | Point::End => None,
    };
    for (state, &Successor { life, .. }) in states.iter_mut().zip(new) {
        Attempt { life, at, digest }.mark(state);
    }

    let bar = output.bar("restoring worlds together", new.len() as u64);
    let restored = side_by_side(states.into_iter().enumerate(), jobs, |(it, state)| {
        let is_open = new[it].earlier.is_some();
        let opened_at = (!is_open).then(|| fill(&state, &created[it], Output { json: true }));
        bar.inc(1);
        Ok(json!({
            "world": created[it].world,
            "position": state.world.position(),
            "time": state.world.time(),
            "hash": state.world.hashes().state.to_string(),
            "waiting": state.world.outside().outbox.waiting(),
            "opened_at": opened_at.transpose().context("run this again to go on")?,
        }))
    })?;
    side_by_side(&created, jobs, Attempt::finish)?;
    bar.finish_and_clear();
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
