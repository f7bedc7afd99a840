//! Whether `reprise node lost` would let a world go on without entries that its archive has.
//!
//! Only committed entries are archived, and each was on two voters' disks. So if every voter but one has answered, and
//! all their logs end before the archive does, one of those disks is an old one.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use reprise_archive::{Bucket, Timeline};
use reprise_node::survey::{Condition, DIRECTORY_NAME, Holding, Survey};
use reprise_types::membership::EntryId;
use reprise_types::{LogIndex, NodeId, WorldId};

use super::account::archived_as;
use crate::backup::jobs::side_by_side;
use crate::past::lives;

/// How many worlds are looked up at once.
const JOBS: u8 = 32;
/// An archive that has answered for no world in this long counts as down.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(20);

/// A world that has no primary, and that the declaration would let go on.
pub(super) struct Waiting {
    name: String,
    nonce: u64,
    /// Where the best log of its other voters ends.
    last: EntryId,
}

/// Leaves out a world that would stop all the same, since `reprise recover` then compares it with the archive.
pub(super) fn waiting_worlds(
    survey: &Survey,
    lost: &BTreeMap<NodeId, String>,
) -> BTreeMap<WorldId, Waiting> {
    let mut copies = BTreeMap::<WorldId, BTreeMap<NodeId, &Holding>>::new();
    for inventory in &survey.0 {
        for copy in inventory.copies.iter().filter(|it| it.last.index.0 > 0) {
            let of_world = copies.entry(copy.world).or_default();
            of_world.insert(inventory.node, copy);
        }
    }
    let waiting = |(world, name): (WorldId, &str)| {
        let copies = copies.get(&world)?;
        let best = copies.values().max_by_key(|it| it.last)?;
        let missing = Vec::from_iter(best.voters.iter().filter(|it| !copies.contains_key(it)));
        if !matches!(missing[..], [node] if lost.contains_key(node))
            || copies.values().any(|it| it.condition == Condition::Led)
        {
            return None;
        }
        let voters = best.voters.iter().filter_map(|it| copies.get(it));
        let last = voters.map(|it| it.last).max()?;
        let (name, nonce) = archived_as(name, copies.values().find_map(|it| it.nonce), survey)?;
        let name = name.to_owned();
        Some((world, Waiting { name, nonce, last }))
    };
    survey.worlds().filter_map(waiting).collect()
}

/// Where the archive of each waiting world ends.
#[derive(Default)]
pub(super) struct ArchiveEnds {
    ends: BTreeMap<WorldId, (Timeline, EntryId)>,
    /// Why some worlds were not looked up, if any was not.
    pub(super) problem: Option<String>,
}

impl ArchiveEnds {
    pub(super) fn read(bucket: Arc<dyn Bucket>, worlds: BTreeMap<WorldId, Waiting>) -> Self {
        let (count, (sender, answers)) = (worlds.len(), mpsc::channel());
        let reader = thread::spawn(move || {
            let look_up = |(id, world)| Ok(sender.send((id, end_of(&bucket, &world))).is_ok());
            _ = side_by_side(worlds, JOBS, look_up);
        });
        let (mut found, mut deadline) = (Self::default(), Instant::now() + ARCHIVE_TIMEOUT);
        for _ in 0..count {
            match answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok((world, Ok(end))) => {
                    found.ends.extend(end.map(|it| (world, it)));
                    deadline = Instant::now() + ARCHIVE_TIMEOUT;
                }
                Ok((_, Err(problem))) => found.problem = Some(format!("{problem:#}")),
                Err(_) => {
                    (found.problem).get_or_insert_with(|| "it does not answer".to_owned());
                    return found;
                }
            }
        }
        reader.join().expect("reading does not panic");
        found
    }

    /// A line for each world whose archive has more. The worlds must have been surveyed after the archive was read,
    /// since one may have gone on meanwhile.
    pub(super) fn losses(&self, worlds: &BTreeMap<WorldId, Waiting>) -> Vec<String> {
        let loss = |(id, Waiting { name, last, .. }): (&WorldId, &Waiting)| {
            let (life, _) = self.ends.get(id).filter(|(_, end)| end > last)?;
            Some(match *id {
                WorldId::DIRECTORY => format!(
                    "{DIRECTORY_NAME}: the archive has later changes, which may have created worlds, closed them or \
                     revoked tokens"
                ),
                _ => format!(
                    "{name}: the archive has later writes, which `reprise restore --world {name} --life {life} \
                     --as NAME` brings back"
                ),
            })
        };
        worlds.iter().filter_map(loss).collect()
    }
}

/// The epoch counts too, since a longer log may end in entries that were never committed.
fn end_of(bucket: &Arc<dyn Bucket>, world: &Waiting) -> Result<Option<(Timeline, EntryId)>> {
    let archive = lives::latest_of(bucket, &world.name, world.nonce)?;
    // Listing from the newest snapshot on spares a long history.
    let snapshot = archive.snapshots()?.pop().map_or(0, |it| it.index.0);
    let mut segments = archive.segments(LogIndex(snapshot.saturating_sub(1)))?;
    if segments.is_empty() {
        segments = archive.segments(LogIndex(0))?;
    }
    let Some(segment) = segments.pop() else {
        return Ok(None);
    };
    let (index, last) = (segment.last, archive.read(segment)?.entries.pop());
    let epoch = last.map(|it| it.epoch);
    Ok(epoch.map(|epoch| (archive.life(), EntryId { epoch, index })))
}
