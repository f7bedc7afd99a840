//! A disk in memory that does all that `seam.rs` allows, and can die at any step.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use reprise_wal::{File, Folder, Mark};

#[derive(Clone, Default)]
pub(crate) struct Disk(Arc<Mutex<State>>);

#[derive(Clone, Default)]
pub(crate) struct State {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    pub(crate) mark: Option<Vec<u8>>,
    /// Every change fails once this many more have been made.
    pub(crate) steps_left: Option<u32>,
    pub(crate) room: Option<usize>,
    pub(crate) flushes: u32,
    /// So many reads fail next, with this error number.
    pub(crate) failing_reads: (u32, i32),
    /// Whether those end once a file has been synced.
    pub(crate) recovers_at_sync: bool,
    /// How each of the next reads begins, having got that far before the latest writes.
    pub(crate) early_reads: Vec<Vec<u8>>,
}

pub(crate) const EIO: i32 = 5;
pub(crate) const SECTOR: usize = 4096;

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<(usize, Vec<u8>)>,
    bad_sectors: Vec<usize>,
}

impl Inode {
    fn touch(&self, at: usize, length: usize) -> io::Result<()> {
        let is_hit = |&bad: &usize| at < (bad + 1) * SECTOR && bad * SECTOR < at + length;
        match self.bad_sectors.iter().any(is_hit) {
            true => Err(io::Error::from_raw_os_error(EIO)),
            false => Ok(()),
        }
    }
}

fn put(file: &mut Vec<u8>, at: usize, bytes: &[u8]) {
    file.resize(file.len().max(at + bytes.len()), 0xAA);
    file[at..at + bytes.len()].copy_from_slice(bytes);
}

impl State {
    fn step(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.steps_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Other)?;
        }
        Ok(())
    }
}

impl Disk {
    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Puts back the files of an earlier state, and leaves the mark alone.
    pub(crate) fn restore(&self, image: &State) {
        let mark = self.state().mark.take();
        *self.state() = image.clone();
        self.state().mark = mark;
    }

    /// Keeps an arbitrary part of what was not durable.
    pub(crate) fn cut_power(&self, mut seed: u64) {
        let mut keeps = || {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            seed >> 62 != 0
        };
        let state = &mut *self.state();
        for inode in &mut state.inodes {
            for (at, bytes) in inode.dirty.drain(..) {
                for (place, piece) in bytes.chunks(96).enumerate().filter(|_| keeps()) {
                    put(&mut inode.durable, at + place * 96, piece);
                }
            }
            inode.cached = inode.durable.clone();
        }
        let both = state.names.keys().chain(state.durable_names.keys());
        for name in both.filter(|_| keeps()).cloned().collect::<Vec<_>>() {
            match state.names.get(&name) {
                Some(&inode) => state.durable_names.insert(name, inode),
                None => state.durable_names.remove(&name),
            };
        }
        state.names = state.durable_names.clone();
        state.mark = None;
    }

    /// The files that start with `prefix` and are not empty, with their sizes.
    pub(crate) fn files(&self, prefix: &str) -> Vec<(String, usize)> {
        let state = self.state();
        let size = |inode: usize| state.inodes[inode].cached.len();
        let files = state
            .names
            .iter()
            .map(|(name, &at)| (name.clone(), size(at)));
        (files.filter(|(name, size)| name.starts_with(prefix) && *size > 0)).collect()
    }

    pub(crate) fn read(&self, name: &str) -> Vec<u8> {
        let state = self.state();
        state.inodes[state.names[name]].cached.clone()
    }

    /// Where the entry whose bytes are all `fill` is: its file, and an offset in the middle of it.
    pub(crate) fn find(&self, fill: u8) -> (String, usize) {
        let state = self.state();
        let mut places = state.names.iter().filter_map(|(name, &inode)| {
            let mut windows = state.inodes[inode].cached.windows(50);
            Some((name.clone(), windows.position(|it| it == [fill; 50])? + 25))
        });
        places.find(|it| it.0.starts_with("log-")).unwrap()
    }

