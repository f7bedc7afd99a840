//! Measures what a Lanternfall action costs the world, with no node around it:
//! `cargo run --release -p reprise-world --example replay -- [GIGABYTES] [PLAYERS] [ACTIONS] [SKEW] [WORLDS]`.
//!
//! The mix is the busy world's, and so are the timers. Every run plays the same game, so the hashes
//! that it ends with show whether a change has altered any outcome. With a skew above 1, some players
//! act far more often than others: at 3, a tenth of them make almost half of the calls.
//!
//! Several worlds take turns, an entry each. A thousand small ones are as a launch night's: each is
//! cold in the cache when its turn comes, and has one call to an entry.

mod support;

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_os::clock::thread_time;
use reprise_query::Catalog;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::*;
use reprise_types::*;
use reprise_world::{NoticeBody, Output, World};

use self::support::{Signer, attached, invocation, module, origin};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The least time between a busy world's log entries.
const ENTRY_GAP: Duration = Duration::from_micros(200);
const ACTIONS_PER_PLAYER_S: f64 = 6.0;
/// A world's weather comes as many times more often as it has players.
const WEATHER_FOR_ONE: Duration = Duration::from_secs(250);
const PLAYERS_PER_CHUNK: u32 = 4;
const SLEEPERS_PER_GIGABYTE: f64 = 500_000.0;

struct Game {
    world: World,
    decoder: BatchDecoder,
    out: Output,
    signer: Signer,
    time: Timestamp,
    next_due: Option<Timestamp>,
    /// The processor time that the world has taken to decode and apply its batches.
    busy: Duration,
    random: ChaCha8Rng,
    players: Vec<Player>,
    skew: f64,
    /// The newest offers.
    market: VecDeque<u64>,
}

struct Player {
    session: SessionId,
    calls: u64,
    /// Two chunks side by side, which the player strolls about in.
    home: (u32, u32),
    tile: (u32, u32),
    item: Option<u64>,
    offer: Option<u64>,
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let mut next = |usual: f64| arguments.next().map_or(usual, |it| it.parse().unwrap());
    let (gigabytes, players, actions) = (next(1.0), next(5000.0), next(2e6));
    let (skew, worlds) = (next(1.0), next(1.0));

    let (runtime, module) = (
        Runtime::new(Compilation::Parallel).unwrap(),
        module("lanternfall"),
    );
    let mut games = Vec::from_iter((1..=worlds as u64).map(|seed| Game::new(&runtime, skew, seed)));
    let (module, sleepers) = (Bytes::from(module), gigabytes * SLEEPERS_PER_GIGABYTE);
    (games.iter_mut()).for_each(|it| it.build(&module, players as u32, sleepers as u64));
    let busy = |games: &[Game]| games.iter().map(|it| it.busy).sum::<Duration>();
    println!("building: {:.1?}", busy(&games));

    let per_entry = (players * ACTIONS_PER_PLAYER_S * ENTRY_GAP.as_secs_f64()).ceil();
    let entries = (actions / worlds / per_entry) as u32;
    let mut play = |entries| {
        let before = busy(&games);
        (0..entries).for_each(|_| games.iter_mut().for_each(|it| it.play(per_entry as usize)));
        busy(&games) - before
    };
    play(entries / 4);
    let each = play(entries).as_secs_f64() / actions * 1e9;
    println!("{each:.0} ns an action, {:?}", games[0].world.hashes());
}

impl Game {
    fn new(runtime: &Arc<Runtime>, skew: f64, seed: u64) -> Self {
        Self {
            world: World::new(runtime.clone()).at_newest_revision(),
            decoder: BatchDecoder::default(),
            out: Output::default(),
            signer: Signer::default(),
            time: Timestamp(0),
            next_due: None,
            busy: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(seed),
            players: Vec::new(),
            skew,
            market: VecDeque::new(),
        }
    }

    fn build(&mut self, module: &Bytes, players: u32, sleepers: u64) {
        self.order(Action::Publish {
            destroy: Vec::new(),
            module: module.clone(),
            metering: METERING_VERSION,
            ceiling_us: None,
        });
        let side = (players / PLAYERS_PER_CHUNK).isqrt() + 1;
        for row in 0..side {
            let strip = (0u32, row, side + 1, 1u32);
            self.order(Action::Invoke(invocation("build_map", strip)));
        }
        for first in (0..sleepers).step_by(200) {
            let sleepers = (first, 200u32, 1u64);
            self.order(Action::Invoke(invocation("load_sleepers", sleepers)));
        }
        let every = (WEATHER_FOR_ONE / players).max(WEATHER_FOR_ONE / 5000);
        self.write(&format!(
            "UPDATE weather SET every = {} WHERE id >= 0",
            every.as_micros()
        ));
        self.apply(vec![Input::DefaultQuota(32 << 30)]);
        (0..players).for_each(|_| self.admit(side));
    }

