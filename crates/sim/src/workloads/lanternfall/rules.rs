//! Lanternfall's rules, written again from its README.
//!
//! A failed transaction is thrown away whole, so checks and effects can come in any order.

use std::time::Duration;

use lanternfall::tables::*;
use reprise_types::{Blob, Data, FailureKind, Identity, Value};

use super::typed::{all, change, emit, get, put, remove, value};
use crate::model::{State, Transaction};
use crate::workloads::ensure;

const REFUSED: FailureKind = FailureKind::Error;

type Outcome<T = ()> = Result<T, FailureKind>;

/// Runs the named reducer on its packed arguments.
pub(super) fn run(tx: &mut Transaction, reducer: &str, packed: &[u8]) -> Outcome<Value> {
    fn with<A: Data, R: Data>(packed: &[u8], rule: impl FnOnce(A) -> Outcome<R>) -> Outcome<Value> {
        let arguments = A::from_packed(packed).expect("the arguments were checked");
        rule(arguments).map(|result| value(&result))
    }

    match reducer {
        "init" => with(packed, |()| init(&mut tx.state)),
        "configure" => with(packed, |rules| configure(&mut tx.state, rules)),
        "set_vein" => with(packed, |(id, ore)| set_vein(&mut tx.state, id, ore)),
        "refill" => with(packed, |timer: Respawn| {
            let ore = rules(&tx.state).vein_ore;
            set_vein(&mut tx.state, timer.vein, ore)
        }),
        "recover" => with(packed, |timer| recover(&mut tx.state, &timer)),
        "expire" => with(packed, |offer: Offer| {
            close(&mut tx.state, &offer, offer.seller).map(drop)
        }),
        "enter" => with(packed, |(name, x, y)| enter(tx, name, x, y)),
        "leave" => with(packed, |()| leave(tx)),
        "move_to" => with(packed, |(x, y)| move_to(tx, x, y)),
        "gather" => with(packed, |vein| gather(tx, vein)),
        "craft" => with(packed, |()| craft(tx)),
        "offer" => with(packed, |(item, price)| offer(tx, item, price)),
        "accept" => with(packed, |offer| accept(tx, offer)),
        "cancel" => with(packed, |offer| cancel(tx, offer)),
        "say" => with(packed, |text| say(tx, text)),
        "check_gold" | "check_ore" | "check_items" => Ok(value(&())),
        _ => panic!("the model of Lanternfall has no reducer `{reducer}`"),
    }
}

pub(super) fn whereabouts(state: &State, who: Identity) -> Option<Location> {
    get(state, player_id(state, who)?)
}

fn player_id(state: &State, who: Identity) -> Option<u64> {
    all::<Player>(state)
        .find(|it| it.identity == who)
        .map(|it| it.id)
}

fn rules(state: &State) -> Rules {
    get(state, 0u8).expect("the world has rules")
}

fn record(state: &mut State, entry: impl FnOnce(&mut Ledger)) -> Ledger {
    change(state, 0u8, entry)
}

fn chunk_of(state: &State, x: u32, y: u32) -> Outcome<u32> {
    let chunk = y / 16 * 1000 + x / 16;
    ensure(x < 16_000 && get::<Terrain>(state, u64::from(chunk)).is_some())?;
    Ok(chunk)
}

fn step_cost(x: u32, y: u32) -> u8 {
    if (x + 2 * y).is_multiple_of(5) { 2 } else { 1 }
}

fn distance(from: &Location, x: u32, y: u32) -> u32 {
    from.x.abs_diff(x).max(from.y.abs_diff(y))
}

/// What every action has in common: the caller is on the map, and pays in stamina.
fn act(tx: &mut Transaction, cost: u8) -> Outcome<Location> {
    let here = whereabouts(&tx.state, tx.caller).ok_or(REFUSED)?;
    let mut vitals: Vitals = get(&tx.state, tx.caller).ok_or(REFUSED)?;
    vitals.stamina = vitals.stamina.checked_sub(cost.into()).ok_or(REFUSED)?;
    put(&mut tx.state, &vitals);
    Ok(here)
}

