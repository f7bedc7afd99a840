//! Why a restore may not go ahead. Each refusal names its remedy.

use std::collections::BTreeMap;
use std::fmt;

use reprise_types::{FoundingId, Position, Timestamp};

use crate::limits::SHOWN_REASONS;

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// No cluster had listed a world by the point, unless it was from before revision 8. Only then may a listing stand in.
    NoDirectory,
    /// This cluster's directory no longer goes back to the point.
    PrunedDirectory(FoundingId),
    /// This cluster's directory cannot be replayed to the point, for this reason.
    DamagedDirectory(FoundingId, String),
    /// These worlds had been made by the time, but the directory's clock was ahead, and it lists them only later.
    DirectoryAhead(Vec<String>),
    /// Several clusters had worlds, and none has taken the place of the others.
    AmbiguousCluster(Vec<FoundingId>),
    /// These worlds cannot be brought to the point.
    Failed(BTreeMap<String, Failure>),
    /// These were not asked for, but the first restore of a lost cluster makes all of its worlds pending.
    OthersFailed(BTreeMap<String, Failure>),
    /// These were excepted, and cannot wait to be restored later.
    ExceptedFailed(BTreeMap<String, Failure>),
    /// These names are live, or are pending for other worlds.
    NamesTaken(Vec<String>),
    /// Each of these pairs is a world that was asked for, and another that stands in its place already.
    LinesLive(Vec<(String, String)>),
    /// Some messages would be lost or doubled.
    Disagreement {
        /// Every other world that would have to be restored too, by the name that it had at the point.
        needed: Vec<String>,
        /// The live worlds that got their names after the point, and would have to be deleted.
        to_delete: Vec<String>,
        /// Whether the restore would then agree. If not, it takes another point.
        is_enough: bool,
        /// What is wrong with the restore as it was asked for.
        objections: Vec<Objection>,
    },
    /// A world was deleted without its state at this time, which is too close to the point.
    RecentForcedDeletion(Timestamp),
    /// Worlds that were deleted long before the point are said to have heard more from these than the cut keeps.
    HeardLongAgo(Vec<String>),
    /// The archive cannot be read.
    Archive(String),
}

/// Why one world cannot be brought to the point.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Its recording lacks the point, or is damaged.
    Unreadable(String),
    /// Its recording may stop short of the time.
    Behind,
    /// Its recording may stop further short of its cluster's last heartbeat than is allowed.
    Lagging,
    /// It had no module by then.
    Unopened,
    /// Another world has its name.
    NameTaken,
    /// To agree with a peer would undo more of its play than is allowed.
    TooFarBack {
        /// That peer, unless it is a world that the directory's archive lacks.
        peer: Option<String>,
        /// How much play.
        seconds: u64,
        /// Where it would stand.
        position: Position,
    },
}

/// One way in which a restore may lose or double a message.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Objection {
    /// The world whose log would stop or start counting.
    pub world: String,
    /// What is wrong with that.
    pub reason: Reason,
}

/// The names are of peers that the log has dealt with.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// The peer is live.
    Live(String),
    /// The peer is another tenant's, and so may be live.
    NotCovered(String),
    /// The peer has heard from log that would not count.
    KeepsItsSide(String),
    /// The log has heard from a part of the peer's that does not count.
    NotCounted(String),
    /// The peer is of another cluster, which this one has not replaced.
    Foreign(String),
    /// Nothing records what has become of this world, which may be the same one.
    Unrecorded(String),
    /// The world was deleted after messages that its peers' archives lack, and another has its name.
    Superseded,
    /// The archive does not have this world's log to its end.
    Incomplete(String),
    /// This world's log cannot be read, for this reason.
    Unreadable(String, String),
}

impl Refusal {
    /// Whether a live cluster may soon write what is missing: a heartbeat, or the mark of a deletion.
    pub fn may_pass_soon(&self) -> bool {
        match self {
            Self::Failed(all) => all.values().all(|it| *it == Failure::Behind),
            Self::Disagreement { objections, .. } => {
                (objections.iter()).all(|it| matches!(it.reason, Reason::Incomplete(_)))
            }
            _ => false,
        }
    }

