//! Which machines pass from one world to another between calls.

use reprise_types::resources::{MEMORY_MIB, SECTION};

use crate::game::*;

/// Adds one to a byte, and gives it.
fn counts(address: u32) -> String {
    let at = format!("(i32.const {address})");
    format!(
        "(i32.store8 {at} (i32.add (i32.load8_u {at}) (i32.const 1))) (call $give {at} (i32.const 1))"
    )
}

#[test]
fn a_world_finds_nothing_of_the_last_that_used_its_machine() {
    let module = load(&module("", &counts(70_001))).unwrap();

    for mut game in [(); 3].map(|()| Game::running(&module)) {
        assert_eq!((game.value(&[]), module.spare_machines()), (vec![1], 0));
        game.instance.rest();
        assert_eq!(module.spare_machines(), 1);
    }
}

#[test]
fn a_world_keeps_the_machine_whose_memory_is_counted_as_its_own() {
    let declared = format!(
        r#"(@custom "{SECTION}" {})"#,
        quoted(&MEMORY_MIB.declare(40))
    );
    let module = load(&module(&declared, &counts(70_002))).unwrap();
    let mut game = Game::running(&module);

    game.value(&[]);
    game.instance.rest();

    assert_eq!(module.spare_machines(), 0);
}

#[test]
fn a_world_lends_its_machine_however_many_other_modules_have_left() {
    let other = load(&module("", &counts(70_003))).unwrap();
    let mut gone = Vec::from_iter((0..300).map(|_| Game::running(&other)));
    gone.iter_mut().for_each(|it| drop(it.value(&[])));
    drop(gone);
    let module = load(&module("", &counts(70_004))).unwrap();
    let mut game = Game::running(&module);

    game.value(&[]);
    game.instance.rest();

    assert!(other.spare_machines() <= 256);
    assert_eq!(module.spare_machines(), 1);
}
