//! What the directory says, as of one position. Its executor hands a frozen view of its tables to
//! the other actors whenever they change, so that no one ever has to ask it anything.
//!
//! Each view is audited first, or if the directory is large, the part that a node will act on.
//! The hash that copies compare follows the writes, so a flipped bit does not
//! change it, and what a node does because of a directory snapshot is logged and outlives any rebuild of the directory.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use reprise_archive::Timeline;
use reprise_directory as directory;
use reprise_store::{Audit, Corruption, Tables};
use reprise_types::Revision;
use reprise_types::probe::planted;
use reprise_types::{Error, ErrorCode, Identity, NodeId, Position, Timestamp, WorldId};
use reprise_world::World;

use crate::limits::{DIRECTORY_AUDIT_BYTES, DIRECTORY_AUDIT_STEP_BYTES};
use crate::{Config, Member};

/// The worlds, the nodes, and which holds what.
#[derive(Clone)]
pub struct DirectorySnapshot {
    position: Position,
    time: Timestamp,
    /// That of this node's copy of the directory, which may be wrong.
    own_revision: Revision,
    /// The latest that a majority of its voters have been seen to reach.
    agreed_revision: Revision,
    tables: Arc<Tables>,
    /// The view that was handed out before it, and the worlds that differ. Every gateway would otherwise find them anew.
    changes: Option<(Weak<Tables>, Arc<BTreeSet<WorldId>>)>,
}

impl std::fmt::Debug for DirectorySnapshot {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "the listing at {}", self.position)
    }
}

/// A directory snapshot that no one can read yet.
#[derive(Clone)]
pub struct UnauditedDirectory(DirectorySnapshot);

impl UnauditedDirectory {
    /// What the directory says now.
    pub fn of(directory: &World) -> Self {
        Self(DirectorySnapshot {
            position: directory.position(),
            time: directory.time(),
            own_revision: directory.revision(),
            agreed_revision: Revision::FIRST,
            tables: Arc::new(directory.tables().clone()),
            changes: None,
        })
    }

    /// Whether it is of the same point in the directory's history as that one.
    pub fn is_at(&self, other: &DirectorySnapshot) -> bool {
        (self.0.position, self.0.own_revision) == (other.position, other.own_revision)
    }

    /// Checks every row against the hash, and every index against the rows.
    pub fn audit(self) -> Result<DirectorySnapshot, Corruption> {
        let audit = Audit::new(self.0.tables().clone());
        audit.finish().map(|_| self.0)
    }
}

/// Audits a bounded number of bytes for each view. That is all of a directory of some hundreds of worlds. In a
/// larger one it takes a small step from where it left off, so that a change costs the same however many worlds there are.
/// The rows of the worlds that have changed are always checked.
#[derive(Default)]
pub struct DirectoryAuditor {
    checksums: directory::Checksums,
    unfinished: Option<Audit>,
}

impl DirectoryAuditor {
    /// Fails if what it reads is corrupted.
    pub fn pass(&mut self, view: UnauditedDirectory) -> Result<DirectorySnapshot, Corruption> {
        let mut audit = self
            .unfinished
            .take()
            .unwrap_or_else(|| Audit::new(view.0.tables().clone()));
        let bytes = match view.0.tables().logical_bytes() <= DIRECTORY_AUDIT_BYTES as u64 {
            true => DIRECTORY_AUDIT_BYTES,
            false => DIRECTORY_AUDIT_STEP_BYTES,
        };
        self.unfinished = audit.step(bytes)?.is_none().then_some(audit);
        self.checksums.check(view.0.tables())?;
        Ok(view.0)
    }
}

impl DirectorySnapshot {
    /// Takes the news and returns what it replaces, unless it comes from a copy of the directory
    /// that is being rebuilt and has not yet got back to where it was.
    pub fn update(&mut self, news: Self) -> Option<Self> {
        (news.stamp() >= self.stamp()).then(|| std::mem::replace(self, news))
    }

    /// Works out what differs from the view before, for all who have that one.
    pub fn follow(&mut self, before: &Self) {
        self.changes = Some((Arc::downgrade(&before.tables), self.changed_worlds(before)));
    }

