//! Finds the log in a folder, judges it against the mark, and replays it.
//!
//! The newest segment that can be read is the head. Each segment names the one before it and the
//! frame at which that one ends, so the log is followed backwards from the head, to the floor that
//! the last frame gives. Anything else in the folder is dead, or another log's. Damage behind the head's last frame
//! costs only entries, since that frame or an earlier one has recapped the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use reprise_types::{FoundingId, probe};

use super::contents::Contents;
use super::format::{CONDEMNED, VERDICT};
use super::format::{Frame, Lineage, Link, SegmentHeader, segment_name, segment_number};
use super::limits::EVIDENCE_FILES;
use super::others;
use super::replay::Replay;
use super::scan::{Scanned, read_file};
use super::{OpenError, parallel};
use crate::{Damage, Folder, Owner, RecoveryReason, sectors};

/// A file that is written only to see that the disk works.
const TRIAL: &str = "trial";

/// What a folder holds.
pub(super) struct Found {
    /// Every segment file up to the last that has been written to.
    files: BTreeSet<u64>,
    /// The readable segments that lead to the head, newest first. Each has a frame.
    chain: Vec<Scanned>,
    /// The segments that are damaged or missing.
    damaged: BTreeSet<u64>,
    /// The one whose damage has cut off the log's end, so that no one knows what it took.
    cut: Option<u64>,
    /// The first that has anything but padding beyond the log's end.
    tail: Option<u64>,
    /// Where the bad sectors begin, in each segment that was read.
    bad: BTreeMap<u64, Vec<u64>>,
}

impl Found {
    pub(super) fn in_folder(folder: &dyn Folder, owner: Owner) -> Result<Self, OpenError> {
        let mut found = Self {
            files: list_segments(folder)?,
            chain: Vec::new(),
            damaged: BTreeSet::new(),
            cut: None,
            tail: None,
            bad: BTreeMap::new(),
        };
        found.find_head(folder, owner)?;
        found.follow_back(folder, owner)?;
        let broken = found.chain.iter().filter(|it| it.is_broken());
        (found.damaged).extend(broken.map(|it| it.number).chain(found.cut));
        Ok(found)
    }

    /// What lies beyond the last frame is a torn tail, unless a frame there says that more was durable,
    /// or a bad sector may hide one that does.
    fn find_head(&mut self, folder: &dyn Folder, owner: Owner) -> Result<(), OpenError> {
        let mut witnesses = Vec::new();
        for &number in self.files.iter().rev() {
            let mut segment = Scanned::read(folder, owner, number)?;
            self.bad.insert(number, segment.bad.clone());
            witnesses.push((segment.end_as_head(), number));
            let end = segment.frames.last().map_or(0, |_| segment.end());
            if segment.hides(end..segment.bytes.len()) {
                witnesses.push((u64::MAX, number));
            }
            if segment.has_tail() {
                probe::reached("disk: torn tail");
                self.tail = Some(number);
            } else if segment.end() < segment.bytes.len() {
                probe::reached("disk: a log that ends in padding is read");
            }
            if !segment.frames.is_empty() {
                self.chain.push(segment);
                break;
            }
        }
        let last = self.last().sequence;
        self.cut = witnesses.iter().rfind(|it| it.0 > last).map(|it| it.1);
        Ok(())
    }

    fn follow_back(&mut self, folder: &dyn Folder, owner: Owner) -> Result<(), OpenError> {
        let floor = self.last_frame().map_or(0, |frame| frame.header.floor);
        let lineage = self.chain.first().and_then(Scanned::lineage);
        let numbers = self.files.range(floor.min(self.head())..self.head());
        let numbers = Vec::from_iter(numbers.rev().copied());
        let read = |&number: &u64| (number, Scanned::read(folder, owner, number));
        parallel::map(folder.threads(), &numbers, read, |segments| {
            for (number, segment) in segments {
                let next = self.chain.last().expect("there is a head");
                if next.previous.is_some_and(|previous| number > previous) {
                    continue;
                }
                let mut segment = segment?;
                self.bad.insert(number, segment.bad.clone());
                if !segment.end_at(next.frames[0].header.previous) {
                    lineage.iter().for_each(|it| segment.keep_within(it));
                    (self.damaged).extend(next.previous.filter(|_| next.has_its_start()));
                }
                if !segment.frames.is_empty() {
                    self.chain.push(segment);
                }
            }
            Ok::<_, OpenError>(())
        })?;
        if self.chain.last().is_some_and(|it| it.number > floor) {
            self.damaged.insert(floor);
            // A segment is removed only once the frame that frees it is durable. If there is a tail, that
            // frame may be in it.
            self.cut = self.cut.or(self.tail);
        }
        Ok(())
    }

