//! The one true history of a world: its committed log, replayed twice.
//!
//! A fresh copy of the shipped world gives the hashes that every other copy must match (promise 4).
//! The plain model gives the tables and outcomes, and the two must agree input by input (promises 3,
//! 7 and 8). Everything that any client is told is then compared with what is recorded here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use reprise_directory as directory;
use reprise_sandbox::Runtime;
use reprise_store::{Change, Tables};
use reprise_types::failed_timers::OrderResult;
use reprise_types::input::{Action, Attestation, Batch, Check, Input, Origin, Packing};
use reprise_types::membership::VoterId;
use reprise_types::{
    Answer, Data, ErrorCode, Identity, LogIndex, NodeId, Position, Revision, Schema, Sequence,
    SessionId, Timestamp,
};
use reprise_wal::Entry;
use reprise_world::{Hashes, Notice, NoticeBody, Output, World};

use super::Promise::{NoBreakdown, NoTrace, RunOnce, SameHash, SerialOrder, Survival};
use super::admissions::Admissions;
use super::listings::Listings;
use super::parcels::SentMessages;
use super::receipts::ReceiptAges;
use super::sequels::Sequel;
use super::tables::Comparison;
use super::{Checked, Promise, require};
use crate::model::{Fate, Hints, Model, Run, Source, State, Told};
use crate::workloads::Game;

const DIRECTORY: &str = "the directory";

pub(crate) struct History {
    pub(crate) name: String,
    /// Only a game has one.
    model: Option<Model>,
    replay: World,
    /// Each committed entry, and the position after it.
    entries: Vec<(Entry, Position)>,
    /// The world after each input.
    checkpoints: BTreeMap<Position, Checkpoint>,
    /// Where the step of each switch ended. That is one position on if it had events, with the same tables.
    switch_ends: BTreeMap<Position, Position>,
    runs: BTreeMap<Position, Run>,
    calls: BTreeMap<(SessionId, Sequence), Position>,
    /// Each caller's keys in the order that they first ran, and where they ran.
    keys: BTreeMap<Identity, Vec<(u128, Vec<Position>)>>,
    /// The directory's changes, until the checker has followed them.
    pub(super) unread: Vec<Change>,
    /// Only the directory has any.
    pub(crate) listings: Listings,
    /// Each new revision, and the listed nodes as they were last seen, until those have been checked.
    pub(crate) rises: Vec<(Revision, Vec<VoterId>)>,
    /// The highest position that has reached any client.
    pub(crate) seen: Position,
    /// Where some copy has reported a proven snapshot.
    pub(crate) claimed: BTreeSet<Position>,
    /// The nodes that have logged the right hashes for each position.
    attesters: BTreeMap<Position, BTreeSet<NodeId>>,
    pub(crate) receipt_ages: ReceiptAges,
    pub(crate) admissions: Admissions,
    pub(crate) sent: SentMessages,
    /// Where the model has last refused a keyed request, by the name of the code. A gateway's refusals are left out.
    pub(crate) refusals: BTreeMap<&'static str, Position>,
    pub(crate) has_been_capped: bool,
    /// The most of its quota that it has used.
    pub(crate) peak_bytes: u64,
    /// The least quota or cap under which a step of a restore has been refused.
    pub(crate) least_refusing_bound: u64,
    /// The caps that were in force when a step of a restore was refused.
    pub(crate) restore_caps: Vec<u64>,
    /// Set if it follows a game's history.
    pub(crate) sequel: Option<Sequel>,
}

struct Checkpoint {
    state: State,
    hashes: Hashes,
    /// The world's time when it first came to this position.
    time: Timestamp,
}

impl History {
    pub(super) fn of_directory(runtime: Arc<Runtime>) -> Self {
        let mut history = Self::new(DIRECTORY.into(), World::directory(runtime), None);
        history.listings.note(Position(0), history.replay.tables());
        history
    }

