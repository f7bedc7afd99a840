//! The log's files: starting the next, appending to the newest, and removing the dead.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use reprise_types::probe;

use super::format::{PADDING, segment_name};
use super::limits::SEGMENTS_PER_FOLDER_SYNC;
use crate::{File, Folder};

pub(super) struct Segments {
    folder: Arc<dyn Folder>,
    /// Where the frames end in every file that has been written to, by number.
    sizes: BTreeMap<u64, u64>,
    /// Files after the newest and up to this one are empty, and durably in the folder.
    ready_through: u64,
    /// None until the first roll. A file from an earlier run may end in anything, so it is never
    /// appended to.
    file: Option<Box<dyn File>>,
    /// Where the padding that follows that file's frames ends, if there is any.
    padded_to: u64,
}

impl Segments {
    pub(super) fn new(folder: Arc<dyn Folder>, sizes: BTreeMap<u64, u64>) -> Self {
        Self {
            folder,
            sizes,
            ready_through: 0,
            file: None,
            padded_to: 0,
        }
    }

    pub(super) fn folder(&self) -> Arc<dyn Folder> {
        self.folder.clone()
    }

    pub(super) fn sizes(&self) -> &BTreeMap<u64, u64> {
        &self.sizes
    }

    pub(super) fn newest(&self) -> u64 {
        self.sizes.keys().next_back().copied().unwrap_or(0)
    }

    /// How much has been appended since the last roll, if there was one.
    pub(super) fn appended_bytes(&self) -> Option<u64> {
        self.file.as_ref().map(|_| self.sizes[&self.newest()])
    }

    /// Creates the next few files, if none is ready. Returns whether the folder must be synced.
    pub(super) fn create_spares(&self) -> io::Result<bool> {
        if self.newest() < self.ready_through {
            return Ok(false);
        }
        for ahead in 1..=SEGMENTS_PER_FOLDER_SYNC {
            let number = self.newest() + ahead;
            match self.open_spare(number) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.folder.create(&segment_name(number))?,
            };
        }
        Ok(true)
    }

    pub(super) fn sync_spares(&mut self) -> io::Result<()> {
        if !probe::planted("skip-folder-sync") {
            self.folder.sync()?;
        }
        self.ready_through = self.newest() + SEGMENTS_PER_FOLDER_SYNC;
        Ok(())
    }

    /// Moves on to a spare file.
    pub(super) fn roll(&mut self) -> io::Result<()> {
        let next = self.newest() + 1;
        assert!(next <= self.ready_through, "a spare is ready");
        self.file = Some(self.open_spare(next)?);
        self.sizes.insert(next, 0);
        self.padded_to = 0;
        Ok(())
    }

    /// This log has written nothing there, so whatever the file holds is another's.
    fn open_spare(&self, number: u64) -> io::Result<Box<dyn File>> {
        let file = self.folder.open(&segment_name(number))?;
        match file.len()? {
            0 => Ok(file),
            _ => Err(foreign(number)),
        }
    }

    /// After a failure, the next append goes to the same place.
    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = self.file.as_ref().expect("the log has rolled");
        let size = self
            .sizes
            .values_mut()
            .next_back()
            .expect("so it has a file");
        file.write_at(*size, bytes)?;
        *size += bytes.len() as u64;
        Ok(())
    }

    /// Writes so much padding after the frames, once they have used up the last. The flush of a frame that makes its file
    /// no longer need not write the file's length too.
    pub(super) fn pad(&mut self, bytes: u64) -> io::Result<()> {
        match self.file.as_ref().zip(self.appended_bytes()) {
            Some((file, size)) if size >= self.padded_to => {
                probe::reached("disk: padding is written ahead of the log");
                self.padded_to = size + bytes;
                file.write_at(size, &vec![PADDING; bytes as usize])
            }
            _ => Ok(()),
        }
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        match &self.file {
            Some(file) if !probe::planted("skip-log-sync") => file.sync(),
            _ => Ok(()),
        }
    }

    /// The folder is not synced: recovery ignores a dead segment that comes back.
    pub(super) fn remove_before(&mut self, floor: u64) -> io::Result<()> {
        while let Some(oldest) = self.sizes.first_entry()
            && *oldest.key() < floor
        {
            probe::reached("disk: removed a segment");
            match self.folder.remove(&segment_name(oldest.remove_entry().0)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

/// For a file of another log, which has been put into the folder while this one was open.
pub(super) fn foreign(number: u64) -> io::Error {
    io::Error::other(format!(
        "{} was put into the data folder while the node ran, and has been left as it is",
        segment_name(number)
    ))
}
