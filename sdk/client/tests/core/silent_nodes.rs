//! Finding a world beside machines that are gone, and so answer nothing, not even with a reset.

use std::collections::BTreeMap;

use reprise_client::{Config, Event, LinkId};
use reprise_types::ErrorCode;
use reprise_types::protocol::{ClientMessage, ServerMessage, Standing};

use crate::stage::{Stage, node_id};

/// The world is on the first three.
const FLEET: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
const STEP_MS: u64 = 10;
/// How long a node keeps a socket without a hello, and how long it holds a client.
const SPARE_MS: u64 = 5000;
const HOLD_MS: u64 = 10_000;

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Silent,
    /// Its sockets open, and it is too busy to say anything on them.
    Wordless,
    HasNoCopy,
    Refuses(ErrorCode),
    /// Its copy has no primary, so it keeps its players.
    Holds,
    Serves,
    /// It serves, and a socket to it takes so many milliseconds to open.
    ServesAfter(u64),
}

use Conduct::*;

#[derive(Default)]
struct Socket {
    age_ms: u64,
    is_open: bool,
    has_spoken: bool,
    /// What its node has last said of itself.
    is_refusing: bool,
    held_ms: u64,
    is_welcomed: bool,
}

struct Fleet {
    stage: Stage,
    sockets: BTreeMap<LinkId, Socket>,
    /// The nodes that the others say they have lost.
    lost: Vec<&'static str>,
}

impl Fleet {
    fn new(urls: &[&str]) -> Self {
        Self {
            stage: Stage::dialling(Config::new(urls.iter().copied())),
            sockets: BTreeMap::new(),
            lost: Vec::new(),
        }
    }

    /// A client that was given all twelve URLs, and plays at `a`.
    fn playing() -> Self {
        let mut fleet = Self::new(&FLEET);
        fleet.time_to_enter(|url| if url == "a" { Serves } else { HasNoCopy }, "a");
        fleet.stage.forget();
        fleet
    }

    fn run(&mut self, millis: u64, conduct: impl Fn(&str) -> Conduct) {
        for _ in 0..millis / STEP_MS {
            self.stage.wait(STEP_MS);
            for link in self.stage.sockets.clone() {
                let mut socket = self.sockets.remove(&link).unwrap_or_default();
                socket.age_ms += STEP_MS;
                if self.stage.sockets.contains(&link) {
                    self.tend(link, &mut socket, conduct(self.stage.url_of(link)));
                }
                self.sockets.insert(link, socket);
            }
        }
    }

    fn tend(&mut self, link: LinkId, socket: &mut Socket, conduct: Conduct) {
        let stage = &mut self.stage;
        let standing = Standing {
            is_refusing: matches!(conduct, Holds | Refuses(_)),
            unreachable: self.lost.iter().map(|it| node_id(it)).collect(),
        };
        let was_refusing = socket.is_refusing;
        let closing = |code: ErrorCode| ServerMessage::Closing(code.because("no"));
        match conduct {
            Silent => {}
            ServesAfter(millis) if socket.age_ms < millis => {}
            Wordless => {
                if !std::mem::replace(&mut socket.is_open, true) {
                    stage.core.handle_opened(link, stage.now);
                    stage.poll();
                }
            }
            _ if !socket.has_spoken => {
                (socket.has_spoken, socket.is_refusing) = (true, standing.is_refusing);
                stage.introduce(link, standing);
            }
            _ if stage.core.link() != Some(link) => {
                socket.is_refusing = standing.is_refusing;
                if socket.age_ms >= SPARE_MS {
                    stage.hear_on(link, &[closing(ErrorCode::Unavailable)]);
                } else if socket.is_refusing != was_refusing {
                    stage.hear_on(link, &[ServerMessage::Standing(standing)]);
                }
            }
            HasNoCopy => {
                let nodes = ServerMessage::Nodes(["a", "b", "c"].map(String::from).into());
                stage.hear_on(link, &[nodes, closing(ErrorCode::Unavailable)]);
            }
            Refuses(code) => stage.hear(closing(code)),
            Holds if socket.held_ms >= HOLD_MS => stage.hear(closing(ErrorCode::Unavailable)),
            _ => self.serve(socket, conduct == Holds),
        }
    }

