//! Worlds trade while their cluster is lost again and again, and each new cluster is filled by `restore --all`.
//!
//! A seed chooses what the operator does, whose clocks are wrong, how far back a restore goes, and where it is cut
//! short. Every third also tries each restore in two steps. Where each archive ends is left to the real nodes. `RESTORE_SEEDS=100..150` plays other seeds.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reprise_archive::Timeline;
use reprise_types::FoundingId;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::clocks::{allow_skew, skew};
use crate::outside::crates;
use crate::restore_plans::{drill, flag, now, publish, wait_for_archives};
use crate::restore_sequels::life_in;
use crate::rig::{NODES, Stage, assert_says, output, wait_until};
use crate::sites::refusing;

const TRADERS: [&str; 3] = ["ash", "birch", "elm"];
/// These come and go, and trade with no one.
const OTHERS: [&str; 2] = ["annex", "staging"];
/// A closed copy of a trader, which is there during some restores.
const COPY: &str = "look";
/// It is idle, and so falls asleep.
const TEMPLATE: &str = "fair";
/// One may be played before each loss.
const MATCHES: [&str; 3] = ["fair--0", "fair--1", "fair--2"];
/// The requests at which a restore may be cut short.
const CUTS: [&str; 5] = [
    "ash/restore",
    "birch/restore",
    "elm/restore",
    "birch/?fill",
    "fair/?fill",
];
const CRATES_EACH: u64 = 10;

struct Story {
    dice: StdRng,
    /// Chooses the copies that are made and the worlds that are put off, which must change nothing.
    whims: StdRng,
    archive: TempDir,
    /// Every world but the matches, which a restore may undo or bring back.
    expected: BTreeMap<&'static str, Expected>,
    /// The traders' lives so far.
    lives: Vec<(&'static str, Timeline)>,
    /// The cluster that was lost last.
    lost: FoundingId,
    /// From then on the worlds' times differ, and no time names one moment.
    has_had_wrong_clocks: bool,
}

/// What a world is known to have archived.
#[derive(Default)]
struct Expected {
    write: String,
    is_closed: bool,
    quota_bytes: Option<u64>,
}

fn trade(stage: &mut Stage, left: u32) {
    for world in TRADERS {
        stage.worlds = vec![world];
        let peers = Vec::from_iter(TRADERS.into_iter().filter(|it| *it != world));
        stage.run(
            "start",
            json!({"peers": peers, "every_ms": 50, "left": left}),
        );
    }
}

fn outbox(stage: &Stage, world: &str, count: &str) -> u64 {
    let shown = stage.order(&format!("outbox show --world {world}"));
    shown["outbox"][count].as_u64().unwrap()
}

fn names(stage: &Stage) -> Vec<String> {
    let name = |it: &Json| it["name"].as_str().unwrap().to_owned();
    stage.listed_worlds().iter().map(name).collect()
}

/// Stops the trade, and finds each crate in exactly one world.
fn check_crates(stage: &mut Stage) {
    trade(stage, 0);
    let mut worlds = names(stage);
    worlds.retain(|it| !OTHERS.contains(&it.as_str()));
    for world in &worlds {
        stage.order(&format!("outbox release --world {world}"));
    }
    wait_until("the last outcomes", || {
        worlds.iter().all(|it| outbox(stage, it, "waiting") == 0)
    });
    let mut all = Vec::from_iter(worlds.iter().flat_map(|it| crates(stage, it)));
    all.sort_unstable();
    assert_eq!(all, Vec::from_iter(0..3 * CRATES_EACH));
    for world in &worlds {
        assert_eq!(
            stage.rows_from(NODES, world, "SELECT text FROM note WHERE is_wrong"),
            json!([])
        );
    }
}

impl Story {
    fn cluster(&mut self) -> Stage {
        let flags = [
            &flag(&self.archive),
            "--archive-interval=300ms",
            "--sleep-after-ms=500",
        ];
        let mut stage = Stage::start("caravan", &[], &flags);
        if self.dice.random_ratio(1, 4) {
            let seconds = *[600, -600].choose(&mut self.dice).unwrap();
            eprintln!("the clocks are off by {seconds} s");
            NODES.iter().for_each(|&node| skew(&stage, node, seconds));
            allow_skew(&mut stage);
            self.has_had_wrong_clocks = true;
        }
        stage
    }

    fn begin(&mut self) -> Stage {
        let mut stage = self.cluster();
        for world in TRADERS.into_iter().chain([TEMPLATE]) {
            publish(&stage, "caravan", world);
            stage.order(&format!("messages accept * --world {world}"));
            self.expected.insert(world, Expected::default());
        }
        stage.order(&format!("world template {TEMPLATE} --expire-after 86400"));
        for (place, world) in (0..).zip(TRADERS) {
            stage.worlds = vec![world];
            stage.run(
                "stock",
                json!({"first": place * CRATES_EACH, "count": CRATES_EACH}),
            );
        }
        stage
    }

