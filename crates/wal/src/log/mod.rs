//! The log that all of a node's worlds share.
//!
//! It is a chain of frames in numbered segment files. A frame holds whatever was appended since the
//! last one, and is read back wholly or not at all. `journal/decisions/log.md` and `journal/decisions/damage.md` give the
//! reasons.

mod carry;
mod contents;
mod error;
mod format;
mod holes;
mod limits;
mod marks;
mod others;
mod parallel;
mod recap;
mod recover;
mod replay;
mod scan;
mod scrub;
mod segments;
mod world;

use std::sync::Arc;
use std::{io, mem};

use reprise_types::membership::VoterId;
use reprise_types::{DiskId, probe, wire};

use self::carry::Carry;
use self::contents::Contents;
pub use self::error::{LogError, OpenError};
use self::format::{Extent, FRAME_HEADER_BYTES, FrameHeader, Item, Lineage, Link, Place};
pub use self::format::{PADDING, is_segment};
use self::format::{SEGMENT_HEADER_BYTES, SegmentHeader};
use self::marks::Marks;
use self::recap::Recaps;
use self::recover::Found;
pub use self::scrub::{Flaw, Scrub};
use self::segments::Segments;
use crate::{CORRUPT_ENTRY, Folder, Mark, Owner, Record, RecordBody, Recovered, RecoveryReason};

/// How a log is laid out.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// A segment takes no more frames once it is this long.
    pub segment_bytes: u64,
    /// How much padding at a time is written ahead of small frames, which makes their flushes cheaper.
    pub padding_bytes: u64,
    /// A random number, new each time that the log is opened.
    pub nonce: u64,
}

impl LogOptions {
    /// The usual layout.
    pub fn new(nonce: u64) -> Self {
        Self {
            segment_bytes: limits::SEGMENT_BYTES,
            padding_bytes: limits::PADDING_BYTES,
            nonce,
        }
    }
}

/// An open log. Records pass from [`append`](Self::append) through [`write`](Self::write) to
/// [`sync`](Self::sync), and are durable when that succeeds.
pub struct Log {
    owner: Owner,
    options: LogOptions,
    segments: Segments,
    marks: Marks,
    /// As of the last frame.
    contents: Contents,
    /// Appended, and in no frame yet.
    pending: Vec<Record>,
    /// Old entries that the next frames are to carry forward.
    to_carry: Carry,
    recaps: Recaps,
    /// As of the last frame, and with its segment.
    lineage: Lineage,
    /// Whether the last frame holds anything that no frame has recapped.
    needs_recap: bool,
    /// The newest segment that is known to be damaged, or 0. It is emptied and removed, with all before it.
    damaged: u64,
    /// The last frame's bytes, until the disk has taken them.
    unwritten: Vec<u8>,
    last: Link,
    /// The segment that holds the last frame.
    head: u64,
    /// The oldest segment that the last frame needs.
    floor: u64,
    /// The sequence of the last durable frame.
    synced: u64,
    has_failed: bool,
    others: Vec<String>,
}

