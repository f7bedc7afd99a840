//! Three worlds that pass crates to each other and buy from a mock service, for as long as the faults last.

use anyhow::Result;
use reprise_harness::{Shop, wait_for};
use serde_json::{Value as Json, json};

use crate::http::{Http, PATIENCE, Target};
use crate::limits::RECOVERY;
use crate::record::{Census, Note, Recorder, Time};

const WORLDS: [&str; 3] = ["caravan-0", "caravan-1", "caravan-2"];
const CRATES: u64 = 200;

/// They trade by their own timers, so they need no thread.
pub(crate) struct Caravans {
    http: Http,
    shop: Shop,
}

impl Caravans {
    /// Opens a shop if one is wanted, and has the nodes allow calls to it.
    pub(crate) fn open_shop(
        is_wanted: bool,
        node_arguments: &mut Vec<String>,
    ) -> Result<Option<Shop>> {
        let shop = is_wanted.then(Shop::open).transpose()?;
        node_arguments.extend(shop.iter().map(|it| format!("--allow-http={}", it.url)));
        Ok(shop)
    }

    pub(crate) fn start(target: &Target, shop: Shop) -> Result<Self> {
        let (module, http) = (
            reprise_builder::bundled_module("caravan")?,
            Http::new(target, "", PATIENCE),
        );
        let caravans = Self { http, shop };
        for (first, world) in (0..).step_by(CRATES as usize).zip(WORLDS) {
            super::publish(&Http::new(target, world, RECOVERY), &module)?;
            caravans.insist(world, "PUT senders/caravan-*", "")?;
            caravans.insist(world, "PUT secrets/shop", "the key")?;
            caravans.insist(
                world,
                "POST call/stock",
                &json!({"first": first, "count": CRATES}).to_string(),
            )?;
        }
        caravans.trade(u32::MAX).map(|()| caravans)
    }

    /// Ends the trade, and records what each world then holds.
    pub(crate) fn finish(self, mut recorder: Recorder, since: Time) {
        let census = self
            .count()
            .inspect_err(|it| eprintln!("The caravans cannot be counted: {it:#}"));
        recorder.awaited("the caravans to come to rest", since, census.is_ok());
        census
            .into_iter()
            .for_each(|it| recorder.note(Note::Census(it)));
    }

    fn trade(&self, shipments: u32) -> Result<()> {
        let peers = [&WORLDS[..], &WORLDS, &[&self.shop.url]].concat();
        let arguments = json!({"peers": peers, "every_ms": 20, "left": shipments}).to_string();
        WORLDS
            .iter()
            .try_for_each(|it| self.insist(it, "POST call/start", &arguments).map(drop))
    }

    fn count(&self) -> Result<Census> {
        self.trade(0)?;
        let mut census = Census {
            stocked: CRATES * WORLDS.len() as u64,
            ..Census::default()
        };
        for world in WORLDS {
            let is_empty = || {
                self.insist(world, "GET outside", "")
                    .ok()
                    .filter(|it| it["outbox"]["waiting"] == 0)
            };
            census.delivered +=
                wait_for("an outbox to empty", RECOVERY, is_empty)?["outbox"]["delivered"]
                    .as_u64()
                    .unwrap_or(0);
        }
        for world in WORLDS {
            census.crates.extend(
                self.column(world, "SELECT id FROM cargo")?
                    .iter()
                    .filter_map(Json::as_u64),
            );
            let texts = |condition| {
                let column =
                    self.column(world, &format!("SELECT text FROM note WHERE {condition}"))?;
                anyhow::Ok(Vec::from_iter(
                    column.iter().filter_map(Json::as_str).map(String::from),
                ))
            };
            census.complaints.extend(texts("is_wrong = true")?);
            census.answers.extend(texts("is_wrong = false AND id > 1")?);
        }
        census.orders = self.shop.orders().into_iter().map(|it| it.bodies).collect();
        Ok(census)
    }

    fn column(&self, world: &str, sql: &str) -> Result<Vec<Json>> {
        let rows = self.insist(world, "POST sql", sql)?["rows"].take();
        let rows: Vec<serde_json::Map<_, _>> = serde_json::from_value(rows)?;
        Ok(rows
            .into_iter()
            .flat_map(serde_json::Map::into_values)
            .collect())
    }

    fn insist(&self, world: &str, request: &str, body: &str) -> Result<Json> {
        let (method, path) = request.split_once(' ').expect("a request has a method");
        wait_for(request, RECOVERY, || {
            let node = rand::random_range(0..self.http.nodes());
            self.http
                .tell_cluster(
                    method,
                    node,
                    &format!("worlds/{world}/{path}"),
                    body.as_bytes(),
                )
                .done()
        })
    }
}