fn init(state: &mut State) -> Outcome {
    let millis = Duration::from_millis;
    configure(
        state,
        (4, 16, 20, millis(1000), millis(500), millis(10_000)),
    )?;
    put(state, &Ledger::default());

    for (left, top) in [(0, 0), (16, 0), (0, 16), (16, 16)] {
        let chunk = top / 16 * 1000 + left / 16;
        let tiles = (0..256).map(|tile| step_cost(left + tile % 16, top + tile / 16));
        let (id, tiles) = (u64::from(chunk), Blob(tiles.collect()));
        put(
            state,
            &Terrain {
                id,
                growth: 0,
                tiles,
            },
        );
        for place in 0..4 {
            let vein = Vein {
                id: u64::from(chunk * 4 + place),
                chunk,
                x: left + 4 + 8 * (place % 2),
                y: top + 4 + 8 * (place / 2),
                ore_left: 20,
                mined: 0,
            };
            put(state, &vein);
        }
    }
    Ok(())
}

fn configure(state: &mut State, values: (u32, u32, u32, Duration, Duration, Duration)) -> Outcome {
    let (max_step, reach, vein_ore, respawn_after, rest_every, offer_lifetime) = values;
    let rules = Rules {
        id: 0,
        max_step,
        reach,
        vein_ore,
        respawn_after,
        rest_every,
        offer_lifetime,
    };
    put(state, &rules);
    Ok(())
}

fn set_vein(state: &mut State, id: u64, ore_left: u32) -> Outcome {
    let vein: Vein = get(state, id).ok_or(REFUSED)?;
    put(state, &Vein { ore_left, ..vein });
    remove::<Respawn>(state, id);
    Ok(())
}

fn recover(state: &mut State, timer: &Rest) -> Outcome {
    change(state, timer.owner, |it: &mut Vitals| {
        it.stamina = (it.stamina + 10).min(100)
    });
    Ok(())
}

fn enter(tx: &mut Transaction, name: String, x: u32, y: u32) -> Outcome<u64> {
    let (state, owner) = (&mut tx.state, tx.caller);
    ensure((1..=32).contains(&name.len()) && whereabouts(state, owner).is_none())?;
    let chunk = chunk_of(state, x, y)?;
    let id = player_id(state, owner).unwrap_or_else(|| welcome(state, owner, name));

    let every = rules(state).rest_every;
    let due = tx.time + every;
    put(state, &Location { id, chunk, x, y });
    put(state, &Rest { owner, due, every });
    Ok(id)
}

fn welcome(state: &mut State, owner: Identity, name: String) -> u64 {
    let (gold, stamina) = (1000, 100);
    record(state, |it| it.gold_minted += gold);
    let id = record(state, |it| it.players += 1).players;
    let player = Player {
        id,
        identity: owner,
        days_away: 0,
        story: String::new(),
    };
    put(state, &player);
    put(
        state,
        &Avatar {
            id,
            name,
            crafted: 0,
        },
    );
    put(state, &Vitals { owner, stamina });
    put(
        state,
        &Purse {
            owner,
            gold,
            ore: 0,
        },
    );
    id
}

fn leave(tx: &mut Transaction) -> Outcome {
    if let Some(here) = whereabouts(&tx.state, tx.caller) {
        remove::<Location>(&mut tx.state, here.id);
        remove::<Rest>(&mut tx.state, tx.caller);
    }
    Ok(())
}

fn move_to(tx: &mut Transaction, x: u32, y: u32) -> Outcome {
    let chunk = chunk_of(&tx.state, x, y)?;
    let here = act(tx, step_cost(x, y))?;
    ensure(distance(&here, x, y) <= rules(&tx.state).max_step)?;
    put(
        &mut tx.state,
        &Location {
            chunk,
            x,
            y,
            ..here
        },
    );
    Ok(())
}

