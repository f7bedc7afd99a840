//! Signing in with the studio's own tokens.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PKCS_RSA_SHA256};
use reprise_client::Client;
use reprise_types::protocol::{ServerMessage, VERSION};
use reprise_types::{ErrorCode, Identity, wire};
use serde_json::{Value as Json, json};

use super::{ask, refusal};
use crate::clocks::{DAY, allow_skew, skew};
use crate::rig::{Player, Socket, Stage, assert_says, finish, wait_until};
use crate::sleep::wait_for_sleep;

/// An OpenID Connect issuer.
pub(super) struct Studio {
    pub(super) url: String,
    keys: Arc<Mutex<Vec<Jwk>>>,
}

pub(super) struct Key(Header, EncodingKey);

impl Key {
    pub(super) fn new(id: &str, algorithm: Algorithm) -> Self {
        let pem = |kind| KeyPair::generate_for(kind).unwrap().serialize_pem();
        let key = match algorithm {
            Algorithm::RS256 => EncodingKey::from_rsa_pem(pem(&PKCS_RSA_SHA256).as_bytes()),
            _ => EncodingKey::from_ec_pem(pem(&PKCS_ECDSA_P256_SHA256).as_bytes()),
        };
        Self::with(id, algorithm, key.unwrap())
    }

    fn with(id: &str, algorithm: Algorithm, key: EncodingKey) -> Self {
        let mut header = Header::new(algorithm);
        header.kid = Some(id.to_owned());
        Self(header, key)
    }

    fn listed(&self) -> Jwk {
        let mut listed = Jwk::from_encoding_key(&self.1, self.0.alg).unwrap();
        listed.common.key_id = self.0.kid.clone();
        listed
    }

    /// A token for Ann, unless `changes` say otherwise.
    pub(super) fn sign(&self, issuer: &str, changes: Json) -> String {
        let expiry = get_current_timestamp() + 3600;
        let mut claims = json!({"iss": issuer, "aud": "game", "sub": "ann", "exp": expiry});
        let fields = claims.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, value| !value.is_null());
        encode(&self.0, &claims, &self.1).unwrap()
    }
}

impl Studio {
    pub(super) fn open(key: &Key) -> Self {
        Self::with_name_ending_in(key, "")
    }

    fn with_name_ending_in(key: &Key, ending: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let keys = Arc::new(Mutex::new(vec![key.listed()]));
        let about = json!({"issuer": format!("{url}{ending}"), "jwks_uri": format!("{url}/keys")});
        let listed = keys.clone();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let request: String = lines.take_while(|line| !line.is_empty()).collect();
                let body = match request.contains("/.well-known/openid-configuration") {
                    true => about.clone(),
                    false => json!({"keys": *listed.lock().unwrap()}),
                };
                _ = write!(stream, "HTTP/1.0 200 OK\r\n\r\n{body}");
            }
        });
        Self { url, keys }
    }

    fn stage(&self, worlds: &[&'static str], more: &[&str]) -> Stage {
        Stage::start("mischief", worlds, &self.flags(more))
    }

    fn node(&self, worlds: &[&'static str], more: &[&str]) -> Stage {
        Stage::start_alone("mischief", worlds, &self.flags(more))
    }

    fn flags<'a>(&'a self, more: &[&'a str]) -> Vec<&'a str> {
        [&["--issuer", &self.url, "--audience=game"], more].concat()
    }
}

/// A secret, and a file that lists it.
fn shared_secret() -> (Key, tempfile::NamedTempFile) {
    let secret = EncodingKey::from_secret(&[7; 32]).unwrap();
    let key = Key::with("key", Algorithm::HS256, secret);
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, json!({"keys": [key.listed()]}).to_string()).unwrap();
    (key, file)
}

fn sign_in(stage: &Stage, node: usize, token: &str) -> Player {
    Player::connect(&stage.guest_at(node).token(token), stage.world())
}

#[test]
fn a_player_is_the_same_at_every_sign_in_and_after_the_studio_changes_its_key() {
    let (old, new) = (
        Key::new("old", Algorithm::RS256),
        Key::new("new", Algorithm::ES256),
    );
    let studio = Studio::open(&old);
    let mut stage = studio.stage(&["mischief"], &[]);

    let token = old.sign(&studio.url, json!({}));
    let ann = sign_in(&stage, 0, &token);
    let bob = sign_in(&stage, 1, &old.sign(&studio.url, json!({"sub": "bob"})));
    assert!(ann.identity != bob.identity && !ann.identity.is_guest() && !ann.identity.is_owner());
    assert_says(
        stage.post(2, "call/context", &token, b"").body,
        &ann.identity.to_string(),
    );

    *studio.keys.lock().unwrap() = vec![new.listed()];
    let fresh = new.sign(&studio.url, json!({}));
    for node in [1, 2] {
        wait_until("the new key", || {
            stage.post(node, "call/context", &fresh, b"").status == 200
        });
        assert_eq!(sign_in(&stage, node, &fresh).identity, ann.identity);
        assert_eq!(stage.post(node, "call/context", &token, b"").status, 401);
    }

    // The token that she came with is no good any more, but she has a pass.
    stage.kill(0).unwrap();
    assert_eq!(
        ann.run::<(Identity, i64, u64)>("context", &()).0,
        ann.identity
    );
}

#[test]
fn a_jwt_is_good_over_http_however_short_passes_are() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let stage = studio.node(&["mischief"], &["--pass-seconds=0"]);

    let token = key.sign(&studio.url, json!({}));

    assert_eq!(stage.post(0, "call/context", &token, b"").status, 200);
}

