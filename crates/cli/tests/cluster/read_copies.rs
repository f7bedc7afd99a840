//! Nodes that join a running cluster, and the read copies that they are given and lose.

use std::fs;

use reprise_client::{Config, Event};
use serde_json::{Value as Json, json};

use crate::rig::{Crowd, NODES, Newcomer, Player, Stage, assert_says, find, others, wait_until};

/// So that a log is soon trimmed, and a new copy needs a snapshot.
const FREQUENT_SNAPSHOTS: [&str; 2] = ["--snapshot-replay-ms=1", "--snapshot-log-bytes=2000"];
const WORLD: &str = "mischief";

impl Newcomer {
    pub(crate) fn reader(stage: &Stage) -> Self {
        Self::join(stage, "d", &["--reader"])
    }

    /// Waits until it serves, and has what the voters have.
    fn assert_level_with(&self, stage: &Stage) {
        let voter = stage.running().next().unwrap();
        let (own, theirs) = find("the read copy to be level", || {
            let (own, theirs) = (self.api.status(0, WORLD).ok()?, stage.copy(voter, WORLD));
            (own["serving"] == true && own["position"] == theirs["position"])
                .then_some((own, theirs))
        });
        assert_eq!(own["hash"], theirs["hash"]);
        assert_eq!(own["votes"], false);
    }
}

fn add_copy(stage: &Stage) {
    stage.order("copy add d --world mischief");
    wait_until("the read copy to be ready", || {
        stage.order("copy list --world mischief")["copies"][3]["ready"] == true
    });
}

fn last_node(player: &Player) -> Option<String> {
    player.events().into_iter().rev().find_map(|it| match it {
        Event::Connected { url, .. } => Some(url),
        _ => None,
    })
}

#[test]
fn a_read_copy_is_added_removed_and_added_again_while_the_world_is_busy() {
    let stage = Stage::start(WORLD, &[WORLD], &FREQUENT_SNAPSHOTS);
    let crowd = Crowd::gather(&stage);
    let node = Newcomer::reader(&stage);
    wait_until("a second snapshot on every voter", || {
        let count = |node| {
            stage
                .log(node)
                .unwrap()
                .matches("world 1: snapshot at")
                .count()
        };
        NODES.into_iter().all(|node| count(node) >= 2)
    });

    add_copy(&stage);
    assert!(node.has_snapshots());
    let player = Player::connect(&Config::new([node.url()]), WORLD);
    assert_eq!(player.run::<u64>("bump", &("own".to_owned(),)), 1);

    stage.order("copy remove d --world mischief");
    wait_until("the copy to be dropped", || {
        node.log().contains("world 1: no copy is kept here")
    });
    assert!(!node.has_snapshots());
    assert_eq!(player.run::<u64>("bump", &("own".to_owned(),)), 2);
    crowd.make_progress();

    add_copy(&stage);
    crowd.make_progress();
    crowd.disperse().assert_kept(&stage);
    node.assert_level_with(&stage);
}

#[test]
fn a_node_without_a_copy_sends_callers_and_players_to_one_that_has() {
    let stage = Stage::with(WORLD);
    let node = Newcomer::reader(&stage);

    let response = stage.insist([0], |_| node.api.sql(0, WORLD, "SELECT * FROM tally"));
    assert_eq!(response.status, 200);
    let bumped = stage.order(&format!(
        "call bump name=own -w mischief --url {}",
        node.url()
    ));
    assert_eq!(bumped["value"], 1);

    let player = Player::connect(&Config::new([node.url()]), WORLD);
    assert_eq!(player.run::<u64>("bump", &("own".to_owned(),)), 2);
}

#[test]
fn some_of_the_players_who_are_already_connected_move_to_a_new_read_copy() {
    let stage = Stage::with(WORLD);
    let node = Newcomer::reader(&stage);
    // However they spread meanwhile, some voter has more than a new copy tolerates.
    let players: Vec<_> = (0..56).map(|_| Player::starting_at(&stage, 0)).collect();

    add_copy(&stage);

    let moved = find("a player to move", || {
        (players.iter()).find(|it| last_node(it).as_deref() == Some(node.url()))
    });
    assert_eq!(moved.run::<u64>("bump", &("own".to_owned(),)), 1);
}

