//! Reads the frames of one segment file, and judges which of them belong to the log.
//!
//! A *gap* is one or more frames that cannot be read, with a readable one after them.

use std::io;
use std::ops::Range;

use reprise_types::wire;

use super::OpenError;
use super::format::{
    self, EVERYTHING, Extent, Frame, Item, Lineage, Link, OLDEST_VERSION, PADDING,
    SEGMENT_HEADER_BYTES, SegmentHeader, VERSION,
};
use crate::sectors::{self, SECTOR_BYTES};
use crate::{Folder, Owner};

pub(super) struct Scanned {
    pub(super) number: u64,
    /// The segment that it continues, unless its header is unreadable.
    pub(super) previous: Option<u64>,
    /// Whether it was written before a log named its founding.
    pub(super) is_unnamed: bool,
    pub(super) bytes: Vec<u8>,
    /// Where the bad sectors begin. `bytes` has zeros for them.
    pub(super) bad: Vec<u64>,
    /// In order, with any gaps.
    pub(super) frames: Vec<Frame>,
}

impl Scanned {
    pub(super) fn read(folder: &dyn Folder, owner: Owner, number: u64) -> Result<Self, OpenError> {
        let (bytes, bad) = read_file(folder, &format::segment_name(number))?;
        let header = SegmentHeader::read(&bytes);
        let previous = match header {
            Some(it) if it.version < OLDEST_VERSION => {
                return Err(OpenError::EarlierFormat(it.version));
            }
            Some(it) if it.version > VERSION => return Err(OpenError::LaterFormat(it.version)),
            Some(it) if it.owner != owner => return Err(OpenError::Foreign(it.owner)),
            Some(it) if it.number == number && it.previous < number => Some(it.previous),
            _ => None,
        };
        let mut segment = Self {
            number,
            previous,
            is_unnamed: header.is_some_and(|it| it.version == OLDEST_VERSION),
            frames: find_frames(&bytes, format::seed(owner, number)),
            bytes,
            bad,
        };
        if segment.unbroken() < segment.frames.len() && segment.bad.is_empty() {
            segment.read_again(folder, owner)?;
        }
        Ok(segment)
    }

    /// A running node writes over its padding, so a reader may miss one frame and see a later one. All that lies
    /// before the last frame that it saw has been written by now.
    fn read_again(&mut self, folder: &dyn Folder, owner: Owner) -> io::Result<()> {
        let (bytes, bad) = read_file(folder, &format::segment_name(self.number))?;
        if let Some(written) = bytes.get(..self.end()).filter(|_| bad.is_empty()) {
            self.bytes[..written.len()].copy_from_slice(written);
            self.frames = find_frames(&self.bytes, format::seed(owner, self.number));
        }
        Ok(())
    }

    /// Whether anything but padding follows the frames.
    pub(super) fn has_tail(&self) -> bool {
        self.bytes.iter().skip(self.end()).any(|&it| it != PADDING)
    }

    /// Where the frames end.
    pub(super) fn end(&self) -> usize {
        let last = self.frames.last();
        last.map_or(SEGMENT_HEADER_BYTES, |frame| frame.items.end)
    }

    /// Whether it has a bad sector, or the header or a gap lies unread before the last frame.
    pub(super) fn is_broken(&self) -> bool {
        self.unbroken() < self.frames.len() || self.previous.is_none() || !self.bad.is_empty()
    }

    /// Whether a bad sector hides any of these bytes.
    pub(super) fn hides(&self, range: Range<usize>) -> bool {
        let (start, end) = (range.start as u64, range.end as u64);
        (self.bad.iter()).any(|&at| at.max(start) < end.min(at + SECTOR_BYTES))
    }

    /// The stretches of `range` that lie between bad sectors.
    pub(super) fn readable(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let after = self.bad.iter().map(|&at| (at + SECTOR_BYTES) as usize);
        let starts = [0].into_iter().chain(after);
        let ends = self.bad.iter().map(|&at| at as usize).chain([usize::MAX]);
        (starts.zip(ends))
            .map(move |(start, end)| start.max(range.start)..end.min(range.end))
            .filter(|it| !it.is_empty())
    }

