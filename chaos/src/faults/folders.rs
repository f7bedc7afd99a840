//! What can befall the folder of a node that is not running.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;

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
