//! An archive's bucket: a folder, or a store that speaks S3. The latter is `object_store`'s.

mod folder;
mod transport;

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use reprise_archive::Bucket;
use reprise_types::{Bytes, Timestamp};
use tokio::runtime::{Builder, Runtime};

use self::folder::FolderBucket;
use crate::limits::{
    ARCHIVE_RETRIES, ARCHIVE_RETRY_TIMEOUT, MAX_ARCHIVE_FILE_BYTES, PATIENT_RETRY_TIMEOUT,
};

struct ObjectBucket {
    location: String,
    store: Box<dyn ObjectStore>,
    root: Path,
    /// Callers block on it. They are never on another runtime's threads.
    runtime: Runtime,
}

/// Opens `s3://BUCKET/PREFIX`, or a folder, without touching it. The store's address and credentials
/// come from the `AWS_*` variables.
pub fn open_bucket(location: &str) -> Result<Arc<dyn Bucket>> {
    // A node tries again by itself, and should raise its alarm meanwhile.
    open_with(
        location,
        AmazonS3Builder::from_env().with_retry(retries(ARCHIVE_RETRIES, ARCHIVE_RETRY_TIMEOUT)),
    )
}

/// The same, for a long job that must ride out a store's throttling.
pub fn open_bucket_patiently(location: &str) -> Result<Arc<dyn Bucket>> {
    open_with(
        location,
        AmazonS3Builder::from_env().with_retry(retries(usize::MAX, PATIENT_RETRY_TIMEOUT)),
    )
}

/// Whether a store has asked to be called less often. `object_store` gives its status only in words.
pub fn is_throttling(error: &reprise_archive::ArchiveError) -> bool {
    let words = error.to_string();
    words.contains("503 Service Unavailable") || words.contains("429 Too Many Requests")
}

fn retries(max_retries: usize, retry_timeout: std::time::Duration) -> RetryConfig {
    RetryConfig {
        max_retries,
        retry_timeout,
        ..RetryConfig::default()
    }
}

/// Like [`open_bucket`], with these variables in place of the process's.
pub fn open_bucket_with(location: &str, variables: &[(&str, String)]) -> Result<Arc<dyn Bucket>> {
    let mut builder =
        AmazonS3Builder::new().with_retry(retries(ARCHIVE_RETRIES, ARCHIVE_RETRY_TIMEOUT));
    for (name, value) in variables.iter().filter(|it| it.0.starts_with("AWS_")) {
        builder = builder.with_config(name.to_ascii_lowercase().parse()?, value);
    }
    open_with(location, builder)
}

fn open_with(location: &str, s3: AmazonS3Builder) -> Result<Arc<dyn Bucket>> {
    let context = || format!("cannot use {location} as an archive");
    if !location.contains("://") {
        let root = std::path::absolute(location).with_context(context)?;
        return Ok(Arc::new(FolderBucket::new(root)));
    }
    let (store, root) = locate(location, s3).with_context(context)?;
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("archive");
    let runtime = builder.enable_all().build()?;
    Ok(Arc::new(ObjectBucket {
        location: location.to_owned(),
        store,
        root,
        runtime,
    }))
}

fn locate(location: &str, s3: AmazonS3Builder) -> Result<(Box<dyn ObjectStore>, Path)> {
    match location.split_once("://") {
        Some(("s3", rest)) => {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let builder = s3
                .with_bucket_name(bucket)
                .with_http_connector(transport::Connector);
            Ok((Box::new(builder.build()?), Path::parse(prefix)?))
        }
        _ => bail!("give a folder, or `s3://BUCKET/PREFIX`"),
    }
}

impl ObjectBucket {
    fn path(&self, path: &str) -> Path {
        self.root.parts().chain(Path::from(path).parts()).collect()
    }

    fn wait<T>(&self, work: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        Ok(self.runtime.block_on(work)?)
    }
}

/// The names of those paths that are directly in the folder. A store that lists a path outside it has
/// misread the request, and may have left out others, so that is an error.
fn children<'a>(folder: &Path, paths: impl Iterator<Item = &'a Path>) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for path in paths {
        let stray = || io::Error::other(format!("the store lists {path} as part of {folder}/"));
        let mut steps = path.prefix_match(folder).ok_or_else(stray)?;
        if let (Some(name), None) = (steps.next(), steps.next()) {
            names.push(name.as_ref().to_owned());
        }
    }
    Ok(names)
}

impl Bucket for ObjectBucket {
    fn location(&self) -> Option<&str> {
        Some(&self.location)
    }

    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.wait(self.store.put(&self.path(path), bytes.into()))
            .map(drop)
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        let found = self.wait(self.store.get(&self.path(path)))?;
        match found.meta.size <= MAX_ARCHIVE_FILE_BYTES {
            true => self.wait(found.bytes()),
            false => Err(io::ErrorKind::FileTooLarge.into()),
        }
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let prefix = self.path(folder);
        // A path cannot end in a slash, so a marker with no name would lie outside the prefix. Amazon allows
        // that, but MinIO before 2024 refuses it and SeaweedFS lists another folder.
        let list = async {
            let listing = match after {
                "" => self.store.list(Some(&prefix)),
                name => {
                    let marker = self.path(&format!("{folder}/{name}"));
                    self.store.list_with_offset(Some(&prefix), &marker)
                }
            };
            listing.try_collect().await
        };
        let found: Vec<_> = self.wait(list)?;
        let mut names = children(&prefix, found.iter().map(|it| &it.location))?;
        names.retain(|name| name.as_str() > after);
        Ok(names)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = self.path(folder);
        let found = self.wait(self.store.list_with_delimiter(Some(&prefix)))?;
        children(&prefix, found.common_prefixes.iter())
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        let paths = Vec::from_iter(paths.iter().map(|path| Ok(self.path(path))));
        let remove = async {
            let removed = self.store.delete_stream(stream::iter(paths).boxed());
            let outcomes = removed.map(|outcome| match outcome {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                outcome => outcome.map(drop),
            });
            outcomes.try_collect().await
        };
        self.wait(remove)
    }

    fn date(&self, path: &str) -> io::Result<Option<Timestamp>> {
        let found = self.wait(self.store.head(&self.path(path)))?;
        Ok(Some(Timestamp(found.last_modified.timestamp_micros())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(paths: &[&str]) -> io::Result<Vec<String>> {
        let paths = Vec::from_iter(paths.iter().copied().map(Path::from));
        children(&Path::from("life/snapshots"), paths.iter())
    }

    #[test]
    fn a_listing_has_only_the_folders_own_files() {
        let paths = ["life/snapshots", "life/snapshots/1", "life/snapshots/old/2"];
        assert_eq!(listed(&paths).unwrap(), ["1"]);
    }

    #[test]
    fn a_store_that_lists_another_folder_is_not_believed() {
        for stray in ["life/log/1", "life/snapshots-old/1"] {
            let error = listed(&["life/snapshots/1", stray]).unwrap_err();
            assert!(error.to_string().contains(stray));
        }
    }
}
