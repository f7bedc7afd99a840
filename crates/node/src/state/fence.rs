//! Holding a stopped world still while it is rewound.
//!
//! A rewind loses nothing if no copy has ever shown the poison input. That must stay true from when the
//! copies are asked until the world is deleted, whatever binary is installed meanwhile. So a *fence* is
//! logged first, and a copy's answer counts only if it knows of that. From then on:
//!
//! - A copy that starts, on any node, serves only once it has run all that is committed, and none runs the fence.
//! - A copy that has stopped takes no new state, and so answers none of the requests that it still holds.
//!
//! A world's [end](crate::copy::ending) is kept here too. It is like a fence that nothing lifts. So is a
//! restore's [hold](crate::copy::holding), which comes and goes apart from a rewind's fence.

use reprise_replication::Group;
use reprise_types::LogIndex;
use reprise_types::input::{Batch, Check};
use reprise_types::probe::reached;

#[derive(Default)]
pub(crate) struct Fence {
    /// The first committed fence that has not been lifted.
    at: Option<LogIndex>,
    /// The committed hold that has not been released, and its number.
    held: Option<(LogIndex, u64)>,
    /// Whether a searched entry is a release, so that no earlier hold matters.
    has_been_released: bool,
    /// The first committed end.
    end: Option<LogIndex>,
    /// The write by which this copy has [abandoned](crate::replicator::abandoning) its world.
    pub abandoned: Option<u64>,
    /// The log has been searched after the first of these, and up to the second.
    searched: (LogIndex, LogIndex),
    /// Whether an entry there lifts a fence, so that no earlier entry matters.
    has_been_lifted: bool,
    /// Where a primary's log began when this copy was too far behind it.
    primarys_base: LogIndex,
}

impl Fence {
    /// Looks through what has been committed since the last time, and what has been put back before a hole.
    pub(crate) fn review(&mut self, group: &Group) {
        let (base, commit) = (group.log().base().index, group.commit());
        if base > self.searched.1 {
            *self = Self::default();
            self.searched = (base, base);
        }
        let (after, through) = self.searched;
        if base < after {
            let mut earlier = Self::default();
            earlier.search(group, base, after);
            if earlier.end.is_some() {
                (self.end, self.at, self.has_been_lifted) = (earlier.end, None, false);
                (self.held, self.has_been_released) = (None, false);
            }
            if !self.has_been_released {
                self.held = earlier.held.or(self.held);
                self.has_been_released = earlier.has_been_released;
            }
            if !self.has_been_lifted {
                self.at = earlier.at.or(self.at);
                self.has_been_lifted = earlier.has_been_lifted;
            }
        }
        self.search(group, through, commit);
        self.searched = (base.min(after), commit);
    }

    fn search(&mut self, group: &Group, after: LogIndex, through: LogIndex) {
        for (index, check) in checks(group, after, through) {
            match check {
                _ if self.end.is_some() => return,
                Check::End => self.end = Some(index),
                Check::Fence if self.at.is_none() => {
                    reached("node: a world is fenced");
                    self.at = Some(index);
                }
                Check::Unfence => (self.at, self.has_been_lifted) = (None, true),
                Check::Hold(number) => self.held = self.held.or(Some((index, number))),
                Check::Release => (self.held, self.has_been_released) = (None, true),
                _ => {}
            }
        }
    }

    /// The primary has no entries up to here, and this copy needs some of them.
    pub(crate) fn on_behind(&mut self, base: LogIndex) {
        self.primarys_base = base;
    }

    /// Some copy has run the log up to here, so any fence there has been lifted.
    pub(crate) fn on_snapshot(&mut self, index: LogIndex) {
        self.at.take_if(|at| *at <= index);
        self.held.take_if(|held| held.0 <= index);
    }

    /// Whether a copy that has stopped must take no new state. One that is too far behind may: either the
    /// primary has run past the fence, or its log has a hole, and then the fence stays up.
    pub(crate) fn bars_snapshots(&self) -> bool {
        self.is_up() && self.searched.1 >= self.primarys_base
    }

    pub(crate) fn is_up(&self) -> bool {
        self.at.is_some()
    }

    /// Whether it is up, and no entry that may yet be committed lifts it.
    pub(crate) fn holds(&self, group: &Group) -> bool {
        self.bars_snapshots()
            && checks(group, group.commit(), group.log().last().index)
                .all(|it| it.1 != Check::Unfence)
    }

    /// The number of the hold that is in force.
    pub(crate) fn hold(&self) -> Option<u64> {
        self.held.map(|it| it.1)
    }

    /// The same once the whole log has been committed.
    pub(crate) fn last_hold(&self, group: &Group) -> Option<u64> {
        let (log, (_, searched)) = (group.log(), self.searched);
        let later = checks(group, searched.max(log.base().index), log.last().index);
        later.fold(self.hold(), |hold, (_, check)| match check {
            Check::Hold(number) => hold.or(Some(number)),
            Check::Release => None,
            _ => hold,
        })
    }

    /// The world has been replaced, so its hold is its end. Returns whether it has one.
    pub(crate) fn end_at_hold(&mut self) -> bool {
        self.end = self.end.or(self.held.map(|it| it.0));
        self.held.is_some()
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.end.is_some()
    }

    /// The last entry that may be run.
    pub(crate) fn limit(&self, commit: LogIndex) -> LogIndex {
        let stops = [self.at, self.held.map(|it| it.0), self.end];
        (stops.into_iter().flatten().min()).map_or(commit, |at| LogIndex(at.0 - 1))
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
