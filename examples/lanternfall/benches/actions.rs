//! What each of the commonest actions costs a world's thread: `cargo bench -p lanternfall`.
//!
//! The time includes the call's receipt, and the world is small enough to stay in the cache.

use std::time::{Duration, Instant};

use lanternfall::admin::DEFAULT_RULES;
use reprise_module::Data;
use reprise_testing::{Identity, TestWorld};

const PLAYERS: u32 = 2000;
const ROUNDS: usize = 100;

fn main() {
    let mut world = TestWorld::new(env!("CARGO_MANIFEST_DIR"));
    world.call::<()>(Identity::OWNER, "set_vein", (0u64, u32::MAX));
    time_everyone(&mut world, "enter", &("someone".to_owned(), 4u32, 4u32));

    let mut fastest = [Duration::MAX; 3];
    for round in 0..ROUNDS {
        let times = [
            time_everyone(&mut world, "move_to", &(5 + round as u32 % 2, 4u32)),
            time_everyone(&mut world, "gather", &0u64),
            time_everyone(&mut world, "craft", &()),
        ];
        fastest = [0, 1, 2].map(|action| fastest[action].min(times[action]));
        world.wait(DEFAULT_RULES.rest_every);
    }

    for (action, time) in ["move_to", "gather", "craft"].iter().zip(fastest) {
        println!("{action:8} {:5} ns", time.as_nanos());
    }
}

/// Has every player make one call, and returns the mean time.
fn time_everyone(
    world: &mut TestWorld,
    reducer: &str,
    arguments: &(impl Data + Clone),
) -> Duration {
    let start = Instant::now();
    for player in 0..PLAYERS {
        let player = Identity(100 + u128::from(player));
        world.attempt(player, reducer, arguments.clone()).unwrap();
    }
    start.elapsed() / PLAYERS
}
