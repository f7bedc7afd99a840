//! Giving a removed file's space back a little at a time.
//!
//! Whoever closes a removed file last frees all its blocks, and every flush on the disk then waits
//! for that: 13 ms for one log segment, and far longer for an old snapshot.

use std::fs::File;
use std::path::Path;
use std::sync::mpsc;
use std::{io, thread};

use reprise_os::fs::{is_unlinked, open_folder};

use crate::files::FileShares;
use crate::limits::{SHRED_BYTES, SHRED_PAUSE};

/// Leads to a thread that has nothing else to do.
pub(super) struct Shredder(mpsc::SyncSender<File>);

impl Shredder {
    pub(super) fn start(folder: &Path) -> io::Result<Self> {
        // A handle of its own, so that it can hide no failed sync from anyone else.
        let folder = open_folder(folder)?;
        let (sender, removed) = mpsc::sync_channel(FileShares::of_process().shredded);
        let work = move || {
            removed
                .into_iter()
                .for_each(|file| _ = shred(&file, &folder))
        };
        thread::Builder::new().name("shredder".into()).spawn(work)?;
        Ok(Self(sender))
    }

    /// Takes a removed file that is open for writing. If too many are waiting, it is freed at once.
    pub(super) fn feed(&self, file: File) {
        _ = self.0.try_send(file);
    }
}

pub(super) fn shred(file: &File, folder: &File) -> io::Result<()> {
    let about = file.metadata()?;
    // Another link to it may be someone's backup, and whoever has locked it is reading it.
    if about.len() <= SHRED_BYTES || !is_unlinked(&about) || file.try_lock().is_err() {
        return Ok(());
    }
    // Or a power cut could bring it back, cut short.
    folder.sync_all()?;

    let mut length = about.len();
    while length > 0 {
        length = length.saturating_sub(SHRED_BYTES);
        file.set_len(length)?;
        thread::sleep(SHRED_PAUSE);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_is_emptied_only_once_it_has_no_name_left() {
        let folder = tempfile::tempdir().unwrap();
        let [name, backup] = ["pack", "backup"].map(|it| folder.path().join(it));
        let file = File::create(&name).unwrap();
        file.set_len(2 * SHRED_BYTES).unwrap();
        fs::hard_link(&name, &backup).unwrap();

        let lengths = [name, backup].map(|path| {
            fs::remove_file(path).unwrap();
            shred(&file, &File::open(&folder).unwrap()).unwrap();
            file.metadata().unwrap().len()
        });
        assert_eq!(lengths, [2 * SHRED_BYTES, 0]);
    }
}
