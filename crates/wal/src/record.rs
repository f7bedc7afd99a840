//! What goes into the log, and what comes out of it at the next start.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::probe::planted;
use reprise_types::{
    ClusterId, DiskId, Epoch, FoundingId, LogIndex, NodeId, Timestamp, WorldId, seal,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Deleted, DeletedRun};

/// Whose folder it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The cluster.
    pub cluster: ClusterId,
    /// The node.
    pub node: NodeId,
}

/// Why a process ends, when an entry that it holds is not [intact](Entry::is_intact). Its disk, or a
/// peer, has the entry as it was made.
pub const CORRUPT_ENTRY: &str =
    "this machine's memory is corrupted: a log entry does not match its checksum";

/// One entry of a world's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The epoch of the primary that made it.
    pub epoch: Epoch,
    /// Opaque to the log, but for its [`seal`].
    pub data: Bytes,
}

impl Entry {
    /// A new entry, with a checksum of its contents and its epoch. One that holds nothing stays empty.
    pub fn sealed(epoch: Epoch, contents: &[u8]) -> Self {
        let checksum = xxh3_64_with_seed(contents, epoch.0).to_le_bytes();
        let data = match contents {
            [] => Bytes::new(),
            _ => [&seal::MARK, &checksum, contents].concat().into(),
        };
        Self { epoch, data }
    }

    /// Tells it from any other entry.
    pub fn digest(&self) -> u64 {
        xxh3_64_with_seed(&self.data, self.epoch.0)
    }

    /// Whether it is as it was made. One that has no seal is taken on trust.
    pub fn is_intact(&self) -> bool {
        let checksum = || xxh3_64_with_seed(seal::contents(&self.data), self.epoch.0).to_le_bytes();
        !seal::is_on(&self.data)
            || self
                .data
                .starts_with([seal::MARK, checksum()].as_flattened())
            || planted("trust-any-entry")
    }
}

/// What a copy has promised in elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The latest epoch that it has heard of.
    pub epoch: Epoch,
    /// The [id](VoterId::id) of the life that it voted for in that epoch.
    pub vote: Option<u64>,
}

/// A change to one world's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Which world.
    pub world: WorldId,
    /// What changes.
    pub body: RecordBody,
}

/// The kinds of [`Record`]. Their order is part of the format: add new ones last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordBody {
    /// Replaces everything from `first` on. It must leave no gap.
    Entries {
        /// Where the first of them goes.
        first: LogIndex,
        /// In order.
        entries: Vec<Entry>,
    },
    /// The entries up to here are committed.
    Commit(LogIndex),
    /// Replaces the hard state.
    HardState(HardState),
    /// The entries up to here are in a snapshot.
    Trim {
        /// The last entry to drop.
        index: LogIndex,
        /// Its epoch.
        epoch: Epoch,
    },
    /// Drops every entry, since a snapshot takes their place.
    Reset {
        /// The next entry comes after this one.
        index: LogIndex,
        /// Its epoch.
        epoch: Epoch,
    },
    /// Puts committed entries back in front of the first. They must leave no gap.
    Earlier {
        /// The entry before them.
        base: (LogIndex, Epoch),
        /// In order.
        entries: Vec<Entry>,
    },
    /// The configuration in force, which is committed. It outlives the entries.
    Configuration(Box<Configuration>),
    /// The node begins to hold a copy, which is empty.
    Create {
        /// An entry that is known to be committed. The copy votes for no log that lacks it.
        floor: EntryId,
    },
    /// The node gives its copy up. All but the hard state goes, and the next copy is a new incarnation.
    Drop,
    /// An operator has declared a disk gone for good. This concerns every world.
    Lost(DiskId),
    /// The founding that this log belongs to, for good. This concerns every world too.
    Founding(FoundingId),
    /// The copy is of the world whose row in the directory has this nonce. The directory has no row: a copy
    /// of it has the founding's id here, if it was there at the founding.
    Nonce(u64),
    /// The copy takes no more part in its world, which is being deleted by force.
    Abandon,
    /// Replaces what the copy knows of its world's archive.
    Archived(Archived),
    /// These worlds have been deleted. This concerns every world.
    Deleted(DeletedRun),
    /// The log keeps no more of this world, whose copy has been dropped, and which is among the deleted.
    Forget,
    /// A world that is among the deleted is listed again. Its next copy is of this incarnation.
    Relist(u32),
    /// This life has stopped cleanly, and has promised nothing that is not in the log before this record. It
    /// never goes on, even if its mark does. This concerns every world.
    Note(VoterId),
    /// Replaces what the copy knew when it last fell asleep.
    Asleep(Asleep),
    /// Replaces the note that is kept for a peer. This concerns every world.
    Kept(Box<KeptNote>),
    /// Replaces what a copy that has lost its vote still owes the archive: the log up to that index, in the era of
    /// that epoch.
    Owed(Option<EntryId>),
}

/// A peer's [note](RecordBody::Note), as its keeper has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptNote {
    /// The nonce of the life that keeps it. Any other may have forgotten that it was spent.
    pub keeper: u64,
    /// The life that left it.
    pub ended: VoterId,
    /// The first other life of that node that has been met since.
    pub next: Option<VoterId>,
}

