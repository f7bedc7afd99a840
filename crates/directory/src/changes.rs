//! What differs between two views of the directory. A node acts on that alone, so that a change costs the same
//! however many worlds there are.

use std::collections::BTreeSet;

use reprise_store::Tables;
use reprise_types::{Data, NodeId, Reader, WorldId};

use super::schema::{
    CLOSED_WORLDS, COPIES, DEPARTURES, FENCES, MATCHES, NODES, PLACEMENTS, QUOTAS, TEMPLATES,
    TOKENS, WORLDS,
};

/// The worlds of which the two views say anything different. One that came and went between them is in neither.
pub fn changed_worlds(old: &Tables, new: &Tables) -> BTreeSet<WorldId> {
    let tables = [
        WORLDS,
        COPIES,
        PLACEMENTS,
        DEPARTURES,
        CLOSED_WORLDS,
        TEMPLATES,
        MATCHES,
        FENCES,
    ];
    let rows = tables.into_iter().flat_map(|it| new.changed_rows(old, it));
    // Each of these tables has the world in its first column.
    let worlds = rows.filter_map(|row| WorldId::unpack(&mut Reader::new(row)).ok());
    let named = |row| super::find(new, &String::unpack(&mut Reader::new(row)).ok()?);
    let with_quotas = new.changed_rows(old, QUOTAS).filter_map(named);
    worlds.chain(with_quotas.map(|it| it.id)).collect()
}

/// The nodes that have a copy of a world that has changed, in either view. It is `None` if a change concerns every node.
pub fn concerned_nodes(old: &Tables, new: &Tables) -> Option<BTreeSet<NodeId>> {
    let has_changed = |table| new.changed_rows(old, table).next().is_some();
    let worlds = changed_worlds(old, new);
    if worlds.contains(&WorldId::DIRECTORY)
        || [NODES, TOKENS, TEMPLATES].into_iter().any(has_changed)
    {
        return None;
    }
    let copies = |world| [old, new].map(|it| super::copies_of(it, world));
    Some(
        worlds
            .into_iter()
            .flat_map(copies)
            .flatten()
            .map(|it| it.node)
            .collect(),
    )
}

/// The names of the worlds that are in the first view and not in the second.
pub fn names_only_in(one: &Tables, other: &Tables) -> BTreeSet<String> {
    let rows = one.changed_rows(other, WORLDS);
    let worlds = rows.filter_map(|row| WorldId::unpack(&mut Reader::new(row)).ok());
    let absent = worlds.filter(|&it| super::world(other, it).is_none());
    absent
        .filter_map(|it| Some(super::world(one, it)?.name))
        .collect()
}

/// Whether they say anything different of a node.
pub fn have_nodes_changed(old: &Tables, new: &Tables) -> bool {
    new.changed_rows(old, NODES).next().is_some()
}

/// Follows the directory for a part of a node that does not see every view of it.
#[derive(Default)]
pub struct ChangeTracker {
    last: Option<Tables>,
}

impl ChangeTracker {
    /// The worlds that have changed since the last call. At first that is all of them.
    pub fn advance(&mut self, tables: &Tables) -> BTreeSet<WorldId> {
        match self.last.replace(tables.clone()) {
            Some(last) => changed_worlds(&last, tables),
            None => super::placements(tables).map(|it| it.world).collect(),
        }
    }
}
