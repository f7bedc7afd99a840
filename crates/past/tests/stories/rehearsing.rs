//! Giving the recorded inputs to another module.

use reprise_past::{Filter, Point, Span, Verdict};
use reprise_types::Identity;

use crate::studio::{ALL, Studio, module};

fn orchard() -> Studio {
    let mut studio = Studio::with("orchard-1");
    studio.call("plant", (0u32, 5u32, 1u8));
    studio.call("tend", (2u32, 3u8));
    studio.call("fell", (9u32,));
    studio
}

#[test]
fn a_module_that_only_adds_columns_and_tables_makes_no_difference() {
    let rehearsal = orchard()
        .past()
        .rehearse(ALL, &module("orchard-2"), false)
        .unwrap();

    assert!(!rehearsal.differs(), "{rehearsal:#?}");
    assert_eq!(
        rehearsal.reducers["tend"].verdicts,
        [(Verdict::Same, 1)].into()
    );
}

#[test]
fn a_recorded_upgrade_is_in_the_history_and_the_candidate_begins_afresh_after_it() {
    let mut studio = orchard();
    let switch = studio.publish("orchard-2");
    studio.call("tend", (1u32, 3u8));
    let publishes = Filter {
        reducer: Some("(publish)".into()),
        ..Filter::default()
    };

    let latest = studio.past().latest(ALL, &publishes, 1).unwrap();
    let rehearsal = studio
        .past()
        .rehearse(ALL, &module("orchard-2"), false)
        .unwrap();

    assert_eq!(latest[0].position, switch);
    assert_eq!(rehearsal.starts[1..], [switch]);
    assert!(!rehearsal.differs(), "{rehearsal:#?}");
}

#[test]
fn a_difference_has_consequences_unless_it_is_isolated() {
    let mut studio = Studio::with("counterfeit");
    let [maker, thief] = [2, 3].map(Identity);
    for player in [maker, thief] {
        studio.call_as(player, "enter", ("a".to_owned(), 8u32, 8u32));
    }
    studio.call_as(maker, "gather", (0u64,));
    let from = Some(Point::Position(studio.call_as(maker, "craft", ())));
    studio.call_as(thief, "offer", (1u64, 5u64));
    studio.call_as(maker, "offer", (1u64, 9u64));
    let (past, fix) = (studio.past(), module("lanternfall"));
    let rehearse = |isolates| past.rehearse(Span { from, ..ALL }, &fix, isolates).unwrap();

    let (free, isolated) = (rehearse(false), rehearse(true));

    let (fails, renumbered) = ((Verdict::NowFails, 1), (Verdict::OtherAnswer, 1));
    assert_eq!(free.reducers["offer"].verdicts, [fails, renumbered].into());
    let offers = free.tables.iter().find(|it| it.table == "offer").unwrap();
    assert_eq!((offers.added, offers.removed, offers.changed), (0, 1, 1));
    assert_eq!(
        isolated.reducers["offer"].verdicts,
        [fails, (Verdict::Same, 1)].into()
    );
}

#[test]
fn a_module_that_could_not_be_published_is_refused() {
    let error = orchard()
        .past()
        .rehearse(ALL, &b"not wasm"[..].into(), false);

    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("could not be published")
    );
}

#[test]
fn what_is_renamed_is_compared_and_what_cannot_be_is_named() {
    let mut studio = orchard();
    let from = Some(Point::Position(studio.publish("orchard-2")));
    studio.call("tend", (1u32, 3u8));
    let span = Span { from, ..ALL };
    let rehearse = |name| studio.past().rehearse(span, &module(name), false).unwrap();

    // Both rename `basket` and `tree.age`, but the fourth makes every tree a year older.
    let (third, fourth) = (rehearse("orchard-3"), rehearse("orchard-4"));

    assert!(!third.differs() && !third.is_same(), "{third:#?}");
    assert_eq!(Vec::from_iter(third.uncompared), ["scrap", "tree.height"]);
    assert!(fourth.uncompared.contains("tree.fruit") && !fourth.uncompared.contains("tree.age"));
}
