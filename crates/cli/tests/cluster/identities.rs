//! A node's name and addresses are used again, and its id is not.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};

use crate::rig::{
    Crowd, Newcomer, Stage, find, held_request, output, read_status, send_raw, wait_until,
};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const NO_REPAIRS: u32 = 3_600_000;

fn known(stage: &Stage, node: usize) -> Json {
    let bytes = fs::read(stage.data(node).join("node.json")).unwrap();
    serde_json::from_slice(&bytes).unwrap()
}

fn retire(stage: &Stage, name: &str) {
    stage.order(&format!("node drain {name}"));
    stage.order(&format!("node retire {name}"));
}

fn wait_for_exit(stage: &mut Stage, node: usize) {
    wait_until("a retired node to exit", || stage.has_died(node).unwrap());
}

/// A node that runs on an empty folder, and has been told of only one other.
struct Rejoiner(Child);

impl Rejoiner {
    fn start(stage: &Stage, node: usize, sponsor: usize) -> Self {
        Self::start_in(stage.data(node), &[], stage, node, sponsor)
    }

    fn start_in(data: &Path, flags: &[&str], stage: &Stage, node: usize, sponsor: usize) -> Self {
        let usual = stage.node_command(node);
        let moved = |word| {
            if word == stage.data(node) {
                data.as_os_str()
            } else {
                word
            }
        };
        let words = usual.get_args().map(|it| moved(it).to_str().unwrap());
        let places = ["--member=", "--join=", "--url=", "--peer="];
        let log = File::create(data.with_extension("log")).unwrap();

        let mut command = Command::new(usual.get_program());
        command.args(words.filter(|word| !places.iter().any(|it| word.starts_with(it))));
        command.args(["--join", &stage.urls[sponsor], "--url", &stage.urls[node]]);
        command.args(["--peer", stage.peer_address(node)]);
        command.args(flags);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        Self(command.spawn().unwrap())
    }
}

impl Drop for Rejoiner {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn the_last_founder_may_come_back_by_joining() {
    let mut stage = Stage::start("mischief", &["ash"], &[]);
    let tallies = Crowd::gather(&stage).disperse();
    stage.kill(C).unwrap();
    stage.wipe(C).unwrap();

    let _c = Rejoiner::start(&stage, C, A);

