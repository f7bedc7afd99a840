//! The worlds that are closed to players, such as a fork for staging.
//!
//! A fork has the live world's rows, and a player's token is as good for it as for the live world unless
//! something says otherwise. A world that is to be closed from the start is closed by the call that creates
//! it, so no node can hear of the world without hearing that too.

use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::{Data, Identity, WorldId};

use super::rules::Refusal;
use super::schema::{CLOSED_WORLDS, Rule};
use super::{ClosedWorld, find, get, key, world};
use crate::limits::MAX_TESTERS;

/// The players who may enter a world although it is closed, in order. It is `None` if the world is open.
pub fn testers(tables: &Tables, world: WorldId) -> Option<Vec<Identity>> {
    get(tables, CLOSED_WORLDS, world.0).map(|it: ClosedWorld| it.testers)
}

/// Every world that is closed, with its testers.
pub fn closed_worlds(tables: &Tables) -> impl Iterator<Item = (WorldId, Vec<Identity>)> {
    let rows = tables.rows(CLOSED_WORLDS).map(super::unpack);
    rows.map(|it: ClosedWorld| (it.world, it.testers))
}

/// Whether the world of this name is closed, and this player is not one of its testers.
pub fn is_closed_to(tables: &Tables, name: &str, player: Identity) -> bool {
    let listed = || testers(tables, find(tables, name)?.id);
    tables.len(CLOSED_WORLDS) > 0 && listed().is_some_and(|it| !it.contains(&player))
}

/// Closes a world to all players but these testers, or with `None` opens it.
pub fn set_access(world: WorldId, testers: Option<Vec<Identity>>) -> Invocation {
    Rule::SetAccess.call(&(world, testers))
}

pub(super) fn set(
    store: &mut Store,
    (id, testers): (WorldId, Option<Vec<Identity>>),
) -> Result<(), Refusal> {
    let Some(mut testers) = testers else {
        forget(store, id);
        return Ok(());
    };
    world(store.tables(), id).ok_or_else(|| Refusal("that world has been deleted".into()))?;
    testers.sort_unstable();
    testers.dedup();
    if testers.len() > MAX_TESTERS {
        return Err(Refusal(format!(
            "a world has at most {MAX_TESTERS} testers; give any more a token that names it"
        )));
    }
    let row = ClosedWorld { world: id, testers };
    store.upsert(CLOSED_WORLDS, &row.to_packed())?;
    Ok(())
}

pub(super) fn forget(store: &mut Store, world: WorldId) {
    store.delete(CLOSED_WORLDS, &key(&world.0));
}
