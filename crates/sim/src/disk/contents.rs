//! What a disk holds, twice over: as a process reads it, and as a power cut would leave it.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::probe;
use reprise_wal::PADDING;

use crate::dice::Dice;

const SECTOR_BYTES: usize = 4096;

/// Which file, whatever its name is now.
pub(super) type Inode = usize;

/// A folder and its files.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents {
    pub(super) names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced: Vec<Naming>,
    pub(super) files: Vec<FileContents>,
}

/// A creation, a renaming or a removal. Each happens wholly or not at all.
#[derive(Clone, Debug)]
pub(super) struct Naming {
    pub(super) inode: Inode,
    pub(super) from: Option<String>,
    pub(super) to: Option<String>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct FileContents {
    pub(super) cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// The sectors that give an error for good, by number.
    bad: BTreeSet<usize>,
}

/// How much of what was not durable gets through a power cut.
#[derive(Clone, Copy, Debug)]
enum Luck {
    Nothing,
    Everything,
    /// Each piece of this many bytes, or each naming, on its own toss of a coin.
    Pieces(usize),
}

impl Contents {
    pub(super) fn name(&mut self, naming: Naming) {
        naming.apply(&mut self.names);
        self.unsynced.push(naming);
    }

    pub(super) fn sync_names(&mut self) {
        self.durable_names = self.names.clone();
        self.unsynced.clear();
    }

    /// Only what is certain to be there after a power cut.
    pub(super) fn durable(&self) -> Self {
        self.with(self.durable_names.clone(), |file| file.durable.clone())
    }

    /// One of the states that a power cut could leave.
    pub(super) fn after_power_cut(&self, dice: &mut Dice) -> Self {
        let mut names = self.durable_names.clone();
        let luck = Luck::draw(dice);
        for naming in &self.unsynced {
            match luck.keeps(dice) {
                true => naming.apply(&mut names),
                false => probe::reached("sim: a power cut undoes a file's naming"),
            }
        }
        self.with(names, |file| file.after_power_cut(dice))
    }

    /// Changes one bit where there is data, makes its sector unreadable, or loses a whole file. Says what it did.
    pub(super) fn damage(&mut self, dice: &mut Dice) -> Option<(String, String)> {
        let names: Vec<_> = self.names.clone().into_iter().collect();
        let (name, inode) = dice.pick_any(&names)?;
        if dice.one_in(5) {
            self.lose(|it| it == name);
            return Some((name.clone(), format!("{name} vanishes")));
        }

        let file = &mut self.files[*inode];
        let last = file
            .cached
            .iter()
            .rposition(|it| ![0, PADDING].contains(it))?;
        let offset = match dice.one_in(2) {
            true => dice.within(0..=last),
            false => last - dice.magnitude(0..=last as u64) as usize,
        };
        if dice.one_in(3) {
            return Some((name.clone(), file.spoil_sector(offset, name)));
        }
        let bit = 1 << dice.within(0..8);
        for bytes in [&mut file.cached, &mut file.durable] {
            bytes
                .iter_mut()
                .skip(offset)
                .take(1)
                .for_each(|it| *it ^= bit);
        }
        Some((
            name.clone(),
            format!("a bit flips at byte {offset} of {name}"),
        ))
    }

    /// Inverts one bit, or up to a sector, of one of the log's files. Or a sector becomes unreadable.
    pub(super) fn rot(&mut self, dice: &mut Dice) -> Option<String> {
        let mut names: Vec<_> = self.names.clone().into_iter().collect();
        names.retain(|(name, it)| name.starts_with("log-") && !self.files[*it].cached.is_empty());
        let (name, inode) = dice.pick_any(&names)?;

        let file = &mut self.files[*inode];
        let offset = dice.within(0..file.cached.len());
        if dice.one_in(4) {
            return Some(file.spoil_sector(offset, name));
        }
        let (length, bits) = match dice.one_in(2) {
            true => (1, 1 << dice.within(0..8)),
            false => (dice.magnitude(1..=4096) as usize, u8::MAX),
        };
        for bytes in [&mut file.cached, &mut file.durable] {
            (bytes.iter_mut().skip(offset).take(length)).for_each(|it| *it ^= bits);
        }
        Some(format!("{length} bytes rot at byte {offset} of {name}"))
    }

