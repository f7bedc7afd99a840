//! A snapshot may come from any peer, and so from one of another history.

use reprise_replication::Need;
use reprise_types::membership::{Configuration, Growth};

use crate::cluster::Cluster;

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