    /// The worlds of which that view says anything different.
    pub fn changed_worlds(&self, old: &Self) -> Arc<BTreeSet<WorldId>> {
        match &self.changes {
            Some((before, worlds)) if before.as_ptr() == Arc::as_ptr(&old.tables) => worlds.clone(),
            _ if Arc::ptr_eq(&old.tables, &self.tables) => Arc::default(),
            _ => Arc::new(directory::changed_worlds(old.tables(), self.tables())),
        }
    }

    /// Its era and its position, which order directory snapshots: an accepted loss may take the position back.
    pub fn stamp(&self) -> (u64, Position) {
        (directory::era(&self.tables), self.position)
    }

    /// Audits it again. It shares its rows with the state that it came from, and so any bit that flips there.
    pub fn is_intact(&self) -> bool {
        UnauditedDirectory(self.clone()).audit().is_ok()
    }

    /// The tables, for a simulator that means to corrupt them.
    pub fn tables_mut(&mut self) -> &mut Tables {
        Arc::make_mut(&mut self.tables)
    }

    /// What to tell a client that finds no module in a world, if that is a match and so will soon have one.
    pub fn unfilled(&self, world: WorldId) -> Option<Error> {
        directory::awaits_template(self.tables(), world)
            .then(|| ErrorCode::Unavailable.because("this match is still being filled"))
    }

    /// Where the directory stood.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Its time there.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// The cluster's revision, which no world goes beyond. What is done on the strength of a revision cannot
    /// be undone, so a rise counts only once a majority of the directory's voters have borne it out.
    pub fn revision(&self) -> Revision {
        self.agreed_revision
    }

    /// The same snapshot, once a majority has had the hashes that this copy had there.
    pub fn into_agreed(mut self) -> Self {
        self.agreed_revision = self.own_revision;
        self
    }

    /// Takes the cluster's revision from a snapshot that is agreed. Returns whether that changes it.
    pub fn adopt_revision(&mut self, agreed: &Self) -> bool {
        let revision = match planted("revise-by-an-unagreed-directory") {
            true => self.own_revision,
            false => agreed.agreed_revision,
        };
        std::mem::replace(&mut self.agreed_revision, revision) != revision
    }

    /// The directory's tables.
    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    /// The world with this name.
    pub fn world(&self, name: &str) -> Option<WorldId> {
        directory::find(&self.tables, name).map(|world| world.id)
    }

    /// What a world's archive is first known by. Its id would not do: a cluster that is founded again with
    /// the same secrets counts from 1 again.
    pub fn name_and_life(&self, world: WorldId) -> Option<(String, Timeline)> {
        let row = directory::world(&self.tables, world)?;
        Some((row.name, Timeline::first(row.nonce)))
    }

    /// Whether this node is meant to have a copy of a listed world.
    pub fn is_here(&self, world: WorldId, config: &Config) -> bool {
        world == WorldId::DIRECTORY || directory::copy(&self.tables, world, config.node).is_some()
    }

    /// A founder's addresses are as this node was given them.
    pub fn member(&self, node: NodeId, config: &Config) -> Option<Member> {
        let founder = config.founders.iter().find(|it| it.id == node).cloned();
        founder.or_else(|| directory::node(&self.tables, node).map(Member::from))
    }

    /// The founders and whoever has joined, unless they have been retired.
    pub fn members(&self, config: &Config) -> impl Iterator<Item = Member> {
        let listed = directory::nodes(&self.tables).map(|row| row.id);
        let founders = config.founders.iter().map(|it| it.id);
        let ids = BTreeSet::from_iter(listed.chain(founders)).into_iter();
        let ids = ids.filter(|&id| !directory::is_retired(&self.tables, id));
        ids.filter_map(|id| self.member(id, config))
    }

    /// A node's name, or its id if it is not listed.
    pub fn name(&self, node: NodeId, config: &Config) -> String {
        let member = self.member(node, config);
        member.map_or_else(|| node.to_string(), |member| member.name)
    }

    /// The nodes whose copies of a world have caught up.
    pub fn servers(&self, world: WorldId) -> impl Iterator<Item = NodeId> + use<> {
        let copies = directory::copies_of(&self.tables, world).into_iter();
        copies.filter(|copy| copy.is_ready).map(|copy| copy.node)
    }

