//! The checks, which watch a run and never take part in it.
//!
//! | File | Watches | Promises |
//! |---|---|---|
//! | `ledger.rs` | What each disk has synced, votes and elections | 1, 2, 6, 10 |
//! | `history.rs` | The committed log, and each copy's hashes | 2, 3, 4, 7, 8 |
//! | `tables.rs` | The rows and indexes after each input | 3, 7 |
//! | `answers.rs` | What calls and queries return, and in what order | 3, 5, 8 |
//! | `views.rs` | Each client's cache and events | 5, 9 |

mod answers;
mod history;
mod ledger;
mod promise;
mod tables;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use reprise_disk::Entry;
use reprise_sandbox::Runtime;
use reprise_types::{Field, LogIndex, Malformed, NodeId, Position, Type, Value, WorldId};
use reprise_world::directory;

pub(crate) use self::answers::{Asked, KeyedCalls, SessionCalls};
pub(crate) use self::history::History;
use self::ledger::Ledger;
pub(crate) use self::promise::require;
pub use self::promise::{Checked, Promise, Violation};
pub(crate) use self::views::ViewCheck;
use crate::workloads::Game;

/// One of a run's worlds. The directory is 0. The cluster may number the others differently.
pub(crate) type Realm = usize;

/// Everything that is known to be true of a run.
pub(crate) struct Checker {
    pub(crate) ledger: Ledger,
    /// By [`Realm`].
    pub(crate) histories: Vec<History>,
    realms: BTreeMap<WorldId, Realm>,
}

impl Checker {
    pub(crate) fn new(runtime: &Arc<Runtime>, games: Vec<(String, Box<dyn Game>)>) -> Self {
        let mut histories = vec![History::of_directory(runtime.clone())];
        let of_game = |(name, game)| History::of_game(name, runtime.clone(), game);
        histories.extend(games.into_iter().map(of_game));
        Self {
            ledger: Ledger::default(),
            histories,
            realms: [(WorldId::DIRECTORY, 0)].into(),
        }
    }

    /// The worlds that the directory lists, and itself.
    pub(crate) fn worlds(&self) -> impl Iterator<Item = (WorldId, Realm)> {
        (self.realms.iter()).map(|(world, realm)| (*world, *realm))
    }

    pub(crate) fn history(&self, world: WorldId) -> Checked<&History> {
        Ok(&self.histories[self.realm(world)?])
    }

    pub(crate) fn history_mut(&mut self, world: WorldId) -> Checked<&mut History> {
        let realm = self.realm(world)?;
        Ok(&mut self.histories[realm])
    }

    /// A node is about to execute these entries.
    pub(crate) fn committed(
        &mut self,
        node: NodeId,
        world: WorldId,
        first: LogIndex,
        entries: &[Entry],
    ) -> Checked {
        let realm = self.realm(world)?;
        let history = &mut self.histories[realm];
        for (index, entry) in (first.0..).map(LogIndex).zip(entries) {
            if history.is_new(node, index, entry)? {
                self.ledger.commit(world, entry.epoch)?;
                let before = (realm == 0).then(|| read_copies(history));
                history.extend(entry)?;
                for (node, world) in before.iter().flat_map(|it| it - &read_copies(history)) {
                    self.ledger.remove(node, world);
                }
            }
        }

        if world == WorldId::DIRECTORY {
            for row in directory::worlds(self.histories[0].tables()) {
                let realm = self.histories.iter().position(|it| it.name == row.name);
                self.realms.extend(realm.map(|realm| (row.id, realm)));
            }
        }
        Ok(())
    }

    /// Promises 1 and 10, for something that is leaving a node and names the position `shown`, while
    /// the node's own copy is at `reached`, unless it has just given up its state.
    pub(crate) fn leaving(
        &self,
        node: NodeId,
        world: WorldId,
        shown: Position,
        reached: Option<Position>,
    ) -> Checked {
        let history = self.history(world)?;
        let name = &history.name;
        require!(
            Promise::DurableFirst,
            shown <= history.position(),
            "node {node} shows position {shown} of {name}, which is not committed"
        );

        let owed = history.position_after(self.ledger.owed_by(node, world));
        require!(
            Promise::CatchUpFirst,
            reached.is_none_or(|it| it >= owed) || self.ledger.harmed() != Some(node),
            "node {node} answers from position {reached:?} of {name}, and once held {owed}"
        );
        Ok(())
    }

    /// The cluster's number for a world, which it must have before anything of it is shown.
    pub(crate) fn world(&self, realm: Realm) -> Checked<WorldId> {
        let found = self.realms.iter().find(|(_, it)| **it == realm);
        let problem = "a world is shown before the directory has listed it";
        Ok(*found
            .ok_or_else(|| Promise::DurableFirst.broken(problem))?
            .0)
    }

    fn realm(&self, world: WorldId) -> Checked<Realm> {
        let problem = || format!("world {world} runs before the directory has listed it");
        let realm = self.realms.get(&world).copied();
        realm.ok_or_else(|| Promise::DurableFirst.broken(problem()))
    }
}

/// The read copies that the directory lists.
fn read_copies(directory: &History) -> BTreeSet<(NodeId, WorldId)> {
    let copies = directory::copies(directory.tables());
    copies.map(|copy| (copy.node, copy.world)).collect()
}

/// Packed rows, for a person to read.
fn unpack_rows<'a>(
    columns: &[Field],
    rows: impl IntoIterator<Item = &'a [u8]>,
) -> Result<Vec<Value>, Malformed> {
    let ty = Type::Struct(columns.to_vec());
    let rows = rows.into_iter();
    rows.map(|row| Value::from_packed(&ty, row)).collect()
}
