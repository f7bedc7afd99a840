//! Every way into a world, tried against every guard. A new door belongs in [`DOORS`].

use jsonwebtoken::{Algorithm, get_current_timestamp};
use postgres::NoTls;
use reprise_client::{Client, Config};
use reprise_harness::Cluster;
use serde_json::json;

use super::ask;
use super::sign_in::{Key, Studio};
use crate::clocks::{DAY, allow_skew, skew};
use crate::rig::{NODES, Newcomer, Player, Stage, assert_says, find, finish, wait_until};

const WORLD: &str = "vale";
const QUERY: &str = "SELECT * FROM ban";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Door {
    Session,
    Call,
    Query,
    Schema,
    Match,
    Postgres,
}

const DOORS: [Door; 6] = [
    Door::Session,
    Door::Call,
    Door::Query,
    Door::Schema,
    Door::Match,
    Door::Postgres,
];

impl Door {
    /// Why the holder of a token is turned away at the node with this URL, if they are.
    fn knock(self, cluster: &Cluster, url: &str, token: &str) -> Result<(), String> {
        let http = |method, path: &str, body: &str| {
            let (node, path) = (
                cluster.at(vec![url.to_owned()]),
                format!("worlds/{WORLD}/{path}"),
            );
            let answer = node.http(0, method, &path, token, body.as_bytes()).ok()?;
            match answer.status {
                200 => Some(Ok(())),
                429 | 503 | 504 => None,
                _ => Some(Err(answer.body.to_string())),
            }
        };
        find("a final answer", || match self {
            Self::Session => {
                match finish(Client::connect(Config::new([url]).token(token), WORLD)) {
                    Err(error) if error.code.is_transient() => None,
                    entered => Some(entered.map(drop).map_err(|it| it.to_string())),
                }
            }
            Self::Call => http("POST", "call/wave", ""),
            Self::Query => http("POST", "sql", QUERY),
            Self::Schema => http("GET", "schema", ""),
            Self::Match => http("PUT", &format!("matches/{}", rand::random::<u64>()), ""),
            Self::Postgres => {
                let login = format!("postgres://player@{}/{WORLD}", url.replace("http://", ""));
                let connected = login
                    .parse::<postgres::Config>()
                    .unwrap()
                    .password(token)
                    .connect(NoTls);
                let Err(error) = connected.and_then(|mut it| it.simple_query(QUERY)) else {
                    return Some(Ok(()));
                };
                let is_final = |code: &str| code.starts_with("28") || code == "42501";
                let refusal = error
                    .as_db_error()
                    .filter(|it| is_final(it.code().code()))?;
                Some(Err(refusal.message().to_owned()))
            }
        })
    }
}

struct Scene {
    stage: Stage,
    /// A node that has no copy, and passes requests on.
    porter: Newcomer,
    studio: Studio,
    key: Key,
}

impl Scene {
    fn set() -> Self {
        let key = Key::new("key", Algorithm::ES256);
        let studio = Studio::open(&key);
        let mut stage = Stage::start(
            "mischief/curfew",
            &[WORLD],
            &["--issuer", &studio.url, "--audience=game"],
        );
        allow_skew(&mut stage);
        stage.order("world template vale --per-player 100 --expire-after 600");
        let porter = Newcomer::join(
            &stage,
            "d",
            &["--reader", "--issuer", &studio.url, "--audience=game"],
        );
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

    fn banned_for_an_hour(&self) -> String {
        let token =
            self.jwt(json!({"sub": "bob", "exp": get_current_timestamp() + 9 * DAY as u64}));
        let bob = Player::connect(&self.stage.guest_at(0).token(&token), WORLD);
        self.stage.run(
            "banish",
            json!({"who": bob.identity.to_string(), "seconds": 3600}),
        );
        token
    }

    fn issued(&self, name: &str, worlds: &str) -> String {
        let (stage, grant) = (&self.stage, json!({"worlds": [worlds], "write": true}));
        let issued = ask(
            stage,
            0,
            &stage.token,
            &format!("POST tokens/{name}"),
            &grant.to_string(),
        );
        issued.body["token"].as_str().unwrap().to_owned()
    }

    /// Every door of every node lets the token in, or else gives this reason.
    #[track_caller]
    fn expect(&self, token: &str, reason: Option<&str>) {
        let direct = NODES
            .into_iter()
            .flat_map(|node| DOORS.map(|door| (door, &*self.stage.urls[node])));
        let passed_on = DOORS.into_iter().filter(|&it| it != Door::Postgres);
        for (door, url) in direct.chain(passed_on.map(|door| (door, self.porter.url()))) {
            match (door.knock(&self.stage, url, token), reason) {
                (Ok(()), None) => {}
                (Err(said), Some(reason)) => {
                    assert_says(format!("{door:?} at {url}: {said}"), reason)
                }
                (answer, _) => panic!("{door:?} at {url} answers {answer:?}, and not {reason:?}"),
            }
        }
    }
}

#[test]
fn every_door_has_every_guard() {
    let scene = Scene::set();
    let (good, revoked) = (scene.jwt(json!({})), scene.issued("gone", "vale*"));
    scene.expect(&good, None);
    scene.stage.order("token revoke gone");

    for (token, reason) in [
        (
            format!("{}.00", reprise_types::Identity::guest(1)),
            "did not issue",
        ),
        (scene.expired(), "expired"),
        (scene.jwt(json!({"worlds": ["frost"]})), "not for `vale`"),
        (scene.issued("other", "frost"), "not for `vale`"),
        (revoked, "revoked"),
        (scene.banned_for_an_hour(), "you are banned"),
    ] {
        scene.expect(&token, Some(reason));
    }

    scene.stage.order("world close vale");
    for node in NODES {
        ask(&scene.stage, node, &scene.stage.token, "GET worlds", "");
    }
    scene.expect(&good, Some("closed to players"));
}

#[test]
fn one_wrong_calendar_lifts_no_ban_and_revives_no_token() {
    let scene = Scene::set();
    let (stage, banned) = (&scene.stage, scene.banned_for_an_hour());
    NODES.iter().for_each(|&node| stage.wait_until_ready(node));
    let replica = (stage.leader() + 1) % NODES.len();

    skew(stage, replica, DAY);
    scene.expect(&banned, Some("you are banned"));
    let good = scene.jwt(json!({}));
    wait_until("a good token to be taken there", || {
        Door::Query
            .knock(stage, &stage.urls[replica], &good)
            .is_ok()
    });

    skew(stage, replica, -DAY);
    scene.expect(&scene.expired(), Some("expired"));
}
