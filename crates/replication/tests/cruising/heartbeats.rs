//! When a primary that cruises asks a voter how far it has come.

use crate::rows::cruising;

#[test]
fn a_voter_that_is_only_late_is_sent_no_heartbeat() {
    let mut cluster = cruising("abc");
    cluster['c'].node.is_stalled = true;
    let before = cluster.messages_sent;
    cluster.propose('a', "ore");
    for _ in 0..200 {
        cluster['a'].group.want_raft();
        cluster.step();
    }

    // The entry and its commit go to both, and one answers.
    assert_eq!(cluster.messages_sent - before, 5);
}

#[test]
fn an_entry_or_an_acknowledgement_that_a_link_loses_is_made_up_for_at_once() {
    for link in [('a', 'b'), ('b', 'a')] {
        let mut cluster = cruising("ab");
        cluster.gaps = Some(Default::default());
        cluster.undelivered.clear();
        cluster.lossy.insert(link);
        cluster.propose('a', "ore");
        while cluster.undelivered.iter().all(|it| it.0 != link.0) {
            cluster.step();
        }
        cluster.lossy.clear();
        assert!(!cluster.has_committed('a', "ore"));
        (0..15).for_each(|_| cluster.step());

        assert!(cluster.has_committed('a', "ore"));
    }
}
