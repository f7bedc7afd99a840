//! The commands that list backups, and make new worlds from them.
//!
//! A restore [surveys](site) its cluster, [chooses](choice) a life and [terms] for each name, and has
//! [`reprise_past::restore`] [plan](planning) it. Only a plan that has passed the [check] is [committed](commit) to the
//! cluster's [directory]. The command then [fills](filling) each name that the record has reserved.

mod check;
mod choice;
mod commit;
mod directory;
mod filling;
mod fork;
pub(crate) mod jobs;
mod list;
mod listing;
mod orders;
pub(crate) mod outbox;
pub(crate) mod peers;
mod planning;
mod report;
mod restore;
mod rewind;
pub(crate) mod settings;
mod site;
mod terms;
mod transfer;

pub(crate) use self::fork::Fork;
pub(crate) use self::list::Backups;
pub(crate) use self::restore::Restore;
pub(crate) use self::rewind::Rewind;
