//! Counts the crates across the worlds that traded them, and sets their purchases against the shop's books.

use super::{Check, Report};
use crate::record::Census;

pub(super) fn check(census: &Census, report: &mut Report) {
    let mut expect = |holds, problem: String| report.expect(Check::MessagesOnce, holds, || problem);
    for id in 0..census.stocked {
        let places = census.crates.iter().filter(|it| **it == id).count();
        expect(places == 1, format!("crate {id} is in {places} worlds"));
    }
    expect(census.complaints.is_empty(), census.complaints.join("; "));
    expect(census.delivered > 0, "nothing was ever delivered".into());

    for bodies in &census.orders {
        expect(
            bodies.iter().all(|it| *it == bodies[0]),
            format!("{bodies:?} share a key"),
        );
    }
    let mut sold = Vec::from_iter(
        census
            .orders
            .iter()
            .map(|it| format!("{}: 200 sold", it[0])),
    );
    let mut answers = census.answers.clone();
    sold.sort();
    answers.sort();
    expect(
        sold == answers,
        format!(
            "the shop has {} orders, and the worlds {} outcomes, or other ones",
            sold.len(),
            answers.len()
        ),
    );
    report.count("messages and calls delivered", census.delivered);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crate_that_is_lost_or_doubled_or_an_order_with_two_keys_is_found() {
        let holds = |crates: &[u64], keys: usize| {
            let (orders, answers) = (vec![vec!["a 7".into()]; keys], vec!["a 7: 200 sold".into()]);
            let census = Census {
                stocked: 2,
                delivered: 1,
                crates: crates.into(),
                orders,
                answers,
                ..Census::default()
            };
            let mut report = Report::default();
            check(&census, &mut report);
            report.broken().is_empty()
        };

        assert_eq!(
            [
                holds(&[1, 0], 1),
                holds(&[1], 1),
                holds(&[1, 0, 1], 1),
                holds(&[1, 0], 2)
            ],
            [true, false, false, false]
        );
    }
}
