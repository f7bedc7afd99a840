//! What the mark holds: where the log ends, and where the logs that it displaced did.
//!
//! A node may start once on the wrong folder, as when its volume is not yet mounted. That ends its life. But
//! the log that it had is no older for it, and is taken back as after a reboot if it is just as it was left,
//! unless the node has since taken an entry or voted.

use std::io;
use std::sync::Arc;

use reprise_types::DiskId;

use super::format::Link;
use super::limits::DISPLACED_LOGS;
use super::recover::Found;
use crate::{Mark, RecordBody};

pub(super) struct Marks {
    place: Option<Arc<dyn Mark>>,
    /// As it was when the log was opened.
    pub(super) found: Option<Link>,
    /// The latest first.
    displaced: Vec<Link>,
}

impl Marks {
    pub(super) fn load(place: Option<Arc<dyn Mark>>) -> Self {
        let bytes = place.as_ref().and_then(|it| it.load()).unwrap_or_default();
        let mut links = bytes.chunks(16).filter_map(Link::from_bytes);
        Self {
            place,
            found: links.next(),
            displaced: links
                .filter(|&it| it != Link::NONE)
                .take(DISPLACED_LOGS)
                .collect(),
        }
    }

    /// Whether this log, which is of that disk, may be one that was displaced.
    pub(super) fn has_displaced(&self, log: &Found, disk: DiskId) -> bool {
        self.displaced.iter().any(|&it| is_of(it, log, disk))
    }

    /// From the next frame on, a copy of this log as it is now is an old one.
    pub(super) fn take_back(&mut self, log: &Found, disk: DiskId) {
        self.displaced.retain(|&it| !is_of(it, log, disk));
    }

    /// The log agrees with the mark. If it has gone further, its last frames may hold a promise.
    pub(super) fn go_on(&mut self, last: Link) -> io::Result<()> {
        self.displaced.retain(|_| self.found == Some(last));
        self.store(last)
    }

    /// A life that has ended must not go on, even if the next never reaches the disk and the old disk returns.
    pub(super) fn end_life(&mut self, next: DiskId) -> io::Result<()> {
        let Some(found) = self.found else {
            // After a reboot no one knows which log was the last, so it may be that of any other disk.
            self.displaced = vec![Link {
                sequence: 0,
                checksum: next.0,
            }];
            return Ok(());
        };
        if found != Link::NONE {
            self.displaced.insert(0, found);
            self.displaced.truncate(DISPLACED_LOGS);
        }
        self.store(Link::NONE)
    }

    /// Called before a record is written. If it promises anything, every other log is an old one.
    pub(super) fn before(&mut self, body: &RecordBody) {
        let is_promise = match body {
            RecordBody::Entries { .. } | RecordBody::Reset { .. } | RecordBody::Abandon => true,
            RecordBody::HardState(it) => it.vote.is_some(),
            _ => false,
        };
        self.displaced.retain(|_| !is_promise);
    }

    /// It is always of one length, so that nothing of an earlier one is left behind it.
    pub(super) fn store(&self, last: Link) -> io::Result<()> {
        let mut links = [Link::NONE; 1 + DISPLACED_LOGS];
        links[0] = last;
        links[1..][..self.displaced.len()].copy_from_slice(&self.displaced);
        let bytes = links.map(Link::to_bytes);
        (self.place.as_ref()).map_or(Ok(()), |it| it.store(bytes.as_flattened()))
    }
}

/// No frame has the sequence 0, which stands for every disk but one.
fn is_of(displaced: Link, log: &Found, disk: DiskId) -> bool {
    match displaced.sequence {
        0 => displaced.checksum != disk.0,
        _ => log.agrees_with(displaced),
    }
}
