//! The inputs by which a world hears from beyond itself. Each is safe to log late or twice.

use serde::{Deserialize, Serialize};

use super::{Outcome, Payload, Response, TypedValue};
use crate::{Bytes, Position, Timestamp, WorldId};

/// One history of a world. A restore makes another, even under the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Address {
    pub name: String,
    pub id: WorldId,
    pub nonce: u64,
}

impl Address {
    /// A history that no world of this name has, so that what is bound to it never leaves.
    pub fn nowhere(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            id: WorldId::DIRECTORY,
            nonce: u64::MAX,
        }
    }
}

/// A random name for one run of requests to one destination. A world draws new ones after a restore or an
/// accepted loss, since its numbers may then have gone back. So no two requests share a stream and a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(pub [u8; 16]);

/// What a primary logs for its world.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum OutsideInput {
    /// Tells the world who it is.
    Identify(Address),
    /// Fixes which history gets the messages for a name, up to a number, that have none yet. No message
    /// leaves before that. With `None`, there is no such world.
    Bind {
        name: String,
        through: u64,
        to: Option<Address>,
    },
    /// A history has been deleted, so the messages that are bound to it will never be answered.
    Gone(Address),
    /// Messages from another world.
    Parcel(Parcel),
    /// What became of messages to another world.
    Receipt(Receipt),
    /// What became of an HTTP call.
    Fetched {
        destination: String,
        number: u64,
        outcome: Outcome<Response>,
    },
    /// Replaces a secret's seal by one of the cluster's present key, unless it has been set anew.
    Reseal {
        name: String,
        old: Bytes,
        new: Bytes,
    },
    /// For a short while, binds the new messages for this history's name as they are made, which saves them a commit.
    Route(Address),
    /// Ends that early, since the history has been deleted. What is already bound may still have a receipt to come.
    CloseRoute(Address),
    /// An [emptied](Parcel::emptied) parcel. Its messages are refused, unless their sender has been accepted by now.
    /// Then nothing happens, and the sender repeats them. From revision 7.
    Unaccepted(Parcel),
    /// As `Gone`, for a history that is known to have taken no more than its receipt says. From revision 7.
    Ended {
        receipt: Receipt,
        /// It may have forgotten taking the messages that were sent up to then.
        doubtful_through: Option<Timestamp>,
    },
    /// As `Parcel`, for messages that the named world's timers have caused, however many worlds lie between. From revision 7.
    Routine(Parcel, WorldId),
    /// Binds to a later life of their receiver's line the messages for a name that are bound to the history with this
    /// nonce. That life may have another name. If it ended in an earlier cluster, it has the directory's id. From revision 8.
    Follow {
        name: String,
        from: u64,
        to: Address,
    },
    /// Settles messages for this name, whose receiver has been restored under another. From revision 8.
    Renamed(String, Settlement),
}

/// What a sender learns of the messages that are bound to one history. Each is as the [`OutsideInput`] of its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Settlement {
    Receipt(Receipt),
    Ended {
        receipt: Receipt,
        doubtful_through: Option<Timestamp>,
    },
    Gone(Address),
}

impl Settlement {
    /// The history that it tells of.
    pub fn receiver(&self) -> &Address {
        match self {
            Self::Receipt(receipt) | Self::Ended { receipt, .. } => &receipt.from,
            Self::Gone(address) => address,
        }
    }

    /// The input for the messages that were sent to this name.
    pub fn into_input(self, name: &str) -> OutsideInput {
        match self {
            _ if self.receiver().name != name => OutsideInput::Renamed(name.to_owned(), self),
            Self::Receipt(receipt) => OutsideInput::Receipt(receipt),
            Self::Ended {
                receipt,
                doubtful_through,
            } => OutsideInput::Ended {
                receipt,
                doubtful_through,
            },
            Self::Gone(address) => OutsideInput::Gone(address),
        }
    }
}

/// What a restore tells a new world of where it comes from. One that is told nothing takes itself for a fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// Whether it is a fork after all, as when it takes a fork's place or is a fork's match.
    pub is_fork: bool,
    /// The unbound messages with higher numbers have left in no history that counts. With `None`, any may have.
    pub unsent_after: Option<u64>,
}

impl OutsideInput {
    /// The messages that it brings to be run, if any.
    pub fn parcel(&self) -> Option<&Parcel> {
        match self {
            Self::Parcel(parcel) | Self::Routine(parcel, _) => Some(parcel),
            _ => None,
        }
    }
}

