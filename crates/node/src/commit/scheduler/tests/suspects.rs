//! Several callers in the quarantine of one reducer, which tries them in turn.

use super::*;

const SUSPECTS: u128 = 6;

/// Each uses up a budget of 1 ms once, on a machine where that takes 28 ms. Then each repeats
/// a cheap call until it has run. Returns how many of those run in time.
fn through_within(mut model: Model, seconds: u32) -> u128 {
    let mut waiting = Vec::from_iter((0..SUSPECTS).map(|it| payer(2 + it, 0)));
    (waiting.iter()).for_each(|&it| model.send(it, Call::looping(28 * MILLISECOND)));
    model.wait(1);
    assert_eq!(model.hostile.waits.len() as u128, SUSPECTS);

    for step in 0..seconds * STEPS_PER_SECOND {
        if step % 100 == 0 {
            (waiting.iter()).for_each(|&it| model.send(it, Call::hostile(CHEAP)));
        }
        model.step();
        waiting.retain(|it| !(model.log.iter()).any(|run| run.1.payer.caller == it.caller));
    }
    SUSPECTS - waiting.len() as u128
}

/// Each has lately used up a budget already, which cost next to nothing.
fn with_a_record() -> Model {
    let mut model = Model::new();
    (0..SUSPECTS).for_each(|it| model.send(payer(2 + it, 0), Call::looping(CHEAP)));
    model.wait(1);
    model.hostile = Tally::default();
    model
}

#[test]
fn six_callers_who_each_used_up_one_budget_get_through_within_twenty_seconds() {
    assert_eq!(through_within(Model::new(), 20), SUSPECTS);
}

#[test]
fn six_callers_who_each_used_up_two_budgets_get_through_within_twenty_seconds() {
    let through = through_within(with_a_record(), 20);
    assert_eq!(through, SUSPECTS, "some are still throttled");
}

#[test]
fn they_all_get_through_in_the_end() {
    assert_eq!(through_within(Model::new(), 35), SUSPECTS);
    assert_eq!(through_within(with_a_record(), 35), SUSPECTS);
}

#[test]
fn callers_who_go_on_looping_gain_at_most_a_call_each_by_a_clean_record() {
    let calls = |mut model: Model| {
        for step in 0..120 * STEPS_PER_SECOND {
            for vandal in (0..SUSPECTS).filter(|_| step % 500 == 0) {
                model.send(payer(2 + vandal, 0), Call::looping(28 * MILLISECOND));
            }
            model.step();
        }
        model.hostile.waits.len() as u128
    };
    assert!(calls(Model::new()) <= calls(with_a_record()) + SUSPECTS);
}
