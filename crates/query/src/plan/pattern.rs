//! Where in an index the matches of a `LIKE` are.

use super::{Cut, Datum, Pattern, ValueSet};

/// The texts that begin as the pattern does, and whether those are just the ones that match.
pub(super) fn range(pattern: &Pattern) -> (ValueSet, bool) {
    let (prefix, goes_on, takes_any_ending) = pattern.prefix();
    let datum = |bytes: Vec<u8>| Datum::Bytes(bytes.into());
    let mut past = prefix.clone();

    let span = match past.last_mut() {
        _ if !goes_on => Cut::around(datum(past)),
        None => [Cut::FIRST, Cut::LAST],
        Some(last) => {
            // No byte of UTF-8 is 255.
            *last += 1;
            [prefix, past].map(datum).map(Cut::before)
        }
    };
    (ValueSet::of([span]), takes_any_ending || !goes_on)
}
