//! A replay that goes forward one input at a time.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use reprise_disk::Entry;
use reprise_types::input::{Batch, Check, Input};
use reprise_types::{LogIndex, Position, Timestamp};
use reprise_world::{Output, World};

use crate::Point;
use crate::deed::{self, Deed};
use crate::recording::Stretches;
use crate::witness::Witness;

pub(crate) struct Playhead<'a> {
    pub(crate) world: World,
    stretches: Stretches<'a>,
    entries: VecDeque<Entry>,
    /// The entry that is being run, its stamp, and what is left of it.
    index: LogIndex,
    stamp: (Timestamp, [u8; 16]),
    inputs: VecDeque<Input>,
    checks: Vec<Check>,
    witness: Witness,
}

/// One input, and what it did.
pub(crate) struct Step {
    /// Where the world stood before it.
    pub(crate) start: Position,
    /// The input alone, with its time and seed.
    pub(crate) batch: Batch,
    pub(crate) deeds: Vec<Deed>,
    /// Whether it gave the world another module.
    pub(crate) published: bool,
}

impl<'a> Playhead<'a> {
    /// `world` stands after the entry at `index`, and `stretches` go on from there.
    pub(crate) fn new(world: World, index: LogIndex, stretches: Stretches<'a>) -> Self {
        Self {
            world,
            stretches,
            entries: VecDeque::new(),
            index,
            stamp: Default::default(),
            inputs: VecDeque::new(),
            checks: Vec::new(),
            witness: Witness::default(),
        }
    }

    /// Runs the next input, unless it begins after `to`.
    pub(crate) fn step(&mut self, to: Point) -> Result<Option<Step>> {
        let Some(batch) = self.take_input(to)? else {
            return Ok(None);
        };
        let start = self.world.position();
        let (deeds, published) = deed::perform(&mut self.world, &batch)?;
        Ok(Some(Step {
            start,
            batch,
            deeds,
            published,
        }))
    }

    /// Runs every input that begins no later than `to`, and takes no notes.
    pub(crate) fn skip(&mut self, to: Point) -> Result<()> {
        let mut output = Output::default();
        while let Some(batch) = self.take_input(to)? {
            self.world.apply(&batch, &mut output)?;
            output.clear();
        }
        Ok(())
    }

    /// Fails if the copies' hashes refute the replay. Otherwise says where they last bore it out.
    pub(crate) fn finish(&mut self) -> Result<Option<Position>> {
        self.witness.finish()
    }

    fn take_input(&mut self, to: Point) -> Result<Option<Batch>> {
        let next = Position(self.world.position().0.saturating_add(1));
        // Once the point is reached nothing more is read, so that a later gap or damage is no matter.
        let is_wanted = |time| to.admits(next, time);
        while self.inputs.is_empty() {
            if !is_wanted(self.world.time()) || !self.begin_entry()? {
                return Ok(None);
            }
        }
        let (time, seed) = self.stamp;
        let input = self
            .inputs
            .pop_front_if(|_| is_wanted(time.max(self.world.time())));
        Ok(input.map(|input| Batch::new(time, seed, vec![input])))
    }

    /// Ends the present entry, and says whether there is another.
    fn begin_entry(&mut self) -> Result<bool> {
        for check in self.checks.drain(..) {
            self.witness.hear(check, self.index, &self.world)?;
        }
        let entry = loop {
            if let Some(entry) = self.entries.pop_front() {
                break entry;
            }
            let Some(stretch) = self.stretches.next().transpose()? else {
                return Ok(false);
            };
            self.entries = stretch.entries.into();
        };

        self.index.0 += 1;
        if !entry.data.is_empty() {
            let unreadable = || format!("entry {} is newer than this program", self.index);
            let batch = Batch::from_entry(&entry.data).with_context(unreadable)?;
            self.stamp = (batch.time, batch.seed);
            (self.inputs, self.checks) = (batch.inputs.into(), batch.checks);
        }
        Ok(true)
    }
}
