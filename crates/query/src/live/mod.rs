//! Queries that are kept up to date.
//!
//! A [`LiveQuery`] loads its rows once. After that [`Feeds`] turns each batch of changes into
//! operations for the queries that they touch, and the [`Past`] that a [`History`] keeps does
//! the same for a client that has been away.

mod anchor;
mod carry;
mod change_log;
mod feeds;
mod history;
mod join;
mod matcher;
mod merge;
mod open;
mod outbox;
mod past;
mod query;
mod segment;
mod step;

pub use carry::Passage;
pub use change_log::ChangeLog;
pub use feeds::Feeds;
pub use history::History;
pub use merge::merge_delta;
pub use open::FeedId;
pub use outbox::FeedChanges;
pub use past::Past;
pub use query::LiveQuery;
