//! What the players of every client write down.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::Deserialize;

pub(crate) type Notes = Vec<Note>;

/// The other clients' programs print each as a JSON array, on a line of its own.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Note {
    pub(crate) kind: Kind,
    pub(crate) account: u32,
    /// When the wait began, in Unix milliseconds.
    pub(crate) began: f64,
    pub(crate) wait_ms: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Kind {
    /// From dialling to having the view.
    Entered,
    Committed,
    Refused,
    /// From leaving a node to having the view back, because of an invitation.
    Invited,
    /// The same, for any other reason.
    Left,
    /// A call failed or is unknown, or was committed and is not in the cache.
    Wrong,
}

pub(crate) fn unix_ms() -> f64 {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    since.unwrap_or_default().as_secs_f64() * 1000.0
}

pub(crate) fn during<'a>(
    notes: &'a Notes,
    kinds: &'a [Kind],
    window: &'a Range<f64>,
) -> impl Iterator<Item = &'a Note> {
    (notes.iter()).filter(|it| kinds.contains(&it.kind) && window.contains(&it.began))
}

/// A refused call counts as slower than any answer.
pub(crate) fn percentile(
    notes: &Notes,
    kinds: &[Kind],
    window: &Range<f64>,
    percent: f64,
) -> Option<f64> {
    let wait = |it: &Note| {
        if it.kind == Kind::Refused {
            1e6
        } else {
            it.wait_ms
        }
    };
    let mut waits = Vec::from_iter(during(notes, kinds, window).map(wait));
    waits.sort_by(f64::total_cmp);
    waits
        .get((waits.len() as f64 * percent / 100.0) as usize)
        .copied()
}
