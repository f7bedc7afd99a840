//! Where a copy stands among its peers, as the replicator tells the gateways.

use std::time::Duration;

use reprise_archive::Timeline;
use reprise_types::Position;
use reprise_types::whereabouts::Stop;
use reprise_types::{Epoch, Error, NodeId, Revision};
use serde::{Deserialize, Serialize};

/// A copy's part in its world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Role {
    /// It orders the inputs.
    Primary,
    /// It follows the primary, or is waiting for there to be one.
    Replica,
    /// It is a new life, as after a reboot, and has yet to be given its node's seat.
    Recovering,
    /// It met a fault that it cannot get past.
    Stopped,
}

impl Role {
    /// How the status page spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Primary => "primary",
            Self::Replica => "replica",
            Self::Recovering => "recovering",
            Self::Stopped => "stopped",
        }
    }
}

/// What gateways need to know of a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Status {
    pub role: Role,
    pub votes: bool,
    pub epoch: Epoch,
    pub primary: Option<NodeId>,
    /// Why clients should go elsewhere, if they should.
    pub refusal: Option<Error>,
    /// How long those who are connected may take to go. The copy serves them until they have.
    pub notice: Duration,
    /// Whether the refusal is one that waiting here is unlikely to end.
    pub is_cut_off: bool,
    /// Whether it answers local reads despite that refusal, since no other copy could do more.
    pub serves_local_reads: bool,
    /// Whether a peer has said that the world is closed. The refusal may be for some other trouble.
    pub is_closed_elsewhere: bool,
    /// Whether it is asleep, or is still waking. An input or a sync wakes it, and waits for that.
    pub is_asleep: bool,
    /// Whether its executor has a world to read.
    pub has_state: bool,
    /// That of its state, if it has one.
    pub revision: Option<Revision>,
    pub is_out_of_room: bool,
    /// The input that it cannot get past.
    pub stop: Option<Stop>,
    /// Whether most voters are far behind their logs, so that the world must slow down.
    pub is_outrun: bool,
    /// `None` if this copy archives nothing.
    pub archive: Option<Box<ArchiveStatus>>,
}

/// What a copy knows of its world's archive.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct ArchiveStatus {
    /// `None` until the directory has said which world this is.
    pub life: Option<Timeline>,
    /// It has seen the log archived through here. A replica looks less often than the primary.
    pub position: Option<Position>,
    /// Why it is failing, or could not restore what the world has committed.
    pub alarm: Option<String>,
    /// How often it has had to drop entries that it had not seen archived, or found a gap that it cannot fill.
    pub forsaken: u64,
}

/// How near a world is to its end, as its primary tells a node that would delete it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It could not be ended now, for this reason.
    Unready(String),
    /// It could.
    Ready,
    /// Its end is committed, but for this reason the archive may lack some of what came before.
    Unarchived(String),
    /// It will never run anything again, and its copies may go.
    Complete,
    /// It was to end only if idle at this position, and is not. All of a node's deletions of the world hear it.
    InUse(Position),
    /// As `Complete`, with its final receipts for the directory. From revision 7.
    CompleteWith(reprise_types::Bytes),
    /// The same for `Unarchived`.
    UnarchivedWith(String, reprise_types::Bytes),
    /// The answer to a restore that awaits the archive, or why there is none yet. From revision 8.
    Archived(Result<Archived, String>),
}

/// What a primary has just found its archive to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Archived {
    /// If a restore has fenced the world, that fence's number and the last entry that can be run. It has them all.
    pub fence: Option<(u64, reprise_types::LogIndex)>,
    /// The log up to here. It is `None` if there is no archive.
    pub position: Option<Position>,
}

/// Why a copy that knows of its world's end turns clients away.
pub const ENDED: &str = "the world is being deleted";
/// Why a copy takes no players once it has heard of its world's closure from a peer, and not from the directory.
pub const CLOSED_ELSEWHERE: &str =
    "the world has been closed to players, and this node is out of touch with the directory";
/// Why a world takes no writes while too few of its disks have room.
pub const OUT_OF_ROOM: &str = "the world's disks are full; writes resume when two have room";
