//! What a node tells its operator.

use std::fmt;

use reprise_types::{Epoch, FoundingId, LogIndex, Position, Revision, WorldId};
use serde::Serialize;
use serde_json::{Value as Json, json};

use crate::Role;

/// Why a world has stopped, when it may lack acknowledged writes.
pub const INCOMPLETE: &str = "two of the world's copies are empty, old, damaged or lost, so \
    acknowledged writes may be missing; if no better disk can be found, run `reprise recover --accept-loss`";

/// The same, on a copy that knows of one seat. It cannot tell whether the world has grown since, and an operator can.
pub const INCOMPLETE_ALONE: &str = "the world's only voter is empty, old or damaged, so acknowledged writes may be \
    missing; if the cluster has ever had other voters, start them and accept no loss, since they may have gone on \
    unknown to this node; only if it has had none, and no better disk can be found, run `reprise recover --accept-loss`";

/// Something worth a line in the node's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Report {
    /// Why the log cannot prove that it has forgotten nothing, which gives every copy a new life.
    Doubt(String),
    /// A peer came within reach, or went out of it.
    Link { peer: String, up: bool },
    /// A link that this node did not need has ended.
    Unlinked { peer: String },
    /// A copy took a new role, or learned of a new primary.
    Role {
        world: WorldId,
        role: Role,
        epoch: Epoch,
    },
    /// A copy began or ceased to serve clients; if it ceased, why.
    Serving {
        world: WorldId,
        refusal: Option<String>,
    },
    /// A new life has caught up, and has its node's seat.
    Seated { world: WorldId },
    /// The world has stopped, since what is left of it may lack acknowledged writes.
    Incomplete { world: WorldId, is_alone: bool },
    /// A snapshot is durable, and a majority has confirmed its hashes.
    Saved {
        world: WorldId,
        position: Position,
        bytes: u64,
    },
    /// A snapshot could not be written, read or received. The copy tries again, or tries another.
    SnapshotFailed { world: WorldId, problem: String },
    /// Something has changed in a copy's work for the archive.
    Archive { world: WorldId, news: ArchiveNews },
    /// A copy has given up its state, and is making it again.
    Rebuilding { world: WorldId, reason: String },
    /// The primary has dropped an input that did not match its checksum.
    CorruptInput { world: WorldId },
    /// A rebuilt copy has found the first write that it had got wrong.
    FirstDifference {
        world: WorldId,
        position: Position,
        table: String,
    },
    /// A copy can go no further without a peer's snapshot or an operator.
    Stopped { world: WorldId, reason: String },
    /// A copy runs whatever comes after this position under a later revision.
    Revised {
        world: WorldId,
        revision: Revision,
        position: Position,
    },
    /// A copy can go no further with this binary.
    Outdated {
        world: WorldId,
        shortfall: Shortfall,
    },
    /// The copies differ with no majority, so none serves.
    Disputed { world: WorldId },
    /// Someone's calls, timers or queries are being held back. `offence` names them and says why.
    Throttled { world: WorldId, offence: String },
    /// A timer's reducer has failed, and the world keeps the timer's row.
    TimerFailed { world: WorldId, reducer: String },
    /// A repeating timer has failed several times in a row.
    TimerKeepsFailing { world: WorldId, problem: String },
    /// An HTTP call has failed and will be tried again. No other for that destination was failing.
    HttpCallFailing { world: WorldId, problem: String },
    /// A world has had no room for all its failed timers, and has lost so many in its life.
    TimersDiscarded { world: WorldId, discarded: u64 },
    /// A gateway began or ceased to refuse the calls that its world has no time for.
    Overloaded { world: WorldId, is_refusing: bool },
    /// The fleet controller wants a world to have these voters.
    Ordered { world: WorldId, voters: Vec<String> },
    /// A match cannot be filled from its template. It is tried again until it expires.
    TemplateFailed { world: WorldId, problem: String },
    /// A copy's state, snapshots and log are gone.
    Dropped { world: WorldId },
    /// The cluster has gone on without what a copy held, which is kept in the files whose names begin so.
    SetAside { world: WorldId, prefix: String },
    /// The directory no longer lists this node, which has dropped its copies and can exit.
    Retired,
    /// An operator has declared this node's disk lost, so no peer will speak to it and it can exit.
    DeclaredLost,
    /// This node has given up a directory in which it took itself for the only voter. Only a new process
    /// forgets what that has listed.
    Outgrown,
    /// The machine has been restored with its memory, so the process may have forgotten what it promised.
    Restored,
    /// The calendar has leapt ahead by so many seconds, and the worlds' time does not follow it.
    ClockLeap(u64),
    /// The calendar has come back, or its leap has been accepted.
    ClockTrusted,
    /// A world logs nothing for up to a minute, since it has restarted and its voters' calendars are far apart.
    ClocksDisagree { world: WorldId },
    /// This node's log belongs to this founding.
    Founding(FoundingId),
    /// Every founder is empty, and waits for an operator. This one may remember an earlier cluster.
    Unfounded { remembers: bool },
    /// A peer has this cluster's secrets and the data of another founding, so it gets no link.
    OtherFounding {
        peer: String,
        ours: FoundingId,
        theirs: FoundingId,
    },
    /// The cluster has two histories, so this node has stopped.
    TwoHistories {
        /// Those of the directory, in this node's.
        voters: Vec<String>,
    },
    /// A peer's copy of this world is of the other.
    RivalCopy { world: WorldId, peer: String },
    /// After [`HandOver`](crate::ReplicatorEvent::HandOver): the process can exit unnoticed.
    Drained,
    /// After [`Stop`](crate::ReplicatorEvent::Stop): the process has nothing more to do. It may have left a note.
    Exiting { keeper: Option<String> },
    /// The peer that kept the last life's note has spent it on this one.
    Succeeded { keeper: String },
}

