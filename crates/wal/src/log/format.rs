//! The bytes of a segment: a header, then frames. See `crates/wal/README.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{ClusterId, Epoch, LogIndex, NodeId, WorldId, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Entry, HardState, Owner, Record, RecordBody};

/// The format that this build writes.
pub(super) const VERSION: u64 = 6;
/// The first that it reads. Later ones only add kinds of item, so their frames are read and sealed alike.
pub(super) const OLDEST_VERSION: u64 = 4;
/// The header proper, and then a word that is 0 or [`CONDEMNED`].
pub(super) const SEGMENT_HEADER_BYTES: usize = 64;
pub(super) const VERDICT: Range<usize> = 56..64;
/// Says that a log which ends in this segment has been found to lack something.
pub(super) const CONDEMNED: [u8; 8] = *b"OutDated";
pub(super) const FRAME_HEADER_BYTES: usize = 56;
/// What a segment is filled with ahead of its frames. It is not zero, which is what a lost frame often reads as.
pub const PADDING: u8 = 0xA5;
/// No segment or frame is really numbered so high, and counting on from one might overflow.
pub(super) const MAX_NUMBER: u64 = u64::MAX / 2;
/// What a frame says in place of how many frames it recaps, if it gives the state of every world.
pub(super) const EVERYTHING: u64 = 0;
const MAGIC: u64 = u64::from_le_bytes(*b"RepriLog");

pub(super) fn segment_name(number: u64) -> String {
    format!("log-{number:010}")
}

/// Whether a file of this name is part of a log.
pub fn is_segment(name: &str) -> bool {
    segment_number(name).is_some()
}

pub(super) fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_prefix("log-")?.parse().ok()?;
    (segment_name(number) == name && number < MAX_NUMBER).then_some(number)
}

/// What a frame holds, end to end. The order of the variants is part of the format.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    Record(Record),
    /// Part of a recap. Each segment starts with one for every world, so that only entries pin older ones.
    Summary(WorldId, Box<Summary>),
    /// A second copy of an entry, which frees the segment that held the first.
    Carried(WorldId, LogIndex, Entry),
    /// Follows the summaries. Since a new life is random, a wiped log never begins with the frames that
    /// it began with before, and its mark cannot be taken for that of an image of the old one.
    Life(VoterId),
    /// Part of a recap. It follows the world's summary, if there is one.
    Progress(WorldId, Progress),
    /// Opens a recap of everything.
    Lineage(Lineage),
}

/// The earlier segments that a log may still need, by number. The checksums tie one to the next only while
/// the frames between can be read, and a node that has been put back uses the same names again.
pub(super) type Lineage = BTreeMap<u64, Extent>;

/// Tells a segment from any other of its name. Only the process that wrote its first frame has added to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    /// The checksum of its first frame.
    pub(super) first: u64,
    /// The sequence of its last.
    pub(super) last: u64,
}

/// Whether these items can be read back, with each entry as it was made.
pub(super) fn are_intact(mut items: &[u8]) -> bool {
    let mut items = std::iter::from_fn(|| (!items.is_empty()).then(|| wire::take(&mut items)));
    items.all(|item| match item {
        Ok(Item::Record(Record {
            body: RecordBody::Entries { entries, .. } | RecordBody::Earlier { entries, .. },
            ..
        })) => entries.iter().all(Entry::is_intact),
        Ok(Item::Carried(.., entry)) => entry.is_intact(),
        other => other.is_ok(),
    })
}

/// The parts of a world's log that seldom change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) is_held: bool,
    pub(super) incarnation: u32,
    pub(super) floor: EntryId,
    pub(super) hard_state: HardState,
    /// The entries up to here have been dropped. It is the base, unless damage has left a hole.
    pub(super) trimmed: (LogIndex, Epoch),
    /// The log is whole from here on.
    pub(super) base: (LogIndex, Epoch),
    pub(super) configuration: Configuration,
    /// The sequence of the last frame that replaced entries.
    pub(super) rewritten: u64,
}

/// The parts of a world's log that change with every commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) last: EntryId,
    pub(super) uncommitted: u64,
}

/// Where a frame is.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub(super) segment: u64,
    pub(super) sequence: u64,
}

/// The same in every version of the format, so that any build can tell whose folder it has.
#[derive(Clone, Copy, Debug)]
pub(super) struct SegmentHeader {
    pub(super) version: u64,
    pub(super) owner: Owner,
    pub(super) number: u64,
    /// The segment that this one continues, or 0.
    pub(super) previous: u64,
}

impl SegmentHeader {
    pub(super) fn write(&self, out: &mut [u8]) {
        let (cluster, node) = (self.owner.cluster.0, self.owner.node.0);
        let (version, number, previous) = (self.version, self.number, self.previous);
        write_words([MAGIC, version, cluster, node, number, previous], 0, out);
    }