#[test]
fn both_protocols_take_a_token_for_any_audience_given_and_refuse_a_bad_one_and_guests() {
    let key = Key::new("key", Algorithm::RS256);
    let studio = Studio::open(&key);
    let stage = studio.node(&["mischief"], &["--audience=phone"]);
    let sign = |changes| key.sign(&studio.url, changes);

    for token in ["game", "phone"].map(|it| sign(json!({"aud": it}))) {
        sign_in(&stage, 0, &token);
        assert_eq!(stage.post(0, "call/context", &token, b"").status, 200);
    }

    let stale = sign(json!({"exp": get_current_timestamp() - 600}));
    let error = refusal(&stage.guest_at(0).token(&stale), "mischief");
    assert_eq!(error.code, ErrorCode::Unauthenticated);
    assert_says(error, "expired");
    assert_eq!(stage.post(0, "call/context", &stale, b"").status, 401);

    assert_says(refusal(&stage.guest_at(0), "mischief"), "no guests");
    assert_eq!(ask(&stage, 0, "", "POST guest", "").status, 401);
}

#[test]
fn a_player_reaches_only_the_worlds_that_the_studio_named() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let stage = studio.stage(&["eu-1", "us-1"], &[]);
    let token = key.sign(&studio.url, json!({"worlds": ["eu-*", "none,us-1"]}));
    let pass = sign_in(&stage, 0, &token).token;

    let widened = pass.replace("eu-*", "*");
    for (token, status) in [(&token, 403), (&pass, 403), (&widened, 401)] {
        let error = refusal(&stage.guest_at(1).token(token), "us-1");
        assert_eq!(error.code.http_status(), status);
        for request in ["POST worlds/us-1/call/context", "GET worlds/us-1/schema"] {
            assert_eq!(ask(&stage, 2, token, request, "").status, status);
        }
    }
}

#[test]
fn a_claim_of_worlds_under_another_name_opens_none_until_the_nodes_are_told_that_name() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let schema = |stage: &Stage, world: &str, claims: Json| {
        let request = format!("GET worlds/{world}/schema");
        ask(stage, 0, &key.sign(&studio.url, claims), &request, "")
    };
    let custom = || json!({"custom:worlds": "eu-*"});

    let stage = studio.node(&["eu-1", "us-1"], &[]);
    let refused = schema(&stage, "us-1", custom());
    assert_eq!(refused.status, 401);
    assert_says(refused.body, "--worlds-claim");
    let statuses = stage
        .worlds
        .iter()
        .map(|it| schema(&stage, it, json!({"worlds": "eu-1"})).status);
    assert_eq!(Vec::from_iter(statuses), [200, 403]);
    drop(stage);

    let flags = ["--worlds-claim=custom:worlds", "--default-worlds=us-1"];
    let stage = studio.node(&["eu-1", "us-1"], &flags);
    for (claims, expected) in [(custom(), [200, 403]), (json!({}), [403, 200])] {
        let statuses = ["eu-1", "us-1"].map(|it| schema(&stage, it, claims.clone()).status);
        assert_eq!(statuses, expected);
    }
}

/// Some issuers' names end in a slash, which is easily left out of `--issuer`.
#[test]
fn no_key_is_taken_from_the_document_of_another_issuer_and_the_log_says_why() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::with_name_ending_in(&key, "/");
    let stage = studio.node(&["mischief"], &[]);

    let token = key.sign(&studio.url, json!({}));
    assert_eq!(stage.post(0, "call/context", &token, b"").status, 401);

    let (given, own) = (format!("`{}`", studio.url), format!("{}/", studio.url));
    assert_says(
        stage.log(0).unwrap(),
        &format!("{given}, but the issuer calls itself `{own}`"),
    );
}

