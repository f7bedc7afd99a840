//! Deleting a world, and giving its name to another.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use reprise_builder::bundled_module;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::files::{block, unblock};
use crate::rig::{
    NODES, Newcomer, Stage, assert_says, find, held_request, output, read_status, repository,
    send_raw, wait_until,
};

fn command(stage: &Stage, words: &str) -> Command {
    let mut command = stage.command();
    command.args(words.split(' '));
    command
}

fn open_account(stage: &Stage, id: u32) {
    stage.run("open", json!({"first": id, "count": 1, "balance": 10}));
}

fn accounts(stage: &Stage, world: &str) -> Json {
    stage.rows_from(stage.running(), world, "SELECT id FROM account ORDER BY id")
}

/// Deletes `bank` and makes another, which has the one account 2.
fn replace_bank(stage: &Stage, through: &[usize]) {
    let urls = Vec::from_iter(through.iter().map(|&it| stage.urls[it].clone()));
    let mut delete = command(stage, "world delete bank --yes");
    output(delete.env("REPRISE_URL", urls.join(","))).unwrap();
    let cluster = stage.at(urls);
    (cluster.publish("bank", &bundled_module("bank").unwrap())).unwrap();
    let arguments = json!({"first": 2, "count": 1, "balance": 10});
    let call = |node| cluster.call(node, "bank", "open", &arguments, Some("open"));
    stage.insist(0..through.len(), call).success().unwrap();
}

fn archiving(interval: &str) -> (TempDir, String, Stage) {
    let folder = TempDir::new().unwrap();
    let archive = format!("--archive={}/archive", folder.path().display());
    let interval = format!("--archive-interval={interval}");
    let stage = Stage::start("bank", &["bank"], &[&archive, &interval]);
    (folder, archive, stage)
}

#[test]
fn commands_that_arrive_late_do_nothing_to_a_later_world_of_the_name() {
    let (stage, folder) = (Stage::with("bank"), TempDir::new().unwrap());
    let file = |name| folder.path().join(name).display().to_string();
    let (module, rows) = (file("bank.wasm"), file("rows"));
    fs::write(&module, bundled_module("bank").unwrap()).unwrap();
    fs::write(&rows, r#"{"id": 9, "balance": 9}"#).unwrap();
    let orders = [
        (format!("import account {rows} --replace -w bank"), "import"),
        (format!("publish {module} -w bank"), "until=begun"),
        ("quota 1 -w bank".to_owned(), "quota"),
        ("world delete bank --yes".to_owned(), "DELETE"),
    ];
    let url = &stage.urls[0];
    let held = orders.map(|(words, mark)| held_request(&mut command(&stage, &words), url, mark));
    let old = stage.copy(0, "bank");

    replace_bank(&stage, &NODES);
    stage.settle();

    for request in held {
        let status = || read_status(&send_raw(url, &request)).ok();
        assert_eq!(find("an answer", || status().filter(|&it| it < 500)), 404);
    }
    let new = stage.copy(0, "bank");
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 2}]));
    assert_eq!(new["quota_bytes"], old["quota_bytes"]);
    assert_ne!(new["nonce"], old["nonce"]);
    assert_eq!(new["nonce"], stage.listed("bank")["nonce"]);
}

#[test]
fn a_bare_delete_that_waited_in_a_paused_node_spares_a_later_world() {
    let stage = Stage::with("bank");
    let token = &stage.token;
    let request =
        format!("DELETE /v1/worlds/bank HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    stage.pause(2).unwrap();
    let waiting = send_raw(&stage.urls[2], request.as_bytes());
    (waiting.set_read_timeout(Some(Duration::from_secs(2)))).unwrap();
    read_status(&waiting).expect_err("its sender gives up");
    waiting.set_read_timeout(None).unwrap();

    replace_bank(&stage, &[0, 1]);
    stage.resume(2).unwrap();

    assert_eq!(read_status(&waiting).unwrap(), 503);
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 2}]));
    let again = |node| stage.http(node, "DELETE", "worlds/bank", token, b"");
    assert_eq!(stage.insist([2], again).status, 428);
    stage.order("world delete bank --yes");
    assert!(stage.listed_worlds().is_empty());
}

