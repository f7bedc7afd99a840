//! Comparing hashes at once, and not at the usual interval, while an outbox or a receipt waits for that. So does every
//! change to the directory, since nodes act only on one that is agreed.
//!
//! A world that has just sent something is likely to again. So its primary puts a round in the very entries
//! that hold its inputs, which saves each message a commit. `journal/decisions/outbox.md` has the figures.

use std::collections::VecDeque;

use reprise_actor::Progress;
use reprise_replication::Group;
use reprise_types::input::Check;
use reprise_types::{LogIndex, Moment, WorldId};

use crate::host::context::Context;
use crate::limits::{
    EAGER_ROUND_GAP, EAGER_ROUNDS_FOR, MAX_EAGER_ROUNDS, MAX_PROMPT_ROUNDS, PROMPT_ATTESTER_LAG,
};

#[derive(Default)]
pub(super) struct PromptRounds {
    /// About where the rounds that it has started are in the log, until they are of no more use.
    open: VecDeque<LogIndex>,
    /// The time in which inputs get a round before they are known to need one.
    eager_from: Moment,
    eager_until: Moment,
    /// The last round that this copy has attested in a hurry.
    attested: LogIndex,
}

impl PromptRounds {
    /// Whether the primary is to start a round now. `has_inputs` says that it is about to log some.
    pub(super) fn is_due(
        &mut self,
        group: &Group,
        progress: &Progress,
        has_inputs: bool,
        context: &Context<'_>,
    ) -> bool {
        let (now, is_directory) = (context.now(), context.world == WorldId::DIRECTORY);
        let is_unchecked = |at| is_directory && at < Some(progress.position);
        let is_awaited = progress.awaits_agreement() || is_unchecked(progress.checks.agreed);
        if !group.is_primary() || !is_awaited && !is_directory && now >= self.eager_until {
            self.open.clear();
            return false;
        }
        if is_awaited {
            self.eager_until = now + EAGER_ROUNDS_FOR;
        }
        let settled = if is_awaited {
            progress.checks.agreed_round
        } else {
            progress.index
        };
        self.open.retain(|&it| it > settled);

        let last = self.open.back().copied().unwrap_or_default();
        let has_news = progress.outside.news() > progress.checks.checked_news
            || is_unchecked(progress.checks.checked) && progress.index >= group.commit();
        let is_needed = has_news && last <= progress.index;
        let is_eager = has_inputs && now >= self.eager_from && last <= group.last_index();
        let is_due = is_needed && self.open.len() < MAX_PROMPT_ROUNDS
            || is_eager && self.open.len() < MAX_EAGER_ROUNDS;
        if is_due {
            self.open.push_back(LogIndex(group.last_index().0 + 1));
            self.eager_from = now + EAGER_ROUND_GAP;
        }
        is_due
    }

    /// This copy's word for each round that has news. Every copy picks the same rounds, so they meet.
    /// None is repeated, since the usual attestations make up for any that is lost.
    pub(super) fn attestations(&mut self, progress: &Progress, commit: LogIndex) -> Vec<Check> {
        let Some((last, _)) = progress.checks.urgent.last() else {
            return Vec::new();
        };
        let done = std::mem::replace(&mut self.attested, last.round);
        let is_replaying = commit.0 > progress.index.0 + PROMPT_ATTESTER_LAG;
        let new = progress
            .checks
            .urgent
            .iter()
            .map(|it| &it.0)
            .filter(|it| it.round > done && !is_replaying);
        new.cloned().map(Check::Attest).collect()
    }
}
