//! What a copy keeps on its disk, and what it makes of a log that has been trimmed or damaged.

use reprise_replication::{Host, Need};
use reprise_types::membership::{Configuration, EntryId};
use reprise_types::{LogIndex, seal};

use crate::cluster::{Cluster, node};
use crate::machine::Machine;

fn trim_all(cluster: &mut Cluster, name: char) -> bool {
    let machine = &mut cluster[name];
    machine.group.trim(LogIndex(u64::MAX), &mut machine.node)
}

#[test]
fn a_group_asks_for_a_turn_after_the_flush_of_what_it_has_written() {
    let mut cluster = Cluster::founded_by("abc");
    assert!(!cluster['a'].group.awaits_flush());
    cluster.propose('a', "ore");
    cluster.step();
    let a = &cluster['a'];
    assert!(match crate::USES_EXPRESS_PATH {
        true => !a.node.logged.is_empty(),
        false => a.group.awaits_flush(),
    });
}

#[test]
fn a_replica_whose_disk_is_backlogged_takes_no_entries_until_it_has_room() {
    let mut cluster = Cluster::founded_by("abc");
    cluster['b'].node.is_backlogged = true;
    cluster.commit("ore");
    assert!(cluster['b'].group.last_index() < cluster['a'].group.last_index());

    cluster['b'].node.is_backlogged = false;
    cluster.run();
    assert!(cluster.has_committed('b', "ore"));
}

#[test]
fn entries_that_were_trimmed_can_be_put_back() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    assert!(trim_all(&mut cluster, 'b') && !trim_all(&mut cluster, 'b'));
    let base = cluster['b'].group.log().base();
    let (after, entries) = cluster['a'].group.log().ending_at(base, 1000).unwrap();

    let b = &mut cluster['b'];
    assert_eq!(
        b.group.prepend(after, entries[1..].to_vec(), &mut b.node),
        None
    );
    let write = b.group.prepend(after, entries, &mut b.node).unwrap();
    assert!(!b.node.is_flushed(write));
    cluster.run();
    cluster.restart('b');
    assert!(cluster.has_committed('b', "ore"));
}

#[test]
fn entries_that_only_the_disk_has_dropped_last_until_a_restart() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    let b = &mut cluster['b'];
    let (base, last) = (b.group.log().base(), b.group.last_index());
    assert!(b.group.trim_disk(last, &mut b.node) && !b.group.trim_disk(last, &mut b.node));
    assert_eq!(b.group.log().base(), base);

    cluster.run();
    cluster.restart('b');
    assert_eq!(cluster['b'].group.log().base().index, last);
}

#[test]
fn putting_entries_back_leaves_no_hole_where_only_the_disk_had_dropped_some() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    assert!(trim_all(&mut cluster, 'b'));
    let base = cluster['b'].group.log().base();
    let (after, entries) = cluster['a'].group.log().ending_at(base, 1000).unwrap();
    cluster.commit("gem");
    cluster.commit("tin");

    let b = &mut cluster['b'];
    assert!(b.group.trim_disk(b.group.last_index(), &mut b.node));
    b.group.prepend(after, entries, &mut b.node).unwrap();
    cluster.run();
    cluster.restart('b');
    let whole = cluster['a'].group.log().to_run();
    assert_eq!(cluster['b'].group.log().to_run(), whole);
}

#[test]
fn a_copy_that_goes_on_from_a_snapshot_says_so_only_after_its_flush() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab");
    cluster.commit("ore");
    let (base, configuration) = (
        cluster['a'].group.log().last(),
        *cluster['a'].group.configuration(),
    );
    cluster.connect("abc");
    cluster.wipe('d');
    let d = &mut cluster['d'];
    d.node.is_stalled = true;
    d.group.install_snapshot(base, configuration, &mut d.node);
    cluster.connect("abcd");
    assert!(!cluster.begin_change("abd"));

    cluster['d'].node.is_stalled = false;
    cluster.run();
    cluster.change("abd");
}

