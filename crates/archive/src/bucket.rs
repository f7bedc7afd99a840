//! All that an archive asks of the place where it is kept, and all that it assumes.
//!
//! - A file appears whole or not at all. Once `put` has succeeded it is listed, and whatever is listed is durable.
//! - A call that fails may have taken effect all the same, then or later.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use reprise_types::{Bytes, Timestamp};

/// Files under paths such as `a/b/c`. Every call blocks.
pub trait Bucket: Send + Sync {
    /// Writes a file, in place of any that has the path.
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()>;
    /// Reads a whole file.
    fn get(&self, path: &str) -> io::Result<Bytes>;
    /// The names of the files in a folder that sort after `after`, in any order.
    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>>;
    /// The names of the folders in a folder, or in `""`, in any order.
    fn folders(&self, folder: &str) -> io::Result<Vec<String>>;
    /// Removes files in any order, and does not mind if some are gone already.
    fn remove(&self, paths: &[String]) -> io::Result<()>;
    /// Removes a folder with all that it holds, if there is one.
    fn remove_folder(&self, folder: &str) -> io::Result<()> {
        let path = |name: &String| format!("{folder}/{name}");
        for inner in self.folders(folder)? {
            self.remove_folder(&path(&inner))?;
        }
        match &Vec::from_iter(self.files(folder, "")?.iter().map(path))[..] {
            [] => Ok(()),
            files => self.remove(files),
        }
    }
    /// When a file was written, by the store's own calendar, if it has one.
    fn date(&self, _path: &str) -> io::Result<Option<Timestamp>> {
        Ok(None)
    }
    /// Where another process would find it, if one could.
    fn location(&self) -> Option<&str> {
        None
    }
}

/// A bucket for tests and the simulator.
#[derive(Default)]
pub struct MemoryBucket(Mutex<BTreeMap<String, Bytes>>);

impl MemoryBucket {
    /// Every file, by its path.
    pub fn contents(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// What follows `folder` in each path that is within it.
    fn within(&self, folder: &str) -> Vec<String> {
        let prefix = format!("{folder}/").trim_start_matches('/').to_owned();
        let contents = self.contents();
        let paths = contents.range(prefix.clone()..).map(|(path, _)| path);
        Vec::from_iter(paths.map_while(|path| path.strip_prefix(&prefix).map(str::to_owned)))
    }
}

impl Bucket for MemoryBucket {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.contents().insert(path.to_owned(), bytes);
        Ok(())
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let bytes = self.contents().get(path).cloned();
        bytes.ok_or(io::ErrorKind::NotFound.into())
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let mut names = self.within(folder);
        names.retain(|name| !name.contains('/') && name.as_str() > after);
        Ok(names)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let paths = self.within(folder);
        let firsts = paths
            .iter()
            .filter_map(|path| Some(path.split_once('/')?.0.to_owned()));
        Ok(Vec::from_iter(firsts.collect::<BTreeSet<_>>()))
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        let mut contents = self.contents();
        paths.iter().for_each(|path| drop(contents.remove(path)));
        Ok(())
    }
}
