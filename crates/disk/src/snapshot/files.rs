//! The names of snapshots' files, and the moments at which a snapshot starts and ceases to exist.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::{Bytes, LogIndex, WorldId, probe};

use super::block::PackId;
use super::error::at;
use super::limits::MAX_MANIFEST_BYTES;
use super::{Label, Result, Snapshot, SnapshotError};
use crate::Folder;

const FOLDER: &str = "the data folder";
const MANIFEST: &str = ".manifest";

fn prefix(world: WorldId) -> String {
    format!("snapshot-{world}-")
}

pub(super) fn manifest_name(world: WorldId, index: LogIndex) -> String {
    format!("{}{:020}{MANIFEST}", prefix(world), index.0)
}

pub(super) fn pack_name(world: WorldId, pack: PackId) -> String {
    format!("{}{:016x}.pack", prefix(world), pack.0)
}

/// Every world's snapshots, the oldest first.
pub fn list(folder: &dyn Folder) -> Result<BTreeMap<WorldId, Vec<LogIndex>>> {
    let parse = |name: &String| {
        let numbers = name.strip_prefix("snapshot-")?.strip_suffix(MANIFEST)?;
        let (world, index) = numbers.split_once('-')?;
        Some((WorldId(world.parse().ok()?), LogIndex(index.parse().ok()?)))
    };
    let names = folder.list().map_err(at(FOLDER))?;
    let mut worlds = BTreeMap::<_, Vec<_>>::new();
    for (world, index) in names.iter().filter_map(parse).collect::<BTreeSet<_>>() {
        worlds.entry(world).or_default().push(index);
    }
    Ok(worlds)
}

/// Removes all of a world's snapshot files but those of `kept`, which may include a snapshot that
/// is still being received. No [`Writer`](super::Writer) may be at work on that world.
pub fn remove_unused(folder: &dyn Folder, world: WorldId, kept: &[Snapshot]) -> Result<()> {
    let names = folder.list().map_err(at(FOLDER))?.into_iter();
    let mut unused: BTreeSet<_> = names.filter(|it| it.starts_with(&prefix(world))).collect();
    for snapshot in kept {
        unused.remove(&manifest_name(world, snapshot.label().index));
        for &pack in snapshot.manifest.packs.keys() {
            unused.remove(&pack_name(world, pack));
        }
    }
    if unused.is_empty() {
        return Ok(());
    }

    // A process may have died before the kept manifest's name was durable, or the removal of an
    // older one. And no manifest may outlive its packs.
    let (manifests, rest): (Vec<_>, _) = unused.iter().partition(|name| name.ends_with(MANIFEST));
    for names in [manifests, rest] {
        folder.sync().map_err(at(FOLDER))?;
        (names.iter()).try_for_each(|name| folder.remove(name).map_err(at(name)))?;
    }
    Ok(())
}

/// A repair writes into a snapshot that already exists. If a crash cut it short of its sync, the
/// snapshot reads well now, and would be damaged again by a power cut.
pub(super) fn make_durable(folder: &dyn Folder, snapshot: &Snapshot) -> Result<()> {
    for &pack in snapshot.manifest.packs.keys() {
        let name = pack_name(snapshot.label().world, pack);
        (folder.open(&name).and_then(|file| file.sync())).map_err(at(&name))?;
    }
    folder.sync().map_err(at(FOLDER))
}

/// Makes a snapshot exist, once all its packs have been synced.
pub(super) fn publish(folder: &dyn Folder, snapshot: &Snapshot) -> Result<()> {
    let Label { world, index, .. } = snapshot.label();
    let name = manifest_name(world, index);
    let draft = format!("{name}.draft");
    let publish = || {
        let file = folder.create(&draft)?;
        file.write_at(0, snapshot.manifest())?;
        file.sync()?;
        if !probe::planted("manifest-before-packs") {
            folder.sync()?;
        }
        folder.rename(&draft, &name)?;
        folder.sync()
    };
    publish().map_err(at(&name))
}

pub(super) fn read_manifest(folder: &dyn Folder, name: &str) -> Result<Bytes> {
    let file = folder.open(name).map_err(at(name))?;
    let size = file.len().map_err(at(name))?;
    if size > MAX_MANIFEST_BYTES {
        return Err(SnapshotError::damaged(name, "it is too large"));
    }
    let mut bytes = vec![0; size as usize];
    file.read_at(0, &mut bytes).map_err(at(name))?;
    Ok(bytes.into())
}