impl Log {
    /// Reads the folder back, and starts a new segment in it.
    pub fn open(
        folder: Arc<dyn Folder>,
        mark: Option<Arc<dyn Mark>>,
        owner: Owner,
        options: LogOptions,
    ) -> Result<(Self, Recovered), OpenError> {
        let mut found = Found::in_folder(&*folder, owner)?;
        found.confirm_bad_sectors(&*folder)?;
        let (mut contents, damage) = found.replay(folder.threads())?;
        let others = found.others(&*folder, (owner, contents.founding))?;
        let mut marks = Marks::load(mark);
        let disk = contents.life.disk;
        let recovery_reason = match found.recovery_reason(marks.found) {
            Some(RecoveryReason::Old) if marks.has_displaced(&found, disk) => {
                found.recovery_reason(None)
            }
            recovery_reason => recovery_reason,
        };
        let is_whole = matches!(recovery_reason, None | Some(RecoveryReason::NoMark));
        let predecessor = contents.last_note().filter(|_| is_whole);
        let recovery_reason = predecessor
            .and(contents.note())
            .map(|_| RecoveryReason::Noted)
            .or(recovery_reason);
        let recovery_reason = recovery_reason
            .filter(|it| *it == RecoveryReason::Empty || !probe::planted("trust-any-disk"));

        if let Some(recovery_reason) = &recovery_reason {
            if !is_whole {
                found.condemn(&*folder)?;
            }
            contents.life = next_life(contents.life, recovery_reason, owner, options.nonce);
        }
        found.keep_evidence(&*folder)?;
        let others = others::set_aside(&*folder, others, options.nonce)?;
        found.make_durable(&*folder, marks.found)?;
        match recovery_reason {
            Some(_) => marks.end_life(contents.life.disk)?,
            None => marks.go_on(found.last())?,
        }
        if is_whole && recovery_reason.is_some() {
            marks.take_back(&found, disk);
        }

        let recovered = Recovered {
            predecessor,
            ..contents.recovered(recovery_reason, damage, folder.threads())
        };
        let mut log = Self {
            owner,
            options,
            marks,
            contents,
            pending: Vec::new(),
            to_carry: Carry::through(found.damaged_through()),
            recaps: Recaps::default(),
            lineage: found.lineage(),
            needs_recap: false,
            damaged: found.damaged_through(),
            unwritten: Vec::new(),
            last: found.last(),
            head: found.head(),
            floor: 0,
            synced: found.last().sequence,
            has_failed: false,
            others,
            segments: Segments::new(folder, found.sizes()),
        };
        match log.sync() {
            Err(LogError::Failed(error)) => return Err(error.into()),
            Err(LogError::Full) => probe::reached("disk: opened when full"),
            Ok(()) => {}
        }
        Ok((log, recovered))
    }

    /// Reads a folder without changing it, and says whose it is. `None` if it holds no log.
    pub fn inspect(folder: &dyn Folder) -> Result<Option<(Owner, Recovered)>, OpenError> {
        let Some(owner) = recover::find_owner(folder)? else {
            return Ok(None);
        };
        let found = Found::in_folder(folder, owner)?;
        let (contents, damage) = found.replay(folder.threads())?;
        Ok(Some((
            owner,
            contents.recovered(found.recovery_reason(None), damage, folder.threads()),
        )))
    }

    /// The new names of any files of another log that were set aside as this one was opened.
    pub fn others(&self) -> &[String] {
        &self.others
    }

    /// Adds records, in memory only.
    pub fn append(&mut self, mut records: Vec<Record>) {
        self.pending.append(&mut records);
    }

    /// Gives the disk whatever has been appended, without waiting for it to be durable.
    pub fn write(&mut self) -> Result<(), LogError> {
        self.unless_failed(|log| {
            log.write_frame()?;
            if !log.pending.is_empty() || log.segments.appended_bytes().is_none() {
                log.seal_frame()?;
                log.write_frame()?;
            }
            Ok(())
        })
    }

    /// Makes whatever has been appended durable, with one flush.
    pub fn sync(&mut self) -> Result<(), LogError> {
        self.write()?;
        self.unless_failed(|log| log.flush().map_err(LogError::Failed))
    }

    /// Whether the log would gain from a frame, even with no records in it.
    pub fn needs_upkeep(&self) -> bool {
        self.needs_recap || self.is_rewriting()
    }

    /// Whether a damaged segment is still in use.
    pub fn is_rewriting(&self) -> bool {
        let oldest = self.segments.sizes().keys().next();
        oldest.is_some_and(|&oldest| oldest <= self.damaged)
    }

