//! Wrong answers.

use std::fmt::Debug;

const MAX_EXAMPLES: usize = 10;

/// How many answers were wrong, and what was wrong with the first few.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Findings {
    pub(crate) count: u64,
    pub(crate) examples: Vec<String>,
}

impl Findings {
    pub(crate) fn add(&mut self, what: String) {
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(what);
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(MAX_EXAMPLES);
    }

    pub(crate) fn note(&mut self, check: Check) {
        check.unwrap_or_else(|what| self.add(what));
    }
}

/// Nothing, or what is wrong.
pub(crate) type Check = Result<(), String>;

pub(crate) fn same<T: PartialEq + Debug>(what: &str, found: T, expected: T) -> Check {
    match found == expected {
        true => Ok(()),
        false => Err(format!("{what} is {found:?} and should be {expected:?}")),
    }
}

/// Compares two sets of rows, and names the first difference.
pub(crate) fn same_rows<T: Ord + Debug>(
    table: &str,
    mut found: Vec<T>,
    mut expected: Vec<T>,
) -> Check {
    found.sort_unstable();
    expected.sort_unstable();
    let places = 0..found.len().max(expected.len());
    let mut pairs = places.map(|place| (found.get(place), expected.get(place)));
    match pairs.find(|(found, expected)| found != expected) {
        Some((found, expected)) => same(&format!("a row of {table}"), found, expected),
        None => Ok(()),
    }
}
