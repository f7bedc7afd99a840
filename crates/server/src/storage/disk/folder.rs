//! A node's data folder, which only one process may have.
//!
//! Files are reached through the folder that was opened, and never by the name that it had then. A volume may be
//! mounted there later, with a log whose files have the same names.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::path::{Path, PathBuf};
use std::{io, thread};

use parking_lot::{Mutex, MutexGuard};
use reprise_os::fs::{
    FileExt, HeldFolder, OpenOptionsExt, announce_reader, open_folder, sync_folder,
};
use reprise_wal::{File, Folder};

use super::shredder::Shredder;
use crate::limits::{FOLDER_CHECK_INTERVAL, FOUND_FILE_THREADS, LONGEST_WRITEBACK};
use crate::runtime::code_cache;

const PID_FILE: &str = "pid";
const SNAPSHOT_PREFIX: &str = "snapshot-";

/// The process that is running a node in this data folder, if any is.
pub fn holder(data: &Path) -> io::Result<Option<u32>> {
    let handle = match open_folder(data) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        handle => handle?,
    };
    match handle.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(fs::TryLockError::Error(error)) => Err(error),
        Err(fs::TryLockError::WouldBlock) => {
            let pid = fs::read_to_string(data.join(PID_FILE))?.parse();
            pid.map(Some).map_err(io::Error::other)
        }
    }
}

pub(crate) struct DataFolder {
    /// Locked for as long as it is open.
    held: HeldFolder,
    /// There is none if the folder is only for reading.
    shredder: Option<Shredder>,
    /// Every snapshot file that has been listed or made, and not removed. Reading the folder to wake or save one world
    /// would take time for all of them.
    snapshot_names: Mutex<BTreeSet<String>>,
}

impl DataFolder {
    /// Makes the folder if it is missing. Fails with `WouldBlock` if another process has it.
    pub(crate) fn lock(path: &Path) -> io::Result<Self> {
        create_durably(&std::path::absolute(path)?)?;
        let held = HeldFolder::open(path)?;
        held.handle().try_lock().map_err(explain_lock)?;

        // Only `holder` needs this, so a full disk must not stop the node here.
        _ = fs::write(held.path().join(PID_FILE), std::process::id().to_string());

        let folder = Self {
            shredder: Some(Shredder::start(held.path())?),
            held,
            snapshot_names: Mutex::default(),
        };
        folder.sync_found_files(&folder.list()?);
        Ok(folder)
    }

    /// The folder may have just been copied here, and the node will rely on its files as if it had synced them itself.
    /// Returns how many it has synced. A failure is only reported, since a full disk must not stop the node here.
    fn sync_found_files(&self, names: &[String]) -> usize {
        let is_new = |name: &&String| {
            fs::metadata(self.path_of(name)).is_ok_and(|it| it.is_file() && may_be_unsynced(&it))
        };
        let new = Vec::from_iter(names.iter().filter(is_new));
        let report = |result: io::Result<()>, name: &str| {
            let failure = |error: &io::Error| tracing::warn!("cannot sync {name}: {error}");
            result.inspect_err(failure).is_ok()
        };
        let sync = |name: &&&String| report(self.open(name).and_then(|it| it.sync()), name);

        let count = thread::scope(|scope| {
            let shares = new.chunks(new.len().div_ceil(FOUND_FILE_THREADS).max(1));
            let threads = shares.map(|share| scope.spawn(|| share.iter().filter(sync).count()));
            let counts = Vec::from_iter(threads).into_iter().map(|it| it.join());
            counts.map(|it| it.expect("syncing does not panic")).sum()
        });
        if count > 0 {
            report(self.sync(), "the data folder");
        }
        count
    }

    /// For a folder that no node is using. None can start on it while this is open.
    pub(crate) fn read_only(path: &Path) -> io::Result<Self> {
        let folder = Self::unlocked(path)?;
        folder
            .held
            .handle()
            .try_lock_shared()
            .map_err(explain_lock)?;
        Ok(folder)
    }

    /// For reading only, behind the back of any node that is using it.
    pub(crate) fn unlocked(path: &Path) -> io::Result<Self> {
        Ok(Self {
            held: HeldFolder::open(path)?,
            shredder: None,
            snapshot_names: Mutex::default(),
        })
    }

