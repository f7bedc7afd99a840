//! The commands that list backups, and make new worlds from them.

mod attempt;
mod list;
pub(crate) mod outbox;
pub(crate) mod peers;
mod restore;
mod rewind;
mod site;

pub(crate) use self::list::Backups;
pub(crate) use self::restore::{Fork, Restore};
pub(crate) use self::rewind::Rewind;
