//! An upgrade, tested as a studio would test its own.

use orchard_4::Tree;
use reprise_testing::{Identity, TestWorld};

#[test]
fn the_fruit_of_the_second_version_is_weighed_afresh() {
    let mut world = TestWorld::new("../orchard-2");
    world.call::<()>(Identity::OWNER, "plant", (0_u32, 1_u32, 0_u8));
    world.call::<()>(Identity::OWNER, "tend", (0_u32, 0_u8));

    let refusal = world.upgrade(".", &["scrap"]).unwrap_err();
    world.upgrade(".", &["scrap", "tree.height"]).unwrap();

    assert!(refusal.contains("tree.height"), "{refusal}");
    assert_eq!(world.rows::<Tree>()[0].fruit, 10);
}
