//! Snapshots, on a disk that misbehaves.

#[expect(dead_code, reason = "some of it is only for the log's tests")]
#[path = "../../../wal/tests/log/disk.rs"]
mod disk;
mod faults;
mod fixture;
mod flipped;
mod model;
mod rig;
mod stories;
