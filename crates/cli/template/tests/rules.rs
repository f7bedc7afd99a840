//! `cargo test` runs the rules in the same sandbox as a node does. The test chooses who calls and
//! the random seed, and time passes only in `world.wait(..)`.

use game::Player;
use reprise_testing::{Identity, TestWorld};

const ANN: Identity = Identity(100);

fn world_with_ann(seed: u128) -> TestWorld {
    let mut world = TestWorld::new(env!("CARGO_MANIFEST_DIR"));
    world.set_seed(seed);
    world.connect(ANN).unwrap();
    world
}

#[test]
fn a_player_walks_within_the_field() {
    let mut world = world_with_ann(1);

    world.call::<()>(ANN, "walk", (3_u32, 4_u32));
    let failure = world.fail(ANN, "walk", (300_u32, 4_u32));

    let ann = &world.rows::<Player>()[0];
    assert_eq!((ann.x, ann.y), (3, 4));
    assert_eq!(failure.message, "that is outside the field");
}

#[test]
fn a_player_stays_until_their_last_connection_goes() {
    let mut world = world_with_ann(1);

    world.connect(ANN).unwrap();
    world.disconnect(ANN);

    assert_eq!(world.rows::<Player>()[0].connections, 1);
}

#[test]
fn the_seed_decides_where_a_player_starts() {
    let start = |seed| world_with_ann(seed).rows::<Player>();

    assert_eq!(start(1), start(1));
    assert_ne!(start(1), start(2));
}