    pub(super) fn of_game(name: String, runtime: Arc<Runtime>, game: Box<dyn Game>) -> Self {
        Self::new(name, World::new(runtime), Some(Model::new(game)))
    }

    pub(super) fn of_quiet_world(name: String, runtime: Arc<Runtime>) -> Self {
        Self::new(name, World::new(runtime), None)
    }

    /// An empty history that is to follow this one.
    pub(super) fn sequel(&self, runtime: Arc<Runtime>) -> Self {
        match self.name == DIRECTORY {
            true => Self::of_directory(runtime),
            false => Self {
                sequel: Some(Sequel::default()),
                ..Self::of_quiet_world(self.name.clone(), runtime)
            },
        }
    }

    pub(crate) fn inherit(&mut self, position: Position) {
        (self.sequel.iter_mut()).for_each(|it| it.inherits = position);
    }

    pub(super) fn entry(&self, index: LogIndex) -> Option<&Entry> {
        Some(&self.entries.get(index.0 as usize - 1)?.0)
    }

    fn new(name: String, replay: World, model: Option<Model>) -> Self {
        let first = Checkpoint {
            state: State::default(),
            hashes: replay.hashes(),
            time: Timestamp::default(),
        };
        Self {
            name,
            model,
            replay,
            entries: Vec::new(),
            checkpoints: [(Position(0), first)].into(),
            switch_ends: BTreeMap::new(),
            runs: BTreeMap::new(),
            calls: BTreeMap::new(),
            keys: BTreeMap::new(),
            unread: Vec::new(),
            listings: Listings::default(),
            rises: Vec::new(),
            seen: Position(0),
            claimed: BTreeSet::new(),
            attesters: BTreeMap::new(),
            receipt_ages: ReceiptAges::default(),
            admissions: Admissions::default(),
            sent: SentMessages::default(),
            refusals: BTreeMap::new(),
            has_been_capped: false,
            peak_bytes: 0,
            least_refusing_bound: u64::MAX,
            restore_caps: Vec::new(),
            sequel: None,
        }
    }

    pub(crate) fn is_played(&self) -> bool {
        self.model.is_some()
    }

    /// The model, as of the latest committed entry.
    pub(crate) fn model(&self) -> &Model {
        self.model.as_ref().expect("clients keep to the games")
    }

    pub(crate) fn position(&self) -> Position {
        self.replay.position()
    }

    pub(crate) fn world(&self) -> &World {
        &self.replay
    }

    pub(crate) fn copy_of_world(&mut self, runtime: Arc<Runtime>) -> World {
        World::restore(runtime, self.replay.freeze())
            .expect("no fault strikes the checker's replay")
    }

    pub(crate) fn is_open(&self) -> bool {
        self.replay.is_published()
    }

    pub(crate) fn revision(&self) -> Revision {
        self.replay.revision()
    }

    pub(crate) fn era(&self) -> u64 {
        self.replay.era()
    }

    pub(crate) fn entries(&self) -> u64 {
        self.entries.len() as u64
    }

    pub(crate) fn time(&self) -> Timestamp {
        self.replay.time()
    }

    pub(crate) fn next_timer(&self) -> Option<Timestamp> {
        self.replay.next_timer()
    }

    pub(crate) fn tables(&self) -> &Tables {
        self.replay.tables()
    }

    /// The position that executing up to an entry leads to.
    pub(crate) fn position_after(&self, index: LogIndex) -> Position {
        let entries = &self.entries[..self.entries.len().min(index.0 as usize)];
        entries.last().map_or(Position(0), |(_, end)| *end)
    }

    pub(crate) fn hashes_at(&self, position: Position) -> Option<Hashes> {
        Some(self.checkpoints.get(&position)?.hashes)
    }

    /// The times that the world had while it stood at a position.
    pub(crate) fn times_at(&self, position: Position) -> RangeInclusive<Timestamp> {
        let mut times = self.checkpoints.range(position..).map(|it| it.1.time);
        times.next().unwrap_or(self.time())..=times.next().unwrap_or(self.time())
    }

