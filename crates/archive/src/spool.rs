//! The *spool*: what a node keeps in its data folder until the archive has it. It outlasts the copy that wrote it.
//!
//! Each segment, and each piece of a snapshot, has a file of its own, which appears whole and is never replaced by
//! another. Its name says where it goes. One that is damaged is dropped, and the next survey finds the gap.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::ErrorKind;
use std::sync::Arc;

use reprise_snapshot::Snapshot;
use reprise_types::{Bytes, LogIndex, WorldId, wire};
use reprise_wal::{Folder, sectors};

use crate::dispatch::{Content, Destination, Dispatch};
use crate::error::at;
use crate::log::{pack, unpack};
use crate::names::{Name, PieceName, SnapshotName};
use crate::{ArchiveError, Policy, Result, Stretch, Timeline, envelope};

/// Follows the world's id in the name of a file that is still being written.
const DRAFT: &str = "draft";

/// One world's.
#[derive(Clone)]
pub struct Spool {
    folder: Arc<dyn Folder>,
    prefix: String,
}

/// What a file of a spool holds. A life's files are sent in this order, but for the two kinds of segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spooled {
    /// A segment that memory had no room for.
    Overflow,
    /// A segment that its copy has given up. It takes no more of the disk than it did in the log.
    HandedOver,
    /// Part of a snapshot.
    Piece,
    /// A snapshot's manifest.
    Manifest,
}

/// What one turn at a spool has done.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Sent {
    /// Whether nothing was left.
    pub is_empty: bool,
    /// The last entry of a file that was dropped because it was damaged.
    pub damaged: Option<LogIndex>,
}

/// A file, by its name. An earlier release's has only its last entry there.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Item {
    life: Option<Timeline>,
    is_snapshot: bool,
    last: LogIndex,
    kind: Spooled,
    world: Option<String>,
    file: String,
}

impl Spooled {
    const ALL: [Self; 4] = [
        Self::Overflow,
        Self::HandedOver,
        Self::Piece,
        Self::Manifest,
    ];

    fn word(self) -> &'static str {
        match self {
            Self::Overflow => "overflow",
            Self::HandedOver => "handed",
            Self::Piece => "piece",
            Self::Manifest => "manifest",
        }
    }
}

impl Item {
    /// A draft is none.
    fn parse(file: String) -> Option<(WorldId, Self)> {
        let (id, rest) = file.strip_prefix(Spool::PREFIX)?.split_once('-')?;
        let mut fields = rest.splitn(5, '_');
        let (id, last) = (id.parse().ok()?, fields.next()?.parse().ok()?);
        let kind = fields.next().map_or(Some(Spooled::Overflow), |word| {
            Spooled::ALL.into_iter().find(|it| it.word() == word)
        })?;
        let span = fields.next().and_then(|it| it.split_once('-'));
        let last = span.map_or(Some(last), |it| it.1.parse().ok())?;
        let item = Self {
            life: fields.next().and_then(|it| it.parse().ok()),
            world: fields.next().filter(|it| !it.is_empty()).map(str::to_owned),
            is_snapshot: kind >= Spooled::Piece,
            last: LogIndex(last),
            kind,
            file,
        };
        Some((WorldId(id), item))
    }
}

impl Spool {
    /// What the name of each of their files begins with.
    pub const PREFIX: &str = "unsent-";

    /// Touches no file.
    pub fn new(folder: Arc<dyn Folder>, world: WorldId) -> Self {
        let prefix = format!("{}{world}-", Self::PREFIX);
        Self { folder, prefix }
    }

    /// The world of each file in the folder.
    pub fn worlds(folder: &dyn Folder) -> Result<Vec<WorldId>> {
        Ok(items(folder, Self::PREFIX)?.iter().map(|it| it.0).collect())
    }

    /// Reads every file in the folder, and gives the world and the fault of each that could not be sent.
    pub fn verify(folder: &Arc<dyn Folder>) -> Result<Vec<(WorldId, ArchiveError)>> {
        let fault = |(world, item): (WorldId, Item)| {
            let damaged = ArchiveError::damaged(&item.file, "the archive will lack what it had");
            let read = Self::new(folder.clone(), world).read(&item);
            Some((world, read.and_then(|it| it.ok_or(damaged)).err()?))
        };
        Ok(items(&**folder, Self::PREFIX)?
            .into_iter()
            .filter_map(fault)
            .collect())
    }

