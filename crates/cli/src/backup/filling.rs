//! Giving a pending name its world. The record has settled the state and the terms, and messages wait for pending
//! names, so worlds may be filled in any order, by any number of runs.

use anyhow::Result;
use reprise_directory::{Ledger, Place};
use reprise_past::State;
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

/// The `ledger` has the record. `state` is the one at `source`, unless that had no module. `access` takes the place of the record's.
pub(super) fn fill(
    ledger: &Ledger,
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

    state
        .world
        .prepare_successor(directory::has_accepted_loss(ledger, source.life));
    filled.opened_at = transfer::send_state(state, &new, output)?;
    Ok(filled)
}