    /// Whether the log has two nodes' word for the right hashes after this very entry.
    pub(crate) fn is_attested(&self, index: LogIndex) -> bool {
        let attesters = self.attesters.get(&self.position_after(index));
        attesters.is_some_and(|nodes| nodes.len() >= 2)
    }

    /// Whether it has that for this position or a later one.
    pub(crate) fn is_attested_from(&self, position: Position) -> bool {
        self.attesters.range(position..).any(|it| it.1.len() >= 2)
    }

    fn note_attestation(&mut self, it: &Attestation) {
        let (position, state, receipts) = (self.position_after(it.round), it.state, it.receipts);
        if self.hashes_at(position) == Some(Hashes { state, receipts }) {
            self.attesters.entry(position).or_default().insert(it.node);
        }
    }

    pub(crate) fn is_published_at(&self, position: Position) -> bool {
        (self.checkpoints.get(&position)).is_some_and(|it| !it.state.schema().tables.is_empty())
    }

    /// The schema at a position, if the world had one, and each that has followed it.
    pub(crate) fn schemas_since(&self, position: Position) -> Vec<&Arc<Schema>> {
        let first = self.checkpoints.range(..=position).next_back();
        let all = first.into_iter().chain(self.checkpoints.range(position..));
        let mut schemas = Vec::from_iter(all.map(|it| it.1.state.schema()));
        schemas.retain(|it| !it.tables.is_empty());
        schemas.dedup_by(|one, other| Arc::ptr_eq(one, other));
        schemas
    }

    /// The tables at a position that some copy claims to have reached.
    pub(super) fn state_at(&self, position: Position, promise: Promise) -> Checked<&State> {
        let checkpoint =
            (self.checkpoints).get(self.switch_ends.get(&position).unwrap_or(&position));
        let problem = || format!("no input of {} ends at position {position}", self.name);
        Ok(&checkpoint.ok_or_else(|| promise.broken(problem()))?.state)
    }

    /// The states from a position on.
    pub(super) fn states_since(&self, position: Position) -> impl Iterator<Item = &State> {
        self.checkpoints.range(position..).map(|(_, it)| &it.state)
    }

    pub(super) fn run_of(&self, session: SessionId, call: Sequence) -> Option<&Run> {
        self.runs.get(self.calls.get(&(session, call))?)
    }

    pub(super) fn run_at(&self, position: Position) -> &Run {
        &self.runs[&position]
    }

    /// The transactions after one position, up to and including another.
    pub(super) fn runs_in(&self, after: Position, last: Position) -> impl Iterator<Item = &Run> {
        let runs = self.runs.range(Position(after.0 + 1)..).map(|(_, run)| run);
        runs.take_while(move |run| run.position <= last)
    }

    /// A key runs more than once only if its receipt has expired in between.
    pub(super) fn keys_of(&self, caller: Identity) -> &[(u128, Vec<Position>)] {
        self.keys.get(&caller).map_or(&[], Vec::as_slice)
    }

    /// Promise 2: a copy never executes anything but what was first committed at that index. Says
    /// whether the entry is the first to be.
    pub(super) fn is_new(&self, node: NodeId, index: LogIndex, entry: &Entry) -> Checked<bool> {
        let (name, place) = (&self.name, index.0 as usize - 1);
        let Some((first, _)) = self.entries.get(place) else {
            let is_next = place == self.entries.len();
            require!(
                Survival,
                is_next,
                "node {node} skips to entry {index} of {name}"
            );
            return Ok(true);
        };
        require!(
            Survival,
            first == entry,
            "entry {index} of {name} was committed from epoch {}, and node {node} executes another, \
             from epoch {}",
            first.epoch,
            entry.epoch
        );
        Ok(false)
    }

