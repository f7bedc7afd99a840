//! A disk that does the worst that `reprise_wal::Folder` allows, and the mark that sits beside it.

mod contents;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_types::probe;
use reprise_wal::{File, Folder, Mark};

use self::contents::{Contents, Inode, Naming};
use crate::dice::Dice;

/// What a bad sector gives.
const EIO: i32 = 5;

/// A handle on one machine's disk. Clones share it.
#[derive(Clone)]
pub(crate) struct Disk(Arc<Mutex<Device>>);

/// A copy of a disk, to be put back later.
#[derive(Clone, Default)]
pub(crate) struct Image(Contents);

struct Device {
    contents: Contents,
    mark: Option<Vec<u8>>,
    /// How many more operations succeed before the machine stops.
    fuse: Option<u32>,
    /// Whether the fuse burns only at syncs of the folder, which are rare and delicate.
    is_fuse_slow: bool,
    has_blown: bool,
    /// How many more operations succeed before one fails.
    error_in: Option<u32>,
    has_erred: bool,
    is_full: bool,
    /// What it says that it has left, if that is little.
    free_bytes: Option<u64>,
    /// Whether it says that nothing is free while it is full, and does not just fail.
    shows_fullness: bool,
    dice: Dice,
}

struct OpenFile(Disk, Inode);

impl Disk {
    pub(crate) fn new(image: Image, dice: Dice) -> Self {
        Self(Arc::new(Mutex::new(Device {
            contents: image.0,
            mark: None,
            fuse: None,
            is_fuse_slow: false,
            has_blown: false,
            error_in: None,
            has_erred: false,
            is_full: false,
            free_bytes: None,
            shows_fullness: true,
            dice,
        })))
    }

    /// Only what is certain to survive a power cut now.
    pub(crate) fn durable(&self) -> Image {
        Image(self.device().contents.durable())
    }

    /// What a backup of the running machine would hold.
    pub(crate) fn back_up(&self) -> Image {
        let Device { contents, dice, .. } = &mut *self.device();
        Image(contents.after_power_cut(dice))
    }

    /// Replaces everything but the mark.
    pub(crate) fn restore(&self, image: Image) {
        self.device().contents = image.0;
    }

    /// Takes on what another disk holds, and its mark.
    pub(crate) fn copy_from(&self, other: &Self) {
        let (mut device, other) = (self.device(), other.device());
        (device.contents, device.mark) = (other.contents.clone(), other.mark.clone());
    }

    pub(crate) fn cut_power(&self) {
        self.restore(self.back_up());
        self.device().mark = None;
    }

    /// Spoils one file, and says which and how, unless there is nothing to spoil.
    pub(crate) fn damage(&self) -> Option<(String, String)> {
        let Device { contents, dice, .. } = &mut *self.device();
        contents.damage(dice)
    }

    /// Spoils part of the log, and says how, unless there is none.
    pub(crate) fn rot(&self) -> Option<String> {
        let Device { contents, dice, .. } = &mut *self.device();
        contents.rot(dice)
    }

    /// Makes the sector with this byte unreadable, and says so.
    pub(crate) fn spoil_sector(&self, name: &str, offset: u64) -> String {
        let contents = &mut self.device().contents;
        contents.files[contents.names[name]].spoil_sector(offset as usize, name)
    }

    /// The name and length of a file that ends in much of the log's padding.
    pub(crate) fn end_of_long_padding(&self) -> Option<(String, u64)> {
        let contents = &self.device().contents;
        contents.names.iter().find_map(|(name, &inode)| {
            let bytes = &contents.files[inode].cached;
            (bytes.ends_with(&[reprise_wal::PADDING; 10 << 10]))
                .then(|| (name.clone(), bytes.len() as u64))
        })
    }

    pub(crate) fn lose_files(&self, prefix: &str) {
        self.device().contents.lose(|name| name.starts_with(prefix));
    }

    pub(crate) fn set_full(&self, is_full: bool) {
        self.device().is_full = is_full;
    }

    pub(crate) fn hide_fullness(&self) {
        self.device().shows_fullness = false;
    }

    pub(crate) fn set_free_bytes(&self, bytes: Option<u64>) {
        self.device().free_bytes = bytes;
    }

    pub(crate) fn is_full(&self) -> bool {
        self.device().is_full
    }

    /// After so many more operations nothing has any effect, as if the process had died just then.
    pub(crate) fn light_fuse(&self, operations: u32) {
        let mut device = self.device();
        (device.fuse, device.is_fuse_slow) = (Some(operations), false);
    }

    /// The same, counting only syncs of the folder.
    pub(crate) fn light_slow_fuse(&self, syncs: u32) {
        let mut device = self.device();
        (device.fuse, device.is_fuse_slow) = (Some(syncs), true);
    }

    pub(crate) fn has_blown(&self) -> bool {
        self.device().has_blown
    }

