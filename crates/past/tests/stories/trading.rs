//! The past of a world that sends messages, whose outcomes come several to an input.

use reprise_past::{Condition, Finding, Point, Span, Verdict};
use reprise_types::input::{Beginning, Input};
use reprise_types::outside::{Address, Outcomes, OutsideInput, Receipt};
use reprise_types::{Position, Revision, WorldId};

use crate::studio::{ALL, Studio, module};

fn sender() -> Studio {
    let mut studio = Studio::begun();
    studio.publish("caravan");
    studio.call("stock", (1u64, 4u64));
    (0..4).for_each(|_| _ = studio.call("ship", ("east".to_owned(),)));
    studio
}

/// Each of four crates comes back at a position of its own. Returns the first.
fn refuse_all(studio: &mut Studio) -> u64 {
    let refusal = OutsideInput::Bind {
        name: "east".into(),
        through: 4,
        to: None,
    };
    studio.log(|it| it.inputs.push(refusal.into())).0 - 3
}

#[test]
fn every_position_among_the_outcomes_of_one_input_can_be_read() {
    let mut studio = sender();
    let from = Address {
        name: "east".into(),
        id: WorldId(2),
        nonce: 9,
    };
    let bind = OutsideInput::Bind {
        name: "east".into(),
        through: 4,
        to: Some(from.clone()),
    };
    let before = studio.log(|it| it.inputs.push(bind.into()));
    let stream = studio
        .world
        .outside()
        .outbox
        .after("east", 0)
        .next()
        .unwrap()
        .stream;
    let outcomes = Outcomes {
        last: 4,
        ..Outcomes::default()
    };
    let receipt = Receipt {
        from,
        position: Position(50),
        stream,
        outcomes,
    };
    studio.log(|it| it.inputs.push(OutsideInput::Receipt(receipt).into()));

    for settled in 0..=4 {
        let state = studio
            .past()
            .state_at(Point::Position(Position(before.0 + settled)))
            .unwrap();

        assert_eq!(
            state.world.outside().outbox.after("east", 0).count() as u64,
            4 - settled
        );
    }
}

#[test]
fn a_search_that_begins_within_an_input_tests_the_rest_of_it() {
    let mut studio = sender();
    let first = refuse_all(&mut studio);
    let span = Span {
        from: Some(Point::Position(Position(first))),
        ..ALL
    };
    let condition = Condition {
        sql: "SELECT id FROM cargo WHERE id = 2".into(),
        is_change: false,
        is_thorough: true,
    };

    let bisection = studio.past().bisect(span, &condition).unwrap();
    let rehearsal = studio
        .past()
        .rehearse(span, &module("caravan"), false)
        .unwrap();

    let Finding::Culprit { history_event, .. } = bisection.finding else {
        panic!("{bisection:?}");
    };
    assert_eq!(
        (bisection.from.0, history_event.position.0),
        (first, first + 1)
    );
    assert!(rehearsal.is_same() && rehearsal.reducers.contains_key("shipped"));
}

#[test]
fn a_module_that_sends_other_messages_is_not_the_same() {
    // It differs only in the name of the reducer that its messages are for.
    let mut candidate = module("caravan").to_vec();
    while let Some(place) = candidate.windows(6).position(|it| it == b"arrive") {
        candidate[place..place + 6].copy_from_slice(b"arrivo");
    }

    let rehearsal = sender()
        .past()
        .rehearse(ALL, &candidate.into(), false)
        .unwrap();

    assert!(!rehearsal.is_same());
    assert!(
        !rehearsal.reducers["ship"]
            .verdicts
            .contains_key(&Verdict::Same)
    );
}

#[test]
fn a_feed_resets_where_a_loss_was_accepted() {
    let mut studio = sender();
    let beginning = Beginning {
        era: 1,
        revision: Revision::NEWEST,
        predecessors: None,
    };
    let leap = studio.log(|it| it.inputs.push(Input::Begin(beginning)));

    let (past, mut last) = (studio.past(), None);
    let read = past.feed(Vec::new(), None).unwrap().catch_up(|mut commit| {
        last = commit
            .changes
            .any(|it| it["op"] == "reset")
            .then_some(commit.position);
        Ok(())
    });

    assert_eq!(read.map(|()| last).unwrap(), Some(leap));
}
