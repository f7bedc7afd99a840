//! Predicted reducers that use every kind of read and write, beside others that hold secrets.
//!
//! Whatever a reducer learns goes into its caller's `trace`, so a prediction that reads anything wrongly has
//! the wrong trace. `typescript/` has the same tables and reducers.

#![allow(missing_docs)]

use std::hint::black_box;
use std::sync::atomic::{AtomicU32, Ordering};

use reprise_module::prelude::*;

#[table(public, index(place(x, y)))]
pub struct Cell {
    #[key]
    id: u32,
    #[unique]
    name: String,
    #[index]
    zone: u32,
    #[index]
    mark: Option<u8>,
    x: i16,
    y: i16,
}

#[table(visible = "zone <> 2")]
pub struct Note {
    #[key]
    id: u32,
    #[index]
    zone: u32,
}

#[table(visible = "owner = :caller")]
pub struct Wallet {
    #[key]
    owner: Identity,
    coins: u32,
    trace: u32,
}

#[table(public)]
pub struct Ticket {
    #[key]
    #[auto]
    id: u32,
}

#[table]
pub struct Vault {
    #[key]
    id: u32,
    #[default(String::from("SECRET-in-a-default"))]
    word: String,
    #[due]
    due: Timestamp,
}

fn note(tx: &mut Tx, facts: impl IntoIterator<Item = u32>) -> Result {
    let mut wallet = wallet(tx);
    wallet.trace =
        (facts.into_iter()).fold(wallet.trace + 1, |all, it| (all * 31 + it) % 1_000_003);
    Ok(tx.wallet().upsert(&wallet)?)
}

fn wallet(tx: &Tx) -> Wallet {
    let (owner, coins, trace) = (tx.caller(), 0, 0);
    let empty = Wallet {
        owner,
        coins,
        trace,
    };
    tx.wallet().get(owner).unwrap_or(empty)
}

/// Inserts, updates, upserts or deletes.
#[reducer(predict)]
pub fn put(tx: &mut Tx, how: u8, id: u32, name: String, zone: u32, x: i16, y: i16) -> Result {
    let mark = (zone > 0).then_some((id % 3) as u8);
    let cell = Cell {
        id,
        name,
        zone,
        mark,
        x,
        y,
    };
    let is_done = match how {
        0 => tx.cell().insert(cell).is_ok(),
        1 => tx.cell().update(&cell).is_ok(),
        2 => tx.cell().upsert(&cell).is_ok(),
        3 => tx.cell().delete(id),
        _ => tx.note().upsert(&Note { id, zone }).is_ok(),
    };
    note(tx, [is_done.into()])
}

#[reducer(predict)]
pub fn survey(tx: &mut Tx, how: u8, id: u32, name: String, zone: u32, x: i16, y: i16) -> Result {
    let cells = tx.cell();
    let ids = |cells: &mut dyn Iterator<Item = Cell>| Vec::from_iter(cells.map(|it| it.id));
    let facts = match how {
        0 => ids(&mut cells.get(id).into_iter()),
        1 => ids(&mut cells.by_name().get(name).into_iter()),
        2 => ids(&mut cells.by_zone().equal(zone).iter()),
        3 => ids(&mut cells.by_zone().range(zone..zone + 2).rev()),
        4 => ids(&mut cells.by_place().within(x..=x + 2, y..=y + 2)),
        5 => ids(&mut cells.by_place().equal(x).range(y..).take(2)),
        6 => ids(&mut cells.by_mark().equal(None).iter()),
        7 => ids(&mut cells.by_name().range(name..)),
        8 => vec![cells.by_zone().equal(zone).iter().count_rows() as u32],
        9 => vec![cells.count() as u32],
        10 => Vec::from_iter(tx.note().get(id).map(|it| it.zone)),
        _ => Vec::from_iter(tx.note().by_zone().equal(zone).iter().map(|it| it.id)),
    };
    note(tx, facts)
}

/// It fails after it has written.
#[reducer(predict)]
pub fn earn(tx: &mut Tx, coins: u32, fails: bool) -> Result {
    let mut wallet = wallet(tx);
    wallet.coins += coins;
    tx.wallet().upsert(&wallet)?;
    ensure!(!fails, "PUBLIC-refusal");
    Ok(())
}

#[precomputed(predict)]
static SQUARES: Vec<u32> = (0..100).map(|it| it * it).collect();

/// Does something that a prediction cannot follow, or that must leave nothing behind in memory.
#[reducer(predict)]
pub fn stray(tx: &mut Tx, how: String) -> Result {
    static CALLS: AtomicU32 = AtomicU32::new(0);
    note(tx, [CALLS.fetch_add(1, Ordering::Relaxed), SQUARES[7]])?;
    match &how[..] {
        "roll" => _ = black_box(tx.rng().random::<u8>()),
        "draw" => _ = tx.ticket().insert(Ticket { id: 0 })?,
        "peek" => _ = black_box(tx.vault().get(1)),
        "budget" => _ = black_box(tx.budget_left()),
        "spin" => while black_box(true) {},
        "panic" => panic!("astray"),
        "grow" => _ = black_box(vec![7_u8; 600_000]),
        _ => {}
    }
    Ok(())
}

const PASSWORD: &str = "SECRET-in-a-constant";

#[precomputed]
static LOOT: Vec<String> = vec!["SECRET-in-static-data".to_owned()];

#[derive(reprise_module::Refusal)]
pub enum VaultError {
    SECRETInARefusal,
}

fn secret_helper(word: &str) -> bool {
    word == "SECRET-in-a-helper" || LOOT.iter().any(|it| it == word)
}

#[reducer]
pub fn open_vault(tx: &mut Tx, word: String) -> Result {
    if word != PASSWORD && !secret_helper(&word) {
        Err(VaultError::SECRETInARefusal)?;
    }
    note(tx, [0])
}

#[reducer(timer)]
pub fn seal_vault(_tx: &mut Tx, vault: Vault) {
    log::info!("SECRET-in-a-timer {}", vault.word);
}
