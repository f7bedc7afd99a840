//! The fault test's module. Every transaction that commits adds a [`Deed`] to a hash chain, saying
//! what it was and what it read, so the world's whole serial history can be read back and replayed.
//!
//! Every column that a client reads is a `u64` or an identity, so that a row can be packed again
//! from its JSON.

#![allow(missing_docs)]

mod plan;
pub mod rules;
mod tables;

use reprise_module::prelude::*;

pub use plan::*;
pub use tables::*;

changing_tables!();