    fn delete_and_make_worlds(&mut self, stage: &Stage) {
        for world in OTHERS {
            if self.dice.random() && self.expected.remove(world).is_some() {
                stage.order(&format!("world delete {world} --yes"));
            }
            if self.dice.random_ratio(2, 3) && !self.expected.contains_key(world) {
                let is_fork = self.dice.random();
                match is_fork {
                    true => {
                        _ = stage.order(&format!(
                            "fork --world ash --as {world} {}",
                            flag(&self.archive)
                        ))
                    }
                    false => publish(stage, "caravan", world),
                }
                self.expected.entry(world).or_default().is_closed = is_fork;
            }
        }
    }

    fn write(&mut self, stage: &Stage, round: usize) {
        let world = *TRADERS.choose(&mut self.dice).unwrap();
        let expected = self.expected.get_mut(world).unwrap();
        expected.is_closed ^= true;
        stage.order(&format!(
            "world {} {world}",
            if expected.is_closed { "close" } else { "open" }
        ));
        let bytes = expected
            .quota_bytes
            .insert(self.dice.random_range(8 << 20..9 << 20));
        let path = format!("worlds/{world}/quota?bytes={bytes}");
        let set = |node| stage.http(node, "PUT", &path, &stage.token, b"");
        stage.insist(NODES, set).success().unwrap();

        for (world, Expected { write, .. }) in &mut self.expected {
            *write = format!("{world}-in-round-{round}");
            stage.order(&format!("setting set write {write} --world {world}"));
            let insert =
                format!("INSERT INTO route (peer, sent, received) VALUES ('{write}', 0, 0)");
            output(stage.command().args(["sql", &insert, "--world", world])).unwrap();
        }
    }

    /// Waits until the archive has a world's log so far, its birth, and these settings.
    fn wait_for_archive(&self, stage: &mut Stage, world: &'static str, expected: &Expected) {
        stage.worlds = vec![world];
        wait_for_archives(stage);
        let life = life_in(&self.archive, stage, world);
        wait_until("the settings to be archived", || {
            let settings = life.settings().unwrap();
            life.birth().unwrap().is_some()
                && settings.testers.is_some() == expected.is_closed
                && settings.quota_bytes == expected.quota_bytes
                && settings.template.is_some() == (world == TEMPLATE)
                && settings.match_of.is_some() == MATCHES.contains(&world)
        });
    }

    /// A match takes a stake. It may pay that back and be deleted, just before the cluster is lost.
    fn play_match(&mut self, stage: &mut Stage, round: usize) {
        let world = MATCHES[round];
        stage.order(&format!("world match {TEMPLATE} {round}"));
        self.wait_for_archive(stage, world, &Expected::default());
        wait_until("a stake to leave", || {
            stage.worlds = vec!["ash"];
            stage.attempt("ship", json!({"to": world})).status == 200
        });
        wait_until("the stake's outcome", || {
            !stage.order("outbox show --world ash")["queues"]
                .to_string()
                .contains(world)
        });
        if self.dice.random_ratio(2, 3) {
            stage.worlds = vec![world];
            for _ in crates(stage, world) {
                stage.run("ship", json!({"to": "birch"}));
            }
            wait_until("the payment", || outbox(stage, world, "waiting") == 0);
            stage.order(&format!("world delete {world} --yes"));
        }
    }

    /// Plays until the cluster is lost, and returns the point to restore to.
    fn play(&mut self, mut stage: Stage, round: usize) -> String {
        trade(&mut stage, u32::MAX);
        self.delete_and_make_worlds(&stage);
        self.write(&stage, round);
        for (world, expected) in &self.expected {
            self.wait_for_archive(&mut stage, world, expected);
        }
        let archived = |node| stage.http(node, "POST", "restores/archived", &stage.token, b"");
        stage.insist(NODES, archived).success().unwrap();
        self.lost = life_in(&self.archive, &stage, "ash")
            .birth()
            .unwrap()
            .unwrap()
            .cluster;
        let lives = TRADERS.map(|it| (it, life_in(&self.archive, &stage, it).life()));
        self.lives.extend(lives);
        if self.dice.random_ratio(1, 3) {
            wait_until("a world to sleep", || {
                NODES
                    .iter()
                    .all(|&it| crate::sleep::is_asleep(&stage, it, TEMPLATE))
            });
        }

        let mut point = "latest".to_owned();
        if self.dice.random() && !self.has_had_wrong_clocks {
            point = now();
            wait_until("the archive to reach that time", || {
                drill(&self.command(&point)).is_ok()
            });
        }
        let goal = outbox(&stage, "ash", "delivered") + self.dice.random_range(1..10);
        wait_until("more trade", || outbox(&stage, "ash", "delivered") >= goal);
        if self.dice.random_ratio(3, 4) {
            self.play_match(&mut stage, round);
        }
        stage.kill_together(&NODES);
        point
    }

