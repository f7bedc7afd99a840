//! Lanternfall's rules, as its README gives them.

use std::time::Duration;

use lanternfall::admin::DEFAULT_RULES;
use lanternfall::map::MAX_CHUNKS_PER_CALL;
use lanternfall::sleepers::{BYTES_PER_SLEEPER, MAX_SLEEPERS_PER_CALL};
use lanternfall::*;
use reprise_testing::{Identity, TestWorld};

const OWNER: Identity = Identity::OWNER;
const ADA: Identity = Identity(100);
const BOB: Identity = Identity(101);
const VEIN: u64 = 0;

/// A world whose players all stand on [`VEIN`].
fn world_of(players: &[Identity]) -> TestWorld {
    let mut world = TestWorld::new(env!("CARGO_MANIFEST_DIR"));
    for &player in players {
        world.connect(player).unwrap();
        world.call::<u64>(player, "enter", ("someone".to_owned(), 4u32, 4u32));
    }
    world
}

fn make_lantern(world: &mut TestWorld, player: Identity) -> u64 {
    world.call::<Haul>(player, "gather", VEIN);
    world.call(player, "craft", ())
}

fn pack(world: &TestWorld, player: Identity) -> Vec<u64> {
    let items = world.rows::<Item>().into_iter();
    let owned = items.filter(|item| item.owner == player);
    owned.map(|item| item.id).collect()
}

#[test]
fn a_player_walks_in_short_steps_and_stays_on_the_map() {
    let mut world = world_of(&[ADA]);

    for x in [8u32, 12, 16, 20, 24, 28] {
        world.call::<()>(ADA, "move_to", (x, 4u32));
    }

    assert_eq!(world.rows::<Location>()[0].chunk, 1);
    let mut refusal = |player, x: u32| world.fail(player, "move_to", (x, 4u32)).message;
    assert_eq!(refusal(ADA, 23), "too far");
    assert_eq!(refusal(ADA, 32), "off the map");
    assert_eq!(refusal(BOB, 4), "not in the world");
}

#[test]
fn a_tired_player_must_rest() {
    let mut world = world_of(&[ADA]);
    for _ in 0..100 {
        world.call::<()>(ADA, "say", "hello".to_owned());
    }
    assert_eq!(world.events::<Chat>()[0].text, "hello");
    assert_eq!(world.fail(ADA, "gather", VEIN).message, "too tired");

    world.wait(DEFAULT_RULES.rest_every);

    assert_eq!(world.rows::<Vitals>()[0].stamina, 10);
}

#[test]
fn a_player_who_leaves_comes_back_to_what_they_had() {
    let mut world = world_of(&[ADA]);
    let lantern = make_lantern(&mut world, ADA);
    let entrance = ("ada".to_owned(), 20u32, 20u32);
    let again = world.fail(ADA, "enter", entrance.clone());
    assert_eq!(again.message, "already here");

    world.disconnect(ADA);
    assert_eq!(world.rows::<Location>(), []);
    assert_eq!(world.rows::<Rest>(), []);

    assert_eq!(world.call::<u64>(ADA, "enter", entrance), 1);
    assert_eq!(pack(&world, ADA), [lantern]);
    world.check_invariants();
}

#[test]
fn of_a_thousand_who_reach_for_the_last_ore_one_gets_it() {
    let players: Vec<_> = (100..1100).map(Identity).collect();
    let mut world = world_of(&players);
    world.call::<()>(OWNER, "set_vein", (VEIN, 1u32));

    let wins = |player: &&Identity| world.attempt(**player, "gather", VEIN).is_ok();

    assert_eq!(players.iter().filter(wins).count(), 1);
    world.check_invariants();
}

#[test]
fn an_empty_vein_fills_again() {
    let mut world = world_of(&[ADA]);
    for _ in 0..DEFAULT_RULES.vein_ore {
        world.call::<Haul>(ADA, "gather", VEIN);
    }
    assert_eq!(world.fail(ADA, "gather", VEIN).message, "the vein is empty");
    assert_eq!(world.fail(ADA, "gather", 5u64).message, "too far");

    world.wait(DEFAULT_RULES.respawn_after);

    let haul: Haul = world.call(ADA, "gather", VEIN);
    assert_eq!((haul.ore, haul.ore_left, haul.mined), (21, 19, 21));
}

#[test]
fn a_full_pack_burns_its_oldest_lantern() {
    let mut world = world_of(&[ADA]);
    assert_eq!(world.fail(ADA, "craft", ()).message, "no ore");

    let made: Vec<_> = (0..10).map(|_| make_lantern(&mut world, ADA)).collect();

    assert_eq!(pack(&world, ADA), made[2..]);
    world.check_invariants();
}

#[test]
fn a_sale_swaps_the_lantern_for_gold_once() {
    let mut world = world_of(&[ADA, BOB]);
    let lantern = make_lantern(&mut world, ADA);
    let theft = world.fail(BOB, "offer", (lantern, 50u64));
    assert_eq!(theft.message, "not your item");

    let offer: u64 = world.call(ADA, "offer", (lantern, 50u64));
    world.check_invariants();
    assert_eq!(world.fail(ADA, "accept", offer).message, "your own offer");
    world.call::<u64>(BOB, "accept", offer);

    assert_eq!(world.fail(BOB, "accept", offer).message, "no such offer");
    world.wait(DEFAULT_RULES.offer_lifetime);
    assert_eq!(
        (pack(&world, ADA), pack(&world, BOB)),
        (vec![], vec![lantern])
    );
    let gold: Vec<_> = world.rows::<Purse>().iter().map(|it| it.gold).collect();
    assert_eq!(gold, [1049, 950]);
    world.check_invariants();
}

#[test]
fn an_unsold_lantern_comes_back_when_withdrawn_or_expired() {
    let mut world = world_of(&[ADA, BOB]);
    let lantern = make_lantern(&mut world, ADA);

    let offer: u64 = world.call(ADA, "offer", (lantern, 1001u64));
    assert_eq!(world.fail(BOB, "accept", offer).message, "not enough gold");
    assert_eq!(world.fail(BOB, "cancel", offer).message, "not your offer");
    world.call::<u64>(ADA, "cancel", offer);

    world.call::<u64>(ADA, "offer", (lantern, 1u64));
    world.wait(DEFAULT_RULES.offer_lifetime);

    assert_eq!(pack(&world, ADA), [lantern]);
    assert_eq!(world.rows::<Listing>(), []);
    world.check_invariants();
}

#[test]
fn the_largest_slice_of_map_fits_its_budget() {
    let mut world = world_of(&[]);

    world.call::<()>(
        OWNER,
        "build_map",
        (0u32, 999u32, MAX_CHUNKS_PER_CALL, 1u32),
    );

    assert_eq!(world.rows::<Terrain>().len(), 4 + 256);
    assert_eq!(world.rows::<Vein>().len(), 4 * (4 + 256));
}

#[test]
fn sleepers_weigh_what_they_should_and_age_outside_the_ledger() {
    let mut world = world_of(&[ADA]);
    let weigh = |world: &TestWorld| world.state().tables().logical_bytes();
    let before = weigh(&world);

    world.call::<()>(OWNER, "load_sleepers", (0u64, MAX_SLEEPERS_PER_CALL, 7u64));
    let each = (weigh(&world) - before) / u64::from(MAX_SLEEPERS_PER_CALL);
    assert_eq!(each, BYTES_PER_SLEEPER);

    world.wait(Duration::from_secs(1));
    let days: u32 = world.rows::<Player>().iter().map(|it| it.days_away).sum();
    assert_eq!(days, 20 * 20);
    world.check_invariants();
}
