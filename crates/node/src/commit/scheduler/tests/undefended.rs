//! What is left of N30. Each of these is expected to fail.

use super::returns::visits_in_twenty_seconds;
use super::*;

#[test]
#[should_panic = "the others wait"]
fn an_account_cannot_save_up_to_hold_up_its_world() {
    let mut model = Model::new();
    (0..200).for_each(|_| model.send(payer(2, 0), Call::hostile(CHEAP)));
    model.wait(1);
    (0..200).for_each(|_| model.send(payer(2, 0), Call::looping(MILLISECOND)));
    model.play(1, |_, _| {});
    assert!(model.honest.p99() < 50 * MILLISECOND, "the others wait");
}

#[test]
#[should_panic = "the guest is new again"]
fn a_guest_who_has_passed_probation_is_not_new_after_losing_their_node_and_the_primary() {
    let mut model = Model::new();
    model.send_in_session(payer(2, 0), Call::honest(CHEAP));
    model.wait(1);

    model.scheduler = Scheduler::new(Duration::from_secs(1));

    let is_spared = model.is_spared_a_neighbours_flood(2);
    assert!(is_spared, "the guest is new again");
}

#[test]
#[should_panic = "no one pays"]
fn guests_whose_disconnect_stops_just_within_its_budget_pay_for_it() {
    // As calls, they would cost 260 ms each.
    let visits = visits_in_twenty_seconds(10 * MILLISECOND, false);
    assert!(visits < 100, "no one pays");
}

#[test]
#[should_panic = "they fill the thread"]
fn a_thousand_accounts_that_loop_in_ten_reducers_between_honest_calls_leave_most_of_the_thread() {
    let mut model = Model::new();
    model.play(10, |model, step| {
        let reducer = (1 + step % 10) as u16;
        let vandal = payer((2 + step / 10 % 1000).into(), reducer);
        model.send(vandal, Call::looping(MILLISECOND));
        if step % 101 == 100 {
            model.send_from_anyone(step, reducer, Call::honest(CHEAP));
        }
    });
    let is_little = model.hostile.time < Duration::from_secs(3);
    assert!(is_little, "they fill the thread");
}
