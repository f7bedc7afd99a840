//! The log, on a disk that misbehaves.

mod damage;
mod disk;
mod fixture;
mod model;
mod padding;
mod seals;
mod stories;

use std::sync::Arc;

use reprise_types::{ClusterId, NodeId};
use reprise_wal::{Log, LogOptions, OpenError, Owner, Recovered};

const OWNER: Owner = Owner {
    cluster: ClusterId(7),
    node: NodeId(1),
};

fn open_as(disk: &disk::Disk, owner: Owner, bytes: u64) -> Result<(Log, Recovered), OpenError> {
    thread_local!(static OPENINGS: std::cell::Cell<u64> = const { std::cell::Cell::new(1) });
    let options = LogOptions {
        segment_bytes: bytes,
        padding_bytes: bytes % 2 * 2048,
        nonce: OPENINGS.replace(OPENINGS.get() + 1),
    };
    let disk = Arc::new(disk.clone());
    Log::open(disk.clone(), Some(disk), owner, options)
}
