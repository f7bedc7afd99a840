//! The bucket that a plan reads, which remembers a request that has failed.
//!
//! The planner goes on without many facts that an archive lacks, such as what follows the point. A store that fails to
//! answer must not pass for one that lacks them, wherever that is asked. So a plan that has met such a failure is void.

use std::io::{self, ErrorKind};
use std::sync::{Arc, OnceLock};

use reprise_archive::Bucket;
use reprise_types::{Bytes, Timestamp};

use crate::limits::READ_TRIES;
use crate::restore::Refusal;

pub(super) struct WatchedBucket {
    inner: Arc<dyn Bucket>,
    /// The first.
    failure: OnceLock<String>,
}

impl WatchedBucket {
    pub(super) fn new(inner: Arc<dyn Bucket>) -> Self {
        let failure = OnceLock::new();
        Self { inner, failure }
    }

    /// Fails if any request has.
    pub(super) fn check(&self) -> Result<(), Refusal> {
        self.failure.get().map_or(Ok(()), |failure| {
            Err(Refusal::Archive(format!(
                "the archive did not answer, so nothing has been changed: {failure}. Run this again. If one file can never \
                 be read, move it out of the archive"
            )))
        })
    }

    /// A file system is asked again. A store's client has done that already.
    fn read<T>(&self, path: &str, request: impl Fn(&dyn Bucket) -> io::Result<T>) -> io::Result<T> {
        let mut tries = 0;
        loop {
            tries += 1;
            match request(&*self.inner) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Err(error),
                Err(error) if error.raw_os_error().is_some() && tries < READ_TRIES => {}
                Err(error) => {
                    self.failure.get_or_init(|| format!("{path}: {error}"));
                    return Err(error);
                }
                answer => return answer,
            }
        }
    }
}

impl Bucket for WatchedBucket {
    fn get(&self, path: &str) -> io::Result<Bytes> {
        self.read(path, |it| it.get(path))
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.read(folder, |it| it.files(folder, after))
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.read(folder, |it| it.folders(folder))
    }

    fn date(&self, path: &str) -> io::Result<Option<Timestamp>> {
        self.read(path, |it| it.date(path))
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &[String]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }
}
