//! What can be asked of the directory.

use reprise_types::input::Invocation;
use reprise_types::membership::Configuration;
use reprise_types::{DiskId, Identity, NodeId, Position, WorldId};

use super::schema::Rule;
use super::{Departure, Newcomer, NodeLife, Placement, Seating, Sighting, Weight};

/// Lists the founders, with ids from 1, unless that has been done.
pub fn found(founders: Vec<(Newcomer, NodeLife)>) -> Invocation {
    Rule::Found.call(&founders)
}

/// Lists a node. One that has lost its disk finds itself listed already, and keeps its id. Any other
/// is refused unless it knows of all the [`retirements`](super::retirements), since one of those may be its own.
pub fn join(newcomer: &Newcomer, retirements: u64) -> Invocation {
    Rule::JoinAfter.call(&(newcomer.clone(), retirements))
}

/// Notes what the fleet controller sees of a node.
pub fn sight(node: NodeId, sighting: Sighting) -> Invocation {
    Rule::Sight.call(&(node, sighting))
}

/// Has a node emptied, or lets it be given worlds again.
pub fn drain(node: NodeId, is_draining: bool) -> Invocation {
    Rule::Drain.call(&(node, is_draining))
}

/// Removes a node that has no votes, and its read copies. Its address is kept, so that it can be told.
pub fn retire(node: NodeId) -> Invocation {
    Rule::RetireAndCall.call(&node)
}

/// Adds and places a world, unless one has that name. Either way its value is the world's id.
pub fn create_world(name: &str, nonce: u64, creator: Identity) -> Invocation {
    create_world_for(name, nonce, creator, 0, &[])
}

/// The same, for a world that is about to be loaded with so many bytes of rows, and is to have no seat on
/// the disks that have been declared `lost`.
pub fn create_world_for(
    name: &str,
    nonce: u64,
    creator: Identity,
    bytes: u64,
    lost: &[DiskId],
) -> Invocation {
    let token = creator.administrator_number();
    let lost = Vec::from_iter(lost.iter().map(|disk| disk.0));
    Rule::CreateWorldFor.call(&((name.to_owned(), nonce, token), bytes, lost))
}

/// The same for the owner, even on nodes that are crammed.
pub fn force_world(name: &str, nonce: u64, bytes: u64, lost: &[DiskId]) -> Invocation {
    let lost = Vec::from_iter(lost.iter().map(|disk| disk.0));
    Rule::ForceWorld.call(&((name.to_owned(), nonce, None::<u64>), bytes, lost))
}

/// As [`create_world_for`], or as [`force_world`] if it is forced, but a world that it adds is closed to
/// players. One that has the name already is left as it is.
pub fn create_closed_world(
    (name, nonce, creator): (&str, u64, Identity),
    bytes: u64,
    lost: &[DiskId],
    is_forced: bool,
) -> Invocation {
    let world = (name.to_owned(), nonce, creator.administrator_number());
    let lost = Vec::from_iter(lost.iter().map(|disk| disk.0));
    Rule::CreateClosedWorld.call(&(world, bytes, lost, is_forced))
}

/// Removes a world, and so has every node drop its copy. The next of its name begins beyond `last`.
pub fn delete_world(world: WorldId, last: Position) -> Invocation {
    Rule::DeleteWorldAt.call(&(world, last.0))
}

/// The same, unless the world has had a later order than that placement's, and so may have other voters.
pub fn delete_unmoved_world(placement: &Placement, last: Position) -> Invocation {
    Rule::DeleteUnmovedWorld.call(&(placement.world, last.0, placement.order))
}

/// Gives a world the goal that a placement has, unless that order has been given already.
pub fn order(placement: &Placement) -> Invocation {
    Rule::Order.call(&(placement.world, placement.order, placement.goal.clone()))
}

/// Notes a world's configuration, which must be committed and not joint.
pub fn seat(world: WorldId, configuration: &Configuration) -> Invocation {
    Rule::Seat.call(&(world, Seating::from(configuration)))
}

/// Whether this is a [`seat`] or a [`clear_departure`]. No one awaits its answer, and a repeat changes nothing.
pub fn is_report(call: &Invocation) -> bool {
    [Rule::Seat, Rule::ClearDeparture]
        .iter()
        .any(|it| call.reducer == it.call(&()).reducer)
}

/// Notes what a copy of a world costs.
pub fn weigh(world: WorldId, weight: Weight) -> Invocation {
    Rule::Weigh.call(&(world, weight))
}

/// Notes where peers now reach a node.
pub fn readdress(node: NodeId, peer: String) -> Invocation {
    Rule::Readdress.call(&(node, peer))
}

/// Notes that a node has [moved](crate::has_moved).
pub fn note_move(node: NodeId) -> Invocation {
    Rule::NoteMove.call(&node)
}

/// Notes what a node's copies take beyond their worlds' weights.
pub fn note_overhead(node: NodeId, bytes: u64) -> Invocation {
    Rule::NoteOverhead.call(&(node, bytes))
}

/// Gives a node a read copy of a world.
pub fn add_copy(world: WorldId, node: NodeId) -> Invocation {
    Rule::AddCopy.call(&(world, node))
}

/// Notes that a read copy has caught up, unless it has been removed.
pub fn mark_ready(world: WorldId, node: NodeId) -> Invocation {
    Rule::MarkReady.call(&(world, node))
}

/// Takes a read copy away.
pub fn remove_copy(world: WorldId, node: NodeId) -> Invocation {
    Rule::RemoveCopy.call(&(world, node))
}

/// Notes that no copy which has been taken from a world ran further than its primary has, unless another
/// has been taken since that departure.
pub fn clear_departure(departure: &Departure) -> Invocation {
    Rule::ClearDeparture.call(&(departure.world, departure.number))
}

/// Goes on after an accepted loss: no earlier id is given out again, and every token is revoked.
pub fn begin_era(era: u32) -> Invocation {
    Rule::BeginEra.call(&era)
}
