//! Mending a game whose timers fail, tested as a studio would test its own.

use std::time::Duration;

use reprise_module::Data;
use reprise_testing::{Identity, TestWorld};
use workshop_2::{Craft, Loot, Purse};

const SECOND: Duration = Duration::from_secs(1);

fn workshop() -> TestWorld {
    let mut world = TestWorld::new("../workshop-1");
    world.call::<()>(Identity::OWNER, "open", (1_u32, 3_u32, 4_u32));
    world
}

#[test]
fn a_migration_that_is_slightly_off_is_refused_and_a_right_one_needs_no_consent() {
    let mut world = workshop();
    let losses = ["purse.gold", "purse.silver", "craft", "audit"];

    let refusal = world.upgrade("../workshop-slip", &losses).unwrap_err();
    world.upgrade(".", &[]).unwrap();

    assert!(
        refusal.contains("`add_up`") && refusal.contains("`gold` as u64"),
        "{refusal}"
    );
    assert_eq!(world.rows::<Purse>()[0].total, 304);
}

#[test]
fn a_failed_craft_is_converted_by_the_upgrade_and_then_finished() {
    let mut world = workshop();
    world.call::<()>(Identity::OWNER, "craft", 30_u8);
    world.call::<()>(Identity::OWNER, "craft", 250_u8);
    world.wait(SECOND);

    world.upgrade(".", &[]).unwrap();
    let (craft, failure) = &world.failed_timers::<Craft>()[0];
    assert_eq!((craft.nails, &*failure.message), (300, "too many nails"));
    world.retry_failed_timers().unwrap();
    world.wait(SECOND);

    assert_eq!(
        Vec::from_iter(world.rows::<Loot>().iter().map(|it| it.nails)),
        [300]
    );
    assert_eq!(
        world.failed_timers::<Craft>()[0].1.message,
        "the forge is too small"
    );
}

#[test]
fn a_failed_job_is_not_put_back_once_the_keys_that_its_cursor_is_among_have_changed() {
    let mut world = workshop();
    world.call::<()>(Identity::OWNER, "open", (2_u32, 0_u32, 0_u32));
    world.call::<()>(Identity::OWNER, "begin_audit", ());
    world.wait(SECOND);

    world.upgrade(".", &[]).unwrap();

    let refusal = world.retry_failed_timers().unwrap_err();
    assert!(refusal.contains("changed the keys"), "{refusal}");
    assert_eq!(world.state().failed_timers().count(), 1);
}

#[test]
#[should_panic = "Recipe` holds itself"]
fn a_type_that_holds_itself_is_named() {
    #[derive(Data)]
    struct Recipe {
        steps: Vec<Step>,
    }

    #[derive(Data)]
    enum Step {
        Rest,
        Make(Recipe),
    }

    Recipe::ty();
}