    pub(crate) fn zero(&self, name: &str, range: Range<usize>) {
        let state = &mut *self.state();
        let inode = &mut state.inodes[state.names[name]];
        for bytes in [&mut inode.cached, &mut inode.durable] {
            bytes
                .iter_mut()
                .take(range.end)
                .skip(range.start)
                .for_each(|it| *it = 0);
        }
    }

    /// The sector that has this byte can no longer be read or written.
    pub(crate) fn wear_out(&self, name: &str, byte: usize) {
        let state = &mut *self.state();
        (state.inodes[state.names[name]].bad_sectors).push(byte / SECTOR);
    }

    pub(crate) fn flip(&self, name: &str, bit: usize) {
        let state = &mut *self.state();
        let inode = &mut state.inodes[state.names[name]];
        for bytes in [&mut inode.cached, &mut inode.durable] {
            if let Some(byte) = bytes.get_mut(bit / 8) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Flips a bit on the disk, and leaves the cache as it was.
    pub(crate) fn flip_under_the_cache(&self, name: &str, byte: usize) {
        let state = &mut *self.state();
        state.inodes[state.names[name]].durable[byte] ^= 1;
    }
}

impl Folder for Disk {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.state();
        if state.room == Some(0) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = state.inodes.len();
        state.inodes.push(Inode::default());
        state.names.insert(name.into(), inode);
        Ok(Box::new(Handle(self.clone(), inode)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = self.state().names.get(name).copied();
        let inode = inode.ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(Handle(self.clone(), inode)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        let inode = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state();
        state.step()?;
        state.flushes += 1;
        state.durable_names = state.names.clone();
        Ok(())
    }
}

struct Handle(Disk, usize);

impl File for Handle {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.state().inodes[self.1].cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = &mut *self.0.state();
        if let (left @ 1.., number) = &mut state.failing_reads {
            *left -= 1;
            return Err(io::Error::from_raw_os_error(*number));
        }
        state.inodes[self.1].touch(offset as usize, buffer.len())?;
        let cached = &state.inodes[self.1].cached;
        buffer.copy_from_slice(&cached[offset as usize..][..buffer.len()]);
        let early = state.early_reads.pop().unwrap_or_default();
        buffer[..early.len()].copy_from_slice(&early);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.0.state();
        state.step()?;
        let (inode, at) = (&mut state.inodes[self.1], offset as usize);
        inode.touch(at, bytes.len())?;
        let before = inode.cached.len();
        let room = state.room.map_or(usize::MAX, |room| before + room - at);
        let taken = &bytes[..bytes.len().min(room)];
        put(&mut inode.cached, at, taken);
        inode.dirty.push((at, taken.to_vec()));
        state.room = state.room.map(|room| room - (inode.cached.len() - before));
        let is_whole = taken.len() == bytes.len();
        (is_whole.then_some(())).ok_or(io::ErrorKind::StorageFull.into())
    }

    /// As on Linux, what is dirty stays.
    fn evict(&self, offset: u64, length: u64) {
        let inode = &mut self.0.state().inodes[self.1];
        let range = offset as usize..(offset + length) as usize;
        if inode.dirty.is_empty()
            && let Some(bytes) = inode.durable.get(range.clone())
        {
            inode.cached[range].copy_from_slice(bytes);
        }
    }

    /// As on Linux, a sync that fails forgets what was dirty.
    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.state();
        let dirty = std::mem::take(&mut state.inodes[self.1].dirty);
        state.step()?;
        state.flushes += 1;
        if state.recovers_at_sync {
            state.failing_reads.0 = 0;
        }
        for (at, bytes) in dirty {
            put(&mut state.inodes[self.1].durable, at, &bytes);
        }
        Ok(())
    }
}

impl Mark for Disk {
    fn load(&self) -> Option<Vec<u8>> {
        self.state().mark.clone()
    }

    fn store(&self, bytes: &[u8]) -> io::Result<()> {
        self.state().step()?;
        self.state().mark = Some(bytes.to_vec());
        Ok(())
    }
}
