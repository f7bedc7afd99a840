//! The calendar's [`Leads`] in the data folder, for a process that starts without its mark on a machine that has kept
//! running.
//!
//! Shared memory has the latest, and this file follows a moment later. It is never synced, since a reboot voids it.

use std::fs::{self, OpenOptions};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use reprise_node::Leads;
use reprise_os::fs::{FileExt, HeldFolder, OpenOptionsExt};
use reprise_os::machine;
use reprise_types::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::CrumbFiles;
use crate::limits::{LEADS_INTERVAL, LEADS_TOLERANCE};

const NAME: &str = "leads";

/// What is the same for two processes only if one steady clock has run through both and the time between.
pub(crate) fn steady_clock_id(generation: u64) -> Option<u64> {
    let clock = machine::boot_id()? + &machine::clock_offsets().unwrap_or_default();
    Some(xxh3_64(
        &[clock.as_bytes(), &generation.to_le_bytes()].concat(),
    ))
}

/// The leads over that steady clock, unless the file is missing, damaged or of another.
pub(super) fn read(data: &Path, clock_id: u64) -> Option<Leads> {
    let bytes = fs::read(data.join(NAME)).ok()?;
    let [baseline, accepted, _] = bytes.as_chunks().0 else {
        return None;
    };
    let [baseline, accepted] = [baseline, accepted].map(|it| Timestamp(i64::from_le_bytes(*it)));
    // Counting a disagreement afresh only makes worlds wait for it again.
    let leads = Leads {
        baseline,
        accepted,
        disagreement: Duration::ZERO,
    };
    (seal(leads, clock_id) == bytes).then_some(leads)
}

fn seal(leads: Leads, clock_id: u64) -> Vec<u8> {
    let body = [leads.baseline, leads.accepted].map(|it| it.0.to_le_bytes());
    let checksum = xxh3_64_with_seed(body.as_flattened(), clock_id);
    [body.as_flattened(), &checksum.to_le_bytes()].concat()
}

/// It overwrites in place, which seldom needs room.
fn write(data: &Path, leads: Leads, clock_id: u64) -> io::Result<()> {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    let (file, bytes) = (options.open(data.join(NAME))?, seal(leads, clock_id));
    file.write_all_at(&bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

/// Two readings of one lead differ a little, since its two clocks are not read at once.
fn is_near(one: Leads, other: Leads) -> bool {
    let pairs = [
        (one.baseline, other.baseline),
        (one.accepted, other.accepted),
    ];
    (pairs.iter()).all(|&(one, other)| one.since(other).max(other.since(one)) <= LEADS_TOLERANCE)
}

/// Writes the file whenever the leads have changed. A disk that fails is the log's to report.
pub(crate) async fn keep_leads(record: Arc<CrumbFiles>, data: HeldFolder) {
    let mut written = None;
    loop {
        if let Some((clock_id, leads)) = record.machine_leads()
            && !written.is_some_and(|it| is_near(it, leads))
        {
            let data = data.clone();
            let job = tokio::task::spawn_blocking(move || write(data.path(), leads, clock_id));
            written = matches!(job.await, Ok(Ok(()))).then_some(leads);
        }
        tokio::time::sleep(LEADS_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_file_of_the_same_steady_clock_is_believed() {
        let (folder, baseline, accepted) =
            (tempfile::tempdir().unwrap(), Timestamp(7), Timestamp(-5));
        let (data, leads) = (
            folder.path(),
            Leads {
                baseline,
                accepted,
                disagreement: Duration::ZERO,
            },
        );
        for damaged in [&[][..], &[0; 24], &[1; 100]] {
            fs::write(data.join(NAME), damaged).unwrap();
            assert_eq!(read(data, 1), None);
        }

        write(data, leads, 1).unwrap();

        assert_eq!([read(data, 1), read(data, 2)], [Some(leads), None]);
    }
}