#[test]
fn a_read_copy_follows_a_new_primary_and_never_stands_in_for_a_voter() {
    let mut stage = Stage::with(WORLD);
    let node = Newcomer::reader(&stage);
    add_copy(&stage);
    let bump = || {
        let arguments = json!({"name": "own"});
        node.api.call(0, WORLD, "bump", &arguments, None)
    };

    let primary = stage.leader();
    stage.kill(primary).unwrap();
    assert_eq!(stage.insist([0], |_| bump()).status, 200);

    stage.kill(others(primary)[0]).unwrap();
    let status = bump().unwrap().status;
    assert!([503, 504].contains(&status), "one voter answered {status}");

    stage.restart(primary).unwrap();
    node.assert_level_with(&stage);
}

#[test]
fn a_node_that_has_joined_keeps_its_id_through_a_restart_and_a_lost_disk() {
    let mut stage = Stage::with(WORLD);
    let mut node = Newcomer::reader(&stage);
    add_copy(&stage);
    stage.run("bump", json!({"name": "own"}));
    let mut nodes = find("every node to be listed as up", || {
        Some(list_nodes(&stage)).filter(|it| it.iter().all(|node| node["up"] == true))
    });

    node.kill();
    fs::remove_dir_all(node.folder.path().join("data")).unwrap();
    node.restart();
    node.assert_level_with(&stage);

    // It remembers who it is, so it does not need the node that it joined by.
    node.kill();
    stage.kill(1).unwrap();
    node.restart();
    node.assert_level_with(&stage);
    // The list lags: a node is shown as down only once it has been lost for a while.
    nodes[1]["up"] = json!(false);
    wait_until("only the killed node to be down", || {
        let is_up = |nodes: &[Json]| Vec::from_iter(nodes.iter().map(|it| it["up"].clone()));
        is_up(&list_nodes(&stage)) == is_up(&nodes)
    });
    // The killed node may have lost its seats by now.
    let without_seats = |mut nodes: Vec<Json>| {
        (nodes[1]["directory"], nodes[1]["votes"]) = (Json::Null, Json::Null);
        nodes
    };
    assert_eq!(without_seats(list_nodes(&stage)), without_seats(nodes));
}

fn list_nodes(stage: &Stage) -> Vec<Json> {
    serde_json::from_value(stage.order("node list")["nodes"].take()).unwrap()
}

#[test]
fn a_retired_node_lets_its_players_go_and_exits_and_its_id_is_not_given_again() {
    let stage = Stage::with(WORLD);
    let mut node = Newcomer::reader(&stage);
    add_copy(&stage);
    let player = Player::connect(&Config::new([node.url()]), WORLD);

    stage.order("node retire d");

    let exit = find("the node to exit", || node.process.try_wait().unwrap());
    assert!(exit.success());
    assert_says(node.log(), "this node has been retired");
    assert_eq!(player.run::<u64>("bump", &("own".to_owned(),)), 1);

    let _successor = Newcomer::reader(&stage);
    assert_eq!(stage.order("node list")["nodes"][3]["id"], 5);
    let copies = stage.order("copy list --world mischief");
    assert_eq!(copies["copies"].as_array().unwrap().len(), 3);
}

#[test]
fn voters_strangers_and_players_cannot_be_given_or_give_such_orders() {
    let stage = Stage::with(WORLD);
    let order = |method, path, token: &str| {
        let response = stage.insist([0], |node| stage.http(node, method, path, token, &[]));
        response.body["error"]["message"].to_string()
    };
    let (owner, guest) = (&stage.token, Player::starting_at(&stage, 0).token);

    assert_says(order("DELETE", "nodes/a", owner), "votes in 2 worlds");
    assert_says(
        order("DELETE", "worlds/mischief/copies/a", owner),
        "votes in that world",
    );
    assert_says(
        order("PUT", "worlds/mischief/copies/d", owner),
        "no node named `d`",
    );
    assert_says(order("GET", "worlds/vale/copies", owner), "no world `vale`");
    assert_says(order("GET", "nodes", &guest), "admin token");
}
