//! The commands that list backups, and make new worlds from them.
//!
//! A restore [chooses](choice) a life for each name, has [`reprise_past::restore`] plan it, writes the plan's record to
//! the cluster's [directory], and then [fills](filling) each name that the record has reserved.

mod choice;
mod directory;
mod filling;
mod fork;
pub(crate) mod jobs;
mod list;
mod listing;
pub(crate) mod outbox;
pub(crate) mod peers;
mod planning;
mod report;
mod restore;
mod rewind;
pub(crate) mod settings;
mod transfer;

pub(crate) use self::fork::Fork;
pub(crate) use self::list::Backups;
pub(crate) use self::restore::Restore;
pub(crate) use self::rewind::Rewind;