/// What there is to tell of an archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveNews {
    /// It has begun to fail, for this reason.
    Failing(String),
    /// It has come right.
    Working,
    /// There was no room to keep the entries up to here until it was known to have them.
    Forsaken(LogIndex),
    /// The archives of old matches cannot be removed, for this reason.
    ExpiryFailed(String),
    /// The disk is full and has dropped the entries up to here, so a restart would lose any that are unsent.
    OnlyInMemory(LogIndex),
    /// It has failed across an accepted loss, and there was no room to keep the snapshot at this entry for the new life.
    Disjoined(LogIndex),
}

/// A revision that a node cannot run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shortfall {
    /// The world's.
    pub needed: Revision,
    /// The node's.
    pub newest: Revision,
}

/// How much a [`Report`] matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Severity {
    Info,
    Warning,
    Error,
}

impl Report {
    /// Its kind, in snake case, and the world that it is about, if any.
    pub fn subject(&self) -> (String, Option<WorldId>) {
        let (kind, fields) = match json!(self) {
            Json::Object(tagged) => tagged.into_iter().next().unwrap_or_default(),
            bare => (bare.as_str().unwrap_or_default().to_owned(), Json::Null),
        };
        (kind, fields["world"].as_u64().map(WorldId))
    }

    /// How much it matters.
    pub fn severity(&self) -> Severity {
        match self {
            Self::Archive {
                news: ArchiveNews::Failing(_) | ArchiveNews::Forsaken(_) | ArchiveNews::Disjoined(_),
                ..
            }
            | Self::Stopped { .. }
            | Self::Incomplete { .. }
            | Self::DeclaredLost
            | Self::Outgrown
            | Self::Restored
            | Self::ClockLeap(_)
            | Self::ClocksDisagree { .. }
            | Self::Unfounded { remembers: true }
            | Self::OtherFounding { .. }
            | Self::TwoHistories { .. }
            | Self::RivalCopy { .. }
            | Self::Outdated { .. }
            | Self::Disputed { .. }
            | Self::Rebuilding { .. }
            | Self::CorruptInput { .. }
            | Self::TimersDiscarded { .. }
            | Self::TimerKeepsFailing { .. }
            | Self::FirstDifference { .. } => Severity::Error,
            Self::TemplateFailed { .. } | Self::SnapshotFailed { .. } | Self::SetAside { .. } => {
                Severity::Warning
            }
            Self::Throttled { .. }
            | Self::TimerFailed { .. }
            | Self::HttpCallFailing { .. }
            | Self::Overloaded {
                is_refusing: true, ..
            } => Severity::Warning,
            Self::Archive {
                news: ArchiveNews::OnlyInMemory(_),
                ..
            }
            | Self::Link { up: false, .. } => Severity::Warning,
            Self::Serving {
                refusal: Some(_), ..
            } => Severity::Warning,
            _ => Severity::Info,
        }
    }
}

