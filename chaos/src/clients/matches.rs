//! Parties that each make a match of a bank, play in it, let it fall asleep, and come back to it.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow};
use reprise_harness::wait_for;
use serde_json::{Value as Json, json};

use crate::http::{Http, PATIENCE, Target};
use crate::limits::{MATCH_EXPIRY, RECOVERY};
use crate::record::{MATCHES_FOLDER, MatchStay, Note, Recorder, now};

const TEMPLATE: &str = "lobby";
const PARTIES: usize = 4;
/// Longer than a world takes to fall asleep.
const NAP_MS: u64 = 1500;

pub(crate) struct Parties {
    lobby: Arc<Lobby>,
    threads: Vec<JoinHandle<()>>,
    recorder: Recorder,
}

/// The template. Each party moves one coin there before it makes a match.
struct Lobby {
    target: Target,
    coins_sent: AtomicU64,
    coins_confirmed: AtomicU64,
    is_stopping: AtomicBool,
    has_seen_sleep: AtomicBool,
}

impl Parties {
    pub(crate) const NODE_ARGUMENT: &str = "--sleep-after-ms=500";

    pub(crate) fn start(target: &Target, folder: &Path) -> Result<Self> {
        let (module, folder) = (
            reprise_builder::bundled_module("bank")?,
            folder.join(MATCHES_FOLDER),
        );
        super::publish(&Http::new(target, TEMPLATE, RECOVERY), &module)?;
        let lobby = Arc::new(Lobby {
            target: target.clone(),
            coins_sent: AtomicU64::new(0),
            coins_confirmed: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            has_seen_sleep: AtomicBool::new(false),
        });
        for (first, balance) in [(0, u32::MAX), (1, 0)] {
            let account = json!({"first": first, "count": 1, "balance": balance});
            lobby.insist(
                TEMPLATE,
                "POST call/open",
                Some(u64::MAX - first),
                &account.to_string(),
            )?;
        }
        let terms = format!(
            "PUT template?max_matches=1000&expire_after_s={}",
            MATCH_EXPIRY.as_secs()
        );
        lobby.insist(TEMPLATE, &terms, None, "")?;

        fs::create_dir(&folder)?;
        let party = |number: usize| {
            let (lobby, recorder) = (
                lobby.clone(),
                Recorder::create(&folder.join(format!("party-{number}")))?,
            );
            Ok(thread::spawn(move || lobby.play(recorder)))
        };
        Ok(Self {
            threads: (0..PARTIES).map(party).collect::<Result<_>>()?,
            recorder: Recorder::create(&folder.join("end"))?,
            lobby,
        })
    }

    pub(crate) fn finish(mut self) -> Result<()> {
        self.lobby.is_stopping.store(true, SeqCst);
        for thread in self.threads {
            thread.join().map_err(|_| anyhow!("a party panicked"))?;
        }
        let (http, since) = (Http::new(&self.lobby.target, "", PATIENCE), now());
        let have_expired = wait_for("the matches to expire", RECOVERY, || {
            super::sleep_ms(200);
            let listing = http.ask_cluster("GET", rand::random_range(0..http.nodes()), "worlds");
            listing
                .done()
                .filter(|it| !it.to_string().contains(&format!("{TEMPLATE}--")))
        });
        self.recorder
            .awaited("every match to expire", since, have_expired.is_ok());
        self.recorder.awaited(
            "some match to sleep",
            now(),
            self.lobby.has_seen_sleep.load(SeqCst),
        );
        Ok(())
    }
}

impl Lobby {
    fn play(&self, mut recorder: Recorder) {
        while !self.is_stopping.load(SeqCst) {
            match self.stay() {
                Ok(stay) => recorder.note(Note::MatchStay(stay)),
                Err(error) => return recorder.note(Note::Nonsense(format!("{error:#}"))),
            }
        }
    }

    fn stay(&self) -> Result<MatchStay> {
        let number = self.coins_sent.fetch_add(1, SeqCst);
        self.move_coin(TEMPLATE, number)?;
        let (least, asked) = (self.coins_confirmed.fetch_add(1, SeqCst) + 1, now());
        self.insist(TEMPLATE, &format!("PUT matches/{number}"), None, "")?;
        let (most, name) = (
            self.coins_sent.load(SeqCst),
            format!("{TEMPLATE}--{number}"),
        );

        let first = self.count_coins(&name)?;
        let moved_at = self.move_coin(&name, number)?;
        let left = now();
        super::sleep_ms(NAP_MS);
        let http = Http::new(&self.target, "", PATIENCE);
        let page = http.exchange(
            "GET",
            rand::random_range(0..http.nodes()),
            "metrics",
            None,
            "",
        );
        let is_asleep =
            page.is_ok_and(|it| it.1.contains(&format!("asleep{{world=\"{name}\"}} 1")));
        self.has_seen_sleep.fetch_or(is_asleep, SeqCst);

        let (repeated_at, last) = (self.move_coin(&name, number)?, self.count_coins(&name)?);
        Ok(MatchStay {
            name,
            asked,
            template_coins: (least, most),
            visits: [(left, first.zip(moved_at)), (now(), last.zip(repeated_at))],
        })
    }

    /// Returns where the call ran, unless the world is unknown.
    fn move_coin(&self, world: &str, key: u64) -> Result<Option<u64>> {
        let arguments = json!({"from": 0, "to": 1, "amount": 1}).to_string();
        Ok(self.insist(world, "POST call/transfer", Some(key), &arguments)?["position"].as_u64())
    }

    fn count_coins(&self, world: &str) -> Result<Option<u64>> {
        let sql = "SELECT balance FROM account WHERE id = 1";
        Ok(self.insist(world, "POST sql", None, sql)?["rows"][0]["balance"].as_u64())
    }

    /// Asks for as long as the faults last, until the request succeeds or its world is said to be unknown.
    fn insist(&self, world: &str, request: &str, key: Option<u64>, body: &str) -> Result<Json> {
        let (method, path) = request.split_once(' ').expect("a request has a method");
        let (http, path) = (
            Http::new(&self.target, "", PATIENCE),
            format!("worlds/{world}/{path}"),
        );
        let attempt = || {
            let answer = http.exchange(
                method,
                rand::random_range(0..http.nodes()),
                &path,
                key,
                body,
            );
            answer
                .ok()
                .filter(|it| !matches!(it.0, 307 | 429 | 503 | 504))
        };
        loop {
            let is_last = self.is_stopping.load(SeqCst);
            match wait_for(&path, RECOVERY, attempt) {
                Ok((status, text)) if status == 200 || text.contains("unknown_world") => {
                    return Ok(serde_json::from_str(&text)?);
                }
                Ok((status, text)) => return Err(anyhow!("{path}: {status}: {text}")),
                Err(error) if is_last => return Err(error),
                Err(_) => {}
            }
        }
    }
}
