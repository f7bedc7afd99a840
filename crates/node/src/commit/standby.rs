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

use reprise_actor::Tuning;
use reprise_replication::Group;
use reprise_types::input::{Attestation, Batch, Check};
use reprise_types::probe::reached;
use reprise_types::{Digest, LogIndex, Moment, NodeId, WorldId};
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
    /// Whether the last review found a replica that nothing but an urgent entry would hurry.
    is_on: bool,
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
        self.is_on = false;
    }

    /// How many more entries, none of them urgent, could come before this copy has to run any.
    pub(crate) fn room(&self, group: &Group, delivery: &Delivery) -> u64 {
        let (last, delivered) = (group.last_index(), delivery.delivered());
        match self.is_on && self.searched == last && delivered >= self.urgent {
            true => MAX_BATCH_ENTRIES.saturating_sub(last.0.saturating_sub(delivered.0)),
            false => 0,
        }
    }

    /// Entries were committed while the copy had no turn, and have waited since.
    pub(crate) fn replay_by(&mut self, moment: Moment) {
        self.replay_at.get_or_insert(moment);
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
        self.search(group, is_calm, Claim::own(delivery));
        let own = context.config().node;
        let has_players = |is_counted: &dyn Fn(NodeId) -> bool| {
            let mut processes = delivery.progress().processes.iter();
            processes.any(|&(node, _, players)| players > 0 && is_counted(node))
        };
        group.set_quiet(is_calm && group.commit() >= self.urgent && !has_players(&|it| it != own));

        let waiting = group.commit().0.saturating_sub(delivery.delivered().0);
        self.is_on =
            is_calm && group.primary().is_some_and(|it| it != own) && !has_players(&|it| it == own);
        let may_wait = self.is_on
            && (1..MAX_BATCH_ENTRIES).contains(&waiting)
            // Rounds may overlap, so one may be committed though the last urgent entry is not.
            && delivery.delivered() >= self.urgent;
        let due = (self.replay_at).unwrap_or(latest_replay(context.now(), context.tuning()));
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
    fn search(&mut self, group: &Group, is_calm: bool, own: Option<Claim>) {
        // A primary runs every entry at once.
        let is_routine = |it| group.is_primary() || Some(it) == own;
        let (log, last) = (group.log(), group.log().end().index);
        let after = std::mem::replace(&mut self.searched, last).clamp(log.base().index, last);
        let entries = log.between(after, last, usize::MAX).zip(after.0 + 1..);
        let found = match is_calm {
            true => entries
                .filter(|it| is_urgent(it.0, is_routine))
                .last()
                .map(|it| LogIndex(it.1)),
            false => Some(last),
        };
        self.urgent = found.unwrap_or(self.urgent).min(last);
    }
}

/// What an attestation says, whoever has made it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Claim {
    round: LogIndex,
    state: Digest,
    receipts: Digest,
}

impl Claim {
    /// This copy's for the latest round, if it has yet to run the entry that has it.
    pub(crate) fn own(delivery: &Delivery) -> Option<Self> {
        delivery.progress().checks.owed.as_ref().map(Self::of)
    }

    fn of(attestation: &Attestation) -> Self {
        Self {
            round: attestation.round,
            state: attestation.state,
            receipts: attestation.receipts,
        }
    }
}

/// When what is committed `now` must be run. A round comes well before then, unless nothing has changed.
pub(crate) fn latest_replay(now: Moment, tuning: &Tuning) -> Moment {
    now + tuning.check_interval * 2
}

/// Any check makes an entry urgent, but for the attestations whose claims `may_wait`.
pub(crate) fn is_urgent(entry: &Entry, may_wait: impl Fn(Claim) -> bool) -> bool {
    let is_routine = |check: &Check| matches!(check, Check::Attest(it) if may_wait(Claim::of(it)));
    !(1..=MAX_DEFERRED_BYTES).contains(&entry.data.len())
        || !Batch::peek_checks(&entry.data).iter().all(is_routine)
}
