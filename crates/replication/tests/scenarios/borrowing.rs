//! A snapshot may come from any peer, and so from one of another history.

use reprise_replication::Need;
use reprise_types::membership::{Configuration, Growth};

use crate::cluster::Cluster;
use crate::lone::join;

/// B leads c, and has entries that c has not had. A has been put back to its time alone, and has gone on.
fn parted() -> Cluster {
    let mut cluster = Cluster::founded_by("a");
    cluster.commit("alone");
    let image = cluster.image('a');
    "bcd".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.roll_back('a', image);
    cluster.has_liars = true;
    cluster.connect("a");
    (0..20).for_each(|_| cluster.commit("astray"));
    cluster
}

/// The primary of b and c logs entries, which are lost on their way. Returns it and the other.
fn log_unsent(cluster: &mut Cluster) -> (char, char) {
    cluster.connect("bc");
    cluster.commit("together");
    let primary = cluster.primary().unwrap();
    let other = if primary == 'b' { 'c' } else { 'b' };
    cluster.lossy.insert((primary, other));
    (0..40).for_each(|_| _ = cluster.propose(primary, "unsent"));
    cluster.run();
    (primary, other)
}

#[test]
fn no_snapshot_is_taken_from_a_founder_that_was_put_back_whether_or_not_it_has_seated_another() {
    for has_seated_another in [false, true] {
        let mut cluster = parted();
        if has_seated_another {
            cluster.connect("ad");
            cluster.change("ad");
        }
        let a = &cluster['a'].group;
        let (history, base, configuration) = (a.history(), a.log().last(), *a.configuration());
        let (primary, other) = log_unsent(&mut cluster);

        let sound = cluster[primary].group.history();
        let copy = &mut cluster[other];
        assert!(copy.group.may_borrow_from(sound));
        if copy.group.may_borrow_from(history) {
            (copy.group).install_snapshot(base, configuration, &mut copy.node);
        }
        cluster.lossy.clear();
        cluster.run();

        let snapshot = Some(Need::Snapshot(base.index));
        assert_ne!(cluster[primary].need, snapshot, "it gives up `together`");
        for name in [primary, other] {
            assert!(cluster.has_committed(name, "together"));
            assert!(cluster.has_committed(name, "unsent"));
        }
    }
}

/// The answer that a copy has kept for its primary names the history that the snapshot gave it.
#[test]
fn a_primary_does_not_count_a_snapshot_that_has_given_a_copy_another_history() {
    let mut cluster = Cluster::founded_by("a");
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.split("ab c");
    cluster.commit("ore");
    let a = &mut cluster['a'];
    assert!(a.group.trim(a.group.commit(), &mut a.node));
    cluster.connect("ac");
    assert!(matches!(cluster['c'].need, Some(Need::Snapshot(_))));
    cluster.propose('a', "gem");
    cluster['a'].has_stopped_clock = true;
    cluster.run();

    let base = cluster['a'].group.log().last();
    let rival = Configuration {
        at: base,
        growth: Some(Growth { era: 0, id: 1 }),
        ..*cluster['a'].group.configuration()
    };
    cluster.has_liars = true;
    let c = &mut cluster['c'];
    c.group.install_snapshot(base, rival, &mut c.node);

    cluster.assert_never(|it| it.has_committed('a', "gem"));
    assert_eq!(cluster['a'].need, Some(Need::Choice));
}

/// It knows of the growth and of no seat, so nothing that it said afterwards would give the snapshot away.
#[test]
fn a_joiner_takes_none_from_a_learner_that_has_followed_that_founder() {
    assert_keeps_no_snapshot_of_a_stray_learner(join);
}

#[test]
fn a_wiped_copy_that_knows_the_founders_seat_starts_again_if_it_does() {
    assert_keeps_no_snapshot_of_a_stray_learner(Cluster::wipe);
}

fn assert_keeps_no_snapshot_of_a_stray_learner(start: fn(&mut Cluster, char)) {
    let mut cluster = parted();
    cluster.connect("ad");
    let d = &cluster['d'].group;
    let (history, base, configuration) = (d.history(), d.log().last(), *d.configuration());
    cluster.connect("bc");
    cluster.commit("together");
    let primary = cluster.primary().unwrap();
    let copy = &mut cluster[primary];
    assert!(copy.group.trim(copy.group.commit(), &mut copy.node));
    start(&mut cluster, 'e');
    cluster.connect("bce");
    assert!(matches!(cluster['e'].need, Some(Need::Snapshot(it)) if it <= base.index));

    let sound = ['b', 'c'].map(|it| cluster[it].group.history());
    let copy = &mut cluster['e'];
    assert!(sound.iter().all(|&it| copy.group.may_borrow_from(it)));
    if copy.group.may_borrow_from(history) {
        (copy.group).install_snapshot(base, configuration, &mut copy.node);
    }
    cluster.run();

    let is_astray = cluster['e'].group.log().contains(base);
    let starts_again = cluster['e'].need == Some(Need::Company);
    assert!(
        !is_astray || starts_again,
        "it keeps a state that never was"
    );
    assert_eq!(cluster.primary(), Some(primary));
}
