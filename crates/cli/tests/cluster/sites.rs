//! A whole site is lost, and one command fills a new cluster from its archive.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use serde_json::json;

use crate::backups::play_until_snapshots;
use crate::outside::{crates, ship};
use crate::restore_plans::{drill, wait_for_whole_archive};
use crate::rig::{Crowd, Operator, S3, Stage, assert_says, output, run, wait_until};

#[test]
fn every_world_that_is_neither_deleted_nor_left_out_is_restored_and_a_second_run_resumes() {
    let archive = tempfile::tempdir().unwrap();
    let place = format!("--archive={}", archive.path().display());
    let old = Stage::start("mischief", &["ash", "birch", "elm", "oak"], &[&place]);
    let acknowledged = Crowd::gather_at(&old, &["ash", "birch"], &[0]).disperse();
    old.order("world delete elm --yes");
    for world in ["ash", "birch", "oak"] {
        wait_until("the archive to have it all", || {
            let dry_run = ["restore", "--dry-run", "--world", world, &place];
            let hash = old.copy(0, world)["hash"].take();
            output(old.command().args(dry_run)).is_ok_and(|it| it.contains(hash.as_str().unwrap()))
        });
    }
    wait_for_whole_archive(&archive);
    drop(old);

    let new = Stage::start("mischief", &[], &[]);
    new.order(&format!("restore --world ash {place}"));
    // A world with no module makes way.
    new.order("world create birch");
    let answer = new.order(&format!("restore --all --except oak {place}"));

    let outcomes = json!({"restored": ["birch"], "live": ["ash"], "pending": ["oak"]});
    assert_eq!(answer["worlds"], outcomes);
    acknowledged.assert_kept(&new);

    // A deleted world comes back by name, and its new life is not taken for the deleted one.
    let other = Stage::start("mischief", &[], &[&place]);
    other.order(&format!("restore --world elm {place}"));
    wait_until("the new life to be archived", || {
        drill(&format!("restore --all {place}")).is_ok_and(|it| it.contains("checked (4)"))
    });
}

#[test]
fn a_store_that_throttles_from_the_first_request_is_waited_for() {
    let mut store = S3::start();
    let (operator, old) = Operator::with_cluster("mischief", &store.variables(), &[]);
    let crowd = Crowd::gather(&old);
    play_until_snapshots(1, &crowd, &operator);
    let acknowledged = crowd.disperse();
    old.wait_for_archive();
    drop(old);

    let new = Stage::start("mischief", &[], &[]);
    store.throttle();
    run(new
        .command()
        .args(["restore", "--all"])
        .envs(store.variables()));
    acknowledged.assert_kept(&new);
}

#[test]
fn the_log_is_archived_while_listings_hang() {
    // A survey comes once in twelve.
    const ROUNDS: usize = 40;
    let mut store = S3::start();
    let (operator, stage) = Operator::with_cluster("mischief", &store.variables(), &[]);
    let crowd = Crowd::gather(&stage);
    play_until_snapshots(1, &crowd, &operator);
    stage.wait_for_archive();

    // A new primary must see the archive before it sends, and a busy machine can cause an election.
    let (primary, epoch) = (stage.leader(), stage.epoch(stage.world()));
    store.hold_listings();
    for _ in 0..ROUNDS {
        let copy = || stage.copy(primary, stage.world());
        let position = copy()["position"].as_u64();
        wait_until("the archive", || {
            copy()["archive"]["position"].as_u64() > position || stage.epoch(stage.world()) != epoch
        });
    }
    crowd.disperse();
}

/// The URL of a way to a node, on which any request that has these words is refused.
pub(crate) fn refusing(words: &'static str, node: &str) -> String {
    answering("403 Forbidden", words, node)
}

/// The same with any status.
pub(crate) fn answering(status: &'static str, words: &'static str, node: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let node: std::net::SocketAddr = node.trim_start_matches("http://").parse().unwrap();
    let pass = move |mut client: TcpStream| {
        let (mut server, mut buffer) = (TcpStream::connect(node)?, [0; 4096]);
        let (mut answers, mut back) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut answers, &mut back));
        while let length @ 1.. = client.read(&mut buffer)? {
            if String::from_utf8_lossy(&buffer[..length]).contains(words) {
                let answer =
                    format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
                client.write_all(answer.as_bytes())?;
                return io::copy(&mut client, &mut io::sink()).map(drop);
            }
            server.write_all(&buffer[..length])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            thread::spawn(move || pass(client));
        }
    });
    url
}

#[test]
fn an_interrupted_restore_of_worlds_that_trade_goes_on_and_delivers_each_message_once() {
    let archive = tempfile::tempdir().unwrap();
    let place = format!("--archive={}", archive.path().display());
    let archiving = [&place, "--archive-interval=100ms"];
    let old = Stage::start("caravan", &["west", "east"], &archiving);
    old.order("messages accept west --world east");
    old.run("stock", json!({"first": 1, "count": 3}));
    ship(&old, "east");
    wait_until("a crate to cross", || crates(&old, "east") == [1]);
    old.order("outbox hold --world west");
    ship(&old, "east");
    wait_for_whole_archive(&archive);
    drop(old);

    // Only the west opens, and is archived as the latest of its name.
    let mut new = Stage::start("caravan", &[], &archiving);
    let broken = refusing("east/restore", &new.urls[0]);
    let restore = ["restore", "--all", &place];
    assert_says(
        output(new.command().args(restore).env("REPRISE_URL", broken)).unwrap_err(),
        "run this again",
    );
    new.worlds.push("west");
    ship(&new, "east");
    new.wait_for_archive();

    let answer = new.order(&restore.join(" "));
    assert_eq!(
        answer["worlds"],
        json!({"restored": ["east"], "live": ["west"]})
    );
    new.order("outbox release --world west");
    wait_until("the outbox to empty", || {
        new.order("outbox show --world west")["outbox"]["waiting"] == 0
    });
    assert!(crates(&new, "west").is_empty());
    assert_eq!(crates(&new, "east"), [1, 2, 3]);
    assert_eq!(
        new.order(&restore.join(" "))["worlds"],
        json!({"live": ["east", "west"]})
    );
}
