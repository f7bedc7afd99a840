//! What the rest of the cluster keeps from a confined reader: the owner's token, and a say in what time it is.

use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use jsonwebtoken::{Algorithm, get_current_timestamp};
use reprise_types::protocol::{ServerMessage, VERSION};
use reprise_types::wire;
use serde_json::json;

use super::ask;
use super::confinement::{confined, give_copy, make_secrets};
use super::relay::relay;
use super::sign_in::{Key, Studio};
use crate::clocks::{DAY, write_skew};
use crate::rig::{Newcomer, Socket, Stage, assert_says, browse, find, output};

/// A confined reader with a copy of `mischief`, and all that has been sent to its public port.
struct Tapped {
    _reader: Newcomer,
    heard: Arc<Mutex<Vec<u8>>>,
}

impl Tapped {
    fn join(stage: &Stage) -> Self {
        let hidden = TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let heard = Arc::new(Mutex::new(Vec::new()));
        let arguments = ["--reader", "--listen", &hidden.to_string()];
        let reader = Newcomer::join_with(stage, "d", &arguments, |folder, flags| {
            let url = flags
                .iter()
                .skip_while(|&&it| it != "--url")
                .nth(1)
                .unwrap();
            let port = TcpListener::bind(url.trim_start_matches("http://")).unwrap();
            let heard = heard.clone();
            relay(
                port,
                move || TcpStream::connect(hidden).ok(),
                move |bytes| {
                    heard.lock().unwrap().extend(&bytes);
                    bytes
                },
            );
            make_secrets(stage, folder, flags)
        });
        give_copy(stage, &reader);
        heard.lock().unwrap().clear();
        Self {
            _reader: reader,
            heard,
        }
    }

    #[track_caller]
    fn assert_asked_without(&self, token: &str, paths: &[&str]) {
        let heard = String::from_utf8_lossy(&self.heard.lock().unwrap()).into_owned();
        paths.iter().for_each(|path| assert_says(&heard, path));
        assert!(!heard.contains(token), "it was shown the token");
    }
}

#[test]
fn the_commands_that_ask_every_node_do_not_show_it_the_owners_token() {
    let mut stage = Stage::with("mischief");
    let reader = Tapped::join(&stage);
    let _unconfined = Newcomer::join(&stage, "e", &["--reader"]);

    assert_eq!(stage.order("recover --dry-run")["dry_run"], true);
    assert_eq!(stage.order("node accept-clocks")["not_told"], json!([]));
    stage.kill(2).unwrap();
    let said = find("the declaration", || {
        output(stage.command().args(["node", "lost", "c"])).ok()
    });

    assert!(!said.contains("not told"), "{said}");
    reader.assert_asked_without(&stage.token, &["/survey", "/accept-clock", "/c/lost"]);
}

#[test]
fn nor_does_the_console() {
    let stage = Stage::with("mischief");
    let reader = Tapped::join(&stage);

    browse(
        "console-reader.js",
        &[&stage.urls[0], &stage.token],
        |wish| panic!("cannot {wish}"),
    );

    reader.assert_asked_without(
        &stage.token,
        &["GET /metrics", "GET /v1/worlds/mischief/status"],
    );
}

#[test]
fn no_node_sends_the_owner_to_it() {
    let stage = Stage::with("mischief");
    let reader = confined(&stage);
    give_copy(&stage, &reader);
    let porter = Newcomer::join(&stage, "e", &["--reader"]);

    // Each names a node at random.
    for _ in 0..60 {
        let redirect = find("a redirect", || {
            let answer = (porter.api).http(0, "GET", "worlds/mischief/status", &stage.token, b"");
            answer.ok().filter(|it| it.status == 307)
        });
        let said = redirect.body.to_string();
        assert!(stage.urls.iter().any(|it| said.contains(it)), "{said}");
    }

    let is_told_of_it = |url: &str, token| {
        let nodes = find("a list of nodes", || {
            let stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
            let mut socket = Socket::over(stream, "mischief");
            socket.send(wire::encode(&Socket::hello(VERSION, token)));
            match socket.receive().swap_remove(0) {
                ServerMessage::Welcome(welcome) => Some(welcome.nodes),
                _ => None,
            }
        });
        nodes.iter().any(|it| it == reader.url())
    };
    assert!(is_told_of_it(&stage.urls[0], None));
    assert!(!is_told_of_it(&stage.urls[0], Some(&stage.token)));
}

#[test]
fn the_token_that_it_is_shown_is_good_on_no_other_node_and_ends_with_a_revocation() {
    let stage = Stage::with("mischief");
    let mut readers = [confined(&stage), Newcomer::join(&stage, "e", &["--reader"])];
    // It needs its flag only to join.
    readers[1].kill();
    readers[1].restart_edited(|words| words.retain(|it| it != "--reader"));
    readers[1].wait_for_health();
    let issued = stage.order("token issue console --worlds=*")["token"].take();
    let token_for = |token: &str, reader: &Newcomer| {
        find("a token", || {
            let made = ask(&stage, 0, token, "GET reader-tokens", "")
                .success()
                .unwrap();
            made["tokens"][reader.url()].as_str().map(str::to_owned)
        })
    };
    let statuses = |token: &str| {
        [&readers[0].api, &readers[1].api, &*stage].map(|node| {
            stage
                .insist([0], |_| node.http(0, "GET", "nodes", token, b""))
                .status
        })
    };

    for token in [&stage.token, issued.as_str().unwrap()] {
        assert_eq!(statuses(&token_for(token, &readers[0])), [200, 401, 401]);
        assert_eq!(statuses(&token_for(token, &readers[1])), [401, 200, 401]);
    }
    let guest = ask(&stage, 0, "", "POST guest", "").body["token"].take();
    let refusal = ask(&stage, 0, guest.as_str().unwrap(), "GET reader-tokens", "");
    assert_eq!(refusal.status, 403);

    let made = token_for(issued.as_str().unwrap(), &readers[0]);
    stage.order("token revoke console");
    assert_eq!(statuses(&made), [401; 3]);
}

#[test]
fn the_calendars_of_two_do_not_outvote_a_voters() {
    let key = Key::new("key", Algorithm::ES256);
    let studio = Studio::open(&key);
    let flags = ["--", "--issuer", &studio.url, "--audience=game"];
    let stage = Stage::of_size(1, "mischief", &["mischief"], &flags);
    let readers = ["d", "e"].map(|name| {
        let prepare = |folder: &_, flags: &[&str]| make_secrets(&stage, folder, flags);
        let mut reader = Newcomer::join_with(&stage, name, &["--reader"], prepare);
        let file = reader.folder.path().join("clock.skew");
        write_skew(&file, -DAY);
        reader.kill();
        reader.set_variable("REPRISE_SKEW_FILE", &file);
        reader.restart();
        reader
    });
    let expired = key.sign(&studio.url, json!({"exp": get_current_timestamp() - 600}));

    for _ in 0..50 {
        // A reader needs its link to the voter for this, and so has told it the time.
        for reader in &readers {
            stage.insist([0], |_| {
                reader.api.http(0, "GET", "nodes", &stage.token, b"")
            });
        }
        assert_says(
            ask(&stage, 0, &expired, "GET worlds/mischief/schema", "").body,
            "expired",
        );
    }
}
