//! What can befall the folder of a node, while it is not running.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;

/// What a segment of the log has before its first frame.
const SEGMENT_HEADER: usize = 64;
/// No frame is shorter.
const FRAME_HEADER: u64 = 56;

pub(super) fn erase(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    erase(to)?;
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        fs::copy(entry.path(), to.join(entry.file_name()))?;
    }
    Ok(())
}

/// The segment that a running node is writing, and how far it has come.
pub(super) fn end_of_log(folder: &Path) -> io::Result<(PathBuf, u64)> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
    let mut names: Vec<_> = names.collect::<io::Result<_>>()?;
    names.retain(|name| name.to_string_lossy().starts_with("log-"));
    names.sort();

    let end = |segment: PathBuf| {
        let last = fs::read(&segment).ok()?.iter().rposition(|byte| *byte != 0);
        Some((segment, last.filter(|it| *it > SEGMENT_HEADER)? as u64))
    };
    let newest = names.iter().rev().find_map(|name| end(folder.join(name)));
    newest.ok_or_else(|| io::Error::other(format!("{} has no log", folder.display())))
}

/// Flips a bit in the frame that ends at `end`, unless its segment has been trimmed away.
pub(super) fn flip_bit_before(segment: &Path, end: u64, random: &mut impl Rng) -> io::Result<()> {
    let file = match File::options().read(true).write(true).open(segment) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        file => file?,
    };
    let (at, mut byte) = (end - random.random_range(0..FRAME_HEADER), [0]);
    if file.read_at(&mut byte, at)? == 1 {
        file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], at)?;
    }
    Ok(())
}

/// Flips a bit in each of a few files.
pub(super) fn flip_bits(folder: &Path, random: &mut impl Rng) -> io::Result<()> {
    let files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut files: Vec<PathBuf> = files.collect::<io::Result<_>>()?;
    files.sort();

    let count = random.random_range(1..=files.len().div_ceil(2));
    for file in files.choose_multiple(random, count) {
        let mut bytes = fs::read(file)?;
        // The zeros at the end of a file are only room for what is to come.
        if let Some(last) = bytes.iter().rposition(|byte| *byte != 0) {
            bytes[random.random_range(0..=last)] ^= 1 << random.random_range(0..8);
            fs::write(file, bytes)?;
        }
    }
    Ok(())
}