/// What a copy must know of its state in order to leave it on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asleep {
    /// The last entry that it had run. The rest is out of date once a later one has an input.
    pub through: EntryId,
    /// When its next timer is due.
    pub next_timer: Option<Timestamp>,
    /// The size of its rows and indexes.
    pub bytes: u64,
}

/// What a copy has last found in one life of its world's archive, or sent there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    /// The life's era and branch.
    pub life: (u64, u32),
    /// The entry of the newest snapshot there, or else 0 for the beginning.
    pub origin: LogIndex,
    /// The last entry that the log there led to from that.
    pub reach: LogIndex,
    /// The last entry there that is known to be this copy's own, as all before it then are.
    pub compared: LogIndex,
    /// The last up to that one that is not empty, and its [digest](Entry::digest).
    pub witness: (LogIndex, u64),
}

impl RecordBody {
    /// Whether it may put other entries, or none, where a log that ends at `last` has had some.
    pub(crate) fn rewrites(&self, last: LogIndex) -> bool {
        match self {
            Self::Entries { first, .. } => *first <= last,
            Self::Reset { .. } | Self::Earlier { .. } | Self::Drop | Self::Relist(_) => true,
            _ => false,
        }
    }
}

/// What the log held when it was opened. All of it is durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// Every world that has a record, and has not been forgotten since.
    pub worlds: BTreeMap<WorldId, WorldLog>,
    /// Why something that was synced may be missing. Any doubt begins a new life.
    pub recovery_reason: Option<RecoveryReason>,
    /// What could not be read. This alone is no reason for doubt.
    pub damage: Option<Damage>,
    /// The life of every copy here, but for each one's own incarnation.
    pub life: VoterId,
    /// The last life of this disk that ended with a [note](RecordBody::Note), if the log seems whole.
    pub predecessor: Option<VoterId>,
    /// The notes that are kept for peers, by this life or an earlier one.
    pub kept: Vec<KeptNote>,
    /// The disks that have been declared gone for good.
    pub lost: BTreeSet<DiskId>,
    /// The founding that it belongs to, if that has been recorded.
    pub founding: Option<FoundingId>,
    /// What stands for the worlds that have been forgotten.
    pub deleted: Deleted,
}

/// One world's part of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorldLog {
    /// Whether the node has a copy: it has been created, and not dropped since.
    pub is_held: bool,
    /// As in [`VoterId`].
    pub incarnation: u32,
    /// Its world's, unless the copy is of the directory or has yet to record it.
    pub nonce: Option<u64>,
    /// Whether it has [abandoned](RecordBody::Abandon) its world.
    pub has_abandoned: bool,
    /// As last recorded.
    pub archived: Option<Archived>,
    /// As last recorded.
    pub asleep: Option<Asleep>,
    /// As last [recorded](RecordBody::Owed).
    pub owed: Option<EntryId>,
    /// As it was created with.
    pub floor: EntryId,
    /// Its epoch and vote.
    pub hard_state: HardState,
    /// What damage has left of the committed entries up to the base, in order.
    pub earlier: Vec<Run>,
    /// The entry before the first of `entries`.
    pub base: (LogIndex, Epoch),
    /// In order.
    pub entries: Vec<Entry>,
    /// No lower than the base, and no higher than the last entry.
    pub commit: LogIndex,
    /// No earlier than the one in force at the base. The entries may hold later ones.
    pub configuration: Configuration,
}

/// Consecutive entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The entry before them.
    pub base: (LogIndex, Epoch),
    /// In order.
    pub entries: Vec<Entry>,
}

/// Parts of the log that could not be read, and whose entries they held.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// The files that are damaged or missing.
    pub files: Vec<String>,
    /// The worlds that have lost committed entries. Their logs begin after those.
    pub holed: Vec<WorldId>,
    /// The worlds whose logs have been cut short. Their copies are new incarnations.
    pub harmed: Vec<WorldId>,
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "part of {} is damaged or missing",
            self.files.join(", ")
        )?;
        let costs = [
            (
                &self.holed,
                "lost committed entries, which peers can supply",
            ),
            (
                &self.harmed,
                "lost the end of their logs, and must catch up",
            ),
        ];
        for (worlds, cost) in costs.into_iter().filter(|it| !it.0.is_empty()) {
            let worlds: Vec<_> = worlds.iter().map(WorldId::to_string).collect();
            write!(formatter, "; worlds {} {cost}", worlds.join(", "))?;
        }
        Ok(())
    }
}

/// Why a log cannot prove that it has forgotten nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryReason {
    /// The folder holds no log.
    Empty,
    /// There is no mark, as after a reboot.
    NoMark,
    /// The last life left a note, and a peer may let another life succeed it.
    Noted,
    /// The log is not the one that the mark describes.
    Old,
    /// The end of the log is unreadable, and it is not a torn tail.
    Damaged {
        /// The file at fault.
        file: String,
    },
}

impl fmt::Display for RecoveryReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(formatter, "the data folder is new or has been wiped"),
            Self::NoMark => write!(formatter, "no mark vouches for the log, as after a reboot"),
            Self::Noted => write!(
                formatter,
                "the node stopped cleanly, and left a note with a peer"
            ),
            Self::Old => write!(formatter, "the log is not the one that was last written"),
            Self::Damaged { file } => write!(formatter, "{file} is damaged or missing"),
        }
    }
}
