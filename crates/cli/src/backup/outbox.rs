//! What a restore does about the messages between worlds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use reprise_past::{Past, Point, State};
use reprise_types::WorldId;
use reprise_types::outside::{self, Address};
use reprise_world::World;
use serde_json::{Value as Json, json};

use super::departures::forebears;
use super::jobs::side_by_side;
use super::peers::ancestors_in;
use crate::api::{Cluster, Refusal, Request, Target};
use crate::output::table;

/// By name, each new world's address and the nonces of the histories whose messages it is to get.
pub(super) struct Addresses<'a>(BTreeMap<String, (Address, &'a [u64])>);

impl<'a> Addresses<'a> {
    pub(super) fn of(
        created: impl IntoIterator<Item = (&'a Target, &'a [u64]), IntoIter: Send>,
        jobs: u8,
    ) -> Result<Self> {
        let entry =
            |(new, nonces): (&Target, _)| Ok((new.world.clone(), (address_of(new)?, nonces)));
        Ok(Self(
            side_by_side(created, jobs, entry)?.into_iter().collect(),
        ))
    }

    /// Binds a state's waiting messages to the new worlds.
    pub(super) fn rebind(&self, state: &mut State) {
        let outside = state.world.outside().clone();
        for (address, nonces) in outside.outbox.queues().filter_map(|it| self.0.get(it.0)) {
            nonces
                .iter()
                .for_each(|&old| state.world.rebind(old, address));
        }
    }
}

/// Binds a state's waiting messages to the live worlds that have taken the places of their receivers.
/// Those that are `restored` with it are not asked.
pub(super) fn follow_heirs(
    state: &mut State,
    cluster: &Cluster,
    restored: &BTreeSet<&str>,
) -> Result<()> {
    let receivers = receivers(&state.world).into_iter();
    for receiver in receivers.filter(|it| !restored.contains(&*it.name)) {
        let name = &receiver.name;
        let heir = match heir_of(&receiver, cluster) {
            Err(refusal) if refusal.is_not_found() || refusal.is_forbidden() => None,
            heir => {
                heir.with_context(|| format!("cannot ask `{name}`, for which messages wait"))?
            }
        };
        if let Some(heir) = heir {
            state.world.rebind(receiver.nonce, &heir);
        }
    }
    Ok(())
}

/// The histories that a world's waiting messages are bound to.
pub(super) fn receivers(world: &World) -> Vec<Address> {
    let outbox = &world.outside().outbox;
    let messages = (outbox.queues().flat_map(|it| outbox.after(it.0, 0)))
        .filter(|it| matches!(it.request.target, outside::Target::World { .. }));
    let bound = messages.filter_map(|it| it.bound_to.as_ref());
    let distinct = BTreeMap::from_iter(bound.map(|it| (it.nonce, it)));
    distinct.into_values().cloned().collect()
}

/// The world that has the name now, if it has taken that one's place.
fn heir_of(old: &Address, cluster: &Cluster) -> Result<Option<Address>, Refusal> {
    let named = Target::named(old.name.clone(), cluster.clone());
    let listed = named.send(Request::get("copies"))?;
    let live = named.pinned_by(&listed);
    let other = live.nonce.filter(|it| it.0 != old.nonce);
    let Some((id, nonce)) = listed["id"].as_u64().zip(other) else {
        return Ok(None);
    };
    let ancestors = ancestors_in(&live.send(Request::get("outside"))?);
    let is_heir = forebears(&ancestors).iter().any(|it| it.nonce == old.nonce);
    Ok(is_heir.then_some(Address {
        name: live.world,
        id: WorldId(id),
        nonce: nonce.0,
    }))
}

pub(super) fn address_of(new: &Target) -> Result<Address> {
    let answer = new.send(Request::put("", ""))?;
    let made = answer["id"].as_u64().zip(new.nonce);
    let (id, nonce) = made.context("the node does not say which world it made")?;
    ensure!(
        answer["nonce"] == nonce.to_string(),
        "`{}` has been replaced meanwhile",
        new.world
    );
    Ok(Address {
        name: new.world.clone(),
        id: WorldId(id),
        nonce: nonce.0,
    })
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
        "\n{} crossed after that point, and the other side keeps their effects; --json lists them\n{}",
        all.len(),
        table(
            &["position", "direction", "peer", "what", "value"],
            &all[..all.len().min(SHOWN)]
        )
    )
}
