//! Only `reprise cluster init` founds a cluster. One that is founded again with the same secrets shares nothing with the disks of the first.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use reprise_client::Config;
use serde_json::{Value, json};

use crate::forgetting::{WORLDS, assert_no_service};
use crate::rig::files::files;
use crate::rig::{
    Crowd, NODES, Player, Stage, assert_says, find, output, read_status, send_raw, wait_until,
};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

#[test]
fn a_disk_from_before_a_cluster_was_founded_again_is_refused_and_stops_nothing() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    for _ in 0..3 {
        stage.order(&format!("failover --world {}", stage.world()));
    }
    Crowd::gather(&stage).disperse();
    stage.kill_together(&NODES);
    let first_founding = stage.back_up(C).unwrap();
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    let module = reprise_builder::bundled_module("mischief").unwrap();
    stage.publish(stage.world(), &module).unwrap();
    stage.settle();
    let acknowledged = Crowd::gather(&stage).disperse();

    stage.kill(C).unwrap();
    stage.restore(C, &first_founding).unwrap();
    stage.launch(C, &[]).unwrap();
    wait_until("every node to say what is wrong", || {
        (NODES.iter()).all(|&node| stage.log(node).unwrap().contains("another founding"))
    });
    acknowledged.assert_kept_by(&stage, &[A, B]);

    stage.kill(C).unwrap();
    stage.wipe(C).unwrap();
    stage.restart(C).unwrap();
    stage.settle();
    acknowledged.assert_kept(&stage);
}

#[test]
fn a_client_from_before_a_cluster_was_founded_again_gets_a_new_session_and_the_new_rows() {
    let mut stage = Stage::with("bank");
    let backend = Config {
        token: Some(stage.token.clone()),
        ..stage.guest_at(A)
    };
    let first = Player::connect(&backend, "bank");
    first.watch(&["SELECT * FROM account"]);
    for id in 1..20_u32 {
        first.run::<()>("open", &(id, 1_u32, 10_i64));
    }
    let away = first.hold();

    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    let module = reprise_builder::bundled_module("bank").unwrap();
    stage.publish("bank", &module).unwrap();
    stage.settle();
    let second = Player::connect(&backend, "bank");
    stage.run("open", json!({"first": 100, "count": 1, "balance": 7}));
    drop(away);

    wait_until("the new world's rows", || {
        first.sees::<(u32, i64)>("account") == [(100, 7)]
    });
    first.run::<()>("open", &(101_u32, 1_u32, 7_i64));
    second.run::<()>("open", &(102_u32, 1_u32, 7_i64));
    assert_eq!(
        stage.rows("SELECT COUNT(*) AS all_told FROM account"),
        json!([{"all_told": 3}])
    );
}

/// WEAK-4.
#[test]
#[should_panic(expected = "the first cluster's request has reached the second")]
fn a_request_from_before_a_cluster_was_founded_again_does_nothing() {
    let mut stage = Stage::with("bank");
    let request = |first: u32, header: &str| {
        let (token, body) = (
            &stage.token,
            json!({"first": first, "count": 1, "balance": 7}),
        );
        format!(
            "POST /v1/worlds/bank/call/open HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
             {header}Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.to_string().len()
        )
    };
    let nonce = find("the world's nonce", || {
        stage.copy(A, "bank")["nonce"].as_str().map(str::to_owned)
    });
    let with_nonce = request(1, &format!("Reprise-Nonce: {nonce}\r\n"));
    let without_nonce = request(2, "");

    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    let module = reprise_builder::bundled_module("bank").unwrap();
    stage.publish("bank", &module).unwrap();
    stage.settle();
    let deliver = |request: &str| {
        let status = || read_status(&send_raw(&stage.urls[A], request.as_bytes())).ok();
        find("an answer", || status().filter(|&it| it != 307 && it < 500))
    };
    let accounts = || stage.rows("SELECT id FROM account");

    assert_eq!((deliver(&with_nonce), accounts()), (404, json!([])));
    deliver(&without_nonce);
    assert_eq!(
        accounts(),
        json!([]),
        "the first cluster's request has reached the second"
    );
}

/// Waits until every founder has asked for an operator, and fails if one says that a world does not exist.
#[track_caller]
fn restart_founders_empty(stage: &mut Stage, flags: &[&str]) {
    let pleas = |stage: &Stage| {
        let count = |node| {
            stage
                .log(node)
                .unwrap()
                .matches("every founder's data folder is empty")
                .count()
        };
        NODES.map(count)
    };
    stage.kill_together(&NODES);
    let before = pleas(stage);
    for node in NODES {
        stage.wipe(node).unwrap();
        stage.restart_with(node, flags).unwrap();
    }
    wait_until("the founders to ask for an operator", || {
        let have_asked = NODES.iter().all(|&node| pleas(stage)[node] > before[node]);
        let answer = stage.sql(A, stage.world(), "SELECT * FROM tally");
        assert!(!answer.is_ok_and(|it| it.status == 404), "a second cluster");
        have_asked
    });
    for node in NODES {
        let health = stage
            .http(node, "GET", "health", &stage.token, &[])
            .unwrap();
        assert_says(health.success().unwrap_err(), "reprise cluster init");
    }
}

