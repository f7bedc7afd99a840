//! A world that is half restored is changed by nothing but the steps of that restore.

use reprise_types::input::{Action, Restoration};
use reprise_types::outside::Order;
use reprise_types::{Answer, ErrorCode, Identity, Position};
use reprise_world::World;

use crate::messages::{empty, pair, take_step};
use crate::stage::*;

#[test]
fn no_order_is_taken_between_the_steps_and_its_retry_runs_once_the_world_has_opened() {
    let ((old, _), mut new) = (pair(), empty("west", 3));
    let orders = [
        Order::Secret("key".into(), Some("sealed".into())),
        Order::Setting("motd".into(), Some("hello".into())),
        Order::Accept("east".into(), true),
        Order::DropFailed(vec![1]),
        Order::Hold(false),
    ];
    let inputs = || {
        let keys = (1 << 120..).zip(orders.clone());
        keys.map(|(key, order)| keyed(Identity::OWNER, key, Action::Outside(order)))
    };

    for step in old.world.restoration(50).unwrap() {
        value(take_step(&mut new, step));
        for input in inputs().take(if new.world.is_published() { 0 } else { 5 }) {
            let answer = new.answer(input);
            assert!(
                matches!(&answer, Answer::Refused(it) if it.code == ErrorCode::Unavailable),
                "{answer:?}"
            );
        }
    }

    assert!(new.world.outside().is_held);
    inputs().for_each(|it| _ = value(new.answer(it)));
    assert!(new.world.outside().sealed_secret("key").is_some() && !new.world.outside().is_held);
}

#[test]
fn a_restore_does_not_begin_where_it_would_erase_an_order() {
    let (old, _) = pair();
    for order in [
        Order::Secret("key".into(), Some("sealed".into())),
        Order::Setting("motd".into(), Some("hello".into())),
        Order::Accept("east".into(), true),
    ] {
        let mut new = empty("west", 3);
        value(new.ask(Action::Outside(order)));
        let before = new.world.hashes().state;

        let first = old.world.restoration(50).unwrap().next().unwrap();

        assert_eq!(never_runs(take_step(&mut new, first)), ErrorCode::Forbidden);
        assert_eq!(new.world.hashes().state, before);
    }
}

#[test]
fn a_run_that_another_has_overtaken_opens_nothing_and_the_other_opens_all() {
    let ((mut old, _), key) = (pair(), u128::MAX);
    value(old.answer(keyed(Identity::OWNER, key, invoke("stock", (9u64, 1u64)))));
    let steps = Vec::from_iter(old.world.restoration(1 << 10).unwrap());
    // Takes some of a run's steps, and says whether all have run.
    let run = |new: &mut Stage, began: &mut Option<Position>, steps: &[Restoration]| {
        steps.iter().cloned().all(|mut step| {
            began.iter().for_each(|&it| step.name_beginning(it));
            let Answer::Ran(outcome) = take_step(new, step) else {
                return false;
            };
            began.get_or_insert(outcome.position);
            true
        })
    };

    for first_stalls in 1..steps.len() {
        for second_stalls in 1..steps.len() {
            let (mut new, mut first, mut second) = (empty("west", 3), None, None);
            assert!(run(&mut new, &mut first, &steps[..first_stalls]));
            assert!(run(&mut new, &mut second, &steps[..second_stalls]));
            let mut new = Stage::over(World::restore(runtime(), new.world.freeze()).unwrap());

            assert!(!run(&mut new, &mut first, &steps[first_stalls..]));
            assert!(run(&mut new, &mut second, &steps[second_stalls..]));
            assert!(new.world.has_receipt(Identity::OWNER, key));
        }
    }
}