impl From<OutsideInput> for crate::input::Input {
    fn from(input: OutsideInput) -> Self {
        Self::Outside(Box::new(input))
    }
}

/// Consecutive messages from one world to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// The sender.
    pub from: Address,
    /// A position at which the sender had all of these in its outbox.
    pub position: Position,
    /// The nonce of the history that they are bound to.
    pub to: u64,
    /// What their numbers count in.
    pub stream: StreamId,
    /// The sender needs no outcome up to this number.
    pub acknowledged: u64,
    /// The message that must have been taken before these, or 0.
    pub after: u64,
    /// In order. A parcel with none is never logged, and only asks the receiver's primary for a sign of life.
    pub messages: Vec<Message>,
}

impl Parcel {
    /// The same with only the messages' numbers, which is all that refusing them takes.
    pub fn emptied(&self) -> Self {
        let empty = |it: &Message| Message {
            reducer: String::new(),
            value: TypedValue::of(&()),
            ..*it
        };
        Self {
            from: self.from.clone(),
            messages: self.messages.iter().map(empty).collect(),
            ..*self
        }
    }
}

/// One message of a [`Parcel`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Message {
    pub number: u64,
    pub sent_at: Timestamp,
    pub reducer: String,
    pub value: TypedValue,
}

/// A receiver's account of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Receipt {
    pub from: Address,
    /// Where the receiver stood.
    pub position: Position,
    pub stream: StreamId,
    pub outcomes: Outcomes,
}

/// What a receiver has done with a stream's messages. Deliveries take no room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcomes {
    /// The outcomes up to this number have been forgotten.
    pub acknowledged: u64,
    /// No message up to this number runs any more.
    pub last: u64,
    /// The first and last numbers of each run of messages that were not delivered, in order.
    pub exceptions: Vec<(u64, u64, Outcome)>,
}

impl Outcomes {
    /// What became of a message, if it has been taken.
    pub fn of(&self, number: u64) -> Option<Outcome> {
        if number <= self.acknowledged {
            let reason = "its outcome went to a history of this world that has been given up";
            return Some(Outcome::Unknown(reason.into()));
        }
        let exception = self
            .exceptions
            .iter()
            .find(|it| (it.0..=it.1).contains(&number));
        (number <= self.last).then(|| exception.map_or(Outcome::Delivered(()), |it| it.2.clone()))
    }

    /// Notes the outcome of the next message.
    pub fn push(&mut self, number: u64, outcome: Outcome) {
        match self.exceptions.last_mut() {
            Some((_, end, same)) if *end == self.last && *same == outcome => *end = number,
            _ if outcome == Outcome::Delivered(()) => {}
            _ => self.exceptions.push((number, number, outcome)),
        }
        self.last = number;
    }

    /// Forgets the outcomes up to a number.
    pub fn acknowledge(&mut self, number: u64) {
        self.acknowledged = self.acknowledged.max(number);
        self.last = self.last.max(number);
        self.exceptions.retain(|it| it.1 > number);
    }
}

/// What an administrator can ask of a world's dealings with the outside. A value of `None` removes the name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Whether to take messages from the world of this name, or with a final `*`, from all that begin so.
    Accept(String, bool),
    /// Sets a text that reducers can read.
    Setting(String, Option<String>),
    /// Sets a secret, which is already sealed.
    Secret(String, Option<Bytes>),
    /// Opens the route to a webhook reducer.
    Webhook(String, Option<Webhook>),
    /// Holds the outbox, or releases it.
    Hold(bool),
    /// Runs again the reducers that failed to take the outcomes of the requests with these numbers.
    RetryFailed(Vec<u64>),
    /// Forgets those outcomes.
    DropFailed(Vec<u64>),
    /// Runs a webhook reducer, unless it has taken a delivery with this id. A node has checked the signature.
    Deliver(String, [u8; 16], Payload),
    /// The same, with the cluster's steady time, which leaves out outages and leaps of the clocks. From revision 8.
    DeliverAt(String, [u8; 16], Payload, std::time::Duration),
}

impl Order {
    /// The reducer, the id and the request, if it delivers a webhook.
    pub fn delivery(&self) -> Option<(&str, [u8; 16], &Payload)> {
        match self {
            Self::Deliver(reducer, id, payload) | Self::DeliverAt(reducer, id, payload, _) => {
                Some((reducer, *id, payload))
            }
            _ => None,
        }
    }
}

/// How a provider signs its webhooks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Webhook {
    /// The name of a scheme that nodes know.
    pub scheme: String,
    /// The name of the world's secret.
    pub secret: String,
}
