//! The requests about a world's outbox, settings and secrets, and the webhooks that come to it.

mod webhooks;

use std::time::Duration;

use reprise_actor::{OutsideRequest, RequestKind, Ticket, ToExecutor};
use reprise_types::input::{Action, Ancestor};
use reprise_types::outside::{Order, Payload};
use reprise_types::{Error, ErrorCode, Features, Position, Trigger, Type, WorldId, json};
use reprise_world::outside::{Outgoing, Outside};
use serde_json::{Value as Json, json};

use self::webhooks::Scheme;
use crate::steps::Stepped;
use crate::{Api, PendingRequest, Step};

/// How many requests, failed outcomes and queues a description lists.
const MAX_LISTED: usize = 64;
/// A value whose JSON would be longer than this is left out of it.
const MAX_VALUE_TEXT_BYTES: usize = 8 << 10;

/// A webhook's headers go into the log, so those that may hold credentials are left out once it has been verified.
const PRIVATE_HEADERS: [&str; 3] = ["authorization", "proxy-authorization", "cookie"];

impl Api<'_> {
    pub(crate) fn outside(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
        request: &OutsideRequest,
    ) -> Stepped {
        let auth = &self.process.config.auth;
        if auth.is_confined() {
            return self.any_voter(Some(world)).map(Step::Redirect);
        }
        let (order, is_sealed) = match request {
            OutsideRequest::Order(order) => (order, false),
            OutsideRequest::SealedSecret(name, sealed) => {
                (&Order::Secret(name.clone(), Some(sealed.clone())), true)
            }
            _ => return Ok(self.read(world, ticket, pending, ToExecutor::Outside(ticket))),
        };
        // Until the first step of its restore, which would erase the order, only the directory knows what the world is for.
        if self.awaits_restore(world) {
            return match pending.synced == Some(world) {
                true => Err(ErrorCode::Unavailable.because(reprise_world::BEING_RESTORED)),
                false => Ok(self.sync(world, ticket)),
            };
        }
        let bad = |problem| ErrorCode::BadArguments.because(problem);
        let order = match order {
            Order::Secret(name, Some(value)) if !is_sealed => {
                let sealed = auth.seal_secret(&pending.name, name, &String::from_utf8_lossy(value));
                Order::Secret(name.clone(), Some(sealed.into()))
            }
            Order::Webhook(reducer, Some(webhook)) => {
                Scheme::named(&webhook.scheme).map_err(bad)?;
                let catalog = self.catalog(world, pending)?;
                catalog
                    .schema()
                    .triggered(reducer, Trigger::Webhook)
                    .map_err(bad)?;
                order.clone()
            }
            Order::Hold(false) | Order::DropFailed(_) => {
                self.require_nonce(pending, "release or empty its outbox")?;
                order.clone()
            }
            order => order.clone(),
        };
        self.check_reaches_outside(world)?;
        self.propose(world, ticket, pending, Action::Outside(order), Type::UNIT)
    }

    /// Fails unless every copy of the world can read such an input.
    pub(crate) fn check_reaches_outside(&mut self, world: WorldId) -> Result<(), Error> {
        match self.features_of(world).reaches_outside
            || Features::at(self.directory.revision()).reaches_outside
        {
            true => Ok(()),
            false => {
                Err(ErrorCode::Unavailable
                    .because("that needs revision 6; upgrade every node first"))
            }
        }
    }

    /// The executor has shown what a description or a webhook needs.
    pub(crate) fn on_outside(
        &mut self,
        ticket: Ticket,
        pending: PendingRequest,
        position: Position,
        shown: (&Outside, &[Ancestor]),
    ) {
        let stepped = self.step_with(ticket, &pending, position, shown);
        self.act_on(ticket, pending, stepped);
    }

    fn step_with(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        position: Position,
        (outside, ancestors): (&Outside, &[Ancestor]),
    ) -> Stepped {
        let (
            RequestKind::Outside {
                request: OutsideRequest::Webhook(reducer, payload),
                ..
            },
            Some(world),
        ) = (&pending.kind, pending.world)
        else {
            let mut described = self.describe_outside(position, outside);
            described["ancestors"] = ancestors.iter()
                .map(|it| json!({"world": it.name, "nonce": it.nonce.to_string(), "position": it.position, "succession": it.succession}))
                .collect();
            return Ok(Step::Respond(described));
        };
        let id = self.verify(outside, reducer, payload)?;
        // Whoever has seen a delivery can repeat it, so a repeat must not reach the log.
        if outside.has_taken(&id) {
            return Ok(Step::Respond(json!({"position": position, "value": null})));
        }
        let mut payload = payload.clone();
        payload
            .headers
            .retain(|it| !PRIVATE_HEADERS.contains(&it.name.as_str()));
        let order = match self.steady_time() {
            Some(time) => Order::DeliverAt(reducer.clone(), id, payload, time),
            None => Order::Deliver(reducer.clone(), id, payload),
        };
        self.propose(world, ticket, pending, Action::Outside(order), Type::UNIT)
    }

    /// A copy of the directory that is not serving may be days behind, and would make a new delivery seem that old.
    fn steady_time(&mut self) -> Option<Duration> {
        let is_known = Features::at(self.directory.revision()).keeps_steady_time
            && self.host.route(WorldId::DIRECTORY).refusal().is_none();
        is_known.then(|| reprise_directory::steady_time(self.directory.tables()))
    }

    /// Returns the id of a genuine delivery.
    fn verify(
        &self,
        outside: &Outside,
        reducer: &str,
        payload: &Payload,
    ) -> Result<[u8; 16], Error> {
        let Some((_, webhook)) = outside.webhooks().find(|it| it.0 == reducer) else {
            let problem =
                format!("there is no webhook `{reducer:.64}`; open it with `reprise webhook set`");
            return Err(ErrorCode::UnknownPath.because(problem));
        };
        let unready = |problem| ErrorCode::Unavailable.because(problem);
        let secret = self.secret(outside, &webhook.secret);
        let secret =
            secret.ok_or_else(|| unready("this webhook's secret has not been set".to_owned()))?;
        let scheme = Scheme::named(&webhook.scheme).map_err(unready)?;
        let id = scheme
            .verify(&secret, payload, self.wall)
            .map_err(|it| ErrorCode::Unauthenticated.because(it))?;
        let hash = blake3::Hasher::new()
            .update(reducer.as_bytes())
            .update(b"/")
            .update(&id)
            .finalize();
        Ok(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"))
    }

    fn secret(&self, outside: &Outside, name: &str) -> Option<String> {
        let (auth, sealed) = (&self.process.config.auth, outside.sealed_secret(name)?);
        auth.open_secret(&outside.address.name, name, sealed)
            .map(|it| it.0)
    }

    fn describe_outside(&self, position: Position, outside: &Outside) -> Json {
        let outbox = &outside.outbox;
        let queues = outbox.queues().take(MAX_LISTED).map(|(name, it)| {
            let oldest = outbox.after(name, 0).next().map(|it| it.sent_at);
            json!({"to": name, "waiting": it.count, "bytes": it.bytes, "oldest": oldest})
        });
        let waiting = outbox.queues().flat_map(|it| outbox.after(it.0, 0));
        let failed = outbox.failed().take(MAX_LISTED).map(|it| {
            let mut shown = describe_request(&it.outgoing);
            shown["error"] = it.error.clone().into();
            shown
        });
        let secrets = outside
            .secret_names()
            .map(|it| json!({"name": it, "usable": self.secret(outside, it).is_some()}));
        let webhooks = outside
            .webhooks()
            .map(|(name, it)| json!({"reducer": name, "scheme": it.scheme, "secret": it.secret}));
        json!({
            "position": position,
            "outbox": summary(outside),
            "queues": queues.collect::<Json>(),
            "requests": waiting.take(MAX_LISTED).map(describe_request).collect::<Json>(),
            "failed": failed.collect::<Json>(),
            "nonce": outside.address.nonce.to_string(),
            "peers": peers(outside),
            "more_peers": outside.correspondents().nth(MAX_LISTED).is_some() || outbox.queues().nth(MAX_LISTED).is_some(),
            "accepts": Vec::from_iter(outside.accepted()),
            "settings": outside.settings().map(|it| json!({"name": it.0, "value": it.1})).collect::<Json>(),
            "secrets": secrets.collect::<Json>(),
            "webhooks": webhooks.collect::<Json>(),
        })
    }
}