/// Returns the exit status and the error's code.
fn init_for_a_script(stage: &Stage) -> (Option<i32>, Value) {
    let mut command = stage.command();
    let output = command
        .args(["cluster", "init", "--json"])
        .output()
        .unwrap();
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    (output.status.code(), answer["error"]["code"].clone())
}

#[test]
fn a_node_that_is_told_to_found_a_cluster_names_the_command_that_does() {
    for when in ["first", "00000000000000a7"] {
        let mut node = Command::new(env!("CARGO_BIN_EXE_reprise"));
        let refusal = output(node.args(["node", "--found", when])).unwrap_err();
        assert_says(refusal, "reprise cluster init");
    }
}

/// As a new machine would have.
fn remove_notes(stage: &Stage, node: usize) {
    let ending = format!("-{}.founding", node + 1);
    for file in fs::read_dir(stage.data(node).parent().unwrap()).unwrap() {
        let path = file.unwrap().path();
        if path.to_string_lossy().ends_with(&ending) {
            let marks = reprise_server::default_mark_folder().unwrap();
            fs::remove_file(marks.join(path.file_name().unwrap())).unwrap();
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn founders_that_are_all_empty_wait_for_the_nodes_that_have_the_cluster() {
    let mut stage = Stage::fleet(6, &WORLDS[..1], &[], 3_600_000);
    for name in ["a", "b", "c"] {
        stage.order(&format!("node drain {name}"));
    }
    let acknowledged = Crowd::gather_at(&stage, &WORLDS[..1], &[3]).disperse();
    stage.kill_together(&[3, 4, 5]);

    // One founder that remembers is enough to refuse the order.
    remove_notes(&stage, A);
    remove_notes(&stage, B);
    restart_founders_empty(&mut stage, &[]);
    assert_says(
        stage.init(&[]).unwrap_err(),
        "node c has been part of a cluster",
    );
    assert_eq!(init_for_a_script(&stage), (Some(1), json!("superseded")));
    // Nothing tells new machines from those of a first start, so they wait too.
    remove_notes(&stage, C);
    restart_founders_empty(&mut stage, &[]);

    stage.restart_all(&[3, 4, 5]);
    wait_until("a founder to find the cluster", || {
        let answer = stage.http(A, "GET", "worlds", &stage.token, &[]);
        answer.is_ok_and(|it| it.status == 200)
    });
    acknowledged.assert_kept_by(&stage, &[3, 4, 5]);
}

#[test]
fn init_waits_for_every_founder_and_then_is_refused_for_as_long_as_one_has_the_cluster() {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    let first = stage.founding(A);
    // Until a notices that c has died, nothing but its note stands in the way of an order.
    [B, C].iter().for_each(|&node| remove_notes(&stage, node));
    restart_founders_empty(&mut stage, &["--found=never"]);
    stage.kill(C).unwrap();
    let order = |stage: &Stage, path: &str| stage.http(A, "POST", path, &stage.token, &[]).unwrap();
    wait_until("a to miss c", || {
        let answer = order(&stage, "cluster/init");
        assert_ne!(answer.status, 200);
        answer.body.to_string().contains("node c is out of reach")
    });
    let assert_waits = |stage: &Stage, path| {
        wait_until("the order to be refused for that alone", || {
            let answer = order(stage, path);
            assert_eq!(answer.status, 503);
            answer.body.to_string().contains("node c is out of reach")
        });
    };
    assert_waits(&stage, "cluster/init?replace=true");
    stage.kill(A).unwrap();
    remove_notes(&stage, A);
    stage.restart_with(A, &["--found=never"]).unwrap();
    wait_until("a to listen", || {
        stage.http(A, "GET", "alive", &stage.token, &[]).is_ok()
    });
    assert_waits(&stage, "cluster/init");
    assert_eq!(
        stage
            .http(A, "POST", "cluster/init", "guess", &[])
            .unwrap()
            .status,
        401
    );

    // Any founder's URL will do.
    let mut init = stage.at(vec![stage.urls[B].clone()]).command();
    let mut init = init.args(["cluster", "init"]).spawn().unwrap();
    stage.restart(C).unwrap();
    assert!(init.wait().unwrap().success());
    let second = stage.founding(A);
    assert_ne!(second, first);
    let module = reprise_builder::bundled_module("mischief").unwrap();
    stage.publish(stage.world(), &module).unwrap();
    let acknowledged = Crowd::gather(&stage).disperse();

    assert_says(stage.init(&[]).unwrap_err(), "already has a cluster");
    let repeat = init_for_a_script(&stage);
    assert_eq!(repeat, (Some(3), json!("already_founded")));
    stage.kill(A).unwrap();
    stage.wipe(A).unwrap();
    stage.restart(A).unwrap();
    assert_says(
        stage.init(&["--replace"]).unwrap_err(),
        "already has a cluster",
    );
    stage.settle();
    assert_eq!(stage.founding(A), second);
    acknowledged.assert_kept(&stage);
}

#[test]
fn a_lone_founder_on_an_empty_folder_waits_for_its_volume_or_for_an_order() {
    let mut stage = Stage::of_size(1, "mischief", &WORLDS[..1], &[]);
    stage.kill(A).unwrap();
    let volume = stage.back_up(A).unwrap();
    stage.wipe(A).unwrap();

    stage.restart(A).unwrap();
    assert_says(stage.init(&[]).unwrap_err(), "--replace");
    assert_says(stage.log(A).unwrap(), "has been founded before");

    stage.kill(A).unwrap();
    stage.restore(A, &volume).unwrap();
    stage.restart(A).unwrap();
    stage.wait_to_serve(A);

    stage.kill(A).unwrap();
    stage.wipe(A).unwrap();
    stage.restart(A).unwrap();
    stage.init(&["--replace"]).unwrap();
    assert_eq!(stage.order("world list")["worlds"], json!([]));
}

/// Leaves an ended node as after a reboot that has not mounted its volume, and returns where that is.
fn unmount(stage: &Stage, node: usize) -> PathBuf {
    let volume = stage.data(node).with_extension("volume");
    stage.erase_mark(node).unwrap();
    fs::rename(stage.data(node), &volume).unwrap();
    volume
}

fn mount(volume: &Path, data: &Path) {
    fs::rename(data, data.with_extension("hidden")).unwrap();
    fs::rename(volume, data).unwrap();
}

fn volumes_come_under_running_nodes(bring: fn(&Path, &Path), complaint: &str) {
    let mut stage = Stage::start("mischief", &WORLDS[..1], &[]);
    let acknowledged = Crowd::gather(&stage).disperse();
    stage.kill_together(&NODES);
    let volumes = NODES.map(|node| unmount(&stage, node));
    let before = NODES.map(|node| stage.log(node).unwrap().len());
    stage.restart_all(&NODES);
    let says = |node: usize, words: &str| stage.log(node).unwrap()[before[node]..].contains(words);

    for node in NODES {
        wait_until("the node to ask for its disk", || {
            says(node, "data folder is empty")
        });
    }
    NODES
        .iter()
        .for_each(|&it| bring(&volumes[it], stage.data(it)));
    for node in NODES {
        wait_until("the node to notice", || {
            assert!(!says(node, "is damaged"), "it takes the log for its own");
            says(node, complaint)
        });
    }

    for node in NODES {
        assert!(stage.kill(node).is_ok() || stage.has_died(node).unwrap());
    }
    stage.restart_all(&NODES);
    acknowledged.assert_kept(&stage);
}

#[test]
fn volumes_that_are_mounted_under_running_nodes_are_left_alone() {
    volumes_come_under_running_nodes(mount, "Restart the node to use it");
}

#[test]
fn so_are_logs_that_are_moved_into_their_folders() {
    let move_files = |volume: &Path, data: &Path| {
        for file in [files(volume, "snapshot-"), files(volume, "log-")].concat() {
            fs::rename(&file, data.join(file.file_name().unwrap())).unwrap();
        }
    };
    volumes_come_under_running_nodes(move_files, "has been left as it is");
}

#[test]
fn empty_founders_that_have_only_heard_of_the_founding_do_not_repeat_it() {
    let mut stage = Stage::start("mischief", &WORLDS, &[]);
    let acknowledged = Crowd::gather(&stage).disperse();
    stage.kill_together(&NODES);
    let founding = stage.founding(A);
    let mentions = |stage: &Stage| stage.log(B).unwrap().matches(&founding).count();
    let before = mentions(&stage);
    let [b, c] = [B, C].map(|node| unmount(&stage, node));
    stage.restart_all(&NODES);
    wait_until("an empty founder to hear the id", || {
        mentions(&stage) > before
    });
    stage.kill_together(&NODES);
    let volumes = [unmount(&stage, A), b, c];

    stage.restart_all(&NODES);

    assert_no_service(&stage, &NODES);
    stage.kill_together(&NODES);
    for node in NODES {
        mount(&volumes[node], stage.data(node));
        stage.erase_mark(node).unwrap();
    }
    stage.restart_all(&NODES);
    acknowledged.assert_kept(&stage);
}
