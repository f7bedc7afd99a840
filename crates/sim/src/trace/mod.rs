//! The record of a run: a hash of everything, and the few events that a person wants to read.

mod page;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use reprise_types::{Epoch, Moment, NodeId, Position, WorldId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many notes a failure's timeline shows.
const TIMELINE_NOTES: usize = 30;
/// The role of a copy that has been dropped.
const GONE: &str = "gone";

/// What a run did.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    hash: u64,
    notes: Vec<Note>,
    phases: Vec<Phase>,
    progress: Vec<(Moment, WorldId, Position)>,
    names: Vec<(WorldId, String)>,
    calm: Moment,
    end: Moment,
    is_verbose: bool,
}

/// Something that happened, or began to.
#[derive(Clone, Debug)]
struct Note {
    at: Moment,
    /// When a fault ends.
    until: Moment,
    nodes: Vec<NodeId>,
    /// Only a fault has one.
    legend: Option<Legend>,
    text: String,
}

/// The family of a fault, and its name.
pub(crate) type Legend = (&'static str, &'static str);

/// What one copy of a world is, from some time until its next phase.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Phase {
    pub(crate) at: Moment,
    pub(crate) node: NodeId,
    pub(crate) world: WorldId,
    pub(crate) role: &'static str,
    pub(crate) epoch: Epoch,
}

/// Shows a time in seconds.
pub(crate) struct Seconds(pub(crate) Moment);

impl Trace {
    /// With `is_verbose`, everything is also printed as it happens.
    pub(crate) fn new(is_verbose: bool) -> Self {
        Self {
            is_verbose,
            ..Self::default()
        }
    }

    /// Differs between two runs if any message, or its time, did.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// How long the run lasted, in simulated seconds.
    pub fn seconds(&self) -> f64 {
        self.end.0 as f64 / 1e6
    }

    /// The last faults and changes of primary, one to a line.
    pub fn timeline(&self) -> Vec<String> {
        let first = self.notes.len().saturating_sub(TIMELINE_NOTES);
        let line = |note: &Note| format!("{}  {}", Seconds(note.at), note.text);
        self.notes[first..].iter().map(line).collect()
    }

    pub(crate) fn absorb(&mut self, now: Moment, bytes: &[u8]) {
        self.hash = xxh3_64_with_seed(bytes, self.hash ^ now.0.cast_unsigned());
    }

    /// Prints a detail if the run is verbose. It leaves the hash alone.
    pub(crate) fn detail(&self, now: Moment, describe: impl FnOnce() -> String) {
        if self.is_verbose {
            eprintln!("{}  {:.400}", Seconds(now), describe());
        }
    }

    pub(crate) fn note(&mut self, at: Moment, nodes: &[NodeId], text: String) {
        self.add(at..at, nodes, None, text);
    }

    pub(crate) fn fault(
        &mut self,
        span: Range<Moment>,
        nodes: &[NodeId],
        legend: Legend,
        text: String,
    ) {
        self.add(span, nodes, Some(legend), text);
    }

    pub(crate) fn phase(&mut self, phase: Phase) {
        self.phases.push(phase);
    }

    /// Notes that a node's copies have become nothing at all.
    pub(crate) fn down(&mut self, at: Moment, node: NodeId) {
        let ours = self.phases.iter().filter(|phase| phase.node == node);
        let latest: BTreeMap<_, _> = ours.map(|phase| (phase.world, phase.role)).collect();
        for (world, _) in latest.into_iter().filter(|(_, role)| *role != GONE) {
            self.phases.push(Phase::idle(at, node, world, "down"));
        }
    }

    /// Notes that a node has given a copy up.
    pub(crate) fn dropped(&mut self, at: Moment, node: NodeId, world: WorldId) {
        self.phases.push(Phase::idle(at, node, world, GONE));
    }

    pub(crate) fn committed(&mut self, at: Moment, world: WorldId, position: Position) {
        self.progress.push((at, world, position));
    }

    pub(crate) fn finish(&mut self, calm: Moment, end: Moment, names: Vec<(WorldId, String)>) {
        (self.calm, self.end, self.names) = (calm, end, names);
    }

    fn add(&mut self, span: Range<Moment>, nodes: &[NodeId], legend: Option<Legend>, text: String) {
        let (at, until) = (span.start, span.end);
        self.absorb(at, text.as_bytes());
        self.detail(at, || format!("** {text}"));
        self.notes.push(Note {
            at,
            until,
            nodes: nodes.to_vec(),
            legend,
            text,
        });
    }
}

impl Phase {
    fn idle(at: Moment, node: NodeId, world: WorldId, role: &'static str) -> Self {
        Self {
            at,
            node,
            world,
            role,
            epoch: Epoch(0),
        }
    }
}

impl fmt::Display for Seconds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Moment(micros) = self.0;
        let (seconds, rest) = (micros / 1_000_000, micros % 1_000_000);
        write!(formatter, "{seconds:>3}.{rest:06} s")
    }
}
