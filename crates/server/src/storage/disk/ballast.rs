//! A file that only takes up room, so that a full disk can still log the deletion of a world.
//!
//! The log's own thread cuts it, by little more than the write that follows at once. So neither a snapshot nor the
//! program that filled the disk gets much of it.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use reprise_os::fs::{HeldFolder, OpenOptionsExt};
use reprise_wal::{Log, LogError};

use crate::limits::{
    BALLAST_BYTES, BALLAST_DISK_DIVISOR, BALLAST_INTERVAL, BALLAST_STEP_BYTES, ROOMY_DISK_BYTES,
};
use crate::settings::random;

const NAME: &str = "ballast";

pub(crate) struct Ballast {
    folder: HeldFolder,
    is_allowed: AtomicBool,
}

impl Ballast {
    pub(crate) fn new(folder: HeldFolder) -> Self {
        let is_allowed = AtomicBool::new(false);
        Self { folder, is_allowed }
    }

    /// Carries out an [`Effect::UseBallast`](reprise_node::Effect::UseBallast).
    pub(crate) fn allow(&self, is_allowed: bool) {
        self.is_allowed.store(is_allowed, Relaxed);
    }

    /// Syncs the log, with as much of the ballast as that takes, if it may have any.
    pub(super) fn sync(&self, log: &mut Log) -> Result<(), LogError> {
        let mut given = 0;
        loop {
            // Each try writes the whole frame again, so a large one gets larger steps.
            let step = (BALLAST_STEP_BYTES as u64).max(given / 8);
            match log.sync() {
                Err(LogError::Full) if self.is_allowed.load(Relaxed) && self.cut(step).is_ok() => {
                    given += step;
                }
                result => return result,
            }
        }
    }

    fn cut(&self, bytes: u64) -> io::Result<()> {
        let file = self.open(OpenOptions::new().write(true))?;
        match file.metadata()?.len() {
            0 => Err(io::ErrorKind::StorageFull.into()),
            length => file.set_len(length.saturating_sub(bytes)),
        }?;
        // Some file systems give the room back only with their next commit.
        file.sync_all()
    }

    pub(crate) async fn keep_filled(self: Arc<Self>) {
        loop {
            let ballast = self.clone();
            // A disk that fails is the log's to report.
            _ = tokio::task::spawn_blocking(move || ballast.fill()).await;
            tokio::time::sleep(BALLAST_INTERVAL).await;
        }
    }

    fn fill(&self) -> io::Result<()> {
        let Some(disk) = reprise_os::machine::disk_space(self.folder.path()) else {
            return Ok(());
        };
        let wanted = match disk.free_bytes < ROOMY_DISK_BYTES {
            true => BALLAST_BYTES.1.min(disk.total_bytes / BALLAST_DISK_DIVISOR),
            false => BALLAST_BYTES.0,
        };
        let mut file = self.open(OpenOptions::new().create(true).append(true))?;
        // It leaves as much as it wants, or it would take back what a deletion has just freed.
        let missing = (wanted.saturating_sub(file.metadata()?.len()))
            .min(disk.free_bytes.saturating_sub(wanted));
        // Zeros would take no room on a file system that compresses.
        (0..missing / BALLAST_STEP_BYTES as u64)
            .try_for_each(|_| file.write_all(&random::<BALLAST_STEP_BYTES>()?))
    }

    fn open(&self, options: &mut OpenOptions) -> io::Result<File> {
        options.mode(0o600).open(self.folder.path().join(NAME))
    }
}
