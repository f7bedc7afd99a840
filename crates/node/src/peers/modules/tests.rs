use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use reprise_actor::{Effect, Now, Tuning};
use reprise_types::input::{Action, Restoration};
use reprise_types::{FoundingId, Moment, Revision, Timestamp, WorldId};

use super::*;
use crate::limits::CHUNKING_THRESHOLD_BYTES;
use crate::peers::message::Message;
use crate::peers::{Link, Peers};

/// The rig has only one process, so each end takes the other for a node with its own id.
const PEER: NodeId = NodeId(1);
const NOW: Moment = Moment(0);
const USUAL_BYTES: usize = 378_000;

fn end(peers_revision: Revision) -> Peers {
    let (steady, wall) = (NOW, Timestamp(0));
    let process = crate::fixture::rig::process(Tuning::default(), Now { steady, wall });
    let mut link = Link {
        boot: Some(process.boot),
        heard_at: Some(NOW),
        ..Link::default()
    };
    link.health.revision = peers_revision;
    let mut peers = Peers::new(process, Vec::new(), NOW);
    peers.links.insert(PEER, link);
    peers.set_founding(FoundingId(1));
    peers
}

fn module(number: u8, bytes: usize) -> Bytes {
    [PREAMBLE, &vec![number; bytes - PREAMBLE.len()]]
        .concat()
        .into()
}

fn steps(module: &Bytes) -> Vec<Action> {
    let begin = Restoration::Begin {
        module: module.clone(),
        metering: 1,
        ceiling_us: 2,
    };
    vec![Action::SetQuota(Some(3)), Action::Restore(begin)]
}

/// What has come of sending some messages.
#[derive(Default)]
struct Crossing {
    worlds: Vec<u64>,
    bytes: usize,
    gaps: usize,
}

struct Pair([Peers; 2]);

impl Pair {
    fn new() -> Self {
        Self([Revision::NEWEST; 2].map(end))
    }

    /// One end sends the module for so many worlds at once. Whatever arrives must be as it was sent.
    fn send(&mut self, from: usize, module: &Bytes, worlds: u64) -> Crossing {
        let mut effects = Vec::new();
        for world in 0..worlds {
            let body = Body::World(WorldId(world), Message::Template(Ok(steps(module))));
            self.0[from].send(PEER, body, &mut effects);
        }
        let crossing = self.carry(from, effects, module);
        self.carry(1 - from, Vec::new(), module);
        crossing
    }

    fn carry(&mut self, from: usize, mut effects: Vec<Effect>, module: &Bytes) -> Crossing {
        let (mut crossing, mut random) = (Crossing::default(), ChaCha12Rng::seed_from_u64(0));
        loop {
            self.0[from].send_parts(NOW, &mut effects);
            if effects.is_empty() {
                return crossing;
            }
            for effect in effects.drain(..) {
                let Effect::SendPeer(_, bytes) = effect else {
                    panic!("only messages are sent");
                };
                let envelope = Envelope::decode(&bytes).unwrap();
                let link = self.0[from].links.get_mut(&PEER).unwrap();
                link.chunked_messages.on_received(envelope.sequence, NOW);
                let arrival = self.0[1 - from]
                    .receive(envelope, &mut random, NOW)
                    .unwrap();
                crossing.bytes += bytes.len();
                crossing.gaps += usize::from(arrival.follows_gap);
                if let Some(Body::World(world, Message::Template(Ok(it)))) = arrival.body {
                    assert!(it == steps(module));
                    crossing.worlds.push(world.0);
                }
            }
        }
    }
}

#[test]
fn a_module_of_any_size_crosses_a_link_once_however_many_worlds_send_it_either_way() {
    for bytes in [PART_BYTES * 2, USUAL_BYTES, 3 * CHUNKING_THRESHOLD_BYTES] {
        let (mut pair, module) = (Pair::new(), module(1, bytes));

        let [there, back] = [0, 1].map(|from| pair.send(from, &module, 50));

        assert_eq!([there.worlds.len(), back.worlds.len()], [50; 2]);
        assert_eq!(there.gaps + back.gaps, 0);
        assert!(there.bytes + back.bytes < bytes + 100 * 200 + bytes / 100);
    }
}

#[test]
fn a_peer_of_an_earlier_revision_is_sent_every_byte() {
    let mut pair = Pair([Revision(8); 2].map(end));

    let crossing = pair.send(0, &module(1, USUAL_BYTES), 5);

    assert!(crossing.worlds.len() == 5 && crossing.bytes > 5 * USUAL_BYTES);
    assert!(pair.0.iter().all(|it| it.modules.held.is_empty()));
}

#[test]
fn a_peer_that_lacks_a_module_or_finds_it_damaged_notices_a_loss_and_gets_the_repeat() {
    let mishaps: [fn(&mut Vec<Held>); 2] = [Vec::clear, |held| {
        held[0].bytes = module(2, USUAL_BYTES);
    }];
    for mishap in mishaps {
        let (mut pair, module) = (Pair::new(), module(1, USUAL_BYTES));
        pair.send(0, &module, 1);
        mishap(&mut pair.0[1].modules.held);

        let [first, repeat] = [(); 2].map(|()| pair.send(0, &module, 1));

        assert_eq!((first.worlds.len(), first.gaps), (0, 1));
        assert_eq!((repeat.worlds.len(), repeat.gaps), (1, 0));
    }
}

#[test]
fn a_new_process_is_not_taken_to_hold_what_the_last_one_did() {
    let mut modules = SharedModules::default();
    let message = wire::encode(&steps(&module(1, USUAL_BYTES)));

    let are_named = [1, 1, 2, 2].map(|boot| {
        let abridged = modules.abridge((&message, 1), (PEER, BootId(boot)));
        abridged.unwrap().0.is_named()
    });

    assert_eq!(are_named, [false, true, false, true]);
}

#[test]
fn a_node_keeps_only_so_much_and_says_what_it_drops_so_that_no_message_is_lost() {
    for (bytes, most) in [(PART_BYTES * 2, MAX_SHARED_MODULES), (MAX_MODULE_BYTES, 2)] {
        let (mut pair, first) = (Pair::new(), module(0, bytes));
        pair.send(0, &first, 1);
        for number in 1..=most as u8 {
            let message = wire::encode(&steps(&module(number, bytes)));
            (pair.0[1].modules).abridge((&message, 1), (NodeId(9), BootId(9)));
        }
        assert_eq!(pair.0[1].modules.held.len(), most);
        pair.carry(1, Vec::new(), &first);

        let crossing = pair.send(0, &first, 1);

        assert_eq!((crossing.worlds.len(), crossing.gaps), (1, 0));
    }
}

#[test]
fn bytes_that_only_begin_like_a_module_are_passed_over() {
    let module = module(1, USUAL_BYTES);
    let encoded = wire::encode(&module);
    let find = |before: &[u8], cut: usize| {
        let message = [before, &encoded[..encoded.len() - cut]].concat();
        find_module(&message).map(|it| message[it] == module)
    };

    assert_eq!(find(&[], 0), Some(true));
    assert_eq!(
        find(&[PREAMBLE, &[0xff; 5], PREAMBLE].concat(), 0),
        Some(true)
    );
    assert_eq!(find(&[], 1), None);
}
