//! Reboots and rollbacks that leave no majority of seated lives.

use reprise_replication::Obstacle;

use crate::cluster::{Cluster, node};

/// `a` and `b` have committed "ore" while `c` was away. Also returns the disk that `a` had before.
fn with_c_behind() -> (Cluster, reprise_wal::WorldLog) {
    let mut cluster = Cluster::founded_by("abc");
    let yesterday = cluster.image('a');
    cluster.connect("ab");
    cluster.commit("ore");
    (cluster, yesterday)
}

/// `c` has been replaced by `d` without hearing of it, and "ore" committed since. Also returns the disks
/// that `a` and `b` had before.
fn with_c_left_behind(c_leads: bool) -> (Cluster, [reprise_wal::WorldLog; 2]) {
    let mut cluster = Cluster::founded_by("abc");
    if c_leads {
        let a = &mut cluster['a'];
        a.group.transfer(Some(node('c')), &mut a.node);
        cluster.run();
    }
    let images = ['a', 'b'].map(|name| cluster.image(name));
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.change("abd");
    cluster.commit("ore");
    (cluster, images)
}

/// The same, but `c` had begun to stand. Its requests wait for its disk, and it never gives up.
fn with_a_candidate_left_behind() -> (Cluster, [reprise_wal::WorldLog; 2]) {
    let mut cluster = Cluster::founded_by("abc");
    let images = ['a', 'b'].map(|name| cluster.image(name));
    let epoch = cluster['c'].group.epoch();
    cluster.restart('a');
    (cluster['a'].is_willing, cluster['b'].is_willing) = (false, false);
    cluster.run_until(|it| it['c'].group.epoch() > epoch);
    (cluster['c'].node.is_stalled, cluster['c'].has_stopped_clock) = (true, true);

    (cluster['a'].is_willing, cluster['b'].is_willing) = (true, true);
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.change("abd");
    cluster.commit("ore");
    (cluster, images)
}

/// A copy is rolled back, votes for that candidate, and is then repaired by the real voters.
fn vote_for_c_while_rolled_back(cluster: &mut Cluster, name: char, image: reprise_wal::WorldLog) {
    cluster.roll_back(name, image);
    cluster.connect(&format!("{name}c"));
    cluster['c'].node.is_stalled = false;
    cluster.run();
    let vote = cluster.image(name).hard_state.vote;
    assert_eq!(vote, Some(cluster['c'].group.life().id()));

    cluster.connect("abd");
    cluster.assert_seated("abd");
}

#[test]
fn after_a_power_cut_the_best_log_is_adopted_though_one_disk_is_old() {
    let (mut cluster, yesterday) = with_c_behind();
    cluster.roll_back('a', yesterday);
    "bc".chars().for_each(|name| cluster.reboot(name));

    cluster.connect("ac");
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Absent(node('b'))));

    cluster.connect("abc");
    cluster.assert_seated("abc");
    assert!("abc".chars().all(|name| cluster.has_committed(name, "ore")));
}

#[test]
fn a_primary_that_outlives_both_its_replicas_seats_their_new_lives() {
    let mut cluster = Cluster::founded_by("abc");
    "bc".chars().for_each(|name| cluster.reboot(name));
    cluster.run();
    cluster.assert_seated("abc");
}

#[test]
fn a_stand_in_whose_disk_has_stalled_has_promised_nothing() {
    let mut cluster = Cluster::founded_by("abc");
    "abc".chars().for_each(|name| cluster.reboot(name));
    cluster['c'].node.is_stalled = true;
    cluster.run();
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Absent(node('c'))));
}

#[test]
fn a_new_copy_does_not_help_to_revive_the_voters_that_its_node_once_left() {
    let (mut cluster, [_, old_b]) = with_c_left_behind(false);
    let floor = cluster['a'].group.configuration().at;
    cluster.create('a', floor);
    cluster.roll_back('b', old_b);
    cluster.connect("abc");
    assert_eq!(cluster.primary(), None);
}

#[test]
fn an_old_primary_does_not_add_up_one_rolled_back_copy_after_another() {
    let (mut cluster, [old_a, old_b]) = with_c_left_behind(true);
    cluster.propose('c', "gem");
    cluster.roll_back('a', old_a);
    cluster.lossy.extend([('b', 'c'), ('c', 'b')]);
    cluster.connect("ac bc");
    assert!(cluster['c'].group.is_primary());

    cluster.connect("abd");
    cluster.assert_seated("abd");
    cluster.roll_back('b', old_b);
    cluster.lossy = [('a', 'c'), ('c', 'a')].into();
    cluster.connect("ac bc");
    assert!(!cluster.has_committed('c', "gem"));
}

