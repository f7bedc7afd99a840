//! Worlds trade while their cluster is lost again and again, and each new cluster is filled by `restore --all`.
//!
//! A seed chooses what the operator does, whose clocks are wrong, and where a restore is cut short. Where each
//! archive ends is left to the real nodes. `RESTORE_SEEDS` gives it more seeds.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tempfile::TempDir;

use crate::clocks::{allow_skew, skew};
use crate::outside::crates;
use crate::restore_plans::{flag, publish, wait_for_archives};
use crate::rig::{NODES, Stage, assert_says, output, wait_until};
use crate::sites::refusing;

const TRADERS: [&str; 3] = ["ash", "birch", "elm"];
const CUTS: [&str; 4] = [
    "ash/restore",
    "birch/restore",
    "elm/restore",
    "birch/settings",
];
const OTHERS: [&str; 2] = ["annex", "staging"];
const CRATES_EACH: u64 = 10;
const LOSSES: u32 = 3;

struct Story {
    dice: StdRng,
    archive: TempDir,
    /// Whether each world is closed, and the last write that it is known to have archived.
    expected: BTreeMap<&'static str, (bool, String)>,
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

impl Story {
    fn cluster(&mut self) -> Stage {
        let flags = [
            &flag(&self.archive),
            "--archive-interval=300ms",
            "--sleep-after-ms=500",
        ];
        let mut stage = Stage::start("caravan", &[], &flags);
        if self.dice.random_ratio(1, 3) {
            NODES.iter().for_each(|&node| skew(&stage, node, 600));
            allow_skew(&mut stage);
        }
        stage
    }

    fn begin(&mut self) -> Stage {
        let mut stage = self.cluster();
        for (place, world) in (0..).zip(TRADERS) {
            publish(&stage, "caravan", world);
            stage.order(&format!("messages accept * --world {world}"));
            stage.worlds = vec![world];
            stage.run(
                "stock",
                json!({"first": place * CRATES_EACH, "count": CRATES_EACH}),
            );
            self.expected.insert(world, Default::default());
        }
        trade(&mut stage, u32::MAX);
        stage
    }

    fn operate(&mut self, stage: &mut Stage, round: u32) {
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
                self.expected.insert(world, (is_fork, String::new()));
            }
        }
        for (world, (_, write)) in &mut self.expected {
            *write = format!("{world}-in-round-{round}");
            stage.order(&format!("setting set write {write} --world {world}"));
        }
        stage.worlds = self.expected.keys().copied().collect();
        wait_for_archives(stage);
        let goal = outbox(stage, "ash", "delivered") + self.dice.random_range(1..10);
        wait_until("more trade", || outbox(stage, "ash", "delivered") >= goal);
    }

    fn restore(&mut self) -> Stage {
        let stage = self.cluster();
        // On a busy machine one world's archive may be any way behind another's.
        let restore = [
            "restore",
            "--all",
            "--max-rollback=1h",
            &flag(&self.archive),
        ];
        if let Some(cut) = CUTS.get(self.dice.random_range(0..=CUTS.len())) {
            let broken = refusing(cut, &stage.urls[0]);
            output(stage.command().args(restore).env("REPRISE_URL", broken)).unwrap_err();
            if cut.ends_with("restore") && self.dice.random() {
                let worlds = stage.listed_worlds();
                let names = worlds.iter().map(|it| it["name"].as_str().unwrap());
                for world in names.filter(|it| !cut.starts_with(it)) {
                    let settings = stage.order(&format!("setting list --world {world}"));
                    if settings.to_string().contains("reprise-restore") {
                        stage.order(&format!("world delete {world} --yes"));
                    }
                }
            }
        }
        eprintln!("{}", stage.order(&restore.join(" ")));

        assert_eq!(stage.listed_worlds().len(), self.expected.len());
        for (world, (is_closed, write)) in &self.expected {
            assert_eq!(stage.listed(world)["closed"] == true, *is_closed, "{world}");
            assert_says(stage.order(&format!("setting list --world {world}")), write);
        }
        for world in TRADERS {
            stage.order(&format!("outbox release --world {world}"));
        }
        stage
    }
}

#[test]
fn no_crate_write_or_setting_is_lost_however_often_the_cluster_is() {
    for seed in 0..std::env::var("RESTORE_SEEDS").map_or(2, |it| it.parse().unwrap()) {
        eprintln!("seed {seed}");
        let mut story = Story {
            dice: StdRng::seed_from_u64(seed),
            archive: TempDir::new().unwrap(),
            expected: BTreeMap::new(),
        };
        let mut stage = story.begin();
        for round in 0..LOSSES {
            story.operate(&mut stage, round);
            stage.kill_together(&NODES);
            stage = story.restore();
        }

        trade(&mut stage, 0);
        wait_until("the last outcomes", || {
            TRADERS.iter().all(|it| outbox(&stage, it, "waiting") == 0)
        });
        let mut all = TRADERS.map(|it| crates(&stage, it)).concat();
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..3 * CRATES_EACH));
        for world in TRADERS {
            assert_eq!(
                stage.rows_from(NODES, world, "SELECT text FROM note WHERE is_wrong"),
                json!([])
            );
        }
    }
}
