//! What a party found in its match, when it first came and after the match had slept.

use std::time::Duration;

use super::{Check, Report};
use crate::limits::MATCH_EXPIRY;
use crate::record::MatchStay;

pub(super) fn check(stay: &MatchStay, report: &mut Report) {
    let mut expect = |check, holds| report.expect(check, holds, || format!("{stay:?}"));
    for (at, found) in stay.visits {
        let may_have_expired = Duration::from_micros(at - stay.asked) >= MATCH_EXPIRY;
        expect(Check::Matches, found.is_some() || may_have_expired);
    }
    let ([(_, first), (_, last)], (least, most)) = (stay.visits, stay.template_coins);
    if let Some((coins, position)) = first {
        expect(Check::Matches, (least..=most).contains(&coins));
        expect(
            Check::Sleep,
            last.is_none_or(|it| it == (coins + 1, position)),
        );
    }
    report.count("matches played", 1);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_match_that_is_unknown_or_stale_or_forgets_in_its_sleep_is_found() {
        let holds = |first, last| {
            let stay = MatchStay {
                name: "lobby--1".into(),
                asked: 0,
                template_coins: (5, 6),
                visits: [(1, first), (2, last)],
            };
            let mut report = Report::default();
            check(&stay, &mut report);
            report.broken().is_empty()
        };

        assert!(holds(Some((5, 9)), Some((6, 9))));
        assert!(!holds(None, Some((6, 9))));
        assert!(!holds(Some((4, 9)), Some((5, 9))));
        assert!(!holds(Some((5, 9)), Some((7, 12))));
        assert!(!holds(Some((5, 9)), None));
    }
}