    /// Removes what an earlier process left half written.
    pub fn remove_drafts(folder: &dyn Folder) -> Result<()> {
        let names = (folder.list_prefixed(Self::PREFIX)).map_err(at(Self::PREFIX))?;
        let is_draft = |name: &&String| {
            name.split('-')
                .nth(2)
                .is_some_and(|it| it.starts_with(DRAFT))
        };
        (names.iter().filter(is_draft)).try_for_each(|it| remove(folder, it))
    }

    /// Gives up the room of every world's files, or of all that were not handed over. Returns the last entry that
    /// each world has lost.
    pub fn make_room(
        folder: &dyn Folder,
        spares_handed_over: bool,
    ) -> Result<BTreeMap<WorldId, LogIndex>> {
        let mut lost = BTreeMap::<WorldId, LogIndex>::new();
        // The last goes first, so that what a crash leaves is the start of a spool.
        for (world, item) in items(folder, Self::PREFIX)?.into_iter().rev() {
            if !spares_handed_over || item.kind != Spooled::HandedOver {
                remove(folder, &item.file)?;
                let last = lost.entry(world).or_default();
                *last = item.last.max(*last);
            }
        }
        Ok(lost)
    }

    /// Makes a segment durable. Only one job at a time may keep a world's segments of one kind.
    pub fn keep(&self, to: &Destination, kind: Spooled, stretch: &Stretch) -> Result<()> {
        debug_assert!(kind < Spooled::Piece, "a segment is no part of a snapshot");
        let body = pack(stretch, &self.prefix)?;
        // A release before revision 8 sends the names that sort no later than that of its log's start, which has no suffix.
        let (after, last) = (stretch.after, stretch.last());
        let before_last = LogIndex(last.0.saturating_sub(1));
        self.write(to, kind, (before_last, format!("{after}-{last}")), &body)?;
        self.folder.sync().map_err(at(&self.prefix))
    }

    /// Keeps a snapshot of the data folder's, `count` pieces at a time, unless the life has one here already. Returns the
    /// piece to go on from, if there are more. `witness` is a later part of the log, which tells its history from others.
    pub fn keep_snapshot(
        &self,
        to: &Destination,
        (snapshot, witness): (&Snapshot, &Stretch),
        policy: Policy,
        first: u32,
        count: usize,
    ) -> Result<Option<u32>> {
        let is_its_own = |it: &Item| it.kind == Spooled::Manifest && it.life == Some(to.life);
        if first == 0 && self.items()?.iter().any(is_its_own) {
            return Ok(None);
        }
        let name = SnapshotName::of(snapshot, &*self.folder, policy)?;
        let mut numbers = first..snapshot.piece_count();
        for number in numbers.by_ref().take(count) {
            let piece = PieceName::of(snapshot, number, name)?.to_string();
            let body = [
                wire::encode(&piece),
                snapshot.read_piece(&*self.folder, number)?,
            ];
            self.write(to, Spooled::Piece, (name.index, number), &body.concat())?;
        }
        if let Some(next) = numbers.next() {
            return Ok(Some(next));
        }
        self.folder.sync().map_err(at(&self.prefix))?;
        let body = [
            &wire::encode(&(name.to_string(), witness))[..],
            snapshot.manifest(),
        ];
        self.write(to, Spooled::Manifest, (name.index, 0), &body.concat())?;
        self.folder.sync().map_err(at(&self.prefix)).map(|()| None)
    }

