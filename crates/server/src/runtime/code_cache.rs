//! Keeps large modules' machine code in the data folder, so that a restart or a waking world need not compile it again.
//!
//! A file is a tag and the code. The tag is keyed by the node's secret, this very program and the compiler's settings
//! for this processor. A file that is torn, damaged, forged or from elsewhere is therefore ignored.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

use reprise_os::fs::{HeldFolder, OpenOptionsExt, sync_folder};
use reprise_os::{machine, process};
use reprise_sandbox::{Compilation, Runtime};

use crate::limits::{
    CODE_CACHE_BYTES, CODE_CACHE_DISK_DIVISOR, LEAST_CACHED_MODULE_BYTES, MAX_MACHINE_CODE_BYTES,
};

const PREFIX: &str = "code-";

pub(crate) struct CodeCache {
    folder: HeldFolder,
    secret: [u8; 32],
    /// It takes a reading of the whole program, so it is made when the first large module comes.
    key: OnceLock<Option<[u8; 32]>>,
}

/// The place of one module in the cache.
pub(super) struct Entry<'a> {
    folder: &'a Path,
    path: PathBuf,
    key: [u8; 32],
}

impl CodeCache {
    pub(crate) fn new(folder: HeldFolder, secret: [u8; 32]) -> Self {
        Self {
            folder,
            secret,
            key: OnceLock::new(),
        }
    }

    /// A module that is quick to compile has none.
    pub(super) fn entry(&self, wasm: &[u8]) -> Option<Entry<'_>> {
        if wasm.len() < LEAST_CACHED_MODULE_BYTES {
            return None;
        }
        let key = self.key.get_or_init(|| self.make_key().ok()).as_ref()?;
        let key = *blake3::keyed_hash(key, wasm).as_bytes();
        let name = format!("{PREFIX}{:.32}", blake3::hash(&key).to_hex().as_str());
        Some(Entry {
            folder: self.folder.path(),
            path: self.folder.path().join(name),
            key,
        })
    }

    fn make_key(&self) -> anyhow::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(&Runtime::new(Compilation::Serial)?.target().to_le_bytes());
        hasher.update_reader(File::open(process::own_program()?)?)?;
        Ok(hasher.finalize().into())
    }
}

impl Entry<'_> {
    /// Just what was written for this module, or nothing.
    pub(super) fn read(&self) -> Option<Vec<u8>> {
        let mut file = File::open(&self.path).ok()?;
        let (mut tag, mut code) = ([0; blake3::OUT_LEN], Vec::new());
        file.read_exact(&mut tag).ok()?;
        let mut rest = (&file).take(MAX_MACHINE_CODE_BYTES as u64);
        rest.read_to_end(&mut code).ok()?;
        _ = file.set_modified(SystemTime::now());
        (blake3::keyed_hash(&self.key, &code) == tag).then_some(code)
    }

    /// Makes room by removing what has gone unused for longest. A failure costs only a later compilation.
    pub(super) fn write(&self, code: &[u8]) {
        let free = machine::disk_space(self.folder).map_or(u64::MAX, |it| it.free_bytes);
        let limit = CODE_CACHE_BYTES.min(free / CODE_CACHE_DISK_DIVISOR);
        let room = limit.checked_sub(code.len() as u64);
        trim(self.folder, room.unwrap_or(limit));
        if room.is_some() && self.try_to_write(code).is_err() {
            _ = fs::remove_file(&self.path);
        }
    }

    fn try_to_write(&self, code: &[u8]) -> io::Result<()> {
        _ = fs::remove_file(&self.path);
        let mut options = OpenOptions::new();
        let mut file = (options.write(true).create_new(true).mode(0o600)).open(&self.path)?;
        file.write_all(blake3::keyed_hash(&self.key, code).as_bytes())?;
        file.write_all(code)?;
        // A power cut is just when the code is needed.
        file.sync_all()?;
        sync_folder(self.folder)
    }
}

/// A copy has gone wrong. If its machine code was at fault, a restart must not bring that back.
pub(crate) fn clear(folder: &Path) {
    trim(folder, 0);
}

/// On a disk that is filling, the cache shrinks with the free space, so that it keeps no world from writing.
pub(crate) fn give_way(folder: &Path, free_bytes: u64) {
    if free_bytes < CODE_CACHE_BYTES {
        trim(folder, free_bytes / CODE_CACHE_DISK_DIVISOR);
    }
}

/// Keeps the most recently used files that fit in so many bytes.
fn trim(folder: &Path, bytes: u64) {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let ours = entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
    let mut files = Vec::from_iter(ours.filter_map(|it| Some((it.metadata().ok()?, it.path()))));
    files.sort_by_key(|(metadata, _)| metadata.modified().ok());

    let mut total = 0;
    for (metadata, path) in files.into_iter().rev() {
        total += metadata.len().max(1);
        if total > bytes {
            _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn module(number: u8) -> Vec<u8> {
        vec![number; LEAST_CACHED_MODULE_BYTES]
    }

    #[test]
    fn only_a_whole_file_of_this_node_and_this_module_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let [cache, foreign] =
            [1, 2].map(|it| CodeCache::new(HeldFolder::open(folder.path()).unwrap(), [it; 32]));
        let entry = cache.entry(&module(0)).unwrap();
        entry.write(b"code");
        assert_eq!(entry.read().unwrap(), b"code");

        let whole = fs::read(&entry.path).unwrap();
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for spoilt in [&flipped[..], &whole[..place]] {
                fs::write(&entry.path, spoilt).unwrap();
                assert_eq!(entry.read(), None);
            }
        }
        for other in [cache.entry(&module(1)), foreign.entry(&module(0))].map(Option::unwrap) {
            other.write(b"code");
            fs::rename(&other.path, &entry.path).unwrap();
            assert_eq!(entry.read(), None);
        }
    }

    #[test]
    fn a_filling_disk_keeps_what_was_last_used_and_all_that_is_not_code() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("log-1"), "data").unwrap();
        let cache = CodeCache::new(HeldFolder::open(folder.path()).unwrap(), [0; 32]);
        let entries = [0, 1, 2].map(|it| cache.entry(&module(it)).unwrap());
        for entry in &entries {
            entry.write(&[0; 100]);
            let file = File::open(&entry.path).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }

        entries[1].read().unwrap();
        give_way(folder.path(), 200 * CODE_CACHE_DISK_DIVISOR);
        assert_eq!(entries.map(|it| it.path.exists()), [false, true, false]);

        clear(folder.path());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
