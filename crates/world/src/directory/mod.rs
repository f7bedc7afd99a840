//! The world that lists the others, the nodes that have joined, and which of those holds what.
//!
//! It is an ordinary [`World`](crate::World), with a log, receipts and hashes like any other. Only
//! its rules differ: they are native code, so a new cluster has nothing to compile. Every reducer
//! is the owner's, and calling one twice in a row has the effect of calling it once.

mod rules;
mod schema;
mod tokens;

use reprise_store::{Direction, KeyRange, Tables};
use reprise_types::input::Invocation;
use reprise_types::{BootId, Data, IndexId, KeyPart, NodeId, WorldId};

pub(crate) use self::rules::run;
pub(crate) use self::schema::schema;
use self::schema::{BY_NAME, COPIES, NODES, Rule, WORLDS};
pub use self::tokens::{Grant, grant_to, grantee, grants, issue_token, revoke_token};

/// The ids up to this one belong to the nodes that found a cluster, which know each other without
/// the directory and vote in every world.
pub const MAX_FOUNDERS: u64 = 3;

/// One world of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorldRow {
    /// From 1, in order of creation.
    pub id: WorldId,
    /// As clients spell it.
    pub name: String,
    /// The runs of the founders' processes that were alive when it was created.
    pub boots: Vec<BootId>,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Newcomer {
    /// For people.
    pub name: String,
    /// Where clients reach it.
    pub url: String,
    /// Where its peer port is.
    pub peer: String,
    /// Whether it is given a read copy of every world, now and as they are created.
    pub holds_every_world: bool,
}

/// A node that has joined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeRow {
    /// Never given to another.
    pub id: NodeId,
    /// What it said.
    pub about: Newcomer,
}

/// A read copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyRow {
    /// Of what.
    pub world: WorldId,
    /// Where.
    pub node: NodeId,
    /// Whether it has caught up since it was added, so that clients may be told of it.
    pub is_ready: bool,
}

/// Every world in the directory's tables, in order of id.
pub fn worlds(tables: &Tables) -> impl Iterator<Item = WorldRow> {
    tables.rows(WORLDS).map(WorldRow::unpack)
}

/// The world with this name.
pub fn find(tables: &Tables, name: &str) -> Option<WorldRow> {
    let row = tables.get_by(WORLDS, BY_NAME, &key(name));
    row.map(WorldRow::unpack)
}

/// Every node that has joined and has not been retired, in order of id.
pub fn nodes(tables: &Tables) -> impl Iterator<Item = NodeRow> {
    tables.rows(NODES).map(NodeRow::unpack)
}

/// The one of those with this id.
pub fn node(tables: &Tables, id: NodeId) -> Option<NodeRow> {
    tables.get(NODES, &key(&id.0)).map(NodeRow::unpack)
}

/// Whether a node was once listed, and never will be again.
pub fn is_retired(tables: &Tables, id: NodeId) -> bool {
    (MAX_FOUNDERS + 1..=tables.counter(NODES)).contains(&id.0) && node(tables, id).is_none()
}

/// Every read copy, by world and then by node.
pub fn copies(tables: &Tables) -> impl Iterator<Item = CopyRow> {
    tables.rows(COPIES).map(CopyRow::unpack)
}

/// One world's read copies.
pub fn copies_of(tables: &Tables, world: WorldId) -> Vec<CopyRow> {
    let range = KeyRange::prefix(&key(&world.0));
    let rows = tables.scan(COPIES, IndexId::PRIMARY, &range, Direction::Forward);
    rows.map(CopyRow::unpack).collect()
}

/// A node's read copy of a world, if it has one.
pub fn copy(tables: &Tables, world: WorldId, node: NodeId) -> Option<CopyRow> {
    let row = tables.get(COPIES, &copy_key(world, node));
    row.map(CopyRow::unpack)
}

/// Adds a world, unless one has that name. Either way its value is the world's id, as a `u64`.
pub fn create_world(name: &str, boots: &[BootId]) -> Invocation {
    let boots: Vec<u64> = boots.iter().map(|boot| boot.0).collect();
    Rule::CreateWorld.call(&(name.to_owned(), boots))
}

/// Lists a node. One that has lost its disk finds itself listed already, and keeps its id.
pub fn join(newcomer: &Newcomer) -> Invocation {
    let Newcomer {
        name,
        url,
        peer,
        holds_every_world,
    } = newcomer.clone();
    Rule::Join.call(&(name, url, peer, holds_every_world))
}

/// Removes a node and its read copies.
pub fn retire(node: NodeId) -> Invocation {
    Rule::Retire.call(&node.0)
}

/// Gives a node that has joined a read copy of a world.
pub fn add_copy(world: WorldId, node: NodeId) -> Invocation {
    Rule::AddCopy.call(&(world.0, node.0))
}

/// Notes that a read copy has caught up, unless it has been removed.
pub fn mark_ready(world: WorldId, node: NodeId) -> Invocation {
    Rule::MarkReady.call(&(world.0, node.0))
}

/// Takes a read copy away.
pub fn remove_copy(world: WorldId, node: NodeId) -> Invocation {
    Rule::RemoveCopy.call(&(world.0, node.0))
}

impl WorldRow {
    fn unpack(row: &[u8]) -> Self {
        let (id, name, boots): (u64, String, Vec<u64>) = unpack(row);
        Self {
            id: WorldId(id),
            name,
            boots: boots.into_iter().map(BootId).collect(),
        }
    }
}

impl NodeRow {
    fn unpack(row: &[u8]) -> Self {
        let (id, name, url, peer, holds_every_world) = unpack(row);
        let about = Newcomer {
            name,
            url,
            peer,
            holds_every_world,
        };
        Self {
            id: NodeId(id),
            about,
        }
    }
}

impl CopyRow {
    fn unpack(row: &[u8]) -> Self {
        let (world, node, is_ready) = unpack(row);
        Self {
            world: WorldId(world),
            node: NodeId(node),
            is_ready,
        }
    }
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
