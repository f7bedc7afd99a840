//! Rust without bindings, and `reprise subscribe`, when a table changes its shape.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use reprise_builder::bundled_module;
use reprise_client::{Client, Config, Event, RowChange};
use reprise_types::ErrorCode;
use serde_json::Value as Json;
use tokio::runtime::Runtime;

use super::views::place;
use crate::rig::{Player, Stage, run, wait_until};

type Piece = (String, Option<i16>, u32, u32, i64);

fn row(tag: u32, worth: i64) -> Piece {
    (format!("é\0{tag}"), Some(-7), tag, 1, worth)
}

#[test]
fn on_row_finds_its_columns_after_an_upgrade_or_ends_the_client() {
    let stage = Stage::with("gamut");
    [1, 3, 5]
        .into_iter()
        .for_each(|tag| place(&stage, tag, 1, 10));
    let player = Player::starting_at(&stage, 0);
    player.watch(&["SELECT * FROM piece WHERE zone = 1"]);
    let record = player.record::<Piece>("piece");

    let wider = bundled_module("gamut-wider").unwrap();
    stage.publish(stage.world(), &wider).unwrap();
    place(&stage, 1, 1, 11);
    place(&stage, 3, 2, 10);
    wait_until("two changes", || record.so_far().len() >= 2);
    let (before, after) = (row(1, 10), row(1, 11));
    assert!(
        record
            .so_far()
            .contains(&RowChange::Update { before, after })
    );
    assert!(record.so_far().contains(&RowChange::Delete(row(3, 10))));
    assert_eq!(record.so_far().len(), 2);

    let narrower = bundled_module("gamut-narrower").unwrap();
    let path = "publish?destroy=piece.worth,piece.colour,addition";
    stage
        .post(0, path, &stage.token, &narrower)
        .success()
        .unwrap();
    let is_outdated = |it: &Event| matches!(it, Event::Closed(Some(why)) if why.code == ErrorCode::OutdatedClient);
    wait_until("the client to end", || {
        player.events().iter().any(is_outdated)
    });
}

#[test]
fn subscribe_tells_what_became_of_each_row_in_a_reload_across_an_upgrade() {
    let mut stage = Stage::with("gamut");
    [1, 3].into_iter().for_each(|tag| place(&stage, tag, 1, 10));
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.args(["subscribe", "SELECT * FROM piece WHERE zone = 1", "--json"]);
    command.args(["--world=gamut", "--url", &stage.urls[0]]);
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let mut told = lines.map(|line| {
        let line: Json = line.unwrap().parse().unwrap();
        format!(
            "{} {}",
            line["change"].as_str().unwrap(),
            line["row"]["tag"]
        )
    });
    let id = process.id().to_string();
    let signal = |name: &str| run(Command::new("kill").args([name, id.as_str()]));
    assert_eq!(told.by_ref().take(2).count(), 2);

    signal("-STOP");
    stage.kill(0).unwrap();
    stage.restart_all(&[0]);
    let wider = bundled_module("gamut-wider").unwrap();
    stage.publish(stage.world(), &wider).unwrap();
    place(&stage, 3, 2, 10);
    place(&stage, 5, 1, 10);
    signal("-CONT");

    let mut told = Vec::from_iter(told.take_while(|it| it != "insert 5"));
    process.kill().unwrap();
    process.wait().unwrap();
    told.retain(|it| it != "update 3");
    told.sort();
    assert_eq!(told, ["delete 3", "update 1"]);
}

#[test]
fn a_panic_in_a_read_is_its_callers_and_leaves_the_client_running() {
    let stage = Stage::with("gamut");
    Runtime::new().unwrap().block_on(async {
        let config = Config::new([&stage.urls[0]]);
        let client = Client::connect(config, stage.world()).await.unwrap();

        let read = tokio::spawn(client.read(|_| panic!("a sulk"))).await;

        let is_running = client.read(|core| core.identity().is_some()).await;
        assert_eq!(is_running, Ok(true));
        assert!(read.is_err_and(|it| it.is_panic()));
    });
}
