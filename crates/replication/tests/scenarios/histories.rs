//! Random histories of a world that grows from one seat, through cuts, restarts and reboots at any moment.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

fn grow(cluster: &mut Cluster, second: &str) {
    let Some(primary) = cluster.primary() else {
        return;
    };
    cluster[primary].group.propose(b"ore".into());
    match cluster[primary].group.configuration().voters.len() {
        1 => _ = cluster.begin_change(second),
        2 => _ = cluster.begin_change("abc"),
        _ => {}
    }
}

fn history(seed: u64) -> Cluster {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut cluster = Cluster::founded_by("a");
    cluster.gaps = Some(Default::default());
    "bcd".chars().for_each(|name| cluster.wipe(name));
    let sides = [
        "abcd", "abcd", "ab cd", "ac bd", "a bcd", "ab bc cd", "ad ac", "abc",
    ];
    for _ in 0..150 {
        let name = ['a', 'a', 'b', 'c', 'd'][random.random_range(0..5)];
        match random.random_range(0..12) {
            0 => cluster.reboot(name),
            1 => cluster.restart(name),
            2..5 => cluster.split(sides[random.random_range(0..sides.len())]),
            _ => grow(&mut cluster, ["ab", "ac"][random.random_range(0..2)]),
        }
        (0..[1, 1, 1, 2, 3, 150][random.random_range(0..6)]).for_each(|_| cluster.step());
    }
    cluster
}

#[test]
fn no_epoch_is_led_twice_and_every_copy_finds_the_primary() {
    let seeds = std::env::var("HISTORIES").map_or(60, |it| it.parse().unwrap());
    // In the last, the founder reboots before its epoch is flushed.
    for seed in (0..seeds).chain([172]) {
        println!("seed {seed}");
        let mut cluster = history(seed);
        // A learner that is behind finds the primary through the directory.
        cluster.listed = "abc".to_owned();
        for _ in 0..3 {
            cluster.connect("abcd");
            grow(&mut cluster, "ab");
        }
        cluster.commit("gem");
        cluster.assert_seated("abc");
        for name in "abcd".chars() {
            assert!(cluster.has_committed(name, "gem") && cluster[name].need.is_none());
        }
    }
}

/// A machine that is off sees no link go down. Only the gap in its primary's messages tells it what it has missed.
#[test]
fn a_learner_that_sleeps_through_a_change_of_primary_goes_by_the_gap() {
    for shows_gaps in [false, true] {
        let mut cluster = Cluster::founded_by("abc");
        cluster.gaps = shows_gaps.then(Default::default);
        cluster.wipe('d');
        cluster.connect("abcd");
        cluster.split("abc");
        "bc".chars().for_each(|name| cluster.restart(name));
        cluster['a'].is_willing = false;
        cluster.run();

        cluster.connect("abcd");
        cluster.commit("ore");
        assert_eq!(cluster.has_committed('d', "ore"), shows_gaps);
    }
}