    /// A disk that was away for a moment must cost nothing. So before anything is given up, the disk
    /// has to take a write, and each bad sector has to fail again after that.
    pub(super) fn confirm_bad_sectors(&self, folder: &dyn Folder) -> io::Result<()> {
        if self.bad.values().all(Vec::is_empty) {
            return Ok(());
        }
        let written = folder.create(TRIAL).and_then(|file| {
            file.write_at(0, &[0])?;
            file.sync()
        });
        _ = folder.remove(TRIAL);
        match written {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
            written => written?,
        }
        for (&number, bad) in &self.bad {
            sectors::confirm(folder, &*folder.open(&segment_name(number))?, bad)?;
        }
        Ok(())
    }

    /// The names of the files before the head that this log cannot be shown to have written.
    pub(super) fn others(
        &self,
        folder: &dyn Folder,
        own: (Owner, Option<FoundingId>),
    ) -> Result<Vec<String>, OpenError> {
        let is_unused = |number: &u64| self.chain.iter().all(|it| it.number != *number);
        let unused = self.files.range(..self.head()).copied().filter(is_unused);
        others::find(folder, own, &self.chain, unused)
    }

    /// Where the frames that belong to the log end, in each file.
    pub(super) fn sizes(&self) -> BTreeMap<u64, u64> {
        let ends = self.chain.iter().map(|it| (it.number, it.end() as u64));
        self.files.iter().map(|&it| (it, 0)).chain(ends).collect()
    }

    pub(super) fn lineage(&self) -> Lineage {
        let extent = |it: &Scanned| Some((it.number, it.extent()?));
        self.chain.iter().filter_map(extent).collect()
    }

    /// The newest segment that is damaged, or 0.
    pub(super) fn damaged_through(&self) -> u64 {
        self.damaged.last().copied().unwrap_or(0)
    }

    fn last_frame(&self) -> Option<&Frame> {
        self.chain.first()?.frames.last()
    }

    /// The head's number, or 0.
    pub(super) fn head(&self) -> u64 {
        self.chain.first().map_or(0, |head| head.number)
    }

    pub(super) fn last(&self) -> Link {
        self.last_frame().map_or(Link::default(), |last| last.link)
    }

    pub(super) fn recovery_reason(&self, mark: Option<Link>) -> Option<RecoveryReason> {
        if let Some(number) = self.cut {
            let file = segment_name(number);
            return Some(RecoveryReason::Damaged { file });
        }
        match mark {
            _ if self.chain.is_empty() => Some(RecoveryReason::Empty),
            _ if self.chain[0].bytes[VERDICT] == CONDEMNED => Some(RecoveryReason::Old),
            None if self.chain[0].hides(VERDICT) => Some(RecoveryReason::Damaged {
                file: segment_name(self.head()),
            }),
            None => Some(RecoveryReason::NoMark),
            Some(mark) if self.agrees_with(mark) => None,
            Some(_) => Some(RecoveryReason::Old),
        }
    }

    /// The mark is stored after every sync and before the next write. So it names either the last
    /// frame, or the last that was durable when that one was written.
    pub(super) fn agrees_with(&self, mark: Link) -> bool {
        let Some(last) = self.last_frame() else {
            return false;
        };
        let mut frames = self.chain[0].frames.iter().rev();
        last.header.synced <= mark.sequence
            && (last.link == mark || frames.any(|frame| frame.header.previous == mark))
    }

    /// Records that the log lacks something, so that a reboot cannot hide it. This overwrites, and so
    /// works on a full disk. A verdict in a bad sector already counts against the log.
    pub(super) fn condemn(&mut self, folder: &dyn Folder) -> io::Result<()> {
        let Some(head) = self.chain.first_mut().filter(|it| !it.hides(VERDICT)) else {
            return Ok(());
        };
        head.bytes[VERDICT].copy_from_slice(&CONDEMNED);
        let file = folder.open(&segment_name(head.number))?;
        file.write_at(VERDICT.start as u64, &CONDEMNED)?;
        file.sync()
    }

