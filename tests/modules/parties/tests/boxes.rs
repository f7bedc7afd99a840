//! Box scans and counts, against trying every row.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_testing::TestWorld;
use reprise_types::Identity;

const ADA: Identity = Identity(10);
const FLOORS: [&str; 2] = ["a", "a\0b"];

fn world() -> TestWorld {
    TestWorld::new(env!("CARGO_MANIFEST_DIR"))
}

#[test]
fn a_box_has_just_the_rows_within_it_either_way_round_and_is_counted_alike() {
    let (mut world, mut dice) = (world(), ChaCha8Rng::seed_from_u64(1));
    // Few values of `x`, so that long runs of entries share one and are leapt over.
    let x = |dice: &mut ChaCha8Rng| [i16::MIN, -1, 0, 1, 255, i16::MAX][dice.random_range(0..6)];
    let y = |dice: &mut ChaCha8Rng| match dice.random_range(0..20) {
        0 => i64::MIN,
        1 => i64::MAX,
        _ => dice.random_range(-40..40),
    };
    let monster = |id: u32| {
        (
            id,
            FLOORS[id as usize % 2].to_owned(),
            x(&mut dice),
            y(&mut dice),
        )
    };
    let mut monsters: Vec<_> = (0..1200).map(monster).collect();
    for some in monsters.chunks(100) {
        world.call::<()>(ADA, "spawn", some.to_vec());
    }
    monsters.sort_by_key(|&(id, _, x, y)| (x, y, id));

    for round in 0..300 {
        let floor = FLOORS[round % 2].to_owned();
        let (xs, ys) = ((x(&mut dice), x(&mut dice)), (y(&mut dice), y(&mut dice)));
        let within = monsters.iter().filter(|(_, on, x, y)| {
            *on == floor && (xs.0..=xs.1).contains(x) && (ys.0..=ys.1).contains(y)
        });
        let ids: Vec<_> = within.map(|monster| monster.0).collect();
        let reversed = ids.iter().rev().copied().collect();
        let rest = ids.len().saturating_sub(3) as u32;

        let found: (Vec<u32>, Vec<u32>, u32) = world.call(ADA, "survey", (floor, (xs, ys)));
        assert_eq!(found, (ids, reversed, rest), "{xs:?} {ys:?}");
    }
    for (most, count) in [(0, 0), (7, 7), (u32::MAX, 600)] {
        assert_eq!(
            world.call::<u32>(ADA, "census", ("a".to_owned(), most)),
            count
        );
    }
}

/// Stepping over all 65,536 entries twice would cost 1,966 µs, and the reducer may spend 1,000.
#[test]
fn a_box_on_a_dense_map_leaps_over_what_is_outside_it() {
    let mut world = world();
    (0..=u8::MAX).for_each(|x| world.call(ADA, "pave", x));

    for y in [0, 100, u8::MAX] {
        let expected = ((0..=u8::MAX).rev().collect(), 256);
        assert_eq!(world.call::<(Vec<u8>, u32)>(ADA, "road", y), expected);
    }
}
