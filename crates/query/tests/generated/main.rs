//! Generated schemas, transactions and queries, checked against an evaluator that uses no index
//! and shares no code with the crate.
//!
//! `QUERY_SEEDS=A..B` runs other seeds than the usual ones. A failure prints its seed.

mod condition;
mod fog;
mod live;
mod once;
mod publishes;
mod ranking;
mod subquery;
mod watch;
mod world;

use rand::SeedableRng;

type Dice = rand_chacha::ChaCha8Rng;

fn for_each_seed(mut case: impl FnMut(&mut Dice)) {
    let seeds = std::env::var("QUERY_SEEDS").unwrap_or_else(|_| "0..400".to_owned());
    let (first, end) = seeds.split_once("..").expect("seeds are given as A..B");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let streams = [0, fog::STREAM, fog::OTHER_STREAM, ranking::STREAM];
    for (seed, stream) in seeds.flat_map(|it| streams.map(|on| (it, on))) {
        let mut dice = Dice::seed_from_u64(seed);
        dice.set_stream(stream);
        let run = std::panic::AssertUnwindSafe(|| case(&mut dice));
        let is_passed = std::panic::catch_unwind(run).is_ok();
        assert!(
            is_passed,
            "to run it again: QUERY_SEEDS={seed}..{}",
            seed + 1
        );
    }
}