    /// Promise 4.
    pub(crate) fn copy_matches(&self, node: NodeId, position: Position, hashes: Hashes) -> Checked {
        let expected = self.checkpoints.get(&position).map(|it| it.hashes);
        require!(
            SameHash,
            expected == Some(hashes),
            "node {node} has {} at position {position} with {hashes:x?}, and a replay gives {expected:x?}",
            self.name
        );
        Ok(())
    }

    /// Whether a world is just what the log leads to after the entry `index`.
    pub(crate) fn is_right(&self, world: &World, index: LogIndex) -> bool {
        let position = self.position_after(index);
        world.position() == position && self.hashes_at(position) == Some(world.hashes())
    }

    /// Whether the log has had this input.
    pub(crate) fn has_logged(&self, input: &Input) -> bool {
        let mut batches = (self.entries.iter()).flat_map(|it| Batch::from_entry(&it.0.data));
        batches.any(|batch| batch.inputs.contains(input))
    }

    /// Replays the next committed entry.
    pub(super) fn extend(&mut self, entry: &Entry) -> Checked {
        if !entry.data.is_empty() {
            let batch = Batch::from_entry(&entry.data);
            let Batch {
                time,
                seed,
                inputs,
                checks,
            } = batch
                .map_err(|problem| Survival.broken(format!("an entry is garbled: {problem}")))?;
            for input in inputs {
                let inputs = vec![input];
                self.replay_one(&Batch::new(time, seed, inputs))?;
            }
            for check in &checks {
                if let Check::Attest(attestation) = check {
                    self.note_attestation(attestation);
                }
            }
        }
        self.entries.push((entry.clone(), self.position()));
        Ok(())
    }

    fn replay_one(&mut self, batch: &Batch) -> Checked {
        let (mut output, revision) = (Output::default(), self.revision());
        let next = Position(self.position().0 + 1);
        output.transcript = self.sequel.is_some().then(Vec::new);
        let received = self.replay.outside().totals.received;
        let applied = self.replay.apply(batch, &mut output);
        applied.map_err(|fault| NoBreakdown.broken(format!("a replay failed: {fault}")))?;
        if self.replay.outside().totals.received > received {
            super::parcels::check_arrival(&batch.inputs[0], &self.replay)?;
        }
        (self.sent).note_input(LogIndex(self.entries.len() as u64 + 1), &self.replay);
        self.peak_bytes = self.peak_bytes.max(self.replay.room().used_bytes);
        self.has_been_capped |= matches!(batch.inputs[0], Input::Cap(Some(_)));
        self.note_refusal_of_restore(&batch.inputs[0], &output);
        if self.revision() != revision {
            let listed = (self.name == DIRECTORY).then(|| directory::nodes(self.tables()));
            let life = |row: directory::NodeRow| VoterId {
                node: row.id,
                ..row.sighting.life.into()
            };
            let nodes = listed.into_iter().flatten().map(life).collect();
            self.rises.push((self.revision(), nodes));
        }

        if self.replay.switched_at() == Some(next) && output.published {
            self.switch_ends.insert(next, self.position());
        }
        let heard_at = self.switch_ends.get(&next).copied().unwrap_or(next);
        let state = match &mut self.sequel {
            Some(sequel) => {
                sequel.note((heard_at, &batch.inputs[0]), self.replay.tables(), &output)
            }
            None => self.compare_with_model(batch, &output)?,
        };
        if self.name == DIRECTORY && !output.changes.is_empty() {
            self.listings.note(self.position(), self.replay.tables());
            self.unread.append(&mut output.changes);
        }
        let earlier = self.checkpoints.get(&self.position());
        let checkpoint = Checkpoint {
            state,
            hashes: self.replay.hashes(),
            time: earlier.map_or(self.time(), |it| it.time),
        };
        self.checkpoints.insert(self.position(), checkpoint);
        Ok(())
    }