    fn serve(&mut self, socket: &mut Socket, is_holding: bool) {
        if is_holding != (socket.held_ms > 0) {
            self.stage.hear(ServerMessage::CutOff(is_holding));
        }
        socket.held_ms = (socket.held_ms + STEP_MS) * u64::from(is_holding);
        if !is_holding && !std::mem::replace(&mut socket.is_welcomed, true) {
            self.stage.welcome(10);
        }
        for message in std::mem::take(&mut self.stage.sent) {
            match message {
                ClientMessage::Ping => self.stage.hear(ServerMessage::Pong),
                ClientMessage::Probe { number } => {
                    self.stage.hear(ServerMessage::Probed { number, time: 0 })
                }
                _ => {}
            }
        }
    }

    /// How long it takes until one of these nodes, whose names are single letters, has the player and serves.
    fn time_to_enter(&mut self, conduct: impl Fn(&str) -> Conduct, at: &str) -> u64 {
        for waited in (0..60_000).step_by(STEP_MS as usize) {
            if let Some(link) = self.stage.core.link()
                && at.contains(self.stage.url_of(link))
                && (self.sockets.get(&link)).is_some_and(|it| it.is_welcomed && it.held_ms == 0)
            {
                return waited;
            }
            self.run(STEP_MS, &conduct);
        }
        panic!("it never entered: {:?}", self.stage.dialled);
    }

    fn dials_to(&self, urls: &[&str]) -> usize {
        let dialled = self.stage.dialled.iter();
        dialled.filter(|it| urls.contains(&it.as_str())).count()
    }
}

/// The zone of `c` is lost.
fn beside_a_lost_zone(a: Conduct, b: Conduct) -> impl Fn(&str) -> Conduct {
    move |url| match url {
        "a" => a,
        "b" => b,
        "c" | "f" | "i" | "l" => Silent,
        _ => HasNoCopy,
    }
}

#[test]
fn a_player_keeps_their_held_place_beside_a_node_that_has_yet_to_speak() {
    let mut fleet = Fleet::playing();

    fleet.run(9000, beside_a_lost_zone(Holds, Wordless));

    assert_eq!(fleet.stage.events, []);
}

#[test]
fn a_player_keeps_their_held_place_instead_of_asking_a_stranger() {
    let mut fleet = Fleet::playing();
    let before = fleet.dials_to(&FLEET[3..]);
    fleet.stage.call();

    fleet.run(15_000, beside_a_lost_zone(Silent, Holds));

    assert_eq!(fleet.dials_to(&FLEET[3..]), before);
}

#[test]
fn a_player_who_is_held_again_and_again_asks_a_stranger_each_time() {
    let mut fleet = Fleet::playing();
    let live_strangers = ["d", "e", "g", "h", "j", "k"];
    let before = fleet.dials_to(&live_strangers);

    fleet.run(47_000, beside_a_lost_zone(Holds, Silent));

    assert_eq!(fleet.dials_to(&live_strangers) - before, 4);
}

#[test]
fn a_player_is_back_within_a_second_of_their_world_however_long_a_reboot_takes() {
    let refuses = Refuses(ErrorCode::Unavailable);
    for outage_ms in (1000..19_000).step_by(1500) {
        for (a, b, survivor) in [
            (Holds, Silent, "a"),
            (Silent, Holds, "b"),
            (Silent, refuses, "b"),
        ] {
            let mut fleet = Fleet::playing();
            fleet.lost = vec!["c", if survivor == "a" { "b" } else { "a" }];
            fleet.run(outage_ms, beside_a_lost_zone(a, b));

            let [a, b] = [a, b].map(|it| if it == Silent { Silent } else { Serves });
            let waited = fleet.time_to_enter(beside_a_lost_zone(a, b), survivor);

            assert!(waited <= 1000, "{waited} ms after one of {outage_ms}");
        }
    }
}

#[test]
fn false_alarms_do_not_give_a_silent_node_a_head_start_of_over_a_second() {
    for serving in ["b", "c"] {
        let mut fleet = Fleet::playing();
        for conduct in [Holds, Serves, Holds, Serves] {
            fleet.run(500, |url| if url == "a" { conduct } else { Silent });
        }
        fleet.stage.core.handle_closed(fleet.stage.link.unwrap());
        fleet.stage.poll();

        let conduct = |url: &str| if url == serving { Serves } else { Silent };

        assert!(fleet.time_to_enter(conduct, serving) <= 1000 + 3 * STEP_MS);
    }
}

