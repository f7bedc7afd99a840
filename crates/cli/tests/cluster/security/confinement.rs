//! A reader with secrets of its own: that it serves, and what they are worth to a thief.

use std::fs;
use std::path::{Path, PathBuf};

use reprise_client::Config;
use reprise_types::Identity;
use serde_json::{Value as Json, json};

use super::{ask, intruder};
use crate::rig::{Newcomer, Player, Stage, find, output, wait_until};
use crate::seats::{NO_REPAIRS, NOTES, WORLD, join, wait_for_seats, write};
use crate::time_alone::wait_to_vote;

const QUERY: &str = "SELECT * FROM tally";

fn whole_secrets(stage: &Stage) -> PathBuf {
    stage.data(0).with_file_name("secrets.json")
}

pub(super) fn make_secrets(stage: &Stage, folder: &Path, flags: &[&str]) -> PathBuf {
    let (file, mut command) = (folder.join("reader.json"), stage.command());
    command.args(["cluster", "reader"]).arg(&file).args(flags);
    command.arg("--secrets").arg(whole_secrets(stage));
    find("the reader to be listed", || output(&mut command).ok());
    file
}

pub(super) fn read_json(file: &Path) -> Json {
    serde_json::from_slice(&fs::read(file).unwrap()).unwrap()
}

pub(super) fn key_in(digits: &Json) -> [u8; 32] {
    let key = blake3::Hash::from_hex(digits.as_str().unwrap());
    key.unwrap().into()
}

pub(super) fn confined(stage: &Stage) -> Newcomer {
    let prepare = |folder: &Path, flags: &[&str]| make_secrets(stage, folder, flags);
    Newcomer::join_with(stage, "d", &["--reader"], prepare)
}

/// One as earlier releases made them.
fn unsigned_token(key: &Json, identity: Identity) -> String {
    let hash = blake3::keyed_hash(&key_in(key), format!("token{identity}").as_bytes());
    format!("{identity}.{hash}")
}

/// The status of its first final answer.
fn query_at(reader: &Newcomer, token: &str) -> u16 {
    find("the reader's answer", || {
        let answer = (reader.api).http(0, "POST", "worlds/mischief/sql", token, QUERY.as_bytes());
        answer
            .ok()
            .map(|it| it.status)
            .filter(|it| ![307, 429, 503, 504].contains(it))
    })
}

pub(super) fn give_copy(stage: &Stage, reader: &Newcomer) {
    stage.order("copy add d --world mischief");
    wait_until("the copy to be listed as ready", || {
        let copies = ask(stage, 0, &stage.token, "GET worlds/mischief/copies", "").body;
        copies["copies"][3]["ready"] == true && reader.api.is_current(0, "mischief")
    });
}

#[test]
fn it_serves_its_worlds_and_sends_on_whatever_takes_more() {
    let stage = Stage::with("mischief");
    let mut reader = confined(&stage);
    give_copy(&stage, &reader);
    let at_reader = |words: &str| {
        let mut command = reader.api.command();
        command.args(words.split(' '));
        output(&mut command)
    };

    let issued = at_reader("token issue shop --worlds=mischief").unwrap();
    let at_the_reader = || Config::new([reader.url()]);
    let guest = Player::connect(&at_the_reader(), "mischief");
    guest.run::<()>("shout", &("hello".to_owned(),));
    let elder = unsigned_token(
        &read_json(&whole_secrets(&stage))["secret"],
        Identity::guest(7),
    );
    let elder = Player::connect(&at_the_reader().token(&elder), "mischief");
    assert_eq!(elder.identity, Identity::guest(7));
    for token in [&stage.token, issued.trim(), &guest.token, &elder.token] {
        assert_eq!(query_at(&reader, token), 200);
    }
    let forged = guest
        .token
        .replacen(&guest.identity.to_string(), &elder.identity.to_string(), 1);
    assert_eq!([&forged, ""].map(|it| query_at(&reader, it)), [401; 2]);
    wait_until("a call by way of the reader", || {
        let call = (reader.api).call(0, "mischief", "shout", &json!({"text": "hi"}), None);
        call.is_ok_and(|it| it.status == 200)
    });
    at_reader("world create other").unwrap();
    at_reader("world delete other --yes").unwrap();

    stage.order("copy remove d --world mischief");
    wait_until("the copy to go", || {
        !reader.has_snapshots() && reader.api.status(0, "mischief").is_err()
    });
    give_copy(&stage, &reader);
    stage.order("node retire d");
    wait_until("it to exit", || {
        reader.process.try_wait().unwrap().is_some()
    });
}

