//! A world's dealings with everything beyond it: its outbox, what it has taken from other worlds, and
//! its settings. All of it is replicated and hashed, and a copy of it costs a few pointers.

mod final_receipts;
mod hashed_map;
mod hearing;
mod inbox;
mod outbox;
mod parcels;
mod restoring;
mod webhooks;

use reprise_sandbox::Surroundings;
use reprise_types::outside::{Address, Order, Provenance, Webhook};
use reprise_types::{Bytes, Timestamp, WorldId, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

pub use self::final_receipts::{final_receipt, final_receipts_nonce};
use self::hashed_map::HashedMap;
pub use self::hearing::{BIRTH, Correspondent, Dealing, Dealings, END};
pub use self::inbox::Inboxes;
pub use self::outbox::{FailedOutcome, Outbox, Outgoing, Queue};
pub(crate) use self::outbox::{draw_stream, stream_to};
pub use self::restoring::RESTORE_SETTING;
pub(crate) use self::webhooks::Aging;
use self::webhooks::Deliveries;
use crate::limits::{MAX_ROUTES, MAX_SETTING_BYTES, MAX_SETTINGS, ROUTE_LIFETIME};

/// See the [module](self).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outside {
    /// Who this world is. It is the default until a primary has said.
    pub address: Address,
    /// Whether nothing may leave, as after a restore.
    pub is_held: bool,
    /// What waits to be sent, or for its outcome.
    pub outbox: Outbox,
    /// How far the messages of each sender have been taken.
    pub inboxes: Inboxes,
    /// Counts since the world began.
    pub totals: Totals,
    accepted: HashedMap<String, ()>,
    settings: HashedMap<String, String>,
    secrets: HashedMap<String, Bytes>,
    webhooks: HashedMap<String, Webhook>,
    pub(crate) deliveries: Deliveries,
    /// By the nonces of their histories.
    correspondents: HashedMap<u64, Correspondent>,
    /// For the names of busy receivers, the history that new messages are bound to, and until when.
    routes: HashedMap<String, (Address, Timestamp)>,
    /// During a restore that brings an outbox, the nonce of the history that it comes from.
    predecessor: Option<u64>,
    /// A snapshot has this in a section of its own.
    #[serde(skip)]
    pub(crate) lineage: Lineage,
    /// What a replayed state is to tell its successor. It is no part of the state.
    #[serde(skip)]
    bequest: Option<Provenance>,
}

/// What a world knows of its place among the others, from revision 8.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub(crate) newest_heard: WorldId,
    /// See [`Outside::is_fork`].
    pub(crate) is_fork: bool,
    /// Whether its outbox is held and nothing has said if it is a fork, as before revision 8. Its matches are held too,
    /// but none of them expires with its messages. A restore begins with both of these set.
    pub(crate) may_be_fork: bool,
    /// As in [`Provenance`].
    pub(crate) unsent_after: Option<u64>,
}

/// How much has passed between a world and the outside.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Totals {
    pub delivered: u64,
    pub refused: u64,
    pub unknown: u64,
    /// The messages of other worlds that have been run or refused here.
    pub received: u64,
    pub webhooks: u64,
}

impl Outside {
    /// It is 0 until anything has been set.
    pub(crate) fn hash(&self) -> u128 {
        let maps = [
            self.outbox.hash(),
            self.inboxes.hash(),
            self.accepted.hash(),
            self.settings.hash(),
            self.secrets.hash(),
            self.webhooks.hash(),
            self.deliveries.hash(),
            self.correspondents.hash(),
            self.routes.hash(),
            self.predecessor.map_or(0, u128::from),
        ];
        let rest = (&self.address, self.is_held, self.totals);
        let hash = match maps == [0; 10] && rest == (&Address::default(), false, Totals::default())
        {
            true => 0,
            false => xxh3_128(&wire::encode(&(maps, rest))),
        };
        match self.lineage == Lineage::default() {
            true => hash,
            false => xxh3_128(&wire::encode(&(hash, self.lineage))),
        }
    }

    /// Whether the world is a fork or another copy, or a match of one, whose outbox has never been released.
    pub fn is_fork(&self) -> bool {
        self.lineage.is_fork
    }

    /// Whether everything is still what was hashed.
    pub(crate) fn is_sound(&self) -> bool {
        self.outbox.is_sound()
            && self.inboxes.is_sound()
            && self.accepted.is_sound()
            && self.settings.is_sound()
            && self.secrets.is_sound()
            && self.webhooks.is_sound()
            && self.deliveries.is_sound()
            && self.correspondents.is_sound()
            && self.routes.is_sound()
    }

    /// About how much memory it all takes. Every copy gets the same figure.
    pub fn bytes(&self) -> u64 {
        self.outbox.bytes()
            + self.inboxes.by_stream.bytes()
            + self.accepted.bytes()
            + self.settings.bytes()
            + self.secrets.bytes()
            + self.webhooks.bytes()
            + self.deliveries.bytes()
            + self.correspondents.bytes()
    }

