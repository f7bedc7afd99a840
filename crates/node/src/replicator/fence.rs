//! Holding a stopped world still while it is rewound.
//!
//! A rewind loses nothing if no copy has ever shown the poison input. That must stay true from when the
//! copies are asked until the world is deleted, whatever binary is installed meanwhile. So a *fence* is
//! logged first, and a copy's answer counts only if it knows of that. From then on:
//!
//! - A copy that starts, on any node, serves only once it has run all that is committed, and none runs the fence.
//! - A copy that has stopped takes no new state, and so answers none of the requests that it still holds.

use reprise_replication::Group;
use reprise_types::LogIndex;
use reprise_types::input::{Batch, Check};
use reprise_types::probe::reached;

#[derive(Default)]
pub(super) struct Fence {
    /// The first committed fence that has not been lifted.
    at: Option<LogIndex>,
    /// The log has been searched up to here.
    searched: LogIndex,
}

impl Fence {
    /// Looks through what has been committed since the last time.
    pub(super) fn review(&mut self, group: &Group) {
        let after = self.searched.max(group.log().base().index);
        for (index, check) in checks(group, after, group.commit()) {
            match check {
                Check::Fence if self.at.is_none() => {
                    reached("node: a world is fenced");
                    self.at = Some(index);
                }
                Check::Unfence => self.at = None,
                _ => {}
            }
        }
        self.searched = group.commit();
    }

    /// The primary has trimmed its log up to here. It has run that far, so any fence there has been lifted.
    pub(super) fn on_trimmed(&mut self, through: LogIndex) {
        self.at.take_if(|at| *at <= through);
    }

    pub(super) fn is_up(&self) -> bool {
        self.at.is_some()
    }

    /// Whether it is up, and no entry that may yet be committed lifts it.
    pub(super) fn holds(&self, group: &Group) -> bool {
        self.at.is_some()
            && checks(group, group.commit(), group.log().last().index)
                .all(|it| it.1 != Check::Unfence)
    }

    /// The last entry that may be run.
    pub(super) fn limit(&self, commit: LogIndex) -> LogIndex {
        self.at.map_or(commit, |at| LogIndex(at.0 - 1))
    }
}

fn checks(
    group: &Group,
    after: LogIndex,
    through: LogIndex,
) -> impl Iterator<Item = (LogIndex, Check)> {
    let entries = group.log().between(after, through, usize::MAX);
    entries.zip(after.0 + 1..).flat_map(|(entry, index)| {
        let checks = Batch::peek_checks(&entry.data).into_iter();
        checks.map(move |check| (LogIndex(index), check))
    })
}