    fn note_refusal_of_restore(&mut self, input: &Input, output: &Output) {
        let is_step = matches!(input.keyed(), Some(it) if matches!(it.action, Action::Restore(_)));
        let is_refusal =
            |it: &Notice| matches!(it.body, NoticeBody::Answered(Answer::NeverRuns(_)));
        if is_step && output.notices.iter().any(is_refusal) {
            self.restore_caps.extend(self.replay.cap_bytes());
            let bounds = [self.replay.cap_bytes(), self.replay.room().quota_bytes];
            self.least_refusing_bound = bounds
                .into_iter()
                .flatten()
                .fold(self.least_refusing_bound, u64::min);
        }
    }

    fn compare_with_model(&mut self, batch: &Batch, output: &Output) -> Checked<State> {
        let Some(model) = &mut self.model else {
            return Ok(State::default());
        };
        let (name, position, input) = (&self.name, self.replay.position(), &batch.inputs[0]);
        let mut told: Vec<_> = output.notices.iter().map(without_wording).collect();
        let is_about_timers = is_about_timers(input);
        if is_about_timers {
            told.iter_mut().for_each(|(_, it)| drop_reasons(it));
        }
        let hints = Hints {
            schema: (output.published).then(|| self.replay.tables().schema().clone()),
            timers_fired: output.timers_fired,
            end: position,
            pauses: output.pauses.clone(),
        };
        let before = model.state.clone();
        let step = model.apply(input, batch.time, batch.seed, hints);
        model.follow_upgrade(self.replay.upgrade().map(|it| &**it))?;
        model.game.inspect(&model.state)?;
        self.admissions.ask(model);
        (self.refusals).extend(own_refusal(input, &step.told).map(|it| (it.name(), position)));

        let is_repeat = step.runs.is_empty()
            && matches!(input, Input::Call(_) | Input::Keyed(_) | Input::Dated(..));
        require!(
            if is_repeat { RunOnce } else { SerialOrder },
            (position, &told) == (model.position, &step.told),
            "{name} reaches position {position} and says {told:?}; the model reaches {} and says \
             {:?}; the input is {input:?}",
            model.position,
            step.told
        );

        if is_about_timers || output.published || step.runs.iter().any(|it| it.result.is_err()) {
            model.check_failed_timers(self.replay.failed_timers())?;
        }
        require!(
            RunOnce,
            model.reused_key().is_none(),
            "{name} takes a key with a date for new, though it has been used: {input:?}"
        );

        let sent = output.events.iter().map(|event| &event.row[..]);
        let events = step.runs.iter().flat_map(|run| &run.events);
        let has_failed = step.runs.iter().any(|run| run.result.is_err());
        let promise = if has_failed { NoTrace } else { SerialOrder };
        require!(
            promise,
            sent.eq(events.map(|(_, packed, _)| &packed[..])),
            "the events of {name} at position {position} are not the model's: {:?}",
            step.runs
        );

        let state = model.state.clone();
        let comparison = Comparison {
            found: self.tables(),
            changes: &output.changes,
            before: (!output.published).then_some(&before),
            expected: &state,
            promise,
        };
        comparison.run(self.checkpoints.len()).map_err(|problem| {
            let detail = format!("at position {position} of {name}, {}", problem.detail);
            problem.promise.broken(detail)
        })?;
        let is_exempt = is_tick(input) || output.published || is_about_timers;
        if !is_exempt && !has_written(input, &step.told, position) {
            self.failure_leaves_no_trace(&step.runs)?;
        }
        step.runs.into_iter().for_each(|run| self.record(run));
        Ok(state)
    }

    /// Promise 7, as far as the hash goes. A tick is left out, since it consumes its timers.
    fn failure_leaves_no_trace(&self, runs: &[Run]) -> Checked {
        let before = self.checkpoints.values().next_back();
        require!(
            NoTrace,
            runs.iter().any(|run| run.result.is_ok())
                || before.is_some_and(|it| it.hashes.state == self.replay.hashes().state),
            "the state hash of {} changes at position {}, where nothing succeeded: {runs:?}",
            self.name,
            self.position()
        );
        Ok(())
    }

