//! What only the Rust client's bindings have: a lock on the tables, and calls by JSON.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use reprise_client::Config;
use serde_json::json;
use tokio::runtime::Runtime;

use super::growth::grow;
use super::world::World;
use crate::rig::{PATIENCE, Stage, wait_until};

fn connect(stage: &Stage, runtime: &Runtime) -> World {
    let mut connected = None;
    wait_until("a client with a view", || {
        connected = runtime.block_on(async {
            let config = Config::new([&stage.urls[0]]);
            let world = World::connect(config, "gamut").await.ok()?;
            world.subscribe(["SELECT * FROM piece"]).await.ok()?;
            Some(world)
        });
        connected.is_some()
    });
    connected.unwrap()
}

#[test]
fn the_tables_can_be_read_again_while_an_update_waits_for_them() {
    let (stage, runtime) = (Stage::with("gamut"), Runtime::new().unwrap());
    let world = connect(&stage, &runtime);
    // A deadlocked client would keep its runtime from ending.
    let runtime = std::mem::ManuallyDrop::new(runtime);
    let (game, (tell, told), (go_on, may_go_on)) =
        (world.clone(), mpsc::channel(), mpsc::channel());
    thread::spawn(move || {
        let outer = game.tables();
        tell.send(outer.piece.len()).unwrap();
        may_go_on.recv().unwrap();
        let read = || tell.send(game.tables().piece.len()).unwrap();
        read();
        thread::scope(|scope| drop(scope.spawn(read)));
    });
    assert_eq!(told.recv(), Ok(0));

    stage.run("place", json!({"tag": 1, "zone": 1, "worth": 5}));
    // Nothing shows that an update has begun to wait. If it has not, this test only proves less.
    thread::sleep(Duration::from_millis(500));
    go_on.send(()).unwrap();

    assert_eq!(told.recv_timeout(PATIENCE), Ok(0), "on the same thread");
    assert_eq!(
        told.recv_timeout(PATIENCE),
        Ok(0),
        "on one that it waits for"
    );
    wait_until("the update", || world.tables().piece.len() == 1);
    drop(std::mem::ManuallyDrop::into_inner(runtime));
}

#[test]
fn a_call_by_json_is_packed_once_for_a_reducer_that_has_grown() {
    let (stage, runtime) = (Stage::with("gamut"), Runtime::new().unwrap());
    grow(&stage);
    stage.settle();
    let world = connect(&stage, &runtime);

    wait_until("the call to run", || {
        let call = world.call_json(
            "place",
            json!({"tag": 1, "bonus": 2, "zone": 3, "worth": 40}),
        );
        match runtime.block_on(call) {
            reprise_client::Verdict::Refused(error) if !error.code.is_transient() => {
                panic!("{error}")
            }
            verdict => verdict.position().is_some(),
        }
    });

    let placed = stage.rows("SELECT zone, worth FROM piece");
    assert_eq!(placed, json!([{"zone": 3, "worth": 42}]));
}

#[test]
fn a_view_that_is_named_in_the_config_is_in_the_tables_once_connected() {
    let (stage, runtime) = (Stage::alone("gamut"), Runtime::new().unwrap());
    stage.run("place", json!({"tag": 1, "zone": 1, "worth": 5}));
    let config = Config::new(&stage.urls).view(["SELECT * FROM piece"]);

    let mut connected = None;
    wait_until("a client with a view", || {
        connected = (runtime.block_on(World::connect(config.clone(), "gamut"))).ok();
        connected.is_some()
    });

    assert_eq!(connected.unwrap().tables().piece.len(), 1);
}
