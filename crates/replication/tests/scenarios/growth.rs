//! A world that had one seat, and whose first voter is put back from an image of that time.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_replication::Need;
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_wal::WorldLog;

use crate::cluster::{Cluster, node};
use crate::losses::accept_loss;

/// With what a's disk held after each step of giving b a seat.
fn grown() -> (Cluster, Vec<WorldLog>) {
    let mut cluster = Cluster::founded_by("a");
    cluster.commit("alone");
    cluster.wipe('b');
    cluster.wipe('c');
    cluster.connect("abc");
    let mut images = vec![cluster.image('a')];
    assert!(cluster.begin_change("ab"));
    for _ in 0..8 {
        cluster.step();
        images.push(cluster.image('a'));
    }
    cluster.run();
    cluster.change("abc");
    cluster.commit("together");
    (cluster, images)
}

#[test]
fn an_image_from_the_middle_of_the_change_commits_nothing_by_itself() {
    let images = grown().1;
    let has_change = |it: &&WorldLog| it.entries.len() > images[0].entries.len();
    for image in images.iter().filter(has_change) {
        let mut cluster = grown().0;
        cluster.roll_back('a', image.clone());
        cluster.split("a");
        cluster.assert_never(|it| it['a'].group.is_primary());

        cluster.connect("abc");
        cluster.assert_seated("abc");
        assert!(cluster.has_committed('a', "together"));
    }
}

/// The directory's first seat names no life, until its founder has seated itself.
#[test]
fn a_founder_that_is_put_back_to_before_it_had_its_seat_waits_to_be_called_too() {
    let mut cluster = Cluster::placed_on("a");
    cluster.founding = Configuration::founding([VoterId::unknown(node('a'))]);
    cluster.wipe('a');
    cluster.split("a");
    cluster.run_until(|it| !it.image('a').entries.is_empty());
    let image = cluster.image('a');
    cluster.run();
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.commit("together");

    cluster.roll_back('a', image);
    cluster.split("a bc");
    for _ in 0..400 {
        cluster.step();
        assert!(!cluster['a'].group.is_primary());
    }

    cluster.connect("abc");
    assert!(cluster.has_committed('a', "together"));
    cluster.assert_seated("abc");
}

#[test]
fn a_restart_or_a_reboot_at_any_step_of_the_change_stops_nothing() {
    for (steps, is_reboot) in (0..8).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::founded_by("a");
        cluster.wipe('b');
        cluster.connect("ab");
        assert!(cluster.begin_change("ab"));
        (0..steps).for_each(|_| cluster.step());
        match is_reboot {
            true => cluster.reboot('a'),
            false => cluster.restart('a'),
        }

        cluster.run();
        cluster.commit("ore");
        assert_eq!((cluster['a'].need, cluster['b'].need), (None, None));
    }
}

/// A has been put back, and d has been off since before the world grew.
fn with_a_learner_from_before() -> Cluster {
    let mut cluster = Cluster::founded_by("a");
    cluster.wipe('d');
    cluster.connect("ad");
    cluster.commit("alone");
    let image = cluster.image('a');
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.commit("together");
    cluster.roll_back('a', image);
    cluster
}

#[test]
fn a_learner_that_is_only_behind_keeps_its_copy() {
    let mut cluster = with_a_learner_from_before();
    cluster.connect("bcd");

    assert_eq!(cluster['d'].need, None);
    assert!(cluster.has_committed('d', "together"));
}

#[test]
fn a_learner_that_has_followed_it_stops_no_one_and_starts_again() {
    // Its log may end before the world's last change of seats, or beyond it.
    for entries in [1, 20] {
        let mut cluster = with_a_learner_from_before();
        cluster.has_liars = true;
        cluster.connect("ad");
        (0..entries).for_each(|_| cluster.commit("astray"));
        assert!(cluster.has_committed('d', "astray"));

        cluster.connect("bcd");
        cluster.commit("ore");
        assert_eq!(cluster['d'].need, Some(Need::Company));
    }
}

#[test]
fn so_does_one_that_was_cut_off_while_it_was_being_seated() {
    let mut cluster = with_a_learner_from_before();
    cluster.has_liars = true;
    cluster.connect("ad");
    (0..20).for_each(|_| cluster.commit("astray"));
    assert!(cluster.begin_change("ad"));
    cluster.run_until(|it| it['d'].group.last_index() > it['d'].group.commit());

    cluster.connect("bcd");
    cluster.commit("ore");
    assert_eq!(cluster['d'].need, Some(Need::Company));
}

