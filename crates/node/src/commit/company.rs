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
            reached(match self.round_due {
                Some(_) => "node: a round waits for company",
                None => "node: an attestation waits for company",
            });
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

#[cfg(test)]
mod tests {
    use reprise_actor::Pressure;
    use reprise_types::input::Attestation;
    use reprise_types::{Digest, LogIndex, NodeId};

    use super::*;
    use crate::fixture::with_context;

    fn at(millis: i64) -> Moment {
        Moment(millis * 1000)
    }

    fn attestation() -> Check {
        Check::Attest(Attestation {
            node: NodeId(1),
            round: LogIndex(1),
            state: Digest(0),
            receipts: Digest(0),
            tables: Default::default(),
        })
    }

    /// When checks that come at `now` are logged, if no call comes.
    fn logged_at(
        company: &mut Company,
        checks: &[Check],
        now: Moment,
        context: &mut Context<'_>,
    ) -> Moment {
        (context.clocks.steady, context.alarm) = (now, None);
        while company.is_awaited_by(checks, context) {
            context.clocks.steady = context.alarm.take().expect("a wait sets an alarm");
        }
        company.on_batch(context.now());
        context.now()
    }

    #[test]
    fn a_round_and_its_attestations_share_one_allowance() {
        with_context(|context| {
            let company = &mut Company::default();
            company.on_round(at(230), at(290));
            assert_eq!(
                logged_at(company, &[Check::Round], at(130), context),
                at(230)
            );
            assert_eq!(
                logged_at(company, &[attestation()], at(240), context),
                at(290)
            );

            company.on_round(at(530), at(590));
            company.on_batch(at(440));
            assert_eq!(
                logged_at(company, &[attestation()], at(450), context),
                at(590)
            );
            assert_eq!(
                logged_at(company, &[attestation()], at(600), context),
                at(640)
            );
        });
    }

    #[test]
    fn no_other_check_waits() {
        with_context(|context| {
            for check in [Check::Round, Check::Fence] {
                let checks = [attestation(), check];
                assert_eq!(
                    logged_at(&mut Company::default(), &checks, at(5), context),
                    at(5)
                );
            }
        });
    }

    #[test]
    fn calls_wait_for_each_other_only_under_pressure_and_never_after_a_quiet_gap() {
        with_context(|context| {
            let (mut company, node) = (
                Company::default(),
                context.host.process.waiting_writes.clone(),
            );
            node.set_batching(true);
            company.on_batch(at(100));
            let ends = [0, 50, 100].map(|percent| {
                node.set_pressure(Pressure::from_percent(percent));
                company.gap_ends_at(context)
            });
            assert_eq!(ends, [at(100), at(104), at(108)]);
        });
    }
}