    /// Sends and removes up to `count` files, the oldest first.
    pub fn send(&self, dispatch: &Dispatch, count: usize) -> Result<Sent> {
        let (items, mut sent, mut place) = (self.items()?, Sent::default(), 0);
        for _ in 0..count {
            let Some(item) = items.get(place) else { break };
            let of_its_life = items[place..]
                .iter()
                .take_while(|it| it.life == item.life)
                .count();
            let is_last = of_its_life == 1 || items[place + 1].is_snapshot;
            let done = match self.read(item)? {
                Some((to, _)) if dispatch.name(&to)?.is_pending() => break,
                Some((to, content)) if dispatch.deliver(&to, &content, is_last)? => 1,
                // The rest follow from this one, though the archive may have nothing to compare them with.
                Some(_) => of_its_life,
                None => {
                    sent.damaged = Some(item.last);
                    1
                }
            };
            // The last goes first, so that what a crash leaves is refused again.
            for item in items[place..place + done].iter().rev() {
                remove(&*self.folder, &item.file)?;
            }
            place += done;
        }
        sent.is_empty = place == items.len();
        Ok(sent)
    }

    fn items(&self) -> Result<Vec<Item>> {
        let items = items(&*self.folder, &self.prefix)?;
        Ok(items.into_iter().map(|it| it.1).collect())
    }

    /// An entry leads the name, and the life the body, so that an earlier release can send a segment too.
    fn write(
        &self,
        to: &Destination,
        kind: Spooled,
        (entry, detail): (LogIndex, impl Display),
        body: &[u8],
    ) -> Result<()> {
        let (prefix, kind, life) = (&self.prefix, kind.word(), to.life);
        let world = to.world.as_deref().unwrap_or_default();
        let name = format!("{prefix}{:020}_{kind}_{detail}_{life}_{world}", entry.0);
        let draft = format!("{prefix}{DRAFT}_{kind}");
        let written = self.folder.create(&draft).and_then(|file| {
            file.write_at(
                0,
                &envelope::seal(&name, &[&wire::encode(&life), body].concat()),
            )?;
            file.sync()?;
            self.folder.rename(&draft, &name)
        });
        (written.inspect_err(|_| _ = self.folder.remove(&draft))).map_err(at(&name))
    }

    /// It is `None` if the file is damaged, or has a bad sector that would hold up the rest for good. Any other failure
    /// says nothing of the file, which is tried again.
    fn read(&self, item: &Item) -> Result<Option<(Destination, Content)>> {
        let file = match self.folder.open(&item.file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file.map_err(at(&item.file))?,
        };
        let mut sealed = vec![0; file.len().map_err(at(&item.file))? as usize];
        // A bad sector reads as zeros, which break the seal.
        let bad = sectors::salvage(&*self.folder, &*file, 0, &mut sealed);
        (bad.and_then(|it| sectors::confirm(&*self.folder, &*file, &it)))
            .map_err(at(&item.file))?;
        let decode = || {
            let body = envelope::open(&item.file, &Bytes::from(sealed)).ok()?;
            let mut rest = &body[..];
            let (life, world) = (wire::take(&mut rest).ok()?, item.world.clone());
            let content = match item.kind {
                Spooled::Overflow | Spooled::HandedOver => Content::Log(unpack(rest)?),
                Spooled::Piece => {
                    let name = parse_path(&wire::take::<String>(&mut rest).ok()?)?;
                    Content::Piece(item.last, name, body.slice_ref(rest))
                }
                Spooled::Manifest => {
                    let (name, witness): (String, _) = wire::take(&mut rest).ok()?;
                    Content::Manifest(parse_path(&name)?, witness, body.slice_ref(rest))
                }
            };
            Some((Destination { world, life }, content))
        };
        Ok(decode())
    }
}

/// In the order in which they are sent.
fn items(folder: &dyn Folder, prefix: &str) -> Result<Vec<(WorldId, Item)>> {
    let names = folder.list_prefixed(prefix).map_err(at(prefix))?;
    let mut items = Vec::from_iter(names.into_iter().filter_map(Item::parse));
    items.sort();
    Ok(items)
}

fn remove(folder: &dyn Folder, name: &str) -> Result<()> {
    match folder.remove(name) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(at(name)(error)),
        _ => Ok(()),
    }
}

fn parse_path<N: Name>(path: &str) -> Option<N> {
    let (folder, file) = path.rsplit_once('/')?;
    N::parse(folder, file)
}