    pub(super) fn has_its_start(&self) -> bool {
        self.unbroken() > 0
    }

    pub(super) fn extent(&self) -> Option<Extent> {
        self.has_its_start().then(|| Extent {
            first: self.frames[0].link.checksum,
            last: self.frames[self.frames.len() - 1].link.sequence,
        })
    }

    /// What it says of the segments before it. One of format 4 says nothing.
    pub(super) fn lineage(&self) -> Option<Lineage> {
        let frame = (self.frames.iter()).find(|it| it.recaps_from == EVERYTHING)?;
        match wire::take(&mut &self.bytes[frame.items.clone()]) {
            Ok(Item::Lineage(lineage)) => Some(lineage),
            _ => None,
        }
    }

    /// Keeps only the frames that a later segment's lineage vouches for.
    pub(super) fn keep_within(&mut self, lineage: &Lineage) {
        let first = self.extent().map(|it| it.first);
        let known = (lineage.get(&self.number)).filter(|it| Some(it.first) == first);
        (self.frames).retain(|frame| known.is_some_and(|it| frame.link.sequence <= it.last));
    }

    /// How many frames come before the first gap.
    fn unbroken(&self) -> usize {
        let places = 0..self.frames.len();
        places.take_while(|&at| !self.has_gap_before(at)).count()
    }

    fn has_gap_before(&self, place: usize) -> bool {
        let frame = &self.frames[place];
        match place.checked_sub(1) {
            Some(before) => self.frames[before].link != frame.header.previous,
            None => frame.start != SEGMENT_HEADER_BYTES,
        }
    }

    /// Takes this for the log's last segment. The log goes on past a gap only if later frames show that
    /// the gap was once durable, and recap it. Returns the highest *synced* of the frames left out.
    pub(super) fn end_as_head(&mut self) -> u64 {
        let (mut count, mut must_be_synced, mut must_recap) = (0, 0, Some(0));
        for (place, frame) in self.frames.iter().enumerate() {
            if place == 0 && self.previous.is_none() {
                must_be_synced = frame.link.sequence;
            } else if self.has_gap_before(place) {
                must_be_synced = frame.header.previous.sequence;
                must_recap = must_recap.or_else(|| Some(self.frames[place - 1].link.sequence + 1));
            }
            must_recap.take_if(|from| frame.recaps_from <= *from);
            if must_recap.is_none() && frame.header.synced >= must_be_synced {
                count = place + 1;
            }
        }
        let left_out = self.frames.drain(count..);
        left_out.map(|it| it.header.synced).max().unwrap_or(0)
    }

    /// Takes this for the segment before one that goes on from `link`. Returns whether it has that
    /// frame. If not, what follows a gap may be a tail that an earlier recovery left out.
    pub(super) fn end_at(&mut self, link: Link) -> bool {
        let place = self.frames.iter().position(|frame| frame.link == link);
        (self.frames).truncate(place.map_or_else(|| self.unbroken(), |at| at + 1));
        let is_past = |frame: &Frame| frame.link.sequence >= link.sequence;
        if place.is_none() && self.frames.last().is_some_and(is_past) {
            self.frames.clear();
        }
        place.is_some()
    }
}

/// An entry cannot pass for a frame, since whoever wrote it does not know the seed.
fn find_frames(bytes: &[u8], seed: u64) -> Vec<Frame> {
    let (mut frames, mut at) = (Vec::<Frame>::new(), SEGMENT_HEADER_BYTES);
    while at < bytes.len() {
        let last = frames.last().map_or(0, |last| last.link.sequence);
        match Frame::read(bytes, at, seed) {
            Some(frame) if frame.link.sequence > last => {
                at = frame.items.end;
                frames.push(frame);
            }
            _ => at += 1,
        }
    }
    frames
}

/// Also gives where the bad sectors begin.
pub(super) fn read_file(folder: &dyn Folder, name: &str) -> io::Result<(Vec<u8>, Vec<u64>)> {
    let file = folder.open(name)?;
    let length = usize::try_from(file.len()?).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(length)?;
    bytes.resize(length, 0);
    let bad = sectors::salvage(folder, &*file, 0, &mut bytes)?;
    Ok((bytes, bad))
}