#[test]
fn it_goes_through_a_rotation() {
    let mut stage = Stage::with("mischief");
    let mut reader = confined(&stage);
    give_copy(&stage, &reader);
    let (file, old_token) = (
        reader.folder.path().join("reader.json"),
        stage.token.clone(),
    );
    let listed = read_json(&file)["reader"].take();
    let [url, peer] = ["url", "peer"].map(|it| listed[it].as_str().unwrap());

    for (step, status) in [("add", 200), ("switch", 200), ("finish", 401)] {
        let whole = whole_secrets(&stage);
        output(
            stage
                .command()
                .args(["cluster", "rotate", step])
                .arg(&whole),
        )
        .unwrap();
        let flags = [
            "--name=d",
            "--join",
            &stage.urls[0],
            "--url",
            url,
            "--peer",
            peer,
        ];
        make_secrets(&stage, reader.folder.path(), &flags);
        reader.kill();
        reader.restart();
        let token = read_json(&whole)["token"].as_str().unwrap().to_owned();
        assert_eq!(query_at(&reader, &token), 200, "before the voters {step}");

        stage.set_token(&token);
        stage.kill_together(&[0, 1, 2]);
        stage.restart_all(&[0, 1, 2]);
        assert_eq!(query_at(&reader, &old_token), status, "after {step}");
    }
}

#[test]
fn nothing_in_its_file_is_a_token_or_makes_one() {
    let stage = Stage::with("mischief");
    let reader = confined(&stage);
    let stolen = read_json(&reader.folder.path().join("reader.json"));
    let status = |token: &str| ask(&stage, 0, token, "POST worlds/mischief/sql", QUERY).status;

    for key in stolen["present"].as_object().unwrap().values() {
        let forged = [Identity::OWNER, Identity::guest(7)].map(|it| unsigned_token(key, it));
        assert_eq!(
            [key.as_str().unwrap(), &forged[0], &forged[1]].map(status),
            [401; 3]
        );
    }
    let whole = read_json(&whole_secrets(&stage));
    for field in ["secret", "token"] {
        assert!(!stolen.to_string().contains(whole[field].as_str().unwrap()));
    }
    assert_eq!(
        status(&unsigned_token(&whole["secret"], Identity::guest(7))),
        200
    );
}

