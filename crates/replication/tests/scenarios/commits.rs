//! Promise 1, fresh reads, and logs that have been trimmed.

use reprise_replication::Need;
use reprise_types::LogIndex;

use crate::cluster::Cluster;

/// Too short for anyone to give up on a stalled disk.
fn moment(cluster: &mut Cluster) {
    (0..20).for_each(|_| cluster.step());
}

#[test]
fn a_replica_acknowledges_nothing_before_its_flush() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab");
    cluster['b'].node.is_stalled = true;
    cluster.propose('a', "ore");
    cluster.run();
    assert!(!cluster.has_committed('a', "ore"));

    cluster['b'].node.is_stalled = false;
    cluster.run();
    assert!(cluster.has_committed('a', "ore") && cluster.has_committed('b', "ore"));
}

#[test]
fn two_replicas_do_not_commit_without_the_primarys_disk() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.propose('a', "ore");
    cluster['a'].node.is_stalled = true;
    (cluster['b'].is_willing, cluster['c'].is_willing) = (false, false);
    moment(&mut cluster);
    assert_eq!(cluster.image('b').entries.last().unwrap().data, "ore");
    assert!("abc".chars().all(|it| !cluster.has_committed(it, "ore")));

    cluster['a'].node.is_stalled = false;
    cluster.lossy.extend([('b', 'a'), ('c', 'a')]);
    moment(&mut cluster);
    assert!(cluster.has_committed('a', "ore"));
}

#[test]
fn what_a_wiped_replica_acknowledged_is_not_counted_later() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab");
    cluster.propose('a', "ore");
    (cluster['a'].node.is_stalled, cluster['b'].is_willing) = (true, false);
    moment(&mut cluster);

    cluster.wipe('b');
    cluster.lossy.insert(('b', 'a'));
    cluster.step();
    cluster['a'].node.is_stalled = false;
    cluster.run();
    assert!(!cluster.has_committed('a', "ore"));
}

#[test]
fn a_lone_voter_sends_nothing_until_it_will_remember_its_epoch() {
    let mut cluster = Cluster::founded_by("a");
    cluster.wipe('d');
    cluster.connect("ad");
    let before = cluster['d'].group.log().last();

    cluster.restart('a');
    cluster['a'].node.is_stalled = true;
    cluster.run();
    assert!(cluster['a'].group.is_primary());
    assert_eq!(cluster['d'].group.log().last(), before);
}

#[test]
fn a_deposed_primary_answers_no_read() {
    let mut cluster = Cluster::founded_by("abc");
    cluster['b'].group.read_index(b"first".into());
    cluster.run();
    let commit = cluster['a'].group.commit();
    assert_eq!(
        cluster['b'].group.take_read_answers(),
        [(b"first".into(), commit)]
    );

    cluster.connect("bc");
    cluster.commit("ore");
    cluster['a'].group.read_index(b"second".into());
    cluster.connect("abc");
    assert_eq!(cluster['a'].group.take_read_answers(), []);
}

#[test]
fn a_copy_that_is_behind_a_trimmed_log_goes_on_from_a_snapshot() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.reboot('b');
    cluster.run_until(|it| it['b'].group.primary().is_some());
    cluster.wipe('d');
    cluster.connect("abc");
    cluster.commit("ore");
    let a = &mut cluster['a'];
    assert!(a.group.trim(LogIndex(u64::MAX), &mut a.node));
    let (base, configuration) = (a.group.log().base(), *a.group.configuration());
    cluster.connect("abcd");
    cluster.commit("gem");
    assert_eq!(cluster['d'].need, Some(Need::Snapshot(base.index)));

    let d = &mut cluster['d'];
    assert!(
        d.group
            .install_snapshot(base, configuration, &mut d.node)
            .is_some()
    );
    assert!(
        d.group
            .install_snapshot(base, configuration, &mut d.node)
            .is_none()
    );
    cluster.run();
    cluster.restart('d');
    cluster.run();
    assert!(cluster.has_committed('d', "gem"));
    assert_eq!(*cluster['d'].group.configuration(), configuration);
}

#[test]
fn an_idle_world_sends_nothing() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.reboot('c');
    cluster.connect("abcd");
    let before = cluster.messages_sent;
    cluster.run();
    assert_eq!(cluster.messages_sent, before);
}