    pub(super) fn lose(&mut self, is_lost: impl Fn(&str) -> bool) {
        self.names.retain(|name, _| !is_lost(name));
        self.durable_names.retain(|name, _| !is_lost(name));
        (self.unsynced).retain(|naming| !naming.to.as_deref().is_some_and(&is_lost));
    }

    /// A disk that has these files, each holding what is `left` of it.
    fn with(
        &self,
        names: BTreeMap<String, Inode>,
        mut left: impl FnMut(&FileContents) -> Vec<u8>,
    ) -> Self {
        let mut contents = Self::default();
        for (name, inode) in names {
            let bytes = left(&self.files[inode]);
            contents.names.insert(name, contents.files.len());
            contents.files.push(FileContents {
                cached: bytes.clone(),
                durable: bytes,
                unsynced: Vec::new(),
                bad: self.files[inode].bad.clone(),
            });
        }
        contents.sync_names();
        contents
    }
}

impl Naming {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(from) = &self.from
            && names.get(from) == Some(&self.inode)
        {
            names.remove(from);
        }
        if let Some(to) = &self.to {
            names.insert(to.clone(), self.inode);
        }
    }
}

impl FileContents {
    pub(super) fn spoil_sector(&mut self, offset: usize, name: &str) -> String {
        probe::reached("sim: a sector becomes unreadable");
        self.bad.insert(offset / SECTOR_BYTES);
        format!("the sector with byte {offset} of {name} becomes unreadable")
    }

    /// Whether any of these bytes is in a bad sector.
    pub(super) fn is_bad(&self, offset: usize, length: usize) -> bool {
        let sectors = offset / SECTOR_BYTES..(offset + length).div_ceil(SECTOR_BYTES);
        length > 0 && self.bad.range(sectors).next().is_some()
    }

    pub(super) fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            put(&mut self.cached, offset, bytes);
            self.unsynced.push((offset, bytes.to_vec()));
        }
    }

    pub(super) fn sync(&mut self) {
        for (offset, bytes) in self.unsynced.drain(..) {
            put(&mut self.durable, offset, &bytes);
        }
    }

    /// As Linux does: the pages still read back, but no later sync will write them.
    pub(super) fn fail_sync(&mut self, dice: &mut Dice) {
        self.durable = self.after_power_cut(dice);
        self.durable.truncate(self.cached.len());
        self.unsynced.clear();
    }

    fn after_power_cut(&self, dice: &mut Dice) -> Vec<u8> {
        let mut bytes = self.durable.clone();
        if self.unsynced.is_empty() {
            return bytes;
        }

        // The file's new length can reach the disk before its data, and show whatever was there.
        if dice.one_in(3) && bytes.len() < self.cached.len() {
            let litter = *dice.pick(&[0, 0xff, 0x5a]);
            bytes.resize(dice.within(bytes.len()..=self.cached.len()), litter);
        }

        let luck = Luck::draw(dice);
        for (offset, written) in &self.unsynced {
            let piece_bytes = match luck {
                Luck::Pieces(size) => size.max(written.len() / 64),
                Luck::Nothing | Luck::Everything => written.len(),
            };
            for (place, piece) in written.chunks(piece_bytes).enumerate() {
                match luck.keeps(dice) {
                    true => put(&mut bytes, offset + place * piece_bytes, piece),
                    false => probe::reached("sim: a power cut loses part of a write"),
                }
            }
        }
        bytes
    }
}

impl Luck {
    fn draw(dice: &mut Dice) -> Self {
        match dice.within(0..4) {
            0 => Self::Nothing,
            1 => Self::Everything,
            _ => Self::Pieces(*dice.pick(&[1, 16, 64, 512, 4096])),
        }
    }

    fn keeps(self, dice: &mut Dice) -> bool {
        match self {
            Self::Nothing => false,
            Self::Everything => true,
            Self::Pieces(_) => dice.one_in(2),
        }
    }
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    if file.len() < end {
        file.resize(end, 0);
    }
    file[offset..end].copy_from_slice(bytes);
}
