//! Promise 1, fresh reads, and logs that have been trimmed.

use std::time::Duration;

use reprise_replication::Need;
use reprise_types::{LogIndex, seal};

use crate::cluster::{Cluster, node};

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
fn a_quiet_primary_tells_of_a_commit_with_the_next_entry_or_else_a_little_later() {
    let mut cluster = Cluster::founded_by("abc");
    cluster['a'].group.set_quiet(true);
    cluster.propose('a', "ore");
    moment(&mut cluster);
    assert!(cluster.has_committed('a', "ore") && !cluster.has_committed('b', "ore"));

    cluster.propose('a', "coal");
    moment(&mut cluster);
    assert!(cluster.has_committed('b', "ore") && !cluster.has_committed('b', "coal"));
    cluster.run_until(|it| it.has_committed('b', "coal") && it.has_committed('c', "coal"));
}

#[test]
fn a_commit_that_only_a_quiet_primary_knew_of_outlives_it() {
    let mut cluster = Cluster::founded_by("abc");
    cluster['a'].group.set_quiet(true);
    cluster.propose('a', "ore");
    cluster.run_until(|it| it.has_committed('a', "ore"));

    cluster.split("bc");
    cluster.run_until(|it| it.has_committed('b', "ore") && it.has_committed('c', "ore"));
}

#[test]
fn heartbeats_wait_for_a_slow_link_and_still_make_up_for_a_loss() {
    let unanswered_messages = |lag| {
        let mut cluster = Cluster::founded_by("abc");
        cluster['a'].node.lag = lag;
        cluster.lossy.extend([('a', 'b'), ('a', 'c')]);
        cluster.propose('a', "ore");
        let (began, before) = (cluster['a'].node.now, cluster.messages_sent);
        while cluster['a'].node.now < began + Duration::from_secs(2) {
            cluster.step();
        }
        let sent = cluster.messages_sent - before;
        cluster.lossy.clear();
        cluster.run_until(|it| it.has_committed('b', "ore"));
        sent
    };

    let [near, slow] = [0, 400].map(|it| unanswered_messages(Duration::from_millis(it)));
    assert!(slow * 5 < near, "{slow} against {near}");
}

#[test]
fn hellos_and_campaigns_wait_for_a_slow_link_and_still_find_a_primary() {
    let unanswered_messages = |lag| {
        let mut cluster = Cluster::founded_by("abc");
        (cluster['b'].node.lag, cluster['c'].node.lag) = (lag, lag);
        cluster.lossy.extend([('b', 'c'), ('c', 'b')]);
        cluster.split("bc");
        let (began, before) = (cluster['b'].node.now, cluster.messages_sent);
        while cluster['b'].node.now < began + Duration::from_secs(4) {
            cluster.step();
        }
        let sent = cluster.messages_sent - before;
        cluster.lossy.clear();
        cluster.run_until(|it| it.primary().is_some_and(|it| it != 'a'));
        sent
    };

    let [near, slow] = [0, 600].map(|it| unanswered_messages(Duration::from_millis(it)));
    assert!(slow * 5 < near, "{slow} against {near}");
}

#[test]
fn two_replicas_do_not_commit_without_the_primarys_disk() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.propose('a', "ore");
    cluster['a'].node.is_stalled = true;
    (cluster['b'].is_willing, cluster['c'].is_willing) = (false, false);
    moment(&mut cluster);
    let last = cluster.image('b').entries.pop().unwrap();
    assert_eq!(seal::contents(&last.data), b"ore");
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
    assert!(cluster.has_committed('d', "gem"));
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

#[test]
fn a_read_costs_the_learners_nothing() {
    let cost_of_reads = |names| {
        let mut cluster = Cluster::founded_by("abc");
        cluster.wipe('d');
        cluster.connect(names);
        let before = cluster.messages_sent;
        for name in ['a', 'b'] {
            cluster[name].group.read_index(vec![name as u8]);
            cluster.run();
            assert_eq!(cluster[name].group.take_read_answers().len(), 1);
        }
        cluster.messages_sent - before
    };
    assert_eq!(cost_of_reads("abcd"), cost_of_reads("abc"));
}

#[test]
fn an_entry_that_was_lost_on_its_way_is_sent_again() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.lossy.extend([('a', 'b'), ('a', 'c')]);
    cluster.propose('a', "ore");
    moment(&mut cluster);
    cluster.lossy.clear();
    cluster.run();
    assert!(cluster.has_committed('c', "ore"));
}

#[test]
fn a_replica_that_missed_only_the_commit_is_told_again() {
    let mut cluster = Cluster::founded_by("abc");
    let index = cluster.propose('a', "ore");
    cluster.run_until(|it| it['c'].group.last_index() == index);
    cluster.lossy.insert(('a', 'c'));
    moment(&mut cluster);
    assert!(!cluster.has_committed('c', "ore"));

    cluster.lossy.clear();
    cluster.run();
    assert!(cluster.has_committed('c', "ore"));
}

#[test]
fn the_primary_knows_how_much_its_learners_have() {
    let mut cluster = Cluster::founded_by("abc");
    let held = |it: &Cluster, name: char| it[name].group.held_by_learners(&it[name].node);
    assert_eq!(held(&cluster, 'a'), LogIndex(u64::MAX));
    cluster.wipe('d');
    cluster.connect("abcd");
    let before = cluster['a'].group.last_index();

    cluster['d'].node.is_stalled = true;
    cluster.commit("ore");
    assert_eq!(
        (held(&cluster, 'a'), held(&cluster, 'b')),
        (before, LogIndex(u64::MAX))
    );
}

