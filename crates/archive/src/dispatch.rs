//! Giving an archive what a node has kept for it, when no copy may be left to vouch that the history is the same.

use std::sync::Arc;
use std::task::Poll;

use reprise_snapshot::{Proof, Snapshot};
use reprise_types::probe::reached;
use reprise_types::{Bytes, LogIndex};

use crate::names::PieceName;
use crate::{Archive, Bucket, NameSearch, Result, SnapshotName, Stretch, Timeline};

/// The life that something unsent belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Destination {
    /// The world's name, if its copy knew that.
    pub world: Option<String>,
    /// Which world of that name.
    pub life: Timeline,
}

/// What a node knows of a world as it sends that world's spool.
pub struct Dispatch {
    /// Where the archive is.
    pub bucket: Arc<dyn Bucket>,
    /// The name and the first life that the directory lists for the world, if it does.
    pub listed: Option<(String, Timeline)>,
    /// Whether the world has been deleted. Its archive then ends where it does, since a restore may have read that.
    pub is_deleted: bool,
    /// Finds a deleted world's name, if its copy never knew that.
    pub search: NameSearch,
}

pub(crate) enum Content {
    Log(Stretch),
    /// With the entry of its snapshot.
    Piece(LogIndex, PieceName, Bytes),
    /// With a part of the log that follows it.
    Manifest(SnapshotName, Stretch, Bytes),
}

impl Dispatch {
    /// Sends a segment. Returns whether the life would take more from the same log.
    pub fn offer(&self, to: &Destination, stretch: &Stretch) -> Result<bool> {
        self.deliver(to, &Content::Log(stretch.clone()), false)
    }

    /// The same for anything. No segment depends on the answer if this one `is_last`.
    pub(crate) fn deliver(
        &self,
        to: &Destination,
        content: &Content,
        is_last: bool,
    ) -> Result<bool> {
        let world = loop {
            match self.name(to)? {
                Poll::Ready(Some(world)) => break world,
                Poll::Ready(None) => return Ok(false),
                Poll::Pending => {}
            }
        };
        let archive = Archive::new(self.bucket.clone(), &world, to.life);
        match content {
            // This is the usual case after a deletion, and takes one listing.
            Content::Log(it) if is_last && archive.coverage(it.after)?.through >= it.last() => {}
            Content::Log(stretch) => return self.append(&archive, stretch),
            Content::Piece(index, name, bytes) if *index <= self.limit(&archive)? => {
                archive.put(name, bytes)?
            }
            Content::Manifest(name, witness, manifest) if name.index <= self.limit(&archive)? => {
                let snapshot =
                    Snapshot::decode(&archive.path(name), manifest.clone(), Proof::Proven)?;
                if archive.compare(witness)?.is_some()
                    && archive.missing_pieces(&snapshot, *name)?.is_empty()
                {
                    reached("archive: a snapshot is sent from a spool");
                    archive.put(name, manifest)?;
                }
            }
            Content::Piece(..) | Content::Manifest(..) => {}
        }
        Ok(true)
    }

    /// The name that the life is archived under. While that is pending, each call searches a little further.
    pub(crate) fn name(&self, to: &Destination) -> Result<Poll<Option<String>>> {
        let listed = (self.listed.as_ref()).filter(|it| it.1.nonce == to.life.nonce);
        match to.world.as_ref().or(listed.map(|it| &it.0)) {
            None if self.is_deleted => self.search.step(&self.bucket, to.life.nonce),
            known => Ok(Poll::Ready(known.cloned())),
        }
    }

    fn append(&self, archive: &Archive, stretch: &Stretch) -> Result<bool> {
        let Some(through) = archive.compare(stretch)? else {
            return Ok(false);
        };
        let last = stretch.last().min(self.limit(archive)?);
        if through < last {
            reached("archive: a segment is sent from a spool");
            let entries = stretch.entries[..(last.0 - stretch.after.0) as usize].to_vec();
            archive.append(&Stretch {
                entries,
                ..*stretch
            })?;
        }
        Ok(true)
    }

    /// The last entry that a life may be sent. Only a deleted world's last life has an end that must stay.
    fn limit(&self, archive: &Archive) -> Result<LogIndex> {
        if !self.is_deleted || !archive.sequels()?.is_empty() {
            return Ok(LogIndex(u64::MAX));
        }
        archive.end()
    }
}

impl Archive {
    /// Where something that is spooled for this life goes.
    pub fn destination(&self) -> Destination {
        let (world, life) = self.place();
        let world = Some(world.to_owned());
        Destination { world, life }
    }

    /// How far this life's log leads from the start of a segment. There is no answer if it may have another history, as
    /// when the sender's disk has been put back from an image.
    fn compare(&self, stretch: &Stretch) -> Result<Option<LogIndex>> {
        let is_branch = |it: &Archive| it.life().era == self.life().era;
        if self.sequels()?.iter().any(is_branch) {
            return Ok(None);
        }
        let tail = self.tail(stretch.after, stretch.after, stretch.last())?;
        Ok((!tail.shared.iter().any(|it| differ(it, stretch))).then_some(tail.coverage.through))
    }
}

fn differ(one: &Stretch, other: &Stretch) -> bool {
    let after = one.after.max(other.after);
    let [one, other] =
        [one, other].map(|it| it.entries.iter().skip((after.0 - it.after.0) as usize));
    one.zip(other)
        .any(|(one, other)| (one.epoch, &one.data) != (other.epoch, &other.data))
}
