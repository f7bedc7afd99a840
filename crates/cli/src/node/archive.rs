//! The flags of `reprise node` that say where and how it backs its worlds up.

use std::time::Duration;

use anyhow::Result;
use humantime::parse_duration;
use reprise_archive::Policy;
use reprise_node::Archiving;

const ENTRIES_PER_TURN: usize = 512;
/// Each is 1 MiB at most.
const PIECES_PER_JOB: usize = 4;

#[derive(clap::Args)]
#[command(next_help_heading = "Backups")]
pub(super) struct ArchiveFlags {
    /// Archive every world to this folder, or to s3://BUCKET/PREFIX. It must be the same place for
    /// every node. The store's address and keys come from the AWS_* variables
    #[arg(long, value_name = "PLACE", env = "REPRISE_ARCHIVE")]
    archive: Option<String>,
    /// How often the log is archived, which is what losing the whole cluster would cost
    #[arg(long, value_name = "TIME", value_parser = interval, default_value = "5s")]
    archive_interval: Duration,
    /// The least time between two archived snapshots. A restore replays up to this much
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "10m")]
    archive_snapshot_interval: Duration,
    /// How far back it must be possible to restore
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "7d")]
    archive_retention: Duration,
    /// How much log the node keeps in memory for an archive that is failing. The rest waits on disk
    #[arg(long, value_name = "BYTES", default_value_t = 1 << 30)]
    archive_backlog_bytes: u64,
    /// How much of the disk that log leaves free, beside what the worlds need. It is dropped if they take half of that
    #[arg(long, value_name = "BYTES", default_value_t = 4 << 30)]
    archive_spare_disk_bytes: u64,
}

impl ArchiveFlags {
    pub(super) fn open(&self) -> Result<Option<Archiving>> {
        let bucket = self.archive.as_deref().map(reprise_server::open_bucket);
        Ok(bucket.transpose()?.map(|bucket| Archiving {
            bucket,
            interval: self.archive_interval,
            policy: Policy {
                snapshot_interval: self.archive_snapshot_interval,
                retention: self.archive_retention,
            },
            backlog_bytes: self.archive_backlog_bytes,
            spare_disk_bytes: self.archive_spare_disk_bytes,
            entries_per_turn: ENTRIES_PER_TURN,
            pieces_per_job: PIECES_PER_JOB,
        }))
    }
}

fn interval(text: &str) -> Result<Duration, &'static str> {
    let allowed = Duration::from_millis(10)..=Duration::from_hours(1);
    (parse_duration(text).ok().filter(|it| allowed.contains(it)))
        .ok_or("give a time from 10ms to 1h")
}
