//! Every guard, tried at [every door](super::doors) of every node.

use std::net::TcpListener;

use jsonwebtoken::{Algorithm, get_current_timestamp};
use reprise_builder::bundled_module;
use reprise_harness::Cluster;
use reprise_types::Identity;
use serde_json::json;

use super::ask;
use super::doors::{DOORS, Door, Entrance, Stopped, WORLD, WRITTEN_BYTES};
use super::relay::relay;
use super::sign_in::{Key, Studio};
use crate::clocks::{DAY, allow_skew, skew};
use crate::rig::{NODES, Newcomer, Player, Stage, assert_says, connect_from, find, wait_until};

const MODULE: &str = "mischief/curfew";
const BANNED: &str = "you are banned";
/// The last byte of a trusted proxy's address.
const PROXY: u8 = 2;

struct Scene {
    stage: Stage,
    /// A node that has no copy, and passes requests on.
    porter: Newcomer,
    studio: Studio,
    key: Key,
}

impl Scene {
    fn set(more_flags: &[&str]) -> Self {
        let key = Key::new("key", Algorithm::ES256);
        let studio = Studio::open(&key);
        let flags = [&["--issuer", &studio.url, "--audience=game"], more_flags].concat();
        let mut stage = Stage::start(MODULE, &[WORLD], &flags);
        allow_skew(&mut stage);
        furnish(&stage);
        let porter = Newcomer::join(&stage, "d", &[&["--reader"], &flags[..]].concat());
        Self {
            stage,
            porter,
            studio,
            key,
        }
    }

    fn jwt(&self, claims: serde_json::Value) -> String {
        self.key.sign(&self.studio.url, claims)
    }

    fn expired(&self) -> String {
        self.jwt(json!({"exp": get_current_timestamp() - 600}))
    }

    /// One that no skewed calendar expires.
    fn lasting(&self, subject: &str) -> String {
        self.jwt(json!({"sub": subject, "exp": get_current_timestamp() + 9 * DAY as u64}))
    }

    fn ban_for_an_hour(&self, token: &str) {
        let who = Player::connect(&self.stage.guest_at(0).token(token), WORLD).identity;
        self.stage
            .run("banish", json!({"who": who.to_string(), "seconds": 3600}));
    }

    fn issued(&self, words: &str) -> String {
        let issued = self.stage.order(&format!("token issue {words} --write"));
        issued["token"].as_str().unwrap().to_owned()
    }

    /// PostgreSQL's protocol is not passed on.
    fn entrances(&self) -> Vec<Entrance> {
        let direct =
            (self.stage.urls.iter()).flat_map(|url| DOORS.map(|it| it.at(&self.stage, url)));
        let passed_on = DOORS.into_iter().filter(|it| it.speaks_http());
        direct
            .chain(passed_on.map(|it| it.at(&self.stage, self.porter.url())))
            .collect()
    }

    /// The same, with a session to resume and a cursor open.
    #[track_caller]
    fn visited_by(&self, token: &str) -> Vec<Entrance> {
        let mut entrances = self.entrances();
        let lasting =
            (entrances.iter_mut()).filter(|it| matches!(it.door, Door::Resume | Door::Cursor));
        expect(lasting, token, None);
        entrances
    }
}

/// Each lets the token in, or else gives this reason.
#[track_caller]
fn expect<'a>(
    entrances: impl IntoIterator<Item = &'a mut Entrance>,
    token: &str,
    reason: Option<&str>,
) {
    for entrance in entrances {
        let place = format!("{:?} at {}", entrance.door, entrance.url());
        match (entrance.knock(token), reason) {
            (Ok(()), None) => {}
            // A ban ends its player's sessions, whose reason is not kept.
            (Err(said), Some(BANNED))
                if entrance.door == Door::Resume && said.contains("has ended this session") => {}
            (Err(said), Some(reason)) => assert_says(format!("{place}: {said}"), reason),
            (answer, _) => panic!("{place} answers {answer:?}, and not {reason:?}"),
        }
    }
}

/// Makes the world a template, and gives it rows for a cursor to fetch.
fn furnish(stage: &Stage) {
    stage.order("world template vale --per-player 100 --expire-after 600");
    for who in (2..6).map(Identity::guest) {
        stage.run("banish", json!({"who": who.to_string(), "seconds": 0}));
    }
}

fn forged() -> String {
    format!("{}.00", Identity::guest(1))
}

#[test]
fn every_door_turns_away_a_token_that_is_not_for_its_world() {
    let scene = Scene::set(&[]);
    let good = scene.lasting("ann");
    let mut entrances = scene.visited_by(&good);
    expect(&mut entrances, &good, None);

    // A cursor's connection cannot change its token.
    entrances.retain(|it| it.door != Door::Cursor);
    for (token, reason) in [
        (forged(), "did not issue"),
        (scene.expired(), "expired"),
        (scene.jwt(json!({"worlds": ["frost"]})), "not for `vale`"),
        (scene.issued("other --worlds=frost"), "not for `vale`"),
    ] {
        expect(&mut entrances, &token, Some(reason));
    }
}

