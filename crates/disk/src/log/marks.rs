//! What the mark holds: where the log ends, and where the logs that it displaced did.
//!
//! A node may start once on the wrong folder, as when its volume is not yet mounted. That ends its life. But
//! the log that it had is no older for it, and is taken back as after a reboot if it is just as it was left,
//! unless the node has since taken an entry or voted.

use std::io;
use std::sync::Arc;

use super::format::Link;
use super::limits::DISPLACED_LOGS;
use crate::{Mark, RecordBody};

pub(super) struct Marks {
    place: Option<Arc<dyn Mark>>,
    /// As it was when the log was opened.
    pub(super) found: Option<Link>,
    stored: Link,
    /// Whether what is stored names any other log.
    has_displaced: bool,
    /// The latest first.
    pub(super) displaced: Vec<Link>,
}

impl Marks {
    pub(super) fn load(place: Option<Arc<dyn Mark>>) -> Self {
        let bytes = place.as_ref().and_then(|it| it.load()).unwrap_or_default();
        let mut links = bytes.chunks(16).filter_map(Link::from_bytes);
        Self {
            place,
            found: links.next(),
            stored: Link::NONE,
            has_displaced: false,
            displaced: links
                .filter(|&it| it != Link::NONE)
                .take(DISPLACED_LOGS)
                .collect(),
        }
    }

    /// A life that has ended must not go on, even if the next never reaches the disk and the old disk returns.
    pub(super) fn end_life(&mut self) -> io::Result<()> {
        let Some(found) = self.found else {
            return Ok(());
        };
        if found != Link::NONE {
            self.displaced.insert(0, found);
            self.displaced.truncate(DISPLACED_LOGS);
        }
        self.store(Link::NONE)
    }

    /// Called before a record is written. If it promises anything, every other log is an old one.
    pub(super) fn before(&mut self, body: &RecordBody) -> io::Result<()> {
        let is_promise = match body {
            RecordBody::Entries { .. } | RecordBody::Reset { .. } | RecordBody::Abandon => true,
            RecordBody::HardState(it) => it.vote.is_some(),
            _ => false,
        };
        if !is_promise || !std::mem::take(&mut self.has_displaced) {
            return Ok(());
        }
        self.displaced.clear();
        self.store(self.stored)
    }

    /// It is always of one length, so that nothing of an earlier one is left behind it.
    pub(super) fn store(&mut self, last: Link) -> io::Result<()> {
        (self.stored, self.has_displaced) = (last, !self.displaced.is_empty());
        let mut links = [Link::NONE; 1 + DISPLACED_LOGS];
        links[0] = last;
        links[1..][..self.displaced.len()].copy_from_slice(&self.displaced);
        let bytes = links.map(Link::to_bytes);
        (self.place.as_ref()).map_or(Ok(()), |it| it.store(bytes.as_flattened()))
    }
}
