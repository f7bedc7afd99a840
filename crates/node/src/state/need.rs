//! Which snapshots will do for a copy that needs a state.

use reprise_replication::Log;
use reprise_snapshot::{Proof, Snapshot};
use reprise_types::probe::planted;
use reprise_types::{LogIndex, Position};

#[derive(Clone, Copy)]
pub(super) struct Need {
    pub goal: Goal,
    /// The primary trimmed its log past the last snapshot while that was on its way.
    pub is_outrun: bool,
    /// Of our own that are not proven, any after this position may be wrong.
    doubtful_after: Position,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Goal {
    /// Any state that the log goes on from.
    Resume,
    /// One from this entry or later, since a peer's log begins there and ours does not reach it.
    CatchUp(LogIndex),
    /// One from beyond an entry that this copy cannot run. It may be that just one peer can, so that
    /// peer's word has to do.
    Pass(LogIndex),
}

impl Need {
    pub(super) const ANY: Self = Self {
        goal: Goal::Resume,
        is_outrun: false,
        doubtful_after: Position(u64::MAX),
    };

    pub(super) fn behind(base: LogIndex) -> Self {
        Self {
            goal: Goal::CatchUp(base),
            ..Self::ANY
        }
    }

    pub(super) fn outrun(self, is_outrun: bool) -> Self {
        Self { is_outrun, ..self }
    }

    pub(super) fn astray_after(agreed: Position) -> Self {
        Self {
            doubtful_after: agreed,
            ..Self::ANY
        }
    }

    pub(super) fn stopped_at(self, entry: LogIndex) -> Self {
        Self {
            goal: Goal::Pass(entry),
            ..self
        }
    }

    /// The earliest entry that a snapshot may be of.
    pub(super) fn first(&self, log: &Log) -> LogIndex {
        match self.goal {
            Goal::Resume => log.base().index,
            Goal::CatchUp(first) | Goal::Pass(first) => first.max(log.base().index),
        }
    }

    /// The least that a peer's snapshot must have.
    pub(super) fn proof(&self) -> Proof {
        match self.goal {
            Goal::Pass(_) => Proof::Unproven,
            _ if planted("lend-unproven-snapshot") => Proof::Unproven,
            _ => Proof::Proven,
        }
    }

    /// Whether one of this node's own will do. Only a proven one may take the log's place.
    pub(super) fn is_met_by(&self, snapshot: &Snapshot, log: &Log) -> bool {
        let label = snapshot.label();
        let is_beyond_doubt = snapshot.position() <= self.doubtful_after;
        label.index >= self.first(log)
            && (snapshot.proof() == Proof::Proven || is_beyond_doubt && log.contains(label.into()))
    }
}
