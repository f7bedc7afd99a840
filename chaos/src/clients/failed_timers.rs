//! An administrator who puts the module's failed alarms back. Each is a dud, so it fails again under a new id.
//!
//! A failed timer that has been listed must stay until it is ordered away, and must never return after that.

use std::collections::BTreeSet;

use rand::Rng;
use serde_json::{Value as Json, json};

use super::{Seat, sleep_ms};
use crate::http::Response;
use crate::record::Note;

/// How many are put back at once.
const BATCH: usize = 8;

#[derive(Default)]
struct Knowledge {
    /// Those that have been listed, and that no order has named.
    kept: BTreeSet<u64>,
    /// Those that an acknowledged order has named.
    gone: BTreeSet<u64>,
}

impl Knowledge {
    /// Takes the first page of a listing, which has the lowest ids.
    fn check(&self, page: &BTreeSet<u64>, count: u64) -> Result<(), String> {
        let is_whole = page.len() as u64 == count;
        let is_covered = |id: &&u64| is_whole || Some(*id) <= page.last();
        if let Some(id) = self.kept.difference(page).find(is_covered) {
            return Err(format!("failed timer {id} has been lost"));
        }
        if let Some(id) = self.gone.intersection(page).next() {
            return Err(format!("failed timer {id} was put back, and is still kept"));
        }
        Ok(())
    }
}

pub(super) fn retry_failed_timers(mut seat: Seat) {
    let (http, mut known) = (seat.http(), Knowledge::default());
    // An order whose answer never came may yet take effect.
    let mut named = BTreeSet::<u64>::new();
    while !seat.is_stopping() {
        sleep_ms(seat.random.random_range(0..1000));
        let Some(listing) = settled(http.get(seat.any_node(), "failed-timers"), &mut seat) else {
            continue;
        };
        let page = ids_in(&listing["timers"]);
        if let Err(problem) = known.check(&page, listing["count"].as_u64().unwrap_or(0)) {
            return seat.note(Note::Nonsense(problem));
        }

        let ids = Vec::from_iter(page.iter().copied().take(BATCH));
        named.extend(&ids);
        known.kept.extend(page);
        known.kept.retain(|id| !named.contains(id));
        let order = json!({ "ids": ids }).to_string();
        let response = http.post(seat.any_node(), "failed-timers/retry", order.as_bytes());
        if let Some(answer) = settled(response, &mut seat) {
            let refused = ids_in(&answer["value"]["refused"]);
            (known.gone).extend(ids.iter().filter(|id| !refused.contains(id)));
        }
    }
}

/// The answer, if there was one.
fn settled(response: Response, seat: &mut Seat) -> Option<Json> {
    if let Response::Nonsense(what) = &response {
        seat.note(Note::Nonsense(format!(
            "a request about failed timers got {what}"
        )));
    }
    response.done()
}

fn ids_in(timers: &Json) -> BTreeSet<u64> {
    let timers = timers.as_array().into_iter().flatten();
    timers.filter_map(|it| it["id"].as_u64()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_may_neither_vanish_nor_return_but_may_be_on_a_later_page() {
        let check = |page: &[u64], count| {
            let (kept, gone) = ([2, 7].into(), [1].into());
            Knowledge { kept, gone }.check(&page.iter().copied().collect(), count)
        };

        assert!(check(&[2, 7], 2).is_ok() && check(&[2, 5], 3).is_ok());
        assert!(
            check(&[2, 5], 2).is_err() && check(&[5], 3).is_err() && check(&[1, 2, 7], 3).is_err()
        );
    }
}
