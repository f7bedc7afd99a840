//! Reads the log back while it is in use, to find damage while memory still has what the disk has lost.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use reprise_types::probe;

use super::format::{
    self, FRAME_HEADER_BYTES, Frame, Lineage, SEGMENT_HEADER_BYTES, SegmentHeader,
};
use super::limits::{PADDING_BYTES, SCRUB_STEP_BYTES};
use crate::{File, Folder, Owner};

/// One pass over what the log held when the pass began. It may run on any thread. Each step reads a
/// little, and gives what it found wrong, if anything, for [`Log::rewrite`](super::Log::rewrite).
pub struct Scrub {
    pub(super) folder: Arc<dyn Folder>,
    pub(super) owner: Owner,
    /// The segments that are left, and where each one's frames end.
    pub(super) ends: BTreeMap<u64, u64>,
    pub(super) lineage: Lineage,
    /// How much of the first of those is sound.
    pub(super) at: u64,
}

/// A segment that does not read back. It may only have been removed in the meantime.
#[derive(Clone, Copy, Debug)]
pub struct Flaw {
    pub(super) segment: u64,
    /// Whether the file is sound, and is of another log.
    pub(super) is_foreign: bool,
}

impl Iterator for Scrub {
    type Item = Option<Flaw>;

    fn next(&mut self) -> Option<Option<Flaw>> {
        let (&segment, &end) = self.ends.first_key_value()?;
        let is_foreign = self.at == 0 && self.is_foreign(segment).unwrap_or(false);
        let reached = self
            .step(segment, end)
            .ok()
            .flatten()
            .filter(|&it| !is_foreign && (it < end || self.read_padding(segment, end).is_ok()));
        self.at = reached.unwrap_or(end);
        if self.at >= end {
            self.ends.pop_first();
            self.at = 0;
        }
        Some(reached.is_none().then_some(Flaw {
            segment,
            is_foreign,
        }))
    }
}

impl Scrub {
    /// Whether the file begins with a sound frame that this log did not write. No damage can make one.
    fn is_foreign(&self, segment: u64) -> io::Result<bool> {
        let file = self.folder.open(&format::segment_name(segment))?;
        let header = SegmentHeader::read(&read_afresh(&*file, 0, SEGMENT_HEADER_BYTES as u64)?);
        if header.is_some_and(|it| it.owner != self.owner) {
            return Ok(true);
        }
        let read = |length| read_afresh(&*file, SEGMENT_HEADER_BYTES as u64, length);
        let seed = format::seed(self.owner, segment);
        let length = Frame::length(&read(FRAME_HEADER_BYTES as u64)?, seed);
        let first = Frame::read(&read(length.unwrap_or(0).min(file.len()?))?, 0, seed);
        let both = first.zip(self.lineage.get(&segment));
        Ok(both.is_some_and(|(found, own)| found.link.checksum != own.first))
    }

    /// Later frames are written over what follows the last, so a bad sector there would take them.
    fn read_padding(&self, segment: u64, end: u64) -> io::Result<()> {
        if probe::planted("scrub-only-frames") {
            return Ok(());
        }
        let file = self.folder.open(&format::segment_name(segment))?;
        read_afresh(
            &*file,
            end,
            file.len()?.saturating_sub(end).min(PADDING_BYTES),
        )
        .map(drop)
    }

    /// Returns how much of the segment is now known to be sound, unless the very next part is not.
    fn step(&self, segment: u64, end: u64) -> io::Result<Option<u64>> {
        let file = self.folder.open(&format::segment_name(segment))?;
        let read = |length: u64| read_afresh(&*file, self.at, length.min(end - self.at));
        if self.at == 0 {
            let header = SegmentHeader::read(&read(SEGMENT_HEADER_BYTES as u64)?);
            let is_right = header.is_some_and(|it| (it.owner, it.number) == (self.owner, segment));
            return Ok(is_right.then_some(SEGMENT_HEADER_BYTES as u64));
        }

        let seed = format::seed(self.owner, segment);
        let first = Frame::length(&read(FRAME_HEADER_BYTES as u64)?, seed);
        let bytes = read(first.unwrap_or(0).max(SCRUB_STEP_BYTES))?;
        let mut sound = 0;
        while let Some(frame) = Frame::read(&bytes, sound, seed) {
            sound = frame.items.end;
        }
        Ok((sound > 0).then_some(self.at + sound as u64))
    }
}

fn read_afresh(file: &dyn File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; usize::try_from(length).map_err(io::Error::other)?];
    file.evict(offset, length);
    file.read_at(offset, &mut bytes)?;
    Ok(bytes)
}
