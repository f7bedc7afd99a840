//! Lanternfall in several worlds. Each region runs this module, which is the whole game and two more
//! parts: a ferry to the other regions, and a shop that takes real money.

pub mod ferry;
pub mod shop;

pub use lanternfall::*;
