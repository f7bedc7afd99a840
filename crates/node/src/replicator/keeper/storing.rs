//! Bounding the log of a copy that this process will never run again.
//!
//! It still logs and votes, since the others may need it to. So when its log grows too long it stores a peer's
//! proven snapshot, without loading it, and trims up to that. Its disk then holds the whole world, as before.

use reprise_actor::{Pending, Report};
use reprise_disk::snapshot::{self, Label, Proof, SnapshotError};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, NodeId};

use super::Sources;
use super::fetch::{Fetch, Terms};
use super::shelf::Shelf;
use crate::replicator::message::SnapshotMessage;
use crate::replicator::turn::Turn;

/// One thing at a time, since tidying would remove what is being fetched.
#[derive(Default)]
pub(super) enum Storing {
    #[default]
    Idle,
    Fetching(Box<Fetch>),
    Tidying(Pending<Result<(), SnapshotError>>),
}

impl Storing {
    pub(super) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        turn: &mut Turn<'_>,
    ) {
        if let Self::Fetching(fetch) = self {
            fetch.on_message(from, message, turn);
        }
    }

    /// Returns the place of a snapshot that has just been stored.
    pub(super) fn advance(
        &mut self,
        is_too_long: bool,
        sources: Sources<'_>,
        shelf: &mut Shelf,
        turn: &mut Turn<'_>,
    ) -> Option<Label> {
        match self {
            Self::Idle => {
                let base = sources.log.base().index;
                if let Some(kept) = shelf.take_clutter() {
                    let (folder, world) = (turn.folder(), turn.world);
                    let tidy = move || snapshot::remove_unused(&*folder, world, &kept);
                    *self = Self::Tidying(turn.spawn("remove old snapshots", tidy));
                } else if is_too_long && shelf.dispensable() <= Some(base) {
                    *self = Self::Fetching(Box::new(Fetch::new(terms(sources, shelf), turn)));
                    turn.again();
                }
            }
            Self::Fetching(fetch) => {
                let snapshot = fetch.advance(terms(sources, shelf), turn)?;
                reached("node: a stopped copy stores a snapshot that it cannot run");
                let label = snapshot.label();
                shelf.anchor_at(snapshot);
                *self = Self::Idle;
                turn.again();
                return Some(label);
            }
            Self::Tidying(tidied) => {
                if let Err(error) = tidied.take()? {
                    let (world, problem) = (turn.world, error.to_string());
                    turn.report(Report::SnapshotFailed { world, problem });
                }
                *self = Self::Idle;
                turn.again();
            }
        }
        None
    }
}

fn terms(sources: Sources<'_>, shelf: &Shelf) -> Terms {
    let own = shelf.all_proven().map(|it| it.label().index);
    let own = own.fold(sources.log.base().index, Ord::max);
    Terms {
        first: LogIndex(own.0 + 1),
        proof: Proof::Proven,
        commit: sources.commit,
        recall: None,
        era: sources.era,
        primary: sources.primary,
    }
}
