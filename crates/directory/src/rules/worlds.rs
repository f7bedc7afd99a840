//! The rules for worlds, and for where they vote.

use std::collections::BTreeSet;

use reprise_store::{Store, Tables};
use reprise_types::membership::{LEAST_SEATS, MAX_SEATS};
use reprise_types::probe::planted;
use reprise_types::{Blob, Data, Features, NodeId, Revision, WorldId};

use super::{Refusal, Ruled, check_name, copies};
use crate::limits::{MAX_PREDECESSORS, MAX_SHARED_POSITION};
use crate::placer::Placer;
use crate::schema::{BURDENS, COPIES, DELETIONS, PLACEMENTS, PREDECESSORS, WORLDS};
use crate::{
    Burden, CRAMMED, CopyRow, Deletion, Duty, Heard, PENDING, Placement, Predecessor, Seating,
    Weight, WorldRow, copy_key, key, restores, tokens,
};

/// The most voters that any world is meant to have. That is the directory's number, unless the cluster is growing.
pub(crate) fn seats(tables: &Tables) -> Ruled<usize> {
    let mut seats = crate::placements(tables).map(|placement| placement.goal.len());
    let most = match seats.next() {
        Some(MAX_SEATS) => Some(MAX_SEATS),
        own => own.max(seats.max()),
    };
    most.ok_or_else(|| Refusal("the cluster is still being founded".into()))
}

/// Refuses the voters of a new world if one of them is crammed.
pub(super) fn with_room(placer: &Placer, voters: Vec<NodeId>) -> Ruled<Vec<NodeId>> {
    match (voters.iter().map(|it| &placer.nodes[it])).find(|it| it.is_crammed()) {
        Some(site) => Err(Refusal(format!("node `{}` {CRAMMED}", site.row.name))),
        None => Ok(voters),
    }
}

pub(super) fn create(
    store: &mut Store,
    (name, nonce, token): (String, u64, Option<u64>),
    bytes: u64,
    choose: impl FnOnce(&Placer, usize) -> Ruled<Vec<NodeId>>,
    revision: Revision,
) -> Ruled<WorldId> {
    check_name("world", &name)?;
    let tables = store.tables();
    if let Some(world) = crate::find(tables, &name) {
        return Ok(world.id);
    }
    if crate::is_pending(tables, &name) {
        return Err(Refusal(format!("`{name}` {PENDING}")));
    }
    if let Some(token) = token {
        tokens::check_room_for_world(tables, token)?;
    }
    let goal = choose(&Placer::of(tables), seats(tables)?)?;
    let voters = match Features::at(revision).founds_without_the_absent {
        true => without_the_absent(tables, &goal),
        false => goal.clone(),
    };
    let rows = voters.iter().filter_map(|&it| crate::node(tables, it));
    let founders = rows.map(|row| row.sighting.life).collect();

    let id = WorldId(tables.counter(WORLDS) + 1);
    let row = WorldRow {
        id,
        name,
        nonce,
        founders,
    };
    store.insert(WORLDS, &row.to_packed())?;
    place(store, id, voters, goal)?;
    if bytes > 0 {
        let work_us_per_s = 0;
        weigh(
            store,
            (
                id,
                Weight {
                    bytes,
                    work_us_per_s,
                },
            ),
        )?;
    }

    let nodes = crate::nodes(store.tables());
    let readers = nodes.filter(|node| node.duty == Duty::ReadsEveryWorld && !node.is_draining);
    for reader in readers.collect::<Vec<_>>() {
        copies::add(store, (id, reader.id))?;
    }
    Ok(id)
}