    pub(super) fn of(name: &str, failure: impl Into<Failure>) -> Self {
        Self::Failed([(name.to_owned(), failure.into())].into())
    }

    /// Fails if there are any.
    pub(super) fn unless_empty(failures: BTreeMap<String, Failure>) -> Result<(), Self> {
        match failures.is_empty() {
            true => Ok(()),
            false => Err(Self::Failed(failures)),
        }
    }
}

impl From<anyhow::Error> for Refusal {
    fn from(error: anyhow::Error) -> Self {
        Self::Archive(format!("{error:#}"))
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Unreadable(format!("{error:#}"))
    }
}

impl std::error::Error for Refusal {}

impl fmt::Display for Refusal {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoDirectory => out.write_str(
                "the archive has no directory that says which worlds there were at that point",
            ),
            Self::PrunedDirectory(cluster) => write!(
                out,
                "the directory of cluster {cluster} no longer goes back to that time, so nothing says which worlds there \
                 were. Give a later --at, or name the worlds with --world and --with, or choose another --cluster"
            ),
            Self::DamagedDirectory(cluster, problem) => write!(
                out,
                "cannot read the directory of cluster {cluster}: {problem}. Give an --at before the damage, or name the \
                 worlds with --world and --with, or choose another --cluster"
            ),
            Self::DirectoryAhead(names) => write!(
                out,
                "the directory's time was ahead of the clocks then, so it does not yet list these worlds, which had been \
                 made: {}. Name the worlds to restore with --world and --with, or add --accept-loss to do without them",
                names.join(", ")
            ),
            Self::AmbiguousCluster(all) => write!(
                out,
                "several clusters have used this archive, and none has taken the place of the others; choose one of \
                 {} with --cluster",
                Vec::from_iter(all.iter().map(FoundingId::to_string)).join(", ")
            ),
            Self::Failed(all) => out.write_str(&lines_of(all)),
            Self::OthersFailed(all) => write!(
                out,
                "the first restore of a lost cluster fixes where each of its worlds stands, and some cannot be \
                 restored. To do without them, add --accept-loss:\n{}",
                lines_of(all)
            ),
            Self::ExceptedFailed(all) => write!(
                out,
                "an excepted world waits to be restored later, and these could not be. Mend them and run this again. \
                 To give them up, with their side of any message, add --accept-loss:\n{}",
                lines_of(all)
            ),
            Self::NamesTaken(names) => write!(
                out,
                "a world that is live or waiting to be restored is never overwritten: {}. Add --replace, or choose a \
                 new name with --as, or with --all name it in --except and add --accept-loss",
                names.join(", ")
            ),
            Self::LinesLive(all) => {
                for (wanted, other) in all {
                    write!(out, "`{other}` stands in the place of `{wanted}`; ")?;
                }
                out.write_str("delete that first, or make a copy with --closed")
            }
            Self::Disagreement { needed, to_delete, is_enough, objections } => {
                write_disagreement(out, objections, (needed, to_delete), *is_enough)
            }
            Self::RecentForcedDeletion(_) => out.write_str(
                "a world was deleted without its state shortly before the point, and may have passed on a message that the others' \
                 archives lack; give an earlier --at, or add --accept-loss"
            ),
            Self::HeardLongAgo(names) => write!(
                out,
                "a world that was deleted well before the point is said to have heard more from {} than the archive has. \
                 To agree with that would undo every creation and deletion of a world since. If `reprise backups` shows \
                 no end that is too early, a token has recorded it falsely: add --accept-loss, which passes over it. \
                 Otherwise allow for it with a longer --max-rollback",
                names.join(", ")
            ),
            Self::Archive(problem) => out.write_str(problem),
        }
    }
}

fn lines_of(failures: &BTreeMap<String, Failure>) -> String {
    let lines = failures.iter().map(|(name, it)| format!("`{name}`: {it}"));
    Vec::from_iter(lines).join("\n")
}

