//! A world that is half restored is changed by nothing but the steps of that restore.

use reprise_types::input::Action;
use reprise_types::outside::Order;
use reprise_types::{Answer, ErrorCode, Identity};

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
