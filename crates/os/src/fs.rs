//! Files and folders: their owners, their locks, and making them durable.
#![cfg_attr(not(target_os = "linux"), allow(unused_variables))]

use std::fs::{File, Metadata};
use std::io;
#[cfg(unix)]
pub use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
#[cfg(unix)]
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

#[cfg(not(unix))]
pub use crate::plain_files::{DirBuilderExt, FileExt, OpenOptionsExt};

/// What a folder is locked and synced through. Windows can do neither to a folder, so there it is a file inside.
pub fn open_folder(folder: &Path) -> io::Result<File> {
    cfg_select! {
        unix => File::open(folder),
        _ => File::options().read(true).write(true).create(true).truncate(false).open(folder.join("lock")),
    }
}

/// An open folder, with a path that leads to it even after it is renamed or something is mounted over it.
/// Only Linux has such a path. Elsewhere it is the one that was opened.
#[derive(Clone)]
pub struct HeldFolder {
    handle: Arc<File>,
    path: PathBuf,
}

impl HeldFolder {
    /// Holds the folder that is at `path` now.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut folder = Self {
            handle: Arc::new(open_folder(path)?),
            path: path.to_owned(),
        };
        if let Some(path) = descriptor_path(&folder.handle).filter(|it| folder.is_at(it)) {
            folder.path = path;
        }
        Ok(folder)
    }

    /// As from [`open_folder`].
    pub fn handle(&self) -> &File {
        &self.handle
    }

    /// It means nothing to another process, or to a person.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether a path leads to this very folder. Windows cannot tell, and says that it does.
    pub fn is_at(&self, path: &Path) -> bool {
        cfg_select! {
            unix => matches!(
                (self.handle.metadata(), path.metadata()),
                (Ok(held), Ok(named)) if (held.dev(), held.ino()) == (named.dev(), named.ino())
            ),
            _ => true,
        }
    }
}

fn descriptor_path(file: &File) -> Option<PathBuf> {
    cfg_select! {
        target_os = "linux" => {
            Some(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file)).into())
        }
        _ => None,
    }
}

/// Makes the names in a folder durable. Windows leaves that to its file system's journal.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    cfg_select! {
        unix => File::open(folder)?.sync_all(),
        _ => Ok(()),
    }
}

/// Takes a shared lock that stops no writer. Windows has no such lock, and [`is_unlinked`] is never true there.
pub fn announce_reader(file: &File) -> io::Result<()> {
    cfg_select! {
        unix => file.lock_shared(),
        _ => Ok(()),
    }
}

/// Whether an open file is known to have no name left.
pub fn is_unlinked(file: &Metadata) -> bool {
    cfg_select! {
        unix => file.nlink() == 0,
        _ => false,
    }
}

/// What tells a file from a copy of it. It is 0 on Windows.
pub fn inode(file: &Metadata) -> u64 {
    cfg_select! {
        unix => file.ino(),
        _ => 0,
    }
}

/// When a file's inode last changed, which a copy cannot keep. On Windows it is when the file was made.
pub fn last_change(file: &Metadata) -> Option<SystemTime> {
    cfg_select! {
        unix => {
            let since = std::time::Duration::from_secs(file.ctime().unsigned_abs());
            SystemTime::UNIX_EPOCH.checked_add(since)
        }
        _ => file.created().ok(),
    }
}

/// The user who owns a file. On Windows it is 0, as [`user`](crate::process::user) is.
pub fn owner(file: &Metadata) -> u32 {
    cfg_select! {
        unix => file.uid(),
        _ => 0,
    }
}

/// Closes a folder that is open to all, if it is this user's. On Windows it keeps its parent's permissions.
pub fn close_to_others(folder: &Path) -> io::Result<()> {
    #[cfg(unix)]
    if folder.metadata()?.permissions().mode() & 0o007 != 0 {
        _ = std::fs::set_permissions(folder, PermissionsExt::from_mode(0o700));
    }
    Ok(())
}

/// Opens a device whose reads never wait, and which does not become this process's terminal. Windows has none.
pub fn open_device(path: &Path) -> io::Result<File> {
    cfg_select! {
        unix => {
            let flags = libc::O_NONBLOCK | libc::O_NOCTTY;
            File::options().read(true).custom_flags(flags).open(path)
        }
        _ => Err(io::ErrorKind::NotFound.into()),
    }
}

/// Whether a file is known to be only in memory. Only Linux can tell.
pub fn is_in_memory(file: &File) -> io::Result<bool> {
    cfg_select! {
        target_os = "linux" => {
            /// The kernel's numbers for tmpfs and ramfs.
            const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
            Ok(MEMORY_FILE_SYSTEMS.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)))
        }
        _ => Ok(false),
    }
}

/// Whether an error says that the disk could not give what was stored.
pub fn is_damage(error: &io::Error) -> bool {
    cfg!(unix) && error.raw_os_error() == Some(libc::EIO)
}
