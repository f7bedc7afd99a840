//! The commands that list backups, make new worlds from them, and move tables in and out.

mod list;
mod restore;
mod rewind;
mod tables;

pub(crate) use self::list::Backups;
pub(crate) use self::restore::{Fork, Restore};
pub(crate) use self::rewind::Rewind;
pub(crate) use self::tables::{Export, Import};