/// A founder's life may have ended since it was sighted, and its world then needs every founder in order to start. So
/// a node that is down starts without its seat, unless the directory has seen fit to keep one for it.
fn without_the_absent(tables: &Tables, goal: &[NodeId]) -> Vec<NodeId> {
    let directory = crate::placement(tables, WorldId::DIRECTORY).unwrap_or_default();
    let is_present = |&node: &NodeId| {
        directory.seating.voters.contains(&node)
            || crate::node(tables, node).is_some_and(|it| it.sighting.is_up)
    };
    let present = Vec::from_iter(goal.iter().copied().filter(is_present));
    match present.len() >= LEAST_SEATS {
        true => present,
        false => goal.to_vec(),
    }
}

pub(super) fn place(
    store: &mut Store,
    world: WorldId,
    voters: Vec<NodeId>,
    goal: Vec<NodeId>,
) -> Ruled {
    let placement = Placement {
        world,
        seating: Seating {
            voters,
            ..Seating::default()
        },
        goal,
        ..Placement::default()
    };
    put(store, &placement)
}

/// A repeat finds the world gone, and adds nothing.
pub(super) fn delete_leaving(
    store: &mut Store,
    (deletion @ (world, _), receipts, heard): ((WorldId, u64), Option<Blob>, Vec<Heard>),
    revision: Revision,
) -> Ruled {
    if crate::world(store.tables(), world).is_none() {
        return Ok(());
    }
    if let Some(receipts) = receipts {
        crate::final_receipts::keep(store, world, receipts)?;
    }
    restores::hear(store, &heard)?;
    delete_at(store, deletion, revision)
}

pub(crate) fn delete_at(
    store: &mut Store,
    (world, last): (WorldId, u64),
    revision: Revision,
) -> Ruled {
    if let Some(row) = crate::world(store.tables(), world) {
        raise_floor(store, &row.name, last, revision)?;
    }
    delete(store, world)
}

/// Has the next world of this name begin beyond a position.
pub(crate) fn raise_floor(
    store: &mut Store,
    name: &str,
    position: u64,
    revision: Revision,
) -> Ruled {
    let own = crate::own_row(name);
    let has_room = Features::at(revision).directory_tells_names_apart
        && (store.tables().len(PREDECESSORS) < MAX_PREDECESSORS
            || crate::position_in(store.tables(), own).is_some());
    let names = match has_room || position > MAX_SHARED_POSITION {
        true => own,
        false => crate::shared_row(name),
    };
    raise_floor_row(store, Predecessor { names, position })
}

pub(crate) fn raise_floor_row(store: &mut Store, mut row: Predecessor) -> Ruled {
    let before = crate::position_in(store.tables(), row.names);
    row.position = row.position.max(before.unwrap_or_default());
    store.upsert(PREDECESSORS, &row.to_packed())?;
    Ok(())
}

pub(super) fn delete_unmoved(
    store: &mut Store,
    (world, last, order): (WorldId, u64, u64),
    revision: Revision,
) -> Ruled {
    match crate::placement(store.tables(), world) {
        Some(placement) if placement.order == order => delete_at(store, (world, last), revision),
        _ => Ok(()),
    }
}

pub(super) fn delete(store: &mut Store, world: WorldId) -> Ruled {
    let Some(row) = crate::world(store.tables(), world) else {
        return Ok(());
    };
    store.delete(WORLDS, &key(&world.0));
    if crate::match_of(store.tables(), world).is_some() {
        restores::note_match_ended(store, row)?;
    }
    store.insert(DELETIONS, &Deletion { world }.to_packed())?;
    crate::closed::forget(store, world);
    crate::matches::forget(store, world);
    restores::forget(store, world);
    take(store, world)?;
    for copy in crate::copies_of(store.tables(), world) {
        store.delete(COPIES, &copy_key(world, copy.node));
    }
    Ok(())
}

