//! Random histories of a world that grows from one seat, through cuts, restarts and reboots at any moment.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_replication::Need;
use reprise_types::membership::EntryId;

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

/// Whether a copy has durably applied a configuration that seats its present life beside another.
fn has_caught_up(cluster: &Cluster, name: char) -> bool {
    let (known, life) = (
        cluster.image(name).configuration,
        cluster[name].group.life(),
    );
    !known.is_joint() && known.voters.len() > 1 && known.lives().any(|it| it == life)
}

/// Adds stalls, links that fail in one direction, late messages, and harm to one copy at a time.
fn harsh_history(seed: u64, harms: &mut u32) -> Cluster {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut cluster = Cluster::founded_by("a");
    cluster.gaps = Some(Default::default());
    "bcd".chars().for_each(|name| cluster.wipe(name));
    // This one is left behind in the time alone, more often than not.
    cluster.connect("ad");
    let sides = [
        "abcd", "abc", "abc", "abc", "ab cd", "ac bd", "a bcd", "ad bc", "ad ab", "ad ac",
    ];
    let (mut harmed, mut images) = (None, BTreeMap::new());
    for _ in 0..200 {
        let [name, other] = [(); 2].map(|()| ['a', 'a', 'b', 'c', 'd'][random.random_range(0..5)]);
        harmed.take_if(|it| has_caught_up(&cluster, *it));
        let has_three = "abc"
            .chars()
            .all(|it| cluster.image(it).configuration.voters.len() == 3);
        let may_harm = harmed.is_none() && has_three && name != 'd';
        match random.random_range(0..22) {
            0 => cluster.reboot(name),
            1 => cluster.restart(name),
            2..6 => cluster.split(sides[random.random_range(0..sides.len())]),
            6 => cluster[name].node.is_stalled = true,
            7 => _ = cluster.lossy.insert((name, other)),
            8..11 => heal(&mut cluster),
            11 if name != other => cluster.deliver_late(name, other),
            // An image of the time alone is beyond what is promised.
            12 if has_caught_up(&cluster, name) => _ = images.insert(name, cluster.image(name)),
            13 if may_harm => {
                images.remove(&name);
                cluster.create(name, EntryId::default());
                (harmed, *harms) = (Some(name), *harms + 1);
            }
            14 if may_harm && images.contains_key(&name) => {
                cluster.roll_back(name, images[&name].clone());
                (harmed, *harms) = (Some(name), *harms + 1);
            }
            _ => grow(&mut cluster, ["ab", "ac"][random.random_range(0..2)]),
        }
        (0..[1, 1, 2, 5, 50, 300][random.random_range(0..6)]).for_each(|_| cluster.step());
        let is_sound = |it| !matches!(cluster[it].need, Some(Need::Choice | Need::Company));
        assert!("abcd".chars().all(is_sound));
    }
    cluster
}

fn heal(cluster: &mut Cluster) {
    cluster.lossy.clear();
    "abcd"
        .chars()
        .for_each(|it| cluster[it].node.is_stalled = false);
}

#[test]
fn nor_does_harm_to_one_copy_at_a_time_lose_an_entry() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, mut harms) = (number("FIRST_HISTORY", 0), 0);
    for seed in first..first + number("HISTORIES", 60) {
        println!("seed {seed}");
        let mut cluster = harsh_history(seed, &mut harms);
        heal(&mut cluster);
        cluster.listed = "abc".to_owned();
        for _ in 0..3 {
            cluster.connect("abcd");
            grow(&mut cluster, "ab");
        }
        cluster.commit("gem");
        cluster.assert_seated("abc");
    }
    println!("{harms} harms");
    assert!(harms > 0);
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
