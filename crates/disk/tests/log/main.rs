//! The log, on a disk that misbehaves.

mod disk;
mod model;
mod stories;

use std::sync::Arc;

use reprise_disk::{Log, LogOptions, OpenError, Owner, Recovered};
use reprise_types::{ClusterId, NodeId};

const OWNER: Owner = Owner {
    cluster: ClusterId(7),
    node: NodeId(1),
};

fn open_as(disk: &disk::Disk, owner: Owner, bytes: u64) -> Result<(Log, Recovered), OpenError> {
    let options = LogOptions {
        segment_bytes: bytes,
    };
    let disk = Arc::new(disk.clone());
    Log::open(disk.clone(), Some(disk), owner, options)
}
