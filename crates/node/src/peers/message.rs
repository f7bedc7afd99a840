//! What replicators say to each other.

use std::time::Duration;

use reprise_actor::EndRequest;
use reprise_snapshot::Proof;
use reprise_types::input::Check;
use reprise_types::membership::{EntryId, Growth, Succession, VoterId};
use reprise_types::{
    BootId, Bytes, DiskId, Epoch, FoundingId, LogIndex, NodeId, Position, Revision, Timestamp,
    WorldId, wire,
};
use reprise_wal::Entry;
use serde::{Deserialize, Serialize};

use crate::peers::reports::{EarlierCluster, Memory, NodeReport};

/// Every message, with what the receiver needs to tell whether it is current.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub from: NodeId,
    pub boot: BootId,
    /// The sender's, once its log has flushed that.
    pub founding: Option<FoundingId>,
    /// The receiver's process, as far as the sender knows.
    pub to_boot: Option<BootId>,
    /// Counts up, so that a message that was overtaken or repeated can be dropped.
    pub sequence: u64,
    /// That of the message before it on this link, so that a loss is noticed.
    pub previous: u64,
    pub hears_you: bool,
    pub body: Body,
}

/// The world and epoch that a message between nodes claims to lead, if it does. The simulator uses
/// this to see every primary, even one that is deposed before it can report or log anything.
pub fn leadership_claimed(message: &[u8]) -> Option<(WorldId, Epoch)> {
    match wire::decode::<Envelope>(message).ok()?.body {
        Body::World(world, Message::Replication(message)) => Some((world, message.leads()?)),
        _ => None,
    }
}

/// Whether a message between nodes has a module by its hash, which the simulator cannot tell from its size.
pub fn names_a_module(message: &[u8]) -> bool {
    matches!(Envelope::decode(message), Some(Envelope { body: Body::Abridged(it), .. }) if it.is_named())
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Ping(Ping),
    World(WorldId, Message),
    NodeReport(NodeReport),
    /// Where the directory's voters are, for a node that [lacks an address](Health::lacks_addresses).
    Addresses(Vec<(NodeId, String)>),
    /// The sender, which may have no copy, has been asked to create this world.
    AwaitStart(WorldId),
    /// The answer to that, once it is yes.
    Started(WorldId),
    /// Some of a world's message that is large, or has waited behind one.
    Part(super::Part),
    Note(Note),
    /// For a node whose directory is behind the sender's. From revision 7.
    Closed(Closure),
    /// The sender has been asked to delete a world, and some disk is full. From revision 7.
    Deleting,
    /// The answer to `AwaitStart` for a match that has no room for its template's rows. From revision 7.
    Unfillable(WorldId),
    /// Many worlds' appends and acknowledgements. From revision 8.
    Frame(super::frame::Frame),
    /// How a ping crosses that [allows](Ping::allows) a longer wait. From revision 8.
    SlowPing(Ping, Duration),
    /// How a world's message or a frame crosses that has a module. From revision 9.
    Abridged(super::modules::Abridged),
    /// The sender does not hold this module, though the receiver may think so. From revision 9.
    LacksModule(super::modules::ModuleHash),
}

impl From<Ping> for Body {
    fn from(ping: Ping) -> Self {
        match ping.allows {
            Some(interval) => Self::SlowPing(ping, interval),
            None => Self::Ping(ping),
        }
    }
}

impl Envelope {
    /// A slow ping comes out as a ping like any other.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let mut envelope: Self = wire::decode(bytes).ok()?;
        if let Body::SlowPing(ping, interval) = envelope.body {
            let allows = Some(interval);
            envelope.body = Body::Ping(Ping { allows, ..ping });
        }
        Some(envelope)
    }
}

/// A world that is closed to players.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Closure {
    pub world: WorldId,
    /// Those who may still enter, in order.
    pub testers: Vec<reprise_types::Identity>,
    /// The era and the position of the directory that says so.
    pub as_of: (u64, Position),
}

/// Between a node that stops cleanly and the peer that keeps its note.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// The sender's life has ended, and its note is durable.
    Left,
    /// The receiver's life is the heir that its pings claim to be.
    Spent,
    /// The sender has been asked to stop. Every peer is told.
    Stopping,
}

/// The life whose note a node found in its log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    pub nonce: u64,
    /// Whether the keeper has spent that note on the present life.
    pub is_confirmed: bool,
}

impl Predecessor {
    pub(crate) fn succeeded_by(self, heir: VoterId) -> Succession {
        let nonce = self.nonce;
        Succession {
            ended: VoterId { nonce, ..heir },
            heir: heir.nonce,
        }
    }
}

