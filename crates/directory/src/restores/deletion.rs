//! What a deleted world had heard from the others.
//!
//! No state of a deleted world is a member of a later cut, so the directory answers for it. It stands no further than
//! the deletion unless each listed world has come as far as the deleted one had heard.

use reprise_store::{Store, Tables, WriteError};
use reprise_types::input::Invocation;
use reprise_types::{Blob, Data, Position, Timestamp, WorldId};

use super::{Heard, summary, update_summary};
use crate::schema::{FENCES, HEARD, Rule};
use crate::{get, key, unpack};

/// Deletes a world that has said what it had heard, and keeps its final receipts if there are any.
pub fn delete_world_leaving(
    world: WorldId,
    last: Position,
    receipts: Option<&[u8]>,
    heard: Vec<Heard>,
) -> Invocation {
    let receipts = receipts.map(|it| Blob(it.to_vec()));
    Rule::DeleteWorldLeaving.call(&((world, last.0), receipts, heard))
}

/// Keeps those of a world's correspondents that are listed. Each is a name, a nonce and a position.
pub fn heard_of<'a>(
    tables: &Tables,
    correspondents: impl IntoIterator<Item = (&'a str, u64, Position)>,
) -> Vec<Heard> {
    let listed = |(name, nonce, position)| {
        let world = crate::find(tables, name).filter(|it| it.nonce == nonce)?.id;
        Some(Heard { world, position })
    };
    correspondents.into_iter().filter_map(listed).collect()
}

/// For each listed world, the most that any deleted one had heard from it.
pub fn heard_by_deleted(tables: &Tables) -> impl Iterator<Item = Heard> {
    tables.rows(HEARD).map(unpack)
}

/// The directory's time when a world was last deleted without saying what it had heard.
pub fn last_forced_deletion(tables: &Tables) -> Option<Timestamp> {
    summary(tables).forced_at
}

pub(crate) fn hear(store: &mut Store, heard: &[Heard]) -> Result<(), WriteError> {
    for row in heard {
        let before = get::<Heard>(store.tables(), HEARD, row.world.0);
        let is_news = before.is_none_or(|it| it.position < row.position);
        if is_news && crate::world(store.tables(), row.world).is_some() {
            store.upsert(HEARD, &row.to_packed())?;
        }
    }
    Ok(())
}

pub(crate) fn note_forced(store: &mut Store, time: Timestamp) -> Result<(), WriteError> {
    update_summary(store, |it| it.forced_at = Some(time))
}

pub(crate) fn forget(store: &mut Store, world: WorldId) {
    store.delete(HEARD, &key(&world.0));
    store.delete(FENCES, &key(&world.0));
}
