//! Which parts of its past an archive can bring back.

use anyhow::Result;
use reprise_archive::{Archive, Coverage, SegmentName};
use reprise_types::{LogIndex, Timestamp, seal, wire};

use crate::{Origin, Recording};

/// A part of the past with no gap in it.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    /// Where it begins.
    pub from: Origin,
    /// Its last entry.
    pub through: LogIndex,
    /// The world's time there.
    pub until: Timestamp,
    /// How many snapshots are in it.
    pub snapshots: usize,
}

impl Reach {
    /// Every part that an archive has, the oldest first. It reads only the last segment of each.
    pub fn of(archive: &Archive) -> Result<Vec<Self>> {
        let (segments, mut reaches) = (archive.segments(LogIndex(0))?, Vec::<Self>::new());
        for origin in archive.origins()? {
            if reaches.last().is_none_or(|it| it.through < origin.index) {
                let through = Coverage::of(&segments, origin.index).through;
                let last = segments.iter().find(|it| it.last == through);
                let stamp = last.map(|name| last_stamp(archive, *name)).transpose()?;
                reaches.push(Self {
                    from: origin,
                    through,
                    until: stamp.flatten().unwrap_or(origin.time),
                    snapshots: 0,
                });
            }
            let reach = reaches.last_mut().expect("one has just been made");
            reach.snapshots += usize::from(origin.index > LogIndex(0));
            reach.until = reach.until.max(origin.time);
        }
        Ok(reaches)
    }
}

/// A batch begins with its time.
fn last_stamp(archive: &Archive, name: SegmentName) -> Result<Option<Timestamp>> {
    let entries = archive.read(name)?.entries;
    Ok((entries.iter().rev()).find_map(|entry| wire::take(&mut seal::contents(&entry.data)).ok()))
}
