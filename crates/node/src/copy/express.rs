//! A copy's side of the [express path](reprise_replication::Row): when it may cruise, and what its row must wake it for.

use reprise_replication::{Item, Logged, Outcome, Row};
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{Features, Moment};
use reprise_wal::RecordBody;

use super::WorldCopy;
use super::phase::Phase;
use crate::commit::standby::{Claim, is_urgent};
use crate::host::context::Context;

/// A group's row, and as much of its copy's [standby](crate::commit::standby) as says when it needs a turn.
pub(crate) struct CopyRow {
    row: Row,
    /// How many more entries may come before each commit needs a turn.
    room: u64,
    /// An attestation that says anything else is urgent.
    own: Option<Claim>,
    /// When what has been committed without a turn must be run.
    replay_at: Option<Moment>,
}

/// When a copy needs a turn.
pub(crate) enum Turn {
    Now,
    By(Moment),
    AsBefore,
}

impl CopyRow {
    /// See [`Row::take`].
    pub(crate) fn take(
        &mut self,
        sender: VoterId,
        item: Item,
        write: impl FnMut(RecordBody) -> u64,
    ) -> Result<Outcome, Item> {
        let entries = item.entries();
        let is_urgent = |entry| is_urgent(entry, |it| Some(it) == self.own);
        self.room = match self.room > 0 && !entries.iter().any(is_urgent) {
            true => self.room.saturating_sub(entries.len() as u64),
            false => 0,
        };
        self.row.take(sender, item, write)
    }

    /// See [`Row::on_flushed`].
    pub(crate) fn on_flushed(&mut self, logged: Logged) -> Option<Outcome> {
        self.row.on_flushed(logged)
    }

    /// See [`Row::inherit`].
    pub(crate) fn inherit(&mut self, earlier: Self) {
        self.row.inherit(earlier.row);
    }

    /// More has been committed, which a replica on standby may leave until `latest`.
    pub(crate) fn turn_for_commit(&mut self, latest: Moment) -> Turn {
        match self.replay_at {
            _ if self.room == 0 => Turn::Now,
            Some(_) => Turn::AsBefore,
            None => {
                reached("node: a row leaves a commit for later");
                Turn::By(*self.replay_at.insert(latest))
            }
        }
    }
}

impl WorldCopy {
    /// A row that can act for it as it is now, if it cruises.
    pub(crate) fn row(&self) -> Option<CopyRow> {
        (self.is_held() && !self.has_abandoned()).then_some(())?;
        Some(CopyRow {
            row: self.group.row()?,
            room: self.standby.room(&self.group, &self.delivery),
            own: Claim::own(&self.delivery),
            replay_at: None,
        })
    }

    pub(crate) fn fold(&mut self, row: &mut CopyRow) {
        self.group.fold(&mut row.row);
        if let Some(moment) = row.replay_at {
            self.standby.replay_by(moment);
        }
    }

    pub(crate) fn on_logged_flushed(&mut self, logged: Logged, context: &mut Context<'_>) {
        if self.is_held() && !self.has_abandoned() {
            self.group.on_logged_flushed(logged, context);
        }
    }

    /// Ends a review.
    pub(super) fn review_express(&mut self, phase: Phase, context: &Context<'_>) {
        let is_allowed = matches!(phase, Phase::Steady(_))
            && context.tuning().uses_express_path
            && Features::at(context.host.directory.revision()).peers_send_frames;
        self.group.allow_express(is_allowed);
    }
}
