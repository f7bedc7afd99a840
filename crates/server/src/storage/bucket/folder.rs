//! An archive in a folder, which only its owner can read.
//!
//! That a file or a folder is there does not show that it is durable: whoever made it may have failed to sync
//! it, or died first. So every write and every listing syncs each folder on the way to it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use reprise_archive::Bucket;
use reprise_os::fs::{DirBuilderExt, OpenOptionsExt, close_to_others, sync_folder};
use reprise_types::{Bytes, Timestamp};

use crate::limits::MAX_ARCHIVE_FILE_BYTES;

type Syncer = Box<dyn Fn(&Path) -> io::Result<()> + Send + Sync>;

pub(super) struct FolderBucket {
    root: PathBuf,
    /// Whether the folders above the root have been synced since it was made.
    is_rooted: AtomicBool,
    sync: Syncer,
}

impl FolderBucket {
    pub(super) fn new(root: PathBuf) -> Self {
        Self {
            root,
            is_rooted: AtomicBool::new(false),
            sync: Box::new(sync_folder),
        }
    }

    fn make_durable(&self, folder: &Path) -> io::Result<()> {
        let is_rooted = self.is_rooted.load(Ordering::Relaxed);
        for level in folder.ancestors() {
            let is_above = !level.starts_with(&self.root);
            if is_above && is_rooted {
                return Ok(());
            }
            match (self.sync)(level) {
                // No one can have changed such a folder from here.
                Err(error) if is_above && error.kind() == ErrorKind::PermissionDenied => {}
                Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => {}
                // Some file systems have no sync for a folder.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                outcome => outcome?,
            }
        }
        self.is_rooted.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn make_folder(&self, folder: &Path) -> io::Result<()> {
        if !self.root.exists() {
            self.is_rooted.store(false, Ordering::Relaxed);
        }
        (DirBuilder::new().recursive(true).mode(0o700)).create(folder)?;

        // An earlier release left a world's folder open to all. Only its owner can close it.
        let is_worlds = |it: &&Path| it.parent() == Some(&self.root);
        folder
            .ancestors()
            .find(is_worlds)
            .map_or(Ok(()), close_to_others)
    }

    /// The names in a folder, if there is one, that sort after `after`.
    fn names(&self, folder: &str, after: &str, are_folders: bool) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.root.join(folder)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut names = Vec::new();
        for entry in entries {
            let entry = entry?;
            if let Ok(name) = entry.file_name().into_string()
                && name.as_str() > after
                && is_folder(&entry)? == are_folders
            {
                names.push(name);
            }
        }
        Ok(names)
    }
}

/// What cannot be looked at may be a world's latest life, so it is not passed over.
fn is_folder(entry: &fs::DirEntry) -> io::Result<bool> {
    let kind = entry.file_type().and_then(|it| match it.is_symlink() {
        true => Ok(fs::metadata(entry.path())?.file_type()),
        false => Ok(it),
    });
    match kind {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        kind => Ok(kind?.is_dir()),
    }
}