#[test]
fn a_closed_world_is_opened_by_a_token_that_names_it_in_full_and_by_no_pattern() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let stage = studio.node(&["staging"], &[]);
    let tokens = [
        json!(["staging"]),
        json!(["stag*", "staging*"]),
        json!(null),
    ]
    .map(|worlds| key.sign(&studio.url, json!({"worlds": worlds})));
    let tester = sign_in(&stage, 0, &tokens[0]);

    ask(&stage, 0, &stage.token, "PUT worlds/staging/closed", "")
        .success()
        .unwrap();

    let statuses = tokens.map(|it| ask(&stage, 0, &it, "GET worlds/staging/schema", "").status);
    assert_eq!(statuses, [200, 403, 403]);
    assert_eq!(
        tester.run::<(Identity, i64, u64)>("context", &()).0,
        tester.identity
    );
}

#[test]
fn the_nodes_default_worlds_open_no_closed_world_and_make_no_match_of_one() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let stage = studio.node(&["staging"], &["--default-worlds=staging,staging--one"]);
    stage.order("world template staging --per-player 1");
    let named = key.sign(&studio.url, json!({"worlds": "staging,staging--one"}));
    let unnamed = key.sign(&studio.url, json!({}));
    let pass_for = |token| sign_in(&stage, 0, token).token;
    let tokens = [pass_for(&unnamed), unnamed.clone(), pass_for(&named)];

    stage.order("world close staging");

    for request in [
        "GET worlds/staging/schema",
        "PUT worlds/staging/matches/one",
    ] {
        let statuses = tokens.each_ref().map(|it| ask(&stage, 0, it, request, ""));
        assert_eq!(statuses.map(|it| it.status), [403, 403, 200], "{request}");
    }
    for (token, world) in tokens[..2].iter().zip(["staging", "staging--one"]) {
        let error = refusal(&stage.guest_at(0).token(token), world);
        assert_eq!(error.code, ErrorCode::Forbidden);
    }
}

#[test]
fn a_node_whose_calendar_is_wrong_issues_and_judges_passes_by_the_others() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let mut stage = studio.stage(&["mischief"], &[]);
    let (behind, sound, ahead) = (0, 1, 2);
    skew(&stage, behind, -DAY);
    skew(&stage, ahead, DAY);
    allow_skew(&mut stage);

    let token = key.sign(&studio.url, json!({}));
    wait_until("a pass that is good on the other nodes", || {
        let pass = Player::connect(&stage.guest_at(behind).token(&token), "mischief").token;
        [sound, ahead].into_iter().all(|node| {
            finish(Client::connect(
                stage.guest_at(node).token(&pass),
                "mischief",
            ))
            .is_ok()
        })
    });
}

#[test]
fn a_shared_secret_in_a_file_will_do_and_guests_may_play_beside_it_and_a_pass_expires() {
    let (key, file) = shared_secret();
    let keys = format!("--issuer-keys={}", file.path().display());
    let arguments = [
        "--issuer=studio",
        "--audience=game",
        &keys,
        "--guests=allow",
        "--pass-seconds=1",
    ];
    let stage = Stage::start("mischief", &["mischief"], &arguments);

    assert!(Player::starting_at(&stage, 0).identity.is_guest());
    let pass = sign_in(&stage, 0, &key.sign("studio", json!({}))).token;
    wait_until("the pass to expire", || {
        let answer = stage.post(1, "call/context", &pass, b"").body;
        answer.to_string().contains("this pass has expired")
    });
}

#[test]
fn a_game_reads_the_accounts_of_several_issuers_and_the_guest_that_a_player_was() {
    let keys = ["first", "second"].map(|it| Key::new(it, Algorithm::ES256));
    let [first, second] = [&keys[0], &keys[1]].map(Studio::open);
    let flags = format!(
        "--issuer {0} --issuer {1} --audience {0}=game --audience {1}=app --claims roles,/shop/tier --guests allow",
        first.url, second.url
    );
    let stage = Stage::start("lobby", &["lobby"], &Vec::from_iter(flags.split(' ')));
    let account_of = |player: &Player| {
        stage.rows(&format!(
            "SELECT * FROM member WHERE identity = 0x{}",
            player.identity
        ))[0]["account"]
            .take()
    };

    let guest = Player::starting_at(&stage, 0);
    let token = keys[0].sign(
        &first.url,
        json!({"roles": ["a", "b"], "shop": {"tier": 3}, "email": "x"}),
    );
    let ann = sign_in(&stage, 0, &format!("{token}~{}", guest.token));
    let claims = [("roles", "a"), ("roles", "b"), ("/shop/tier", "3")]
        .map(|(name, value)| json!({"name": name, "value": value}));
    let expected = json!({"issuer": first.url, "subject": "ann", "claims": claims, "guest": guest.identity.to_string()});
    assert_eq!(
        (account_of(&guest), account_of(&ann)),
        (Json::Null, expected.clone())
    );
    assert_eq!(account_of(&sign_in(&stage, 1, &ann.token)), expected);

    assert_eq!(
        stage.post(1, "call/introduce", &ann.token, b"").body["value"],
        expected
    );

    // Clients of earlier releases reject a schema in which `connect` has a parameter.
    let told = ann.client.read(|it| it.schema().connect_takes_account());
    assert!(!crate::rig::finish(told).unwrap());

    let namesake = sign_in(&stage, 0, &keys[1].sign(&second.url, json!({"aud": "app"})));
    assert_ne!(namesake.identity, ann.identity);

    for (token, status) in [
        (token.clone(), 200),
        (keys[0].sign(&first.url, json!({"roles": "banned"})), 403),
        (keys[1].sign(&second.url, json!({})), 401),
        (keys[1].sign(&first.url, json!({})), 401),
        (format!("{token}~{}", namesake.token), 401),
        (format!("{token}~{}.00", guest.identity), 401),
    ] {
        assert_eq!(stage.post(0, "call/wave", &token, b"").status, status);
        assert_eq!(
            stage.post(0, "sql", &token, b"SELECT * FROM member").status,
            status
        );
    }
}

