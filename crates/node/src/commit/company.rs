//! What may wait for an entry that is needed anyway, while the node is [batching](crate::host::activity).
//!
//! An entry costs a small world far more than what is in it. So ticks and hash checks *ride* with calls, and get an
//! entry of their own only when their time is up. Calls wait for each other too, by the node's
//! [pressure](reprise_actor::Pressure). Nothing waits in a world that is exchanging messages, since each of those
//! takes several entries in a row. `journal/decisions/fewer-entries.md` has the figures.

use std::time::Duration;

use reprise_actor::Progress;
use reprise_replication::Group;
use reprise_types::input::Check;
use reprise_types::probe::reached;
use reprise_types::{Moment, WorldId};

use crate::host::context::Context;
use crate::limits::{EAGER_ROUNDS_FOR, LONGEST_ENTRY_GAP};

#[derive(Default)]
pub(crate) struct Company {
    /// How many messages the world had sent and received at the last look, and until when they count as recent.
    messages: (u64, Moment),
    last_entry_at: Option<Moment>,
    /// About how far apart the latest entries were.
    usual_gap: Duration,
    /// When the round that is waiting must be logged.
    round_due: Option<Moment>,
    /// The same for the attestations that are waiting.
    attestations_due: Option<Moment>,
    /// Those of the last round may wait until then, and so use the time that it did not.
    verdict_due: Moment,
}

impl Company {
    /// Whether anything may wait.
    pub(super) fn is_sought(
        &mut self,
        group: &Group,
        progress: &Progress,
        context: &Context<'_>,
    ) -> bool {
        if !context.shard.activity.is_batching() || !group.is_primary() {
            return false;
        }
        let (news, now) = (progress.outside.news(), context.now());
        if news != self.messages.0 || progress.awaits_agreement() {
            self.messages = (news, now + EAGER_ROUNDS_FOR);
        }
        now >= self.messages.1
            && context.world != WorldId::DIRECTORY
            && !progress.checks.is_disputed
            && progress.upgrade.is_none()
    }

    /// When calls that wait for each other may be logged.
    pub(super) fn gap_ends_at(&self, context: &Context<'_>) -> Moment {
        let pressure = context.host.process.waiting_writes.pressure();
        let gap = pressure.between(Duration::ZERO, LONGEST_ENTRY_GAP);
        self.last_entry_at.map_or(Moment(0), |it| it + gap)
    }

    /// How long before it is due a round should begin to wait. An earlier one is likelier to find an entry, but
    /// makes the next come sooner.
    pub(super) fn lead_time(&self, interval: Duration) -> Duration {
        (self.usual_gap * 2).min(interval * 2 / 5)
    }

    /// A round is about to be added, which must be logged by `due`, and judged by `verdict_due`.
    pub(super) fn on_round(&mut self, due: Moment, verdict_due: Moment) {
        (self.round_due, self.verdict_due) = (Some(due), verdict_due);
    }

    /// Whether these checks, which no input is waiting beside, should not be logged yet.
    pub(super) fn is_awaited_by(&mut self, checks: &[Check], context: &mut Context<'_>) -> bool {
        let (now, least) = (context.now(), context.tuning().peer_retry);
        // While a round waits, any attestation is of an earlier one.
        let verdict_due = self.round_due.map_or(self.verdict_due, |_| now);
        let due = checks.iter().map(|check| match check {
            Check::Attest(_) => {
                *(self.attestations_due).get_or_insert(verdict_due.max(now + least))
            }
            Check::Round => self.round_due.unwrap_or(now),
            _ => now,
        });
        let waits = due.min().is_some_and(|it| !context.has_come(it));
        if waits {
            reached("node: a hash check waits for company");
        }
        waits
    }

    /// All that was waiting has been logged, passed on or dropped.
    pub(super) fn on_batch(&mut self, now: Moment) {
        (self.round_due, self.attestations_due) = (None, None);
        if let Some(last) = self.last_entry_at.replace(now) {
            self.usual_gap = (self.usual_gap * 7 + now.since(last).min(Duration::from_secs(1))) / 8;
        }
    }
}
