//! What a unit test tells a part of the archiver about its copy.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::Archiving;
use reprise_archive::{Archive, MemoryBucket, Policy, Timeline};
use reprise_types::{Epoch, LogIndex};

use super::{Brief, Holdings};

pub(super) const INTERVAL: Duration = Duration::from_secs(5);

/// Its log is empty, and so is its archive.
pub(super) fn as_a_replica(turn: impl FnOnce(&Brief<'_>)) {
    let (bucket, last) = (Arc::new(MemoryBucket::default()), LogIndex(0));
    let brief = Brief {
        archive: &Archive::new(bucket.clone(), "w", Timeline::first(7)),
        settings: &Archiving {
            bucket,
            interval: INTERVAL,
            policy: Policy {
                snapshot_interval: INTERVAL,
                retention: INTERVAL,
            },
            backlog_bytes: 0,
            spare_disk_bytes: 0,
            entries_per_turn: 1,
            pieces_per_job: 1,
        },
        copy: &Holdings {
            log: &Default::default(),
            commit: last,
            shown: None,
            proven: None,
            epoch: Epoch(2),
            is_primary: false,
            last: None,
            held: None,
            is_urgent: false,
            dispensable: last,
        },
    };
    turn(&brief);
}