    /// For when the log is idle. Does what the next commit would have done: recaps the last frame, and
    /// goes on with any rewriting.
    pub fn upkeep(&mut self) -> Result<(), LogError> {
        self.sync()?;
        if self.needs_upkeep() {
            self.unless_failed(Self::seal_frame)?;
        }
        self.sync()
    }

    /// Begins a pass over the segments that are not known to be damaged.
    pub fn scrub(&self) -> Scrub {
        let sizes = self.segments.sizes().range(self.damaged + 1..);
        let used = sizes.filter(|&(_, &size)| size > 0);
        Scrub {
            folder: self.segments.folder(),
            owner: self.owner,
            ends: used.map(|(&segment, &size)| (segment, size)).collect(),
            lineage: self.lineage.clone(),
            at: 0,
        }
    }

    /// Has the next frames write a damaged segment's live entries again, from memory, and then remove it.
    /// Returns the file's name, unless it was on its way out already.
    ///
    /// A file of another log must not be removed, so this log fails instead.
    pub fn rewrite(&mut self, flaw: Flaw) -> Result<Option<String>, LogError> {
        let segment = flaw.segment;
        if flaw.is_foreign {
            self.has_failed = true;
            return Err(LogError::Failed(segments::foreign(segment)));
        }
        // One that is on its way out is still needed until the frame that says so is synced.
        let is_news = segment > self.damaged;
        self.damaged = self.damaged.max(segment);
        Ok((is_news && segment >= self.floor).then(|| {
            probe::reached("disk: a scrub finds damage");
            self.to_carry = Carry::through(segment);
            format::segment_name(segment)
        }))
    }

    fn unless_failed(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<(), LogError>,
    ) -> Result<(), LogError> {
        if self.has_failed {
            return Err(LogError::Failed(io::Error::other("it failed earlier")));
        }
        let result = step(self);
        self.has_failed = matches!(result, Err(LogError::Failed(_)));
        result
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.synced == self.last.sequence {
            return Ok(());
        }
        self.segments.sync()?;
        self.synced = self.last.sequence;
        self.marks.store(self.last)?;
        self.segments.remove_before(self.floor)
    }

    fn write_frame(&mut self) -> Result<(), LogError> {
        if !self.unwritten.is_empty() {
            let written = self.segments.append(&self.unwritten);
            written.map_err(LogError::from_write)?;
            let frame_bytes = self.unwritten.len() as u64;
            self.unwritten.clear();
            self.pad_after(frame_bytes)?;
        }
        Ok(())
    }

    /// Padding doubles what is written, so it is only for a steady stream of small frames.
    fn pad_after(&mut self, frame_bytes: u64) -> Result<(), LogError> {
        let (bytes, written) = (self.options.padding_bytes, self.segments.appended_bytes());
        if frame_bytes * limits::LEAST_FRAMES_PER_PADDING > bytes
            || written < Some(self.options.segment_bytes / limits::UNPADDED_DIVISOR)
        {
            return Ok(());
        }
        match self.segments.pad(bytes).map_err(LogError::from_write) {
            Err(LogError::Full) => Ok(()),
            result => result,
        }
    }

