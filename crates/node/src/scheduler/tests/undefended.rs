//! What is left of N30. Each of these is expected to fail.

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
