//! When a world that has, or once had, one seat advises accepting a loss.

use reprise_replication::{Need, Obstacle};
use reprise_types::membership::Configuration;
use reprise_types::{Epoch, LogIndex};
use reprise_wal::WorldLog;

use crate::cluster::{Cluster, node};
use crate::lone::{join, trim};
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

    // The power is cut when it has had the log up to that seat.
    join(&mut cluster, 'a');
    cluster.run_until(|it| it.image('a').configuration.growth.is_some());
    let mut disk = cluster.image('a');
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

/// A restart just then must not leave it to take such a snapshot in the era that it had before.
#[test]
fn no_disk_has_the_growth_without_its_primarys_era() {
    let (mut cluster, _) = with_a_seat_between_two_losses(0);
    cluster.connect("bc");
    let primary = cluster.primary().unwrap();
    join(&mut cluster, 'a');
    let from = &mut cluster[primary];
    from.group.introduce_to(node('a'), &mut from.node);
    cluster.step();
    cluster.deliver_late(primary, 'a');
    cluster['a'].node.flush();

    let disk = cluster.image('a');
    assert!(disk.configuration.growth.is_some());
    assert_eq!(disk.hard_state.epoch, cluster[primary].group.epoch());
}

/// The founder will find that it lacks a committed entry, and the learner that has it has no seat.
fn behind_its_learner(meanwhile: impl Fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::founded_by("a");
    cluster.wipe('d');
    cluster.connect("ad");
    let image = cluster.image('a');
    cluster.commit("ore");
    meanwhile(&mut cluster);
    cluster.roll_back('a', image);
    cluster
}

fn is_advised(cluster: &Cluster, name: char) -> bool {
    cluster.obstacle(name) == Some(Obstacle::Incomplete)
}

#[test]
fn a_lone_voter_that_is_put_back_behind_its_learner_says_so_and_goes_on_from_its_log() {
    for (told, has_rebooted) in [('a', false), ('d', false), ('a', true), ('d', true)] {
        let mut cluster = behind_its_learner(|it| {
            if has_rebooted {
                it.reboot('a');
                it.run();
            }
        });
        cluster.run();
        cluster.assert_never(|it| !is_advised(it, 'a') || !is_advised(it, 'd'));

        assert!(accept_loss(&mut cluster, told));
        cluster.run_until(|it| it.primary() == Some('d'));
        cluster.assert_never(|it| is_advised(it, 'd'));
        cluster.assert_seated("a");
        cluster.commit("gem");
        assert!(cluster.has_committed('a', "ore") && cluster.has_committed('d', "gem"));
    }
}

#[test]
fn so_does_one_that_is_put_back_to_before_an_accepted_loss() {
    let mut cluster = behind_its_learner(|_| {});
    let image = cluster.image('a');
    cluster.run();
    assert!(accept_loss(&mut cluster, 'd'));
    cluster.run();
    cluster.roll_back('a', image);
    cluster.has_liars = true;
    cluster.run();
    assert!(is_advised(&cluster, 'a') && is_advised(&cluster, 'd'));

    assert!(accept_loss(&mut cluster, 'd'));
    cluster.run();
    cluster.commit("gem");
    assert!(cluster.has_committed('a', "ore"));
}

/// Its last hello is from before it led, and so names a log that lacks the learner's last commit.
#[test]
fn a_sound_one_is_not_taken_for_it() {
    let mut cluster = Cluster::founded_by("a");
    cluster.wipe('d');
    cluster.connect("ad");
    cluster.reboot('a');
    cluster.run();
    cluster.commit("ore");
    cluster.connect("a d");
    cluster.lossy.insert(('a', 'd'));
    cluster.split("ad");
    cluster.assert_never(|it| is_advised(it, 'd'));
}

fn grow(cluster: &mut Cluster) {
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.change("ab");
    cluster.change("abc");
}

