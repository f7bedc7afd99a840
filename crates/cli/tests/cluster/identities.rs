//! A node's name and addresses are used again, and its id is not.

use std::fs::{self, File};
use std::process::{Child, Command};

use serde_json::{Value as Json, json};

use crate::rig::{Crowd, Newcomer, Stage, find, wait_until};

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
        let usual = stage.node_command(node);
        let words = usual.get_args().map(|it| it.to_str().unwrap());
        let places = ["--member=", "--join=", "--url=", "--peer="];
        let log = File::create(stage.data(node).with_extension("log")).unwrap();

        let mut command = Command::new(usual.get_program());
        command.args(words.filter(|word| !places.iter().any(|it| word.starts_with(it))));
        command.args(["--join", &stage.urls[sponsor], "--url", &stage.urls[node]]);
        command.args(["--peer", stage.peer_address(node)]);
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
