//! Copying entries out of the log a few at a time, since a whole segment's would hold up the replicator.

use reprise_actor::Archiving;
use reprise_archive::Stretch;
use reprise_replication::Log;
use reprise_types::LogIndex;
use reprise_types::probe::reached;

use crate::host::context::Context;

/// The next segment so far, and its bytes.
#[derive(Default)]
pub(super) struct Gatherer(Option<(Stretch, usize)>);

impl Gatherer {
    /// Copies a few more of the entries in `(after, last]`, and returns them once there are enough.
    pub(super) fn gather(
        &mut self,
        (after, last): (LogIndex, LogIndex),
        log: &Log,
        settings: &Archiving,
        context: &mut Context<'_>,
    ) -> Option<Stretch> {
        let gathered = (self.0.take()).filter(|(it, _)| it.after == after && it.last() < last);
        let (mut stretch, mut bytes) = gathered.unwrap_or((Stretch::after(after), 0));
        let room = Stretch::BYTES - bytes;
        for entry in log
            .between(stretch.last(), last, room)
            .take(settings.entries_per_turn)
        {
            bytes += entry.data.len();
            stretch.entries.push(entry.clone());
        }
        if stretch.last() < last && bytes < Stretch::BYTES {
            reached("node: a segment takes several turns to gather");
            self.0 = Some((stretch, bytes));
            context.again();
            return None;
        }
        Some(stretch)
    }
}
