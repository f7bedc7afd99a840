//! A small disk in memory.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use reprise_wal::{File, Folder};

const MAX_FILE_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(crate) struct Memory(Mutex<BTreeMap<String, Contents>>);

#[derive(Clone, Default)]
struct Contents(Arc<Mutex<Vec<u8>>>);

impl Memory {
    pub(crate) fn put(&self, name: &str, bytes: &[u8]) {
        self.create(name).unwrap().write_at(0, bytes).unwrap();
    }

    pub(crate) fn get(&self, name: &str) -> Vec<u8> {
        self.0.lock().unwrap()[name].0.lock().unwrap().clone()
    }

    fn take(&self, name: &str) -> io::Result<Contents> {
        let file = self.0.lock().unwrap().remove(name);
        Ok(file.ok_or(ErrorKind::NotFound)?)
    }
}

impl Folder for Memory {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = Contents::default();
        self.0.lock().unwrap().insert(name.into(), file.clone());
        Ok(Box::new(file))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.0.lock().unwrap().get(name).cloned();
        Ok(Box::new(file.ok_or(ErrorKind::NotFound)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().unwrap().keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.take(from)?;
        self.0.lock().unwrap().insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.take(name).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Contents {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.lock().unwrap().len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.0.lock().unwrap();
        let found = (file.get(offset as usize..)).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(found.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset.saturating_add(bytes.len() as u64);
        if end > MAX_FILE_BYTES {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut file = self.0.lock().unwrap();
        let length = file.len().max(end as usize);
        file.resize(length, 0);
        file[offset as usize..end as usize].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
