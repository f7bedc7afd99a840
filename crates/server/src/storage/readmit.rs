//! Letting a disk that was declared lost come back, with all that it holds.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use reprise_wal::{Log, LogOptions, Mark};

use crate::settings::random;
use crate::storage::disk::DataFolder;

/// A mark that no log agrees with.
struct Unmatched;

impl Mark for Unmatched {
    fn load(&self) -> Option<Vec<u8>> {
        Some(vec![0xff; 16])
    }

    fn store(&self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

/// Gives the log in a stopped node's folder a new disk id, as one that is found to be an old image gets. Its copies
/// then count as harmed until they have caught up.
pub fn readmit(data: &Path) -> Result<()> {
    let found = Log::inspect(&DataFolder::read_only(data)?)?;
    let (owner, _) = found.context("it has no log")?;
    let options = LogOptions::new(u64::from_le_bytes(random()?));
    let folder = Arc::new(DataFolder::lock(data)?);
    let (mut log, _) = Log::open(folder, Some(Arc::new(Unmatched)), owner, options)?;
    Ok(log.sync()?)
}
