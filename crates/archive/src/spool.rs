//! The *spool*: segments that wait in a node's data folder, since memory has no room for them while the archive fails.
//!
//! Each has a file of its own, which stays until the archive has its entries. One that is damaged is dropped, and the
//! copy's next survey finds the gap.

use std::io::ErrorKind;
use std::sync::Arc;

use reprise_types::probe::reached;
use reprise_types::{Bytes, LogIndex, WorldId, wire};
use reprise_wal::Folder;

use crate::error::at;
use crate::log::{pack, unpack};
use crate::{Archive, Result, Stretch, Timeline, envelope};

/// One copy's.
#[derive(Clone)]
pub struct Spool {
    folder: Arc<dyn Folder>,
    prefix: String,
}

impl Spool {
    /// What the name of each of their files begins with.
    pub const PREFIX: &str = "unsent-";

    /// Touches no file.
    pub fn new(folder: Arc<dyn Folder>, world: WorldId) -> Self {
        let prefix = format!("{}{world}-", Self::PREFIX);
        Self { folder, prefix }
    }

    /// The world of each segment in the folder.
    pub fn worlds(folder: &dyn Folder) -> Result<Vec<WorldId>> {
        let names = folder
            .list_prefixed(Self::PREFIX)
            .map_err(at(Self::PREFIX))?;
        let parse = |name: &String| name[Self::PREFIX.len()..].split_once('-')?.0.parse().ok();
        Ok(names.iter().filter_map(parse).map(WorldId).collect())
    }

    /// Whether it has no segment.
    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.names()?.is_empty())
    }

    /// Makes a segment of that life durable.
    pub fn keep(&self, life: Timeline, stretch: &Stretch) -> Result<()> {
        let name = self.name(stretch.last());
        let body = [wire::encode(&life), pack(stretch, &name)?].concat();
        let written = self.folder.create(&name).and_then(|file| {
            file.write_at(0, &envelope::seal(&name, &body))?;
            file.sync()?;
            self.folder.sync()
        });
        (written.inspect_err(|_| _ = self.folder.remove(&name))).map_err(at(&name))
    }

    /// Sends and removes the segments up to `through`, the oldest first. A later one may be half written.
    pub fn send(&self, archive: &Archive, through: LogIndex) -> Result<()> {
        let mut names = self.names()?;
        names.retain(|it| *it <= self.name(through));
        for (place, name) in names.iter().enumerate() {
            let found = self
                .read(name)
                .filter(|it| it.0.nonce == archive.life().nonce);
            if let Some((life, stretch)) = found
                && !archive.in_life(life).offer(&stretch)?
            {
                // The rest follow from this one, though the archive may have nothing to compare them with.
                return self.remove(&names[place..]);
            }
            self.remove(&names[place..=place])?;
        }
        Ok(())
    }

    /// Gives its room up. Returns the last entry that it had, if it had any.
    pub fn clear(&self) -> Result<Option<LogIndex>> {
        let names = self.names()?;
        self.remove(&names)?;
        let last = names
            .last()
            .and_then(|it| it[self.prefix.len()..].parse().ok());
        Ok(last.map(LogIndex))
    }

    fn name(&self, last: LogIndex) -> String {
        format!("{}{:020}", self.prefix, last.0)
    }

    fn names(&self) -> Result<Vec<String>> {
        let mut names = (self.folder.list_prefixed(&self.prefix)).map_err(at(&self.prefix))?;
        names.sort();
        Ok(names)
    }

    fn read(&self, name: &str) -> Option<(Timeline, Stretch)> {
        let file = self.folder.open(name).ok()?;
        let mut sealed = vec![0; usize::try_from(file.len().ok()?).ok()?];
        file.read_at(0, &mut sealed).ok()?;
        let body = envelope::open(name, &Bytes::from(sealed)).ok()?;
        let mut rest = &body[..];
        Some((wire::take(&mut rest).ok()?, unpack(rest)?))
    }

    /// The last goes first, so that what a crash leaves is the start of the spool.
    fn remove(&self, names: &[String]) -> Result<()> {
        names
            .iter()
            .rev()
            .try_for_each(|name| match self.folder.remove(name) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(at(name)(error)),
                _ => Ok(()),
            })
    }
}

impl Archive {
    /// Returns whether this life has the segment's entries now. It does not take them if it may have another history,
    /// as when the sender's disk has been put back from an image.
    pub fn offer(&self, stretch: &Stretch) -> Result<bool> {
        if self
            .sequels()?
            .iter()
            .any(|it| it.life().era == self.life().era)
        {
            return Ok(false);
        }
        let tail = self.tail(stretch.after, stretch.after, stretch.last())?;
        if tail.shared.iter().any(|it| differ(it, stretch)) {
            return Ok(false);
        }
        if tail.coverage.through < stretch.last() {
            reached("archive: a segment is sent from a spool");
            self.append(stretch)?;
        }
        Ok(true)
    }
}

fn differ(one: &Stretch, other: &Stretch) -> bool {
    let after = one.after.max(other.after);
    let [one, other] =
        [one, other].map(|it| it.entries.iter().skip((after.0 - it.after.0) as usize));
    one.zip(other)
        .any(|(one, other)| (one.epoch, &one.data) != (other.epoch, &other.data))
}