/// Until they meet, neither side can know of the other.
#[test]
fn a_founder_that_is_put_back_and_seats_another_node_stops_once_it_meets_the_voters() {
    // Its log may end before the world's, or beyond it. Either may have been trimmed since it grew.
    for (entries, is_trimmed) in [(1, false), (20, false), (1, true), (20, true)] {
        let mut cluster = with_a_learner_from_before();
        cluster.has_liars = true;
        cluster.connect("ad");
        cluster.change("ad");
        (0..entries).for_each(|_| cluster.commit("astray"));
        cluster.connect("bc");
        for name in "abcd".chars().filter(|_| is_trimmed) {
            let machine = &mut cluster[name];
            (machine.group).trim(machine.group.commit(), &mut machine.node);
            machine.node.flush();
            cluster.restart(name);
        }
        cluster.connect("ad bc");
        let logs = |it: &Cluster| ['a', 'b', 'c', 'd'].map(|name| it.image(name).entries);
        let before = logs(&cluster);

        cluster.connect("abcd");
        let primaries = "abcd".chars().filter(|&it| cluster[it].group.is_primary());
        assert!(primaries.count() < 2, "both histories go on");
        assert_eq!(cluster['a'].need, Some(Need::Choice));
        for (before, after) in before.iter().zip(logs(&cluster)) {
            assert!(after.starts_with(before));
        }
        assert!(!cluster.has_committed('d', "together") && !cluster.has_committed('b', "astray"));
    }
}

#[test]
fn no_cut_or_reboot_has_a_sound_copy_start_again_or_stop() {
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::founded_by("a");
        "bcd".chars().for_each(|name| cluster.wipe(name));
        let grow = |cluster: &mut Cluster, second| {
            let Some(primary) = cluster.primary() else {
                return;
            };
            cluster[primary].group.propose(b"ore".into());
            match cluster[primary].group.configuration().voters.len() {
                1 => _ = cluster.begin_change(second),
                2 => _ = cluster.begin_change("abc"),
                _ => {}
            }
        };
        for _ in 0..150 {
            let name = ['a', 'a', 'b', 'c', 'd'][random.random_range(0..5)];
            let sides = [
                "abcd", "abcd", "ab cd", "ac bd", "a bcd", "ab bc cd", "ad ac",
            ];
            match random.random_range(0..12) {
                0 => cluster.reboot(name),
                1 => cluster.restart(name),
                2..5 => cluster.split(sides[random.random_range(0..sides.len())]),
                _ => grow(&mut cluster, ["ab", "ac"][random.random_range(0..2)]),
            }
            (0..[1, 1, 1, 2, 3, 150][random.random_range(0..6)]).for_each(|_| cluster.step());
            for name in "abcd".chars() {
                assert_eq!(cluster[name].need, None, "{name}, with seed {seed}");
            }
        }

        // A learner that is behind finds the primary through the directory.
        cluster.listed = "abc".to_owned();
        for _ in 0..3 {
            cluster.connect("abcd");
            grow(&mut cluster, "ab");
        }
        cluster.commit("gem");
        cluster.assert_seated("abc");
        assert!("abcd".chars().all(|it| cluster[it].need.is_none()));
    }
}

/// The last entry that d has committed has the id of another that b and c have.
fn with_a_twin_entry() -> Cluster {
    // Two lives that draw one epoch are too rare to wait for.
    let (cluster, real) = parted_after(Cluster::reboot, |cluster, image| {
        cluster.start('a', cluster['a'].node.life, image)
    });
    assert_eq!(cluster['d'].group.log().last(), real);
    cluster
}

/// Node d has followed a founder that was put back, for just as many entries as the real one logged alone.
pub(crate) fn parted_after(
    first: impl Fn(&mut Cluster, char),
    second: impl Fn(&mut Cluster, WorldLog),
) -> (Cluster, EntryId) {
    let mut cluster = Cluster::founded_by("a");
    cluster.has_liars = true;
    cluster.wipe('d');
    cluster.connect("ad");
    cluster.commit("alone");
    let image = cluster.image('a');
    cluster.split("a");
    first(&mut cluster, 'a');
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.commit("together");
    let real = cluster['a'].group.log().last();
    cluster.change("ab");
    cluster.change("abc");
    cluster.split("a");
    second(&mut cluster, image);
    cluster.connect("ad");
    cluster.commit("astray");
    assert_eq!(cluster['d'].group.log().last().index, real.index);
    (cluster, real)
}

#[test]
fn a_learner_whose_entries_have_the_ids_of_the_real_ones_starts_again_too() {
    let mut cluster = with_a_twin_entry();
    cluster.connect("bcd");
    cluster.commit("ore");
    assert_eq!(cluster['d'].need, Some(Need::Company));
    assert!(!cluster.has_committed('d', "ore"));
}

