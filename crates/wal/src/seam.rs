//! All that Reprise asks of a disk, and all that it assumes.
//!
//! - A write is durable once its file has been synced. A file's creation, renaming or removal is
//!   durable once the folder has been synced.
//! - A power cut keeps any part of what was not durable. An overwritten byte is then old or new; a
//!   byte beyond the old end of a file may be anything.
//! - A write may start beyond the end of a file. The gap may then hold anything.
//! - After a failed sync, what was written may still be read back, but will never become durable
//!   unless it is written again.
//! - A bad sector fails every read with `EIO`, and may fail writes too.
//! - A full disk fails with [`io::ErrorKind::StorageFull`], perhaps part way through a write.
//!   Overwriting and removing need no room.

use std::io;

/// One flat folder. Every call blocks.
pub trait Folder: Send + Sync {
    /// Makes an empty file, in place of any that has the name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// The files' names, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Those that begin with `prefix`. A file that another process has added since the last full listing may be missing.
    fn list_prefixed(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = self.list()?;
        names.retain(|it| it.starts_with(prefix));
        Ok(names)
    }
    /// Renames a file in one step, in place of any that has the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file. Whoever still has it open may find it cut short.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes every creation, renaming and removal so far durable.
    fn sync(&self) -> io::Result<()>;
    /// How much more may be written, if that can be known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// How many threads may work on a log that is being opened here.
    fn threads(&self) -> usize {
        1
    }
}

/// An open file.
#[expect(clippy::len_without_is_empty, reason = "the seam stays narrow")]
pub trait File: Send + Sync {
    /// Its size in bytes.
    fn len(&self) -> io::Result<u64>;
    /// Fills `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Drops what the system has cached of these bytes, so that the next read comes from the disk.
    fn evict(&self, _offset: u64, _length: u64) {}
    /// Writes all of `bytes`, or fails.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes every write so far durable.
    fn sync(&self) -> io::Result<()>;
}

/// A few bytes, kept outside the folder, that outlive the process but not the machine.
///
/// Whatever puts an old disk under a node leaves the mark alone or erases it. So a log that agrees
/// with its mark has forgotten nothing.
pub trait Mark: Send + Sync {
    /// What was last stored, if anything.
    fn load(&self) -> Option<Vec<u8>>;
    /// Replaces the bytes.
    fn store(&self, bytes: &[u8]) -> io::Result<()>;
}