    /// On a busy machine one world's archive may be any way behind another's.
    fn command(&self, point: &str) -> String {
        format!(
            "restore --all --at={point} --max-rollback=1h {}",
            flag(&self.archive)
        )
    }

    fn restore(&mut self, point: &str) -> Stage {
        let (stage, mut restore) = (self.cluster(), self.command(point));
        let mut has_copy = self.whims.random();
        if has_copy {
            self.copy_a_trader(&stage);
        }
        if let Some(cut) = CUTS.get(self.dice.random_range(0..=CUTS.len())) {
            eprintln!("the restore is cut short at {cut}");
            let broken = refusing(cut, &stage.urls[0]);
            output(
                stage
                    .command()
                    .args(restore.split(' '))
                    .env("REPRISE_URL", broken),
            )
            .unwrap_err();
            if cut.ends_with("restore") && self.dice.random() {
                eprintln!("and is cleared away");
                for world in names(&stage) {
                    stage.order(&format!("world delete {world} --yes"));
                }
                has_copy = false;
                restore += &format!(" --cluster {}", self.lost);
            }
        }
        eprintln!("to {point}: {}", stage.order(&restore));
        if has_copy {
            stage.order(&format!("world delete {COPY} --yes"));
        }
        stage
    }

    /// It may be of any life, and so be ahead of the restore or far behind.
    fn copy_a_trader(&mut self, stage: &Stage) {
        let (world, life) = self.lives.choose(&mut self.whims).unwrap();
        eprintln!("a copy is made of life {life} of {world}");
        stage.order(&format!(
            "restore --world {world} --life {life} --as {COPY} --closed {}",
            flag(&self.archive)
        ));
    }

    /// Restores one trader after the others, in a cluster that archives nothing.
    fn rehearse_steps(&mut self, point: &str) {
        let (mut stage, restore) = (Stage::start("caravan", &[], &[]), self.command(point));
        let late = TRADERS.choose(&mut self.whims).unwrap();
        let steps = [format!("{restore} --except {late}"), restore];
        steps.iter().for_each(|it| _ = stage.order(it));
        check_crates(&mut stage);
    }

    fn check_writes_and_settings(&self, stage: &Stage) {
        let (matches, mut others): (Vec<_>, Vec<_>) = names(stage)
            .into_iter()
            .partition(|it| MATCHES.contains(&it.as_str()));
        others.sort();
        assert_eq!(others, Vec::from_iter(self.expected.keys().copied()));
        for world in matches {
            assert_eq!(stage.listed(&world)["match"]["template"], TEMPLATE);
        }
        for (&world, expected) in &self.expected {
            let shown = stage.order(&format!("copy list --world {world}"));
            assert_eq!(
                (
                    shown["closed"] == true,
                    shown["quota_bytes"].as_u64(),
                    shown["template"].is_object()
                ),
                (expected.is_closed, expected.quota_bytes, world == TEMPLATE),
                "{world}"
            );
            assert_eq!(
                stage.order(&format!("setting list --world {world}"))["settings"],
                json!([{"name": "write", "value": expected.write}])
            );
            assert_says(
                stage.rows_from(NODES, world, "SELECT peer FROM route"),
                &expected.write,
            );
        }
    }
}

fn seeds() -> Range<u64> {
    std::env::var("RESTORE_SEEDS").map_or(0..2, |text| {
        let (first, end) = text.split_once("..").expect("give seeds as FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

#[test]
fn no_crate_write_or_setting_is_lost_however_often_the_cluster_is() {
    for seed in seeds() {
        eprintln!("seed {seed}");
        let mut story = Story {
            dice: StdRng::seed_from_u64(seed),
            whims: StdRng::seed_from_u64(!seed),
            archive: TempDir::new().unwrap(),
            expected: BTreeMap::new(),
            lives: Vec::new(),
            lost: FoundingId::UNNAMED,
            has_had_wrong_clocks: false,
        };
        let mut stage = story.begin();
        for round in 0..MATCHES.len() {
            let point = story.play(stage, round);
            if seed % 3 == 2 {
                story.rehearse_steps(&point);
            }
            stage = story.restore(&point);
            story.check_writes_and_settings(&stage);
            check_crates(&mut stage);
        }
    }
}