    /// Turns the pending records into a frame. If the disk is full, those very bytes are tried
    /// again, so a partial write never needs undoing.
    fn seal_frame(&mut self) -> Result<(), LogError> {
        if self.last.sequence.max(self.segments.newest() + 1) >= format::MAX_NUMBER {
            let problem = io::Error::other("it has run out of numbers");
            return Err(LogError::Failed(problem));
        }
        let rolls = self.must_roll();
        if rolls {
            self.roll()?;
        }
        let start = self.unwritten.len();
        self.unwritten.resize(start + FRAME_HEADER_BYTES, 0);
        let (sequence, is_idle) = (self.last.sequence + 1, self.pending.is_empty());
        (self.recaps).write(sequence, is_idle, &self.contents, &mut self.unwritten);
        let recap_end = self.unwritten.len();
        for record in mem::take(&mut self.pending) {
            if let RecordBody::Entries { first, .. } = record.body {
                let last = self.contents.last_index(record.world);
                assert!((1..=last.0 + 1).contains(&first.0), "entries leave a gap");
            }
            self.marks.before(&record.body);
            self.recaps.note(&record, sequence, &self.contents);
            self.add(Item::Record(record));
        }
        self.carry();
        self.needs_recap = rolls || self.unwritten.len() > recap_end;

        self.floor = self.contents.oldest_segment().unwrap_or(self.head);
        let header = FrameHeader {
            previous: self.last,
            synced: self.synced,
            floor: self.floor,
        };
        let seed = format::seed(self.owner, self.head);
        self.last = header.seal(seed, &mut self.unwritten[start..]);
        let (first, last) = (self.last.checksum, self.last.sequence);
        let extent = self.lineage.entry(self.head);
        extent.or_insert(Extent { first, last }).last = last;

        // The frame's own checksum vouches for its bytes from here on, so this leaves no gap.
        match format::are_intact(&self.unwritten[recap_end..]) {
            true => Ok(()),
            false => Err(LogError::Failed(io::Error::other(CORRUPT_ENTRY))),
        }
    }

    /// A segment is left only once it is durable, so that a sync has one file to flush. A mere recap
    /// begins none, since a segment's first frame needs a recap in turn.
    fn must_roll(&self) -> bool {
        let has_more = !self.pending.is_empty() || self.is_rewriting();
        self.segments.appended_bytes().is_none_or(|bytes| {
            let is_done = bytes >= self.options.segment_bytes || self.head <= self.damaged;
            is_done && has_more && self.synced == self.last.sequence
        })
    }

    fn roll(&mut self) -> Result<(), LogError> {
        if (self.segments.create_spares()).map_err(LogError::from_write)? {
            self.segments.sync_spares().map_err(LogError::Failed)?;
        }
        self.segments.roll().map_err(LogError::Failed)?;

        let header = SegmentHeader {
            version: format::VERSION,
            owner: self.owner,
            number: self.segments.newest(),
            previous: self.head,
        };
        self.head = header.number;
        self.unwritten.resize(SEGMENT_HEADER_BYTES, 0);
        header.write(&mut self.unwritten);
        self.lineage = self.lineage.split_off(&self.floor);
        self.recaps = Recaps::new(self.last.sequence + 1, self.lineage.clone());
        if !self.is_rewriting() {
            self.to_carry = Carry::plan(self.segments.sizes(), &self.contents);
        }
        Ok(())
    }

    fn carry(&mut self) {
        if self.head <= self.damaged {
            return;
        }
        self.to_carry.search(&self.contents);
        let piece = self.options.segment_bytes / limits::CARRY_PIECES;
        let size = self.unwritten.len() as u64;
        while (self.unwritten.len() as u64) < size + size.max(piece)
            && let Some((world, index)) = self.to_carry.take()
        {
            if let Some(entry) = self.contents.entry(world, index) {
                probe::reached("disk: carried an entry forward");
                self.add(Item::Carried(world, index, entry.clone()));
            }
        }
    }

    fn add(&mut self, item: Item) {
        wire::write(&mut self.unwritten, &item);
        let (segment, sequence) = (self.head, self.last.sequence + 1);
        self.contents.apply(item, Place { segment, sequence });
    }
}

/// A reboot alone leaves the log what it was, as far as anyone can tell.
fn next_life(last: VoterId, recovery_reason: &RecoveryReason, owner: Owner, nonce: u64) -> VoterId {
    VoterId {
        node: owner.node,
        disk: match recovery_reason {
            RecoveryReason::NoMark | RecoveryReason::Noted => last.disk,
            RecoveryReason::Empty | RecoveryReason::Old | RecoveryReason::Damaged { .. } => {
                DiskId(nonce)
            }
        },
        nonce,
        incarnation: 0,
    }
}
