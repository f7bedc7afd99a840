//! Waiting for a world's players to enter, and saying what kept them out if they do not.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::generator::{ARRIVAL_GAP, Generator};
use super::notes::Notes;

/// How long after the last arrival everyone must be in.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// How many kinds of trouble a failure names.
const TROUBLES_SHOWN: usize = 8;

/// Returns how long it took until every seat had had a player with a view.
///
/// It does not wait for all of them to be present at one moment. In a large world someone is always
/// between leaving and being replaced.
pub(super) fn wait_for_all(generator: &Generator, players: u32) -> Result<Duration> {
    let began = Instant::now();
    let all_in = || match generator.entered() {
        Ok(entered) if entered < players => None,
        found => Some(found),
    };
    let limit = ARRIVAL_GAP * players + ARRIVAL_TIMEOUT;
    reprise_harness::wait_for("every player to enter", limit, all_in).map_err(|error| {
        let entered = generator.entered().unwrap_or_default();
        let troubles = troubles(&generator.take_notes().unwrap_or_default());
        error.context(format!("{entered} of {players} entered ({troubles})"))
    })??;
    Ok(began.elapsed())
}

/// The commonest faults, disconnections and refusals, each with its count.
fn troubles(notes: &[Notes]) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    for page in notes {
        let reasons = page.disconnections.iter().map(|it| it.reason.to_string());
        let refused = page.deeds.iter().filter(|it| !it.is_answered());
        let refusals = refused.map(|_| "a call was refused".to_owned());
        for trouble in page.faults.iter().cloned().chain(reasons).chain(refusals) {
            *counts.entry(trouble).or_default() += 1;
        }
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| Reverse(count));
    let shown = counts.iter().take(TROUBLES_SHOWN);
    Vec::from_iter(shown.map(|(trouble, count)| format!("{count} times: {trouble}"))).join("; ")
}