    pub(super) fn read(bytes: &[u8]) -> Option<Self> {
        let ([magic, version, cluster, node, number, previous], _) = read_words(bytes, 0)?;
        let owner = Owner {
            cluster: ClusterId(cluster),
            node: NodeId(node),
        };
        (magic == MAGIC).then_some(Self {
            version,
            owner,
            number,
            previous,
        })
    }
}

/// Seeds the checksums of a segment's frames, so that they are valid nowhere else.
pub(super) fn seed(owner: Owner, segment: u64) -> u64 {
    let words = [OLDEST_VERSION, owner.cluster.0, owner.node.0, segment].map(u64::to_le_bytes);
    xxh3_64(words.as_flattened())
}

/// Names a frame. Each checksum covers the one before, so this names the whole history up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Link {
    pub(super) sequence: u64,
    pub(super) checksum: u64,
}

impl Link {
    /// Names no frame, so a mark that holds it disagrees with every log.
    pub(super) const NONE: Self = Self {
        sequence: 0,
        checksum: u64::MAX,
    };

    /// As a mark holds it.
    pub(super) fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.checksum) << 64 | u128::from(self.sequence)).to_le_bytes()
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let both = u128::from_le_bytes(bytes.try_into().ok()?);
        Some(Self {
            sequence: both as u64,
            checksum: (both >> 64) as u64,
        })
    }
}

/// What a frame says about the log around it.
#[derive(Clone, Copy, Debug)]
pub(super) struct FrameHeader {
    pub(super) previous: Link,
    /// The sequence of the last frame that was durable when this one was written.
    pub(super) synced: u64,
    /// The oldest segment that is needed once this frame has been read.
    pub(super) floor: u64,
}

impl FrameHeader {
    /// Fills the room that was left at the front of `frame`.
    pub(super) fn seal(self, seed: u64, frame: &mut [u8]) -> Link {
        let (header, items) = frame.split_at_mut(FRAME_HEADER_BYTES);
        let words = [
            self.previous.sequence + 1,
            self.previous.checksum,
            self.synced,
            self.floor,
            items.len() as u64,
            xxh3_64(items),
        ];
        Link {
            sequence: words[0],
            checksum: write_words(words, seed, header),
        }
    }
}

/// A whole frame, found in a segment's bytes.
#[derive(Clone, Debug)]
pub(super) struct Frame {
    pub(super) header: FrameHeader,
    pub(super) link: Link,
    pub(super) start: usize,
    /// The first of the frames that it recaps, or [`EVERYTHING`].
    pub(super) recaps_from: u64,
    pub(super) items: Range<usize>,
}

impl Frame {
    pub(super) fn read(segment: &[u8], at: usize, seed: u64) -> Option<Self> {
        let (words, checksum) = read_words(segment.get(at..)?, seed)?;
        let [sequence, previous, synced, floor, length, items_sum] = words;
        let start = at + FRAME_HEADER_BYTES;
        let end = start.checked_add(usize::try_from(length).ok()?)?;
        let mut body = (segment.get(start..end)).filter(|body| xxh3_64(body) == items_sum)?;
        let recaps_from = match wire::take(&mut body).ok()? {
            EVERYTHING => EVERYTHING,
            frames => sequence.checked_sub(frames)?,
        };
        let previous = Link {
            sequence: sequence.checked_sub(1)?,
            checksum: previous,
        };
        Some(Self {
            header: FrameHeader {
                previous,
                synced,
                floor,
            },
            link: Link { sequence, checksum },
            start: at,
            recaps_from,
            items: end - body.len()..end,
        })
    }

    /// How long the frame is that begins with this header.
    pub(super) fn length(header: &[u8], seed: u64) -> Option<u64> {
        let ([.., length, _], _) = read_words(header, seed)?;
        length.checked_add(FRAME_HEADER_BYTES as u64)
    }
}

/// Both headers are six words and their checksum, which this returns.
fn write_words(words: [u64; 6], seed: u64, out: &mut [u8]) -> u64 {
    let words = words.map(u64::to_le_bytes);
    let checksum = xxh3_64_with_seed(words.as_flattened(), seed);
    out[..48].copy_from_slice(words.as_flattened());
    out[48..56].copy_from_slice(&checksum.to_le_bytes());
    checksum
}

fn read_words(bytes: &[u8], seed: u64) -> Option<([u64; 6], u64)> {
    let (words, rest) = bytes.as_chunks::<8>().0.split_first_chunk::<6>()?;
    let checksum = u64::from_le_bytes(*rest.first()?);
    let is_whole = xxh3_64_with_seed(words.as_flattened(), seed) == checksum;
    is_whole.then(|| (words.map(u64::from_le_bytes), checksum))
}
