//! Messages that no sound copy sends. They may mislead a copy, but none may make it panic.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_replication::Message;
use reprise_types::membership::VoterId;
use reprise_types::{seal, wire};

use crate::cluster::{Cluster, node};

/// Numbers at the edges, as the wire has them.
const EDGES: [u64; 7] = [0, 1, 2, 40, 1 << 32, (1 << 62) - 1, u64::MAX];

/// A seal would have a spoiled entry dropped at once, and a liar need not use any.
fn without_seals(mut bytes: Vec<u8>) -> Vec<u8> {
    while let Some(mark) = bytes.windows(8).position(|it| it == seal::MARK) {
        // The entry's length comes just before, in one byte or two.
        let start = mark - 1 - usize::from(bytes[mark - 2] >= 0x80);
        let length: usize = wire::decode(&bytes[start..mark]).unwrap();
        bytes.splice(
            start..mark + seal::BYTES,
            wire::encode(&(length - seal::BYTES)),
        );
    }
    bytes
}

/// Changes a few bytes, or puts another number in the place of a small one.
fn spoil(message: &Message, random: &mut ChaCha8Rng) -> Option<Message> {
    let mut bytes = without_seals(wire::encode(message));
    for _ in 0..random.random_range(1..=3) {
        let place = random.random_range(0..bytes.len());
        let number = match random.random() {
            true => EDGES[random.random_range(0..EDGES.len())],
            false => random.random_range(0..12),
        };
        bytes.splice(place..=place, wire::encode(&number));
    }
    wire::decode(&bytes).ok()
}

#[test]
fn no_message_makes_a_copy_panic() {
    let mut spoiled = 0;
    for seed in 0..400 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::founded_by("abc");
        cluster.has_liars = true;
        cluster.wipe('d');
        cluster.split("abcd");
        for step in 0..300_u32 {
            let name = ['a', 'b', 'c', 'd'][random.random_range(0..4)];
            match random.random_range(0..40) {
                0 => cluster.reboot(name),
                1 => cluster[name].group.read_index(step.to_le_bytes().into()),
                2..8 => _ = cluster[name].group.propose(b"ore".into()),
                _ => {}
            }
            cluster.step_with(|message| {
                let bad = spoil(&message, &mut random).filter(|_| random.random_ratio(1, 6));
                spoiled += u32::from(bad.is_some());
                bad.unwrap_or(message)
            });
        }
    }
    assert!(spoiled > 1000);
}

#[test]
fn a_copy_that_is_not_trusted_is_heeded_only_as_itself_and_only_as_a_follower() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.split("abcd");
    cluster.run();
    let (earlier, mut heard) = (Cluster::founded_by("abc"), Vec::new());
    while cluster['a'].group.epoch() <= earlier['a'].group.epoch() {
        cluster.reboot(cluster.primary().unwrap());
        cluster.run();
    }
    let primary = cluster.primary().unwrap();
    cluster.propose(primary, "ore");
    while !cluster.has_committed('d', "ore") {
        cluster.step_with(|message| {
            heard.push(message.clone());
            message
        });
    }

    let group = &cluster[primary].group;
    let (own, voters): (Vec<_>, Vec<_>) =
        (heard.into_iter()).partition(|it| it.sender().node == node('d'));
    assert!(!own.is_empty() && !voters.is_empty());
    for message in own {
        assert!(group.screen(node('d'), message.clone()).is_some());
        assert!(group.screen(node('e'), message.clone()).is_none());
        // To this one it would announce a later epoch.
        assert!(earlier['a'].group.screen(node('d'), message).is_none());
    }
    for message in voters {
        // A message begins with its sender's node. The rest of the life, and so its id in Raft, stays.
        let forged = [&wire::encode(&node('d')), &wire::encode(&message)[1..]].concat();
        let forged: Message = wire::decode(&forged).unwrap();
        assert_eq!(forged.sender().node, node('d'));
        assert!(group.screen(node('d'), forged).is_none());
    }
}

#[test]
fn a_copy_that_is_not_trusted_loses_an_id_that_it_took_before_its_owner_came() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.split("abcd");
    cluster.run();
    cluster.propose('a', "ore");
    let mut own = None;
    while own.is_none() {
        cluster.step_with(|message| {
            own = own
                .take()
                .or((message.sender().node == node('d')).then(|| message.clone()));
            message
        });
    }
    let own = own.unwrap();
    assert!(cluster['a'].group.screen(node('d'), own.clone()).is_some());

    let owners = [&wire::encode(&node('e')), &wire::encode(&own)[1..]].concat();
    cluster['a'].receive(wire::decode(&owners).unwrap());

    assert!(cluster['a'].group.screen(node('d'), own).is_none());
}

/// The primary would otherwise forget it only in its next turn, by when the id's owner may have come.
#[test]
fn what_it_acknowledged_under_an_id_is_forgotten_as_soon_as_it_shows_another() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.commit("ore");
    cluster.run();
    // It answers the heartbeats that this takes, which unlike an acknowledgement has no one admitted.
    let primary = &mut cluster['a'];
    primary.group.introduce_to(node('d'), &mut primary.node);
    let mut own = None;
    while own.is_none() {
        cluster.step_with(|message| {
            own = (own.take()).or((message.sender().node == node('d')).then(|| message.clone()));
            message
        });
    }
    let (own, taken) = (wire::encode(&own.unwrap()), cluster['d'].node.life);
    let sent_by = |life: VoterId| {
        let rest = &own[wire::encode(&taken).len()..];
        wire::decode(&[&wire::encode(&life), rest].concat()).unwrap()
    };
    let owner = VoterId {
        node: node('e'),
        ..taken
    };
    cluster.wipe('e');
    cluster.start('e', owner, cluster.image('e'));
    cluster.split("abce");
    cluster.lossy.extend([('e', 'a')]);
    cluster.step();

    cluster['a'].receive(sent_by(VoterId {
        nonce: 1 << 40,
        ..taken
    }));
    cluster['a'].receive(sent_by(owner));

    cluster.lossy.clear();
    cluster.run_until(|it| it.has_committed('e', "ore"));
}

/// A new primary may apply the entry that seats the id's owner before it has ever heard from that node.
#[test]
fn what_it_acknowledged_under_an_id_is_forgotten_when_the_owner_is_seated() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('e');
    cluster.connect("abc ae");
    cluster.lossy.extend([('a', 'c'), ('b', 'a')]);
    assert!(cluster.begin_change("abe"));
    cluster.run_until(|it| it['b'].group.last_index() == it['a'].group.last_index());
    cluster.lossy.insert(('a', 'b'));
    let slag = cluster.propose('a', "slag");
    cluster.run_until(|it| it['e'].group.last_index() == slag);

    let taken = VoterId {
        node: node('d'),
        ..cluster['e'].node.life
    };
    cluster.wipe('d');
    cluster.start('d', taken, cluster.image('d'));
    cluster.split("bc bd");
    cluster.run_until(|it| it['b'].group.is_primary());
    cluster.lossy.insert(('c', 'b'));
    cluster.run_until(|it| it['d'].group.last_index() == it['b'].group.last_index());
    (0..5).for_each(|_| cluster.step());
    assert!(!cluster['b'].group.configuration().is_joint());

    cluster.split("bc");
    cluster.lossy.clear();
    cluster.run_until(|it| it['b'].group.configuration().is_joint());

    cluster.lossy.insert(('e', 'b'));
    cluster.connect("bc be");
    assert!(!cluster.has_committed('e', "slag"));
    cluster.lossy.clear();
    cluster.split("bce");
    cluster.commit("ore");
    assert!(cluster.has_committed('e', "ore"));
}