/// Why a node has stopped every copy, and what to do.
pub const TWO_HISTORIES: &str = "the cluster has two histories, since its founder was put back to when it was alone \
    and then took on other nodes. Each node's log says which it holds. Choose one, stop every node, move aside the \
    data folders of the other, and start the nodes that are kept; the rest can then join on empty folders";
/// Why a copy has stopped, if the directory has only one history.
pub const WORLD_HAS_TWO_HISTORIES: &str = "this world has two histories, since its first voter was put back to when it was \
    alone, or a reader of it has been broken into. Other worlds go on, so read `Two histories` in docs/operate/recovery.md before \
    you move any folder";
const OUTGROWN: &str =
    "this disk is from when the cluster had one node; setting it aside, and starting again";
const CLOCKS_DISAGREE: &str = "its voters' clocks are over a minute apart, so it takes no write for up to a \
    minute; set the clock that is wrong";
const LEAP: &str = "The worlds' time does not follow it. If the clock is wrong, set it; if it is \
    right, run `reprise node accept-clocks`";
const RESTORED: &str = "this machine has been restored; starting again as after a reboot";
const DECLARED_LOST: &str = "this node has been declared lost; to come back, it needs an empty data folder, or `reprise node readmit` if no other machine has its name";
const RETIRED: &str = "this node has been retired; to join again, it needs an empty data folder";
const CORRUPT_INPUT: &str =
    "an input was dropped, since memory has corrupted it here or on the node that sent it";
const TIMER_FAILED: &str = "has failed on a timer, whose row is kept; see `reprise timers list`";
const TIMERS_LOST: &str = "failed timers have been discarded for lack of room; mend the module, and retry or drop the rest";
const SET_ASIDE: &str =
    "the world has gone on without what this node held, which is set aside in the files";
const DISPUTED: &str = "stopped: its copies have different hashes, and no two agree";

fn two_histories(out: &mut fmt::Formatter<'_>, voters: &[String]) -> fmt::Result {
    if voters.is_empty() {
        return write!(
            out,
            "stopped: {TWO_HISTORIES}. This node has too little of either to keep"
        );
    }
    let voters = voters.join(", ");
    write!(
        out,
        "stopped: {TWO_HISTORIES}. This node's has the voters {voters}"
    )
}

fn other_founding(
    out: &mut fmt::Formatter<'_>,
    peer: &str,
    ours: FoundingId,
    theirs: FoundingId,
) -> fmt::Result {
    write!(
        out,
        "node {peer} is refused: its data folder is of another founding of this cluster \
         ({theirs}, and this one's is of {ours}). Move aside the folders of the one that is \
         no longer wanted, and start those nodes on empty ones"
    )
}