/// The one sign of life that all of a node's worlds share.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ping {
    /// How long the sender will wait for the next ping, if this is a [slow](super::cadence) one.
    #[serde(skip)]
    pub allows: Option<Duration>,
    /// A process that the sender does not know yet must echo this to be believed.
    pub challenge: u64,
    pub echo: u64,
    pub clock: Timestamp,
    pub health: Health,
    /// Whether the sender needs this link. One that neither end needs is dropped.
    pub is_wanted: bool,
    pub life: VoterId,
    /// A digest of the disks that the sender knows to be lost.
    pub lost_digest: u64,
    /// Those disks, if the receiver's last digest was another.
    pub lost: Vec<DiskId>,
    /// The sequence of the last message that the sender has had. None before it is still on its way.
    pub received: u64,
    /// The callers whose waiting imports have taken their share of the sender's memory.
    pub crowding: Vec<reprise_types::Identity>,
}

/// Whether a node is fit to take on more.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Health {
    /// Its latest flush, or the present one if that has already taken longer.
    pub flush_time: Duration,
    pub willing_to_lead: bool,
    /// Whether its process has long been getting the processor when it wants it.
    pub is_steady: bool,
    /// Whether so many of its worlds are active that it gathers the players of the small ones that it leads.
    pub is_batching: bool,
    pub is_disk_full: bool,
    pub memory: Option<Memory>,
    /// Whether its log cannot be written for that reason, or its disk has stalled.
    pub is_disk_failing: bool,
    /// This is how a node finds the directory, however long it has been away.
    pub votes_in_directory: bool,
    /// It needs a peer that it cannot dial, as when it has no state of the directory to look in.
    pub lacks_addresses: bool,
    /// The newest that it can run.
    pub revision: Revision,
    /// What a voter of the directory has heard from every node, if it reaches them all.
    pub fleet_revision: Option<FleetRevision>,
    /// Whether it has been given an archive.
    pub archives: bool,
    /// Why it thinks that the cluster has been founded, even if every founder is empty.
    pub earlier_cluster: Option<EarlierCluster>,
    /// The era and the position that it knows the directory up to.
    pub directory: (u64, Position),
    /// That of its directory.
    pub growth: Option<Growth>,
    /// Whether it has stopped, because the cluster has two histories.
    pub has_rival: bool,
    pub calendar: crate::peers::calendar::Trust,
    pub predecessor: Option<Predecessor>,
}

impl Health {
    /// Whether it would rather not lead, and that is for a stutter and not for its disk.
    pub(super) fn is_outpaced(&self) -> bool {
        !self.willing_to_lead && !self.is_steady && !self.is_disk_failing && !self.is_disk_full
    }
}

/// A revision that every listed node has told the sender that it can run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FleetRevision {
    pub revision: Revision,
    /// The last node that the sender lists. Ids only rise, so it says nothing of any that joined later.
    pub last_node: NodeId,
}

