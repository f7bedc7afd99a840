//! Files in the folder of a running node, held open so that it cannot take them away.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use reprise_snapshot as snapshot;
use reprise_types::WorldId;
use reprise_wal::{File, Folder};

use super::folder::{DataFile, DataFolder};

/// The files as they were at one moment. It can only be read.
pub(crate) struct PinnedFiles(BTreeMap<String, fs::File>);

impl PinnedFiles {
    pub(crate) fn snapshots(path: &Path, world: WorldId) -> io::Result<Self> {
        Self::named(path, &snapshot::file_prefix(world))
    }

    /// The node may still add to the last of the segments.
    pub(crate) fn log(path: &Path) -> io::Result<Self> {
        Self::named(path, "log-")
    }

    fn named(path: &Path, prefix: &str) -> io::Result<Self> {
        let folder = DataFolder::unlocked(path)?;
        let mut files = BTreeMap::new();
        // A large world has more packs than the usual limit.
        crate::start::allow_many_files();
        // It ends when a listing finds exactly the files that were already open.
        loop {
            let (mut earlier, mut is_stable) = (std::mem::take(&mut files), true);
            for name in folder
                .list()?
                .into_iter()
                .filter(|it| it.starts_with(prefix))
            {
                let known = earlier.remove(&name);
                is_stable &= known.is_some();
                match known.map_or_else(|| pin(&path.join(&name)), Ok) {
                    Ok(file) => drop(files.insert(name, file)),
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) => return Err(error),
                }
            }
            if is_stable && earlier.is_empty() {
                return Ok(Self(files));
            }
        }
    }
}

/// The lock keeps the node's shredder from cutting the file short once it has been removed.
fn pin(path: &Path) -> io::Result<fs::File> {
    let file = fs::File::open(path)?;
    reprise_os::fs::announce_reader(&file)?;
    Ok(file)
}

impl Folder for PinnedFiles {
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.0.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(DataFile(file.try_clone()?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.keys().cloned().collect())
    }

    fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::shredder::shred;
    use super::*;
    use crate::limits::SHRED_BYTES;

    #[test]
    fn a_snapshot_that_the_node_removes_can_still_be_read() {
        let folder = tempfile::tempdir().unwrap();
        let [own, other] = [1, 12].map(|world| snapshot::file_prefix(WorldId(world)) + "a.pack");
        let file = fs::File::create(folder.path().join(&own)).unwrap();
        file.set_len(2 * SHRED_BYTES).unwrap();
        fs::write(folder.path().join(other), "").unwrap();

        let pinned = PinnedFiles::snapshots(folder.path(), WorldId(1)).unwrap();
        fs::remove_file(folder.path().join(&own)).unwrap();
        shred(&file, &fs::File::open(&folder).unwrap()).unwrap();

        assert_eq!(pinned.open(&own).unwrap().len().unwrap(), 2 * SHRED_BYTES);
        assert_eq!(pinned.list().unwrap(), [own]);
    }
}
