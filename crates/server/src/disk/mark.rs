//! The log's mark, as a file in shared memory.
//!
//! It is named after the node and not the folder: if a node moved to a new folder, a mark left
//! behind for the old one would vouch for it for ever.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use reprise_disk::Mark;
use reprise_types::{ClusterId, NodeId};
use rustix::process::geteuid;

/// Where marks go unless the operator chooses, on systems that have shared memory there.
pub fn default_mark_folder() -> Option<PathBuf> {
    let memory = Path::new("/dev/shm");
    (memory.is_dir()).then(|| memory.join(format!("reprise-{}", geteuid().as_raw())))
}

/// A node's mark. Removing it while the node is down has the effect of a reboot.
pub fn mark_path(folder: &Path, cluster: ClusterId, node: NodeId) -> PathBuf {
    folder.join(format!("{cluster}-{node}.mark"))
}

pub(crate) struct MarkFile {
    file: File,
    /// Starts the file, so that a mark dies with the machine even if it was put on a disk.
    machine_boot: Vec<u8>,
}

impl MarkFile {
    /// Fails with `WouldBlock` if another process on this machine is running as the same node.
    pub(crate) fn lock(folder: &Path, cluster: ClusterId, node: NodeId) -> io::Result<Self> {
        (DirBuilder::new().recursive(true).mode(0o700)).create(folder)?;
        if ![0, geteuid().as_raw()].contains(&fs::symlink_metadata(folder)?.uid()) {
            return Err(io::Error::other("it belongs to another user"));
        }
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.open(mark_path(folder, cluster, node))?;
        file.try_lock().map_err(|error| {
            let kind = io::Error::from(error).kind();
            io::Error::new(kind, "another process is running as this node")
        })?;

        let machine_boot = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Ok(Self { file, machine_boot })
    }
}

impl Mark for MarkFile {
    fn load(&self) -> Option<Vec<u8>> {
        let mut bytes = [0; 256];
        let length = self.file.read_at(&mut bytes, 0).ok()?;
        let mark = bytes[..length].strip_prefix(self.machine_boot.as_slice())?;
        Some(mark.to_vec())
    }

    fn store(&self, bytes: &[u8]) -> io::Result<()> {
        (self.file).write_all_at(&[&self.machine_boot, bytes].concat(), 0)
    }
}
