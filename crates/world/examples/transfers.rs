//! Measures what a transfer costs the world, with no node around it:
//! `cargo run --release -p reprise-world --example transfers -- [ACCOUNTS] [SKEW] [TRANSFERS]`.
//!
//! The traffic is the `transfer` benchmark's: 64 sessions with 40 calls in flight each, and accounts
//! drawn by Zipf's law. A skew of 0 draws them evenly. Every run makes the same transfers, so the
//! hashes that it ends with show whether a change has altered any outcome.

mod support;

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_os::clock::thread_time;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::*;
use reprise_types::*;
use reprise_world::{Output, World};

use self::support::{Signer, attached, invocation, module, origin};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SESSIONS: u64 = 64;
const IN_FLIGHT: u64 = 40;
/// The calls that a session adds to one log entry, and the sessions that share the entry.
const BURST: u64 = 8;
const SESSIONS_PER_ENTRY: usize = 16;

struct Bank {
    world: World,
    decoder: BatchDecoder,
    out: Output,
    signer: Signer,
    /// The processor time that the world has taken to decode and apply its batches.
    busy: Duration,
    random: ChaCha8Rng,
    /// For each account, the chance of drawing it or an earlier one, times some constant.
    weights: Vec<f64>,
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let mut next = |usual: f64| arguments.next().map_or(usual, |it| it.parse().unwrap());
    let (accounts, skew, transfers) = (next(1e5) as u32, next(1.5), next(5e6));

    let mut bank = Bank::new(accounts, skew);
    let sessions: Vec<_> = (0..SESSIONS).map(|it| bank.attach(it)).collect();
    bank.busy = Duration::ZERO;
    for earlier in (0..transfers as u64 / SESSIONS).step_by(BURST as usize) {
        for sessions in sessions.chunks(SESSIONS_PER_ENTRY) {
            let turns =
                (sessions.iter()).flat_map(|&it| (0..BURST).map(move |n| (it, earlier + n)));
            let calls = turns.map(|(session, earlier)| bank.transfer(session, earlier));
            let calls = calls.collect();
            bank.apply(calls);
        }
    }

    let each = bank.busy.as_secs_f64() / transfers * 1e9;
    println!("{each:.0} ns a transfer, {:?}", bank.world.hashes());
}

impl Bank {
    fn new(accounts: u32, skew: f64) -> Self {
        let weights = (1..=accounts).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-skew);
            Some(*sum)
        });
        let mut bank = Self {
            world: World::new(Runtime::new(Compilation::Parallel).unwrap()).at_newest_revision(),
            decoder: BatchDecoder::default(),
            out: Output::default(),
            signer: Signer::default(),
            busy: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(1),
            weights: weights.collect(),
        };
        bank.order(Action::Publish {
            destroy: Vec::new(),
            module: module("bank").into(),
            metering: METERING_VERSION,
            ceiling_us: None,
        });
        for first in (0..accounts).step_by(1000) {
            let opening = (first, 1000u32, 1_000_000i64);
            bank.order(Action::Invoke(invocation("open", opening)));
        }
        bank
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

    fn attach(&mut self, ticket: u64) -> SessionId {
        let attach = Attach {
            origin: origin(ticket as usize),
            identity: Identity(self.random.random()),
            claim: Claim::Open { nonce: 0 },
            attachment: 1,
        };
        self.apply(vec![Input::Attach(attach.into())]);
        attached(&self.out)
    }

    fn transfer(&mut self, session: SessionId, earlier: u64) -> Input {
        let from = self.draw();
        let to = std::iter::repeat_with(|| self.draw()).find(|&it| it != from);
        Input::Call(Call {
            session,
            sequence: Sequence(earlier + 1),
            after: Sequence(earlier),
            acknowledged: Sequence(earlier.saturating_sub(IN_FLIGHT)),
            invocation: to.map(|to| invocation("transfer", (from, to, 1i64))),
        })
    }

    fn draw(&mut self) -> u32 {
        let drawn = self.random.random::<f64>() * self.weights.last().unwrap();
        self.weights.partition_point(|&it| it < drawn) as u32
    }

    fn apply(&mut self, mut inputs: Vec<Input>) {
        self.signer.sign(&self.world, &mut inputs);
        let entry = wire::encode(&Batch::new(Timestamp(0), self.random.random(), inputs));
        let entry = Bytes::from(entry);
        let start = thread_time();
        self.out.clear();
        let batch = self.decoder.decode(&entry).unwrap();
        self.world.apply(&batch, &mut self.out).unwrap();
        self.decoder.recycle(batch.inputs);
        self.busy += thread_time() - start;
    }
}
