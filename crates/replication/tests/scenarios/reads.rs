//! A replica's read, which the primary answers without asking anyone if the two are a majority.

use crate::cluster::Cluster;

/// Whether the primary `a` answers a question, when nothing but that can reach it.
fn is_answered_at_once(cluster: &mut Cluster, name: char) -> bool {
    cluster
        .lossy
        .extend("bcd".chars().filter(|&it| it != name).map(|it| (it, 'a')));
    cluster[name].group.read_index(b"now".into());
    cluster.step();
    cluster.lossy.insert((name, 'a'));
    (0..4).for_each(|_| cluster.step());
    !cluster[name].group.take_read_answers().is_empty()
}

#[test]
fn a_seated_replicas_read_takes_one_round_trip() {
    assert!(is_answered_at_once(&mut Cluster::founded_by("abc"), 'b'));
}

#[test]
fn a_learners_read_needs_a_majority_besides() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");

    assert!(!is_answered_at_once(&mut cluster, 'd'));
}

#[test]
fn a_replica_takes_no_answer_from_a_primary_that_it_has_helped_to_depose() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.lossy.insert(('b', 'a'));
    cluster['b'].group.read_index(b"old".into());
    cluster.step();
    cluster.connect("bc");
    cluster.commit("ore");

    cluster.deliver_late('b', 'a');
    assert!(cluster['a'].group.is_primary());
    cluster.split("abc");
    cluster.step();

    assert_eq!(cluster['b'].group.take_read_answers(), []);
}
