//! Three worlds that pass crates to each other and call an HTTP service, through whatever else a run does.
//!
//! They run `tests/modules/caravan` on its timers. The checks read only its tables, as the committed logs
//! have them: a crate is never in two worlds, and once all is quiet every crate is in one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_node::{
    Effect, Fetch, Fetched, GatewayEvent, GatewayId, OutsideRequest, Publication, Request,
    RequestKind,
};
use reprise_types::outside::{Order, Response};
use reprise_types::probe::reached;
use reprise_types::{Data, NodeId, Position, RequestId, Revision, WorldNonce};
use reprise_world::World;
use serde_json::json;

use crate::checks::{Checked, Promise, Realm, require};
use crate::cluster::{Internal, Mail};
use crate::settings::ADMIN_TOKEN;
use crate::simulation::{Event, Simulation};
use crate::upheavals::{STALLS, Upheavals};
use crate::workloads::modules;

pub(crate) const NAMES: [&str; 3] = ["caravan-1", "caravan-2", "caravan-3"];
/// The one host that the simulated nodes allow.
pub(crate) const SHOP: &str = "https://shop.test";
/// The trader reads no answer. It looks at the logs, and asks again.
pub(crate) const TRADER: RequestId = RequestId(1 << 44);
const CRATES: u64 = 20;
const SECRET: &str = "the shop's key";
/// The wait doubles with each failure, so a shop that could fail for ever would outlast any bound on progress.
const MAX_SHOP_FAILURES: u32 = 4;
const PAUSE: Duration = Duration::from_millis(100);
/// A module is large, so it is sent again only at every so many turns.
const TURNS_PER_PUBLISH: u32 = 10;

#[derive(Default)]
pub(crate) struct Caravans {
    turns: u32,
    /// Each node's latest answer to the trader, for a scenario to look at.
    pub(crate) answers: BTreeMap<NodeId, Result<serde_json::Value, reprise_types::Error>>,
    /// What the shop has been sent, and under which key.
    orders: BTreeMap<String, String>,
    /// How often each has come.
    attempts: BTreeMap<String, u32>,
    /// Whether an operator has given up the outbox of one of them, and the crates in it.
    pub(crate) has_lost_one: bool,
    /// Whether the shop fails every attempt.
    pub(crate) is_closed: bool,
    /// If any are to happen.
    pub(crate) upheavals: Option<Upheavals>,
}

impl Caravans {
    pub(crate) fn order_count(&self) -> usize {
        self.orders.len()
    }

    pub(crate) fn attempt_count(&self) -> u32 {
        self.attempts.values().sum()
    }
}

pub(crate) fn order(order: Order) -> RequestKind {
    RequestKind::Outside {
        request: OutsideRequest::Order(order),
        key: None,
    }
}

pub(crate) fn publication() -> RequestKind {
    RequestKind::Publish(Publication {
        module: modules::named("caravan"),
        ..Publication::default()
    })
}

pub(crate) fn call(reducer: &str, arguments: &serde_json::Value) -> RequestKind {
    RequestKind::Call {
        reducer: reducer.into(),
        arguments: arguments.to_string().into(),
        key: None,
    }
}

pub(crate) fn rows<T: Data>(world: &World, table: &str) -> Vec<T> {
    let table = world.tables().schema().table_id(table).into_iter();
    let rows = table.flat_map(|it| world.tables().rows(it));
    rows.map(|it| T::from_packed(it).expect("the row is of that table"))
        .collect()
}

/// A match of a caravan is none, since it has copies of that world's crates.
fn is_trader(name: &str) -> bool {
    NAMES.contains(&name) || STALLS.contains(&name)
}

fn is_stocked(world: &World) -> bool {
    rows::<(String, u64, u64)>(world, "route")
        .iter()
        .any(|it| it.0 == "(stocked)")
}

pub(crate) fn is_busy(world: &World) -> bool {
    world.next_timer().is_some() || world.outside().outbox.waiting() > 0
}