#[test]
fn nor_is_a_loss_advised_while_the_directory_lists_other_voters() {
    let mut cluster = behind_its_learner(grow);
    cluster.split("ad");
    cluster.assert_never(|it| is_advised(it, 'a') || is_advised(it, 'd'));
}

/// The learner hears nothing of the voters, nor of the copy that has taken the founder's place.
#[test]
fn nor_once_the_founder_has_stopped_saying_so() {
    let mut cluster = behind_its_learner(grow);
    cluster.listed = "a".to_owned();
    cluster.connect("ad bc");
    assert!(is_advised(&cluster, 'd'));

    cluster.lossy.insert(('a', 'd'));
    cluster.propose(cluster.primary().unwrap(), "gem");
    cluster.connect("ad abc");
    assert_eq!(cluster['a'].need, Some(Need::Company));
    assert!(!is_advised(&cluster, 'd'));
}

/// It has led before the learner reached it, so each has committed what the other lacks.
#[test]
fn a_founder_that_has_gone_on_alone_keeps_none_of_it_under_its_learners_log() {
    for (ores, strays) in [(0, 0), (0, 9), (9, 0)] {
        let mut cluster = behind_its_learner(|it| {
            // Whatever the founder draws later, the learner's log is the better.
            let mut disk = it.image('a');
            disk.hard_state.epoch = Epoch(1 << 30);
            it.roll_back('a', disk);
            it.run();
            (0..ores).for_each(|_| _ = it.propose('a', "ore"));
            it.run();
        });
        cluster.has_liars = true;
        cluster.connect("a");
        (0..strays).for_each(|_| _ = cluster.propose('a', "astray"));
        cluster.commit("astray");
        cluster.connect("ad");
        // A hello that it lacks the commit of would end the learner's pre-vote.
        (0..5).for_each(|_| cluster.step());

        assert!(accept_loss(&mut cluster, 'a'));
        cluster.run();
        assert_eq!(cluster['a'].need, Some(Need::FreshStart));
        cluster.wipe('a');
        cluster.run();
        assert!(accept_loss(&mut cluster, 'd'));
        cluster.run();
        cluster.commit("gem");
        assert!(cluster.has_committed('a', "ore") && !cluster.has_committed('a', "astray"));
    }
}

/// The learner can no longer see whether the founder's entries are its own, and a snapshot would erase them.
#[test]
fn it_sets_that_aside_though_the_learner_has_trimmed_past_it() {
    let mut cluster = behind_its_learner(|it| {
        let mut disk = it.image('a');
        disk.hard_state.epoch = Epoch(1 << 30);
        it.roll_back('a', disk);
        it.run();
        (0..20).for_each(|_| _ = it.propose('a', "ore"));
        it.run();
        trim(it, 'd');
    });
    cluster.has_liars = true;
    cluster.connect("a");
    cluster.commit("astray");
    cluster.connect("ad");

    assert!(accept_loss(&mut cluster, 'd'));
    cluster.run_until(|it| it['a'].need.is_some());
    assert_eq!(cluster['a'].need, Some(Need::FreshStart));
}

/// A confined reader's hello is taken as it is in the worlds that it copies.
#[test]
fn no_other_copy_keeps_the_founders_word_from_lapsing() {
    let mut cluster = behind_its_learner(|_| {});
    cluster.run();
    assert!(is_advised(&cluster, 'd'));

    // Node e takes itself for the one voter, and lacks the learner's commit too.
    let mut disk = WorldLog::default();
    cluster.wipe('e');
    let life = cluster['e'].node.life;
    disk.configuration = Configuration::founding([life]);
    disk.floor = cluster['d'].group.log().last();
    cluster.start('e', life, disk);
    cluster['e'].node.claimants = Some(vec![node('d')]);
    cluster.lossy.insert(('a', 'd'));
    cluster.connect("ad de");
    assert!(!is_advised(&cluster, 'd'));
}
