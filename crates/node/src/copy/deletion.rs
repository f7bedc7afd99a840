//! What a copy's parts know of its world's [end](crate::fleet::ending).

use reprise_directory as directory;
use reprise_types::{LogIndex, NodeId, WorldId};
use reprise_wal::RecordBody;

use super::WorldCopy;
use crate::fleet::abandoning::Answer;
use crate::fleet::ending;
use crate::peers::message::Message;
use crate::replicator::turn::Turn;
use crate::state::poison;

impl WorldCopy {
    pub(crate) fn has_abandoned(&self) -> bool {
        self.fence.abandoned.is_some()
    }

    pub(super) fn on_abandon(&mut self, from: NodeId, is_order: bool, turn: &mut Turn<'_>) {
        if turn.world == WorldId::DIRECTORY
            || turn.host.writes.is_stalled() && !self.has_abandoned()
        {
            return;
        }
        if is_order && !self.has_abandoned() {
            self.fence.abandoned = Some(turn.write(RecordBody::Abandon));
            let later = turn.now() + turn.tuning().node_lost;
            turn.host.abandonments.finish_at(turn.world, later);
        }
        let answer = Answer {
            is_done: self.fence.abandoned.is_some_and(|it| turn.is_flushed(it)),
            reach: self.delivery.progress().position,
            disk: self.group.life().disk,
            seats: self.group.configuration().lives().collect(),
        };
        match from == turn.config().node {
            true => (turn.host.abandonments).hear(turn.world, from, answer),
            false => turn.send(from, Message::Abandoning(answer)),
        }
    }

    pub(super) fn finish(&mut self, turn: &mut Turn<'_>) {
        if !self.fence.has_ended() && !self.finisher.is_asked() {
            return;
        }
        let stop = poison::stop(&self.keeper, &self.fence, &self.group, turn);
        let limit = self.fence.limit(self.group.commit());
        // The primary may have run an input at which a replica has stopped.
        let last =
            (self.last_entry(turn)).map(|it| if self.group.is_primary() { it } else { limit });
        let reach = ending::reach(self.delivery.progress(), stop, limit);
        (self.finisher).advance(&self.group, last, reach, &self.archivist, turn);
    }

    /// The last entry that any copy may have run, if the world has ended. This one may be far behind.
    pub(super) fn last_entry(&self, turn: &Turn<'_>) -> Option<LogIndex> {
        self.fence.has_ended().then_some(())?;
        let last = self.fence.limit(self.group.commit());
        let stop = poison::stop(&self.keeper, &self.fence, &self.group, turn);
        // A voter that could run the input would be leading, but any other copy may have gone on.
        let has_others = turn.holders().len() > turn.configuration.nodes().count()
            || directory::departure(turn.host.listing.tables(), turn.world).is_some();
        // A rewind has asked them.
        let is_sure = self.fence.is_up() || !has_others;
        let never_run = stop
            .filter(|it| is_sure && !it.may_have_run)
            .map(|it| it.entry);
        Some(never_run.map_or(last, |entry| last.min(LogIndex(entry.0 - 1))))
    }
}