    /// Fails the operation that follows so many more.
    pub(crate) fn fail_after(&self, operations: u32) {
        self.device().error_in = Some(operations);
    }

    /// Whether the running process has been given an error, and so has a reason to stop.
    pub(crate) fn has_erred(&self) -> bool {
        self.device().has_erred
    }

    /// Calls off the faults that have not struck yet.
    pub(crate) fn disarm(&self) {
        let mut device = self.device();
        (device.fuse, device.error_in) = (None, None);
    }

    /// Forgets the faults that the last process met.
    pub(crate) fn reset(&self) {
        let mut device = self.device();
        (device.has_blown, device.has_erred) = (false, false);
    }

    fn device(&self) -> MutexGuard<'_, Device> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Counts an operation that changes something, which is where the armed faults strike.
    fn operate(&self) -> io::Result<MutexGuard<'_, Device>> {
        let mut device = self.device();
        device.burn_fuse()?;
        device.roll_error()?;
        Ok(device)
    }
}

impl Device {
    fn burn_fuse(&mut self) -> io::Result<()> {
        self.has_blown |= !self.is_fuse_slow && count_down(&mut self.fuse);
        match self.has_blown {
            true => Err(io::Error::other("the machine has stopped")),
            false => Ok(()),
        }
    }

    fn roll_error(&mut self) -> io::Result<()> {
        if count_down(&mut self.error_in) {
            self.has_erred = true;
            return Err(io::Error::other("the simulated disk failed"));
        }
        Ok(())
    }

    fn no_room(&mut self) -> io::Error {
        probe::reached("sim: a full disk refuses a write");
        ErrorKind::StorageFull.into()
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        let inode = self.contents.names.get(name).copied();
        inode.ok_or_else(|| ErrorKind::NotFound.into())
    }
}

/// Says whether the count has just run out.
fn count_down(count: &mut Option<u32>) -> bool {
    let has_run_out = *count == Some(0);
    *count = count.and_then(|left| left.checked_sub(1));
    has_run_out
}

impl Folder for Disk {
    fn free_bytes(&self) -> Option<u64> {
        let device = self.device();
        (device.is_full && device.shows_fullness)
            .then_some(0)
            .or(device.free_bytes)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut device = self.operate()?;
        if device.is_full && device.dice.one_in(2) {
            return Err(device.no_room());
        }
        let inode = device.contents.files.len();
        device.contents.files.push(Default::default());
        let (from, to) = (None, Some(name.to_owned()));
        device.contents.name(Naming { inode, from, to });
        Ok(Box::new(OpenFile(self.clone(), inode)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = self.device().inode(name)?;
        Ok(Box::new(OpenFile(self.clone(), inode)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let Device { contents, dice, .. } = &mut *self.device();
        let mut names: Vec<String> = contents.names.keys().cloned().collect();
        names.sort_by_cached_key(|_| dice.number());
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.operate()?;
        let inode = device.inode(from)?;
        let (from, to) = (Some(from.to_owned()), Some(to.to_owned()));
        device.contents.name(Naming { inode, from, to });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut device = self.operate()?;
        let inode = device.inode(name)?;
        let (from, to) = (Some(name.to_owned()), None);
        device.contents.name(Naming { inode, from, to });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let device = &mut *self.device();
        device.has_blown |= device.is_fuse_slow && count_down(&mut device.fuse);
        device.burn_fuse()?;
        device.roll_error()?;
        device.contents.sync_names();
        Ok(())
    }
}

impl File for OpenFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.device().contents.files[self.1].cached.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let device = self.0.device();
        let (file, start) = (&device.contents.files[self.1], offset as usize);
        if file.is_bad(start, buffer.len()) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let found = file.cached.get(start..start + buffer.len());
        buffer.copy_from_slice(found.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let device = &mut *self.0.operate()?;
        let file = &mut device.contents.files[self.1];
        let start = offset as usize;
        if file.is_bad(start, bytes.len()) {
            device.has_erred = true;
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let room = file.cached.len().saturating_sub(start);
        if device.is_full && bytes.len() > room {
            file.write(start, &bytes[..device.dice.within(room..bytes.len())]);
            return Err(device.no_room());
        }
        file.write(start, bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let device = &mut *self.0.device();
        device.burn_fuse()?;
        let result = device.roll_error();
        let file = &mut device.contents.files[self.1];
        match result {
            Ok(()) => file.sync(),
            Err(_) => {
                probe::reached("sim: a sync fails");
                file.fail_sync(&mut device.dice);
            }
        }
        result
    }
}

impl Mark for Disk {
    fn load(&self) -> Option<Vec<u8>> {
        self.device().mark.clone()
    }

    fn store(&self, bytes: &[u8]) -> io::Result<()> {
        self.operate()?.mark = Some(bytes.to_vec());
        Ok(())
    }
}
