//! Runs each feature of the module SDK through a real world.

mod calls;
mod failures;
mod tables;
mod timers;

use mischief::people::Tally;
use reprise_testing::{Identity, TestWorld};

const ADA: Identity = Identity(100);

fn world() -> TestWorld {
    TestWorld::new(env!("CARGO_MANIFEST_DIR"))
}

fn tally(world: &TestWorld, name: &str) -> Option<u64> {
    let mut tallies = world.rows::<Tally>().into_iter();
    tallies.find(|it| it.name == name).map(|it| it.count)
}