/// What a world's status says of its outbox.
pub(crate) fn summary(outside: &Outside) -> Json {
    let mut shown = json!(outside.totals);
    shown["held"] = outside.is_held.into();
    shown["waiting"] = outside.outbox.waiting().into();
    shown["failed"] = outside.outbox.failed_count().into();
    shown
}

/// How many messages have passed between the world and each of those that it has last heard from.
fn peers(outside: &Outside) -> Json {
    let mut peers = Vec::from_iter(outside.correspondents());
    peers.sort_unstable_by_key(|it| (std::cmp::Reverse(it.1.heard_at), it.0));
    let shown = peers.iter().take(MAX_LISTED).map(|(nonce, it)| {
        json!({"world": it.name, "nonce": nonce.to_string(), "position": it.position, "received": it.received, "delivered": it.delivered})
    });
    shown.collect()
}

fn describe_request(outgoing: &Outgoing) -> Json {
    let request = &outgoing.request;
    let text = json::write_packed(
        &request.value.ty,
        &request.value.packed,
        MAX_VALUE_TEXT_BYTES,
    );
    json!({
        "id": outgoing.number,
        "time": outgoing.sent_at,
        "to": request.target.destination(),
        "what": request.target.to_string(),
        "then": request.then,
        "value": text.ok().and_then(|it| serde_json::from_slice::<Json>(&it).ok()),
    })
}
