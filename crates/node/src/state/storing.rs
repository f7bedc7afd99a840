//! Bounding the log of a copy that this process will never run again, or has no memory for.
//!
//! It still logs and votes, since the others may need it to. So when its log grows too long it stores a peer's
//! proven snapshot, without loading it, and trims up to that. Its disk then holds the whole world, as before.
//! It does the same when it is too far behind for the primary's log, since it could otherwise never log again.

use reprise_actor::{Pending, Report};
use reprise_snapshot::{self as snapshot, Proof, Snapshot, SnapshotError};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, NodeId};

use super::Sources;
use super::fetch::{Fetch, Terms};
use super::snapshot_store::SnapshotStore;
use crate::host::context::Context;
use crate::peers::message::SnapshotMessage;

#[derive(Default)]
pub(super) struct Storing {
    step: Step,
    /// Where a primary's log begins, if this copy's does not reach it.
    behind: Option<LogIndex>,
    /// Whether a whole snapshot has come, so that no earlier one can be needed.
    has_stored: bool,
}

/// One thing at a time, since tidying would remove what is being fetched.
#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Fetching(Box<Fetch>),
    Tidying(Pending<Result<(), SnapshotError>>),
}

impl Storing {
    pub(super) fn on_behind(&mut self, base: LogIndex, context: &mut Context<'_>) {
        self.behind = Some(base);
        context.again();
    }

    pub(super) fn on_message(
        &mut self,
        from: NodeId,
        message: SnapshotMessage,
        context: &mut Context<'_>,
    ) {
        if let Step::Fetching(fetch) = &mut self.step {
            fetch.on_message(from, message, context);
        }
    }

    /// Whether files are being written or removed, so that none may be loaded.
    pub(super) fn is_busy(&self) -> bool {
        match &self.step {
            Step::Idle => false,
            Step::Fetching(fetch) => !fetch.is_idle(),
            Step::Tidying(_) => true,
        }
    }

    /// Returns a snapshot that has just been stored. It is later than `awaited`, which is kept until then.
    pub(super) fn advance(
        &mut self,
        is_too_long: bool,
        awaited: Option<&Snapshot>,
        sources: Sources<'_>,
        snapshot_store: &mut SnapshotStore,
        context: &mut Context<'_>,
    ) -> Option<Snapshot> {
        let later = awaited.map(|it| LogIndex(it.label().index.0 + 1));
        let terms = terms(sources, snapshot_store, self.behind.max(later));
        match &mut self.step {
            Step::Idle => {
                let base = sources.log.base().index;
                // The awaited snapshot has not been read. If it is damaged, another may be the world's only state.
                if (awaited.is_none() || self.has_stored)
                    && let Some(mut kept) = snapshot_store.take_clutter()
                {
                    kept.extend(awaited.cloned());
                    let (folder, world) = (context.folder(), context.world);
                    let tidy = move || snapshot::remove_unused(&*folder, world, &kept);
                    self.step = Step::Tidying(context.spawn("remove old snapshots", tidy));
                } else if self.behind.is_some()
                    || is_too_long && snapshot_store.dispensable() <= Some(base)
                {
                    self.step = Step::Fetching(Box::new(Fetch::new(terms, context)));
                    context.again();
                }
            }
            Step::Fetching(fetch) => {
                let snapshot = fetch.advance(terms, context)?;
                reached("node: a stopped copy stores a snapshot that it cannot run");
                snapshot_store.anchor_at(snapshot.clone());
                *self = Self {
                    has_stored: true,
                    ..Self::default()
                };
                context.again();
                return Some(snapshot);
            }
            Step::Tidying(tidied) => {
                if let Err(error) = tidied.take()? {
                    let (world, problem) = (context.world, error.to_string());
                    context.report(Report::SnapshotFailed { world, problem });
                }
                self.step = Step::Idle;
                context.again();
            }
        }
        None
    }
}

fn terms(sources: Sources<'_>, snapshot_store: &SnapshotStore, behind: Option<LogIndex>) -> Terms {
    let own = snapshot_store.all_proven().map(|it| it.label().index);
    let own = own.fold(sources.log.base().index, Ord::max);
    Terms {
        first: LogIndex(own.0 + 1).max(behind.unwrap_or_default()),
        proof: Proof::Proven,
        commit: sources.commit,
        fetch_entries: None,
        era: sources.era,
        primary: sources.primary,
        is_outrun: false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{run_jobs, snapshot, with_context};

    #[test]
    fn a_copy_that_waits_to_load_an_unread_snapshot_removes_no_other() {
        with_context(|context| {
            let sources = Sources {
                log: &Default::default(),
                commit: LogIndex(9),
                primary: None,
                era: 0,
                followed_era: 0,
                history: Default::default(),
                is_forced: false,
            };
            let (mut storing, mut store, old) =
                (Storing::default(), SnapshotStore::default(), snapshot(1));
            store.anchor_at(old.clone());
            let mut jobs = |awaited| {
                storing.advance(false, awaited, sources, &mut store, context);
                run_jobs(context)
            };

            assert_eq!(jobs(Some(&old)), [""; 0]);
            assert_eq!(jobs(None), ["remove old snapshots"]);
        });
    }
}
