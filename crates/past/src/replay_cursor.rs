//! A replay that goes forward one input at a time.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use reprise_types::input::{Action, Attestation, Batch, Check, Input};
use reprise_types::{LogIndex, Position, Timestamp};
use reprise_wal::Entry;
use reprise_world::{Output, World};

use crate::Point;
use crate::history_event::{self, HistoryEvent};
use crate::limits::MAX_LOOK_AHEAD_BYTES;
use crate::recording::{Stretches, batch_of};
use crate::witness::Witness;

pub(crate) struct ReplayCursor<'a> {
    pub(crate) world: World,
    stretches: Stretches<'a>,
    entries: VecDeque<Entry>,
    /// The entry that is being run, its stamp, and what is left of it.
    index: LogIndex,
    stamp: (Timestamp, [u8; 16]),
    inputs: VecDeque<Input>,
    checks: Vec<Check>,
    witness: Witness,
    /// Where the world stood before the latest input.
    input_start: Position,
    /// Whether that was a tick.
    has_ticked: bool,
    /// Whether it was one that may run several messages or outcomes, or a switch that its events may follow.
    has_several_positions: bool,
    has_run: bool,
    has_ended: bool,
}

/// What the copies have attested beyond the present state.
pub(crate) struct Outlook {
    /// The first round that covers it, and on which two agree.
    round: Option<LogIndex>,
    pub(crate) testimony: Vec<Attestation>,
}

impl Outlook {
    pub(crate) fn has_verdict(&self) -> bool {
        self.round.is_some()
    }
}

/// One input, and what it did.
pub(crate) struct Step {
    /// Where the world stood before it.
    pub(crate) start: Position,
    /// The input alone, with its time and seed.
    pub(crate) batch: Batch,
    pub(crate) history_events: Vec<HistoryEvent>,
    /// Whether it gave the world another module.
    pub(crate) published: bool,
}

