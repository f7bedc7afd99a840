//! What the rest of the cluster keeps from a confined reader: the owner's token, and a say in what time it is.

use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use jsonwebtoken::{Algorithm, get_current_timestamp};
use serde_json::json;

use super::ask;
use super::confinement::{confined, give_copy, make_secrets, read_json};
use super::reader_clients::nodes_offered;
use super::relay::relay;
use super::sign_in::{Key, Studio};
use crate::clocks::{DAY, write_skew};
use crate::rig::{Newcomer, Stage, assert_says, browse, find, output, wait_until};

/// A confined reader with a copy of `mischief`, and all that has been sent to its public port.
struct Tapped {
    _reader: Newcomer,
    heard: Arc<Mutex<Vec<u8>>>,
}

impl Tapped {
    fn join(stage: &Stage) -> Self {
        Self::join_behind(stage, |bytes| bytes)
    }

    fn join_behind(stage: &Stage, edit: fn(Vec<u8>) -> Vec<u8>) -> Self {
        let hidden = reprise_harness::free_address().unwrap();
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
                    edit(bytes)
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
fn nor_does_a_node_whose_id_has_yet_to_be_confirmed() {
    assert_review_shows_no_token(|_| {});
}

#[test]
fn nor_does_one_that_joined_with_the_last_release() {
    assert_review_shows_no_token(|known| {
        let fields = known.as_object_mut().unwrap();
        fields.retain(|name, _| name != "untrusted" && name != "duty");
    });
}

fn assert_review_shows_no_token(edit: fn(&mut serde_json::Value)) {
    let stage = Stage::with("mischief");
    let reader = Tapped::join(&stage);
    let mut node = Newcomer::join(&stage, "e", &["--reader"]);
    node.kill();
    // It is left so by joining while the directory is down.
    let file = node.folder.path().join("data/node.json");
    let mut known = read_json(&file);
    known["as_of"] = json!([0, 0]);
    edit(&mut known);
    std::fs::write(file, known.to_string()).unwrap();

    node.restart();

    wait_until("the reader to be asked", || {
        String::from_utf8_lossy(&reader.heard.lock().unwrap()).contains("/survey")
    });
    reader.assert_asked_without(&stage.token, &["/survey"]);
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
        nodes_offered(url, token)
            .iter()
            .any(|it| it == reader.url())
    };
    wait_until("a guest to be told of it", || {
        is_told_of_it(&stage.urls[0], None)
    });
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
fn a_token_for_one_world_is_told_only_of_the_node_that_it_names() {
    let stage = Stage::with("mischief");
    let issued = stage.order("token issue one --worlds=mischief")["token"].take();
    let tokens = |query: &str| {
        let (path, token) = (format!("reader-tokens{query}"), issued.as_str().unwrap());
        stage
            .insist([0], |_| stage.http(0, "GET", &path, token, b""))
            .body["tokens"]
            .take()
    };

    assert_eq!(tokens(""), json!({}));
    let url = &stage.urls[1];
    assert_eq!(tokens(&format!("?url={url}")), json!({url: null}));
}

fn replace(bytes: &[u8], old: &str, new: &str) -> Vec<u8> {
    String::from_utf8_lossy(bytes).replace(old, new).into()
}

#[test]
fn recover_does_not_take_a_reader_that_refuses_its_token_for_lost() {
    let stage = Stage::with("mischief");
    let _reader = Tapped::join_behind(&stage, |it| replace(&it, ".reader-", ".unknown"));

    let said = output(stage.command().args(["recover", "--dry-run"])).unwrap_err();

    assert_says(&said, "node d is running");
    assert_says(&said, "it refused");
    assert!(!said.contains("node lost"), "{said}");
}

#[test]
fn recover_does_not_take_a_node_that_it_has_not_asked_for_lost() {
    let mut stage = Stage::with("mischief");
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", port.local_addr().unwrap());
    let first = stage.urls[0].replace("http://", "");
    // The only node that is named vouches for no other.
    relay(
        port,
        move || TcpStream::connect(&first).ok(),
        |it| match it.starts_with(b"GET /v1/reader-tokens") {
            true => replace(&it, "Bearer ", "Bearer x"),
            false => it,
        },
    );
    stage.kill(2).unwrap();

    let said = output(
        stage
            .command()
            .args(["recover", "--dry-run", "--url", &url]),
    )
    .unwrap_err();

    assert_says(&said, "node b is running");
    assert_says(&said, "it was not asked");
    assert!(
        !said.contains("node lost") && !said.contains("node c"),
        "{said}"
    );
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