fn write_disagreement(
    out: &mut fmt::Formatter<'_>,
    objections: &[Objection],
    (needed, to_delete): (&[String], &[String]),
    is_enough: bool,
) -> fmt::Result {
    write_objections(out, objections)?;
    match (objections.iter()).any(|it| matches!(it.reason, Reason::NotCovered(_))) {
        true => out.write_str("Use a token that covers those worlds too, or add --accept-loss"),
        false => write_advice(out, needed, to_delete, is_enough),
    }
}

fn write_objections(out: &mut fmt::Formatter<'_>, objections: &[Objection]) -> fmt::Result {
    out.write_str("what some messages carried may be lost or doubled:")?;
    for objection in objections.iter().take(SHOWN_REASONS) {
        write!(out, "\n  {objection}")?;
    }
    if objections.len() > SHOWN_REASONS {
        write!(out, "\n  and {} more", objections.len() - SHOWN_REASONS)?;
    }
    out.write_str("\n")
}

fn write_advice(
    out: &mut fmt::Formatter<'_>,
    needed: &[String],
    to_delete: &[String],
    is_enough: bool,
) -> fmt::Result {
    let (with, names) = (needed.join(","), to_delete.join(", "));
    if !is_enough {
        if !needed.is_empty() {
            write!(out, "Even --with {with} would not agree at this point. ")?;
        }
        return out
            .write_str("Choose another time with --at, or another --life, or add --accept-loss");
    }
    if !to_delete.is_empty() {
        write!(
            out,
            "These began after the point, so delete them: {names}. "
        )?;
    }
    if !needed.is_empty() {
        write!(out, "Restore these too, to the same time: --with {with}. ")?;
    }
    out.write_str("Or add --accept-loss")
}

impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreadable(problem) => out.write_str(problem),
            Self::Behind => out.write_str(
                "the recording ends before that time, and nothing shows that the world was idle. If `reprise backups` \
                 shows no end that is too early, add --assume-idle",
            ),
            Self::Lagging => out.write_str(
                "the recording ends well before its cluster's last heartbeat, and nothing shows that the world was \
                 idle. Allow for that with --max-rollback, or add --assume-idle",
            ),
            Self::NameTaken => out.write_str("another world has its name; restore it later with --as"),
            Self::Unopened => out.write_str("it had no module by then"),
            Self::TooFarBack {
                peer,
                seconds,
                position,
            } => {
                write!(
                    out,
                    "it would lose {seconds} s of play, back to position {position}, to agree with what there is of "
                )?;
                match peer {
                    Some(peer) => write!(out, "`{peer}`")?,
                    None => out.write_str("the directory")?,
                }
                write!(out, ". Allow that with `--max-rollback {seconds}s`")?;
                (peer.iter()).try_for_each(|it| write!(out, ", or restore the others without `{it}`"))
            }
        }
    }
}

impl fmt::Display for Objection {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let world = &self.world;
        match &self.reason {
            Reason::Live(peer) => write!(
                out,
                "this changes the side that `{world}` has of its messages with `{peer}`, which is live"
            ),
            Reason::NotCovered(peer) => write!(
                out,
                "`{world}` has dealt with `{peer}`, which this token does not cover"
            ),
            Reason::KeepsItsSide(peer) => write!(
                out,
                "`{peer}` keeps its side of messages with `{world}` that this leaves undone"
            ),
            Reason::NotCounted(peer) => write!(
                out,
                "`{world}` keeps its side of messages with `{peer}` that a restore has undone"
            ),
            Reason::Foreign(peer) => write!(
                out,
                "`{world}` has dealt with `{peer}`, and this cluster has not replaced theirs"
            ),
            Reason::Unrecorded(peer) if peer == world => write!(
                out,
                "`{world}` has exchanged messages, and nothing records what earlier restores did with it"
            ),
            Reason::Unrecorded(peer) => write!(
                out,
                "`{world}` has dealt with `{peer}`, and nothing records what has become of that"
            ),
            Reason::Superseded => write!(
                out,
                "the archive has only one side of the last messages of an earlier world named `{world}`"
            ),
            Reason::Incomplete(name) => {
                write!(out, "the archive may lack the end of the log of `{name}`")
            }
            Reason::Unreadable(name, problem) => {
                write!(out, "cannot tell whom `{name}` has dealt with: {problem}")
            }
        }
    }
}
