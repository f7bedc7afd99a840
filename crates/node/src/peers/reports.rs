//! What a node says of itself and its copies, inside its messages.

use reprise_directory::{Machine, Weight};
use reprise_types::input::Origin;
use reprise_types::membership::VoterId;
use reprise_types::{DiskId, Epoch, LogIndex, NodeId, Position, Sequence, SessionId, WorldId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub machine: Machine,
    pub peer_address: Option<String>,
    /// What its copies take beyond their worlds' listed weights.
    pub overhead_bytes: u64,
    /// The worlds that it leads, and serves or would with a new voter.
    pub reigns: Vec<(WorldId, Weight)>,
    /// Those of them that are asleep. While nothing happens to one, it is named only once in `rounds_per_pass`.
    pub asleep: Vec<WorldId>,
    pub rounds_per_pass: u32,
    /// Whether it has lately been short of time, or many of its copies are still catching up.
    pub is_struggling: bool,
    /// The worlds that it has named as asleep, and no longer leads or serves.
    pub ended: Vec<WorldId>,
    /// The copies that do not serve, and have come no further since the last report.
    pub stalls: Vec<(WorldId, Stall)>,
}

impl NodeReport {
    /// For one from a node that cannot be a primary, and may not choose what the others dial.
    pub(crate) fn without_reigns(mut self) -> Self {
        self.reigns.clear();
        self.peer_address = None;
        self
    }
}

/// Why a copy has come no further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stall {
    /// It has no primary, or has given up.
    Halted,
    /// It is in the middle of one step, which may take as long as its world is large.
    Busy,
}

/// What a node has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// What its worlds may still grow by.
    pub free_bytes: u64,
    /// What their receipts may. These are not taken from the first, or guests could stop a world growing.
    pub spare_bytes: u64,
}

/// What a copy says if it would abandon its world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Whether its log has flushed that it has.
    pub is_done: bool,
    pub reach: Position,
    pub disk: DiskId,
    /// Those of the last configuration that it knows.
    pub seats: Vec<VoterId>,
}

/// Of what came before this question, the primary will log no more than it has, and what is scheduled.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub question: u64,
    pub epoch: Epoch,
    pub last: LogIndex,
    /// In order.
    pub scheduled: Vec<Mark>,
}

/// What a large input and its repeats have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Mark {
    Call(SessionId, Sequence),
    Keyed(Origin, u128),
}

/// What tells an empty founder that the cluster has been founded before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum EarlierCluster {
    /// It has a note of that, outside its data folder.
    Note,
    /// This confined reader has called.
    Reader(NodeId),
}
