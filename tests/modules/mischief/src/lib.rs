//! A module for tests: it uses every feature of the SDK, and breaks every limit of the sandbox.

#![allow(missing_docs)]

pub mod columns;
pub mod leftovers;
pub mod misdeeds;
pub mod people;
pub mod scores;
pub mod timers;