impl Simulation {
    pub(crate) fn begin_trade(&mut self, delay: Duration, upheavals: Option<Upheavals>) {
        self.settings.make_room_for(modules::named("caravan").len());
        self.caravans = Some(Caravans {
            upheavals,
            ..Caravans::default()
        });
        self.agenda.after(delay, Event::Trade);
    }

    pub(crate) fn caravan(&self, name: &str) -> Option<(Realm, &World)> {
        let realm = self
            .checker
            .histories
            .iter()
            .position(|it| it.name == name)?;
        Some((realm, self.checker.histories[realm].world()))
    }

    /// A deleted world is as it was at its end, and its crates still count.
    fn caravan_histories(&self) -> impl Iterator<Item = (Realm, &World)> {
        let histories = self.checker.histories.iter().enumerate();
        let traders = histories.filter(|it| is_trader(&it.1.name) && it.1.sequel.is_none());
        traders.map(|(realm, history)| (realm, history.world()))
    }

    fn caravan_worlds(&self) -> impl Iterator<Item = (Realm, &World)> {
        self.caravan_histories().filter(|it| !self.is_deleted(it.0))
    }

    /// An accepted loss takes one world back alone, which may lose or double what had crossed.
    fn has_trade_been_forfeited(&self) -> bool {
        let mut worlds = self
            .checker
            .worlds()
            .filter(|it| it.1 == 0 || is_trader(&self.checker.histories[it.1].name));
        worlds.any(|it| self.checker.ledger.is_forfeit(it.0))
    }

    /// Takes each world a step nearer to trading.
    pub(crate) fn trade(&mut self) -> Checked {
        self.agenda.after(PAUSE, Event::Trade);
        if self.has_trade_been_forfeited()
            || self.checker.histories[0].revision() < Revision::NEWEST
        {
            return Ok(());
        }
        let caravans = NAMES.map(|it| self.caravan(it));
        let has_deleted_one = caravans.iter().flatten().any(|it| self.is_deleted(it.0));
        let has_begun = caravans
            .iter()
            .all(|it| it.is_some_and(|it| it.1.outside().accepted().next().is_some()));
        let caravans = self.caravans.as_mut().expect("trade has begun");
        let may_publish = caravans.turns.is_multiple_of(TURNS_PER_PUBLISH);
        caravans.turns += 1;
        let is_over = caravans.has_lost_one || has_deleted_one;
        if caravans.upheavals.is_some() && has_begun && !self.is_calm() {
            self.upset_trade(may_publish);
        }
        for (place, name) in NAMES.into_iter().enumerate().filter(|_| !is_over) {
            if let Some(kind) = self
                .next_request(place, may_publish)
                .filter(|_| !self.is_calm())
            {
                self.ask_caravan(name, kind);
            }
        }
        self.count_crates().map(drop)
    }

    pub(crate) fn ask_caravan(&mut self, name: &str, kind: RequestKind) {
        let node = self.node_for_trader(name);
        self.ask_caravan_at(node, name, kind);
    }

    /// The trader follows no redirection, so it asks one of a world's voters if there are any.
    pub(crate) fn node_for_trader(&mut self, name: &str) -> NodeId {
        let world = reprise_directory::find(self.directory(), name);
        let voters = world.map_or(Vec::new(), |it| self.voters(it.id));
        let voter = self.dice.pick_any(&voters).copied();
        voter.unwrap_or_else(|| self.settings.any_node(&mut self.dice))
    }

    pub(crate) fn crates_in(&self, name: &str) -> usize {
        (self.caravan(name)).map_or(0, |it| rows::<u64>(it.1, "cargo").len())
    }

    /// How many of a world's HTTP calls have ended in anything but a sale.
    pub(crate) fn unsold_orders(&self, name: &str) -> usize {
        let notes = self
            .caravan(name)
            .into_iter()
            .flat_map(|it| rows::<(u64, bool, String)>(it.1, "note"));
        notes
            .filter(|it| it.2.contains(": ") && !it.2.ends_with("sold"))
            .count()
    }

    pub(crate) fn ask_caravan_at(&mut self, node: NodeId, name: &str, kind: RequestKind) {
        self.ask_as_trader(node, name, None, kind);
    }

