//! How much of its world a copy's log leads to, for an operator who may be about to accept a loss.

use reprise_actor::survey::Extent;
use reprise_replication::Log;
use reprise_types::input::{Action, Batch, Input, Restoration};
use reprise_types::membership::EntryId;
use reprise_types::{LogIndex, Position, WorldId};

use super::WorldCopy;

impl WorldCopy {
    /// Of the whole log. A survey covers every copy of a node, so one that serves decodes no entry for it.
    pub(super) fn extent(&self, world: WorldId) -> Extent {
        let (log, progress) = (self.group.log(), self.delivery.progress());
        let state = self.proven_state().max((progress.index, progress.position));
        let time = self.delivery.is_running().then(|| progress.time.get());
        let time = time.filter(|it| it.0 > 0);
        if self.service.is_serving() {
            return Extent {
                last: log.last(),
                position: state.1,
                time,
                ..Extent::default()
            };
        }
        let extent = measure(log, state, world);
        Extent {
            time: extent.time.or(time),
            ..extent
        }
    }

    /// Of what would be left if the log were cut back to before its gap.
    pub(super) fn extent_before_gap(&self, world: WorldId) -> Extent {
        let (index, position) = self.proven_state();
        let mut runs = self.group.log().earlier().iter();
        match runs.rfind(|run| run.base().index <= index) {
            Some(run) if run.last().index >= index => measure(run, (index, position), world),
            _ => Extent {
                last: (self.state_manager.proven())
                    .map_or_else(EntryId::default, |it| it.label().into()),
                position,
                is_position_exact: true,
                time: None,
                is_empty: position == Position(0),
            },
        }
    }

    fn proven_state(&self) -> (LogIndex, Position) {
        let snapshot = self.state_manager.proven();
        snapshot.map_or_else(Default::default, |it| (it.label().index, it.position()))
    }
}

/// The world is known to stand at `position` after the entry at `index`.
fn measure(log: &Log, (index, position): (LogIndex, Position), world: WorldId) -> Extent {
    let (base, last) = (log.base().index, log.last());
    let batch_at = |at: u64| {
        let entry = log.between(LogIndex(at - 1), LogIndex(at), 0).next()?;
        let batch = Batch::from_entry(&entry.data).ok()?;
        (!batch.inputs.is_empty()).then_some((LogIndex(at), batch))
    };
    let batches = || (base.0 + 1..=last.index.0).filter_map(batch_at);
    let latest = batches().next_back();
    let has_opened = || batches().any(|(_, it)| it.inputs.iter().any(|it| opens(it, world)));
    Extent {
        last,
        position,
        is_position_exact: latest.as_ref().map_or(base, |it| it.0) <= index,
        time: latest.map(|(_, batch)| batch.time),
        is_empty: base == LogIndex(0) && !has_opened(),
    }
}

/// Whether the world has anything to lose once this has run.
fn opens(input: &Input, world: WorldId) -> bool {
    let Some(keyed) = input.keyed() else {
        return false;
    };
    world == WorldId::DIRECTORY
        || matches!(
            keyed.action,
            Action::Publish { .. }
                | Action::Restore(Restoration::Open { .. } | Restoration::OpenPaused { .. })
        )
}