impl<'a> ReplayCursor<'a> {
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
            input_start: Position(0),
            has_ticked: false,
            has_several_positions: false,
            has_run: false,
            has_ended: false,
        }
    }

    /// Runs the next input, unless it begins after `to`.
    pub(crate) fn step(&mut self, to: Point) -> Result<Option<Step>> {
        let Some(batch) = self.take_input(to)? else {
            return Ok(None);
        };
        let start = self.world.position();
        let (history_events, published) = history_event::perform(&mut self.world, &batch)?;
        Ok(Some(Step {
            start,
            batch,
            history_events,
            published,
        }))
    }

    /// Runs every input that begins no later than `to`, and takes no notes.
    pub(crate) fn skip(&mut self, to: Point) -> Result<()> {
        let mut output = Output::default();
        while self.run_next(to, &mut output)? {}
        Ok(())
    }

    /// Runs the next input, unless it begins after `to`, and leaves what it did in `output`.
    pub(crate) fn run_next(&mut self, to: Point, output: &mut Output) -> Result<bool> {
        Ok(self.run_input(to, output)?.is_some())
    }

    /// The same, and returns that input.
    pub(crate) fn run_input(&mut self, to: Point, output: &mut Output) -> Result<Option<Input>> {
        output.clear();
        let Some(mut batch) = self.take_input(to)? else {
            return Ok(None);
        };
        self.world.apply(&batch, output)?;
        Ok(batch.inputs.pop())
    }

    /// Looks again for entries that the recording has gained.
    pub(crate) fn read_on(&mut self, recording: &'a dyn crate::Recording) -> Result<()> {
        self.entries.clear();
        self.stretches = recording.stretches(self.index)?;
        Ok(())
    }

    /// The same, for the sake of the state there and not of what led to it.
    pub(crate) fn seek(&mut self, to: Point) -> Result<()> {
        // Rounds that are judged on the way are behind it.
        self.witness.wanted = Some(Position(u64::MAX));
        self.skip(to)?;
        self.witness.wanted = Some(match to {
            Point::Position(wanted) => wanted,
            Point::Time(_) | Point::Ago { .. } | Point::Ahead(_) | Point::End => {
                self.world.position()
            }
        });
        Ok(())
    }

    /// Fails if the copies' hashes refute the replay. Otherwise says where they last bore it out.
    pub(crate) fn finish(&mut self) -> Result<Option<Position>> {
        self.witness.finish()
    }

    /// Whether it has wanted more than the recording has.
    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Whether it has taken any input.
    pub(crate) fn has_run(&self) -> bool {
        self.has_run
    }

    /// The last entry that it has begun.
    pub(crate) fn index(&self) -> LogIndex {
        self.index
    }

    pub(crate) fn input_start(&self) -> Position {
        self.input_start
    }

    /// Whether the halt at this point may have left some of an input undone.
    pub(crate) fn may_be_within_input(&self, point: Point) -> bool {
        let is_due = (self.world.next_due()).is_some_and(|it| it <= self.world.time());
        (self.has_ticked && is_due || self.has_several_positions)
            && point == Point::Position(self.world.position())
    }

    /// Like [`finish`](Self::finish), but first goes on to the next round that has a verdict, if there is
    /// one. Copies have run all that leads there, so none of it was poison to them. If that moves the world,
    /// `before_moving` is called first.
    pub(crate) fn confirm(
        &mut self,
        Outlook { round, testimony }: Outlook,
        before_moving: impl FnOnce(&mut World) -> Result<()>,
    ) -> Result<Option<Position>> {
        if let Some(round) = round {
            self.world.halt_at(Position(u64::MAX));
            let (mut before_moving, mut output) = (Some(before_moving), Output::default());
            while self.index <= round {
                if !self.inputs.is_empty() {
                    (before_moving.take()).map_or(Ok(()), |it| it(&mut self.world))?;
                    let (time, seed) = self.stamp;
                    let batch = Batch::new(time, seed, self.inputs.drain(..).collect());
                    self.world.apply(&batch, &mut output)?;
                    output.clear();
                }
                self.end_entry()?;
                if self.index == round || !self.begin_entry()? {
                    break;
                }
            }
        }
        self.judge_by(&testimony)
    }

    /// Like [`finish`](Self::finish), but first hears what was logged later.
    pub(crate) fn judge_by(&mut self, testimony: &[Attestation]) -> Result<Option<Position>> {
        for attestation in testimony.iter().cloned() {
            (self.witness).hear(Check::Attest(attestation), self.index, &self.world)?;
        }
        self.finish()
    }

    /// Reads on, and runs nothing, until two copies agree on a round that covers the present state. What
    /// cannot be read ends the search.
    pub(crate) fn look_ahead(&mut self) -> Outlook {
        let first = (self.witness.round_at(self.world.position())).unwrap_or(self.index);
        let (mut testimony, mut checks) = (Vec::<Attestation>::new(), self.checks.clone());
        let (mut place, mut bytes) = (0, 0);
        while bytes < MAX_LOOK_AHEAD_BYTES {
            for check in checks {
                let Check::Attest(it) = check else { continue };
                let claim = |it: &Attestation| (it.round, it.state, it.receipts);
                let mut peers = testimony.iter().filter(|other| other.node != it.node);
                let is_verdict = it.round >= first && peers.any(|other| claim(other) == claim(&it));
                let round = Some(it.round);
                testimony.push(it);
                if is_verdict {
                    return Outlook { round, testimony };
                }
            }
            if place == self.entries.len()
                && let Some(Ok(stretch)) = self.stretches.next()
            {
                self.entries.extend(stretch.entries);
            }
            let Some(Ok(batch)) = self.entries.get(place).map(batch_of) else {
                break;
            };
            checks = batch.map(|it| it.checks).unwrap_or_default();
            (bytes, place) = (bytes + self.entries[place].data.len(), place + 1);
        }
        let round = None;
        Outlook { round, testimony }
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
        if let Some(input) = &input {
            (self.input_start, self.has_run) = (self.world.position(), true);
            self.has_several_positions = matches!(input, Input::Outside(_))
                || (input.keyed()).is_some_and(|it| matches!(it.action, Action::Outside(_)))
                || matches!(input, Input::Upgrade { .. } | Input::UpgradeWithin { .. });
            self.has_ticked = matches!(
                input,
                Input::Tick | Input::TickExpiring(_) | Input::BackgroundTick
            );
        }
        Ok(input.map(|input| Batch::new(time, seed, vec![input])))
    }

    fn end_entry(&mut self) -> Result<()> {
        let mut checks = self.checks.drain(..);
        checks.try_for_each(|check| self.witness.hear(check, self.index, &self.world))
    }

    /// Ends the present entry, and says whether there is another.
    fn begin_entry(&mut self) -> Result<bool> {
        self.end_entry()?;
        let entry = loop {
            if let Some(entry) = self.entries.pop_front() {
                break entry;
            }
            let Some(stretch) = self.stretches.next().transpose()? else {
                self.has_ended = true;
                return Ok(false);
            };
            self.entries = stretch.entries.into();
        };

        self.index.0 += 1;
        let unreadable = || format!("entry {} is newer than this program", self.index);
        if let Some(batch) = batch_of(&entry).with_context(unreadable)? {
            self.stamp = (batch.time, batch.seed);
            (self.inputs, self.checks) = (batch.inputs.into(), batch.checks);
        }
        Ok(true)
    }
}
