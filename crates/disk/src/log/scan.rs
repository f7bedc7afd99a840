//! Reads one segment file, as far as its frames follow one another.

use std::io;

use super::OpenError;
use super::format::{self, Frame, Link, SEGMENT_HEADER_BYTES, SegmentHeader, VERSION};
use crate::{Folder, Owner};

pub(super) struct Scanned {
    pub(super) number: u64,
    /// The segment that it continues.
    pub(super) previous: u64,
    pub(super) bytes: Vec<u8>,
    /// Empty if the file's header or first frame is unreadable.
    pub(super) frames: Vec<Frame>,
    seed: u64,
}

impl Scanned {
    pub(super) fn read(folder: &dyn Folder, owner: Owner, number: u64) -> Result<Self, OpenError> {
        let mut scanned = Self {
            number,
            previous: 0,
            bytes: read_file(folder, &format::segment_name(number))?,
            frames: Vec::new(),
            seed: format::seed(owner, number),
        };
        let Some(header) = SegmentHeader::read(&scanned.bytes) else {
            return Ok(scanned);
        };
        if header.version != VERSION {
            return Err(OpenError::OtherFormat(header.version));
        }
        if header.owner != owner {
            return Err(OpenError::Foreign(header.owner));
        }
        if header.number == number && header.previous < number {
            scanned.previous = header.previous;
            scanned.read_frames();
        }
        Ok(scanned)
    }

    fn read_frames(&mut self) {
        while let Some(frame) = Frame::read(&self.bytes, self.end(), self.seed)
            && (self.frames.last()).is_none_or(|last| last.link == frame.header.previous)
        {
            self.frames.push(frame);
        }
    }

    /// Where the frames end.
    pub(super) fn end(&self) -> usize {
        let last = self.frames.last();
        last.map_or(SEGMENT_HEADER_BYTES, |frame| frame.items.end)
    }

    /// Drops the frames after `link`. Returns whether there is such a frame.
    pub(super) fn end_at(&mut self, link: Link) -> bool {
        let place = self.frames.iter().position(|frame| frame.link == link);
        place.inspect(|at| self.frames.truncate(at + 1)).is_some()
    }

    /// Whether a frame beyond the readable ones says that more than `sequence` was durable. A torn
    /// tail cannot hold one, since nothing that was synced is torn.
    pub(super) fn has_witness_past(&self, sequence: u64) -> bool {
        (self.end()..self.bytes.len())
            .filter_map(|at| Frame::read(&self.bytes, at, self.seed))
            .any(|frame| frame.header.synced > sequence)
    }
}

pub(super) fn read_file(folder: &dyn Folder, name: &str) -> io::Result<Vec<u8>> {
    let file = folder.open(name)?;
    let length = usize::try_from(file.len()?).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(length)?;
    bytes.resize(length, 0);
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}