    stage.wait_to_serve(C);
    tallies.assert_kept(&stage);
}

/// Node d is retired and joins again while c is off. Later it loses its disk, and only c is there to ask.
#[test]
fn a_node_that_is_told_a_retired_namesakes_id_finds_its_own() {
    let mut stage = Stage::fleet(4, &["ash"], &[], NO_REPAIRS);
    stage.order("node drain d");
    stage.order(&format!("node list --url {}", stage.urls[C]));
    stage.terminate(C).unwrap();
    retire(&stage, "d");
    wait_for_exit(&mut stage, D);
    stage.wipe(D).unwrap();
    stage.restart(D).unwrap();
    stage.order("node drain c");
    let tallies = Crowd::gather_at(&stage, &["ash"], &[A]).disperse();
    assert_eq!(known(&stage, D)["id"], 5);

    stage.kill_together(&[A, B, D]);
    stage.wipe(D).unwrap();
    (A..=B).for_each(|node| stage.erase_mark(node).unwrap());
    stage.restart(C).unwrap();
    wait_until("node c to have read its listing", || {
        let survey = stage.http(C, "GET", "survey", &stage.token, &[]);
        survey.is_ok_and(|it| it.body["nodes"][D]["id"] == 4)
    });
    let _d = Rejoiner::start(&stage, D, C);
    find("node d to run", || {
        stage.http(D, "GET", "alive", &stage.token, &[]).ok()
    });
    assert_eq!(known(&stage, D)["id"], 4);

    stage.restart_all(&[A, B]);
    stage.wait_to_serve(D);
    tallies.assert_kept_by(&stage, &[A, B, D]);
    wait_until("its id to be confirmed", || {
        known(&stage, D)["as_of"].is_null()
    });
    assert_eq!(known(&stage, D)["id"], 5);
}

/// Node d was 4, and is now 5.
fn with_a_successor() -> Stage {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    retire(&stage, "d");
    replace_d(&mut stage);
    stage
}

fn replace_d(stage: &mut Stage) {
    wait_for_exit(stage, D);
    stage.wipe(D).unwrap();
    stage.restart(D).unwrap();
    wait_until("the new d to be up", || stage.nodes()[D]["up"] == true);
}

/// Fills a folder as if an old listing had just given d the id 4, and had had a node at `other`.
fn misinform(stage: &Stage, data: &Path, other: &str) {
    let mut known = known(stage, D);
    (known["id"], known["as_of"]) = (json!(4), json!([0, 0]));
    known["others"][B]["url"] = json!(other);
    fs::create_dir(data).unwrap();
    fs::write(data.join("node.json"), known.to_string()).unwrap();
}

fn wait_to_read(data: &Path, words: &str) {
    let log = data.with_extension("log");
    wait_until(words, || fs::read_to_string(&log).unwrap().contains(words));
}

#[test]
fn a_node_does_not_take_the_id_of_a_successor_that_is_running() {
    let (stage, folder) = (with_a_successor(), tempfile::tempdir().unwrap());
    let data = folder.path().join("old");
    misinform(&stage, &data, &stage.urls[B]);

    let elsewhere = ["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"];
    let _old = Rejoiner::start_in(&data, &elsewhere, &stage, D, A);

    wait_to_read(&data, "another machine runs as node 5");
}

/// An accepted loss can bring back a listing in which the name has an earlier id.
#[test]
fn a_node_does_not_give_up_its_id_for_a_lower_one() {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    stage.kill(D).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (data, witness) = (
        folder.path().join("d"),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    misinform(
        &stage,
        &data,
        &format!("http://{}", witness.local_addr().unwrap()),
    );
    let file = data.join("node.json");
    let read = || serde_json::from_slice::<Json>(&fs::read(&file).unwrap()).unwrap();
    let mut later = read();
    later["id"] = json!(5);
    fs::write(&file, later.to_string()).unwrap();

    let _d = Rejoiner::start_in(&data, &[], &stage, D, A);

    // Each review of its id begins with a survey.
    witness.set_nonblocking(true).unwrap();
    for _ in 0..4 {
        find("a survey", || witness.accept().ok());
        assert_eq!(read()["id"], 5);
    }
}

#[test]
fn a_node_that_finds_its_id_while_it_hands_over_still_stops() {
    let (mut stage, folder) = (with_a_successor(), tempfile::tempdir().unwrap());
    let (data, slow) = (
        folder.path().join("d"),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    misinform(
        &stage,
        &data,
        &format!("http://{}", slow.local_addr().unwrap()),
    );
    stage.kill(D).unwrap();
    let mut d = Rejoiner::start_in(&data, &[], &stage, D, A);
    slow.set_nonblocking(true).unwrap();
    let survey = find("its survey", || slow.accept().ok());
    let is_alive = || stage.http(D, "GET", "alive", &stage.token, &[]).is_ok();
    wait_until("node d to run", is_alive);
    // The hand-over waits for the rest of this.
    let token = &stage.token;
    let head = format!(
        "PUT /v1/nodes/e HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: 9\r\n\r\n"
    );
    let _request = send_raw(&stage.urls[D], head.as_bytes());
    wait_until("node d to have taken it", is_alive);

    kill_process(Pid::from_child(&d.0), Signal::TERM).unwrap();
    wait_until("node d to hear that", || !is_alive());
    drop((survey, slow));

    wait_until("node d to exit", || d.0.try_wait().unwrap().is_some());
}

fn held_order(stage: &Stage, verb: &str, name: &str, words: &str) -> Vec<u8> {
    held_request(
        stage.command().args(["node", verb, name]),
        &stage.urls[A],
        words,
    )
}

/// The status that settles it.
fn deliver(stage: &Stage, request: &[u8]) -> u16 {
    find("an answer", || {
        let status = read_status(&send_raw(&stage.urls[A], request)).ok();
        status.filter(|it| ![307, 503, 504].contains(it))
    })
}

#[test]
fn an_order_that_was_held_up_does_not_reach_a_later_node_of_the_name() {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    let drain = held_order(&stage, "drain", "d", "PUT");
    let retirement = held_order(&stage, "retire", "d", "DELETE");
    retire(&stage, "d");
    replace_d(&mut stage);

    assert_eq!([drain, retirement].map(|it| deliver(&stage, &it)), [404; 2]);
    assert_eq!(stage.nodes()[D]["draining"], false);
}

#[test]
fn a_word_of_loss_that_was_held_up_does_not_fence_the_replacement() {
    let mut stage = Stage::start("mischief", &["ash"], &[]);
    stage.kill(C).unwrap();
    let word = held_order(&stage, "lost", "c", "/lost");
    stage.wipe(C).unwrap();
    stage.restart(C).unwrap();
    stage.settle();
    let disks = |node| {
        let survey = stage
            .http(node, "GET", "survey", &stage.token, &[])
            .unwrap();
        let all = survey.body["disks"].as_array().cloned().unwrap_or_default();
        Vec::from_iter(all.into_iter().filter(|it| it[0] == 3))
    };
    wait_until("node a to have met it", || {
        disks(C).iter().all(|it| disks(A).contains(it))
    });

    stage.kill(C).unwrap();
    wait_until("node c to be missed", || stage.nodes()[C]["up"] == false);
    assert_eq!(deliver(&stage, &word), 400);

    stage.restart(C).unwrap();
    stage.wait_to_serve(C);
}

#[test]
fn a_request_to_join_that_arrives_after_the_nodes_retirement_is_refused() {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    let body = json!({"url": stage.urls[D], "peer": stage.peer_address(D)}).to_string();
    retire(&stage, "d");
    wait_for_exit(&mut stage, D);

    let late = stage.insist([A], |node| {
        stage.http(
            node,
            "PUT",
            "nodes/d?retirements=0",
            &stage.token,
            body.as_bytes(),
        )
    });

    assert_eq!(late.status, 400);
    assert_eq!(stage.nodes().len(), 3);
}

/// Node d is retired while it is off, and so are all the nodes that it knows.
#[test]
fn a_retired_node_that_knows_no_one_who_is_left_is_called_and_exits() {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    stage.kill(D).unwrap();
    let newcomers = ["e", "f", "g"].map(|name| Newcomer::join(&stage, name, &[]));
    let urls = Vec::from_iter(newcomers.iter().map(|it| it.url())).join(",");
    for name in ["d", "a", "b", "c"] {
        for verb in ["drain", "retire"] {
            stage.order(&format!("node {verb} {name} --url {urls}"));
        }
    }
    (A..=C).for_each(|node| wait_for_exit(&mut stage, node));

    stage.launch(D, &[]).unwrap();

    wait_for_exit(&mut stage, D);
    assert!(stage.log(D).unwrap().contains("this node has been retired"));
}

/// The same, when an accepted loss has taken d's row, and so its address.
#[test]
fn a_forgotten_node_finds_the_cluster_by_the_url_that_it_joins_and_exits() {
    let mut stage = Stage::fleet(3, &[], &[], NO_REPAIRS);
    stage.kill(C).unwrap();
    let mut d = Newcomer::join(&stage, "d", &[]);
    d.kill();
    stage.kill_together(&[A, B]);
    (A..=B).for_each(|node| stage.wipe(node).unwrap());
    stage.restart_all(&[A, B, C]);
    wait_until("the directory to be revived", || {
        _ = output(stage.command().args(["recover", "--accept-loss"]));
        let health = stage.http(C, "GET", "health", &stage.token, &[]);
        health.is_ok_and(|it| it.status == 200)
    });
    let newcomers = ["e", "f", "g"].map(|name| Newcomer::join(&stage, name, &[]));
    let urls = Vec::from_iter(newcomers.iter().map(|it| it.url())).join(",");
    for name in ["a", "b", "c"] {
        for verb in ["drain", "retire"] {
            stage.order(&format!("node {verb} {name} --url {urls}"));
        }
    }
    (A..=C).for_each(|node| wait_for_exit(&mut stage, node));

    d.restart_by_way_of(newcomers[0].url());

    let exit = find("node d to exit", || d.process.try_wait().unwrap());
    assert!(exit.success() && d.log().contains("this node has been retired"));
}

/// Until its first flush a power cut would give it another disk id, and it would count as harmed.
#[test]
fn a_node_that_first_starts_on_a_full_disk_founds_no_world_until_it_has_room() {
    let mut stage = Stage::fleet(4, &["ash"], &[], NO_REPAIRS);
    retire(&stage, "d");
    wait_for_exit(&mut stage, D);
    stage.wipe(D).unwrap();
    let full = tempfile::NamedTempFile::new().unwrap();
    stage.set_variable(D, "DISK_FULL", full.path().to_str().unwrap());
    stage.restart(D).unwrap();

    let module = reprise_builder::bundled_module("mischief").unwrap();
    for world in ["birch", "cedar", "elm"] {
        let founders = stage.at(stage.urls[..D].to_vec());
        founders.publish(world, &module).unwrap();
        assert_eq!(stage.voters(world), [A, B, C]);
    }
    assert_eq!(stage.nodes()[D]["up"], false);

    drop(full);
    wait_until("node d to be up", || stage.nodes()[D]["up"] == true);
}

#[test]
fn a_voter_cannot_be_started_as_a_reader() {
    let mut stage = Stage::fleet(4, &["main"], &[], NO_REPAIRS);
    stage.kill(D).unwrap();
    let refusals = |stage: &Stage| stage.log(D).unwrap().matches("joined to vote").count();
    for is_wiped in [false, true] {
        if is_wiped {
            stage.wipe(D).unwrap();
        }
        for flag in ["--reader", "--every-world"] {
            let before = refusals(&stage);
            stage.launch(D, &[flag]).unwrap();
            wait_until("it to refuse the flag", || stage.has_died(D).unwrap());
            assert_eq!(refusals(&stage), before + 1);
        }
    }
    stage.restart(D).unwrap();
    stage.wait_to_serve(D);
}

#[test]
fn a_listed_reader_is_given_no_secrets_for_reading_every_world() {
    let stage = Stage::with("bank");
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = port.local_addr().unwrap().to_string();
    let list = |flags: &[&str]| {
        let mut command = stage.command();
        command
            .args(["cluster", "reader"])
            .arg(stage.data(A).with_file_name("d.json"));
        command
            .arg("--secrets")
            .arg(stage.data(A).with_file_name("secrets.json"));
        command.args(["--name", "d", "--join", &stage.urls[A]]);
        command.args(["--url", &format!("http://{address}"), "--peer", &address]);
        output(command.args(flags))
    };
    find("the reader to be listed", || list(&[]).ok());
    wait_until("the flag to be refused", || {
        let refusal = list(&["--every-world"]).unwrap_err();
        refusal.to_string().contains("joined with --reader")
    });
}
