//! What one-off and live queries share: the meaning of a condition, and how to find its rows.
//!
//! A [`Scope`] binds syntax to a [`Filter`], which alone decides whether a row belongs. A filter is
//! covered by a few [`Region`]s, which are simple enough to look up in an index. They may cover too
//! much but never too little, so a poor plan is slow and not wrong.

mod access;
mod columns;
mod datum;
mod filter;
mod literal;
mod region;
mod scope;
mod values;

pub(crate) use access::{Access, Merit, SortKey, lookup, narrowness};
pub(crate) use columns::{Column, ColumnCounts, ColumnSet};
pub(crate) use datum::{Datum, RowRef, is_comparable, without_option};
pub(crate) use filter::Filter;
pub(crate) use region::Region;
pub(crate) use scope::{Scope, Source, unknown_qualifier};
pub(crate) use values::{Cut, ValueSet};