fn gather(tx: &mut Transaction, id: u64) -> Outcome<(u64, u32, u64)> {
    let here = act(tx, 1)?;
    let (rules, state) = (rules(&tx.state), &mut tx.state);
    let mut vein: Vein = get(state, id).ok_or(REFUSED)?;
    ensure(distance(&here, vein.x, vein.y) <= rules.reach && vein.ore_left > 0)?;

    (vein.ore_left, vein.mined) = (vein.ore_left - 1, vein.mined + 1);
    put(state, &vein);
    if vein.ore_left == 0 {
        let due = tx.time + rules.respawn_after;
        put(state, &Respawn { vein: id, due });
    }
    record(state, |it| it.ore_gathered += 1);
    let purse = change(state, tx.caller, |it: &mut Purse| it.ore += 1);
    Ok((purse.ore, vein.ore_left, vein.mined))
}

fn craft(tx: &mut Transaction) -> Outcome<u64> {
    let (here, state) = (act(tx, 1)?, &mut tx.state);
    ensure(get(state, tx.caller).is_some_and(|it: Purse| it.ore > 0))?;
    change(state, tx.caller, |it: &mut Purse| it.ore -= 1);
    record(state, |it| it.ore_burned += 1);

    let avatar = change(state, here.id, |it: &mut Avatar| it.crafted += 1);
    let item = Item {
        id: record(state, |it| it.items_crafted += 1).items_crafted,
        owner: tx.caller,
        brightness: avatar.crafted,
        engraving: avatar.name,
    };
    Ok(stow(state, &item))
}

fn stow(state: &mut State, item: &Item) -> u64 {
    let pack: Vec<Item> = all(state)
        .filter(|it: &Item| it.owner == item.owner)
        .collect();
    if pack.len() >= 8 {
        remove::<Item>(state, pack[0].id);
        record(state, |it| it.items_burned += 1);
    }
    put(state, item).id
}

fn offer(tx: &mut Transaction, item: u64, price: u64) -> Outcome<u64> {
    let (here, state, seller) = (act(tx, 1)?, &mut tx.state, tx.caller);
    let item: Item = get(state, item).ok_or(REFUSED)?;
    let standing = all::<Offer>(state).filter(|it| it.seller == seller).count();
    ensure((1..=1_000_000).contains(&price) && item.owner == seller && standing < 8)?;

    remove::<Item>(state, item.id);
    let offer = Offer {
        id: 0,
        seller,
        item: item.id,
        brightness: item.brightness,
        engraving: item.engraving,
        price,
        expires: tx.time + rules(state).offer_lifetime,
    };
    let listing = Listing {
        id: put(state, &offer).id,
        chunk: here.chunk,
        brightness: offer.brightness,
        price,
    };
    Ok(put(state, &listing).id)
}

fn accept(tx: &mut Transaction, id: u64) -> Outcome<u64> {
    act(tx, 1)?;
    let (state, buyer) = (&mut tx.state, tx.caller);
    let offer: Offer = get(state, id).ok_or(REFUSED)?;
    let can_pay = get(state, buyer).is_some_and(|it: Purse| it.gold >= offer.price);
    ensure(offer.seller != buyer && can_pay)?;

    change(state, buyer, |it: &mut Purse| it.gold -= offer.price);
    change(state, offer.seller, |it: &mut Purse| {
        it.gold += offer.price - 1
    });
    record(state, |it| it.gold_burned += 1);
    close(state, &offer, buyer)
}

fn cancel(tx: &mut Transaction, id: u64) -> Outcome<u64> {
    act(tx, 1)?;
    let offer: Offer = get(&tx.state, id).ok_or(REFUSED)?;
    ensure(offer.seller == tx.caller)?;
    close(&mut tx.state, &offer, offer.seller)
}

/// Ends an offer, one way or another, and gives its item to `owner`.
fn close(state: &mut State, offer: &Offer, owner: Identity) -> Outcome<u64> {
    remove::<Offer>(state, offer.id);
    remove::<Listing>(state, offer.id);
    let item = Item {
        id: offer.item,
        owner,
        brightness: offer.brightness,
        engraving: offer.engraving.clone(),
    };
    Ok(stow(state, &item))
}

fn say(tx: &mut Transaction, text: String) -> Outcome {
    let Location { id, chunk, .. } = act(tx, 1)?;
    ensure((1..=200).contains(&text.len()))?;
    emit(
        tx,
        &Chat {
            chunk,
            speaker: id,
            text,
        },
    );
    Ok(())
}
