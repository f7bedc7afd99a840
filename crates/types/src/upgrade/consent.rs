//! What a publisher allows. A publish carries one list of consents: the plain names of what it may destroy, and
//! others with a prefix that no table or column can have.

use std::collections::BTreeSet;

const WAIVER_PREFIX: &str = "unused:";
const REUSE_PREFIX: &str = "reuse:";

/// What [`reuse`] takes for every name.
pub const ALL_NAMES: &str = "*";

/// The consent that lets a migration function or a former name go unused.
pub fn waiver(name: &str) -> String {
    format!("{WAIVER_PREFIX}{name}")
}

/// The consent that lets a `table.column`, every column of a `table`, or [`ALL_NAMES`] change its meaning.
pub fn reuse(name: &str) -> String {
    format!("{REUSE_PREFIX}{name}")
}

/// Whether a consent allows something to be destroyed.
pub fn is_destructive(consent: &str) -> bool {
    !consent.starts_with(WAIVER_PREFIX) && !consent.starts_with(REUSE_PREFIX)
}

pub(super) fn may_reuse(consents: &BTreeSet<&str>, table: &str, column: &str) -> bool {
    let names = [ALL_NAMES, table, &format!("{table}.{column}")];
    names.iter().any(|name| consents.contains(&*reuse(name)))
}

pub(super) fn reuse_advice(names: &[String]) -> String {
    format!(
        "Choose another name, or if no such client is left or the meaning is the same, add --reuse {}",
        names.join(",")
    )
}
