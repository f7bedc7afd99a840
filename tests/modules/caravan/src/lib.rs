//! Worlds that pass numbered crates to each other. A crate must always be in exactly one of them, or
//! on its way. What should never happen is recorded and not refused, so that a check finds it.

#![allow(missing_docs)]

use reprise_module::prelude::*;
use reprise_module::{HttpRequest, Outcome, Payload, Response};

/// A receiver refuses every shipment whose number divides by this.
pub const UNLUCKY: u64 = 7;

#[table(public)]
#[derive(Debug, PartialEq)]
pub struct Cargo {
    #[key]
    pub id: u64,
}

/// A crate whose shipment ended as unknown.
#[table(public)]
#[derive(Debug, PartialEq)]
pub struct Doubt {
    #[key]
    pub id: u64,
}

/// The numbers of the last shipments to and from another world.
#[table(public)]
#[derive(Default)]
pub struct Route {
    #[key]
    pub peer: String,
    pub sent: u64,
    pub received: u64,
}

#[table(public)]
#[derive(Debug, PartialEq)]
pub struct Note {
    #[key]
    #[auto]
    pub id: u64,
    pub is_wrong: bool,
    pub text: String,
}

/// Ships a crate at each tick, so that a test needs no players.
#[table]
pub struct Trade {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[every]
    pub every: Duration,
    pub left: u32,
    pub peers: Vec<String>,
}

#[derive(Data)]
pub struct Shipment {
    pub id: u64,
    pub number: u64,
}

#[reducer(init)]
pub fn init(tx: &mut Tx) -> Result {
    note(tx, false, format!("founded as {}", tx.world_name()))
}

#[reducer(owner)]
pub fn stock(tx: &mut Tx, first: u64, count: u64) -> Result {
    // A world is stocked once, however late a repeat of the call comes.
    let mark = Route {
        peer: "(stocked)".into(),
        ..Route::default()
    };
    if tx.route().insert(mark).is_ok() {
        for id in first..first + count {
            tx.cargo().insert(Cargo { id })?;
        }
    }
    Ok(())
}

#[reducer(owner)]
pub fn start(tx: &mut Tx, peers: Vec<String>, every_ms: u64, left: u32) -> Result {
    let (id, due, every) = (0, tx.time(), Duration::from_millis(every_ms));
    Ok(tx.trade().upsert(&Trade {
        id,
        due,
        every,
        left,
        peers,
    })?)
}

#[reducer(timer)]
pub fn tick(tx: &mut Tx, fired: Trade) -> Result {
    let mut trade = tx.trade().get(fired.id).ok_or("trade has stopped")?;
    if trade.left == 0 {
        tx.trade().delete(trade.id);
        return Ok(());
    }
    trade.left -= 1;
    tx.trade().update(&trade)?;
    let to = trade
        .peers
        .swap_remove(tx.rng().random_range(0..fired.peers.len()));
    // A world may have run out of crates.
    _ = if to.contains('/') {
        buy(tx, to)
    } else {
        ship(tx, to)
    };
    Ok(())
}

#[reducer]
pub fn ship(tx: &mut Tx, to: String) -> Result {
    let Cargo { id } = tx.cargo().iter().next().ok_or("there is no crate here")?;
    let mut route = route_to(tx, to);
    route.sent += 1;
    tx.send_then(
        &route.peer,
        "arrive",
        &Shipment {
            id,
            number: route.sent,
        },
        "shipped",
    )?;
    tx.cargo().delete(id);
    Ok(tx.route().upsert(&route)?)
}

#[reducer]
pub fn ship_and_fail(tx: &mut Tx, to: String) -> Result {
    ship(tx, to)?;
    bail!("it thought better of it")
}

/// Sends a blob to any reducer, and asks for no outcome.
#[reducer(budget_us = 5000)]
pub fn send_blob(tx: &mut Tx, to: String, reducer: String, bytes: u32) -> Result {
    tx.send(&to, &reducer, &Blob(vec![0; bytes as usize]))
}

#[reducer(message)]
pub fn arrive(tx: &mut Tx, shipment: Shipment) -> Result {
    let Shipment { id, number } = shipment;
    ensure!(!number.is_multiple_of(UNLUCKY), "that number is unlucky");
    let mut route = route_to(tx, tx.sent_by().ok_or("a message has a sender")?);
    if std::mem::replace(&mut route.received, number) >= number {
        note(
            tx,
            true,
            format!("shipment {number} from {} is out of order", route.peer),
        )?;
    }
    tx.route().upsert(&route)?;
    store(tx, id)
}

#[reducer(outcome)]
pub fn shipped(tx: &mut Tx, shipment: Shipment, outcome: Outcome) -> Result {
    ensure!(tx.read_setting("broken").is_none(), "the books are closed");
    match outcome {
        Outcome::Delivered(()) => Ok(()),
        Outcome::Refused(_) => store(tx, shipment.id),
        Outcome::Unknown(_) => Ok(tx.doubt().upsert(&Doubt { id: shipment.id })?),
    }
}

/// Its body is the transaction's position, which no other call of this world has.
#[reducer]
pub fn buy(tx: &mut Tx, url: String) -> Result {
    let order = format!("{} {}", tx.world_name(), tx.log_position());
    let call = HttpRequest::post(&url).secret_header("authorization", "Bearer ", "shop");
    tx.call_http_then(call.body("text/plain", order.clone()), &order, "bought")
}

#[reducer(outcome)]
pub fn bought(tx: &mut Tx, order: String, outcome: Outcome<Response>) -> Result {
    let text = match outcome {
        Outcome::Delivered(it) => format!(
            "{} {}",
            it.status,
            String::from_utf8_lossy(&it.payload.body)
        ),
        Outcome::Refused(reason) => format!("refused: {reason}"),
        Outcome::Unknown(reason) => format!("unknown: {reason}"),
    };
    note(tx, false, format!("{order}: {text}"))
}

#[reducer(webhook)]
pub fn paid(tx: &mut Tx, request: Payload) -> Result {
    ensure!(tx.read_setting("broken").is_none(), "the books are closed");
    note(
        tx,
        false,
        format!("paid {}", String::from_utf8_lossy(&request.body)),
    )
}

fn route_to(tx: &Tx, peer: String) -> Route {
    tx.route().get(peer.as_str()).unwrap_or(Route {
        peer,
        ..Route::default()
    })
}

fn store(tx: &mut Tx, id: u64) -> Result {
    match tx.cargo().insert(Cargo { id }) {
        Ok(_) => Ok(()),
        Err(_) => note(tx, true, format!("crate {id} is here twice")),
    }
}

fn note(tx: &mut Tx, is_wrong: bool, text: String) -> Result {
    Ok(tx
        .note()
        .insert(Note {
            id: 0,
            is_wrong,
            text,
        })
        .map(drop)?)
}
