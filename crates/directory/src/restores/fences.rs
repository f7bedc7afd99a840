//! Holding live worlds still while a restore that will replace them is checked.
//!
//! The directory alone decides whether a fence is lifted or its world replaced, so the two cannot both happen. A
//! world's primary follows these rows. One that is not renewed lapses, so a command that dies holds no world for long.

use reprise_store::{Store, Tables, WriteError};
use reprise_types::input::Invocation;
use reprise_types::{Data, Timestamp, WorldId};

use super::{Fence, summary, superseded, update_summary};
use crate::limits::FENCE_LEASE;
use crate::rules::Ruled;
use crate::schema::{FENCES, Rule};
use crate::{get, key, unpack};

/// The fence that a world is to have.
pub fn fence_of(tables: &Tables, world: WorldId) -> Option<Fence> {
    get(tables, FENCES, world.0)
}

/// Every fence.
pub fn fences(tables: &Tables) -> impl Iterator<Item = Fence> {
    tables.rows(FENCES).map(unpack)
}

/// Fences a world for one run of a restore, or renews that fence. Another run may have died, so its fence gives way, and
/// its record is then refused.
pub fn fence(world: WorldId, restore: u64) -> Invocation {
    Rule::Fence.call(&(world, restore))
}

/// Renews all that are left of a run's fences.
pub fn renew_fences(restore: u64) -> Invocation {
    Rule::RenewFences.call(&restore)
}

/// Lifts them.
pub fn lift_fences(restore: u64) -> Invocation {
    Rule::LiftFences.call(&restore)
}

/// Lifts the fences that have not been renewed in time.
pub fn lapse_fences() -> Invocation {
    Rule::LapseFences.call(&())
}

pub(super) fn put_up(
    store: &mut Store,
    (world, restore): (WorldId, u64),
    time: Timestamp,
) -> Ruled {
    crate::world(store.tables(), world).ok_or_else(|| superseded("that world has been deleted"))?;
    let number = match fence_of(store.tables(), world) {
        Some(it) if it.restore == restore => it.number,
        _ => {
            update_summary(store, |it| it.last_fence += 1)?;
            summary(store.tables()).last_fence
        }
    };
    let row = Fence {
        world,
        restore,
        number,
        until: time + FENCE_LEASE,
    };
    store.upsert(FENCES, &row.to_packed())?;
    Ok(())
}

pub(super) fn renew(store: &mut Store, restore: u64, time: Timestamp) -> Result<(), WriteError> {
    for row in Vec::from_iter(fences(store.tables()).filter(|it| it.restore == restore)) {
        let until = time + FENCE_LEASE;
        store.upsert(FENCES, &Fence { until, ..row }.to_packed())?;
    }
    Ok(())
}

pub(super) fn lift(store: &mut Store, is_lifted: impl Fn(&Fence) -> bool) {
    for row in Vec::from_iter(fences(store.tables()).filter(is_lifted)) {
        store.delete(FENCES, &key(&row.world.0));
    }
}