    /// Makes sure of the frames that are not known to be durable. Syncing them is not enough: if an
    /// earlier sync failed, the system thinks that they need no writing.
    pub(super) fn make_durable(&self, folder: &dyn Folder, proven: Option<Link>) -> io::Result<()> {
        let (Some(head), Some(last)) = (self.chain.first(), self.last_frame()) else {
            return Ok(());
        };
        if proven == Some(last.link) {
            return Ok(());
        }
        let mut frames = head.frames.iter().rev();
        let durable = frames.find(|frame| frame.link.sequence <= last.header.synced);
        let start = durable.map_or(0, |frame| frame.items.end);

        let file = folder.open(&segment_name(head.number))?;
        for range in head.readable(start..head.end()) {
            file.write_at(range.start as u64, &head.bytes[range])?;
        }
        file.sync()
    }

    /// Copies the newest damaged segment aside, and drops the oldest such copies.
    pub(super) fn keep_evidence(&self, folder: &dyn Folder) -> io::Result<()> {
        let Some(number) = self.damaged.intersection(&self.files).copied().max() else {
            return Ok(());
        };
        let mut kept = folder.list()?;
        kept.retain(|name| name.starts_with("damaged-log-"));
        kept.sort();
        for name in kept.iter().rev().skip(EVIDENCE_FILES - 1) {
            folder.remove(name)?;
        }

        let name = segment_name(number);
        let copy = format!("damaged-{name}");
        let (bytes, _) = read_file(folder, &name)?;
        let copied = folder.create(&copy).and_then(|file| {
            file.write_at(0, &bytes)?;
            file.sync()
        });
        match copied {
            // Repair matters more than evidence, and needs the room.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                folder.remove(&copy).or(Ok(()))
            }
            copied => copied,
        }
    }

    /// Each thread reads every item, and keeps its own share of the worlds. So they pass nothing to each other.
    pub(super) fn replay(&self, threads: usize) -> Result<(Contents, Option<Damage>), OpenError> {
        // Even a simulator's one thread makes two shares, so that it tests how they are joined.
        let count = threads.max(2) as u64;
        let replay = |&share: &u64| self.replay_share(Replay::of_share(share, count));
        parallel::map(threads, &Vec::from_iter(0..count), replay, |shares| {
            let (mut contents, mut damage) = shares.next().expect("there are two")?;
            for share in shares {
                let (more, more_damage) = share?;
                contents.absorb(more);
                damage.holed.extend(more_damage.holed);
                damage.harmed.extend(more_damage.harmed);
            }
            damage.holed.sort_unstable();
            damage.harmed.sort_unstable();
            damage.files = self.damaged.iter().map(|&it| segment_name(it)).collect();
            if self.chain.iter().any(|it| it.is_unnamed) {
                contents.founding = Some(FoundingId::UNNAMED);
            }
            Ok((contents, Some(damage).filter(|it| *it != Damage::default())))
        })
    }

    fn replay_share(&self, mut replay: Replay) -> Result<(Contents, Damage), OpenError> {
        for segment in self.chain.iter().rev() {
            let replayed = replay.segment(segment);
            replayed.ok_or_else(|| OpenError::Unreadable(segment_name(segment.number)))?;
        }
        let damage = (replay.contents).close_holes(self.last().sequence.saturating_add(1));
        Ok((replay.contents, damage))
    }
}

/// Whoever the newest segment with a sound header belongs to.
pub(super) fn find_owner(folder: &dyn Folder) -> io::Result<Option<Owner>> {
    let mut otherwise = Ok(None);
    for &number in list_segments(folder)?.iter().rev() {
        let (bytes, bad) = read_file(folder, &segment_name(number))?;
        if let Some(header) = SegmentHeader::read(&bytes) {
            return Ok(Some(header.owner));
        }
        if bad.contains(&0) {
            otherwise = Err(sectors::error());
        }
    }
    otherwise
}

fn list_segments(folder: &dyn Folder) -> io::Result<BTreeSet<u64>> {
    let names = folder.list()?;
    let mut numbers: BTreeSet<_> = names.iter().filter_map(|it| segment_number(it)).collect();
    while let Some(&spare) = numbers.last()
        && folder.open(&segment_name(spare))?.len()? == 0
    {
        numbers.pop_last();
    }
    Ok(numbers)
}
