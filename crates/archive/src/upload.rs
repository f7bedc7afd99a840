//! Archiving a snapshot: whether it is worth it, then the pieces that are missing, then its manifest.
//!
//! The node keeps the snapshot's files meanwhile. If an upload is given up all the same, the next snapshot
//! finds most of its own pieces already there.

use std::sync::Arc;

use reprise_snapshot::Snapshot;
use reprise_types::probe::{planted, reached};
use reprise_wal::Folder;

use crate::names::{PieceName, SnapshotName};
use crate::{Archive, ArchiveError, Policy, Result};

/// A snapshot that is on its way to the archive.
pub struct Upload {
    archive: Archive,
    policy: Policy,
    folder: Arc<dyn Folder>,
    snapshot: Snapshot,
    name: SnapshotName,
    /// The numbers of the pieces that are still to go.
    missing: Vec<u32>,
    /// Whether the archive is known to have had another snapshot.
    is_sequel: bool,
    /// Whether the last one there was found broken.
    is_mending: bool,
}

impl Upload {
    /// Finds what the archive lacks of a snapshot, unless it can do without it. A majority must have
    /// borne the snapshot out. The caller says whether it has seen another there.
    pub fn plan(
        archive: Archive,
        policy: Policy,
        folder: Arc<dyn Folder>,
        snapshot: Snapshot,
        is_sequel: bool,
    ) -> Result<Option<Self>> {
        let name = SnapshotName::of(&snapshot, &*folder, policy)?;
        let newest = archive.snapshots()?.pop();
        let earlier = newest.filter(|it| it.index <= name.index);
        let is_mending = earlier.map_or(Ok(false), |it| archive.is_broken(it))?;
        if !is_mending && !is_needed(&archive, policy, newest, name)? {
            return Ok(None);
        }

        let missing = archive.missing_pieces(&snapshot, name)?;
        if missing.len() < snapshot.piece_count() as usize {
            reached("archive: a snapshot shares pieces with an earlier one");
        }
        Ok(Some(Self {
            archive,
            policy,
            folder,
            snapshot,
            name,
            missing,
            is_sequel: is_sequel || newest.is_some(),
            is_mending,
        }))
    }

    /// Sends up to `pieces` pieces, and returns what is left. The last step makes the snapshot exist,
    /// and removes what it has made too old to keep.
    pub fn step(mut self, pieces: usize) -> Result<Option<Self>> {
        if planted("archive-manifest-first") {
            self.archive.put(&self.name, self.snapshot.manifest())?;
        }
        for number in self
            .missing
            .split_off(self.missing.len().saturating_sub(pieces))
        {
            self.send(number)?;
        }
        if !self.missing.is_empty() {
            return Ok(Some(self));
        }
        self.archive.put(&self.name, self.snapshot.manifest())?;
        self.confirm()?;
        self.archive.prune(self.policy).map(|()| None)
    }

    /// A survey starts from the newest manifest, so this one must not hide that files have gone meanwhile.
    fn confirm(&self) -> Result<()> {
        let loss = if !self
            .archive
            .missing_pieces(&self.snapshot, self.name)?
            .is_empty()
        {
            self.archive.remove([self.name].into_iter())?;
            "pieces of a snapshot went while it was being sent"
        } else if self.is_sequel && self.archive.snapshots()? == [self.name] {
            "its earlier snapshots have gone"
        } else if self.is_mending || self.follows_broken_snapshot()? {
            "its last snapshot had lost pieces or was damaged, and has been replaced"
        } else {
            return Ok(());
        };
        Err(ArchiveError::Incomplete(loss.to_owned()))
    }

    fn follows_broken_snapshot(&self) -> Result<bool> {
        let mut snapshots = self.archive.snapshots()?.into_iter();
        let earlier = snapshots.rfind(|it| it.index < self.name.index);
        earlier.map_or(Ok(false), |it| self.archive.is_broken(it))
    }

    fn send(&self, number: u32) -> Result<()> {
        let bytes = self.snapshot.read_piece(&*self.folder, number)?;
        let name = PieceName::of(&self.snapshot, number, self.name)?;
        self.archive.put(&name, &bytes)
    }
}

impl SnapshotName {
    /// What an archive calls one of a data folder's snapshots.
    pub(crate) fn of(snapshot: &Snapshot, folder: &dyn Folder, policy: Policy) -> Result<Self> {
        let time = snapshot.read_header(folder)?.time;
        Ok(Self {
            index: snapshot.label().index,
            position: snapshot.position(),
            time,
            period: policy.period_of(time),
        })
    }
}

impl PieceName {
    /// What it calls a piece of the snapshot that has this name.
    pub(crate) fn of(snapshot: &Snapshot, number: u32, name: SnapshotName) -> Result<Self> {
        let (pack, extent) = snapshot.piece_extent(number)?;
        Ok(Self {
            period: name.period,
            pack,
            start: extent.start,
            end: extent.end,
        })
    }
}

/// A snapshot shortens replays. After a gap in the log, it is also the only way past.
fn is_needed(
    archive: &Archive,
    policy: Policy,
    newest: Option<SnapshotName>,
    offered: SnapshotName,
) -> Result<bool> {
    let Some(newest) = newest else {
        return Ok(true);
    };
    if newest.index >= offered.index {
        return Ok(false);
    }
    if offered.time.since(newest.time) >= policy.snapshot_interval {
        return Ok(true);
    }
    let is_cut_off = archive.coverage(newest.index)?.through < offered.index;
    if is_cut_off {
        reached("archive: a snapshot bridges a gap");
    }
    Ok(is_cut_off && !planted("archive-leaves-gap-open"))
}
