//! When the directory's primary logs attestations that no input is waiting beside.
//!
//! Every node runs each of the directory's entries, and only the attestation that completes a majority gives a
//! round its verdict. The others wait for that one, or for any entry that is needed anyway.

use std::collections::BTreeSet;

use reprise_actor::CheckProgress;
use reprise_types::input::Check;
use reprise_types::{LogIndex, Moment, NodeId};

use crate::host::context::Context;

#[derive(Default)]
pub(super) struct Verdicts {
    /// Who has attested each round that is not yet agreed, in the entries that this copy has made.
    logged: BTreeSet<(LogIndex, NodeId)>,
    /// When those that are waiting must be logged.
    due_at: Option<Moment>,
}

impl Verdicts {
    /// Whether these checks should not be logged yet.
    pub(super) fn may_wait(
        &mut self,
        checks: &[Check],
        progress: &CheckProgress,
        context: &mut Context<'_>,
    ) -> bool {
        let waiting = BTreeSet::from_iter(attested(checks));
        let majority = context.configuration.voters.majority();
        let count = |all: &BTreeSet<_>, round| {
            all.range((round, NodeId(0))..=(round, NodeId(u64::MAX)))
                .count()
        };
        let all = &waiting | &self.logged;
        let has_verdict = waiting.iter().any(|&(round, _)| {
            round > progress.agreed_round
                && count(&self.logged, round) < majority
                && count(&all, round) >= majority
        });
        // Their senders repeat them after twice as long.
        let latest = context.now() + context.tuning().input_retry / 2;
        checks.iter().all(|it| matches!(it, Check::Attest(_)))
            && !has_verdict
            && !progress.is_disputed
            && !context.has_come(*self.due_at.get_or_insert(latest))
    }

    /// These checks are being logged.
    pub(super) fn on_logged(&mut self, checks: &[Check], progress: &CheckProgress) {
        self.due_at = None;
        self.logged.extend(attested(checks));
        self.logged.retain(|it| it.0 > progress.agreed_round);
    }
}

fn attested(checks: &[Check]) -> impl Iterator<Item = (LogIndex, NodeId)> {
    checks.iter().filter_map(|check| match check {
        Check::Attest(it) => Some((it.round, it.node)),
        _ => None,
    })
}
