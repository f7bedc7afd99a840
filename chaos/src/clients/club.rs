//! A world of its own in which players with accounts make calls, while an administrator replaces two tables
//! together, and at some moment widens the game's numbers. The players' bindings stay those of the first module.
//!
//! Each call must be told its own player's account and run once, and the two tables must always be equal.

use std::fs;
use std::path::Path;

use anyhow::Result;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode, get_current_timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_builder::bundled_module;
use reprise_client::{Config, Core, Event, Verdict};
use reprise_types::input::Invocation;
use reprise_types::{Data, ErrorCode, Moment};
use serde_json::json;

use super::socket::Sockets;
use super::{Load, Seat, Work, publish, sleep_ms};
use crate::http::{Http, Response, Target};
use crate::limits::RECOVERY;
use crate::record::{Note, Recorder, now, world_folder};

const WORLD: &str = "club";
const PLAYERS: usize = 3;
const CALLS_IN_FLIGHT: usize = 2;
const ROWS: u64 = 50;

/// Vouches for the players.
pub(crate) struct Issuer(EncodingKey);

impl Issuer {
    /// Has the nodes trust it.
    pub(crate) fn open(folder: &Path, node_arguments: &mut Vec<String>) -> Result<Self> {
        let (key, file) = (
            EncodingKey::from_secret(&rand::random::<[u8; 32]>())?,
            std::path::absolute(folder.join("issuer.json"))?,
        );
        fs::write(
            &file,
            json!({"keys": [Jwk::from_encoding_key(&key, Algorithm::HS256)?]}).to_string(),
        )?;
        node_arguments
            .extend(["--issuer=studio", "--audience=club", "--guests=allow"].map(String::from));
        node_arguments.push(format!("--issuer-keys={}", file.display()));
        Ok(Self(key))
    }

    fn sign(&self, subject: &str) -> Result<String> {
        let claims = json!({"iss": "studio", "aud": WORLD, "sub": subject, "exp": get_current_timestamp() + 1_000_000});
        Ok(encode(&Header::new(Algorithm::HS256), &claims, &self.0)?)
    }
}

impl Load {
    /// The club's clients check their own answers, and record what is wrong beside the first world's clients.
    pub(crate) fn open_club(
        &mut self,
        target: &Target,
        issuer: &Issuer,
        folder: &Path,
        seed: u64,
    ) -> Result<()> {
        publish(
            &Http::new(target, WORLD, RECOVERY),
            &bundled_module("club-1")?,
        )?;
        let wider = bundled_module("club-2")?;
        let mut clients: Vec<Work> = vec![Box::new(move |seat| administer(seat, &wider))];
        for subject in (0..PLAYERS).map(|it| format!("player {it}")) {
            let token = issuer.sign(&subject)?;
            clients.push(Box::new(move |seat| play(seat, &subject, token)));
        }
        for (number, work) in (0..).zip(clients) {
            let recorder =
                Recorder::create(&folder.join(world_folder(0)).join(format!("club-{number}")))?;
            let seat = Seat {
                target: target.clone(),
                world: WORLD.into(),
                recorder,
                random: ChaCha8Rng::seed_from_u64(seed ^ number),
                stop: self.players.stop.clone(),
                tag: 0,
                pause: 0,
                next_act: 0,
                owed_nothing_at: 0,
                long_wait: 0..0,
            };
            self.players
                .threads
                .push(std::thread::spawn(move || work(seat)));
        }
        Ok(())
    }
}

/// How many of a player's calls are known to have run, and how many more may have.
#[derive(Default)]
struct Tally {
    ran: u64,
    unknown: u64,
}

impl Tally {
    fn accepts(&mut self, verdict: &Verdict, subject: &str) -> bool {
        match (verdict, verdict.value::<(u64, String)>()) {
            (_, Some((calls, told))) => {
                let others = calls.checked_sub(std::mem::replace(&mut self.ran, calls) + 1);
                let left = others.and_then(|it| self.unknown.checked_sub(it));
                self.unknown = left.unwrap_or(0);
                told == subject && left.is_some()
            }
            (Verdict::Refused(error) | Verdict::Unknown(error), _) => {
                self.unknown += u64::from(matches!(verdict, Verdict::Unknown(_)));
                error.code.is_transient() || error.code == ErrorCode::SessionExpired
            }
            _ => false,
        }
    }
}

fn play(mut seat: Seat, subject: &str, token: String) {
    let (mut config, moment) = (Config::new(seat.target.urls.clone()).token(token), || {
        Moment(now() as i64)
    });
    config.discover = false;
    config.expected.reducers = &[("pledge", "{pledge: u16} -> {0: u64, 1: string}")];
    let mut core = Core::new(config, seat.random.random(), moment());
    let (mut sockets, mut unsettled, mut tally) = (Sockets::default(), 0, Tally::default());

    while !(seat.is_stopping() && unsettled == 0 || seat.is_out_of_time()) {
        if unsettled < CALLS_IN_FLIGHT && !seat.is_stopping() {
            let (reducer, arguments) = (
                "pledge".into(),
                seat.random.random::<u16>().to_packed().into(),
            );
            core.call(Invocation { reducer, arguments }, None);
            unsettled += 1;
        }
        while let Some(event) = sockets.next_event(&mut core, WORLD, moment) {
            if let Event::Settled { verdict, .. } = event {
                unsettled -= 1;
                seat.note_nothing_owed();
                if !tally.accepts(&verdict, subject) {
                    return seat.note(Note::Nonsense(format!(
                        "{subject} of the club was told {verdict:?}"
                    )));
                }
            }
        }
        sleep_ms(5);
        sockets.listen(&mut core, moment);
    }
    seat.finish(
        "the club's calls to commit",
        unsettled == 0 && tally.ran > 0,
    );
}

fn administer(mut seat: Seat, wider: &[u8]) {
    let (http, widens_at) = (seat.http(), seat.random.random_range(2..12));
    for edition in 0_u64.. {
        sleep_ms(seat.random.random_range(0..500));
        let ids = edition % 1000 * 7..edition % 1000 * 7 + ROWS;
        let rows = String::from_iter(ids.clone().map(|id| format!("{{\"id\":{id}}}\n")));
        let step =
            |path: &str, after| format!("import/{path}?id={edition}&after={after}&replace=true");
        let steps = [
            (step("perk/part", 0), rows.as_bytes()),
            (step("rank/part", 1), rows.as_bytes()),
            (step("perk/apply", 2), &[]),
        ];

        for (path, body) in steps
            .into_iter()
            .chain((edition == widens_at).then(|| ("publish".to_owned(), wider)))
        {
            loop {
                match http.post_with(
                    seat.any_node(),
                    &path,
                    Some(("Idempotency-Key", path.clone())),
                    body,
                ) {
                    Response::Done(_) => break,
                    _ if seat.is_stopping() => return,
                    Response::Refused | Response::Unknown => sleep_ms(50),
                    other => {
                        return seat
                            .note(Note::Nonsense(format!("the club's {path} got {other:?}")));
                    }
                }
            }
        }
        let sql = "SELECT COUNT(*) AS perks, SUM(r.id) AS ranks FROM perk p LEFT JOIN rank r ON r.id = p.id";
        let expected = json!([{"perks": ROWS, "ranks": ids.sum::<u64>()}]);
        match http.post(seat.any_node(), "sql", sql.as_bytes()).done() {
            Some(found) if found["rows"] != expected => {
                return seat.note(Note::Nonsense(format!("import {edition} has left {found}")));
            }
            _ if seat.is_stopping() => return,
            _ => {}
        }
    }
}
