//! What one-off and live queries share: the meaning of a condition, and how to find its rows.
//!
//! A [`Scope`] binds syntax to a [`Filter`], which alone decides whether a row belongs. A filter is
//! covered by a few [`Region`]s, which are simple enough to look up in an index. They may cover too
//! much but never too little, so a poor plan is slow and not wrong.
//!
//! A filter may have [`Subquery`]s, and a [`Selection`] may keep only its first rows. A [`Resolver`]
//! reads the tables and turns both into tests against constants, so nothing else knows of them.

mod access;
mod columns;
mod cover;
mod cross;
mod datum;
mod evaluation;
mod filter;
mod fit;
mod literal;
mod names;
mod needs;
mod numbers;
mod order;
mod pattern;
mod region;
mod resolver;
mod routes;
mod scope;
mod secrecy;
mod selection;
mod subquery;
mod values;

pub(crate) use access::{Access, Halt, lookup, lookup_partial};
pub(crate) use columns::{Column, ColumnCounts, ColumnSet};
pub(crate) use cover::Cover;
pub(crate) use datum::{Datum, RowRef, is_comparable, without_option};
pub(crate) use evaluation::Hidden;
pub(crate) use filter::Filter;
pub(crate) use fit::{Merit, narrowness};
pub(crate) use literal::{check_literal, compared_float, integer_range, whole_number};
pub(crate) use names::Names;
pub use needs::MissingIndex;
pub(crate) use numbers::Numbers;
pub(crate) use order::{Edge, SortKey, Top, check_order};
pub(crate) use region::Region;
pub(crate) use reprise_types::pattern::Pattern;
pub(crate) use resolver::{Dependency, Resolver, Undo};
pub(crate) use routes::Routes;
pub(crate) use scope::{Scope, Source, cannot_compute, unknown_qualifier};
pub(crate) use secrecy::Toll;
pub(crate) use selection::Selection;
pub(crate) use subquery::{FINDS_TOO_MUCH, Found, Subject, Subquery};
pub(crate) use values::{Cut, ValueSet};
