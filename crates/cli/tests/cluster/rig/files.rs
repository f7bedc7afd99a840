//! Looking into a node's data folder, and meddling with it.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};

/// The files whose names start so and that are not empty, in order of name.
pub(crate) fn files(folder: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let entries = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    let mut paths: Vec<_> = entries.map(|it| it.path()).collect();
    paths.retain(|path| length(path) > 0);
    paths.sort();
    paths
}

/// The manifests of the first world's proven snapshots, the oldest first.
pub(crate) fn proven_snapshots(data: &Path) -> Vec<PathBuf> {
    let mut names = files(data, "snapshot-1-");
    names.retain(|it| it.to_str().unwrap().ends_with(".proven.manifest"));
    names
}

/// A file that a running node has just removed has none.
pub(crate) fn length(path: &Path) -> usize {
    fs::metadata(path).map_or(0, |file| file.len() as usize)
}

pub(crate) fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub(crate) fn flip_a_bit(path: &Path) {
    edit(path, |bytes| bytes[length(path) / 2] ^= 1);
}

/// Moves a folder of the archive away, and leaves a file in its place. It is one step, since a node that found neither
/// would make the folder again.
pub(crate) fn block(folder: &Path, away: &Path) {
    fs::write(away, "").unwrap();
    exchange(folder, away);
}

pub(crate) fn unblock(folder: &Path, away: &Path) {
    exchange(folder, away);
    fs::remove_file(away).unwrap();
}

fn exchange(one: &Path, other: &Path) {
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
}