#[test]
fn a_learner_does_not_wait_a_heartbeat_for_each_message_that_was_lost() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.lossy.insert(('a', 'd'));
    for _ in 0..100 {
        cluster.commit("ore");
    }
    cluster.lossy.clear();
    (0..400).for_each(|_| cluster.step());
    assert_eq!(cluster['d'].group.commit(), cluster['a'].group.commit());
}

#[test]
fn a_voter_or_learner_that_is_far_behind_is_sent_a_little_at_a_time() {
    // The most entries that a copy takes at once, when it has missed so many that each fill a message.
    let largest_step = |name, missed| {
        let mut cluster = Cluster::founded_by("abc");
        cluster.wipe('d');
        cluster.connect("abcd");
        cluster.lossy.insert(('a', name));
        (0..missed).for_each(|_| _ = cluster.propose('a', &"ore".repeat(400)));
        cluster.run();
        cluster.lossy.clear();

        let before = cluster[name].group.last_index();
        cluster.run_until(|it| it[name].group.last_index() > before);
        let steps = (0..10).map(|_| {
            let before = cluster[name].group.last_index();
            cluster.step();
            cluster[name].group.last_index().0 - before.0
        });
        steps.max().unwrap()
    };
    assert_eq!([largest_step('d', 200), largest_step('c', 200)], [4, 4]);
}

#[test]
fn a_voter_that_does_not_answer_is_sent_only_a_few_messages_worth_of_what_is_committed() {
    let mut cluster = Cluster::founded_by("abc");
    let before = cluster['c'].group.last_index();
    cluster.lossy.insert(('c', 'a'));

    for _ in 0..50 {
        cluster.propose('a', &"ore".repeat(400));
        (0..5).for_each(|_| cluster.step());
    }

    assert!(cluster['c'].group.last_index().0 - before.0 <= 6);
    cluster.lossy.clear();
    cluster.run_until(|it| it['c'].group.commit() == it['a'].group.commit());
}

#[test]
fn repeats_that_can_change_nothing_grow_seldom_and_end_with_the_first_news() {
    let messages_in_a_while = |cluster: &mut Cluster| {
        (0..3).for_each(|_| cluster.run());
        let before = cluster.messages_sent;
        cluster.run();
        cluster.messages_sent - before
    };
    let milliseconds_until = |cluster: &mut Cluster, holds: fn(&Cluster) -> bool| {
        let began = cluster['a'].node.now;
        cluster.run_until(holds);
        cluster['a'].node.now.since(began).as_millis()
    };

    // Two new lives cannot do without the third, and say hello in vain.
    let mut cluster = Cluster::founded_by("abc");
    "abc".chars().for_each(|it| cluster.reboot(it));
    cluster.split("ab");
    assert!(messages_in_a_while(&mut cluster) <= 8);
    cluster.split("abc");
    assert!(milliseconds_until(&mut cluster, |it| it.primary().is_some()) < 200);

    // A copy needs a snapshot, and is told so in vain.
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    let machine = &mut cluster['a'];
    (machine.group).trim(machine.group.commit(), &mut machine.node);
    cluster.wipe('c');
    cluster.split("abc");
    assert!(milliseconds_until(&mut cluster, |it| it['c'].need.is_some()) < 200);
    assert!(messages_in_a_while(&mut cluster) <= 12);
}

#[test]
fn a_voter_that_is_away_and_an_entry_that_arrives_cost_no_heartbeats() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab");
    let before = cluster.messages_sent;
    cluster.commit("ore");
    // The entry and its commit go to each replica, and one of them answers.
    assert_eq!(cluster.messages_sent - before, 6);
}

#[test]
fn the_primary_knows_when_it_has_trimmed_what_a_copy_needs() {
    let mut cluster = Cluster::founded_by("abc");
    let has_trimmed_past =
        |it: &Cluster, name: char| it[name].group.has_trimmed_past_a_copy(&it[name].node);
    for name in ['a', 'b'] {
        let machine = &mut cluster[name];
        assert!(machine.group.trim(LogIndex(u64::MAX), &mut machine.node));
    }
    assert!(!has_trimmed_past(&cluster, 'a'));

    cluster.wipe('c');
    cluster.run();
    assert!(has_trimmed_past(&cluster, 'a') && !has_trimmed_past(&cluster, 'b'));
}

#[test]
fn a_flush_acknowledges_only_what_it_holds() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab");
    cluster['b'].node.is_stalled = true;
    cluster.propose('a', "ore");
    moment(&mut cluster);
    cluster['b'].node.begin_flush();
    cluster.propose('a', "gem");
    moment(&mut cluster);

    cluster['b'].node.flush();
    moment(&mut cluster);
    assert!(cluster.has_committed('a', "ore") && !cluster.has_committed('a', "gem"));
}

#[test]
fn each_primary_gets_one_acknowledgement_of_its_own_from_a_flush() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster['d'].node.is_stalled = true;
    cluster.commit("ore");
    let a = &mut cluster['a'];
    a.group.transfer(Some(node('b')), &mut a.node);
    cluster.run();

    let d = &mut cluster['d'];
    d.node.flush();
    d.group.advance(&mut d.node);
    let addressees = Vec::from_iter(d.node.outbox.iter().map(|it| it.0));
    assert_eq!(addressees, [node('a'), node('b')]);
}
