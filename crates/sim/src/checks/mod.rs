//! The checks, which watch a run and never take part in it.
//!
//! | File | Watches | Promises |
//! |---|---|---|
//! | `ledger/` | What each disk has synced, votes, elections and moves | 1, 2, 6, 10 |
//! | `history.rs` | The committed log, and each copy's hashes | 2, 3, 4, 7, 8 |
//! | `tables.rs` | The rows and indexes after each input | 3, 7 |
//! | `answers.rs` | What calls and queries return, and in what order | 3, 5, 8 |
//! | `parcels.rs` | Each message as it leaves its world | 4 |
//! | `receipts.rs` | How old a receipt truly is when it is dropped | 8 |
//! | `sequels.rs` | What follows an accepted loss, or has a deleted game's name | 4, 5, 8, 9 |
//! | `views.rs` | Each client's cache and events | 5, 9 |

mod admissions;
mod answers;
mod history;
mod ledger;
mod listings;
mod parcels;
mod promise;
mod receipts;
mod sequels;
mod tables;
mod unkeyed;
mod views;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use reprise_directory::{CopyRow, WorldRow};
use reprise_sandbox::Runtime;
use reprise_store::Change;
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{Data, Field, LogIndex, Malformed, NodeId, Position, Type, Value, WorldId};
use reprise_wal::Entry;

pub(crate) use self::answers::{Asked, KeyedCalls, SessionCalls};
pub(crate) use self::history::History;
use self::ledger::Ledger;
pub(crate) use self::ledger::describe_seats;
pub(crate) use self::promise::require;
pub use self::promise::{Checked, Promise, Violation};
pub(crate) use self::unkeyed::UnkeyedCalls;
pub(crate) use self::views::ViewCheck;
use crate::workloads::Game;

/// One of a run's worlds. The directory is 0. The cluster may number the others differently.
pub(crate) type Realm = usize;

/// Everything that is known to be true of a run.
pub(crate) struct Checker {
    pub(crate) ledger: Ledger,
    /// By [`Realm`]: the directory, the games, and then any worlds that no one plays in.
    pub(crate) histories: Vec<History>,
    realms: BTreeMap<WorldId, Realm>,
    revivals: BTreeMap<Realm, sequels::Revival>,
    runtime: Arc<Runtime>,
}

impl Checker {
    pub(crate) fn new(
        runtime: &Arc<Runtime>,
        founders: &[NodeId],
        games: Vec<(String, Box<dyn Game>)>,
    ) -> Self {
        let mut histories = vec![History::of_directory(runtime.clone())];
        let of_game = |(name, game)| History::of_game(name, runtime.clone(), game);
        histories.extend(games.into_iter().map(of_game));
        let mut ledger = Ledger::default();
        let founding = Configuration::founding(founders.iter().copied().map(VoterId::unknown));
        ledger.found(WorldId::DIRECTORY, founding);
        Self {
            ledger,
            runtime: runtime.clone(),
            histories,
            revivals: BTreeMap::new(),
            realms: [(WorldId::DIRECTORY, 0)].into(),
        }
    }

    /// The histories of the worlds that have players.
    pub(crate) fn games(&self) -> impl Iterator<Item = &History> {
        self.histories.iter().filter(|it| it.is_played())
    }

    /// The worlds that the directory has ever listed, and itself.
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
        for (index, entry) in (first.0..).map(LogIndex).zip(entries) {
            if self.ledger.is_forfeit(world) {
                self.follow_revival(node, world, index, entry)?;
            } else if self.histories[realm].is_new(node, index, entry)? {
                let epoch = entry.epoch;
                self.ledger.commit(node, world, EntryId { epoch, index })?;
                self.histories[realm].extend(entry)?;
                let changes = mem::take(&mut self.histories[0].unread);
                self.follow_directory(changes)?;
            }
        }
        Ok(())
    }

    fn follow_directory(&mut self, changes: Vec<Change>) -> Checked {
        for change in changes {
            let schema = self.directory().tables().schema().clone();
            match (
                &*schema.table(change.table).name,
                change.before,
                change.after,
            ) {
                ("world", None, Some(row)) => self.list(unpack(&row))?,
                ("world", Some(row), None) => self.ledger.delete(unpack::<WorldRow>(&row).id),
                ("copy", Some(row), None) => {
                    let CopyRow { world, node, .. } = unpack(&row);
                    self.ledger.remove(node, world)?;
                }
                ("copy", None, Some(row)) => {
                    let CopyRow { world, node, .. } = unpack(&row);
                    self.ledger.place(node, world);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A game is the first world to have its name. One that has it later is another world.
    fn list(&mut self, row: WorldRow) -> Checked {
        require!(
            Promise::Survival,
            !self.realms.contains_key(&row.id),
            "`{}` is given the id {}, which another world has had",
            row.name,
            row.id
        );
        self.ledger.found(row.id, row.founding());
        let WorldRow { id, name, .. } = row;
        let mut games = self.histories.iter();
        let game = games.position(|it| it.is_played() && it.name == name);
        let realm = game
            .filter(|&it| self.world(it).is_err())
            .unwrap_or_else(|| {
                let runtime = self.runtime.clone();
                self.histories.push(match game {
                    Some(game) => self.histories[game].sequel(runtime),
                    None => History::of_quiet_world(name, runtime),
                });
                self.histories.len() - 1
            });
        self.realms.insert(id, realm);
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
            reached.is_none_or(|it| it >= owed) || !self.ledger.is_harmed(node),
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

fn unpack<T: Data>(row: &[u8]) -> T {
    T::from_packed(row).expect("the row is of that table")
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
