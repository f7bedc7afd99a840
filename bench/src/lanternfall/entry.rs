//! Waiting for a world's players to enter, and saying what kept them out if they do not.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;

use super::generator::{ARRIVAL_GAP, Generator};
use super::notes::Notes;
use super::player::MEAN_STAY;
use crate::clock;

/// How long after the last arrival everyone must be in.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// How many kinds of trouble a failure names.
const TROUBLES_SHOWN: usize = 8;

/// Returns how long after the first arrival was due the world became [full](is_full).
pub(super) fn wait_for_all(generator: &Generator, players: u32) -> Result<Duration> {
    let seats = || anyhow::Ok((generator.entered()?, generator.present()?));
    let all_in = || match seats() {
        Ok((entered, present)) if !is_full(players, entered, present) => None,
        found => Some(found),
    };
    let limit = ARRIVAL_GAP * players + ARRIVAL_TIMEOUT;
    reprise_harness::wait_for("every player to enter", limit, all_in).map_err(|error| {
        let (entered, present) = seats().unwrap_or_default();
        error.context(format!(
            "{entered} of {players} entered, and {present} are present"
        ))
    })??;
    Ok(clock::now().since(generator.opening))
}

/// Whether every seat has had a player with a view, and no more are empty than are left in a second.
/// In a large world someone is always between leaving and being replaced.
fn is_full(seats: u32, entered: u32, present: u32) -> bool {
    entered >= seats && present >= seats - seats / MEAN_STAY.as_secs() as u32
}

/// The commonest faults, disconnections and refusals, each with its count.
pub(super) fn troubles(notes: &[Notes]) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    for page in notes {
        let reasons = page.disconnections.iter().map(|it| &it.reason);
        let reasons = reasons.chain(&page.waits).map(ToString::to_string);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn players_who_take_turns_in_fewer_places_do_not_fill_a_world() {
        assert!(is_full(15_000, 15_000, 14_970));
        assert!(!is_full(15_000, 15_000, 14_969));
        assert!(!is_full(15_000, 14_999, 14_999));
        assert!(!is_full(400, 400, 399));
    }
}
