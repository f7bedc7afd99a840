//! Several callers who owe the same reducer, whose one queue pays for them in turn.

use super::*;

const DEBTORS: u128 = 6;

/// Each uses up a budget of 1 ms once, on a machine where that takes 28 ms and so costs 8 s. Then each repeats
/// a cheap call until it has run. Returns how many of those run in time.
fn through_within(seconds: u32) -> u128 {
    let mut model = Model::new();
    let mut waiting = Vec::from_iter((0..DEBTORS).map(|it| payer(2 + it, 0)));
    (waiting.iter()).for_each(|&it| model.send(it, Call::looping(28 * MILLISECOND)));
    model.wait(1);
    assert_eq!(model.hostile.waits.len() as u128, DEBTORS);

    for step in 0..seconds * STEPS_PER_SECOND {
        if step % 100 == 0 {
            (waiting.iter()).for_each(|&it| model.send(it, Call::hostile(CHEAP)));
        }
        model.step();
        waiting.retain(|it| !(model.log.iter()).any(|run| run.1.payer.caller == it.caller));
    }
    DEBTORS - waiting.len() as u128
}

/// N97, which is expected to fail.
#[test]
#[should_panic = "some are still throttled"]
fn six_callers_who_each_used_up_one_budget_get_through_within_twenty_seconds() {
    assert_eq!(through_within(20), DEBTORS, "some are still throttled");
}

#[test]
fn they_all_get_through_in_the_end() {
    assert_eq!(through_within(35), DEBTORS);
}
