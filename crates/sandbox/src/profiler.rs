//! Finds which lines of source a module's work goes on.
//!
//! A call can be run any number of times with the same result. So a sample is taken by running it with
//! less fuel than it needs, seeing where it stops, and rolling it back. The module is compiled as
//! a node compiles it, and the samples are the same on any machine.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use wasmparser::{Operator, Parser, Payload};

use crate::backtrace::Place;
use crate::price::MICROSECOND;
use crate::rewrite::{is_note_of_frame, rewrite};
use crate::{LoadError, panel};

/// The samples of a call that has done all of its reducer's work so far. Others get their share, or one.
const MOST_SAMPLES: i64 = 256;
/// A very long call gets fewer, so that they come to about this much work, but never fewer than a few.
const MOST_REPEATED_WORK: i64 = 2_000_000 * MICROSECOND;
const FEW_SAMPLES: i64 = 8;
/// Its multiples spread evenly over the fractions, so successive calls are stopped at different points.
const GOLDEN_FRACTION: f64 = 0.618_033_988_749_895;

/// Gathers samples from the calls of one [`Runtime`](crate::Runtime), while it is switched on.
#[derive(Default)]
pub struct Profiler {
    /// The only reducer that is sampled, unless all are.
    reducer: Option<String>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_on: bool,
    /// The calls and the work of each reducer.
    totals: BTreeMap<String, (u64, i64)>,
    stacks: BTreeMap<Vec<String>, f64>,
}

/// What a [`Profiler`] found.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Profile {
    /// How many calls were sampled.
    pub calls: u64,
    /// Nominal microseconds for each stack. A stack is the reducer, then its lines from the outermost
    /// in, and then the import that was running, if any, in square brackets.
    pub stacks: BTreeMap<Vec<String>, f64>,
}

impl Profiler {
    /// It starts switched off.
    pub fn new(reducer: Option<String>) -> Arc<Self> {
        let state = Mutex::default();
        Arc::new(Self { reducer, state })
    }

    /// Says whether the calls that follow are to be sampled.
    pub fn switch(&self, is_on: bool) {
        self.state().is_on = is_on;
    }

    /// What has been found so far.
    pub fn profile(&self) -> Profile {
        let state = self.state();
        Profile {
            calls: state.totals.values().map(|it| it.0).sum(),
            stacks: state.stacks.clone(),
        }
    }

    pub(crate) fn wants(&self, reducer: &str) -> bool {
        self.reducer.as_ref().is_none_or(|it| it == reducer) && self.state().is_on
    }

    /// For a call that does this much work, the fuel to give each sample.
    pub(crate) fn plan(&self, reducer: &str, work: i64) -> Vec<i64> {
        let mut state = self.state();
        let (calls, total) = state.totals.entry(reducer.to_owned()).or_default();
        (*calls, *total) = (*calls + 1, *total + work);

        let affordable = (MOST_REPEATED_WORK / work.max(1)).max(FEW_SAMPLES);
        let count = (MOST_SAMPLES * work / (*total).max(1)).clamp(1, affordable);
        let phase = (*calls as f64 * GOLDEN_FRACTION).fract();
        let fuel = |sample| ((sample as f64 + phase) / count as f64 * work as f64) as i64;
        (0..count).map(fuel).collect()
    }

    /// Adds work to a stack, whose places are given innermost first.
    pub(crate) fn add(&self, reducer: &str, places: &[Place], import: Option<&str>, work: f64) {
        let mut stack = vec![reducer.to_owned()];
        // The Rust SDK enters each reducer through a closure, which would only repeat its name.
        let places = places.iter().rev();
        let places = places.skip_while(|it| it.function.starts_with("{closure"));
        stack.extend(places.map(|it| match it.function.as_str() {
            "" => it.to_string(),
            function => format!("{function} ({it})"),
        }));
        stack.extend(import.map(|name| format!("[{name}]")));
        *self.state().stacks.entry(stack).or_default() += work / MICROSECOND as f64;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What a module needs in order to be sampled.
///
/// Its panel holds only the innermost frame. The callers come from the runtime's own backtrace, which
/// no outcome may depend on.
pub(crate) struct Sampling {
    pub(crate) profiler: Arc<Profiler>,
    /// The frame of each call and stop that notes one, by its offset in the rewritten module.
    frames: BTreeMap<usize, u32>,
}

impl Sampling {
    pub(crate) fn new(profiler: Arc<Profiler>, wasm: &[u8]) -> Result<Self, LoadError> {
        let mut frames = BTreeMap::new();
        for payload in Parser::new(0).parse_all(&rewrite(wasm)?.wasm) {
            let Payload::CodeSectionEntry(body) = payload? else {
                continue;
            };
            let (mut constant, mut noted) = (0, None);
            for instruction in body.get_operators_reader()?.into_iter_with_offsets() {
                match instruction? {
                    (Operator::I32Const { value }, _) => constant = value,
                    (Operator::Call { .. } | Operator::CallIndirect { .. }, offset)
                    | (Operator::Unreachable, offset) => {
                        frames.extend(noted.take().map(|frame| (offset, frame)));
                    }
                    (other, _) if is_note_of_frame(&other) => noted = panel::frame_in(constant),
                    _ => {}
                }
            }
        }
        Ok(Self { profiler, frames })
    }

    pub(crate) fn frame_at(&self, offset: usize) -> Option<u32> {
        self.frames.get(&offset).copied()
    }
}
