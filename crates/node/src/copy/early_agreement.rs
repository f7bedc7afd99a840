//! Taking the directory for agreed as soon as a majority's attestations are in the log, a commit before they are run.
//!
//! A voter attests only committed entries, so its word is true whether or not the entry that holds it is ever
//! committed. [Outboxes](crate::outside::witnesses) go by the same rule. Nothing else is decided here: which copy is
//! wrong is still judged from committed entries alone. A node that restarts finds the same entries in its log, and so
//! gets back what it has acted on.

use reprise_actor::{DirectorySnapshot, Progress};
use reprise_replication::Log;
use reprise_types::LogIndex;
use reprise_types::input::{Attestation, Batch, Check};
use reprise_types::probe::reached;

use crate::host::context::Context;
use crate::limits::PROMPT_ATTESTER_LAG;
use crate::outside::witnesses::is_borne_out;

#[derive(Default)]
pub(super) struct EarlyAgreement {
    /// This copy's word for some of the rounds that it has not seen agreed, and the directory at each.
    open: Vec<(Attestation, DirectorySnapshot)>,
    /// The last of those that has been borne out since.
    agreed: Option<(LogIndex, DirectorySnapshot)>,
    /// Where the log ended when it was last searched.
    searched: LogIndex,
}

impl EarlyAgreement {
    /// With the entry of its round.
    pub(super) fn agreed(&self) -> Option<&(LogIndex, DirectorySnapshot)> {
        self.agreed.as_ref()
    }

    pub(super) fn review(&mut self, log: &Log, progress: &Progress, context: &Context<'_>) {
        let (urgent, last) = (&progress.checks.urgent, log.last().index);
        // A state that has been built again may differ from the one that gave its word.
        self.open
            .retain(|it| urgent.iter().any(|own| own.0 == it.0));
        (self.agreed).take_if(|it| urgent.iter().all(|own| own.0.round != it.0));

        let has_new_round = self.note_round(progress, context);
        if std::mem::replace(&mut self.searched, last) == last && !has_new_round {
            return;
        }
        let Some(first) = self.open.first().map(|it| it.0.round) else {
            return;
        };
        let after = LogIndex(last.0.saturating_sub(PROMPT_ATTESTER_LAG));
        let after = after.max(first).max(log.base().index).min(last);
        let checks =
            (log.between(after, last, usize::MAX)).flat_map(|it| Batch::peek_checks(&it.data));
        let heard = Vec::from_iter(checks.filter_map(|check| match check {
            Check::Attest(it) => Some(it),
            _ => None,
        }));
        let voters = &context.configuration.voters;
        let is_agreed = |it: &(Attestation, _)| is_borne_out(&it.0, heard.iter(), voters);
        if let Some(place) = self.open.iter().rposition(is_agreed) {
            reached("node: the directory is agreed before its attestations are committed");
            let (own, directory) = self.open.drain(..=place).next_back().expect("it was found");
            self.agreed = Some((own.round, directory));
        }
    }

    /// Keeps the node's directory, if it is the very one that the latest round was of. Returns whether that is new.
    fn note_round(&mut self, progress: &Progress, context: &Context<'_>) -> bool {
        let directory = &context.host.directory;
        let Some((own, _)) = progress.checks.urgent.last() else {
            return false;
        };
        let noted =
            (self.open.last().map(|it| it.0.round)).max(self.agreed.as_ref().map(|it| it.0));
        if noted >= Some(own.round)
            || progress.checks.checked != Some(progress.position)
            || directory.position() != progress.position
        {
            return false;
        }
        // The other actors hear of a new revision, or a new era, only once the executor has seen it agreed.
        let (directory, known) = (
            directory.clone().into_agreed(),
            &context.host.agreed_directory,
        );
        let is_alike =
            (directory.revision(), directory.stamp().0) == (known.revision(), known.stamp().0);
        self.open.extend(is_alike.then(|| (own.clone(), directory)));
        is_alike
    }
}