    /// The names that have a route, which may have expired.
    pub fn routed_names(&self) -> impl Iterator<Item = &String> {
        self.routes.iter().map(|it| it.0)
    }

    pub(crate) fn open_route(&mut self, to: &Address, now: Timestamp) {
        self.routes
            .insert(to.name.clone(), (to.clone(), now + ROUTE_LIFETIME));
        self.routes.evict(MAX_ROUTES, |it| it.1);
    }

    pub(crate) fn close_route(&mut self, name: &str) {
        self.routes.remove(&name.to_owned());
    }

    /// What a message that is made now is bound to. It may not overtake one that has yet to be bound.
    pub(crate) fn binding_for(&self, name: &str, now: Timestamp) -> Option<Address> {
        let (to, until) = self.routes.get(name)?;
        (now < *until && !self.is_held && self.outbox.is_all_bound(name)).then(|| to.clone())
    }

    /// Rises whenever the world has something new to tell the outside. It is 0 for a world that never had.
    pub fn news(&self) -> u64 {
        self.outbox
            .last_number()
            .saturating_add(self.totals.received)
    }

    /// The names and patterns of the worlds that may send messages here.
    pub fn accepted(&self) -> impl Iterator<Item = &String> {
        self.accepted.iter().map(|it| it.0)
    }

    /// Whether messages from this world may run here.
    pub fn accepts(&self, sender: &Address) -> bool {
        *sender == self.address
            || self
                .accepted()
                .any(|it| reprise_directory::covers(std::slice::from_ref(it), &sender.name))
    }

    /// The settings, by name.
    pub fn settings(&self) -> impl Iterator<Item = (&String, &String)> {
        self.settings.iter()
    }

    /// Whether it has any of what a world may be told before it has a module.
    pub(crate) fn has_orders(&self) -> bool {
        let names = self.settings().map(|it| it.0);
        (names
            .chain(self.secret_names())
            .chain(self.accepted())
            .next())
        .is_some()
    }

    /// The names of the secrets.
    pub fn secret_names(&self) -> impl Iterator<Item = &String> {
        self.secrets.iter().map(|it| it.0)
    }

    /// A secret, sealed.
    pub fn sealed_secret(&self, name: &str) -> Option<&Bytes> {
        self.secrets.get(name)
    }

    /// The open webhooks, by the names of their reducers.
    pub fn webhooks(&self) -> impl Iterator<Item = (&String, &Webhook)> {
        self.webhooks.iter()
    }

    /// Whether the webhook delivery with this id has run.
    pub fn has_taken(&self, delivery: &[u8; 16]) -> bool {
        self.deliveries.has(delivery)
    }

    /// The state after an order that runs no reducer.
    pub(crate) fn configured(&self, order: &Order) -> Result<Self, String> {
        let mut next = self.clone();
        match order.clone() {
            Order::Accept(pattern, is_on) => next.accepted.set(pattern, is_on.then_some(())),
            Order::Setting(name, value) => next.settings.set(name, value),
            Order::Secret(name, sealed) => {
                next.secrets
                    .set(name, sealed.as_deref().map(Bytes::copy_from_slice));
            }
            Order::Webhook(reducer, webhook) => next.webhooks.set(reducer, webhook),
            Order::Hold(is_held) => {
                next.is_held = is_held;
                next.lineage.is_fork &= is_held;
                next.lineage.may_be_fork &= is_held;
            }
            Order::RetryFailed(_)
            | Order::DropFailed(_)
            | Order::Deliver(..)
            | Order::DeliverAt(..) => {}
        }
        let count =
            next.accepted.len() + next.settings.len() + next.secrets.len() + next.webhooks.len();
        if count > MAX_SETTINGS {
            return Err(format!(
                "a world has at most {MAX_SETTINGS} settings, secrets, senders and webhooks"
            ));
        }
        if wire::Size::of(order).bytes > MAX_SETTING_BYTES {
            return Err(format!(
                "a setting or a secret takes at most {MAX_SETTING_BYTES} bytes"
            ));
        }
        Ok(next)
    }
}

impl Surroundings for Outside {
    fn name(&self) -> &str {
        &self.address.name
    }

    fn setting(&self, name: &str) -> Option<&str> {
        self.settings.get(name).map(String::as_str)
    }

    fn has_secret(&self, name: &str) -> bool {
        self.secrets.get(name).is_some()
    }

    fn check_room(
        &self,
        destination: &str,
        count: usize,
        bytes: usize,
        capacity: u64,
    ) -> Result<(), String> {
        self.outbox
            .check_room(destination, count as u64, bytes as u64, capacity)
    }
}
