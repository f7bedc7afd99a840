//! Finds the log in a folder, judges it against the mark, and replays it.
//!
//! The newest segment that can be read is the head. Each segment names the one before it and the
//! frame at which that one ends, so the log is followed backwards from the head, to the floor that
//! the last frame gives. Anything else in the folder is dead.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use reprise_types::{probe, wire};

use super::OpenError;
use super::contents::Contents;
use super::format::{CONDEMNED, VERDICT};
use super::format::{Frame, Item, Link, SegmentHeader, segment_name, segment_number};
use super::limits::EVIDENCE_FILES;
use super::scan::{Scanned, read_file};
use crate::{Doubt, Folder, Owner};

/// What a folder holds.
pub(super) struct Found {
    /// The size of every segment file up to the last that has been written to.
    pub(super) sizes: BTreeMap<u64, u64>,
    /// The readable segments that lead to the head, newest first. Each has a frame.
    chain: Vec<Scanned>,
    damaged: Option<u64>,
}

impl Found {
    pub(super) fn in_folder(folder: &dyn Folder, owner: Owner) -> Result<Self, OpenError> {
        let mut found = Self {
            sizes: list_segments(folder)?,
            chain: Vec::new(),
            damaged: None,
        };
        found.find_head(folder, owner)?;
        found.follow_back(folder, owner)?;
        Ok(found)
    }

    fn find_head(&mut self, folder: &dyn Folder, owner: Owner) -> Result<(), OpenError> {
        let mut headless = Vec::new();
        for &number in self.sizes.keys().rev() {
            let segment = Scanned::read(folder, owner, number)?;
            if !segment.frames.is_empty() {
                self.chain.push(segment);
                break;
            }
            headless.push(segment);
        }

        let last = self.last().sequence;
        for segment in self.chain.iter().chain(&headless) {
            if segment.has_witness_past(last) {
                self.damaged = Some(segment.number);
            } else if segment.end() < segment.bytes.len() {
                probe::reached("disk: torn tail");
            }
        }
        Ok(())
    }

    fn follow_back(&mut self, folder: &dyn Folder, owner: Owner) -> Result<(), OpenError> {
        let floor = self.last_frame().map_or(0, |frame| frame.header.floor);
        while let Some(oldest) = self.chain.last()
            && oldest.number > floor
        {
            let (number, link) = (oldest.previous, oldest.frames[0].header.previous);
            if self.sizes.contains_key(&number)
                && let mut segment = Scanned::read(folder, owner, number)?
                && segment.end_at(link)
            {
                self.chain.push(segment);
            } else {
                self.damaged.get_or_insert(number);
                break;
            }
        }
        Ok(())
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

    pub(super) fn doubt(&self, mark: Option<Link>) -> Option<Doubt> {
        if let Some(number) = self.damaged {
            let file = segment_name(number);
            return Some(Doubt::Damaged { file });
        }
        match mark {
            _ if self.chain.is_empty() => Some(Doubt::Empty),
            _ if self.chain[0].bytes[VERDICT] == CONDEMNED => Some(Doubt::Old),
            None => Some(Doubt::NoMark),
            Some(mark) if self.agrees_with(mark) => None,
            Some(_) => Some(Doubt::Old),
        }
    }

    /// The mark is stored after every sync and before the next write. So it names either the last
    /// frame, or the last that was durable when that one was written.
    fn agrees_with(&self, mark: Link) -> bool {
        let Some(last) = self.last_frame() else {
            return false;
        };
        let mut frames = self.chain[0].frames.iter().rev();
        last.header.synced <= mark.sequence
            && (last.link == mark || frames.any(|frame| frame.header.previous == mark))
    }

    /// Records that the log lacks something, so that a reboot cannot hide it. This overwrites, and so
    /// works on a full disk.
    pub(super) fn condemn(&mut self, folder: &dyn Folder) -> io::Result<()> {
        let Some(head) = self.chain.first_mut() else {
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
        file.write_at(start as u64, &head.bytes[start..head.end()])?;
        file.sync()
    }

    /// Copies the damaged segment aside, and drops the oldest such copies.
    pub(super) fn keep_evidence(&self, folder: &dyn Folder) -> io::Result<()> {
        let Some(number) = self.damaged.filter(|at| self.sizes.contains_key(at)) else {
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
        let bytes = read_file(folder, &name)?;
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

    pub(super) fn replay(&mut self) -> Result<Contents, OpenError> {
        let mut contents = Contents::default();
        for segment in self.chain.iter().rev() {
            let replayed = replay_segment(segment, &mut contents);
            replayed.ok_or_else(|| OpenError::Unreadable(segment_name(segment.number)))?;
        }
        if contents.cut_at_holes() {
            probe::reached("disk: lost entries to damage");
            let head = self.head();
            self.damaged.get_or_insert(head);
        }
        Ok(contents)
    }
}

/// Whoever the newest segment with a sound header belongs to.
pub(super) fn find_owner(folder: &dyn Folder) -> io::Result<Option<Owner>> {
    for &number in list_segments(folder)?.keys().rev() {
        if let Some(header) = SegmentHeader::read(&read_file(folder, &segment_name(number))?) {
            return Ok(Some(header.owner));
        }
    }
    Ok(None)
}

/// It must start with a summary of every world, or it would mean something else once the segments
/// before it were gone.
fn replay_segment(segment: &Scanned, contents: &mut Contents) -> Option<()> {
    let mut unsummarized: BTreeSet<_> = contents.worlds().collect();
    for frame in &segment.frames {
        let mut items = &segment.bytes[frame.items.clone()];
        while !items.is_empty() {
            let item = wire::take(&mut items).ok()?;
            match item {
                Item::Summary(world, _) => _ = unsummarized.remove(&world),
                _ if !unsummarized.is_empty() => return None,
                _ => {}
            }
            contents.apply(item, segment.number);
        }
    }
    unsummarized.is_empty().then_some(())
}

fn list_segments(folder: &dyn Folder) -> io::Result<BTreeMap<u64, u64>> {
    let mut sizes = BTreeMap::new();
    for name in folder.list()? {
        if let Some(number) = segment_number(&name) {
            sizes.insert(number, folder.open(&name)?.len()?);
        }
    }
    while let Some(spare) = sizes.last_entry()
        && *spare.get() == 0
    {
        spare.remove();
    }
    Ok(sizes)
}
