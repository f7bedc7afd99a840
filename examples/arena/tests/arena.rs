//! The arena's rules.

use arena::*;
use reprise_testing::{Identity, TestWorld};

const ADA: Identity = Identity(100);
const BO: Identity = Identity(101);

fn arena_of(players: impl IntoIterator<Item = Identity>) -> TestWorld {
    let mut world = TestWorld::new(env!("CARGO_MANIFEST_DIR"));
    for player in players {
        world.connect(player).unwrap();
        world.call::<u8>(player, "join", ());
    }
    world
}

fn xs(world: &TestWorld) -> Vec<i32> {
    world.rows::<Fighter>().iter().map(|it| it.x).collect()
}

#[test]
fn the_tick_moves_a_fighter_as_far_as_the_wall_and_then_stops() {
    let mut world = arena_of([ADA, BO]);
    world.call::<()>(ADA, "steer", (-100i8, 0i8));

    world.wait(TICK * 10);
    assert_eq!(xs(&world), [500 - 10 * STRIDE, 1500]);

    (0..200).for_each(|_| world.wait(TICK));
    assert_eq!(xs(&world), [0, 1500]);
    assert_eq!(world.rows::<Tick>(), []);
}

#[test]
fn a_knockout_scores_a_point_and_sends_the_foe_back_to_their_base() {
    let mut world = arena_of([ADA, BO]);
    assert!(!world.call::<bool>(ADA, "strike", ()));
    assert_eq!(world.fail(ADA, "strike", ()).message, "you are not ready");
    world.call::<()>(BO, "steer", (-1i8, 0i8));
    (0..248).for_each(|_| world.wait(TICK));
    world.call::<()>(BO, "steer", (0i8, 0i8));

    for _ in 0..HEALTH {
        assert!(world.call::<bool>(ADA, "strike", ()));
        world.wait(COOLDOWN);
    }

    assert_eq!(xs(&world), [500, 1500]);
    assert_eq!(world.rows::<Score>()[0].points, 1);
}

#[test]
fn a_player_cannot_change_sides_by_leaving() {
    let mut world = arena_of([ADA, BO]);
    world.disconnect(ADA);
    world.disconnect(BO);
    assert_eq!(world.rows::<Fighter>(), []);

    world.connect(BO).unwrap();
    assert_eq!(world.call::<u8>(BO, "join", ()), 1);
}

#[test]
fn a_full_arena_ticks_and_strikes_within_its_budgets() {
    let players = || (0..MAX_FIGHTERS).map(|it| Identity(100 + u128::from(it)));
    let mut world = arena_of(players());
    players().for_each(|it| world.call::<()>(it, "steer", (1i8, 1i8)));

    world.wait(TICK);

    assert!(xs(&world).iter().all(|x| x % 500 == STRIDE));
    assert!(!world.call::<bool>(ADA, "strike", ()));
    world.check_invariants();
}
