//! Stand-ins for Unix's extensions to files, which use only the standard library.
#![cfg_attr(unix, allow(dead_code, unreachable_pub))]

use std::fs::{DirBuilder, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::sync::{Mutex, PoisonError};

/// A new file takes its permissions from its folder.
pub trait OpenOptionsExt {
    /// Does nothing.
    fn mode(&mut self, _mode: u32) -> &mut Self {
        self
    }
}

impl OpenOptionsExt for OpenOptions {}

/// A new folder takes its permissions from its parent.
pub trait DirBuilderExt {
    /// Does nothing.
    fn mode(&mut self, _mode: u32) -> &mut Self {
        self
    }
}

impl DirBuilderExt for DirBuilder {}

/// Reading and writing at an offset, from any thread. Unlike Unix's, these move the file's cursor.
pub trait FileExt {
    /// Returns how many bytes were read.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Fails unless it fills the buffer.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fails unless it writes every byte.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        at(self, offset, |mut file| file.read(buffer))
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        at(self, offset, |mut file| file.read_exact(buffer))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        at(self, offset, |mut file| file.write_all(bytes))
    }
}

/// Handles may share a cursor, so one lock covers them all. No flush is made under it.
fn at<T>(mut file: &File, offset: u64, work: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
    static CURSORS: Mutex<()> = Mutex::new(());
    let _held = CURSORS.lock().unwrap_or_else(PoisonError::into_inner);
    file.seek(SeekFrom::Start(offset))?;
    work(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_that_share_a_file_each_find_their_own_bytes() {
        let file = &tempfile::tempfile().unwrap();
        std::thread::scope(|scope| {
            for thread in 0..4 {
                scope.spawn(move || {
                    for number in (0..4000_u64).skip(thread).step_by(4) {
                        let mut found = [0; 8];
                        file.write_all_at(&number.to_le_bytes(), 8 * number)
                            .unwrap();
                        file.read_exact_at(&mut found, 8 * number).unwrap();
                        assert_eq!(u64::from_le_bytes(found), number);
                    }
                });
            }
        });
        assert_eq!(file.read_at(&mut [0; 16], 8 * 3999).unwrap(), 8);
    }
}
