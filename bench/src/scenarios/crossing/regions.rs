//! The operator's side: setting the regions up, counting what they hold, and restoring them together.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use reprise_harness::{Shop, wait_for};
use serde_json::Value as Json;

use crate::owner::Owner;
use crate::venue::Venue;

const COUNT: usize = 8;
pub(super) const TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Regions {
    pub(super) venues: Vec<Venue>,
    names: String,
}

/// All that the players own.
#[derive(Default)]
pub(super) struct Wealth {
    pub(super) gold: u64,
    /// How many lanterns have each brightness and engraving.
    lanterns: BTreeMap<(u32, String), u64>,
}

impl Wealth {
    /// How many of these lanterns the other lacks.
    pub(super) fn missing_from(&self, other: &Self) -> u64 {
        let lacking = |(kind, count): (_, &u64)| {
            count.saturating_sub(other.lanterns.get(kind).copied().unwrap_or(0))
        };
        self.lanterns.iter().map(lacking).sum()
    }
}

impl Regions {
    pub(super) fn open(venue: &Venue, module: &[u8], shop: &Shop, players: u32) -> Result<Self> {
        let names = Vec::from_iter((0..COUNT).map(|it| format!("region-{it}")));
        let beside = |name: &String| venue.beside(name, venue.cluster.urls.clone(), players);
        let regions = Self {
            venues: names.iter().map(beside).collect(),
            names: names.join(","),
        };
        for region in &regions.venues {
            let (cluster, world) = (&region.cluster, &region.world);
            cluster.publish(world, module)?;
            let settings = [
                ("senders/region-*", ""),
                ("settings/routes", &regions.names),
                ("settings/shop_url", &shop.url),
                ("secrets/shop_key", "the key"),
            ];
            for (path, body) in settings {
                let path = format!("worlds/{world}/{path}");
                cluster
                    .http(
                        cluster.primary(world)?,
                        "PUT",
                        &path,
                        &cluster.token,
                        body.as_bytes(),
                    )?
                    .success()?;
            }
            // One vein must give every player the ore for a lantern.
            let times = [100, 500, 10_000].map(Duration::from_millis);
            Owner::connect(region)?.call_all(
                "configure",
                [((4u32, 16u32, 100_000u32), <(_, _, _)>::from(times))],
            )?;
        }
        Ok(regions)
    }

    /// Runs `reprise`, and returns its answer.
    pub(super) fn order(&self, arguments: &[&str]) -> Result<Json> {
        self.venues[0].cluster.order(arguments)
    }

    /// Waits until nothing is on its way, and counts.
    pub(super) fn wealth(&self) -> Result<Wealth> {
        for Venue { world, .. } in &self.venues {
            let show = || self.order(&["outbox", "show", "--world", world]).ok();
            wait_for("an outbox to empty", TIMEOUT, || {
                show().filter(|it| it["outbox"]["waiting"] == 0)
            })?;
        }
        let mut wealth = Wealth::default();
        for region in &self.venues {
            let owner = Owner::connect(region)?;
            wealth.gold += owner
                .query::<u64>("SELECT gold FROM purse")?
                .iter()
                .sum::<u64>();
            for lantern in owner.query("SELECT brightness, engraving FROM item")? {
                *wealth.lanterns.entry(lantern).or_default() += 1;
            }
        }
        Ok(wealth)
    }

    /// Deletes them all, and brings them back as they were at about that moment. Returns what the command
    /// says of each.
    pub(super) fn restore(&self, archive: &str, moment: Instant) -> Result<Vec<Json>> {
        for Venue { world, .. } in &self.venues {
            self.order(&["world", "delete", world, "--yes"])?;
        }
        let age = format!("{}s ago", moment.elapsed().as_secs());
        let restored = self.order(&[
            "restore",
            "--world",
            "region-0",
            "--with",
            &self.names,
            "--at",
            &age,
            "--archive",
            archive,
        ])?;
        for Venue { world, .. } in &self.venues {
            self.order(&["outbox", "release", "--world", world])?;
        }
        restored["worlds"]
            .as_array()
            .cloned()
            .context("it lists the worlds")
    }
}
