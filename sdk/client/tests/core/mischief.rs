//! Nodes and sockets that do whatever the protocol allows, at random.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_client::{Config, Event, LinkId};
use reprise_types::protocol::{ClientMessage, ServerMessage, Standing};
use reprise_types::{ErrorCode, Sequence};

use crate::stage::{Op, Stage, node_id, ran};

const URLS: [&str; 3] = ["a", "b", "c"];

struct Mischief {
    stage: Stage,
    random: ChaCha8Rng,
    /// The sockets that have opened, and whether each one's node speaks minor version 3.
    opened: BTreeMap<LinkId, bool>,
    /// The last link to have had a hello, and whether that has been answered.
    greeted: Option<(u64, bool)>,
    /// What else that link has carried, and has not had an answer to.
    unanswered: Vec<ClientMessage>,
    position: u64,
    calls: Vec<Sequence>,
}

impl Mischief {
    fn listen(&mut self) {
        for message in std::mem::take(&mut self.stage.sent) {
            if let ClientMessage::Hello { attachment, .. } = message {
                assert!(
                    self.greeted < Some((attachment, false)),
                    "a hello is out of order"
                );
                (self.greeted, self.unanswered) = (Some((attachment, false)), Vec::new());
            } else {
                self.unanswered.push(message);
            }
        }
    }

    fn standing(&mut self) -> Standing {
        let lost = URLS.into_iter().filter(|_| self.random.random_ratio(1, 4));
        Standing {
            unreachable: lost.map(node_id).collect(),
            is_refusing: self.random.random_ratio(1, 4),
        }
    }

    /// Welcomes the client, or answers the next thing that it has sent.
    fn answer(&mut self) {
        let (Some(_), Some((_, is_welcomed))) = (self.stage.core.link(), &mut self.greeted) else {
            return;
        };
        if !std::mem::replace(is_welcomed, true) {
            return self.stage.welcome(self.position);
        }
        if self.unanswered.is_empty() {
            return;
        }
        self.position += 1;
        match self.unanswered.remove(0) {
            ClientMessage::Ping => self.stage.hear(ServerMessage::Pong),
            ClientMessage::Probe { number } => {
                self.stage.hear(ServerMessage::Probed { number, time: 0 })
            }
            ClientMessage::Call { sequence, .. } => self.stage.reply(sequence, ran(self.position)),
            subscribe => {
                self.stage.sent.push(subscribe);
                self.stage.swap(self.position, false, &[(0, Op::Put(1, 1))]);
                self.stage.sent.remove(0);
            }
        }
    }

    fn trouble(&mut self, link: LinkId) {
        let is_main = self.stage.core.link() == Some(link);
        let speaks = self.opened.get(&link).copied();
        let message = match (self.random.random_range(0..8), speaks) {
            (0, _) => {
                self.stage.core.handle_closed(link);
                return self.stage.poll();
            }
            (1, None) => {
                self.opened.insert(link, false);
                self.stage.core.handle_opened(link, self.stage.now);
                return self.stage.poll();
            }
            (2..=4, None) => {
                self.opened.insert(link, true);
                let standing = self.standing();
                return self.stage.introduce(link, standing);
            }
            (1, Some(_)) => {
                let code = *[ErrorCode::Unavailable, ErrorCode::Overloaded]
                    .choose(&mut self.random)
                    .unwrap();
                let pause = Duration::from_millis(self.random.random_range(0..1500));
                ServerMessage::Closing(code.because("no").retry_after(pause))
            }
            (2..=4, Some(true)) if is_main => ServerMessage::CutOff(self.random.random()),
            (2..=4, Some(true)) => ServerMessage::Standing(self.standing()),
            (5, Some(_)) if is_main => {
                let to = URLS.choose(&mut self.random).unwrap().to_string();
                ServerMessage::invitation(to, URLS.map(String::from).into())
            }
            _ => return,
        };
        self.stage.hear_on(link, &[message]);
    }

    fn step(&mut self) {
        match self.random.random_range(0..20) {
            0 => self.calls.push(self.stage.call()),
            1 => self.stage.wait(self.random.random_range(0..2500)),
            2..=6 => self.stage.wait(self.random.random_range(0..150)),
            7..=12 => {
                if let Some(&link) = self.stage.sockets.choose(&mut self.random) {
                    self.trouble(link);
                }
            }
            _ => self.answer(),
        }
        self.listen();
    }

    /// Every socket opens and every message is answered, within ten milliseconds.
    fn calm(&mut self) {
        let unopened = |link: &&LinkId| !self.opened.contains_key(link);
        if let Some(&link) = self.stage.sockets.iter().find(unopened) {
            self.opened.insert(link, true);
            self.stage.introduce(link, Standing::default());
            self.listen();
        }
        self.answer();
        self.stage.wait(10);
        self.listen();
    }
}

#[test]
fn whatever_has_happened_a_client_is_soon_playing_again_on_one_socket() {
    for seed in 0..12 {
        let mut stage =
            Stage::dialling(Config::new(["a", "d", "e"].into_iter().take(1 + seed % 3)));
        stage.open();
        stage.set_view(&["first"]);
        let mut mischief = Mischief {
            stage,
            random: ChaCha8Rng::seed_from_u64(seed as u64),
            opened: BTreeMap::from([(LinkId(1), false)]),
            greeted: None,
            unanswered: Vec::new(),
            position: 10,
            calls: Vec::new(),
        };
        mischief.listen();
        mischief.answer();
        (0..3000).for_each(|_| mischief.step());

        for link in mischief.stage.sockets.clone() {
            mischief.stage.core.handle_closed(link);
            mischief.stage.poll();
        }
        (0..1500).for_each(|_| mischief.calm());

        let Mischief { stage, calls, .. } = &mut mischief;
        assert!(
            stage.core.is_live() && stage.sockets.len() == 1,
            "seed {seed}"
        );
        assert!(!stage.events.iter().any(|it| matches!(it, Event::Closed(_))));
        assert!(
            stage.verdicts().iter().map(|it| &it.0).eq(calls.iter()),
            "seed {seed}"
        );
    }
}
