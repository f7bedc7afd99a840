//! Lanternfall: a small shared world of miners, crafters and traders. The README gives the rules.
//!
//! Each action is one transaction. A check that fails undoes everything before it, so the rules
//! below simply say what happens, and never clean up after themselves.

pub mod admin;
pub mod audit;
pub mod crafting;
pub mod map;
pub mod market;
pub mod mining;
pub mod people;
pub mod places;
pub mod players;
pub mod sleepers;
pub mod tables;

pub use mining::Haul;
pub use tables::*;
