//! Selling gold for money.
//!
//! The world asks a payment service to charge the player. The service says that it has either in its
//! answer or later by a webhook, and perhaps in both, so the gold is tied to the purchase's row.

#![allow(missing_docs)]

use lanternfall::*;
use reprise_module::prelude::*;
use reprise_module::{HttpRequest, Outcome, Payload, Response};
use serde_json::{Value, json};

pub const GOLD_PER_PURCHASE: u64 = 500;
const PRICE_CENTS: u32 = 199;

/// A purchase that has been neither paid nor declined.
#[table(visible = "buyer = :caller")]
#[derive(Debug, PartialEq)]
pub struct Purchase {
    /// The position of its transaction. Unlike an `#[auto]` number, a restore never gives that out again.
    #[key]
    pub id: u64,
    #[unique]
    pub buyer: Identity,
}

/// `card` is the token that the service's own form gave to the client.
#[reducer]
pub fn buy_gold(tx: &mut Tx, card: String) -> Result<u64> {
    let url = tx.read_setting("shop_url").ok_or("the shop is closed")?;
    let (id, buyer) = (tx.log_position().0, tx.caller());
    ensure!(tx.purse().get(buyer).is_some(), "no such player");
    ensure!(card.len() <= 200, "bad card");
    ensure!(
        tx.purchase().insert(Purchase { id, buyer }).is_ok(),
        "your last purchase is still open"
    );

    let charge =
        json!({"region": tx.world_name(), "purchase": id, "card": card, "cents": PRICE_CENTS});
    let call = HttpRequest::post(&url)
        .secret_header("authorization", "Bearer ", "shop_key")
        .body("application/json", charge.to_string());
    tx.call_http_then(call, &id, "charged").map(|()| id)
}

#[reducer(outcome)]
pub fn charged(tx: &mut Tx, purchase: u64, outcome: Outcome<Response>) -> Result {
    match outcome {
        Outcome::Delivered(Response { status: 200, .. }) => close(tx, purchase, true),
        Outcome::Delivered(Response {
            status: 400..=404, ..
        })
        | Outcome::Refused(_) => close(tx, purchase, false),
        // The player may have been charged, so the purchase waits for the webhook.
        Outcome::Delivered(_) | Outcome::Unknown(_) => Ok(()),
    }
}

/// The node has checked the service's signature.
#[reducer(webhook)]
pub fn payment(tx: &mut Tx, request: Payload) -> Result {
    let event: Value = serde_json::from_slice(&request.body).map_err(reprise_module::Error::new)?;
    ensure!(
        event["region"] == tx.world_name(),
        "that is another region's purchase"
    );
    close(
        tx,
        event["purchase"].as_u64().ok_or("no purchase is named")?,
        event["paid"] == true,
    )
}

fn close(tx: &mut Tx, id: u64, is_paid: bool) -> Result {
    let purchase = tx.purchase().get(id);
    tx.purchase().delete(id);
    match purchase {
        Some(Purchase { buyer, .. }) if is_paid => mint(tx, buyer, GOLD_PER_PURCHASE),
        _ => Ok(()),
    }
}

pub(crate) fn mint(tx: &mut Tx, owner: Identity, gold: u64) -> Result {
    let mut purse = Purse::of(tx, owner);
    purse.gold += gold;
    tx.purse().update(&purse)?;
    Ledger::record(tx, |ledger| ledger.gold_minted += gold).map(drop)
}