#[test]
fn the_first_player_to_wake_a_copy_that_started_asleep_brings_their_account() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let flags = [
        "--issuer",
        &studio.url,
        "--audience=game",
        "--sleep-after-ms=300",
    ];
    let mut stage = Stage::start("lobby", &["vale"], &flags);
    wait_for_sleep(&stage);
    stage.kill(0).unwrap();
    stage.restart(0).unwrap();
    stage.wait_until_ready(0);
    wait_for_sleep(&stage);

    let mut socket = Socket::open(&stage, 0);
    let token = key.sign(&studio.url, json!({}));
    socket.send(wire::encode(&Socket::hello(VERSION, Some(&token))));

    let answer = socket.receive();
    assert!(
        matches!(answer[..], [ServerMessage::Welcome(_), ..]),
        "{answer:?}"
    );
    assert_eq!(
        stage.rows("SELECT * FROM member")[0]["account"]["subject"],
        "ann"
    );
}

#[test]
fn a_player_who_is_in_already_is_known_once_a_module_in_typescript_takes_accounts() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let stage = studio.node(&["mischief"], &["--claims=roles"]);
    let project = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::create_dir(project.path().join("src")).unwrap();
    let publish = |options: &str| {
        let rules = format!(
            "import {{ callerAccount, onConnect, reducer, t }} from '@reprise/module';
             export const arrive = onConnect(() => {{}}, {options});
             export const role = reducer({{ returns: t.string, run: () => callerAccount().claims[0].value }});"
        );
        fs::write(project.path().join("src/index.ts"), rules).unwrap();
        stage.order(&format!(
            "publish {} --world club",
            project.path().display()
        ));
    };
    publish("");
    let token = key.sign(&studio.url, json!({"roles": "moderator"}));
    let ann = Player::connect(&stage.guest_at(0).token(&token), "club");

    publish("{ account: true }");

    wait_until("her account to be known", || {
        ann.call("role", &()).value::<String>().is_some()
    });
    assert_eq!(ann.run::<String>("role", &()), "moderator");
}

#[test]
fn a_confined_reader_without_the_issuers_secret_names_a_voter() {
    let (key, file) = shared_secret();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let issuer = format!("http://{}", silent.local_addr().unwrap());
    let keys = format!("--issuer-keys={}", file.path().display());
    let stage = Stage::start(
        "mischief",
        &["mischief"],
        &["--issuer", &issuer, "--audience=game", &keys],
    );
    let flags = ["--issuer", &issuer, "--audience=game", "--reader"];
    let reader = crate::rig::Newcomer::join_with(&stage, "d", &flags, |folder, flags| {
        super::confinement::make_secrets(&stage, folder, flags)
    });

    let token = key.sign(&issuer, json!({}));
    let answer = reader
        .api
        .http(0, "GET", "worlds/mischief/schema", &token, b"")
        .unwrap();

    assert_eq!(answer.status, 307, "{}", answer.body);
    assert!(
        stage
            .urls
            .iter()
            .any(|it| answer.body.to_string().contains(it))
    );
}

#[test]
fn a_jwt_that_is_no_longer_good_stops_reading_by_postgres_protocol_too() {
    let [old, new] = ["old", "new"].map(|it| Key::new(it, Algorithm::ES256));
    let studio = Studio::open(&old);
    let stage = studio.stage(&["mischief"], &[]);
    let mut open = crate::psql::connect(&stage, &old.sign(&studio.url, json!({})));

    *studio.keys.lock().unwrap() = vec![new.listed()];
    let fresh = new.sign(&studio.url, json!({}));
    wait_until("the new key", || {
        stage.post(1, "call/context", &fresh, b"").status == 200
    });

    let refusal = open.simple_query("SELECT * FROM tally").unwrap_err();
    assert_eq!(
        refusal.code(),
        Some(&postgres::error::SqlState::INVALID_PASSWORD)
    );
}