#[test]
fn an_old_candidate_does_not_add_up_one_rolled_back_vote_after_another() {
    let (mut cluster, [old_a, old_b]) = with_a_candidate_left_behind();
    vote_for_c_while_rolled_back(&mut cluster, 'a', old_a);

    cluster.roll_back('b', old_b);
    cluster.connect("bc");
    cluster.deliver_late('c', 'b');
    cluster.assert_never(|it| it['c'].group.is_primary());
}

#[test]
fn an_operators_word_that_comes_after_the_vote_elects_no_old_candidate() {
    let (mut cluster, [_, old_b]) = with_a_candidate_left_behind();
    vote_for_c_while_rolled_back(&mut cluster, 'b', old_b);

    cluster.declare_lost('a', "bc");
    cluster.split("bc");
    cluster.assert_never(|it| it['c'].group.is_primary());
}

#[test]
fn a_learner_that_knows_better_stops_two_copies_that_were_rolled_back() {
    let mut cluster = Cluster::founded_by("abc");
    let images = ['a', 'b'].map(|name| cluster.image(name));
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.commit("ore");
    for (name, image) in "ab".chars().zip(images) {
        cluster.roll_back(name, image);
    }
    cluster.connect("abcd");
    assert_eq!(cluster.primary(), None);
}

#[test]
fn stand_ins_that_refuse_are_not_counted() {
    let (mut cluster, _) = with_c_behind();
    "abc".chars().for_each(|name| cluster.reboot(name));
    (cluster['a'].is_willing, cluster['b'].is_willing) = (false, false);
    cluster.split("abc");
    cluster.run_until(|it| it.primary().is_some());
    assert_ne!(cluster.primary(), Some('c'));
}

#[test]
fn a_copy_neither_stands_nor_votes_for_a_log_that_ends_before_its_floor() {
    let (mut cluster, _) = with_c_behind();
    let floor = cluster['a'].group.log().last();
    let life = cluster['b'].node.life;
    let mut image = cluster.image('c');
    image.floor = floor;
    cluster.start('b', life, image);
    cluster.split("bc");
    cluster.assert_never(|it| it.primary().is_some());

    // To declare the absent node lost would not help, and would shut out the only whole log.
    assert_eq!(cluster.obstacle('b'), None);
}

#[test]
fn a_copy_that_lacks_its_floor_still_raises_it() {
    let mut cluster = Cluster::founded_by("abc");
    let mut old_b = cluster.image('b');
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.commit("ore");
    let old_c = cluster.image('c');
    old_b.floor = cluster['c'].group.log().last();
    cluster.commit("gem");

    // Only the learner knows of "gem", and only b hears it.
    cluster.start('b', cluster['b'].node.life, old_b);
    cluster.start('c', cluster['c'].node.life, old_c);
    cluster.connect("bd");
    cluster.split("bc");
    cluster.assert_never(|it| it.primary().is_some());
}

#[test]
fn the_vote_of_a_process_that_has_gone_is_not_added_to_a_lost_seat() {
    let (mut cluster, [_, old_b]) = with_a_candidate_left_behind();
    vote_for_c_while_rolled_back(&mut cluster, 'b', old_b);

    cluster['c'].group.forget(node('b'));
    cluster.declare_lost('a', "");
    cluster.split("c");
    cluster.assert_never(|it| it['c'].group.is_primary());
}

#[test]
fn a_world_bears_a_second_harm_as_soon_as_the_first_copy_says_that_it_is_seated() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    cluster.wipe('c');
    cluster.run_until(|it| !it['c'].group.is_stand_in());

    cluster.wipe('a');
    "bc".chars().for_each(|name| cluster.reboot(name));

    cluster.run();
    cluster.assert_seated("abc");
    assert!(cluster.has_committed('a', "ore"));
}

/// Why a stand-in cannot be made to catch up before it votes (R19).
#[test]
fn after_a_power_cut_an_old_disk_is_just_like_one_that_was_only_behind() {
    let wake = |is_rolled_back| {
        let mut cluster = Cluster::founded_by("abc");
        let yesterday = cluster.image('a');
        cluster.connect(if is_rolled_back { "abc" } else { "bc" });
        cluster.commit("ore");
        match is_rolled_back {
            true => cluster.roll_back('a', yesterday),
            false => cluster.reboot('a'),
        }
        "bc".chars().for_each(|name| cluster.reboot(name));
        let woken = (cluster['a'].group.life(), cluster.image('a'));

        // No one can be caught up with until there is a primary, and there is none without it.
        cluster.connect("bc");
        assert_eq!(cluster.primary(), None);
        cluster.connect("abc");
        assert!(cluster.has_committed('a', "ore"));
        woken
    };

    assert_eq!(wake(true), wake(false));
}
