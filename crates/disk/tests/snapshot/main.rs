//! Snapshots, on a disk that misbehaves.

#[path = "../log/disk.rs"]
mod disk;
mod faults;
mod fixture;
mod model;
mod rig;
mod stories;
