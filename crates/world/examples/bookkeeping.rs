//! Measures what a world adds to each call, and how long it takes to freeze. The figures in
//! `journal/decisions/run-once.md` come from `cargo run --release -p reprise-world --example bookkeeping`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reprise_sandbox::{CallContext, Compilation, Emitted, Instance, METERING_VERSION, Runtime};
use reprise_store::Store;
use reprise_types::input::*;
use reprise_types::*;
use reprise_world::{Output, World};

const CALLS: u64 = 1_000_000;
const BATCH: usize = 500;
const ACCOUNTS: u32 = 2_000;
const ORIGIN: Origin = Origin {
    node: NodeId(1),
    boot: BootId(1),
    ticket: 1,
};

fn main() {
    let runtime = Runtime::new(Compilation::Parallel).unwrap();
    let bank = Bytes::from(reprise_builder::bundled_module("bank").unwrap());

    report("the sandbox alone", sandbox_alone(&runtime, &bank));
    for sessions in [64, 5_000, 50_000] {
        let (mut world, first) = open(&runtime, &bank, sessions);
        let calls = (0..CALLS).map(|number| call(first, sessions, number));
        report(&format!("{sessions} sessions"), apply(&mut world, calls));
    }

    let (mut world, _) = open(&runtime, &bank, 50_000);
    let requests = (0..CALLS).map(|number| keyed(number + 2, Action::Invoke(transfer(number))));
    report("keyed requests", apply(&mut world, requests));
    let (frozen, freezing) = timed(|| world.freeze());
    println!("freezing 50000 sessions and {CALLS} keyed receipts: {freezing:.2?}");
    let (header, encoding) = timed(|| frozen.header.encode());
    println!(
        "encoding the header: {encoding:.2?}, {} bytes",
        header.len()
    );
}

fn report(what: &str, total: Duration) {
    println!(
        "{what}: {} ns a transfer",
        total.as_nanos() / u128::from(CALLS)
    );
}

#[expect(clippy::disallowed_methods, reason = "this is a measurement")]
fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (black_box(work()), start.elapsed())
}

fn sandbox_alone(runtime: &Runtime, bank: &Bytes) -> Duration {
    let module = runtime.load(bank, METERING_VERSION).unwrap();
    let mut instance = Instance::new(&module).unwrap();
    let (mut store, mut changes) = (Box::new(Store::new(module.schema().clone())), Vec::new());
    let mut run = |call: &Invocation| {
        let context = CallContext {
            reducer: module.schema().reducer_id(&call.reducer).unwrap(),
            arguments: &call.arguments,
            caller: Identity::OWNER,
            session: None,
            sequence: None,
            time: Timestamp(0),
            position: Position(0),
            seed: [0; 16],
            budget_us: 10_000,
            revision: Revision::NEWEST,
        };
        let finished = instance.call(&mut store, context, &mut Emitted::default());
        finished.unwrap().result.unwrap();
        store.commit(&mut changes);
        changes.clear();
    };

    run(&accounts());
    in_batches((0..CALLS).map(transfer), |calls| {
        timed(|| calls.iter().for_each(&mut run)).1
    })
}

/// A bank with its accounts open, and the first of its sessions.
fn open(runtime: &Arc<Runtime>, bank: &Bytes, sessions: u64) -> (World, SessionId) {
    let publish = Action::Publish {
        module: bank.clone(),
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: Vec::new(),
    };
    let mut world = World::new(runtime.clone());
    let setup = [keyed(0, publish), keyed(1, Action::Invoke(accounts()))];
    apply(&mut world, setup.into_iter());

    let first = SessionId(world.position().0 + 1);
    let attach = |nonce| Attach {
        origin: ORIGIN,
        identity: Identity(7),
        claim: Claim::Open { nonce },
        attachment: 1,
    };
    apply(
        &mut world,
        (0..sessions).map(|it| Input::Attach(attach(it).into())),
    );
    (world, first)
}

fn apply(world: &mut World, inputs: impl Iterator<Item = Input>) -> Duration {
    let mut out = Output::default();
    in_batches(inputs, |inputs| {
        let batch = Batch::new(Timestamp(0), [0; 16], inputs);
        let ((), took) = timed(|| {
            out.clear();
            world.apply(&batch, &mut out).unwrap();
        });
        assert_eq!(out.notices.len(), batch.inputs.len());
        took
    })
}

fn in_batches<T>(
    mut items: impl Iterator<Item = T>,
    run: impl FnMut(Vec<T>) -> Duration,
) -> Duration {
    let batches = std::iter::repeat_with(|| Vec::from_iter(items.by_ref().take(BATCH)));
    batches.take_while(|it| !it.is_empty()).map(run).sum()
}

/// The sessions take turns, in an order that the processor cannot foresee.
fn call(first: SessionId, sessions: u64, number: u64) -> Input {
    let earlier = Sequence(number / sessions);
    Input::Call(Call {
        session: SessionId(first.0 + number * 7919 % sessions),
        sequence: Sequence(earlier.0 + 1),
        after: earlier,
        acknowledged: earlier,
        invocation: Some(transfer(number)),
    })
}

fn keyed(number: u64, action: Action) -> Input {
    Input::Keyed(Box::new(Keyed {
        origin: ORIGIN,
        caller: Identity::OWNER,
        key: xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()),
        action,
    }))
}

fn accounts() -> Invocation {
    invocation("open", (0u32, ACCOUNTS, 1_000_000i64))
}

fn transfer(number: u64) -> Invocation {
    let from = (number * 7919 % u64::from(ACCOUNTS)) as u32;
    invocation("transfer", (from, (from + 997) % ACCOUNTS, 1i64))
}

fn invocation(reducer: &str, arguments: impl Data) -> Invocation {
    Invocation {
        reducer: reducer.into(),
        arguments: arguments.to_packed().into(),
    }
}
