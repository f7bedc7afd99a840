//! Queries that are kept up to date.
//!
//! A [`LiveQuery`] loads its rows once. After that [`Feeds`] turns each batch of changes into
//! operations for the queries that they touch, and the [`Past`] that a [`History`] keeps does
//! the same for a client that has been away.
//!
//! A query is *plain* if it gives whole rows under conditions on constants. Any other is *derived*:
//! it has subqueries, a limit, or columns of its own. `derived` follows one as a chain of `probes`, which keep
//! what its subqueries have found, its first rows, or its bound among other ranks.

mod allowance;
mod anchor;
pub(crate) mod audit;
mod batch;
mod boxes;
mod brief;
mod buckets;
mod by_feed;
mod carry;
mod change_log;
mod derived;
mod events;
mod feeds;
mod finder;
mod form;
mod hiding;
mod history;
mod join;
mod link;
mod matcher;
mod merge;
mod open;
mod origin;
mod outbox;
mod past;
mod probes;
mod query;
mod replay;
mod sampling;
mod segment;
mod semijoin;
mod shared_resumes;
mod sorted;
mod step;
mod usage;
mod watchers;
mod ways;
mod work_budget;

pub use carry::Passage;
pub use change_log::ChangeLog;
pub use derived::Loader;
pub use events::{EventDelivery, FeedEvents, unstamped};
pub use feeds::Feeds;
pub use history::History;
pub use merge::merge_delta;
pub use open::FeedId;
pub(crate) use origin::{Origin, Text};
pub use outbox::FeedChanges;
pub use past::Past;
pub use query::LiveQuery;
pub(crate) use sampling::Sampling;
pub use sampling::{Digests, Sample};
pub use shared_resumes::SharedResumes;
pub use step::Event;
pub use usage::{Cost, Holdings};
pub use watchers::{Lease, Memory, Watcher};
pub use work_budget::{Hurry, WorkLimits};