#[test]
fn a_bare_request_destroys_nothing_in_a_world_whose_name_has_been_used_before() {
    let stage = Stage::start_alone("bank", &["bank", "orchard"], &[]);
    let ask = |request: &str, body: &[u8]| {
        let (method, path) = request.split_once(' ').unwrap();
        let path = format!("worlds/{path}");
        stage
            .insist([0], |node| {
                stage.http(node, method, &path, &stage.token, body)
            })
            .status
    };
    let module = |name| bundled_module(name).unwrap();
    for (world, name) in [("bank", "bank"), ("orchard", "orchard-2")] {
        assert_eq!(ask(&format!("DELETE {world}"), b""), 200);
        assert_eq!(ask(&format!("POST {world}/publish"), &module(name)), 200);
    }
    assert_eq!(
        ask("POST bank/import/account", br#"{"id": 1, "balance": 1}"#),
        200
    );
    let row = br#"{"id": 1, "balance": 2}"#;
    assert_eq!(ask("POST bank/import/account/part?id=1&after=0", row), 200);

    for (request, body) in [
        ("DELETE bank", &b""[..]),
        ("DELETE bank?force=true", b""),
        ("POST bank/sql", b"DELETE FROM account WHERE id = 1"),
        (
            "POST bank/sql",
            b"UPDATE account SET balance = 2 WHERE id = 1",
        ),
        ("POST bank/import/account?replace=true", row),
        (
            "POST bank/import/account?replace=true&allow_empty=true",
            b"",
        ),
        ("POST bank/import/account", row),
        ("POST bank/import/account/apply?id=1&after=1", b""),
        (
            "POST orchard/publish?destroy=scrap,tree.height",
            &module("orchard-3"),
        ),
    ] {
        assert_eq!(ask(request, body), 428, "{request}");
    }
    assert_eq!(
        stage.rows("SELECT balance FROM account"),
        json!([{"balance": 1}])
    );
    assert_eq!(stage.copy(0, "orchard")["upgrade"], json!(null));
}

#[test]
fn a_bare_publish_that_was_being_compiled_in_a_paused_node_spares_a_later_world() {
    let stage = Stage::with("bank");
    let publish = |mark| {
        let mut module = bundled_module("bank").unwrap().to_vec();
        // An empty custom section makes it a module that no node has compiled.
        module.extend([0, 2, 1, mark]);
        let head = format!(
            "POST /v1/worlds/bank/publish HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
            stage.token,
            module.len()
        );
        send_raw(&stage.urls[2], &[head.as_bytes(), &module].concat())
    };
    let publishes = b"abcd".map(publish);
    // By the time that these are answered, the node has most likely read them.
    (0..3).for_each(|_| drop(stage.copy(2, "bank")));
    stage.pause(2).unwrap();
    // Only a pause of some length can be noticed.
    thread::sleep(Duration::from_secs(2));

    replace_bank(&stage, &[0, 1]);
    stage.resume(2).unwrap();

    for waiting in publishes {
        read_status(&waiting).unwrap();
    }
    stage.settle();
    assert_eq!(stage.copy(0, "bank")["upgrade"], Json::Null);
}

/// A fleet, one of its worlds, and at least two of that one's voters which the directory can spare.
fn apart_from_the_directory() -> (Stage, &'static str, Vec<usize>) {
    let stage = Stage::fleet(6, &["ash", "elm"], &[], 600_000);
    let (world, away) = find("two voters that the directory can spare", || {
        let nodes = stage.nodes();
        ["ash", "elm"].into_iter().find_map(|world| {
            let mut voters = stage.voters(world);
            voters.retain(|&it| nodes[it]["directory"] == false);
            (voters.len() >= 2).then_some((world, voters))
        })
    });
    (stage, world, away)
}

fn letter(node: usize) -> char {
    char::from(b'a' + node as u8)
}

#[test]
fn a_world_whose_voters_are_away_keeps_its_name_until_they_are_declared_lost() {
    let (mut stage, world, away) = apart_from_the_directory();
    let count = |stage: &Stage| stage.rows_from(away.clone(), world, "SELECT count(*) FROM note");
    let before = count(&stage);
    stage.kill_together(&away);

    let delete = format!("world delete {world} --yes");
    let refusal = output(&mut command(&stage, &delete)).unwrap_err();
    assert_says(&refusal, "nothing has changed");
    assert_says(&refusal, "--force");
    let force = format!("{delete} --force");
    let refusal = output(&mut command(&stage, &force)).unwrap_err();
    assert_says(&refusal, "nothing has changed");
    assert_says(&refusal, "reprise node lost");
    stage.restart_all(&away);
    assert_eq!(count(&stage), before);

    stage.kill_together(&away);
    for &node in &away[1..] {
        let lost = format!("node lost {}", letter(node));
        wait_until("its loss", || output(&mut command(&stage, &lost)).is_ok());
    }
    stage.order(&force);
    assert_eq!(stage.listed_worlds().len(), 1);
}

/// One voter is away and another has rebooted, so the world has no primary.
#[test]
fn voters_abandon_a_world_that_has_no_primary_before_its_name_is_freed() {
    let (mut stage, world, _) = apart_from_the_directory();
    let mut voters = stage.voters(world);
    let nodes = stage.nodes();
    voters.sort_by_key(|&it| nodes[it]["directory"] == true);
    let [absent, rebooted, third] = voters[..] else {
        panic!("a world has three voters")
    };
    stage.kill_together(&[absent, rebooted]);
    stage.erase_mark(rebooted).unwrap();
    stage.restart(rebooted).unwrap();
    let force = format!("world delete {world} --yes --force");
    let mut deletion = command(&stage, &force);
    deletion.env("REPRISE_URL", &stage.urls[third]);

    wait_until("the deletion", || {
        output(&mut deletion).is_ok() || stage.listed_worlds().len() == 1
    });

    assert_says(stage.log(rebooted).unwrap(), "the world is being deleted");
    assert_eq!(stage.listed_worlds().len(), 1);
}

#[test]
fn a_world_is_deleted_through_a_node_that_has_no_copy_and_in_the_middle_of_a_long_call() {
    let stage = Stage::with("bank");
    let module = bundled_module("squatter").unwrap();
    let path = "worlds/squat/publish?ceiling_us=10000000";
    let publish = |node| stage.http(node, "POST", path, &stage.token, &module);
    stage.insist([0], publish).success().unwrap();
    let outsider = Newcomer::join(&stage, "d", &["--reader"]);
    let call = format!(
        "POST /v1/worlds/squat/call/squat HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n",
        stage.token
    );
    let _calls = NODES.map(|node| send_raw(&stage.urls[node], call.as_bytes()));

    let delete = |node| (outsider.api).http(node, "DELETE", "worlds/squat", &stage.token, b"");
    assert_ne!(stage.insist([0], delete).status, 307);

    assert_eq!(stage.listed_worlds().len(), 1);
}

#[test]
fn a_deleted_worlds_archive_has_its_last_write() {
    let (_folder, archive, stage) = archiving("1h");
    open_account(&stage, 1);

    stage.order("world delete bank --yes");

    stage.order(&format!("restore -w bank {archive}"));
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}]));
}