#[test]
fn a_copy_that_has_fetched_a_snapshot_does_not_wait_to_be_asked_again() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.split("ab c");
    cluster.commit("ore");
    let a = &mut cluster['a'];
    assert!(a.group.trim(LogIndex(u64::MAX), &mut a.node));
    let (base, configuration) = (a.group.log().base(), *a.group.configuration());
    cluster.commit("gem");
    cluster.connect("abc");
    assert_eq!(cluster['c'].need, Some(Need::Snapshot(base.index)));

    // A busy primary would trim again before it next asks. This one never does ask.
    cluster['a'].has_stopped_clock = true;
    cluster.run();
    let c = &mut cluster['c'];
    c.group.install_snapshot(base, configuration, &mut c.node);
    cluster.run();
    assert!(cluster.has_committed('c', "gem"));
}

/// The primary has told c where its log begins, and will not say so again.
fn with_a_copy_that_needs_a_snapshot() -> (Cluster, EntryId, Configuration) {
    let mut cluster = Cluster::founded_by("a");
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.split("ab c");
    cluster.commit("ore");
    let a = &mut cluster['a'];
    assert!(a.group.trim(LogIndex(u64::MAX), &mut a.node));
    let (base, configuration) = (a.group.log().base(), *a.group.configuration());
    cluster.commit("gem");
    cluster.connect("abc");
    assert_eq!(cluster['c'].need, Some(Need::Snapshot(base.index)));
    cluster['a'].has_stopped_clock = true;
    cluster.run();
    (cluster, base, configuration)
}

#[test]
fn that_answer_waits_for_its_flush() {
    let (mut cluster, base, configuration) = with_a_copy_that_needs_a_snapshot();
    let c = &mut cluster['c'];
    c.node.is_stalled = true;
    c.group.install_snapshot(base, configuration, &mut c.node);
    c.group.advance(&mut c.node);
    assert!(c.node.outbox.is_empty());

    c.node.is_stalled = false;
    cluster.run();
    assert!(cluster.has_committed('c', "gem"));
}

#[test]
fn a_copy_that_has_met_another_history_meanwhile_gives_no_such_answer() {
    let mut other = Cluster::founded_by("a");
    other.commit("astray");
    other.wipe('d');
    other.connect("ad");
    other.change("ad");
    let a = &mut other['a'];
    a.group.propose(b"astray".into());
    a.group.advance(&mut a.node);
    let (_, rival) = a.node.outbox.pop().unwrap();

    let (mut cluster, base, configuration) = with_a_copy_that_needs_a_snapshot();
    let c = &mut cluster['c'];
    assert_eq!(c.group.on_message(rival, &mut c.node), Some(Need::Choice));
    c.node.outbox.clear();
    c.group.install_snapshot(base, configuration, &mut c.node);
    c.node.flush();
    c.group.advance(&mut c.node);
    assert!(c.node.outbox.is_empty(), "{:?}", c.node.outbox);
}

#[test]
fn an_old_snapshot_does_not_bring_back_old_voters() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    let (base, old) = (
        cluster['a'].group.log().last(),
        *cluster['a'].group.configuration(),
    );
    cluster.change("ab");
    let mut damaged = cluster.image('b');
    (damaged.entries, damaged.commit) = (Vec::new(), LogIndex(0));
    cluster.roll_back('b', damaged);

    let b = &mut cluster['b'];
    assert!(b.group.install_snapshot(base, old, &mut b.node).is_some());
    assert!(!b.group.configuration().names(node('c')));
}

#[test]
fn a_log_that_damage_has_cut_short_keeps_its_voters_while_it_is_filled_again() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.change("abd");
    cluster.commit(&"ore".repeat(1000));
    cluster.change("abc");
    let mut damaged = cluster.image('d');
    let voters = damaged.configuration;
    assert_eq!(voters, *cluster['a'].group.configuration());
    (damaged.entries, damaged.commit) = (Vec::new(), LogIndex(0));
    cluster.roll_back('d', damaged);

    cluster.assert_never(|it| {
        *it['d'].group.configuration() != voters || it.image('d').configuration != voters
    });
    assert_eq!(cluster['d'].group.commit(), cluster['a'].group.commit());
}

