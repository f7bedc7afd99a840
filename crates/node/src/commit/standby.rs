//! Replicas that no client is waiting for replay in batches, while their nodes are [batching](crate::host::activity).
//!
//! Such a replica is on *standby*. It flushes and acknowledges each entry at once, as ever. But its primary
//! sends it no message only to tell of a commit, and it runs what is committed only when an urgent entry comes.
//! A round of hash checks is one, and a change is followed by one within `Tuning::check_interval`. So is an attestation
//! that differs from the replica's own. So a standby replica is at most about that far behind, and a copy that has gone
//! wrong is found as soon as ever.
//! An outbox waits only for a hash check, which its primary starts at once, so it is not held up either.
//!
//! No answer depends on this. Whoever asks a copy for anything ends its standby, and would otherwise only wait.

use std::time::Duration;

use reprise_replication::Group;
use reprise_types::input::{Attestation, Batch, Check};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment, NodeId, WorldId};
use reprise_wal::Entry;

use super::delivery::Delivery;
use crate::host::context::Context;

/// How long replicas stay prompt after a client has used one.
const PROMPT_TIME: Duration = Duration::from_secs(1);
/// A batch is run once it has this many entries, so that little is left to run after a failover.
const MAX_BATCH_ENTRIES: u64 = 128;
/// A larger entry, such as a module or a part of an import, is run at once.
const MAX_DEFERRED_BYTES: usize = 16 << 10;
/// A world that works for more than one part in this many of the time would take too long to catch up.
const MAX_WORK_DIVISOR: u32 = 4;

#[derive(Default)]
pub(crate) struct Standby {
    prompt_until: Moment,
    /// How far the log has been searched for urgent entries, and the last that was found.
    searched: LogIndex,
    urgent: LogIndex,
    /// When the entries that are committed and have not been run must be, if no urgent one comes.
    replay_at: Option<Moment>,
    /// When the world's work was last read, and what it came to.
    work: (Moment, Duration),
}

impl Standby {
    /// A client has asked a replica for something.
    pub(crate) fn on_use(&mut self, now: Moment) {
        self.prompt_until = self.prompt_until.max(now + PROMPT_TIME);
    }

    /// Returns whether this copy should leave what is committed for later. A primary never does, but this
    /// decides whether it tells its replicas of the next commit at once.
    pub(crate) fn review(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        is_serving: bool,
        context: &mut Context<'_>,
    ) -> bool {
        let is_calm = is_serving && self.is_calm(delivery, context);
        self.search(group, is_calm, delivery.progress().checks.owed.as_ref());
        let own = context.config().node;
        let has_players = |is_counted: &dyn Fn(NodeId) -> bool| {
            let mut processes = delivery.progress().processes.iter();
            processes.any(|&(node, _, players)| players > 0 && is_counted(node))
        };
        group.set_quiet(is_calm && group.commit() >= self.urgent && !has_players(&|it| it != own));

        let waiting = group.commit().0.saturating_sub(delivery.delivered().0);
        let may_wait = is_calm
            && group.primary().is_some_and(|it| it != own)
            && (1..MAX_BATCH_ENTRIES).contains(&waiting)
            // Rounds may overlap, so one may be committed though the last urgent entry is not.
            && delivery.delivered() >= self.urgent
            && !has_players(&|it| it == own);
        let due = (self.replay_at).unwrap_or(context.now() + context.tuning().check_interval * 2);
        self.replay_at = (may_wait && !context.has_come(due)).then_some(due);
        if self.replay_at.is_some() {
            reached("node: a standby replica leaves entries for later");
        }
        self.replay_at.is_some()
    }

    fn is_calm(&mut self, delivery: &Delivery, context: &Context<'_>) -> bool {
        if !context.shard.activity.is_batching() || context.world == WorldId::DIRECTORY {
            return false;
        }
        let (progress, now) = (delivery.progress(), context.now());
        if now >= self.work.0 + PROMPT_TIME {
            let work = Duration::from_micros(progress.effort.work_us);
            let (then, before) = std::mem::replace(&mut self.work, (now, work));
            if work.saturating_sub(before) * MAX_WORK_DIVISOR > now.since(then) {
                self.on_use(now + PROMPT_TIME);
            }
        }
        now >= self.prompt_until
            && progress.upgrade.is_none()
            && progress.checks.checked.is_some()
            && !progress.checks.is_disputed
    }

    /// Entries that come while the world is not calm are all taken for urgent, unread.
    fn search(&mut self, group: &Group, is_calm: bool, own: Option<&Attestation>) {
        let own = (!group.is_primary()).then_some(own);
        let (log, last) = (group.log(), group.log().last().index);
        let after = std::mem::replace(&mut self.searched, last).clamp(log.base().index, last);
        let entries = log.between(after, last, usize::MAX).zip(after.0 + 1..);
        let found = match is_calm {
            true => entries
                .filter(|it| is_urgent(it.0, own))
                .last()
                .map(|it| LogIndex(it.1)),
            false => Some(last),
        };
        self.urgent = found.unwrap_or(self.urgent).min(last);
    }
}

/// A replica gives its `own` word on the latest round, if it has yet to see that in the log.
fn is_urgent(entry: &Entry, own: Option<Option<&Attestation>>) -> bool {
    let is_routine = |check: &Check| match (check, own) {
        (Check::Attest(_), None) => true,
        (Check::Attest(theirs), Some(own)) => own.is_some_and(|it| {
            (it.round, it.state, it.receipts) == (theirs.round, theirs.state, theirs.receipts)
        }),
        _ => false,
    };
    !(1..=MAX_DEFERRED_BYTES).contains(&entry.data.len())
        || !Batch::peek_checks(&entry.data).iter().all(is_routine)
}
