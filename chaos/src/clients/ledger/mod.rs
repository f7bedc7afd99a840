//! The ledger's clients. They know it only by name, and so outlive each world that has that name.

mod guest;
mod player;

use std::collections::VecDeque;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Group, Load, Seat, Work, publish, sleep_ms};
use crate::faults::Keeper;
use crate::http::{Http, Response, Target};
use crate::ledger::{ENTRIES, LEDGER, Paid, Reading, Source, arguments, payment};
use crate::limits::{PROGRESS, RECOVERY};
use crate::record::{Note, Recorder, Time, now};

/// A world that no one plays in, by which the nemesis tells that the cluster has recovered.
const ANCHOR: &str = "anchor";
/// Of each kind. Every reading is of the whole ledger, so there are only about 100 calls a second.
const PLAYERS: usize = 3;
const PAUSE: Time = 60_000;
/// How many keys a caller goes on asking about. It forgets each long before a world may.
const KEYS: usize = 200;
const KEY_LIFE: Time = 300_000_000;

impl Load {
    pub(crate) fn start_ledger(
        target: &Target,
        module: &[u8],
        keeper: &Arc<Keeper>,
        folder: &Path,
        seed: u64,
    ) -> Result<Self> {
        publish(&Http::new(target, ANCHOR, RECOVERY), module)?;
        publish(&Http::new(target, LEDGER, RECOVERY), &keeper.editions[0])?;

        let keeper = keeper.clone();
        let mut clients: Vec<(&str, Work)> = vec![
            ("publisher", Box::new(move |seat| upgrade(seat, &keeper))),
            ("guest", Box::new(guest::intrude)),
            ("reader", Box::new(read)),
        ];
        for _ in 0..PLAYERS {
            clients.push(("caller", Box::new(call)));
            clients.push(("player", Box::new(player::play)));
        }

        let folder = folder.join(LEDGER);
        fs::create_dir(&folder)?;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut players = Group::default();
        for (number, (name, work)) in (1u64..).zip(clients) {
            let seat = Seat {
                target: target.clone(),
                world: LEDGER.into(),
                recorder: Recorder::create(&folder.join(format!("{name}-{number}")))?,
                random: ChaCha8Rng::from_rng(&mut random),
                stop: players.stop.clone(),
                tag: number << 40 | random.random_range(0..1 << 32),
                pause: PAUSE,
                next_act: 0,
                owed_nothing_at: 0,
                long_wait: 0..0,
            };
            players.threads.push(std::thread::spawn(move || work(seat)));
        }
        Ok(Self {
            worlds: vec![ANCHOR.into()],
            tools: None,
            players,
            scribes: Group::default(),
            inspectors: Group::default(),
        })
    }
}

/// Pays over HTTP, and asks again under keys that it used some upgrades or some worlds ago.
fn call(mut seat: Seat) {
    let http = seat.http();
    let (mut keys, mut is_settled) = (VecDeque::new(), true);
    while !seat.is_stopping() {
        seat.note_nothing_owed();
        let Some(tag) = seat.act(0) else {
            sleep_ms(2);
            continue;
        };
        if seat.one_in(4) {
            attempt(&mut seat, &http, tag, false);
            continue;
        }
        keys.push_back((tag, now()));
        is_settled &= settle(&mut seat, &http, tag);

        keys.drain(..keys.len().saturating_sub(KEYS));
        let (old, sent) = keys[seat.random.random_range(0..keys.len())];
        if seat.one_in(2) && now() < sent + KEY_LIFE {
            is_settled &= settle(&mut seat, &http, old);
        }
    }
    seat.finish("the last calls to settle", is_settled);
}

fn settle(seat: &mut Seat, http: &Http, tag: u64) -> bool {
    while !attempt(seat, http, tag, true) {
        if seat.is_out_of_time() {
            return false;
        }
        sleep_ms(10);
    }
    true
}

/// Returns whether the payment is settled.
fn attempt(seat: &mut Seat, http: &Http, tag: u64, has_key: bool) -> bool {
    let (asked, body) = (now(), arguments(&payment(tag)));
    let key = has_key.then(|| http.key_for(tag));
    match http.post_with(seat.any_node(), "call/pay", key, body.as_bytes()) {
        Response::Done(body) => match (body["position"].as_u64(), body["value"].as_u64()) {
            (Some(position), Some(number)) => seat.note(Note::Paid(Paid {
                asked,
                tag,
                position,
                number,
            })),
            _ => seat.note(Note::Nonsense(body.to_string())),
        },
        Response::Refused if !has_key => seat.note_refusal(tag),
        Response::Refused | Response::Unknown => return false,
        other => seat.note(Note::Nonsense(format!("payment {tag} got {other:?}"))),
    }
    true
}

fn read(mut seat: Seat) {
    let http = seat.http();
    while !seat.is_stopping() {
        sleep_ms(300);
        let asked = now();
        let note = match http.post(seat.any_node(), "sql", ENTRIES.as_bytes()) {
            Response::Done(body) => Reading::of(&body, asked, Source::Query)
                .map_or_else(|error| Note::Nonsense(error.to_string()), Note::Reading),
            Response::Refused | Response::Unknown => continue,
            other => Note::Nonsense(format!("a query got {other:?}")),
        };
        seat.note(note);
    }
}

/// Swaps the parameters about once a second. It names the world, lest it create one.
fn upgrade(mut seat: Seat, keeper: &Keeper) {
    let http = Http::new(&seat.target, LEDGER, PROGRESS);
    for edition in keeper.editions.iter().cycle() {
        sleep_ms(seat.random.random_range(100..1500));
        if seat.is_stopping() {
            return;
        }
        let node = seat.any_node();
        let Ok(_name) = keeper.name.try_lock() else {
            continue;
        };
        let Some(status) = seat.http().get(node, "status").done() else {
            continue;
        };
        let nonce = (status["nonce"].as_str()).map(|it| ("Reprise-Nonce", it.to_owned()));
        let answer = http.post_with(node, "publish", nonce, edition).done();
        if let Some(position) = answer.and_then(|it| it["position"].as_u64()) {
            seat.note(Note::Upgraded { position });
        }
    }
}
