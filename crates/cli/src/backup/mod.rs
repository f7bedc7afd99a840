//! The commands that list backups, and make new worlds from them.

mod ambiguity;
mod attempt;
mod deleted;
mod departures;
mod fork;
pub(crate) mod jobs;
mod left_behind;
mod list;
pub(crate) mod outbox;
mod outsiders;
pub(crate) mod peers;
mod plan;
mod report;
mod restore;
mod rewind;
pub(crate) mod settings;
mod steps;
mod transfer;
mod unopened;

pub(crate) use self::fork::Fork;
pub(crate) use self::list::Backups;
pub(crate) use self::restore::Restore;
pub(crate) use self::rewind::Rewind;
