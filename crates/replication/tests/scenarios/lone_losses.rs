//! When a world that has, or once had, one seat advises accepting a loss.

use reprise_types::LogIndex;
use reprise_types::membership::Configuration;

use crate::cluster::{Cluster, node};
use crate::lone::join;
use crate::losses::accept_loss;

/// Node a has applied the growth that the first loss drops, and has only logged the one seat that follows it.
/// So many large entries come after that seat, whose index is returned.
fn with_a_seat_between_two_losses(entries: usize) -> (Cluster, LogIndex) {
    let mut cluster = Cluster::founded_by("a");
    cluster.has_liars = true;
    cluster.wipe('b');
    cluster.connect("ab");
    cluster['a'].node.is_stalled = true;
    assert!(cluster.begin_change("ab"));
    let last = cluster['a'].group.last_index();
    cluster.run_until(|it| it['b'].group.last_index() == last);
    cluster.wipe('a');
    cluster.run();
    assert!(accept_loss(&mut cluster, 'b'));
    let seat = LogIndex(last.0 + 2);
    cluster.run_until(|it| it['b'].group.last_index() >= seat);
    cluster['b'].node.is_stalled = true;
    (0..entries).for_each(|_| _ = cluster.propose('b', &"ore".repeat(200)));
    cluster.run_until(|it| it.image('a').entries.len() >= seat.0 as usize + entries);
    cluster.wipe('b');
    cluster.restart('a');
    cluster.run();
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    cluster.wipe('c');
    cluster.connect("abc");
    cluster.change("abc");
    (cluster, seat)
}

#[test]
fn a_growth_that_a_second_accepted_loss_takes_up_again_hides_the_seat_between() {
    let (mut cluster, seat) = with_a_seat_between_two_losses(0);

    // The power is cut when it has had the log up to that seat. No disk has entries before their primary's epoch.
    join(&mut cluster, 'a');
    cluster.run_until(|it| it.image('a').configuration.growth.is_some());
    let mut disk = cluster.image('a');
    cluster.run_until(|it| !it.image('a').entries.is_empty());
    disk.hard_state = cluster.image('a').hard_state;
    disk.entries = cluster.image('b').entries[..seat.0 as usize].to_vec();
    disk.commit = seat;
    assert!(disk.configuration.voters.is_empty());
    cluster.roll_back('a', disk);
    cluster.listed.clear();
    cluster.connect("a");
    assert!(!accept_loss(&mut cluster, 'a'), "it gives up the voters");
}

#[test]
fn it_does_at_whatever_step_the_power_is_cut() {
    let mut cuts_between = 0;
    for (steps, is_cut) in (0..16).flat_map(|it| [(it, true), (it, false)]) {
        let (mut cluster, seat) = with_a_seat_between_two_losses(20);
        join(&mut cluster, 'a');
        cluster.run_until(|it| it['a'].group.last_index() > LogIndex(0));
        (0..steps).for_each(|_| cluster.step());
        cuts_between += u32::from((seat.0..seat.0 + 20).contains(&cluster.image('a').commit.0));
        if is_cut {
            cluster.reboot('a');
        }
        cluster.listed.clear();
        cluster.connect("a");
        assert!(!accept_loss(&mut cluster, 'a'), "it gives up the voters");

        cluster.listed = "abc".to_owned();
        cluster.connect("abc");
        // What it has may all be from an earlier era.
        if cluster['a'].need.is_some() {
            join(&mut cluster, 'a');
            cluster.run();
        }
        cluster.assert_seated("abc");
    }
    assert!(cuts_between > 0);
}

/// All that it has heard was meant for its last life, so Raft has seen none of it.
#[test]
fn it_does_if_a_snapshot_ends_at_that_seat() {
    let (mut cluster, seat) = with_a_seat_between_two_losses(0);
    cluster.connect("bc");
    let primary = cluster.primary().unwrap();
    join(&mut cluster, 'a');
    let from = &mut cluster[primary];
    from.group.introduce_to(node('a'), &mut from.node);
    cluster.step();
    cluster.deliver_late(primary, 'a');

    let entry = &cluster.image('b').entries[seat.0 as usize - 1];
    let alone = Configuration::from_entry(&entry.data).unwrap();
    assert_eq!(alone.nodes().count(), 1);
    let a = &mut cluster['a'];
    assert!(a.group.growth().is_some() && a.group.primary().is_none());
    assert!((a.group.install_snapshot(alone.at, alone, &mut a.node)).is_some());
    a.node.flush();
    cluster.reboot('a');
    cluster.listed.clear();
    cluster.connect("a");
    assert!(!accept_loss(&mut cluster, 'a'), "it gives up the voters");
}