#[test]
fn a_world_is_not_deleted_while_its_archive_fails() {
    let (folder, archive, stage) = archiving("50ms");
    let [place, away] = ["archive", "away"].map(|it| folder.path().join(it));
    stage.wait_for_archive();
    block(&place, &away);
    open_account(&stage, 1);

    let refusal = output(&mut command(&stage, "world delete bank --yes")).unwrap_err();
    assert_says(&refusal, "nothing has changed");
    assert_says(&refusal, "--force");
    open_account(&stage, 2);

    unblock(&place, &away);
    stage.order("world delete bank --yes");
    stage.order(&format!("restore -w bank {archive}"));
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}, {"id": 2}]));
}

#[test]
fn a_primary_that_has_yet_to_be_given_the_archive_does_not_delete_a_world_that_others_archive() {
    let (mut stage, folder) = (Stage::with("bank"), TempDir::new().unwrap());
    let place = folder.path().display().to_string();
    let give_archive = |stage: &mut Stage, node| {
        stage.terminate(node).unwrap();
        stage.set_variable(node, "REPRISE_ARCHIVE", &place);
        stage.restart(node).unwrap();
        stage.settle();
    };
    (1..3).for_each(|node| give_archive(&mut stage, node));
    wait_until("the node with no archive to lead", || {
        stage.leader() == 0 || {
            drop(output(&mut command(&stage, "failover -w bank")));
            false
        }
    });
    open_account(&stage, 1);

    // Another node may have come to lead by now, and then the deletion is safe.
    if let Err(refusal) = output(&mut command(&stage, "world delete bank --yes")) {
        assert_says(&refusal, "--force");
        give_archive(&mut stage, 0);
        stage.order("world delete bank --yes");
    }

    stage.order(&format!("restore -w bank --archive={place}"));
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}]));
}

