//! When the node last ran, kept in the data folder so that after a reboot it can tell how long its calendar says
//! that it has been off.

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use reprise_node::CrashRecord;
use reprise_os::fs::{FileExt, HeldFolder, OpenOptionsExt};
use reprise_types::Timestamp;
use reprise_wal::is_segment;
use xxhash_rust::xxh3::xxh3_64;

use super::CrumbFiles;
use crate::limits::{LAST_TIME_TOLERANCE, LEADS_INTERVAL};

const NAME: &str = "last-time";
/// The note of a folder that began empty, until its node's calendar has settled. Its log is dated by that calendar.
const UNKNOWN: Timestamp = Timestamp(0);

/// A folder with no note, or a damaged one, goes by when its log was last written. That may be too early, which
/// makes an outage seem longer, and is safe. An empty folder has neither.
pub(super) fn read(data: &Path) -> Option<Timestamp> {
    (read_note(data).or_else(|| last_logged(data))).filter(|it| *it != UNKNOWN)
}

fn last_logged(data: &Path) -> Option<Timestamp> {
    let files = fs::read_dir(data).ok()?.flatten();
    let segments = files.filter(|it| it.file_name().to_str().is_some_and(is_segment));
    let times = segments.filter_map(|it| it.metadata().ok()?.modified().ok());
    Some(Timestamp(0) + times.max()?.duration_since(UNIX_EPOCH).ok()?)
}

fn read_note(data: &Path) -> Option<Timestamp> {
    let bytes = fs::read(data.join(NAME)).ok()?;
    let time = Timestamp(i64::from_le_bytes(*bytes.first_chunk()?));
    (seal(time) == bytes).then_some(time)
}

fn seal(time: Timestamp) -> Vec<u8> {
    let body = time.0.to_le_bytes();
    [body, xxh3_64(&body).to_le_bytes()].concat()
}

/// It overwrites a part of one sector, which needs no room, and which a power cut leaves old or new.
fn write(data: &Path, time: Timestamp) -> io::Result<()> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    let (file, bytes) = (options.open(data.join(NAME))?, seal(time));
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}

/// Writes the file whenever it is out of date. A disk that fails is the log's to report.
pub(crate) async fn keep_last_time(record: Arc<CrumbFiles>, data: HeldFolder) {
    let mut written: Option<Timestamp> = None;
    loop {
        let unknown = record.last_time().is_none().then_some(UNKNOWN);
        if let Some(time) = record.time().or(unknown)
            && written.is_none_or(|it| time.since(it).max(it.since(time)) > LAST_TIME_TOLERANCE)
        {
            let data = data.clone();
            let job = tokio::task::spawn_blocking(move || write(data.path(), time));
            written = matches!(job.await, Ok(Ok(()))).then_some(time);
        }
        tokio::time::sleep(LEADS_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_file_is_believed() {
        let folder = tempfile::tempdir().unwrap();
        for damaged in [&[][..], &[0; 16], &[1; 100]] {
            fs::write(folder.path().join(NAME), damaged).unwrap();
            assert_eq!(read(folder.path()), None);
        }

        write(folder.path(), Timestamp(7)).unwrap();

        assert_eq!(read(folder.path()), Some(Timestamp(7)));
    }

    #[test]
    fn a_folder_with_no_note_goes_by_its_log() {
        let folder = tempfile::tempdir().unwrap();
        for (name, seconds) in [("log-0000000001", 5), ("log-0000000002", 9), ("pid", 70)] {
            let file = fs::File::create(folder.path().join(name)).unwrap();
            let time = UNIX_EPOCH + std::time::Duration::from_secs(seconds);
            file.set_modified(time).unwrap();
        }
        assert_eq!(read(folder.path()), Some(Timestamp(9_000_000)));
        write(folder.path(), UNKNOWN).unwrap();
        assert_eq!(read(folder.path()), None);

        write(folder.path(), Timestamp(7)).unwrap();

        assert_eq!(read(folder.path()), Some(Timestamp(7)));
    }
}