fn unfounded(remembers: bool) -> &'static str {
    match remembers {
        false => {
            "every founder's data folder is empty. If the cluster is new, run `reprise cluster init`"
        }
        true => {
            "every founder's data folder is empty, but the cluster has been founded before. Bring back its \
             disks or its other nodes. To found one with no worlds, run `reprise cluster init --replace`"
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let (_, Some(world)) = self.subject() {
            write!(out, "world {world}: ")?;
        }
        match self {
            Self::Doubt(reason) => write!(out, "{reason}; checking with the other nodes"),
            Self::Link { peer, up: true } => write!(out, "node {peer} is within reach"),
            Self::Link { peer, up: false } => write!(out, "node {peer} is out of reach"),
            Self::Unlinked { peer } => write!(out, "the link to node {peer} is no longer needed"),
            Self::Role { role, epoch, .. } => write!(out, "{} in epoch {epoch}", role.name()),
            Self::Serving { refusal, .. } => match refusal {
                Some(reason) => write!(out, "not serving: {reason}"),
                None => write!(out, "serving"),
            },
            Self::Seated { .. } => write!(out, "caught up, and voting again"),
            Self::Incomplete { is_alone: true, .. } => write!(out, "stopped: {INCOMPLETE_ALONE}"),
            Self::Incomplete { .. } => write!(out, "stopped: {INCOMPLETE}"),
            Self::DeclaredLost => out.write_str(DECLARED_LOST),
            Self::TwoHistories { voters } => two_histories(out, voters),
            Self::RivalCopy { peer, .. } => {
                write!(out, "node {peer} has, or has met, another history of it")
            }
            Self::Outgrown => out.write_str(OUTGROWN),
            Self::ClockLeap(leap_s) => write!(out, "the clock has leapt by {leap_s} s. {LEAP}"),
            Self::ClocksDisagree { world } => write!(out, "world {world}: {CLOCKS_DISAGREE}"),
            Self::ClockTrusted => write!(out, "the clock is trusted again"),
            Self::Restored => out.write_str(RESTORED),
            Self::Founding(id) => write!(out, "this node is of the founding {id}"),
            Self::Unfounded { remembers } => out.write_str(unfounded(*remembers)),
            Self::OtherFounding { peer, ours, theirs } => other_founding(out, peer, *ours, *theirs),
            Self::Saved {
                position, bytes, ..
            } => write!(out, "snapshot at position {position}, {bytes} bytes"),
            Self::SnapshotFailed { problem, .. } => write!(out, "snapshot failed: {problem}"),
            Self::Archive { news, .. } => write!(out, "{news}"),
            Self::Rebuilding { reason, .. } => write!(out, "rebuilding: {reason}"),
            Self::CorruptInput { .. } => out.write_str(CORRUPT_INPUT),
            Self::FirstDifference {
                position, table, ..
            } => write!(
                out,
                "this copy first differed at position {position}, in table `{table}`"
            ),
            Self::Stopped { reason, .. } => write!(out, "stopped: {reason}"),
            Self::Revised {
                revision, position, ..
            } => write!(out, "at revision {revision} from position {position}"),
            Self::Outdated { shortfall, .. } => write!(out, "stopped: {shortfall}"),
            Self::Disputed { .. } => out.write_str(DISPUTED),
            Self::TimerFailed { reducer, .. } => write!(out, "`{reducer}` {TIMER_FAILED}"),
            Self::TimerKeepsFailing { problem, .. } => out.write_str(problem),
            Self::HttpCallFailing { problem, .. } => out.write_str(problem),
            Self::TimersDiscarded { discarded, .. } => write!(out, "{discarded} {TIMERS_LOST}"),
            Self::Throttled { offence, .. } => write!(out, "throttling: {offence}"),
            Self::Overloaded { is_refusing, .. } => match is_refusing {
                true => write!(out, "overloaded; a gateway is refusing calls"),
                false => write!(out, "a gateway admits every call again"),
            },
            Self::Ordered { voters, .. } => write!(out, "moving to {}", voters.join(", ")),
            Self::TemplateFailed { problem, .. } => {
                write!(out, "its template cannot be copied: {problem}")
            }
            Self::Dropped { .. } => write!(out, "no copy is kept here"),
            Self::SetAside { prefix, .. } => write!(out, "{SET_ASIDE} {prefix}*"),
            Self::Retired => out.write_str(RETIRED),
            Self::Drained | Self::Exiting { .. } | Self::Succeeded { .. } => write_stop(self, out),
        }
    }
}

/// The reports of a clean stop, and of the start after it.
fn write_stop(report: &Report, out: &mut fmt::Formatter<'_>) -> fmt::Result {
    match report {
        Report::Exiting { keeper: None } => write!(out, "stopping"),
        Report::Exiting {
            keeper: Some(keeper),
        } => write!(
            out,
            "stopping; node {keeper} can vouch for this disk after a reboot"
        ),
        Report::Succeeded { keeper } => write!(
            out,
            "node {keeper} vouches that this disk is as it was left"
        ),
        _ => write!(out, "every world has been handed over"),
    }
}

impl fmt::Display for ArchiveNews {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Failing(problem) => write!(out, "the archive is failing: {problem}"),
            Self::Working => write!(out, "the archive works again"),
            Self::OnlyInMemory(last) => write!(
                out,
                "the disk is full, so entries up to {last} wait for the archive in memory alone"
            ),
            Self::Disjoined(last) => write!(
                out,
                "a loss was accepted while the archive was failing, so it may have a gap after entry {last}"
            ),
            Self::ExpiryFailed(problem) => {
                write!(out, "the archives of old matches cannot expire: {problem}")
            }
            Self::Forsaken(last) => {
                write!(
                    out,
                    "no room to wait for the archive, which may lack entries up to {last}"
                )
            }
        }
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { needed, newest } = *self;
        let remedy = match needed <= Revision::NEWEST {
            true => "restart it without --max-revision",
            false => "upgrade it",
        };
        write!(
            out,
            "the world is at revision {needed}, and this node runs none beyond {newest}; {remedy}"
        )
    }
}
