//! Where a copy stands among its peers, as the replicator tells the gateways.

use std::time::Duration;

use reprise_archive::Timeline;
use reprise_directory::{Heard, delete_world_leaving, delete_world_with};
use reprise_types::input::Invocation;
use reprise_types::limits::MAX_ARGUMENT_BYTES;
use reprise_types::whereabouts::Stop;
use reprise_types::{Epoch, Error, NodeId, Position, Revision, WorldId};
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
    /// If they have any notice, how long it is before it begins.
    pub grace: Duration,
    /// Whether they may stay in place of that, since the copy has lost touch with its peers only a moment ago.
    pub holds_players: bool,
    /// What becomes of the hellos of players who come back while it refuses.
    pub hellos: HelloPolicy,
    /// Whether the refusal is one that waiting here is unlikely to end.
    pub is_cut_off: bool,
    /// Whether it answers local reads despite that refusal, since no other copy could do more.
    pub serves_local_reads: bool,
    /// Whether a peer has said that the world is closed. The refusal may be for some other trouble.
    pub is_closed_elsewhere: bool,
    /// Whether the copy was lost, and has yet to be made again. The world's other copies would serve sooner.
    pub is_being_rebuilt: bool,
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

/// Whether a copy that refuses clients has their hellos wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HelloPolicy {
    /// It has no primary, and sees no sign that another node would do better.
    Hold,
    /// It may serve soon, so those that are waiting stay. New ones had better try another node.
    KeepHeld,
    /// It has stopped, is far behind, or is going away.
    Refuse,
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
    /// As `Complete`, or with a reason as `Unarchived`, for a world that can say what it had heard. From revision 8.
    Leaving(Option<String>, Remains),
}

/// What a world that has ended hands the directory, as far as its primary can tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// What it had taken of its senders' messages.
    pub receipts: Option<reprise_types::Bytes>,
    /// How far it had heard from the worlds that are listed.
    pub heard: Option<Vec<Heard>>,
}

impl Remains {
    /// The news of an end that is committed. If there is a `problem`, the archive may lack some of what came before.
    pub fn ending(&self, problem: Option<String>) -> Ending {
        match (self.receipts.clone(), problem) {
            (_, problem) if self.heard.is_some() => Ending::Leaving(problem, self.clone()),
            (Some(receipts), None) => Ending::CompleteWith(receipts),
            (Some(receipts), Some(reason)) => Ending::UnarchivedWith(reason, receipts),
            (None, problem) => problem.map_or(Ending::Complete, Ending::Unarchived),
        }
    }

    /// Adds what has come with some news, and returns the news without that.
    pub fn take_from(&mut self, ending: Ending) -> Ending {
        let (problem, receipts, heard) = match ending {
            Ending::Leaving(problem, it) => (problem, it.receipts, it.heard),
            Ending::CompleteWith(receipts) => (None, Some(receipts), None),
            Ending::UnarchivedWith(reason, receipts) => (Some(reason), Some(receipts), None),
            ending => return ending,
        };
        self.receipts = receipts.or(self.receipts.take());
        self.heard = heard.or(self.heard.take());
        Self::default().ending(problem)
    }

    /// The call that deletes the world. If all this does not fit in one, the directory is not told what the world had
    /// heard. It then notes a deletion without state, which only holds up the restores to about that moment.
    pub fn deletion(&self, world: WorldId, last: Position) -> Invocation {
        let receipts = self.receipts.as_deref();
        let whole = (self.heard.clone()).map(|it| delete_world_leaving(world, last, receipts, it));
        (whole.filter(|it| it.arguments.len() <= MAX_ARGUMENT_BYTES))
            .unwrap_or_else(|| delete_world_with(world, last, receipts))
    }
}

/// What a primary has just found its archive to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Archived {
    /// If a restore has fenced the world, that fence's number and the last entry that can be run. It has them all.
    pub fence: Option<(u64, reprise_types::LogIndex)>,
    /// Whether the world has a module. One that has stopped is taken to.
    pub has_module: bool,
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

#[cfg(test)]
mod tests {
    use reprise_world::limits::MAX_FINAL_RECEIPTS_BYTES;

    use super::*;

    #[test]
    fn a_deletion_with_no_room_for_what_was_heard_keeps_the_receipts_and_claims_to_tell_nothing() {
        let (world, position) = (WorldId(3), Position(9));
        let receipts = vec![1; MAX_FINAL_RECEIPTS_BYTES];
        let heard = |peers| vec![Heard { world, position }; peers];
        let deletion = |peers| {
            let (receipts, heard) = (Some(receipts.clone().into()), Some(heard(peers)));
            Remains { receipts, heard }.deletion(world, position)
        };

        assert!(deletion(1) == delete_world_leaving(world, position, Some(&receipts), heard(1)));
        assert!(deletion(100) == delete_world_with(world, position, Some(&receipts)));
        assert!(deletion(100).arguments.len() <= MAX_ARGUMENT_BYTES);
    }
}
