//! Compares what each kind of work costs with how long it takes on this machine. A ratio of 1 means
//! that a nominal microsecond is a real one.
//!
//!     cargo run --release -p reprise-sandbox --example prices -- [ROWS] [FILE]
//!
//! FILE is another build of the chores, such as that of `tests/modules/chores/typescript`.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use chores::{Parcel, shelf_of};
use reprise_sandbox::{CallContext, Compilation, Emitted, Instance, METERING_VERSION, Runtime};
use reprise_store::Store;
use reprise_types::{Data, Identity, Position, ReducerId, Revision, Timestamp};

/// A busy machine only ever adds time, so the best of several rounds is the fairest figure.
const ROUNDS: usize = 15;
const ROUND_TIME: Duration = Duration::from_millis(10);

#[expect(clippy::disallowed_methods, reason = "this program measures real time")]
fn now() -> Instant {
    Instant::now()
}

fn main() -> Result<()> {
    let rows = std::env::args()
        .nth(1)
        .map_or(Ok(100_000), |it| it.parse())?;
    let wasm = match std::env::args().nth(2) {
        Some(file) => std::fs::read(file)?,
        None => reprise_builder::bundled_module("chores")?,
    };
    let start = now();
    let module = Runtime::new(Compilation::Serial)?.load(&wasm, METERING_VERSION)?;
    println!("loaded {} bytes in {:.0?}", wasm.len(), start.elapsed());

    let mut bench = Bench {
        instance: Instance::new(&module)?,
        store: Box::new(Store::new(module.schema().clone())),
        rows,
        position: Position(0),
    };
    bench.fill()?;

    println!(
        "{:<16}{:>12}{:>12}{:>8}",
        "work", "real us", "nominal us", "ratio"
    );
    for (id, reducer) in (0..).zip(&module.schema().reducers) {
        let mut best = (f64::MAX, 0);
        for _ in 0..ROUNDS {
            let round = bench.round(ReducerId(id))?;
            best = if round.0 < best.0 { round } else { best };
        }
        let ((real, nominal), name) = (best, &reducer.name);
        let ratio = real / f64::from(nominal);
        println!("{name:<16}{real:>12.2}{nominal:>12}{ratio:>8.2}");
    }
    Ok(())
}

struct Bench {
    instance: Instance,
    store: Box<Store>,
    rows: u32,
    position: Position,
}

impl Bench {
    fn fill(&mut self) -> Result<()> {
        let table = self.store.tables().schema().table_id("parcel");
        let table = table.ok_or(anyhow!("the module has no parcels"))?;
        for id in 0..self.rows {
            let (shelf, weight, mut row) = (shelf_of(id, self.rows), 0, Vec::new());
            Parcel { id, shelf, weight }.pack(&mut row);
            self.store.insert(table, &row)?;
            self.store.commit(&mut Vec::new());
        }
        Ok(())
    }

    /// A call's real and nominal microseconds. The rollback that follows each call is not timed.
    fn round(&mut self, reducer: ReducerId) -> Result<(f64, u32)> {
        let (mut spent, mut calls, mut nominal) = (Duration::ZERO, 0, 0);
        while spent < ROUND_TIME {
            self.position.0 += 1;
            let context = CallContext {
                reducer,
                arguments: &self.rows.to_be_bytes(),
                caller: Identity::OWNER,
                session: None,
                sequence: None,
                time: Timestamp(0),
                position: self.position,
                seed: [0; 16],
                budget_us: 100_000,
                revision: Revision::NEWEST,
            };
            let (mut emitted, start) = (Emitted::default(), now());
            let finished = self.instance.call(&mut self.store, context, &mut emitted)?;
            spent += start.elapsed();

            self.store.rollback();
            finished
                .result
                .map_err(|failure| anyhow!(failure.message))?;
            (calls, nominal) = (calls + 1, finished.work_us);
        }
        Ok((spent.as_secs_f64() * 1e6 / f64::from(calls), nominal))
    }
}
