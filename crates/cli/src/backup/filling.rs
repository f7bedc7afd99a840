//! Giving a pending name its world. The record has settled the state and the terms, and messages wait for pending
//! names, so worlds may be filled in any order, by any number of runs.

use anyhow::{Context, Result};
use reprise_directory::Place;
use reprise_past::State;
use reprise_types::WorldId;
use reprise_types::outside::Address;
use serde_json::Value as Json;

use super::{directory, transfer};
use crate::access::Access;
use crate::api::Target;
use crate::output::Output;

/// The world that a pending name has been given.
pub(super) struct Filled {
    pub access: Access,
    /// It is null for a world that is made empty.
    pub opened_at: Json,
}

/// `state` is the one at `source`, unless that had no module. `access` takes the place of the record's.
pub(super) fn fill(
    name: &Target,
    source: Place,
    state: Option<&mut State>,
    access: Option<&Access>,
    output: Output,
) -> Result<Filled> {
    let bytes = state.as_deref().map_or(0, transfer::room_for);
    let (new, created) = directory::create(name, source, bytes, false)?;
    let mut filled = Filled {
        access: Access::in_answer(&created),
        opened_at: Json::Null,
    };
    if let Some(access) = access.filter(|it| **it != filled.access) {
        filled.access = Access::in_answer(&access.give_to(&new)?);
    }
    let Some(state) = state else {
        return Ok(filled);
    };

    if state.world.outside().address.name != new.world {
        let made = created["id"].as_u64().zip(new.nonce);
        let (id, nonce) = made.context("the node does not say which world it made")?;
        state.world.follow_rename(&Address {
            name: new.world.clone(),
            id: WorldId(id),
            nonce: nonce.0,
        });
    }
    filled.opened_at = transfer::send_state(state, &new, output)?;
    Ok(filled)
}