    fn write(&mut self, sql: &str) {
        let catalog = Catalog::new(self.world.tables().schema().clone()).unwrap();
        let packing = Packing::Write(catalog.write(sql, &[], Identity::OWNER).unwrap());
        let digest = None;
        self.order(Action::Sent { digest, packing });
    }

    fn order(&mut self, action: Action) {
        let keyed = Keyed {
            origin: origin(0),
            caller: Identity::OWNER,
            key: self.random.random(),
            action,
        };
        self.apply(vec![Input::Keyed(keyed.into())]);
    }

    fn admit(&mut self, side: u32) {
        let attach = Attach {
            origin: origin(self.players.len()),
            identity: Identity(self.random.random()),
            claim: Claim::Open { nonce: 0 },
            attachment: 1,
        };
        self.time = self.time + ENTRY_GAP;
        self.apply(vec![Input::Attach(attach.into())]);

        let home = [(); 2].map(|()| 16 * self.random.random_range(0..side));
        let mut player = Player {
            session: attached(&self.out),
            calls: 0,
            home: home.into(),
            tile: home.into(),
            item: None,
            offer: None,
        };
        let arrival = ("someone".to_owned(), home[0], home[1]);
        self.apply(vec![player.call(invocation("enter", arrival))]);
        self.players.push(player);
    }

    /// One log entry.
    fn play(&mut self, actions: usize) {
        let per_s = self.players.len() as f64 * ACTIONS_PER_PLAYER_S;
        self.time = self.time + Duration::from_secs_f64(actions as f64 / per_s);
        let (mut inputs, mut reducers) = (Vec::new(), Vec::new());
        for _ in 0..actions {
            let drawn = self.random.random::<f64>().powf(self.skew);
            let number = (drawn * self.players.len() as f64) as usize;
            let chosen = self.players[number].choose(&self.market, &mut self.random);
            reducers.push((number, chosen.reducer.clone()));
            inputs.push(self.players[number].call(chosen));
        }
        let is_due = self.next_due.is_some_and(|due| due <= self.time);
        inputs.extend(is_due.then_some(Input::Tick));
        self.apply(inputs);

        for ((number, reducer), notice) in reducers.into_iter().zip(&self.out.notices) {
            if let NoticeBody::Reply { answer, .. } = &notice.body
                && let Answer::Ran(outcome) = answer
                && let Some(id) = outcome.result.as_ref().ok().map(|it| u64::from_packed(it))
            {
                let player = &mut self.players[number];
                match &reducer[..] {
                    "offer" => player.offer = id.ok().inspect(|&id| self.market.push_front(id)),
                    "craft" | "accept" | "cancel" => player.item = id.ok(),
                    _ => {}
                }
            }
        }
        self.market.truncate(256);
    }

    fn apply(&mut self, mut inputs: Vec<Input>) {
        self.signer.sign(&self.world, &mut inputs);
        let entry = wire::encode(&Batch::new(self.time, self.random.random(), inputs));
        let entry = Bytes::from(entry);
        let start = thread_time();
        self.out.clear();
        let batch = self.decoder.decode(&entry).unwrap();
        self.world.apply(&batch, &mut self.out).unwrap();
        self.decoder.recycle(batch.inputs);
        // An executor reports these after each run of entries.
        self.next_due = self.world.next_due();
        black_box((
            self.world.room(),
            self.world.tables().partial_index_reserve(),
        ));
        self.busy += thread_time() - start;
    }
}

impl Player {
    fn choose(&mut self, market: &VecDeque<u64>, random: &mut impl Rng) -> Invocation {
        let ((x, y), (left, top)) = (self.tile, self.home);
        match random.random_range(0..100) {
            0..70 => {
                let mut step = |from: u32, least: u32, most: u32| {
                    random.random_range(from.saturating_sub(2).max(least)..=most.min(from + 2))
                };
                self.tile = (step(x, left, left + 31), step(y, top, top + 15));
                invocation("move_to", self.tile)
            }
            70..82 => {
                let chunk = u64::from(y / 16 * 1000 + x / 16);
                invocation("gather", chunk * 4 + random.random_range(0..3))
            }
            82..90 => invocation("craft", ()),
            90..92 if let Some(offer) = self.offer.take() => invocation("cancel", offer),
            90..95 if let Some(item) = self.item.take() => invocation("offer", (item, 10u64)),
            90..98 => {
                let offer = market.get(random.random_range(0..256));
                invocation("accept", offer.copied().unwrap_or(0))
            }
            _ => invocation("say", "hello there".to_owned()),
        }
    }

    fn call(&mut self, invocation: Invocation) -> Input {
        let earlier = Sequence(self.calls);
        self.calls += 1;
        Input::Call(Call {
            session: self.session,
            sequence: Sequence(self.calls),
            after: earlier,
            acknowledged: earlier,
            invocation: Some(invocation),
        })
    }
}