    pub(crate) fn held(&self) -> &HeldFolder {
        &self.held
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.held.path().join(name)
    }

    /// The log's files are left out, so that its thread never waits for a job.
    fn index_for(&self, name: &str) -> Option<MutexGuard<'_, BTreeSet<String>>> {
        (name.starts_with(SNAPSHOT_PREFIX) || name.starts_with(reprise_archive::Spool::PREFIX))
            .then(|| self.snapshot_names.lock())
    }

    fn open_with(&self, name: &str, afresh: bool) -> io::Result<Box<dyn File>> {
        let mut options = OpenOptions::new();
        options
            .read(true)
            .write(self.shredder.is_some())
            .mode(0o600);
        options.create(afresh).truncate(afresh);
        let file = options.open(self.path_of(name))?;
        if self.shredder.is_none() {
            // This keeps a running node's shredder from cutting it short.
            announce_reader(&file)?;
        }
        Ok(Box::new(DataFile(file)))
    }
}

fn may_be_unsynced(file: &fs::Metadata) -> bool {
    let changed = reprise_os::fs::last_change(file);
    (changed.and_then(|it| it.elapsed().ok())).is_none_or(|age| age < LONGEST_WRITEBACK)
}

fn explain_lock(error: fs::TryLockError) -> io::Error {
    match error {
        fs::TryLockError::WouldBlock => {
            io::Error::new(io::ErrorKind::WouldBlock, "another process is using it")
        }
        fs::TryLockError::Error(error) => error,
    }
}

/// Tells the operator once `name` no longer leads to the folder that the node runs on.
///
/// The node does not start again by itself, since the new folder may be a copy that is still being made.
pub(crate) async fn report_replacement(held: HeldFolder, name: PathBuf) {
    loop {
        tokio::time::sleep(FOLDER_CHECK_INTERVAL).await;
        let (held, name) = (held.clone(), name.clone());
        if let Ok(false) = tokio::task::spawn_blocking(move || held.is_at(&name)).await {
            break;
        }
    }
    tracing::error!(
        "{} is no longer the folder that this node started on, as when a volume is mounted late. The node \
         keeps to the first and leaves this one alone. Restart the node to use it",
        name.display()
    );
}

/// Makes a folder that outlasts a power cut.
pub fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_durably(parent)?;
    fs::create_dir_all(path)?;
    sync_folder(parent)
}

