//! A founder's time alone is not taken for the present, nor for another life's time alone.

use reprise_replication::{Need, Obstacle, rules};
use reprise_types::membership::{Configuration, EntryId, Growth, VoterId};
use reprise_types::{Epoch, LogIndex};
use reprise_wal::{Entry, WorldLog};

use crate::cluster::{Cluster, node};
use crate::growth::parted_after;
use crate::losses::accept_loss;

/// Its time alone fills many messages. With what a's disk held at the end of that time.
fn grown_late() -> (Cluster, WorldLog) {
    let mut cluster = Cluster::founded_by("a");
    cluster.reboot('a');
    cluster.run();
    (0..20).for_each(|_| _ = cluster.propose('a', &"ore".repeat(200)));
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    let image = cluster.image('a');
    cluster.change("ab");
    cluster.change("abc");
    (cluster, image)
}

/// As a node's copy of the directory begins, unless it founds the cluster.
pub(crate) fn join(cluster: &mut Cluster, name: char) {
    cluster.wipe(name);
    cluster.start(name, cluster[name].node.life, WorldLog::default());
}

pub(crate) fn trim(cluster: &mut Cluster, name: char) {
    let machine = &mut cluster[name];
    (machine.group).trim(machine.group.commit(), &mut machine.node);
    machine.node.flush();
    cluster.restart(name);
}

/// The power is cut at each step of its catching up, and it comes back before the voters do.
#[test]
fn a_wiped_founder_that_has_replayed_only_its_time_alone_waits_for_the_voters() {
    let mut cuts_while_alone = 0;
    for (steps, is_trimmed) in (0..14).flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, alone) = grown_late();
        join(&mut cluster, 'a');
        cluster.run_until(|it| it['a'].group.last_index() > LogIndex(0));
        (0..steps).for_each(|_| cluster.step());
        let commit = cluster.image('a').commit;
        cuts_while_alone += u32::from((4..=alone.entries.len()).contains(&(commit.0 as usize)));
        if is_trimmed {
            trim(&mut cluster, 'a');
        }

        cluster.reboot('a');
        cluster.listed.clear();
        cluster.connect("a");
        let is_advised = cluster.obstacle('a') == Some(Obstacle::Incomplete);
        assert!(!is_advised, "it advises accepting a loss");
        assert!(!accept_loss(&mut cluster, 'a'));

        cluster.listed = "abc".to_owned();
        cluster.connect("abc");
        cluster.commit("gem");
        cluster.assert_seated("abc");
    }
    assert!(cuts_while_alone > 0);
}

#[test]
fn so_does_one_that_has_only_a_snapshot_of_that_time() {
    let (mut cluster, alone) = grown_late();
    join(&mut cluster, 'a');
    cluster.run_until(|it| it['a'].group.primary().is_some());
    let base = cluster['b'].group.log().at(alone.commit).unwrap();
    let a = &mut cluster['a'];
    assert!(
        (a.group
            .install_snapshot(base, alone.configuration, &mut a.node))
        .is_some()
    );
    a.node.flush();

    cluster.reboot('a');
    cluster.listed.clear();
    cluster.connect("a");
    assert_eq!(cluster.obstacle('a'), None);
}

#[test]
fn a_joiner_that_has_replayed_only_that_time_does_not_follow_a_founder_put_back() {
    let (mut cluster, alone) = grown_late();
    cluster.has_liars = true;
    join(&mut cluster, 'd');
    cluster.split("abcd");
    cluster.run_until(|it| it.image('d').commit > LogIndex(3));
    cluster.restart('d');
    cluster.roll_back('a', alone);

    cluster.connect("ad");
    assert_eq!(cluster['d'].group.primary(), None);
    assert_eq!(cluster['a'].need, Some(Need::Company));
}

/// With no seal left to compare, at either end.
fn starts_again(mut cluster: Cluster) {
    trim(&mut cluster, 'd');
    cluster.connect("bcd");
    cluster.commit("ore");
    let goes_on = cluster.has_committed('d', "ore");
    assert!(!goes_on, "it goes on from a state that never was");
    assert_eq!(cluster['d'].need, Some(Need::Company));
}

#[test]
fn a_learner_that_has_trimmed_what_it_took_from_a_founder_put_back_starts_again() {
    starts_again(parted_after(Cluster::reboot, |it, image| it.roll_back('a', image)).0);
}

#[test]
fn it_does_even_if_a_loss_was_accepted_in_each_history() {
    let force = |cluster: &mut Cluster, image| {
        cluster.wipe('a');
        cluster.start('a', cluster['a'].node.life, image);
        cluster.listed = "a".to_owned();
        cluster.run();
        assert!(accept_loss(cluster, 'a'));
        cluster.run();
        // It is of the era before.
        cluster.wipe('d');
    };
    let (mut cluster, _) = parted_after(|it, name| force(it, it.image(name)), force);
    cluster.listed = "abc".to_owned();
    starts_again(cluster);
}

