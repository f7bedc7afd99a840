//! The log's mark, as a file in shared memory.
//!
//! It is named after the node and not the folder: if a node moved to a new folder, a mark left
//! behind for the old one would vouch for it for ever.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use reprise_os::fs::{DirBuilderExt, FileExt, OpenOptionsExt, inode, is_in_memory, owner};
use reprise_os::{machine, process};
use reprise_types::{ClusterId, NodeId};
use reprise_wal::Mark;
use xxhash_rust::xxh3::xxh3_64;

/// Where marks go unless the operator chooses, on systems that have shared memory there.
pub fn default_mark_folder() -> Option<PathBuf> {
    Some(machine::shared_memory()?.join(format!("reprise-{}", process::user())))
}

/// A node's mark. Removing it while the node is down has the effect of a reboot.
pub fn mark_path(folder: &Path, cluster: ClusterId, node: NodeId) -> PathBuf {
    folder.join(format!("{cluster}-{node}.mark"))
}

pub(crate) struct MarkFile {
    /// The file in the operator's folder, which is locked.
    _named: File,
    /// The same file, or one in shared memory if that is on a disk. `None` if there is no such memory.
    kept: Option<File>,
    /// Starts the mark, which so dies with the machine, and is void after a restore or in a copy of the named file.
    seal: Vec<u8>,
}

impl MarkFile {
    /// Fails with `WouldBlock` if another process on this machine is running as the same node.
    pub(crate) fn lock(
        folder: &Path,
        cluster: ClusterId,
        node: NodeId,
        generation: u64,
    ) -> io::Result<Self> {
        let path = mark_path(folder, cluster, node);
        let named = open(folder, &path)?;
        named.try_lock().map_err(|error| {
            let kind = io::Error::from(error).kind();
            io::Error::new(kind, "another process is running as this node")
        })?;

        let kept = match is_in_memory(&named)? {
            true => Some(named.try_clone()?),
            false => open_in_memory(&path, cluster, node).ok().flatten(),
        };
        if kept.is_none() {
            tracing::warn!("the mark cannot be kept in memory, so every start counts as a reboot");
        }
        Ok(Self {
            seal: seal(&named, generation)?,
            _named: named,
            kept,
        })
    }
}

fn open(folder: &Path, path: &Path) -> io::Result<File> {
    (DirBuilder::new().recursive(true).mode(0o700)).create(folder)?;
    if ![0, process::user()].contains(&owner(&fs::symlink_metadata(folder)?)) {
        return Err(io::Error::other("it belongs to another user"));
    }
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true).mode(0o600);
    options.open(path)
}

/// Whatever puts an old disk back may bring a mark on that disk with it, even in the very same file.
fn open_in_memory(named: &Path, cluster: ClusterId, node: NodeId) -> io::Result<Option<File>> {
    let Some(folder) = default_mark_folder() else {
        return Ok(None);
    };
    let place = xxh3_64(named.canonicalize()?.as_os_str().as_encoded_bytes());
    let path = mark_path(&folder, cluster, node).with_extension(format!("{place:016x}.mark"));
    let file = open(&folder, &path)?;
    Ok(is_in_memory(&file)?.then_some(file))
}

fn seal(named: &File, generation: u64) -> io::Result<Vec<u8>> {
    let machine_boot = machine::boot_id().unwrap_or_default();
    let file = named.metadata()?;
    let born = file.created().ok();
    let born = born.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let born = born.unwrap_or_default().as_nanos() | u128::from(generation) << 64;
    Ok([
        machine_boot.as_bytes(),
        &inode(&file).to_le_bytes(),
        &born.to_le_bytes(),
    ]
    .concat())
}

impl Mark for MarkFile {
    fn load(&self) -> Option<Vec<u8>> {
        let mut bytes = [0; 256];
        let length = self.kept.as_ref()?.read_at(&mut bytes, 0).ok()?;
        let mark = bytes[..length].strip_prefix(self.seal.as_slice())?;
        Some(mark.to_vec())
    }

    fn store(&self, bytes: &[u8]) -> io::Result<()> {
        let write = |file: &File| file.write_all_at(&[&self.seal, bytes].concat(), 0);
        self.kept.as_ref().map_or(Ok(()), write)
    }
}
