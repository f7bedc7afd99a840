//! What needs an operator.

use reprise_replication::{Need, Obstacle};

use crate::cluster::{Cluster, node};

fn accept_loss(cluster: &mut Cluster, name: char) -> bool {
    let machine = &mut cluster[name];
    machine.group.accept_loss(&machine.node)
}

#[test]
fn a_lost_machine_is_not_waited_for_once_every_stand_in_has_been_told() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    "ab".chars().for_each(|name| cluster.reboot(name));
    cluster.declare_lost('c', "a");
    cluster.connect("ab");
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('b'), Some(Obstacle::Absent(node('c'))));

    cluster.declare_lost('c', "b");
    cluster.run();
    cluster.assert_seated("abc");
    cluster.change("ab");
    cluster.reboot('b');
    cluster.run();
    cluster.commit("gem");
}

#[test]
fn a_lost_disk_is_not_one_of_the_two_that_an_entry_needs() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.change("ab");
    cluster.declare_lost('b', "a");
    cluster.connect("a");
    cluster.propose('a', "ore");
    cluster.run();
    assert!(!cluster.has_committed('a', "ore"));

    cluster.connect("ac");
    assert!(cluster.has_committed('a', "ore"));
    cluster.change("ac");
}

#[test]
fn a_lost_disk_and_an_empty_one_stop_the_world() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('b');
    cluster.declare_lost('a', "bc");
    cluster.connect("bc");
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));
}

#[test]
fn two_empty_disks_stop_the_world_until_the_loss_is_accepted() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    assert!(!accept_loss(&mut cluster, 'c'));
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.commit("gem");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    assert!(
        "abc"
            .chars()
            .all(|it| cluster.obstacle(it) == Some(Obstacle::Incomplete))
    );

    cluster.give_up_history_beyond('c');
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    cluster.assert_seated("abc");
    assert!(cluster.has_committed('a', "ore") && !cluster.has_committed('a', "gem"));

    // The learner has an entry that the world has given up.
    cluster.connect("abcd");
    assert_eq!(cluster['d'].need, Some(Need::FreshStart));

    // The operator's word is good for one loss only.
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    assert_eq!(cluster.primary(), None);
}

#[test]
fn a_survivor_from_before_a_move_does_not_wait_for_the_leaver() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.connect("abcd");
    cluster.commit("ore");
    cluster.connect("abd");
    cluster.change("adc");
    "ad".chars().for_each(|name| cluster.wipe(name));

    // Node b is up, and has dropped its copy.
    cluster.restart('b');
    cluster
        .lossy
        .extend("acd".chars().flat_map(|it| [('b', it), (it, 'b')]));
    cluster.connect("abcd");
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));
    cluster.give_up_history_beyond('c');
    assert!(accept_loss(&mut cluster, 'c'));
    cluster.run();
    assert!(cluster['c'].group.is_primary() && cluster.has_committed('a', "ore"));
}

#[test]
fn an_empty_founder_does_not_elect_itself_when_the_other_founders_have_left() {
    let mut cluster = Cluster::founded_by("abc");
    "de".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abcde");
    cluster.change("adc");
    cluster.change("ade");
    cluster.commit("ore");
    "ad".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("ade");

    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    assert!("ade".chars().all(|name| cluster.has_committed(name, "ore")));
}
