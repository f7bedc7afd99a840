//! The planner's work grows no faster than the worlds, even if each of them must go back for the one before.

use std::sync::atomic::Ordering;

use reprise_past::Point::{self, End};
use reprise_past::restore::{self, Plan, Refusal, Request, Serial};

use crate::archive::Archive;
use crate::model::{Model, timestamp};
use crate::operator::{all, replaced};

const WORLDS: usize = 20_000;
/// The model keeps each of a hub's states whole, and so cannot have more.
const MATCHES: usize = 1000;
/// The point before any payment.
const BEFORE: i64 = 1;

fn before() -> Point {
    Point::Time(timestamp(BEFORE))
}

/// One coin passes through every world in turn. The first `early` worlds were there before.
fn chain(early: usize) -> Model {
    let mut model = Model::new();
    for life in 0..WORLDS {
        model.now = if life < early { 0 } else { BEFORE + 1 };
        model.publish(&format!("w{life}"), (life == 0).then_some(0), 0);
    }
    model.archive_all();
    model.now = BEFORE + 1;
    for life in 1..WORLDS {
        model.pay(life - 1, 0, &format!("w{life}"), 3);
    }
    model
}

/// Plans, with no more than so many replays and fetches for each of `count` worlds.
fn plan_within(
    model: &Model,
    request: &Request,
    count: usize,
    (replays, fetches): (usize, usize),
) -> Result<Plan, Refusal> {
    let archive = Archive::of(model);
    let plan = restore::plan(&archive, &Serial, &model.completed(request));
    let made = [&archive.replays, &archive.fetches].map(|it| it.load(Ordering::Relaxed));
    println!("{count} worlds took {made:?} replays and fetches");
    assert!(
        made[0] <= replays * count + 10 && made[1] <= fetches * count + 10,
        "{made:?}"
    );
    plan
}

#[test]
fn a_cut_in_which_every_world_goes_back_takes_three_replays_of_each() {
    let mut model = chain(WORLDS);
    (1..WORLDS).for_each(|it| model.archive(it));
    model.lose_cluster();

    let plan = plan_within(&model, &all(End), WORLDS, (3, 8)).unwrap();

    assert_eq!(
        plan.worlds
            .iter()
            .filter(|it| it.position < it.asked)
            .count(),
        WORLDS - 1
    );
}

#[test]
fn a_refusal_names_a_whole_chain_of_live_worlds() {
    let mut model = chain(WORLDS);
    model.archive_all();
    let request = Request {
        replaced: replaced([0]),
        ..model.named(&[("w0", 0)], before())
    };

    let refusal = plan_within(&model, &request, WORLDS, (2, 8));

    assert!(
        matches!(refusal, Err(Refusal::Disagreement { needed, .. }) if needed.len() == WORLDS - 1)
    );
}

#[test]
fn a_whole_chain_of_deleted_worlds_is_undone() {
    let mut model = chain(1);
    (0..WORLDS).for_each(|it| model.delete(it));

    let plan = plan_within(
        &model,
        &model.named(&[("w0", 0)], before()),
        WORLDS,
        (2, 30),
    );

    assert_eq!(plan.unwrap().undone.len(), WORLDS - 1);
}

#[test]
fn so_are_all_the_matches_of_a_hub() {
    let mut model = Model::new();
    model.publish("hub", [0], 0);
    model.now = BEFORE + 1;
    for _ in 0..MATCHES {
        let life = model.publish("match", [], 0);
        model.pay(0, 0, "match", 3);
        model.pay(life, 0, "hub", 3);
        model.delete(life);
    }
    model.delete(0);

    let plan = plan_within(
        &model,
        &model.named(&[("hub", 0)], before()),
        MATCHES,
        (2, 30),
    );

    assert_eq!(plan.unwrap().undone.len(), MATCHES);
}