    pub(crate) fn ask_as_trader(
        &mut self,
        node: NodeId,
        name: &str,
        nonce: Option<WorldNonce>,
        kind: RequestKind,
    ) {
        self.ask_as_owner(TRADER, node, name, nonce, kind);
    }

    /// The same, for a script that [awaits](crate::clients::Requests::awaited) the answer.
    pub(crate) fn ask_and_await(
        &mut self,
        node: NodeId,
        name: &str,
        nonce: Option<WorldNonce>,
        kind: RequestKind,
    ) {
        let id = self.requests.await_next();
        self.ask_as_owner(id, node, name, nonce, kind);
    }

    fn ask_as_owner(
        &mut self,
        id: RequestId,
        node: NodeId,
        name: &str,
        nonce: Option<WorldNonce>,
        kind: RequestKind,
    ) {
        let (world, token) = (name.into(), Some(ADMIN_TOKEN.into()));
        let request = Box::new(Request {
            nonce,
            address: None,
            world,
            token,
            kind,
        });
        self.deliver(
            node,
            Mail::Gateway(GatewayId(0), GatewayEvent::Request { id, request }),
        );
    }

    fn next_request(&self, place: usize, may_publish: bool) -> Option<RequestKind> {
        let Some((_, world)) = self.caravan(NAMES[place]).filter(|it| it.1.is_published()) else {
            return may_publish.then(publication);
        };
        let outside = world.outside();
        if outside.secret_names().next().is_none() {
            return Some(order(Order::Secret("shop".into(), Some(SECRET.into()))));
        }
        if !is_stocked(world) {
            return Some(call(
                "stock",
                &json!({"first": place as u64 * CRATES, "count": CRATES}),
            ));
        }
        if outside.outbox.last_number() == 0 && !is_busy(world) {
            let mut peers = [&NAMES[..], &NAMES, &["nowhere", SHOP, "https://other.test"]].concat();
            if self.caravans.iter().any(|it| it.upheavals.is_some()) {
                peers.extend(STALLS);
            }
            let are_all_ready =
                self.caravan_worlds().filter(|it| is_stocked(it.1)).count() == NAMES.len();
            return are_all_ready.then(|| {
                call(
                    "start",
                    &json!({"peers": peers, "every_ms": 30, "left": 200}),
                )
            });
        }
        // This comes last, so that some messages meet a refusal which a repeat of them would not.
        outside
            .accepted()
            .next()
            .is_none()
            .then(|| order(Order::Accept("caravan-*".into(), true)))
    }

    /// Plays the shop, which is slow and often fails, before or after it has taken the order.
    pub(crate) fn fetch(&mut self, node: NodeId, fetch: Fetch) -> Checked {
        let (order, key) = (
            String::from_utf8_lossy(&fetch.request.body).into_owned(),
            fetch.idempotency_key,
        );
        let (name, position) = order.split_once(' ').expect("an order names its world");
        let position = Position(position.parse().expect("and its position"));
        let history = &self.checker.histories[self.caravan(name).expect("it trades").0];
        // A world of a cluster that is still growing may have only one voter.
        let is_committed = history.is_attested_from(position)
            || self.settings.founders < 3 && history.position() >= position;
        require!(
            Promise::Messages,
            is_committed || self.has_trade_been_forfeited(),
            "`{order}` leaves before two copies have attested it"
        );
        require!(
            Promise::Messages,
            fetch.request.url == SHOP && fetch.secrets == [SECRET],
            "`{order}` goes astray"
        );

        let Caravans {
            orders,
            attempts,
            is_closed,
            ..
        } = self.caravans.as_mut().expect("only they call the shop");
        let attempts = attempts.entry(order.clone()).or_default();
        *attempts += 1;
        let may_fail = *attempts <= MAX_SHOP_FAILURES;
        let is_one_to_one = orders.iter().all(|it| (*it.0 == order) == (*it.1 == key));
        require!(
            Promise::Messages,
            is_one_to_one,
            "`{order}` has two keys, or shares {key} with another"
        );
        if orders.insert(order, key).is_some() {
            reached("sim: the shop is sent an order again");
        }
        let fetched = match self.dice.within(0..8) {
            _ if *is_closed => Fetched::Answered(Response::new(503, ""), None),
            0 if may_fail => Fetched::Failed("the connection was reset".into()),
            1 if may_fail => Fetched::Answered(Response::new(503, ""), None),
            _ => Fetched::Answered(Response::new(200, "sold"), None),
        };
        if let Effect::Replicator(event) = fetch.promise.keep(fetched) {
            let time = self.now() + self.dice.millis(1..=300);
            self.schedule(node, time, Internal::Mail(Mail::Replicator(event)));
        }
        Ok(())
    }