impl Folder for DataFolder {
    fn free_bytes(&self) -> Option<u64> {
        let disk = reprise_os::machine::disk_space(self.held.path())?;
        // A file system that has no size, such as one in memory, says that it has no blocks.
        let free_bytes = (disk.total_bytes > 0).then_some(disk.free_bytes);
        free_bytes.inspect(|&it| code_cache::give_way(self.held.path(), it))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.index_for(name)
            .map(|mut it| it.insert(name.to_owned()));
        self.open_with(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.open_with(name, false)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        let entries = fs::read_dir(self.held.path())?;
        let names: Vec<_> = entries
            .map(|entry| entry.map(name))
            .collect::<io::Result<_>>()?;
        for name in &names {
            self.index_for(name).map(|mut it| it.insert(name.clone()));
        }
        Ok(names)
    }

    fn list_prefixed(&self, prefix: &str) -> io::Result<Vec<String>> {
        let Some(index) = self.index_for(prefix).filter(|_| self.shredder.is_some()) else {
            return Ok(self
                .list()?
                .into_iter()
                .filter(|it| it.starts_with(prefix))
                .collect());
        };
        let names = index
            .range(prefix.to_owned()..)
            .take_while(|it| it.starts_with(prefix));
        let may_exist = |name: &&String| self.path_of(name).try_exists().unwrap_or(true);
        Ok(names.filter(may_exist).cloned().collect())
    }

    fn threads(&self) -> usize {
        crate::start::threads(crate::limits::JOB_THREADS)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        // The lock keeps a listing from missing the file under both names.
        let index = self.index_for(to).or_else(|| self.index_for(from));
        fs::rename(self.path_of(from), self.path_of(to))?;
        if let Some(mut index) = index {
            index.remove(from);
            index.insert(to.to_owned());
        }
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path_of(name);
        let held = OpenOptions::new().write(true).open(&path);
        let index = self.index_for(name);
        fs::remove_file(&path)?;
        index.map(|mut it| it.remove(name));
        if let (Ok(file), Some(shredder)) = (held, &self.shredder) {
            shredder.feed(file);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.held.handle().sync_all()
    }
}

pub(super) struct DataFile(pub(super) fs::File);

impl File for DataFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    /// The page that the bytes end in is spared: the log may be about to append to it.
    #[cfg(target_os = "linux")]
    fn evict(&self, offset: u64, length: u64) {
        use rustix::fs::{Advice, fadvise};

        const PAGE_BYTES: u64 = 4096;
        let [start, end] = [offset, offset + length].map(|at| at - at % PAGE_BYTES);
        if let Some(length) = std::num::NonZero::new(end - start) {
            // It is only advice.
            _ = fadvise(&self.0, start, Some(length), Advice::DontNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::super::shredder::shred;
    use super::*;
    use crate::limits::SHRED_BYTES;

    #[test]
    fn a_listing_by_prefix_follows_what_is_done_to_the_files() {
        let path = tempfile::tempdir().unwrap();
        fs::write(path.path().join("snapshot-1-old"), "").unwrap();
        let folder = DataFolder::lock(path.path()).unwrap();
        for name in ["1-draft", "1-removed", "1-vanished", "10-other"] {
            folder.create(&format!("snapshot-{name}")).unwrap();
        }

        folder.rename("snapshot-1-draft", "snapshot-1-new").unwrap();
        folder.remove("snapshot-1-removed").unwrap();
        fs::remove_file(path.path().join("snapshot-1-vanished")).unwrap();

        assert_eq!(
            folder.list_prefixed("snapshot-1-").unwrap(),
            ["snapshot-1-new", "snapshot-1-old"]
        );
    }

    #[test]
    fn a_file_that_is_being_read_behind_a_nodes_back_is_not_cut_short() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("segment");
        let file = fs::File::create(&path).unwrap();
        file.set_len(2 * SHRED_BYTES).unwrap();

        let reader = DataFolder::unlocked(folder.path()).unwrap();
        let segment = reader.open("segment").unwrap();
        fs::remove_file(path).unwrap();
        shred(&file, &fs::File::open(&folder).unwrap()).unwrap();

        segment.read_at(SHRED_BYTES, &mut [0]).unwrap();
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_folder_that_takes_the_place_of_the_locked_one_is_not_touched() {
        let parent = tempfile::tempdir().unwrap();
        let [path, hidden] = ["data", "hidden"].map(|it| parent.path().join(it));
        let folder = DataFolder::lock(&path).unwrap();
        fs::rename(&path, &hidden).unwrap();
        fs::create_dir(&path).unwrap();
        let names = ["code-1", "log-1", "snapshot-1-a", "snapshot-1-b"];
        for name in names {
            fs::write(path.join(name), "theirs").unwrap();
            folder.create(name).unwrap();
        }

        folder.rename("snapshot-1-a", "snapshot-1-b").unwrap();
        folder.remove("log-1").unwrap();
        code_cache::clear(folder.held().path());

        assert_eq!(folder.list_prefixed("snapshot-").unwrap(), ["snapshot-1-b"]);
        for name in names {
            assert_eq!(fs::read(path.join(name)).unwrap(), b"theirs");
        }
    }

    #[test]
    fn files_that_have_just_been_copied_in_are_synced_however_old_they_look() {
        let path = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(path.path()).unwrap();
        let names = Vec::from_iter((0..40).map(|it| format!("snapshot-1-{it}")));
        for name in &names {
            let file = fs::File::create(path.path().join(name)).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        }

        assert_eq!(folder.sync_found_files(&names), names.len());
    }

    #[test]
    fn a_folder_has_one_holder_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("nodes/a");
        let first = DataFolder::lock(&path).unwrap();
        let refusal = DataFolder::lock(&path).err().unwrap();
        assert_eq!(refusal.kind(), io::ErrorKind::WouldBlock);

        assert_eq!(holder(&path).unwrap(), Some(std::process::id()));

        drop(first);
        assert_eq!(holder(&path).unwrap(), None);
        DataFolder::lock(&path).unwrap();
    }
}