/// The fleet controller plans on a view that may be old, so an order that no longer fits is passed over.
pub(super) fn order(
    store: &mut Store,
    (world, order, goal): (WorldId, u64, Vec<NodeId>),
    revision: Revision,
) -> Ruled {
    let tables = store.tables();
    let Some(old) = crate::placement(tables, world) else {
        return Ok(());
    };
    // A new seat must not take the node that one which is draining needs in its place.
    let may_stay = |node: &NodeId| old.goal.contains(node) && goal.len() == old.goal.len();
    // A world with one voter left cannot serve, so even a node that is draining is better than none.
    let is_up = |node: &&NodeId| crate::node(tables, **node).is_some_and(|it| it.sighting.is_up);
    let is_stranded = Features::at(revision).draining_nodes_rescue_worlds
        && old.goal.iter().filter(is_up).count() < LEAST_SEATS;
    let is_open = |&node: &&NodeId| {
        let row = crate::node(tables, *node).filter(|it| it.duty == Duty::Votes);
        row.is_some_and(|row| !row.is_draining || may_stay(node) || is_stranded)
    };
    let open: BTreeSet<_> = goal.iter().filter(is_open).collect();
    let fits = (old.goal.len()..=MAX_SEATS).contains(&goal.len());
    if order == old.order + 1 && open.len() == goal.len() && fits {
        put(store, &Placement { order, goal, ..old })?;
    }
    Ok(())
}

pub(super) fn seat(store: &mut Store, (world, seating): (WorldId, Seating)) -> Ruled {
    match crate::placement(store.tables(), world) {
        Some(old) if seating.at() > old.seating.at() => put(store, &Placement { seating, ..old }),
        _ => Ok(()),
    }
}

pub(super) fn weigh(store: &mut Store, (world, weight): (WorldId, Weight)) -> Ruled {
    match crate::placement(store.tables(), world) {
        Some(old) => put(store, &Placement { weight, ..old }),
        None => Ok(()),
    }
}

/// Stores a placement, and makes the burdens and the copies match it.
fn put(store: &mut Store, placement: &Placement) -> Ruled {
    let world = placement.world;
    take(store, world)?;
    store.insert(PLACEMENTS, &placement.to_packed())?;
    account(store, placement, Burden::take_on)?;
    if world == WorldId::DIRECTORY {
        return Ok(());
    }

    let voters = &placement.seating.voters;
    for &node in placement.goal.iter().chain(voters) {
        let mut copy = crate::copy(store.tables(), world, node).unwrap_or(CopyRow {
            world,
            node,
            ..CopyRow::default()
        });
        copy.is_ready |= voters.contains(&node);
        store.upsert(COPIES, &copy.to_packed())?;
    }
    release_copies(store, world);
    Ok(())
}

fn take(store: &mut Store, world: WorldId) -> Ruled {
    if let Some(old) = crate::placement(store.tables(), world) {
        store.delete(PLACEMENTS, &key(&world.0));
        account(store, &old, Burden::put_down)?;
    }
    Ok(())
}

fn account(store: &mut Store, placement: &Placement, change: fn(&mut Burden, &Placement)) -> Ruled {
    for &node in &placement.goal {
        let mut burden = crate::burden(store.tables(), node);
        change(&mut burden, placement);
        store.upsert(BURDENS, &burden.to_packed())?;
    }
    Ok(())
}

/// Removes the copies that have no purpose. Until a world has carried out its last order it may be
/// carrying out an earlier one, and so any node that could vote keeps its copy.
pub(super) fn release_copies(store: &mut Store, world: WorldId) {
    let tables = store.tables();
    let Some(placement) = crate::placement(tables, world) else {
        return;
    };
    let is_settled = placement.is_settled() || planted("release-before-settled");
    let is_needed = |copy: &CopyRow| {
        let can_vote = || crate::node(tables, copy.node).is_some_and(|it| it.duty == Duty::Votes);
        copy.is_read_copy || placement.involves(copy.node) || !is_settled && can_vote()
    };
    let mut idle = crate::copies_of(tables, world);
    idle.retain(|copy| !is_needed(copy));
    for copy in idle {
        store.delete(COPIES, &copy_key(world, copy.node));
    }
}
