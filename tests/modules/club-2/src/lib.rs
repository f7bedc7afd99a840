//! `club-1` with wider columns, keys, parameters and results, and no migration function.

#[path = "../../club-1/src/rules.rs"]
mod rules;

type Amount = i64;
