//! The vocabulary that every other part of Reprise shares: ids, values and schemas, how rows are
//! packed, what the log holds and what crosses a client's socket.
//!
//! Modules compile this crate to WebAssembly, so it stays small and does no I/O.

pub mod abi;
mod account;
pub mod budget;
mod column_set;
pub mod cursor;
mod data;
mod decoder;
mod error;
mod escape;
pub mod evolution;
pub mod failed_timers;
mod features;
mod guarded;
mod ids;
pub mod input;
#[cfg(feature = "json")]
pub mod json;
pub mod limits;
pub mod line_table;
pub mod membership;
mod nonce;
mod outcome;
pub mod outside;
mod packing;
pub mod pattern;
pub mod probe;
pub mod protocol;
pub mod resources;
mod revision;
pub mod row;
mod schema;
pub mod seal;
pub mod settings;
mod signature;
mod time;
mod ty;
pub mod type_names;
pub mod upgrade;
mod value;
pub mod whereabouts;
pub mod wire;
pub mod write;

pub use account::Account;
pub use bytes::Bytes;
pub use column_set::ColumnSet;
pub use data::{Blob, Data, KeyPart, describe_once};
pub use decoder::BatchDecoder;
pub use error::{Error, ErrorCode};
pub use escape::Escaped;
pub use features::Features;
pub use guarded::Guarded;
pub use ids::*;
pub use nonce::WorldNonce;
pub use outcome::{Answer, Failure, FailureKind, LogLevel, LogLine, Outcome};
pub use packing::{Malformed, Reader, write_escaped, write_length};
pub use revision::{Pledge, Revision};
pub use schema::*;
pub use signature::Signature;
pub use time::{Moment, Timestamp};
pub use ty::{Field, Type, Variant};
pub use value::Value;