#[test]
fn a_newcomer_whose_first_four_nodes_are_silent_is_in_within_two_seconds() {
    let mut fleet = Fleet::new(&FLEET);
    let mut lost = Vec::new();
    while lost.len() < 4 {
        fleet.run(STEP_MS, |_| Silent);
        lost.clone_from(&fleet.stage.dialled);
    }

    let conduct = |url: &str| match url {
        _ if lost.iter().any(|it| it == url) => Silent,
        "a" | "b" | "c" => Serves,
        _ => HasNoCopy,
    };
    fleet.time_to_enter(conduct, "abc");

    assert!(fleet.stage.now.0 <= 2_000_000, "{:?}", fleet.stage.now);
}

#[test]
fn a_newcomer_with_a_bad_token_is_told_so_beside_silent_nodes() {
    let mut fleet = Fleet::new(&FLEET);
    let denies = Refuses(ErrorCode::Unauthenticated);

    fleet.run(9000, |url| match "cfil".contains(url) {
        true => Silent,
        false => denies,
    });

    assert!(matches!(fleet.stage.events[..], [Event::Closed(Some(_))]));
}

#[test]
fn a_near_node_that_refuses_does_not_keep_a_player_from_a_far_one_that_serves() {
    let mut fleet = Fleet::playing();

    let conduct = beside_a_lost_zone(Refuses(ErrorCode::Unavailable), ServesAfter(2500));

    assert!(fleet.time_to_enter(conduct, "b") <= 3000);
}

#[test]
fn a_crowd_that_no_node_has_time_for_dials_seldom() {
    for (opening_ms, dials) in [(300, 1), (1000, 3), (3000, 5), (9000, 7)] {
        let mut fleet = Fleet::new(&FLEET);

        fleet.time_to_enter(|_| ServesAfter(opening_ms), "abcdefghijkl");

        assert_eq!(fleet.stage.dialled.len(), dials, "{opening_ms}");
    }
}

/// As when it is a node's URL with a final slash.
#[test]
fn a_lone_url_that_is_silent_does_not_keep_a_player_from_the_nodes_own() {
    for serving in ["b", "c"] {
        let mut fleet = Fleet::new(&["z"]);
        fleet.time_to_enter(|_| Serves, "z");
        fleet.lost = vec!["z"];
        fleet.stage.call();

        let conduct = |url: &str| if url == serving { Serves } else { Silent };

        assert!(fleet.time_to_enter(conduct, serving) <= 2000);
    }
}

#[test]
fn nodes_that_cannot_be_reached_do_not_take_the_turns_of_a_silent_proxy() {
    let mut fleet = Fleet::new(&["z"]);
    fleet.time_to_enter(|_| Serves, "z");

    for _ in 0..10 {
        let before = fleet.dials_to(&["z"]);
        fleet.run(4000, |_| Silent);
        assert!(fleet.dials_to(&["z"]) > before, "{:?}", fleet.stage.dialled);
    }
}

#[test]
fn a_proxy_that_answers_is_stayed_with() {
    let mut fleet = Fleet::new(&["z"]);
    fleet.time_to_enter(|_| Serves, "z");

    fleet.run(50, |_| Refuses(ErrorCode::Unavailable));
    fleet.time_to_enter(|_| Serves, "z");

    assert_eq!(fleet.dials_to(&FLEET), 0);
}

#[test]
fn a_spare_whose_node_has_refused_and_then_lost_its_power_is_given_up() {
    let mut fleet = Fleet::playing();
    fleet.run(1000, beside_a_lost_zone(Holds, Holds));
    let is_to_b = |it: &&LinkId| fleet.stage.url_of(**it) == "b";
    let stale = *fleet.stage.sockets.iter().find(is_to_b).unwrap();

    // Its own node goes on answering, and never ends the hold.
    for _ in 0..10 {
        fleet.run(1000, beside_a_lost_zone(Holds, Silent));
        (fleet.sockets.values_mut()).for_each(|it| it.held_ms = it.held_ms.min(STEP_MS));
    }

    assert!(!fleet.stage.sockets.contains(&stale));
}