/// From one copy of a world to another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Replication(reprise_replication::Message),
    /// The answer to that, from a node that has no copy.
    NoCopy {
        /// It knows that it is meant to have none. A wiped voter has only not made its copy yet.
        has_left: bool,
    },
    /// Inputs for the primary to log. With nothing in it, it says that a client has used the sender's copy of a match.
    Forward {
        inputs: Vec<reprise_actor::Proposal>,
        checks: Vec<Check>,
    },
    Snapshot(SnapshotMessage),
    /// The sender votes, and its executor is far behind its log.
    Lagging {
        /// Whether that is from a great deal of new work.
        is_swamped: bool,
    },
    /// The fleet controller would like the receiver to be the primary.
    Nominate,
    /// The sender has seen this order give it a seat, and is fit to take it.
    Volunteer {
        order: u64,
        /// If not, that is because no copy can until there is a new voter.
        serves: bool,
    },
    /// A copy with no snapshot that its log goes on from asks for the entries that end at its base.
    FetchEntries {
        base: EntryId,
    },
    /// As many of them as fit, which follow `after`.
    FetchedEntries {
        after: EntryId,
        entries: Vec<Entry>,
    },
    /// The sender's players are kept waiting.
    Slow,
    /// For the primary: changes have lately waited at least this long on their way to a gateway of the sender.
    StandingWait(std::time::Duration),
    /// The sender has room for some of the receiver's players.
    Invite(reprise_actor::Invitation),
    /// The sender, which may have no copy, would delete the world. Only the primary heeds it.
    End {
        /// Whether to log the end, and not only to get ready.
        is_order: bool,
    },
    /// The answer to that, and how far the world may have come.
    Ending(reprise_actor::Ending, Position),
    /// The primary has forgotten this copy, which must say hello until it is answered.
    ShutOut,
    /// The sender would delete the world by force, and it has not ended.
    Abandon {
        /// Whether to take no more part in it, and not only to say that it would.
        is_order: bool,
    },
    /// The answer to that, from a copy that would.
    Abandoning(crate::peers::reports::Answer),
    /// Asks the primary what has come of the inputs that were forwarded before. Questions are numbered.
    Trace(u64),
    /// The answer to that.
    Traced(crate::peers::reports::Trace),
    /// An order to end, which holds only for a world that is at this position and runs no reducer.
    EndIfIdle(Position),
    /// From a copy of another world.
    Outside(reprise_actor::Mail),
    /// The sender leads this match, which is to be filled from the receiver's world.
    WantTemplate(WorldId),
    /// The answer to that, for the match: what to log, or why there is nothing.
    Template(Result<Vec<reprise_types::input::Action>, String>),
    /// The sender has restarted, and will serve once it has run its log.
    Replaying,
    /// A parcel or a receipt between two nodes that cannot reach each other.
    Relayed {
        from: NodeId,
        to: NodeId,
        input: Box<reprise_actor::Proposal>,
    },
    /// An order to end, which gives up whatever the world has yet to deliver. From revision 7.
    ForceEnd,
    /// A restore waits for the primary to complete its archive. The answer is an `Ending`. From revision 8.
    AwaitArchive,
    /// The world is played, so a receiver that has yet to make its copy should do so first. From revision 8.
    Played,
}

/// The revisions brought these requests one at a time, so each has a message of its own.
impl From<EndRequest> for Message {
    fn from(request: EndRequest) -> Self {
        match request {
            EndRequest::Prepare => Self::End { is_order: false },
            EndRequest::Order => Self::End { is_order: true },
            EndRequest::Force => Self::ForceEnd,
            EndRequest::OrderIfIdle(position) => Self::EndIfIdle(position),
            EndRequest::Abandon { is_order } => Self::Abandon { is_order },
        }
    }
}

impl Message {
    /// The request that this message carries, if it is a step in deleting its world.
    pub(crate) fn end_request(&self) -> Option<EndRequest> {
        match *self {
            Self::End { is_order: false } => Some(EndRequest::Prepare),
            Self::End { is_order: true } => Some(EndRequest::Order),
            Self::ForceEnd => Some(EndRequest::Force),
            Self::EndIfIdle(position) => Some(EndRequest::OrderIfIdle(position)),
            Self::Abandon { is_order } => Some(EndRequest::Abandon { is_order }),
            _ => None,
        }
    }

    /// Whether it is one of those that every action causes, after which a short turn is enough.
    pub(crate) fn is_routine(&self) -> bool {
        match self {
            Self::Replication(message) => message.is_routine(),
            Self::StandingWait(_) | Self::Trace(_) | Self::Traced(_) => true,
            other => matches!(other, Self::Forward { .. } | Self::Outside(_)),
        }
    }
}

/// A snapshot's transfer. Snapshots are named by their last entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotMessage {
    /// Asks for one from this entry or later, to be taken if there is none.
    Want {
        first: LogIndex,
        /// The least that will do.
        proof: Proof,
    },
    Offer {
        index: LogIndex,
        manifest: Bytes,
        proof: Proof,
        /// The latest whose history it is known to be part of.
        era: u64,
        history: reprise_replication::History,
    },
    WantPiece {
        index: LogIndex,
        number: u32,
    },
    Piece {
        index: LogIndex,
        number: u32,
        bytes: Bytes,
    },
    /// It is no longer there to be fetched.
    Withdrawn {
        index: LogIndex,
    },
    /// The sender is still waiting for pieces.
    Remind {
        index: LogIndex,
        round: u32,
    },
    /// The answer to that. It comes behind every piece that has been sent.
    Reminded {
        index: LogIndex,
        round: u32,
        /// The pieces that the sender's disk still owes.
        reading: Vec<u32>,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_for_an_end_is_read_as_it_was_sent() {
        let requests = [
            EndRequest::Prepare,
            EndRequest::Order,
            EndRequest::Force,
            EndRequest::OrderIfIdle(Position(7)),
            EndRequest::Abandon { is_order: false },
            EndRequest::Abandon { is_order: true },
        ];

        let read = requests.map(|it| Message::from(it).end_request());

        assert_eq!(read, requests.map(Some));
    }
}
