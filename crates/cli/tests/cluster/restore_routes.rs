//! The routes by which a restore fences live worlds and writes its record.

use reprise_directory::{Extent, Ledger, Line, PendingName, Record, Removal, Terms};
use reprise_types::{Position, WorldNonce, wire};
use serde_json::{Value as Json, json};

use crate::backups::with_folder;
use crate::restore_sequels::life_in;
use crate::rig::{NODES, Stage, assert_says, wait_until};

const NOTES: &str = "SELECT text FROM note";

pub(crate) fn ask(stage: &Stage, method: &str, path: &str, body: &[u8]) -> Result<Json, String> {
    let send = |node| stage.http(node, method, path, &stage.token, body);
    (stage.insist(stage.running(), send).success()).map_err(|it| it.to_string())
}

pub(crate) fn fence(stage: &Stage) -> Json {
    ask(stage, "PUT", "worlds/mischief/fence?restore=7", b"").unwrap()
}

fn wait_until_fenced(stage: &Stage) {
    for node in stage.running() {
        wait_until("the copy to turn clients away", || {
            let refusal = stage.status(node, "mischief").unwrap_or_default()["refusal"].take();
            refusal.as_str().is_some_and(|it| it.contains("fenced"))
        });
    }
}

/// Replaces the world by its state at position 3, and returns its nonce.
fn replace(stage: &Stage, fence: &Json) -> Result<u64, String> {
    replace_at(stage, fence, Position(3))
}

pub(crate) fn replace_at(stage: &Stage, fence: &Json, position: Position) -> Result<u64, String> {
    let answer = ask(stage, "GET", "restores", b"").unwrap();
    let bytes = hex::decode(answer["ledger"].as_str().unwrap()).unwrap();
    let mut ledger: Ledger = wire::decode(&bytes).unwrap();
    let (line, life) = ledger.worlds.pop_first().unwrap();
    let record = Record {
        after: ledger.generation,
        lines: vec![Line {
            line,
            life: line,
            extent: Extent::Through(position),
            has_accepted_loss: false,
        }],
        pending: vec![PendingName {
            name: life.name.clone(),
            line,
            terms: Terms::default(),
        }],
        removals: vec![Removal {
            world: life.id,
            fence: fence["fence"].as_u64().unwrap(),
            ..Removal::default()
        }],
        lives: vec![life],
        ..Record::default()
    };
    ask(stage, "PUT", "restores/7/parts/0", &record.parts()[0]).unwrap();
    ask(stage, "POST", "restores/7?parts=1", b"").map(|_| line)
}

#[test]
fn a_fenced_world_stands_still_through_a_failover_and_goes_on_once_the_fence_is_lifted() {
    let (folder, _, mut stage) = with_folder("mischief");
    stage.run("write", json!({"text": "before"}));
    let (life, primary) = (life_in(&folder, &stage, "mischief"), stage.leader());

    stage.order("world create blank");
    let blank = ask(&stage, "PUT", "worlds/blank/fence?restore=7", b"").unwrap();
    let first = fence(&stage);
    assert_eq!([&blank["has_module"], &first["has_module"]], [false, true]);
    assert!(life.end().unwrap().0 >= first["index"].as_u64().unwrap());
    stage.kill(primary).unwrap();
    assert_eq!(fence(&stage), first);
    wait_until_fenced(&stage);

    let later = ask(&stage, "PUT", "worlds/mischief/fence?restore=8", b"").unwrap();
    assert_ne!(later["fence"], first["fence"]);
    ask(&stage, "DELETE", "restores/8", b"").unwrap();
    stage.run("write", json!({"text": "after"}));
    assert_says(
        replace(&stage, &first).unwrap_err(),
        "fence has been lifted",
    );
    assert_eq!(stage.rows(NOTES).as_array().unwrap().len(), 2);
    assert_eq!(life.deletion().unwrap(), None);
}

#[test]
fn a_sleeping_world_is_fenced_and_goes_on_by_itself_if_the_command_dies() {
    let stage = Stage::of_size(
        1,
        "mischief",
        &["mischief"],
        &["--", "--sleep-after-ms=300"],
    );
    stage.run("write", json!({"text": "before"}));
    wait_until("the world to sleep", || {
        crate::sleep::is_asleep(&stage, 0, "mischief")
    });
    fence(&stage);
    wait_until_fenced(&stage);

    wait_until("the world to go on", || {
        stage.copy(0, "mischief")["serving"] == true
    });

    stage.run("write", json!({"text": "after"}));
}

#[test]
fn a_replaced_world_ends_at_its_fence_and_its_name_takes_no_publish_until_it_is_filled() {
    let (folder, _, stage) = with_folder("mischief");
    stage.run("write", json!({"text": "before"}));
    let life = life_in(&folder, &stage, "mischief");
    let module = reprise_builder::bundled_module("mischief").unwrap();
    let publish = || ask(&stage, "POST", "worlds/mischief/publish", &module);
    let fence = fence(&stage);

    let nonce = WorldNonce(replace(&stage, &fence).unwrap());

    for node in NODES {
        let send = |node| stage.http(node, "POST", "restores/archived", &stage.token, b"");
        assert_eq!(stage.insist([node], send).body["archived"], true);
    }
    wait_until("the archive to have its end", || {
        life.deletion().unwrap().is_some()
    });
    assert_eq!(life.deletion().unwrap().unwrap().last.0, fence["index"]);
    for node in NODES {
        wait_until("its copy to go", || stage.status(node, "mischief").is_err());
    }
    assert_says(publish().unwrap_err(), "409: ");
    let fill = format!("worlds/mischief?fill={nonce}&position=3");
    let made = ask(&stage, "PUT", &fill, b"").unwrap();
    assert_eq!(
        ask(&stage, "PUT", &fill, b"").unwrap()["nonce"],
        made["nonce"]
    );
    assert_says(publish().unwrap_err(), "is waiting to be restored");

    stage.order("world delete mischief --yes");
    publish().unwrap();
}

#[test]
fn the_archive_of_a_match_expires_with_the_retention_and_that_of_any_other_world_stays() {
    let folder = tempfile::TempDir::new().unwrap();
    let archive = format!("--archive={}", folder.path().display());
    let brief = [
        "--archive-interval=50ms",
        "--archive-snapshot-interval=100ms",
        "--archive-retention=2s",
    ];
    let flags = [&["--", &archive, "--snapshot-log-bytes=1"], &brief[..]].concat();
    let stage = Stage::of_size(1, "mischief", &["arena", "plain"], &flags);
    stage.order("world template arena --expire-after 0");
    for key in ["over", "live"] {
        stage.order(&format!("world match arena {key}"));
    }
    for world in ["plain", "arena--over"] {
        stage.order(&format!("world delete {world} --yes"));
    }
    let has = |world| folder.path().join(world).exists();
    assert!(has("arena--over"));

    // The retention is counted by the directory's snapshots, so its log must grow.
    let mut bytes = 1 << 30;
    wait_until("the match's archive to expire", || {
        bytes += 1;
        ask(
            &stage,
            "PUT",
            &format!("worlds/arena/quota?bytes={bytes}"),
            b"",
        )
        .unwrap();
        !has("arena--over")
    });

    assert_eq!(["arena", "plain", "arena--live"].map(has), [true; 3]);
}
