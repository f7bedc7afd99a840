//! Each frame begins with a *recap*: the state of every world that the frames just before it changed.
//!
//! So damage to a frame loses only the bodies of its entries, and recovery knows whose they were. Most
//! recaps reach back one frame, and cost a few bytes. Some reach further, for damage to a whole sector.

use std::collections::BTreeMap;

use reprise_types::{WorldId, wire};

use super::contents::Contents;
use super::format::{EVERYTHING, Item, Lineage};
use super::limits::{LONG_RECAP_EVERY, LONG_RECAP_FRAMES};
use crate::{Record, RecordBody};

/// What the latest frames of one segment have changed.
#[derive(Default)]
pub(super) struct Recaps {
    /// The sequence of the segment's first frame.
    first: u64,
    lineage: Lineage,
    worlds: BTreeMap<WorldId, Changed>,
    /// The last frame that had a record which concerns every world.
    shared: u64,
}

/// The last frames that changed each part of a world's state.
#[derive(Default)]
struct Changed {
    summary: u64,
    anything: u64,
}

impl Recaps {
    pub(super) fn new(first: u64, lineage: Lineage) -> Self {
        Self {
            first,
            lineage,
            ..Self::default()
        }
    }

    /// Notes a record that frame `sequence` is about to apply to `contents`.
    pub(super) fn note(&mut self, record: &Record, sequence: u64, contents: &Contents) {
        let is_progress = match record.body {
            RecordBody::Lost(_)
            | RecordBody::Note(_)
            | RecordBody::Kept(_)
            | RecordBody::Founding(_)
            | RecordBody::Deleted(_) => {
                return self.shared = sequence;
            }
            RecordBody::Entries { .. } | RecordBody::Commit(_) => {
                !record.body.rewrites(contents.last_index(record.world))
            }
            _ => false,
        };
        let changed = self.worlds.entry(record.world).or_default();
        changed.anything = sequence;
        if !is_progress {
            changed.summary = sequence;
        }
    }

    /// Writes the recap of frame `sequence`. One that may be the last for a while is long.
    pub(super) fn write(
        &mut self,
        sequence: u64,
        is_idle: bool,
        contents: &Contents,
        out: &mut Vec<u8>,
    ) {
        let is_long = is_idle || sequence.is_multiple_of(LONG_RECAP_EVERY);
        let frames = if is_long { LONG_RECAP_FRAMES } else { 1 };
        let since = sequence.saturating_sub(frames);
        if since <= self.first {
            return write_everything(contents, &self.lineage, out);
        }

        wire::write(out, &frames);
        for (&world, changed) in self.worlds.iter().filter(|it| it.1.anything >= since) {
            if !contents.has(world) {
                let body = RecordBody::Forget;
                wire::write(out, &Item::Record(Record { world, body }));
                continue;
            }
            if changed.summary >= since {
                contents.summary(world).for_each(|it| wire::write(out, &it));
            }
            wire::write(out, &contents.progress(world));
        }
        if self.shared >= since {
            contents.shared().for_each(|item| wire::write(out, &item));
        }
        if is_long {
            self.worlds.retain(|_, changed| changed.anything >= since);
        }
    }
}

/// A recap that reaches a segment's first frame stands in for that frame's, which is of everything.
fn write_everything(contents: &Contents, lineage: &Lineage, out: &mut Vec<u8>) {
    wire::write(out, &EVERYTHING);
    wire::write(out, &Item::Lineage(lineage.clone()));
    for world in contents.worlds() {
        contents.summary(world).for_each(|it| wire::write(out, &it));
        wire::write(out, &contents.progress(world));
    }
    wire::write(out, &Item::Life(contents.life));
    contents.shared().for_each(|item| wire::write(out, &item));
}
