//! Reaching beyond the world: messages to other worlds, HTTP calls and settings.
//!
//! Each table adds a method of its own name to [`Tx`], so these avoid the names that tables are likely to have.

use reprise_types::outside::{HttpRequest, Request, Target, TypedValue, operation};
use reprise_types::{Data, wire};

use crate::{Result, Tx, host};

impl Tx {
    /// This world's name.
    pub fn world_name(&self) -> String {
        host::outside(operation::WORLD_NAME, &[]).unwrap_or_default()
    }

    /// In a `message` reducer, the world that sent it. In an `outcome` reducer, the world or the host
    /// that it was sent to.
    pub fn sent_by(&self) -> Option<String> {
        host::outside(operation::SENDER, &[])
    }

    /// What `reprise setting set` has given this name.
    pub fn read_setting(&self, name: &str) -> Option<String> {
        host::outside(operation::SETTING, name.as_bytes())
    }

    /// Has a world's `message` reducer run once with this value, if the transaction commits. Messages
    /// to one world run in order. It fails if the message is too large, or the outbox is full.
    pub fn send(&self, world: &str, reducer: &str, message: &impl Data) -> Result {
        request(to_world(world, reducer), TypedValue::of(message), None)
    }

    /// The same, and this module's `outcome` reducer `then` is later given the message and its
    /// [`Outcome`](crate::Outcome).
    pub fn send_then(&self, world: &str, reducer: &str, message: &impl Data, then: &str) -> Result {
        request(
            to_world(world, reducer),
            TypedValue::of(message),
            Some(then),
        )
    }

    /// Has an HTTP call made at least once, if the transaction commits. Every attempt has the same
    /// `Idempotency-Key` header.
    pub fn call_http(&self, call: HttpRequest) -> Result {
        request(Target::Http(call), TypedValue::of(&()), None)
    }

    /// The same, and this module's `outcome` reducer `then` is later given `context` and an
    /// `Outcome<Response>`.
    pub fn call_http_then(&self, call: HttpRequest, context: &impl Data, then: &str) -> Result {
        request(Target::Http(call), TypedValue::of(context), Some(then))
    }
}

fn to_world(name: &str, reducer: &str) -> Target {
    let (name, reducer) = (name.to_owned(), reducer.to_owned());
    Target::World { name, reducer }
}

fn request(target: Target, value: TypedValue, then: Option<&str>) -> Result {
    let then = then.map(str::to_owned);
    let refusal = host::outside(
        operation::SEND,
        &wire::encode(&Request {
            target,
            then,
            value,
        }),
    );
    refusal.map_or(Ok(()), |it| Err(it.into()))
}