/// Copies that cannot talk may each be told to accept a loss, and then there really are two.
#[test]
fn no_wipe_or_accepted_loss_stops_a_world_that_has_one_history() {
    let mut accepted = 0;
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::founded_by("a");
        cluster.has_liars = true;
        "bcd".chars().for_each(|name| cluster.wipe(name));
        let (mut leaders, mut has_two) = (BTreeMap::new(), false);
        for _ in 0..120 {
            let name = ['a', 'a', 'b', 'c', 'd'][random.random_range(0..5)];
            let sides = ["abcd", "abcd", "ab cd", "ac bd", "a bcd", "ad bc", "ad ac"];
            match (random.random_range(0..14), cluster.primary()) {
                (0, _) => cluster.reboot(name),
                (1, _) => cluster.restart(name),
                (2, _) => cluster.wipe(name),
                (3..6, _) => cluster.split(sides[random.random_range(0..sides.len())]),
                (6..9, _) => accepted += u32::from(accept_loss(&mut cluster, name)),
                (_, Some(primary)) => {
                    cluster[primary].group.propose(b"ore".into());
                    match cluster[primary].group.configuration().voters.len() {
                        1 if name == primary => {}
                        1 => _ = cluster.begin_change(&format!("{primary}{name}")),
                        _ => _ = cluster.begin_change("abc"),
                    }
                }
                _ => {}
            }
            for _ in 0..[1, 1, 1, 2, 3, 150][random.random_range(0..6)] {
                cluster.step();
                let groups = "abcd".chars().map(|it| &cluster[it].group);
                for it in groups.filter(|it| it.is_primary() && it.epoch().0 >> 32 > 0) {
                    // A forced voter that is alone draws its epoch, so those of one era count as one.
                    let epoch = it.epoch().0 >> (32 * u32::from(it.is_forced()));
                    has_two |= *leaders.entry(epoch).or_insert(it.life()) != it.life();
                }
            }
            if has_two {
                break;
            }
            for name in "abcd".chars() {
                assert_ne!(cluster[name].need, Some(Need::Choice), "with seed {seed}");
                if cluster[name].need.is_some() {
                    cluster.wipe(name);
                }
            }
        }
    }
    assert!(accepted > 100);
}

#[test]
fn a_learner_that_fetches_the_worlds_snapshot_does_not_acknowledge_it_to_the_founder() {
    let mut cluster = with_a_learner_from_before();
    cluster.has_liars = true;
    cluster.connect("ad");
    cluster.commit("astray");
    let a = &mut cluster['a'];
    assert!(a.group.trim(a.group.commit(), &mut a.node));
    cluster.wipe('d');
    cluster.connect("ad");
    cluster.run_until(|it| matches!(it['d'].need, Some(Need::Snapshot(_))));
    cluster['a'].has_stopped_clock = true;
    cluster.run();

    let b = &cluster['b'].group;
    let (base, configuration) = (b.log().last(), *b.configuration());
    let d = &mut cluster['d'];
    d.group.install_snapshot(base, configuration, &mut d.node);
    assert_eq!(d.group.primary(), None, "it follows the founder again");
}

/// Node b holds a change that the founder sent ahead of its flush, and lost in a reboot.
fn with_a_change_that_never_was() -> Cluster {
    let mut cluster = Cluster::founded_by("a");
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("ab");
    cluster['a'].node.is_stalled = true;
    assert!(cluster.begin_change("ab"));
    let change = cluster['a'].group.last_index();
    cluster.run_until(|it| it.image('b').entries.len() as u64 == change.0);
    cluster.reboot('a');
    cluster.connect("a");
    cluster.commit("ore");
    cluster
}

/// One message replaces the change and commits its place. Node b speaks between that and its next turn.
#[test]
fn a_change_that_is_being_replaced_does_not_have_a_sound_founder_start_again() {
    let mut cluster = with_a_change_that_never_was();
    cluster.split("ab");
    for _ in 0..100 {
        cluster.step();
        let a = &mut cluster['a'];
        a.group.advance(&mut a.node);
        for (_, message) in std::mem::take(&mut a.node.outbox) {
            cluster['b'].receive(message);
        }
        let b = &mut cluster['b'];
        b.group.introduce_to(node('a'), &mut b.node);
    }
    assert_eq!(cluster['a'].need, None, "it gives up what it has committed");
    assert!(cluster.has_committed('b', "ore"));
}

/// The founder has seated c instead. Node b takes a second message before its next turn.
#[test]
fn nor_is_it_taken_for_a_second_history() {
    let mut cluster = with_a_change_that_never_was();
    cluster.connect("ac");
    cluster.change("ac");
    cluster.split("abc");
    for _ in 0..100 {
        let a = &mut cluster['a'];
        a.group.advance(&mut a.node);
        a.group.introduce_to(node('b'), &mut a.node);
        cluster.step();
    }
    assert!("abc".chars().all(|it| cluster[it].need.is_none()));
    assert!(cluster.has_committed('b', "ore"));
}