#[test]
fn whoever_speaks_with_its_key_can_neither_copy_nor_delete_a_world() {
    let stage = Stage::with("mischief");
    let attack = |rogue: &Newcomer, request: &str, body: &str| {
        let (method, path) = request.split_once(' ').unwrap();
        let answer = (rogue.api).http(0, method, path, intruder::TOKEN, body.as_bytes());
        answer.is_ok_and(|it| it.status == 200)
    };
    let owner = |request| ask(&stage, 0, &stage.token, request, "");

    let rogue = intruder::break_in(&stage, "d", |it| (it["present"]["link_key"].clone(), true));
    wait_until("it to follow the directory", || {
        attack(&rogue, "GET worlds", "")
    });
    assert!(!attack(&rogue, "PUT worlds/mischief/copies/d", ""));
    assert!(!attack(&rogue, "POST tokens/mine", r#"{"worlds": ["*"]}"#));
    assert!(!attack(&rogue, "DELETE worlds/mischief?force=true", ""));

    stage.run("shout", json!({"text": "still here"}));
    assert_eq!(
        owner("GET worlds/mischief/copies").body["copies"][3],
        Json::Null
    );
    assert_eq!(owner("GET tokens").body["tokens"], json!([]));

    // With the cluster's secret, the same attack works.
    let secret = read_json(&whole_secrets(&stage))["secret"].take();
    let rogue = intruder::break_in(&stage, "e", |_| (secret, false));
    wait_until("the world to be deleted", || {
        attack(&rogue, "DELETE worlds/mischief?force=true", "");
        owner("GET worlds/mischief/copies").status == 404
    });
}

fn recover(stage: &Stage) -> Result<String, String> {
    output(stage.command().args(["recover", "--accept-loss"]))
}

#[test]
fn an_accepted_loss_goes_on_from_its_copy_of_a_world() {
    let mut stage = Stage::with("mischief");
    let reader = confined(&stage);
    give_copy(&stage, &reader);
    // A node's disk learns that an entry is committed along with a later one.
    stage.order(&format!("world create other --url {}", stage.urls[2]));
    stage.kill(2).unwrap();
    stage.run("bump", json!({"name": "gold"}));
    assert_eq!(query_at(&reader, &stage.token), 200);
    let acknowledged = stage.rows(QUERY);

    stage.kill_together(&[0, 1]);
    for node in [0, 1] {
        stage.wipe(node).unwrap();
    }
    stage.restart_all(&[0, 1, 2]);
    wait_until("the world to be revived", || {
        _ = recover(&stage);
        (stage.status(2, "mischief")).is_ok_and(|it| it["serving"] == true)
    });

    assert_eq!(stage.rows(QUERY), acknowledged);
    assert_eq!(query_at(&reader, &stage.token), 200);
}

#[test]
fn empty_founders_that_it_reaches_begin_no_other_history() {
    let mut stage = Stage::with("mischief");
    let reader = confined(&stage);
    give_copy(&stage, &reader);

    stage.kill_together(&[0, 1, 2]);
    for node in [0, 1, 2] {
        stage.wipe(node).unwrap();
    }
    let earlier = stage.founding(0);
    stage.restart_all(&[0, 1, 2]);
    let refusal = stage.init(&["--replace"]).err().unwrap_or_default();

    // If the reader's call comes late they found another cluster, which it has no part in.
    wait_until("a founder to object, or to be of another founding", || {
        let logs = [0, 1, 2].map(|node| stage.log(node).unwrap());
        let adoptions = |log: &String| {
            log.matches(&format!("is of the founding {earlier}"))
                .count()
        };
        assert_eq!(logs.each_ref().map(adoptions), [1; 3]);
        refusal.contains("a confined reader") || stage.founding(0) != earlier
    });
    assert_eq!(reader.api.status(0, "mischief").unwrap()["serving"], false);
}

#[test]
fn whoever_claims_a_voters_disk_with_its_key_does_not_get_that_declared_lost() {
    let stage = Stage::with("mischief");
    let disk_of = |node: u64| {
        let survey = ask(&stage, 0, &stage.token, "GET survey", "").body;
        let disks = survey["disks"].as_array().unwrap().iter();
        Vec::from_iter(
            disks
                .filter(|it| it[0] == node)
                .map(|it| it[1].as_u64().unwrap()),
        )
    };
    let forgery = intruder::Forgery::default();
    let mut rogue = intruder::forge(&stage, "d", forgery.clone(), |it| {
        (it["present"]["link_key"].clone(), true)
    });
    let (own, voters) = find("both disks", || {
        Some((*disk_of(4).first()?, *disk_of(2).first()?))
    });

    forgery.replace(&own, &voters);
    wait_until("each voter to have been told so", || forgery.count() > 30);
    rogue.kill();
    find("the declaration", || {
        output(stage.command().args(["node", "lost", "d"])).ok()
    });

    assert_eq!(disk_of(4), [own]);
    stage.run("shout", json!({"text": "still here"}));
    stage.settle();
}

/// That founder has drawn an epoch beyond the voters', who take none from such a reader.
#[test]
fn it_comes_back_to_the_voters_after_following_a_founder_that_was_put_back() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let mut reader = confined(&stage);
    stage.order(&format!("copy add d --world {WORLD}"));
    let shows = |reader: &Newcomer, notes: Json| {
        wait_until("the reader to have the notes", || {
            let answer = (reader.api.sql(0, WORLD, NOTES)).and_then(|it| it.success());
            answer.is_ok_and(|it| it["rows"] == notes) && reader.api.is_current(0, WORLD)
        })
    };
    write(&stage, "alone");
    shows(&reader, stage.rows(NOTES));
    reader.kill();
    stage.kill(0).unwrap();
    let image = stage.back_up(0).unwrap();
    stage.restart(0).unwrap();
    let mut voters = ["b", "c"].map(|name| join(&stage, name));
    wait_for_seats(&stage, 3);
    write(&stage, "together");
    let notes = stage.rows(NOTES);

    voters.iter_mut().for_each(Newcomer::kill);
    stage.kill(0).unwrap();
    stage.restore(0, &image).unwrap();
    stage.erase_mark(0).unwrap();
    stage.restart(0).unwrap();
    reader.restart();
    write(&stage, "astray");
    shows(&reader, stage.rows(NOTES));
    // The founder is trusted, and could pass its epoch on.
    stage.kill(0).unwrap();
    stage.wipe(0).unwrap();
    voters.iter_mut().for_each(Newcomer::restart);
    wait_to_vote(&mut stage);

    shows(&reader, notes);
    write(&stage, "again");
    shows(&reader, stage.rows(NOTES));
}
