//! Four threads each read the tables for 20 to 30 ms at a time. One of those reads takes 200 ms.
mod world;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{sleep, spawn};
use std::time::Duration;

use reprise_client::Config;
use world::World;

static SEEN: AtomicU64 = AtomicU64::new(0);
static HAS_HITCHED: AtomicBool = AtomicBool::new(false);
static SAVED: AtomicU64 = AtomicU64::new(0);

#[tokio::main(worker_threads = 2)]
async fn main() {
    let words = Vec::from_iter(std::env::args());
    let (url, hitch_ms) = (words[1].clone(), words[2].parse().unwrap());
    let game = Arc::new(World::connect(Config::new([&url]), "game").await.unwrap());
    game.subscribe(["SELECT * FROM score".to_string()])
        .await
        .unwrap();
    // Another player, on a runtime of its own.
    spawn(move || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap()
            .block_on(async {
                let other = World::connect(Config::new([url]), "game").await.unwrap();
                for points in 1.. {
                    other.reducers.score(1, points).await.unwrap();
                    SAVED.store(points, Relaxed);
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            })
    });
    for thread in 0..4 {
        let game = game.clone();
        spawn(move || {
            loop {
                let tables = game.tables();
                SEEN.fetch_max(tables.score.get(1).map_or(0, |it| it.points), Relaxed);
                let is_hitch = SEEN.load(Relaxed) >= 20 && !HAS_HITCHED.swap(true, Relaxed);
                sleep(Duration::from_millis(if is_hitch {
                    hitch_ms
                } else {
                    20 + 3 * thread
                }));
            }
        });
    }
    while !HAS_HITCHED.load(Relaxed) {
        sleep(Duration::from_millis(10));
    }
    sleep(Duration::from_secs(1));
    let earlier = SEEN.load(Relaxed);
    sleep(Duration::from_secs(5));
    println!("{earlier} {} {}", SEEN.load(Relaxed), SAVED.load(Relaxed));
    std::process::exit(0);
}
