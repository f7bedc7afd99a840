//! What the directory's reducers do.

use reprise_store::{Store, WriteError};
use reprise_types::limits::MAX_NAME_BYTES;
use reprise_types::{Bytes, Data, Failure, FailureKind, NodeId, ReducerId, WorldId};

use super::schema::{BY_NAME, COPIES, NODES, Rule, WORLDS};
use super::{
    MAX_FOUNDERS, NodeRow, copies, copy, copy_key, find, key, node, nodes, unpack, worlds,
};
use crate::limits::MAX_ADDRESS_BYTES;

pub(super) struct Refusal(pub(super) String);

impl From<WriteError> for Refusal {
    fn from(error: WriteError) -> Self {
        Self(error.to_string())
    }
}

/// Runs a reducer, on arguments that have been checked.
pub(crate) fn run(
    store: &mut Store,
    reducer: ReducerId,
    arguments: &[u8],
) -> Result<Bytes, Failure> {
    let value = follow(Rule::of(reducer), store, arguments);
    value.map(Bytes::from).map_err(|Refusal(message)| Failure {
        kind: FailureKind::Error,
        message,
    })
}

fn follow(rule: Rule, store: &mut Store, arguments: &[u8]) -> Result<Vec<u8>, Refusal> {
    let place = || {
        let (world, node) = unpack(arguments);
        (WorldId(world), NodeId(node))
    };
    match rule {
        Rule::CreateWorld => return Ok(create_world(store, unpack(arguments))?.0.to_packed()),
        Rule::Join => join(store, unpack(arguments))?,
        Rule::Retire => retire(store, NodeId(unpack(arguments))),
        Rule::AddCopy => add_copy(store, place())?,
        Rule::MarkReady => mark_ready(store, place())?,
        Rule::RemoveCopy => remove_copy(store, place()),
        Rule::IssueToken => super::tokens::issue(store, arguments)?,
        Rule::RevokeToken => super::tokens::revoke(store, arguments),
    }
    Ok(Vec::new())
}

fn create_world(store: &mut Store, (name, boots): (String, Vec<u64>)) -> Result<WorldId, Refusal> {
    check_name("world", &name)?;
    if let Some(world) = find(store.tables(), &name) {
        return Ok(world.id);
    }
    let id = store.insert(WORLDS, &(0u64, name, boots).to_packed())?;
    let world = WorldId(id.expect("a row inserted as 0 is given a number"));

    let holders = nodes(store.tables()).filter(|node| node.about.holds_every_world);
    for node in holders.collect::<Vec<_>>() {
        add_copy(store, (world, node.id))?;
    }
    Ok(world)
}

fn join(
    store: &mut Store,
    (name, url, peer, holds_every_world): (String, String, String, bool),
) -> Result<(), Refusal> {
    check_name("node", &name)?;
    if !url.contains("://") || url.len().max(peer.len()) > MAX_ADDRESS_BYTES {
        return Err(Refusal(format!(
            "a node's URL looks like http://10.0.0.4:7001, and an address has at most \
             {MAX_ADDRESS_BYTES} bytes"
        )));
    }
    if let Some(row) = store.tables().get_by(NODES, BY_NAME, &key(&name)) {
        let listed = NodeRow::unpack(row).about;
        return match (&listed.url, &listed.peer) == (&url, &peer) {
            true => Ok(()),
            false => Err(Refusal(format!(
                "the node at {} is named `{name}`; retire it, or choose another name",
                listed.url
            ))),
        };
    }

    let id = store.tables().counter(NODES).max(MAX_FOUNDERS) + 1;
    store.insert(NODES, &(id, name, url, peer, holds_every_world).to_packed())?;
    let held = worlds(store.tables()).filter(|_| holds_every_world);
    for world in held.collect::<Vec<_>>() {
        add_copy(store, (world.id, NodeId(id)))?;
    }
    Ok(())
}

fn retire(store: &mut Store, node: NodeId) {
    let held = copies(store.tables()).filter(|copy| copy.node == node);
    for copy in held.collect::<Vec<_>>() {
        remove_copy(store, (copy.world, node));
    }
    store.delete(NODES, &key(&node.0));
}

fn add_copy(store: &mut Store, (world, holder): (WorldId, NodeId)) -> Result<(), Refusal> {
    let tables = store.tables();
    if tables.get(WORLDS, &key(&world.0)).is_none() || node(tables, holder).is_none() {
        return Err(Refusal("the world or the node is not listed".into()));
    }
    if copy(tables, world, holder).is_none() {
        store.insert(COPIES, &(world.0, holder.0, false).to_packed())?;
    }
    Ok(())
}

fn mark_ready(store: &mut Store, (world, node): (WorldId, NodeId)) -> Result<(), Refusal> {
    if copy(store.tables(), world, node).is_some() {
        store.update(COPIES, &(world.0, node.0, true).to_packed())?;
    }
    Ok(())
}

fn remove_copy(store: &mut Store, (world, node): (WorldId, NodeId)) {
    store.delete(COPIES, &copy_key(world, node));
}

/// A name is part of a URL's path.
pub(super) fn check_name(kind: &str, name: &str) -> Result<(), Refusal> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    match name.bytes().all(is_plain) && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        true => Ok(()),
        false => Err(Refusal(format!(
            "a {kind}'s name must be 1 to {MAX_NAME_BYTES} letters, digits, hyphens or underscores"
        ))),
    }
}
