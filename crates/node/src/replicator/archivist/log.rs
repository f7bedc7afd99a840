//! Getting committed entries into the archive, in rounds: wait, look at what it has, send the rest.
//!
//! A primary waits one interval, and need not look again while all goes well. A replica waits several,
//! and then asks only about the entries that it had when it began to wait. Those are normally there.

use reprise_archive::{Coverage, Stretch};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, Position};

use super::errand::Errand;
use super::{Brief, Holdings};
use crate::limits::REPLICA_ARCHIVE_INTERVALS;
use crate::replicator::turn::Turn;

/// An entry, and the position that it leads to.
pub(super) type Mark = (LogIndex, Position);

#[derive(Default)]
pub(super) struct LogSender {
    /// The entries up to here are archived, or are past this copy's helping.
    settled: LogIndex,
    /// Where the log was last seen to begin.
    base: LogIndex,
    /// The archive was seen to lack the entries from there through this one.
    lacking: Option<LogIndex>,
    /// The latest that may be archived.
    cleared: Mark,
    /// Where the last round got to.
    position: Option<Position>,
    round: Round,
    /// The next segment so far, and its bytes.
    gathered: Option<(Stretch, usize)>,
    errand: Errand<Done>,
}

#[derive(Clone, Copy, Default)]
enum Round {
    #[default]
    Idle,
    Waiting(Moment, Mark),
    Sending(Mark),
}

enum Done {
    Looked(Coverage),
    Sent(LogIndex),
}

impl LogSender {
    pub(super) fn settled(&self) -> LogIndex {
        self.settled
    }

    pub(super) fn cleared(&self) -> LogIndex {
        self.cleared.0
    }

    pub(super) fn position(&self) -> Option<Position> {
        self.position
    }

    pub(super) fn problem(&self) -> Option<&str> {
        self.errand.problem.as_deref()
    }

    pub(super) fn note(&mut self, copy: &Holdings<'_>) {
        if copy.log.base().index < self.base {
            reached("node: entries that were lost can be archived after all");
            *self = Self::default();
        }
        self.base = copy.log.base().index;
        self.cleared = copy
            .cleared()
            .map_or(self.cleared, |it| it.max(self.cleared));
        self.cleared.0 = self.cleared.0.max(copy.last.unwrap_or_default());
        self.forsake(self.base);
    }

    /// The entries up to here are gone, or are about to be.
    pub(super) fn forsake(&mut self, through: LogIndex) {
        if through > self.settled {
            (self.settled, self.lacking) = (through, None);
        }
    }

    pub(super) fn advance(&mut self, brief: &Brief<'_>, is_urgent: bool, turn: &mut Turn<'_>) {
        self.collect(turn);
        if let Round::Idle = self.round
            && (self.position < Some(self.cleared.1) || self.settled < self.cleared.0)
        {
            self.round = Round::Waiting(turn.now(), self.cleared);
        }
        if let Round::Waiting(since, first_seen) = self.round {
            let (intervals, goal) = match brief.copy.is_primary {
                true => (1, self.cleared),
                false => (REPLICA_ARCHIVE_INTERVALS, first_seen),
            };
            let is_urgent = is_urgent && self.problem().is_none();
            if is_urgent || turn.has_come(since + brief.settings.interval * intervals) {
                self.lacking.take_if(|_| !brief.copy.is_primary);
                self.round = Round::Sending(goal);
            }
        }
        if let Round::Sending(goal) = self.round
            && !self.errand.is_out()
        {
            self.pursue(goal, brief, turn);
        }
    }

    fn collect(&mut self, turn: &mut Turn<'_>) {
        match self.errand.take(turn) {
            None => {}
            Some(Ok(Done::Looked(Coverage { through, beyond }))) => {
                let lacking = beyond.map_or(LogIndex(u64::MAX), |segment| segment.after);
                self.settled = self.settled.max(through);
                self.lacking = Some(lacking);
            }
            Some(Ok(Done::Sent(last))) => self.settled = self.settled.max(last),
            Some(Err(error)) => {
                self.errand.fail(&error);
                (self.round, self.lacking) = (Round::Waiting(turn.now(), self.cleared), None);
            }
        }
    }

    fn pursue(&mut self, (goal, position): Mark, brief: &Brief<'_>, turn: &mut Turn<'_>) {
        let after = self.settled;
        match self.lacking {
            Some(_) if after >= goal => {
                (self.round, self.errand.problem) = (Round::Idle, None);
                self.position = Some(position);
                turn.again();
            }
            Some(lacking) if lacking > after => self.gather(goal.min(lacking), brief, turn),
            _ => {
                let archive = brief.archive.clone();
                let look = move || archive.coverage(after).map(Done::Looked);
                self.errand.send("look at the archive", turn, look);
            }
        }
    }

    /// Copies a few more entries, since all of an interval's would hold up the replicator, and sends
    /// them once there are enough.
    fn gather(&mut self, last: LogIndex, brief: &Brief<'_>, turn: &mut Turn<'_>) {
        let after = self.settled;
        let gathered = self
            .gathered
            .take()
            .filter(|(it, _)| it.after == after && it.last() < last);
        let (mut stretch, mut bytes) = gathered.unwrap_or((Stretch::after(after), 0));
        let room = Stretch::BYTES - bytes;
        for entry in (brief.copy.log.between(stretch.last(), last, room))
            .take(brief.settings.entries_per_turn)
        {
            bytes += entry.data.len();
            stretch.entries.push(entry.clone());
        }
        if stretch.last() < last && bytes < Stretch::BYTES {
            reached("node: a segment takes several turns to gather");
            self.gathered = Some((stretch, bytes));
            return turn.again();
        }

        if !brief.copy.is_primary {
            reached("node: a replica archives what the primary has not");
        }
        let archive = brief.archive.clone();
        self.errand.send("archive the log", turn, move || {
            match archive.append(&stretch) {
                Err(error) if !planted("archive-ignores-failure") => Err(error),
                _ => Ok(Done::Sent(stretch.last())),
            }
        });
    }
}