#[test]
fn a_restart_finds_the_last_committed_configuration_in_the_log() {
    let mut cluster = Cluster::founded_by("abc");
    let founding = *cluster['b'].group.configuration();
    cluster.commit("ore");
    trim_all(&mut cluster, 'b');
    let base = cluster['b'].group.commit();
    cluster.change("ab");
    let present = *cluster['b'].group.configuration();

    for (commit, expected) in [(present.at.index, present), (base, founding)] {
        let mut image = cluster.image('b');
        (image.configuration, image.commit) = (founding, commit);
        let group = Machine::start(cluster['b'].node.life, image).group;
        assert_eq!(*group.configuration(), expected);
    }

    // The configuration's own record shows how much is committed, if damage has taken the other.
    let mut image = cluster.image('a');
    image.commit = base;
    cluster.roll_back('a', image);
    assert_eq!(cluster['a'].group.commit(), present.at.index);
}

#[test]
fn a_node_that_knows_no_voters_learns_them_from_the_log() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.reboot('b');
    cluster.run();
    cluster.wipe('d');
    cluster.roll_back('d', Default::default());
    cluster.connect("abcd");
    cluster.change("abd");
    cluster.connect("bd");
    cluster.commit("ore");
}

#[test]
fn a_new_copy_starts_in_the_epoch_of_its_floor() {
    let mut cluster = Cluster::founded_by("abc");
    let floor = cluster['a'].group.log().last();
    cluster.create('d', floor);
    assert_eq!(cluster['d'].group.epoch(), floor.epoch);
}

#[test]
fn a_primary_logs_only_so_much_that_is_not_committed() {
    let mut cluster = Cluster::founded_by("abc");
    let taken = (0..9).filter(|_| {
        cluster['a']
            .group
            .propose(vec![0xff; (1 << 18) - seal::BYTES])
    });
    assert_eq!(taken.count(), 4);
}

#[test]
fn a_change_of_seats_takes_no_room_once_it_is_committed() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.change("abd");
    cluster.commit("ore");

    // One entry may always be logged, however large.
    let primary = &mut cluster['a'].group;
    assert!(primary.is_primary() && primary.has_room_for(2 << 20));
    assert!(primary.propose(vec![0xff; 2 << 20]));
}

#[test]
fn a_copy_that_is_behind_gets_many_small_entries_in_one_message() {
    let mut cluster = Cluster::founded_by("abc");
    (0..100).for_each(|_| _ = cluster.propose('a', "ore"));
    cluster.run();
    cluster.wipe('d');
    let before = cluster.messages_sent;
    cluster.connect("abcd");
    assert!(cluster.has_committed('d', "ore") && cluster.messages_sent - before < 50);
}

#[test]
fn a_change_of_seats_among_uncommitted_entries_gives_no_room_and_keeps_none() {
    const ROOM: usize = 1 << 20;
    for waiting in [100, ROOM / 2, ROOM - 1, ROOM, 2 * ROOM] {
        for is_deposed in [false, true] {
            let mut cluster = Cluster::founded_by("abc");
            cluster.wipe('d');
            cluster.connect("abcd");
            assert!(
                cluster['a']
                    .group
                    .propose(vec![0xff; waiting - seal::BYTES])
            );

            assert_eq!(cluster.begin_change("abd"), waiting <= ROOM / 2);
            assert!(
                !cluster['a']
                    .group
                    .has_room_for(ROOM.saturating_sub(waiting) + 1)
            );
            if is_deposed {
                cluster.step();
                cluster.restart('a');
            }
            cluster.run();

            cluster.commit("ore");
            let primary = cluster.primary().unwrap();
            assert!(cluster[primary].group.has_room_for(2 * ROOM), "{waiting}");
        }
    }
}