fn write_new(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut options = File::options();
    let mut file = options
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

impl Bucket for FolderBucket {
    fn location(&self) -> Option<&str> {
        self.root.to_str()
    }

    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let draft = self.root.join(format!("{path}#{}", getrandom::u64()?));
        let folder = draft.parent().expect("it is in the root");
        self.make_folder(folder)?;
        write_new(&draft, &bytes)
            .and_then(|()| fs::rename(&draft, self.root.join(path)))
            .inspect_err(|_| drop(fs::remove_file(&draft)))?;
        self.make_durable(folder)
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let (mut file, mut bytes) = (File::open(self.root.join(path))?, Vec::new());
        if file.metadata()?.len() > MAX_ARCHIVE_FILE_BYTES {
            return Err(ErrorKind::FileTooLarge.into());
        }
        file.read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let names = self.names(folder, after, false)?;
        if !names.is_empty() {
            self.make_durable(&self.root.join(folder))?;
        }
        Ok(names)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.names(folder, "", true)
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        let mut folders = Vec::new();
        for path in paths.iter().map(|path| self.root.join(path)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                outcome => outcome?,
            }
            folders.extend(path.parent().map(Path::to_owned));
            folders.dedup();
        }
        // A manifest must not come back after a power cut, when its pieces have gone.
        folders.iter().try_for_each(|it| self.make_durable(it))
    }

    fn remove_folder(&self, folder: &str) -> io::Result<()> {
        let folder = self.root.join(folder);
        match fs::remove_dir_all(&folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            outcome => outcome?,
        }
        // An object store has no empty folders, and a listing here should have none either.
        let mut above = folder.ancestors().skip(1);
        let kept = above.find(|it| *it == self.root || fs::remove_dir(it).is_err());
        self.make_durable(kept.unwrap_or(&self.root))
    }

    fn date(&self, path: &str) -> io::Result<Option<Timestamp>> {
        let written = fs::metadata(self.root.join(path))?.modified()?;
        let since_1970 = written.duration_since(UNIX_EPOCH).unwrap_or_default();
        Ok(Some(Timestamp(0) + since_1970))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;
    use std::sync::{Arc, Mutex};

    use super::*;

    const PIECE: &str = "ember/life/packs/period/piece";

    /// A bucket whose first sync of one folder fails, and the folders that it has synced since.
    fn failing_once(root: &Path, folder: &str) -> (FolderBucket, Arc<Mutex<Vec<PathBuf>>>) {
        let synced = Arc::new(Mutex::new(Vec::new()));
        let (notes, doomed) = (synced.clone(), Mutex::new(Some(root.join(folder))));
        let sync = move |folder: &Path| {
            if doomed.lock().unwrap().take_if(|it| it == folder).is_some() {
                return Err(io::Error::other("the disk fails"));
            }
            notes.lock().unwrap().push(folder.to_owned());
            Ok(())
        };
        let bucket = FolderBucket {
            sync: Box::new(sync),
            ..FolderBucket::new(root.to_owned())
        };
        (bucket, synced)
    }

    #[test]
    fn a_sync_that_failed_is_made_again_before_a_file_counts_as_written_or_is_listed() {
        let retries: [fn(&FolderBucket); 2] = [
            |it| it.put(PIECE, Bytes::new()).unwrap(),
            |it| assert_eq!(it.files("ember/life/packs/period", "").unwrap(), ["piece"]),
        ];
        for retry in retries {
            for level in Path::new(PIECE).ancestors().skip(1) {
                let root = tempfile::tempdir().unwrap();
                let (bucket, synced) = failing_once(root.path(), level.to_str().unwrap());
                assert!(bucket.put(PIECE, Bytes::new()).is_err());

                retry(&bucket);

                assert!(synced.lock().unwrap().contains(&root.path().join(level)));
            }
        }
    }

    #[test]
    fn a_life_that_cannot_be_looked_at_is_not_left_out_of_a_listing() {
        let root = tempfile::tempdir().unwrap();
        let life = root.path().join("life");
        std::os::unix::fs::symlink(&life, &life).unwrap();

        let listed = FolderBucket::new(root.path().to_owned()).folders("");

        assert!(listed.is_err());
    }

    #[test]
    fn a_worlds_folder_that_an_earlier_release_left_open_is_closed() {
        let root = tempfile::tempdir().unwrap();
        let world = root.path().join("ember");
        fs::create_dir(&world).unwrap();
        fs::set_permissions(&world, Permissions::from_mode(0o755)).unwrap();

        let bucket = FolderBucket::new(root.path().to_owned());
        bucket.put(PIECE, Bytes::new()).unwrap();

        assert_eq!(
            fs::metadata(world).unwrap().permissions().mode() & 0o777,
            0o700
        );
    }
}
