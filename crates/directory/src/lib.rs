//! The world that lists the others, the nodes, and which of those holds what.
//!
//! It is an ordinary world, with a log, receipts and hashes like any other. Only
//! its rules differ: they are native code, so a new cluster has nothing to compile. Every reducer
//! is the owner's, and calling one twice in a row has the effect of calling it once.
//!
//! It says who *should* vote in a world. Who does is for that world's own log to say, and the
//! directory takes a copy away only after it has heard so.

pub mod calls;
mod changes;
mod checksums;
mod closed;
mod deletions;
mod final_receipts;
mod founders;
mod growth;
mod limits;
mod matches;
mod overheads;
mod placer;
mod plan;
mod restores;
mod rows;
mod rules;
mod schema;
mod settings;
mod steady_time;
mod tokens;

use reprise_store::{Direction, KeyRange, Tables};
use reprise_types::membership::MAX_SEATS;
use reprise_types::{Data, IndexId, KeyPart, NodeId, Position, TableId, WorldId};
use xxhash_rust::xxh3::xxh3_64;

pub use self::changes::{
    ChangeTracker, changed_worlds, concerned_nodes, have_nodes_changed, names_only_in,
};
pub use self::checksums::Checksums;
pub use self::closed::{closed_worlds, is_closed_to, set_access, testers};
pub use self::deletions::{deletion_runs, deletion_runs_from, is_deleted};
pub use self::final_receipts::{
    delete_world_with, final_receipts, is_safe_to_repeat, own_final_receipts,
};
pub use self::growth::{grow, hash, shrink};
pub use self::limits::{FENCE_LEASE, MAX_TEMPLATE_BYTES, RECORD_PART_BYTES};
pub use self::matches::{
    adopt_match, awaits_template, check_entry, check_match, create_match, is_overdue, match_name,
    match_of, match_quota, set_overdue, set_template, template,
};
pub use self::overheads::{CRAMMED, WORLDS_MEMORY_PERCENT, is_overhead_news, unweighed_bytes};
pub use self::placer::{world_awaiting, worlds_sharing_a_zone};
pub use self::plan::{Headway, Observed, Plan, Survey, move_budget, move_cost};
pub use self::restores::{
    Allowance, Arrival, EndedMatch, Expiry, Extent, Fence, Filling, Heard, KeptReceipts, Ledger,
    Life, Line, NOT_COVERED, PENDING, PendingName, Place, Receiver, Record, Removal,
    ReplacedCluster, RoomRequest, SUPERSEDED, Span, StagedPart, Summary, Terms, WholeCut,
    cluster_of, commit_record, delete_pending, delete_world_leaving, ended_matches, expire_matches,
    expiry_of, fence, fence_of, fences, fill, generation, has_ended_matches, heard_by_deleted,
    heard_of, is_pending, kept_receipts, lapse_fences, last_forced_deletion, lift_fences,
    note_filed, pending, pending_names, receipts_of, receiver, record_calls, renew_fences,
    source_of, stage_part,
};
pub use self::rows::*;
pub use self::rules::{Context, run};
pub use self::schema::schema;
use self::schema::{
    BURDENS, BY_NAME, BY_NODE, COPIES, DEPARTURES, MOVED_NODES, NODES, PLACEMENTS, PREDECESSORS,
    RETIREES, WORLDS,
};
pub use self::settings::settings;
pub use self::steady_time::{add_steady_time, steady_time};
pub use self::tokens::{
    Grant, covers, grant_to, grantee, grants, is_granted, issue_token, name_bits, quota,
    revoke_token, set_quota, token_number,
};
use crate::limits::PREDECESSOR_ROWS;

/// The ids up to this one belong to the nodes that found a cluster, which know each other without
/// the directory and are its first voters.
pub const MAX_FOUNDERS: u64 = MAX_SEATS as u64;

/// Each era gives out ids of worlds and nodes from a range of its own.
pub const IDS_PER_ERA: u64 = 1 << 32;

/// The last era that an accepted loss has [begun](calls::begin_era), or 0.
pub fn era(tables: &Tables) -> u64 {
    tables.counter(WORLDS) / IDS_PER_ERA
}

/// Whether the founders have been listed. Until then no node can join, and no world be created.
pub fn is_founded(tables: &Tables) -> bool {
    tables.len(PLACEMENTS) > 0
}

/// Every world in the directory's tables, in order of id.
pub fn worlds(tables: &Tables) -> impl Iterator<Item = WorldRow> {
    tables.rows(WORLDS).map(unpack)
}

/// The world with this id.
pub fn world(tables: &Tables, id: WorldId) -> Option<WorldRow> {
    get(tables, WORLDS, id.0)
}

/// The world that was created last, or the directory if there has been none.
pub fn newest_world(tables: &Tables) -> WorldId {
    WorldId(tables.counter(WORLDS))
}

/// The world with this name.
pub fn find(tables: &Tables, name: &str) -> Option<WorldRow> {
    tables.get_by(WORLDS, BY_NAME, &key(name)).map(unpack)
}

/// How far the deleted worlds of this name had come, or further. `None` if there has been none.
pub fn last_position(tables: &Tables, name: &str) -> Option<Position> {
    let rows = [shared_row(name), own_row(name)].map(|row| position_in(tables, row));
    // What an accepted loss gave up may have had a world of any name.
    let forgotten = (era(tables) > 0).then_some(0);
    rows.into_iter().flatten().max().or(forgotten).map(Position)
}

