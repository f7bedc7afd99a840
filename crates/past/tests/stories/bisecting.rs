//! Finding where a condition began to hold.

use reprise_past::{Bisection, Condition, Finding, Point, Span};
use reprise_types::Position;

use crate::studio::{ALL, Studio};

const RICH: &str = "SELECT id FROM account WHERE balance > 150";

fn condition(sql: &str) -> Condition {
    Condition {
        sql: sql.to_owned(),
        is_change: false,
        is_thorough: false,
    }
}

fn culprit(bisection: &Bisection) -> Option<Position> {
    match &bisection.finding {
        Finding::Culprit { history_event, .. } => Some(history_event.position),
        Finding::Always | Finding::Never { .. } => None,
    }
}

/// Transfers that make nobody rich.
fn trade(studio: &mut Studio, count: u32) {
    (0..count).for_each(|turn| _ = studio.transfer(2 + turn % 2, 3 - turn % 2, 1));
}

#[test]
fn a_cheap_condition_is_tested_at_every_state_and_so_is_found_though_it_held_for_a_moment() {
    let mut studio = Studio::bank(10);
    trade(&mut studio, 20);
    let windfall = studio.transfer(0, 1, 60);
    studio.transfer(1, 0, 60);

    let bisection = studio.past().bisect(ALL, &condition(RICH)).unwrap();

    assert_eq!(
        (culprit(&bisection), bisection.is_exhaustive),
        (Some(windfall), true)
    );
}

#[test]
fn a_costly_condition_is_tested_far_less_often_and_its_very_transaction_is_still_found() {
    for before in [300, 317] {
        let mut studio = Studio::bank(10_000);
        trade(&mut studio, before);
        let windfall = studio.transfer(0, 1, 60);
        trade(&mut studio, 50);

        let bisection = studio.past().bisect(ALL, &condition(RICH)).unwrap();

        assert_eq!(
            (culprit(&bisection), bisection.is_exhaustive),
            (Some(windfall), false)
        );
        assert!(bisection.tests < 50, "{} tests", bisection.tests);
    }
}

#[test]
fn only_a_thorough_search_is_sure_to_find_a_costly_condition_that_held_for_a_moment() {
    let mut studio = Studio::bank(10_000);
    trade(&mut studio, 5);
    let windfall = studio.transfer(0, 1, 60);
    studio.transfer(1, 0, 60);
    let thorough = Condition {
        is_thorough: true,
        ..condition(RICH)
    };

    let hasty = studio.past().bisect(ALL, &condition(RICH)).unwrap();
    assert_eq!((culprit(&hasty), hasty.is_exhaustive), (None, false));
    assert_eq!(
        culprit(&studio.past().bisect(ALL, &thorough).unwrap()),
        Some(windfall)
    );
}

#[test]
fn a_total_holds_when_it_is_not_zero_or_when_it_changes() {
    let mut studio = Studio::bank(10);
    let from = Some(Point::Position(studio.world.position()));
    let windfall = studio.transfer(0, 1, 60);
    let minting = studio.call("open", (10u32, 1u32, 5i64));
    let find = |it: &Condition| culprit(&studio.past().bisect(Span { from, ..ALL }, it).unwrap());
    let conservation = Condition {
        is_change: true,
        ..condition("SELECT sum(balance) FROM account")
    };

    let count = condition("SELECT count(*) FROM account WHERE balance > 150");
    assert_eq!(find(&count), Some(windfall));
    assert_eq!(find(&conservation), Some(minting));
}

#[test]
fn a_query_that_never_made_sense_is_an_error() {
    let error = Studio::bank(1)
        .past()
        .bisect(ALL, &condition("SELECT * FROM acount"));

    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("try one of: account")
    );
}

#[test]
fn a_total_that_is_not_a_number_holds_once_there_is_one() {
    let mut studio = Studio::with("mischief");
    let written = studio.call("write", ("a".to_owned(),));

    let latest = condition("SELECT max(text) FROM note");
    let bisection = studio.past().bisect(ALL, &latest).unwrap();

    assert_eq!(culprit(&bisection), Some(written));
}

#[test]
fn nothing_is_claimed_of_the_states_in_which_a_column_had_another_name() {
    let mut studio = Studio::with("orchard-2");
    studio.call("plant", (0u32, 5u32, 1u8));
    let switch = studio.publish_destroying("orchard-3", &["scrap", "tree.height"]);
    studio.call("plant", (5u32, 1u32, 1u8));
    let search = |sql| studio.past().bisect(ALL, &condition(sql));
    let filter = reprise_past::Filter {
        row: Some("tree:years=0".parse().unwrap()),
        ..Default::default()
    };

    let refusals = [
        search("SELECT id FROM tree WHERE years < 999").err(),
        search("SELECT id FROM tree WHERE age = 999").err(),
        studio.past().latest(ALL, &filter, 99).err(),
    ];

    for refusal in refusals {
        assert!(refusal.unwrap().to_string().contains("other names"));
    }
    assert_eq!(
        search("SELECT id FROM tree WHERE years = 999")
            .unwrap()
            .from,
        switch
    );
}
