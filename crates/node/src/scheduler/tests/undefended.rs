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