/// The rows that [`last_position`] reads, for the record of a restore to take to another cluster.
pub fn floors(tables: &Tables) -> impl Iterator<Item = Predecessor> {
    tables.rows(PREDECESSORS).map(unpack)
}

fn position_in(tables: &Tables, row: u64) -> Option<u64> {
    get::<Predecessor>(tables, PREDECESSORS, row).map(|it| it.position)
}

/// No one can choose a name that has another's.
fn own_row(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    let start = hash.as_bytes().first_chunk().expect("a hash is 32 bytes");
    u64::from_le_bytes(*start).max(PREDECESSOR_ROWS)
}

fn shared_row(name: &str) -> u64 {
    xxh3_64(name.as_bytes()) % PREDECESSOR_ROWS
}

/// Every node that has not been retired, in order of id.
pub fn nodes(tables: &Tables) -> impl Iterator<Item = NodeRow> {
    tables.rows(NODES).map(unpack)
}

/// The one of those with this id.
pub fn node(tables: &Tables, id: NodeId) -> Option<NodeRow> {
    get(tables, NODES, id.0)
}

/// The one of those with this name.
pub fn find_node(tables: &Tables, name: &str) -> Option<NodeRow> {
    tables.get_by(NODES, BY_NAME, &key(name)).map(unpack)
}

/// Whether a node was once listed, or may have been before an accepted loss, and never will be again.
pub fn is_retired(tables: &Tables, id: NodeId) -> bool {
    is_founded(tables) && (1..=tables.counter(NODES)).contains(&id.0) && node(tables, id).is_none()
}

/// How many ids that is true of. It never falls.
pub fn retirements(tables: &Tables) -> u64 {
    tables.counter(NODES).saturating_sub(tables.len(NODES))
}

/// The retired nodes that may still be running at their addresses, in order of id.
pub fn retirees(tables: &Tables) -> impl Iterator<Item = Retiree> {
    tables.rows(RETIREES).map(unpack)
}

/// Whether a founder has left the peer address that the others were given for it.
pub fn has_moved(tables: &Tables, node: NodeId) -> bool {
    tables.get(MOVED_NODES, &key(&node.0)).is_some()
}

/// Where every world votes, in order of id, and so the directory first.
pub fn placements(tables: &Tables) -> impl Iterator<Item = Placement> {
    tables.rows(PLACEMENTS).map(unpack)
}

/// Where one world does.
pub fn placement(tables: &Tables, world: WorldId) -> Option<Placement> {
    get(tables, PLACEMENTS, world.0)
}

/// What a node has been given to vote in.
pub fn burden(tables: &Tables, node: NodeId) -> Burden {
    get(tables, BURDENS, node.0).unwrap_or(Burden {
        node,
        ..Burden::default()
    })
}

/// Every copy, by world and then by node.
pub fn copies(tables: &Tables) -> impl Iterator<Item = CopyRow> {
    tables.rows(COPIES).map(unpack)
}

/// One world's copies.
pub fn copies_of(tables: &Tables, world: WorldId) -> Vec<CopyRow> {
    copies_by(tables, IndexId::PRIMARY, world.0)
}

/// One node's copies.
pub fn copies_on(tables: &Tables, node: NodeId) -> Vec<CopyRow> {
    copies_by(tables, BY_NODE, node.0)
}

/// A node's copy of a world, if it should have one.
pub fn copy(tables: &Tables, world: WorldId, node: NodeId) -> Option<CopyRow> {
    tables.get(COPIES, &copy_key(world, node)).map(unpack)
}

/// The last copy that was taken from a world, if one of those may have run further than all that are left.
pub fn departure(tables: &Tables, world: WorldId) -> Option<Departure> {
    get(tables, DEPARTURES, world.0).filter(|it: &Departure| !it.is_cleared)
}

/// The worlds in which a node has a vote, or may yet be given one by an order that was countermanded.
/// The directory counts, and every node has a copy of that.
pub fn votes_of(tables: &Tables, id: NodeId) -> Vec<WorldId> {
    let can_vote = node(tables, id).is_some_and(|row| row.duty == Duty::Votes);
    let copies = copies_on(tables, id).into_iter().map(|copy| copy.world);
    let worlds = [WorldId::DIRECTORY].into_iter().chain(copies);
    let is_bound = |it: &Placement| it.involves(id) || can_vote && !it.is_settled();
    let placements = worlds.filter_map(|world| placement(tables, world));
    placements.filter(is_bound).map(|it| it.world).collect()
}

fn copies_by(tables: &Tables, index: IndexId, id: u64) -> Vec<CopyRow> {
    let range = KeyRange::prefix(&key(&id));
    let rows = tables.scan(COPIES, index, &range, Direction::Forward);
    rows.map(unpack).collect()
}

fn get<T: Data>(tables: &Tables, table: TableId, id: u64) -> Option<T> {
    tables.get(table, &key(&id)).map(unpack)
}

fn unpack<T: Data>(packed: &[u8]) -> T {
    T::from_packed(packed).expect("rows and arguments are checked against the directory's schema")
}

fn key(part: &(impl KeyPart + ?Sized)) -> Vec<u8> {
    let mut key = Vec::new();
    part.pack_key(&mut key);
    key
}

fn copy_key(world: WorldId, node: NodeId) -> Vec<u8> {
    [key(&world.0), key(&node.0)].concat()
}
