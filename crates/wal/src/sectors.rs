//! Reading past bad sectors. A worn disk gives an error more often than wrong bytes, and both are damage.
//!
//! A sector is *bad* only if it fails with `EIO` again and again, on a disk that still syncs. Any other
//! failure says nothing about the data, and stays an error. A bad sector is never written over: a write
//! to part of one fails too, so its file is replaced.

use std::io;

use reprise_types::probe::planted;

use crate::{File, Folder};

/// What the system reads, or fails to read, as one.
pub const SECTOR_BYTES: u64 = 4096;
const TRIES: usize = 3;
/// If one read meets more than these, it is the disk that has failed and not its sectors.
const MAX_BAD_SECTORS: usize = 64;
const COPY_BYTES: u64 = 1 << 20;
/// The same on every Unix. It has no [`io::ErrorKind`].
const EIO: i32 = 5;

/// Fills `buffer`, with zeros for bad sectors. Returns where those begin in the file.
pub fn salvage(
    folder: &dyn Folder,
    file: &dyn File,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<Vec<u64>> {
    let mut bad = Vec::new();
    if can_read(file, offset, buffer)? {
        return Ok(bad);
    }
    if planted("give-up-on-bad-sector") {
        return Err(error());
    }
    let (mut at, mut rest) = (offset, buffer);
    while !rest.is_empty() {
        let start = at - at % SECTOR_BYTES;
        let length = rest.len().min((start + SECTOR_BYTES - at) as usize);
        let (part, later) = rest.split_at_mut(length);
        if !insist(folder, file, at, part)? {
            part.fill(0);
            bad.push(start);
        }
        if bad.len() > MAX_BAD_SECTORS {
            return Err(error());
        }
        (at, rest) = (at + length as u64, later);
    }
    Ok(bad)
}

/// Copies all that can be read, durably. Returns where the bad sectors begin.
///
/// The copy will stand for the original, so each of those has to fail again once the copy is written.
pub fn copy(folder: &dyn Folder, from: &dyn File, to: &dyn File) -> io::Result<Vec<u64>> {
    let (length, mut buffer, mut bad) = (from.len()?, vec![0; COPY_BYTES as usize], Vec::new());
    for offset in (0..length).step_by(COPY_BYTES as usize) {
        let piece = &mut buffer[..(length - offset).min(COPY_BYTES) as usize];
        bad.extend(salvage(folder, from, offset, piece)?);
        to.write_at(offset, piece)?;
    }
    to.sync()?;
    confirm(folder, from, &bad).map(|()| bad)
}

/// Fails unless each of these sectors is still bad.
pub fn confirm(folder: &dyn Folder, file: &dyn File, bad: &[u64]) -> io::Result<()> {
    for &at in bad {
        if bad_among(folder, file, at, 1)?.is_empty() {
            return Err(io::Error::other(
                "reads failed and then succeeded; try again",
            ));
        }
    }
    Ok(())
}

/// Which of the sectors that these bytes lie in are bad.
pub fn bad_among(
    folder: &dyn Folder,
    file: &dyn File,
    offset: u64,
    length: u64,
) -> io::Result<Vec<u64>> {
    let start = offset - offset % SECTOR_BYTES;
    let end = file
        .len()?
        .min((offset + length).next_multiple_of(SECTOR_BYTES));
    match start < end {
        true => salvage(folder, file, start, &mut vec![0; (end - start) as usize]),
        false => Ok(Vec::new()),
    }
}

/// What a bad sector gives.
pub fn error() -> io::Error {
    io::Error::from_raw_os_error(EIO)
}

fn insist(folder: &dyn Folder, file: &dyn File, at: u64, part: &mut [u8]) -> io::Result<bool> {
    for _ in 1..TRIES {
        if can_read(file, at, part)? {
            return Ok(true);
        }
        folder.sync()?;
    }
    can_read(file, at, part)
}

fn can_read(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
    match file.read_at(offset, buffer) {
        Err(error) if error.raw_os_error() == Some(EIO) => Ok(false),
        read => read.map(|()| true),
    }
}
