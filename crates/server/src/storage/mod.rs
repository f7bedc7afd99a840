//! Where a node's data is kept: its own folder, and the bucket of its archive.

pub(crate) mod bucket;
pub(crate) mod disk;
pub(crate) mod readmit;
pub(crate) mod verify;