    fn record(&mut self, run: Run) {
        match run.source {
            Source::Call(session, call) => drop(self.calls.insert((session, call), run.position)),
            Source::Key(key) => self.positions_of(run.caller, key).push(run.position),
            Source::Unkeyed(_) | Source::Hook(_) | Source::World => {}
        }
        self.runs.insert(run.position, run);
    }

    /// Where a key has run. One that is new is listed.
    fn positions_of(&mut self, caller: Identity, key: u128) -> &mut Vec<Position> {
        let keys = self.keys.entry(caller).or_default();
        let place = keys
            .iter()
            .position(|(it, _)| *it == key)
            .unwrap_or_else(|| {
                keys.push((key, Vec::new()));
                keys.len() - 1
            });
        &mut keys[place].1
    }
}

fn without_wording(notice: &Notice) -> (Origin, Told) {
    let fate = |answer: &Answer| match answer {
        Answer::Ran(it) => Fate::Ran(it.position, it.result.clone().map_err(|why| why.kind)),
        Answer::NeverRuns(error) | Answer::Refused(error) => Fate::NotRun(error.code),
    };
    let told = match &notice.body {
        NoticeBody::Reply { sequence, answer } => Told::Reply(*sequence, fate(answer)),
        NoticeBody::Answered(answer) | NoticeBody::Recalled(answer, _) => {
            Told::Answered(fate(answer))
        }
        &NoticeBody::Concluded { began, .. } => {
            Told::Answered(Fate::Ran(began, Ok(Default::default())))
        }
        NoticeBody::Attached { session, .. } => Told::Attached(*session),
        NoticeBody::Rejected(error) => Told::Rejected(error.code),
        NoticeBody::Detached(_) => Told::Detached,
    };
    (notice.to, told)
}

/// Whether an administrator's SQL or import has just written rows. One that matches none, or is refused or repeated, must
/// leave no trace.
fn has_written(input: &Input, told: &[(Origin, Told)], position: Position) -> bool {
    let [(_, Told::Answered(Fate::Ran(at, Ok(counts))))] = told else {
        return false;
    };
    if input.completes_import() {
        let counts = reprise_types::Data::from_packed(counts);
        return *at == position
            && counts.is_ok_and(|(added, changed, _, deleted): (u64, u64, u64, u64)| {
                added + changed + deleted > 0
            });
    }
    *at == position
        && input.keyed().is_some_and(|it| it.action.write().is_some())
        && reprise_types::Data::from_packed(counts)
            .is_ok_and(|it: Vec<u64>| it.iter().any(|&rows| rows > 0))
}

fn own_refusal(input: &Input, told: &[(Origin, Told)]) -> Option<ErrorCode> {
    match (&input.keyed()?.action, told) {
        (
            Action::Sent {
                packing: Packing::Unfit(error) | Packing::NoLongerFit(error),
                ..
            },
            // Any other code is from a receipt or a horizon, and so is not just the gateway's word.
            [(_, Told::Answered(Fate::NotRun(code)))],
        ) if *code == error.code => None,
        (_, [(_, Told::Answered(Fate::NotRun(code)))]) => Some(*code),
        _ => None,
    }
}

fn is_tick(input: &Input) -> bool {
    matches!(
        input,
        Input::Tick | Input::TickExpiring(_) | Input::BackgroundTick
    )
}

fn is_about_timers(input: &Input) -> bool {
    input
        .keyed()
        .is_some_and(|it| matches!(it.action, Action::FailedTimers(_)))
}

/// Takes the wording out of the answer to an order about failed timers.
fn drop_reasons(told: &mut Told) {
    if let Told::Answered(Fate::Ran(_, Ok(value))) = told
        && let Ok(mut result) = OrderResult::from_packed(value)
    {
        result.1.iter_mut().for_each(|(_, reason)| reason.clear());
        *value = result.to_packed().into();
    }
}