#[test]
fn a_lone_voter_names_no_epoch_that_it_may_yet_forget() {
    let mut cluster = Cluster::founded_by("a");
    cluster.commit("ore");
    trim(&mut cluster, 'a');
    cluster['a'].node.is_stalled = true;
    cluster.wipe('d');
    let commit = cluster['a'].group.commit();
    cluster.connect("ad");

    assert!(cluster['a'].group.is_primary());
    assert_eq!(cluster['a'].group.commit(), commit);
    assert!(cluster['d'].group.epoch() <= cluster.image('a').hard_state.epoch);
}

#[test]
fn no_number_of_reboots_takes_a_lone_voter_into_the_next_era() {
    let mut epoch = Epoch(0);
    for nonce in 0..1_000_000 {
        let life = VoterId {
            nonce,
            ..VoterId::default()
        };
        let next = rules::lone_epoch(epoch, life);
        assert!(next > epoch);
        epoch = next;
    }
    assert!(epoch.0 < 3 << 30);
}

/// The voters take no epoch from it, and it takes no log in an earlier one.
fn starts_again_if_ahead(mut cluster: Cluster, mut disk: WorldLog) {
    disk.hard_state.epoch = Epoch(1 << 30);
    cluster.wipe('d');
    cluster.start('d', cluster['d'].node.life, disk);
    let primary = cluster.primary().unwrap();

    let d = &mut cluster['d'];
    d.group.introduce_to(node(primary), &mut d.node);
    let (_, hello) = d.node.outbox.pop().unwrap();
    let hello = cluster[primary].group.screen(node('d'), hello).unwrap();
    cluster[primary].receive(hello);
    let (_, answer) = cluster[primary].node.outbox.pop().expect("it is not told");
    cluster['d'].receive(answer);
    assert_eq!(cluster['d'].need, Some(Need::Company));
}

#[test]
fn a_reader_that_is_not_trusted_starts_again_if_a_founder_put_back_has_given_it_an_epoch() {
    let (cluster, alone) = grown_late();
    starts_again_if_ahead(cluster, alone);
}

#[test]
fn it_does_even_if_it_has_had_nothing_else_from_that_founder() {
    starts_again_if_ahead(grown_late().0, WorldLog::default());
}

#[test]
fn a_copy_that_meets_another_history_stops_those_that_have_not() {
    let (mut cluster, alone) = grown_late();
    cluster.has_liars = true;
    cluster.roll_back('a', alone);
    cluster.wipe('d');
    cluster.connect("ad bc");
    cluster.split("ad");
    cluster.change("ad");

    let primary = "bc".chars().find(|&it| cluster[it].group.is_primary());
    cluster.connect(&format!("ad bc a{}", primary.unwrap()));
    assert!(
        "abcd"
            .chars()
            .all(|it| cluster[it].need == Some(Need::Choice))
    );
}

/// The reader d leads each of two voters into a configuration of its own making.
#[test]
fn a_confined_reader_cannot_have_the_voters_report_two_histories() {
    let mut cluster = Cluster::founded_by("a");
    "bcd".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abcd");
    cluster.change("ab");
    cluster.change("abc");
    cluster.has_liars = true;
    let honest = cluster.image('d');
    for (id, victim) in [(8, 'b'), (16, 'c')] {
        let (mut disk, life) = (honest.clone(), cluster['d'].node.life);
        let (epoch, index) = (Epoch(id), LogIndex(disk.entries.len() as u64 + 1));
        let forged = Configuration {
            at: EntryId { epoch, index },
            growth: Some(Growth { era: 0, id }),
            ..Configuration::founding([life, cluster[victim].node.life])
        };
        disk.entries.push(Entry::sealed(epoch, &forged.to_entry()));
        disk.commit = index;
        cluster.start('d', life, disk);
        cluster.split(&format!("d{victim}"));
        for _ in 0..3000 {
            cluster.step_with(|mut message| {
                message.disown_growth();
                message
            });
        }
    }

    cluster.connect("abc");
    let has_rival = |name| cluster[name].need == Some(Need::Choice);
    assert!(!"abc".chars().any(has_rival), "it has stopped the world");
}

/// A learner needs the lone seat's vote, so it stands for the era's first epoch like any forced candidate.
#[test]
fn a_learner_is_not_forced_on_a_lone_seat_that_knows_of_a_better_log() {
    let mut cluster = Cluster::founded_by("a");
    "bd".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abd");
    cluster.commit("ore");
    cluster.split("ab");
    cluster.commit("gem");
    cluster.wipe('a');
    cluster.connect("ab ad");

    assert!(accept_loss(&mut cluster, 'd'));
    cluster.assert_never(|it| it['d'].group.is_primary());
    assert_eq!(rules::era(cluster['d'].group.epoch()), 0);
}

