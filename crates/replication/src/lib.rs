//! A log on three disks.

pub mod rules;