#[test]
fn every_door_turns_away_a_token_that_was_good_when_it_last_came() {
    let scene = Scene::set(&[]);
    let stage = &scene.stage;
    let expect_after = |token: &str, change: &dyn Fn(), reason: &str| {
        let mut entrances = scene.visited_by(token);
        change();
        // A closure and a calendar take effect as each node hears. A revocation and a ban must hold at once.
        let may_lag = matches!(reason, "closed to players" | "expired");
        for mut entrance in scene
            .entrances()
            .into_iter()
            .filter(|it| may_lag && it.door == Door::Schema)
        {
            wait_until("the node to hear", || {
                entrance.knock(token).is_err_and(|it| it.contains(reason))
            });
        }
        expect(&mut entrances, token, Some(reason));
    };

    let issued = scene.issued("gone --worlds=vale*");
    expect_after(&issued, &|| _ = stage.order("token revoke gone"), "revoked");
    let bob = scene.lasting("bob");
    expect_after(&bob, &|| scene.ban_for_an_hour(&bob), BANNED);
    expect_after(
        &scene.lasting("cid"),
        &|| _ = stage.order("world close vale"),
        "closed to players",
    );
    stage.order("world open vale");
    let let_a_day_pass = || NODES.into_iter().for_each(|node| skew(stage, node, DAY));
    expect_after(&scene.jwt(json!({})), &let_a_day_pass, "expired");
}

#[test]
fn every_door_that_writes_keeps_to_the_tokens_quota() {
    let scene = Scene::set(&[]);
    let (stage, token) = (
        &scene.stage,
        scene.issued("studio --worlds=vale* --quota-mb=1"),
    );
    stage.order("world delete vale --yes");
    let module = bundled_module(MODULE).unwrap();
    let studio = Cluster {
        token: token.clone(),
        ..Cluster::clone(stage)
    };
    studio.publish(WORLD, &module).unwrap();
    furnish(stage);
    let mut entrances = scene.visited_by(&token);
    let wave = |bytes| stage.attempt("wave", json!({"id": rand::random::<u32>(), "bytes": bytes}));

    for bytes in [30_000, WRITTEN_BYTES / 2] {
        assert!(
            (0..100).any(|_| wave(bytes).status != 200),
            "the world has no quota"
        );
    }
    for entrance in entrances.iter_mut().filter(|it| it.door != Door::Match) {
        let reason = entrance.door.writes().then_some("quota");
        expect([entrance], &token, reason);
    }

    // A match has the token's quota, whatever the owner has allowed its template.
    ask(
        stage,
        0,
        &stage.token,
        "PUT worlds/vale/quota?bytes=9000000",
        "",
    )
    .success()
    .unwrap();
    (0..100).for_each(|_| _ = wave(30_000).success().unwrap());
    expect(
        entrances.iter_mut().filter(|it| it.door == Door::Match),
        &token,
        Some("quota"),
    );
}

/// The URL of a way to a node by which a client comes from 127.0.0.`host`. One who does not come through the proxy
/// claims another address each time.
fn way_from(host: u8, is_proxied: bool, url: &str) -> String {
    let (port, url) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.to_owned());
    let near = format!("http://{}", port.local_addr().unwrap());
    let connect = move || Some(connect_from(if is_proxied { PROXY } else { host }, &url));
    relay(port, connect, move |mut bytes| {
        let version = b" HTTP/1.1\r\n";
        if let Some(at) = bytes.windows(version.len()).position(|it| it == version) {
            let made_up = format!("127.0.1.{}", rand::random::<u8>());
            let header = match is_proxied {
                true => format!("X-Forwarded-For: {made_up}, 127.0.0.{host}\r\n"),
                false => format!("X-Forwarded-For: {made_up}\r\n"),
            };
            bytes.splice(at + version.len()..at + version.len(), header.bytes());
        }
        bytes
    });
    near
}

#[test]
fn every_door_counts_a_caller_against_their_real_address() {
    let proxies = format!("--trusted-proxies=127.0.0.{PROXY}/32");
    let scene = Scene::set(&[
        "--trusted-networks=127.0.0.1/32",
        &proxies,
        "--arrivals-per-second=1",
    ]);
    let mut hosts = PROXY + 1..;

    for entrance in scene.entrances() {
        let (door, url) = (entrance.door, entrance.url());
        for is_proxied in [false, true]
            .into_iter()
            .filter(|&it| !it || door.speaks_http())
        {
            let place = format!("{door:?} at {url}, with a proxy: {is_proxied}");
            let [mut guesser, mut neighbour] = [(); 2].map(|()| {
                door.at(
                    &scene.stage,
                    &way_from(hosts.next().unwrap(), is_proxied, url),
                )
            });

            // Were the made-up addresses believed, so few guesses would throttle none of them.
            let is_throttled =
                (0..100).any(|_| guesser.knock_once(&forged()) == Err(Stopped::Throttled));
            assert!(is_throttled, "{place}");
            let answer = find("an answer", || {
                neighbour
                    .knock_once(&forged())
                    .err()
                    .filter(|it| *it != Stopped::Unanswered)
            });
            assert_says(format!("{place}: {answer:?}"), "did not issue");
        }
    }
}

#[test]
fn one_wrong_calendar_lifts_no_ban_and_revives_no_token() {
    let scene = Scene::set(&[]);
    let (stage, banned) = (&scene.stage, scene.lasting("bob"));
    scene.ban_for_an_hour(&banned);
    NODES.iter().for_each(|&node| stage.wait_until_ready(node));
    let replica = (stage.leader() + 1) % NODES.len();

    skew(stage, replica, DAY);
    expect(&mut scene.entrances(), &banned, Some(BANNED));
    let good = scene.jwt(json!({}));
    wait_until("a good token to be taken there", || {
        Door::Query
            .at(stage, &stage.urls[replica])
            .knock(&good)
            .is_ok()
    });

    skew(stage, replica, -DAY);
    expect(&mut scene.entrances(), &scene.expired(), Some("expired"));
}