/// It has missed the growth, and its request never reaches the wiped founder. The voters have lost nothing.
#[test]
fn a_learner_that_is_forced_on_a_lone_seat_in_vain_does_not_use_up_the_era() {
    let mut cluster = Cluster::founded_by("a");
    "bcd".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abcd");
    cluster.commit("ore");
    cluster.split("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.wipe('a');
    cluster.listed = "a".to_owned();
    cluster.connect("ad");
    cluster.lossy.insert(('d', 'a'));
    assert!(accept_loss(&mut cluster, 'd'));
    cluster.run();
    cluster.restart('d');

    cluster.lossy.clear();
    cluster.listed = "abc".to_owned();
    cluster.connect("bc");
    cluster.connect("abcd");
    cluster.commit("gem");
    assert_eq!(rules::era(cluster['b'].group.epoch()), 0);
}

/// Node b has the change that would have seated it, and no word that it is committed.
#[test]
fn a_growth_that_an_accepted_loss_has_dropped_does_not_hide_the_next() {
    let mut cuts_while_alone = 0;
    for steps in (0..40).step_by(4) {
        let mut cluster = Cluster::founded_by("a");
        cluster.has_liars = true;
        cluster.wipe('b');
        cluster.connect("ab");
        cluster['a'].node.is_stalled = true;
        assert!(cluster.begin_change("ab"));
        // These keep the change and the forced configuration in different messages.
        (0..30).for_each(|_| _ = cluster.propose('a', &"ore".repeat(200)));
        let last = cluster['a'].group.last_index();
        cluster.run_until(|it| it['b'].group.last_index() == last);
        cluster.wipe('a');
        cluster.run();
        assert!(accept_loss(&mut cluster, 'b'));
        cluster.run();
        cluster.assert_seated("a");
        let alone = cluster['a'].group.last_index();
        (0..150).for_each(|_| _ = cluster.propose('a', &"ore".repeat(200)));
        "bc".chars().for_each(|name| cluster.wipe(name));
        cluster.connect("abc");
        cluster.change("ab");
        cluster.change("abc");

        join(&mut cluster, 'a');
        cluster.run_until(|it| it['a'].group.last_index() > LogIndex(0));
        (0..steps).for_each(|_| cluster.step());
        let commit = cluster.image('a').commit;
        cuts_while_alone += u32::from((alone.0..alone.0 + 150).contains(&commit.0));
        cluster.reboot('a');
        cluster.listed.clear();
        cluster.connect("a");
        assert!(!accept_loss(&mut cluster, 'a'), "it gives up the voters");

        cluster.listed = "abc".to_owned();
        cluster.connect("abc");
        // What it has may all be from the era before.
        if cluster['a'].need == Some(Need::FreshStart) {
            join(&mut cluster, 'a');
            cluster.run();
        }
        cluster.assert_seated("abc");
    }
    assert!(cuts_while_alone > 0);
}

/// The voters have rebooted and need its vote, and the learner's last commit is beyond their logs.
#[test]
fn a_wiped_founder_takes_no_floor_from_a_learner_that_followed_it_when_it_was_put_back() {
    for first in ["ad", "ab"] {
        let (mut cluster, _) = parted_after(Cluster::reboot, |it, image| it.roll_back('a', image));
        // Whatever it drew at first, it is now beyond the voters.
        let mut disk = cluster.image('a');
        disk.hard_state.epoch = Epoch(1 << 30);
        cluster.roll_back('a', disk);
        cluster.run();
        cluster.commit("further");
        "bc".chars().for_each(|name| cluster.reboot(name));
        cluster.create('a', cluster['b'].group.configuration().at);
        cluster.connect(first);
        cluster.connect("ad");

        cluster.connect("abc");
        cluster.commit("ore");
    }
}

/// The voters' primary tells it of the growth, and its answer is slow to arrive.
#[test]
fn a_founder_that_is_put_back_keeps_the_floor_that_stops_it_leading_alone() {
    let mut cluster = Cluster::founded_by("a");
    cluster.wipe('d');
    cluster.connect("ad");
    let image = cluster.image('a');
    cluster.commit("ore");
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
    cluster.connect("bc");
    cluster.roll_back('a', image);
    cluster.split("ad bc");
    cluster.assert_never(|it| it['a'].group.is_primary());

    let primary = cluster.primary().unwrap();
    cluster.lossy.insert(('a', primary));
    cluster.split(&format!("ad bc a{primary}"));
    cluster.propose(primary, "gem");
    cluster.assert_never(|it| it['a'].group.is_primary());

    cluster.lossy.clear();
    cluster.connect("abcd");
    assert_eq!(cluster['a'].need, Some(Need::Company));
}

/// The link fails before its answer arrives, so no one tells it to start again.
#[test]
fn a_founder_that_is_put_back_starts_again_on_first_hearing_of_the_growth() {
    let (mut cluster, alone) = grown_late();
    cluster.connect("bc");
    let primary = cluster.primary().unwrap();
    cluster.roll_back('a', alone);
    cluster.lossy.insert(('a', primary));
    cluster.propose(primary, "gem");
    cluster.split(&format!("bc a{primary}"));
    cluster.run_until(|it| it['a'].need.is_some() || it['a'].group.is_primary());
    assert!(!cluster['a'].group.is_primary(), "it leads alone");
    assert_eq!(cluster['a'].need, Some(Need::Company));
}
