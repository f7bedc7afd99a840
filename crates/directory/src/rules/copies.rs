//! The rules for read copies.

use reprise_store::Store;
use reprise_types::{Data, NodeId, WorldId};

use super::{Refusal, Ruled, worlds};
use crate::schema::{COPIES, DEPARTURES};
use crate::{CopyRow, Departure, get, key, unpack};

type Place = (WorldId, NodeId);

pub(super) fn add(store: &mut Store, (world, node): Place) -> Ruled {
    let tables = store.tables();
    let (Some(_), Some(holder)) = (crate::world(tables, world), crate::node(tables, node)) else {
        return Err(Refusal("the world or the node is not listed".into()));
    };
    if holder.is_draining {
        return Err(Refusal(format!("node `{}` is being drained", holder.name)));
    }
    let copy = CopyRow {
        world,
        node,
        is_read_copy: true,
        is_ready: crate::copy(tables, world, node).is_some_and(|copy| copy.is_ready),
    };
    store.upsert(COPIES, &copy.to_packed())?;
    Ok(())
}

pub(super) fn mark_ready(store: &mut Store, place: Place) -> Ruled {
    amend(store, place, |copy| copy.is_ready = true)
}

/// A copy that has a vote stays until it loses that.
pub(super) fn remove(store: &mut Store, (world, node): Place) -> Ruled {
    amend(store, (world, node), |copy| copy.is_read_copy = false)?;
    worlds::release_copies(store, world);
    Ok(())
}

/// Follows every rule, so that no copy is taken away without a trace.
pub(super) fn note_departures(store: &mut Store) -> Ruled {
    let removals = (store.pending().iter()).filter(|it| it.table == COPIES && it.after.is_none());
    let removed = removals.filter_map(|it| Some(unpack(it.before.as_ref()?)));
    for CopyRow { world, node, .. } in removed.collect::<Vec<_>>() {
        if crate::world(store.tables(), world).is_none() {
            store.delete(DEPARTURES, &key(&world.0));
            continue;
        }
        let last: Departure = get(store.tables(), DEPARTURES, world.0).unwrap_or_default();
        let departure = Departure {
            world,
            node,
            number: last.number + 1,
            is_cleared: false,
        };
        store.upsert(DEPARTURES, &departure.to_packed())?;
    }
    Ok(())
}

pub(super) fn clear_departure(store: &mut Store, (world, number): (WorldId, u64)) -> Ruled {
    let departure = crate::departure(store.tables(), world);
    if let Some(mut departure) = departure.filter(|it| it.number == number) {
        departure.is_cleared = true;
        store.update(DEPARTURES, &departure.to_packed())?;
    }
    Ok(())
}

fn amend(store: &mut Store, (world, node): Place, change: impl FnOnce(&mut CopyRow)) -> Ruled {
    if let Some(mut copy) = crate::copy(store.tables(), world, node) {
        change(&mut copy);
        store.update(COPIES, &copy.to_packed())?;
    }
    Ok(())
}
