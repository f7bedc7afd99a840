//! The rules for nodes.

use reprise_store::Store;
use reprise_types::membership::MAX_SEATS;
use reprise_types::{Data, Features, NodeId, Revision, WorldId};

use super::{Refusal, Ruled, check_name, copies, worlds};
use crate::limits::MAX_ADDRESS_BYTES;
use crate::schema::{BURDENS, MOVED_NODES, NODES, RETIREES};
use crate::{Duty, MAX_FOUNDERS, Newcomer, NodeLife, NodeRow, Retiree, Sighting, key};

pub(super) fn found(store: &mut Store, founders: Vec<(Newcomer, NodeLife)>) -> Ruled {
    if crate::is_founded(store.tables()) {
        return Ok(());
    }
    let ids: Vec<_> = (1..=MAX_FOUNDERS)
        .map(NodeId)
        .take(founders.len())
        .collect();
    for (&node, (founder, life)) in ids.iter().zip(founders) {
        list(store, NodeLife { node, ..life }, founder)?;
    }
    worlds::place(store, WorldId::DIRECTORY, ids.clone(), ids)
}

pub(super) fn join_after(store: &mut Store, (newcomer, retirements): (Newcomer, u64)) -> Ruled {
    let tables = store.tables();
    let is_listed = crate::find_node(tables, &newcomer.name).is_some();
    if !is_listed && retirements != crate::retirements(tables) {
        return Err(Refusal(
            "a node has been retired since this request to join was made; ask again".into(),
        ));
    }
    let replaced = crate::retirees(tables).filter(|it| it.peer == newcomer.peer);
    for retiree in Vec::from_iter(replaced) {
        store.delete(RETIREES, &key(&retiree.node.0));
    }
    join(store, newcomer)
}

pub(super) fn join(store: &mut Store, newcomer: Newcomer) -> Ruled {
    let Newcomer {
        name, url, peer, ..
    } = &newcomer;
    check_name("node", name)?;
    if !url.contains("://") || url.len().max(peer.len()) > MAX_ADDRESS_BYTES {
        return Err(Refusal(format!(
            "a node's URL looks like http://10.0.0.4:7001, and an address has at most \
             {MAX_ADDRESS_BYTES} bytes"
        )));
    }
    if let Some(listed) = crate::find_node(store.tables(), name) {
        return match (&listed.url, &listed.peer) == (url, peer) {
            true => Ok(()),
            false => Err(Refusal(format!(
                "the node at {} is named `{name}`; retire it, or choose another name",
                listed.url
            ))),
        };
    }
    worlds::seats(store.tables())?;

    let id = NodeId(store.tables().counter(NODES).max(MAX_FOUNDERS) + 1);
    let duty = newcomer.duty;
    let unseen = NodeLife {
        node: id,
        ..NodeLife::default()
    };
    list(store, unseen, newcomer)?;
    if duty == Duty::ReadsEveryWorld {
        copy_every_world(store, id)?;
    }
    Ok(())
}

fn copy_every_world(store: &mut Store, node: NodeId) -> Ruled {
    let worlds = Vec::from_iter(crate::worlds(store.tables()));
    worlds
        .iter()
        .try_for_each(|it| copies::add(store, (it.id, node)))
}

fn list(store: &mut Store, life: NodeLife, newcomer: Newcomer) -> Ruled {
    let row = NodeRow {
        id: life.node,
        name: newcomer.name,
        url: newcomer.url,
        peer: newcomer.peer,
        duty: newcomer.duty,
        sighting: Sighting {
            life,
            ..Sighting::default()
        },
        is_draining: false,
    };
    store.insert(NODES, &row.to_packed())?;
    Ok(())
}

pub(super) fn sight(store: &mut Store, (node, sighting): (NodeId, Sighting)) -> Ruled {
    if let Some(row) = crate::node(store.tables(), node) {
        store.update(NODES, &NodeRow { sighting, ..row }.to_packed())?;
    }
    Ok(())
}

pub(super) fn readdress(store: &mut Store, (node, peer): (NodeId, String)) -> Ruled {
    if let Some(row) = crate::node(store.tables(), node)
        && peer.len() <= MAX_ADDRESS_BYTES
    {
        store.update(NODES, &NodeRow { peer, ..row }.to_packed())?;
    }
    Ok(())
}

pub(super) fn note_move(store: &mut Store, node: NodeId) -> Ruled {
    if crate::node(store.tables(), node).is_some() && !crate::has_moved(store.tables(), node) {
        store.insert(MOVED_NODES, &node.to_packed())?;
    }
    Ok(())
}

pub(super) fn drain(
    store: &mut Store,
    (node, is_draining): (NodeId, bool),
    revision: Revision,
) -> Ruled {
    let Some(row) = crate::node(store.tables(), node) else {
        return Ok(());
    };
    if is_draining {
        let can_vote = |it: &NodeRow| it.id != node && it.duty == Duty::Votes && !it.is_draining;
        // A cluster that is still growing has fewer seats than it is owed.
        let seats = match Features::at(revision).drain_keeps_all_seats {
            true => MAX_SEATS,
            false => worlds::seats(store.tables())?,
        };
        if crate::nodes(store.tables()).filter(can_vote).count() < seats {
            return Err(Refusal(format!(
                "a world needs {seats} nodes to vote in it; have another join before `{}` goes",
                row.name
            )));
        }
        remove_read_copies(store, node)?;
    }
    let is_reader_resumed = row.is_draining && !is_draining && row.duty == Duty::ReadsEveryWorld;
    store.update(NODES, &NodeRow { is_draining, ..row }.to_packed())?;
    if is_reader_resumed && Features::at(revision).resumed_readers_get_copies {
        copy_every_world(store, node)?;
    }
    Ok(())
}

pub(super) fn retire_and_call(store: &mut Store, node: NodeId) -> Ruled {
    let Some(NodeRow { peer, .. }) = crate::node(store.tables(), node) else {
        return Ok(());
    };
    retire(store, node)?;
    if crate::nodes(store.tables()).all(|it| it.peer != peer) {
        store.insert(RETIREES, &Retiree { node, peer }.to_packed())?;
    }
    Ok(())
}

pub(super) fn retire(store: &mut Store, node: NodeId) -> Ruled {
    let Some(row) = crate::node(store.tables(), node) else {
        return Ok(());
    };
    let votes = crate::votes_of(store.tables(), node).len();
    if votes > 0 {
        return Err(Refusal(format!(
            "node `{0}` votes in {votes} worlds, the directory included; run `reprise node drain {0}`",
            row.name
        )));
    }
    remove_read_copies(store, node)?;
    store.delete(NODES, &key(&node.0));
    store.delete(BURDENS, &key(&node.0));
    store.delete(MOVED_NODES, &key(&node.0));
    crate::overheads::note(store, (node, 0))?;
    Ok(())
}

fn remove_read_copies(store: &mut Store, node: NodeId) -> Ruled {
    let mut held = crate::copies_on(store.tables(), node).into_iter();
    held.try_for_each(|copy| copies::remove(store, (copy.world, node)))
}
