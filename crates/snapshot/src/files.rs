//! The names of snapshots' files, and the moments at which a snapshot starts and ceases to exist.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use reprise_types::{Bytes, LogIndex, WorldId, probe};

use super::block::PackId;
use super::error::at;
use super::limits::MAX_MANIFEST_BYTES;
use super::manifest::Manifest;
use super::{Proof, Result, Snapshot, SnapshotError};
use reprise_wal::{File, Folder, sectors};

const FOLDER: &str = "the data folder";
const MANIFEST: &str = ".manifest";
const PROVEN: &str = ".proven";

/// What the names of a world's snapshot files begin with.
pub fn file_prefix(world: WorldId) -> String {
    format!("snapshot-{world}-")
}

pub(crate) fn stem(world: WorldId, index: LogIndex) -> String {
    format!("{}{:020}", file_prefix(world), index.0)
}

pub(super) fn manifest_name(world: WorldId, index: LogIndex, proof: Proof) -> String {
    let proof = match proof {
        Proof::Proven => PROVEN,
        Proof::Unproven => "",
    };
    format!("{}{proof}{MANIFEST}", stem(world, index))
}

pub(crate) fn is_manifest(name: &str) -> bool {
    name.ends_with(MANIFEST)
}

pub(super) fn pack_name(world: WorldId, pack: PackId) -> String {
    format!("{}{:016x}.pack", file_prefix(world), pack.0)
}

/// Every world's snapshots, the oldest first.
pub fn list(folder: &dyn Folder) -> Result<BTreeMap<WorldId, Vec<LogIndex>>> {
    Ok(snapshots_among(&folder.list().map_err(at(FOLDER))?))
}

/// One world's, in a time that does not depend on the other worlds.
pub fn list_of(folder: &dyn Folder, world: WorldId) -> Result<Vec<LogIndex>> {
    let names = folder
        .list_prefixed(&file_prefix(world))
        .map_err(at(FOLDER))?;
    Ok(snapshots_among(&names).remove(&world).unwrap_or_default())
}

fn snapshots_among(names: &[String]) -> BTreeMap<WorldId, Vec<LogIndex>> {
    let parse = |name: &String| {
        let numbers = name.strip_prefix("snapshot-")?.strip_suffix(MANIFEST)?;
        let (world, index) = numbers.trim_end_matches(PROVEN).split_once('-')?;
        Some((WorldId(world.parse().ok()?), LogIndex(index.parse().ok()?)))
    };
    let mut worlds = BTreeMap::<_, Vec<_>>::new();
    for (world, index) in names.iter().filter_map(parse).collect::<BTreeSet<_>>() {
        worlds.entry(world).or_default().push(index);
    }
    worlds
}

/// The worlds that have any snapshot file, even of a snapshot that is not whole.
pub fn worlds_with_files(folder: &dyn Folder) -> Result<BTreeSet<WorldId>> {
    let parse = |name: &String| {
        let (world, _) = name.strip_prefix("snapshot-")?.split_once('-')?;
        Some(WorldId(world.parse().ok()?))
    };
    Ok(folder
        .list()
        .map_err(at(FOLDER))?
        .iter()
        .filter_map(parse)
        .collect())
}

/// Removes all of a world's snapshot files but those of `kept`, which may include a snapshot that
/// is still being received. No [`Writer`](super::Writer) may be at work on that world.
///
/// A pack stays for as long as any manifest on the disk names it. An entry may be snapshotted twice,
/// so the manifest under a kept snapshot's name need not be the one that the caller has in mind.
pub fn remove_unused(folder: &dyn Folder, world: WorldId, kept: &[Snapshot]) -> Result<()> {
    let names = folder.list_prefixed(&file_prefix(world));
    let mut unused = BTreeSet::from_iter(names.map_err(at(FOLDER))?);
    for snapshot in kept {
        // Under any of its names, since its proof may be being recorded.
        let stem = stem(world, snapshot.label().index);
        unused.retain(|name| !name.starts_with(&stem));
        let mut packs = match packs_named_at(folder, world, snapshot.label().index) {
            // It may name any of them.
            Err(SnapshotError::Unreadable { .. }) => return Ok(()),
            packs => packs?,
        };
        packs.extend(snapshot.manifest.packs.keys());
        for pack in packs {
            unused.remove(&pack_name(world, pack));
        }
    }
    if unused.is_empty() {
        return Ok(());
    }

    // A process may have died before the kept manifest's name was durable, or the removal of an
    // older one. And no manifest may outlive its packs.
    let (manifests, rest): (Vec<_>, _) = unused.iter().partition(|name| is_manifest(name));
    for names in [manifests, rest] {
        folder.sync().map_err(at(FOLDER))?;
        (names.iter()).try_for_each(|name| folder.remove(name).map_err(at(name)))?;
    }
    Ok(())
}

/// The packs of the manifests that the disk has for one entry. A damaged manifest needs none.
fn packs_named_at(folder: &dyn Folder, world: WorldId, index: LogIndex) -> Result<Vec<PackId>> {
    let mut packs = Vec::new();
    for proof in [Proof::Proven, Proof::Unproven] {
        let name = manifest_name(world, index, proof);
        let decode = |bytes: Bytes| Manifest::decode(&name, &bytes);
        match read_manifest(folder, &name).and_then(|it| it.map(decode).transpose()) {
            Ok(manifest) => packs.extend(manifest.into_iter().flat_map(|it| it.packs.into_keys())),
            Err(SnapshotError::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(packs)
}

/// A process may have died before a manifest's name was durable.
pub(super) fn make_names_durable(folder: &dyn Folder) -> Result<()> {
    folder.sync().map_err(at(FOLDER))
}

/// Makes a snapshot cease to exist under its name, and leaves its packs.
pub(super) fn withdraw(folder: &dyn Folder, snapshot: &Snapshot) -> Result<()> {
    let name = snapshot.name();
    match folder.remove(&name) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(at(&name)(error)),
        _ => make_names_durable(folder),
    }
}

/// Makes a snapshot exist, once all its packs have been synced.
pub(super) fn publish(folder: &dyn Folder, snapshot: &Snapshot) -> Result<()> {
    let name = snapshot.name();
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

/// `None` if there is no such file.
pub(super) fn read_manifest(folder: &dyn Folder, name: &str) -> Result<Option<Bytes>> {
    let file = match folder.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened.map_err(at(name))?,
    };
    let size = file.len().map_err(at(name))?;
    if size > MAX_MANIFEST_BYTES {
        return Err(SnapshotError::damaged(name, "it is too large"));
    }
    let mut bytes = vec![0; size as usize];
    read(folder, name, &*file, 0, &mut bytes)?;
    Ok(Some(bytes.into()))
}

/// Fills `buffer` from the file that has this name. A bad sector is damage.
pub(super) fn read(
    folder: &dyn Folder,
    name: &str,
    file: &dyn File,
    offset: u64,
    buffer: &mut [u8],
) -> Result<()> {
    let bad = sectors::salvage(folder, file, offset, buffer).map_err(at(name))?;
    bad.first().map_or(Ok(()), |&start| {
        let file = name.into();
        Err(SnapshotError::Unreadable { file, start })
    })
}
