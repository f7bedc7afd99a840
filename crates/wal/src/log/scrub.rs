//! Reads the log back while it is in use, to find damage while memory still has what the disk has lost.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::format::{self, FRAME_HEADER_BYTES, Frame, SEGMENT_HEADER_BYTES, SegmentHeader};
use super::limits::SCRUB_STEP_BYTES;
use crate::{File, Folder, Owner};

/// One pass over what the log held when the pass began. It may run on any thread. Each step reads a
/// little, and gives what it found wrong, if anything, for [`Log::rewrite`](super::Log::rewrite).
pub struct Scrub {
    pub(super) folder: Arc<dyn Folder>,
    pub(super) owner: Owner,
    /// The segments that are left, and where each one's frames end.
    pub(super) ends: BTreeMap<u64, u64>,
    /// How much of the first of those is sound.
    pub(super) at: u64,
}

/// A segment that does not read back. It may only have been removed in the meantime.
#[derive(Clone, Copy, Debug)]
pub struct Flaw(pub(super) u64);

impl Iterator for Scrub {
    type Item = Option<Flaw>;

    fn next(&mut self) -> Option<Option<Flaw>> {
        let (&segment, &end) = self.ends.first_key_value()?;
        let reached = self.step(segment, end).ok().flatten();
        self.at = reached.unwrap_or(end);
        if self.at >= end {
            self.ends.pop_first();
            self.at = 0;
        }
        Some(reached.is_none().then_some(Flaw(segment)))
    }
}

impl Scrub {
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