#[test]
fn a_fork_through_a_read_copy_is_of_the_live_world_and_not_of_an_earlier_one() {
    let (_folder, archive, stage) = archiving("50ms");
    open_account(&stage, 1);
    stage.wait_for_archive();
    replace_bank(&stage, &NODES);
    let reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order("copy add d --world bank");
    let serves = || (reader.api.status(0, "bank")).is_ok_and(|it| it["serving"] == true);
    wait_until("the read copy to serve", serves);

    let mut fork = command(&stage, &format!("fork -w bank --as twin {archive}"));
    output(fork.env("REPRISE_URL", reader.url())).unwrap();

    assert_eq!(accounts(&stage, "twin"), json!([{"id": 2}]));
}

#[test]
fn a_fork_refuses_another_clusters_folder() {
    let staging = Stage::with("bank");
    (1..9).for_each(|id| open_account(&staging, id));
    staging.settle();
    let folder = staging.into_folder();
    let stage = Stage::with("bank");
    let fork = |data: &Path| output(command(&stage, "fork -w bank --as twin --data").arg(data));

    assert_says(
        fork(folder.path()).unwrap_err(),
        "another world of that name",
    );
    fork(stage.data(0)).unwrap();
}

/// Its wait for a deleted world is too long to sit through, and was once ten times what it should be.
#[test]
fn the_csharp_clients_limits_have_no_digit_separators_which_mono_misreads() {
    let limits = fs::read_to_string(repository("sdk/csharp/src/Limits.cs")).unwrap();
    let values = limits
        .lines()
        .filter_map(|it| Some(it.split_once(" = ")?.1));
    assert_eq!(
        Vec::from_iter(values.filter(|it| it.contains('_'))),
        [""; 0]
    );
}

#[test]
fn a_publish_that_makes_its_world_on_other_nodes_is_passed_on_to_them() {
    let stage = Stage::fleet(6, &["first"], &[], 3_600_000);
    let module = bundled_module("bank").unwrap();
    let is_placed_elsewhere = |number| {
        let world = format!("w{number}");
        let path = format!("worlds/{world}/publish");
        wait_until("the publish to succeed", || {
            let answer = stage.http(0, "POST", &path, &stage.token, &module);
            let status = answer.map_or(0, |it| it.status);
            assert_ne!(status, 307);
            status == 200
        });
        assert_eq!(accounts(&stage, &world), json!([]));
        !stage.voters(&world).contains(&0)
    };
    assert!((0..12).any(is_placed_elsewhere));
}

#[test]
fn a_node_that_was_away_does_not_give_a_deleted_namesakes_nonce() {
    let mut stage = Stage::with("bank");
    let old = stage.copy(2, "bank")["nonce"].take();
    stage.kill(2).unwrap();
    replace_bank(&stage, &[0, 1]);
    let new = stage.copy(0, "bank")["nonce"].take();

    [0, 1].into_iter().for_each(|it| stage.pause(it).unwrap());
    stage.restart(2).unwrap();
    let alone = find("its old copy", || stage.status(2, "bank").ok());
    assert_eq!(
        (&alone["nonce"], &alone["unconfirmed_nonce"]),
        (&Json::Null, &old)
    );

    [0, 1].into_iter().for_each(|it| stage.resume(it).unwrap());
    let nonce = || Some(stage.status(2, "bank").ok()?["nonce"].take());
    assert_eq!(find("a nonce", || nonce().filter(Json::is_string)), new);
}