    /// Those of a world, or else of the directory.
    /// The URLs of a world's voters, or the directory's. Those that are down are left out unless all are.
    pub fn voters_urls(&self, world: Option<WorldId>, config: &Config) -> Vec<String> {
        let placement = directory::placement(self.tables(), world.unwrap_or(WorldId::DIRECTORY));
        let voters = placement.map(|it| it.seating.voters).unwrap_or_default();
        let any_is_up = voters.iter().any(|&it| self.is_up(it));
        let voters = (voters.into_iter()).filter(|&it| self.is_up(it) || !any_is_up);
        let members = voters.filter_map(|it| self.member(it, config));
        members.map(|it| it.url).collect()
    }

    /// Where players can be served a world. An answer that an administrator may get needs [`Self::urls_for`].
    pub fn urls_for_players(&self, world: WorldId, config: &Config) -> Vec<String> {
        let members = self
            .servers(world)
            .filter_map(|node| self.member(node, config));
        members.map(|member| member.url).collect()
    }

    /// Whether a client may be told to go to a node. An administrator goes to a reader only by naming it.
    pub fn may_send(&self, client: Identity, node: NodeId, config: &Config) -> bool {
        !client.is_owner() || node == config.node || !self.is_reader(node)
    }

    /// Those of a world's [URLs](Self::urls_for_players) that this client may be told to go to.
    pub fn urls_for(&self, client: Identity, world: WorldId, config: &Config) -> Vec<String> {
        let nodes = self
            .servers(world)
            .filter(|&it| self.may_send(client, it, config));
        nodes
            .filter_map(|it| Some(self.member(it, config)?.url))
            .collect()
    }

    /// Whether a node never votes. It may then be confined, and must not be sent an administrator's token.
    pub fn is_reader(&self, node: NodeId) -> bool {
        directory::node(&self.tables, node).is_some_and(|row| row.duty != directory::Duty::Votes)
    }

    /// Whether the fleet controller can reach a node.
    pub fn is_up(&self, node: NodeId) -> bool {
        directory::node(&self.tables, node).is_some_and(|row| row.sighting.is_up)
    }
}

impl From<directory::NodeRow> for Member {
    fn from(row: directory::NodeRow) -> Self {
        Self {
            id: row.id,
            name: row.name,
            url: row.url,
            peer: row.peer,
        }
    }
}

/// The error for a name that no world has.
pub fn unknown_world(name: &str) -> Error {
    ErrorCode::UnknownWorld.because(format!(
        "there is no world `{name:.64}`; create it with `reprise publish PATH --world {name:.64}`"
    ))
}

#[cfg(test)]
mod tests {
    use reprise_directory::calls;
    use reprise_sandbox::{Compilation, Runtime};
    use reprise_types::BootId;
    use reprise_types::input::{Action, Batch, Input, Invocation, Keyed, Origin};
    use reprise_world::Output;

    use super::*;

    fn directory_after(calls: Vec<Invocation>) -> DirectorySnapshot {
        let mut world = World::directory(Runtime::new(Compilation::Parallel).unwrap());
        let keyed = |(key, call)| {
            let origin = Origin {
                node: NodeId(1),
                boot: BootId(1),
                ticket: 0,
            };
            let (caller, action) = (Identity::OWNER, Action::Invoke(call));
            Input::Keyed(Box::new(Keyed {
                origin,
                caller,
                key,
                action,
            }))
        };
        let batch = Batch {
            time: Default::default(),
            seed: [0; 16],
            inputs: (0..).zip(calls).map(keyed).collect(),
            checks: Vec::new(),
        };
        world.apply(&batch, &mut Output::default()).unwrap();
        UnauditedDirectory::of(&world).audit().unwrap()
    }

    #[test]
    fn a_directory_of_a_later_era_replaces_one_that_had_come_further() {
        let given_up = directory_after((0..5).map(directory::revoke_token).collect());
        let mut known = given_up.clone();

        assert!(
            known
                .update(directory_after(vec![calls::begin_era(1)]))
                .is_some()
        );
        assert!(known.update(given_up).is_none());
    }
}