    /// Returns the crates that are in some world, each of which must be in only one.
    fn count_crates(&self) -> Checked<BTreeSet<u64>> {
        let mut found = BTreeSet::new();
        for (_, world) in self.caravan_histories() {
            for id in rows::<u64>(world, "cargo") {
                require!(
                    Promise::Messages,
                    found.insert(id),
                    "crate {id} is in two worlds"
                );
            }
            for (_, is_wrong, text) in rows::<(u64, bool, String)>(world, "note") {
                require!(Promise::Messages, !is_wrong, "{text}");
            }
        }
        Ok(found)
    }

    pub(crate) fn owed_to_caravans(&self) -> Option<String> {
        self.caravans.as_ref()?;
        let is_healthy = self.caravan_worlds().all(|it| self.owes_service(it.0));
        (is_healthy && !self.has_trade_been_forfeited() && !self.storm.has_felled_directory)
            .then_some(())?;
        let outside = self.caravan_worlds().find(|it| is_busy(it.1))?.1.outside();
        Some(format!(
            "{} still has {:?} in its outbox",
            outside.address.name,
            Vec::from_iter(outside.outbox.queues())
        ))
    }

    /// The last check of a run.
    pub(crate) fn audit_caravans(&self) -> Checked {
        let is_settled =
            !self.has_trade_been_forfeited() && self.caravan_worlds().all(|it| !is_busy(it.1));
        let Some(caravans) = self.caravans.as_ref().filter(|_| is_settled) else {
            return Ok(());
        };
        let (mut found, mut stocked, mut is_whole) =
            (self.count_crates()?, 0, !caravans.has_lost_one);
        for (realm, world) in self.caravan_histories() {
            if self.is_deleted(realm) && !rows::<u64>(world, "cargo").is_empty() {
                match is_stocked(world) {
                    true => reached("sim: a deleted world's crates are counted"),
                    false => reached("sim: an expired match's crates are counted"),
                }
            }
            stocked += CRATES * u64::from(is_stocked(world));
            // After an accepted loss, even of nothing, a world cannot be sure what it had sent.
            found.extend(
                rows::<u64>(world, "doubt")
                    .into_iter()
                    .filter(|_| world.era() > 0),
            );
            // A world that has no room for a crate that comes back keeps the outcome for its operator.
            is_whole &= world.outside().outbox.failed_count() == 0
                || !self.checker.histories[realm].has_been_capped;
        }
        let found = found.len() as u64;
        let loose_ends = self.caravan_histories().map(|(_, it)| {
            let (outside, doubts) = (it.outside(), rows::<u64>(it, "doubt"));
            (&outside.address.name, doubts, outside.outbox.failed_count())
        });
        require!(
            Promise::Messages,
            found == stocked || !is_whole,
            "{found} of {stocked} crates are left; each world's doubts and failed outcomes are {:?}",
            Vec::from_iter(loose_ends)
        );

        let notes = Vec::from_iter(
            self.caravan_histories()
                .flat_map(|it| rows::<(u64, bool, String)>(it.1, "note")),
        );
        for order in caravans.orders.keys().filter(|_| is_whole) {
            let answers = notes
                .iter()
                .filter(|it| it.2.starts_with(&format!("{order}: ")))
                .count();
            require!(
                Promise::Messages,
                answers == 1,
                "`{order}` has {answers} outcomes"
            );
            reached("sim: crates and orders are counted across worlds");
        }
        Ok(())
    }
}
