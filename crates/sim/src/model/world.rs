//! What each input of the log does to a world, and who is told.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use reprise_types::input::{Input, Invocation, Origin};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{
    Bytes, ErrorCode, FailureKind, Features, Identity, Position, Reducer, ReducerId, Revision,
    Schema, Sequence, SessionId, Signature, Timestamp, Trigger, Type, Value,
};
use reprise_world::Pause;

use super::failed_timers::FailedTimer;
use super::keys::{Horizons, Receipt};
use super::room::Room;
use super::sessions::Session;
use super::upgrades::Modules;
use super::{State, Transaction, pack_all};
use crate::workloads::Game;

/// A whole world: its tables, its sessions and its receipts.
pub(crate) struct Model {
    pub(crate) game: Box<dyn Game>,
    pub(crate) state: State,
    pub(crate) position: Position,
    /// How many times a publish has changed the schema since the first.
    pub(crate) upgrades: u32,
    /// Those whom the game has ever refused to let in, or closed a connection of.
    pub(crate) turned_away: BTreeSet<Identity>,
    /// Those whose `connect` has ever failed for lack of room.
    pub(crate) crowded_out: BTreeSet<Identity>,
    pub(crate) time: Timestamp,
    pub(super) sessions: BTreeMap<SessionId, Session>,
    pub(super) step: Step,
    pub(super) paused_until: BTreeMap<ReducerId, Timestamp>,
    /// Those that the present input leads to.
    coming_pauses: Vec<Pause>,
    pub(crate) room: Room,
    pub(super) seed: [u8; 16],
    pub(super) revision: Revision,
    pub(super) session_offset: u64,
    pub(super) era: u64,
    pub(super) receipts: BTreeMap<(Identity, u128), Receipt>,
    pub(super) horizons: Horizons,
    /// The calls without a key that have been settled from revision 5. The model never forgets one.
    pub(super) settled: BTreeSet<u128>,
    pub(crate) modules: Modules,
    /// Those of every earlier module.
    pub(super) former_reducers: Vec<Reducer>,
    pub(super) imports: BTreeMap<u128, super::imports::Staged>,
    /// By the position at which each failed.
    pub(crate) failed_timers: BTreeMap<Position, FailedTimer>,
}

/// The few things that rest on the sandbox, which the model is told and does not work out.
pub(crate) struct Hints {
    /// What the module declares, if the input made one live.
    pub(crate) schema: Option<Arc<Schema>>,
    /// A tick leaves timers for the next once they have done enough metered work.
    pub(crate) timers_fired: u32,
    /// And likewise disconnects, which this bounds.
    pub(crate) end: Position,
    /// A timer that loops or breeds pauses others, for a time that rests on its metered work.
    pub(crate) pauses: Vec<Pause>,
}

/// What one input did.
#[derive(Default)]
pub(crate) struct Step {
    pub(crate) runs: Vec<Run>,
    pub(crate) told: Vec<(Origin, Told)>,
    /// The players whose sessions are to end, each with one that is spared.
    pub(super) endings: Vec<(Identity, Option<SessionId>)>,
    /// The size of the row that the timer which is running has consumed.
    pub(super) freed_bytes: u64,
    /// Whether a player's account was left out by a gateway that had yet to hear of the module.
    lacks_account: bool,
}

/// One transaction.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    pub(crate) position: Position,
    pub(crate) source: Source,
    pub(crate) caller: Identity,
    /// Signed as its reducer was.
    pub(crate) invocation: Invocation,
    pub(crate) reducer: Rc<Reducer>,
    pub(crate) result: Result<Bytes, FailureKind>,
    /// Each packed, and then unpacked, after its table's name.
    pub(crate) events: Vec<(String, Vec<u8>, super::Row)>,
    /// If it had events, the tables as it left them, which decide who may see those.
    pub(crate) state: State,
}

/// What made a transaction run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Call(SessionId, Sequence),
    Key(u128),
    /// A call over HTTP that came with no key, by the number that its gateway gave it.
    Unkeyed(u128),
    /// A session arrived or left.
    Hook(SessionId),
    World,
}

/// What came of a call, leaving out the wording.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Ran(Position, Result<Bytes, FailureKind>),
    NotRun(ErrorCode),
}

/// What a connection or a request is told, leaving out the wording.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Told {
    Reply(Sequence, Fate),
    Answered(Fate),
    Attached(SessionId),
    Rejected(ErrorCode),
    Detached,
}

impl Model {
    pub(crate) fn new(game: Box<dyn Game>) -> Self {
        Self {
            game,
            state: State::default(),
            position: Position(0),
            upgrades: 0,
            turned_away: BTreeSet::new(),
            crowded_out: BTreeSet::new(),
            time: Timestamp::default(),
            sessions: BTreeMap::new(),
            step: Step::default(),
            paused_until: BTreeMap::new(),
            coming_pauses: Vec::new(),
            room: Room::default(),
            seed: [0; 16],
            revision: Revision::FIRST,
            session_offset: 0,
            era: 0,
            receipts: BTreeMap::new(),
            horizons: Horizons::default(),
            settled: BTreeSet::new(),
            modules: Modules::default(),
            former_reducers: Vec::new(),
            imports: BTreeMap::new(),
            failed_timers: BTreeMap::new(),
        }
    }

    pub(crate) fn is_published(&self) -> bool {
        self.modules.live.is_some()
    }

    /// Takes the next input, with its batch's time and seed.
    pub(crate) fn apply(
        &mut self,
        input: &Input,
        time: Timestamp,
        seed: [u8; 16],
        hints: Hints,
    ) -> Step {
        (self.time, self.seed) = (self.time.max(time), seed);
        self.position.0 += 1;
        self.coming_pauses = hints.pauses;
        match *input {
            Input::Call(ref call) => self.call(call, false),
            // A game's model knows each account from its identity, and takes no gateway's word for it.
            Input::Keyed(ref keyed)
            | Input::KeyedAs(ref keyed, None, _)
            | Input::KeyedNamed(ref keyed, None, _) => self.keyed(keyed, hints.schema),
            Input::Dated(ref keyed, date)
            | Input::KeyedAs(ref keyed, Some(date), _)
            | Input::KeyedNamed(ref keyed, Some(date), _) => self.dated(keyed, date, hints.schema),
            Input::Attach(ref attach) | Input::AttachAs(ref attach, _) => {
                let has_account = !crate::accounts::subject_of(attach.identity).is_empty();
                self.step.lacks_account = has_account && matches!(input, Input::Attach(_));
                self.attach(attach)
            }
            Input::Detach {
                session,
                attachment,
                for_good,
            } => self.detach(session, attachment, for_good),
            Input::Abandon(ref attach) => self.abandon(attach),
            Input::NodeLost { node, boot } => self.lose_process(node, boot),
            Input::Tick => self.tick(None, self.time, hints.timers_fired, hints.end),
            Input::TickExpiring(cutoff) => {
                self.tick(Some(Trigger::Timer), cutoff, hints.timers_fired, hints.end)
            }
            Input::BackgroundTick => {
                self.fire_timers(Some(Trigger::Background), hints.timers_fired.max(1))
            }
            Input::Upgrade { upgrade, .. } | Input::UpgradeWithin { upgrade, .. } => {
                hints
                    .schema
                    .into_iter()
                    .for_each(|schema| self.switch(upgrade, schema));
            }
            Input::Revise(ref pledges) => {
                let least = pledges.iter().map(|pledge| pledge.revision).min();
                self.revise(least.unwrap_or_default());
            }
            Input::Begin(beginning) => self.begin_history(beginning),
            Input::Throttled(ref throttled) => self.throttle(throttled),
            Input::Cap(bytes) => self.room.cap = bytes,
            Input::DefaultQuota(_)
            | Input::ReceiptLimit(_)
            | Input::Compiled { .. }
            | Input::Outside(_)
            | Input::InvalidateViews
            | Input::Served(_) => {}
        }
        self.end_sessions();
        mem::take(&mut self.step)
    }

    fn tick(&mut self, only: Option<Trigger>, cutoff: Timestamp, timers_fired: u32, end: Position) {
        self.fire_timers(only, timers_fired.max(1));
        self.expire_sessions(cutoff, end);
        self.expire_receipts(cutoff);
    }

    /// When a receipt that is kept from now on may go: on the second.
    pub(super) fn expiry(&self) -> Timestamp {
        let end = (self.time + RECEIPT_LIFETIME).0.cast_unsigned();
        Timestamp(end.next_multiple_of(1_000_000).cast_signed())
    }

    pub(super) fn set_quota(&mut self, bytes: Option<u64>) -> Fate {
        self.room.quota = bytes;
        Fate::Ran(self.position, Ok(Bytes::new()))
    }

    pub(super) fn invoke(&mut self, call: &Invocation, caller: Identity, source: Source) -> Fate {
        if !self.is_published() {
            return Fate::NotRun(ErrorCode::UnknownWorld);
        }
        let schema = self.state.schema().clone();
        let Some(reducer) = schema.reducers.iter().find(|it| it.name == call.name()) else {
            return Fate::NotRun(ErrorCode::UnknownReducer);
        };
        match reducer.trigger {
            Trigger::Anyone => {}
            Trigger::Owner | Trigger::Invariant if caller.is_owner() => {}
            _ => return Fate::NotRun(ErrorCode::Forbidden),
        }
        let former = match call.target().1.filter(|it| *it != Signature::of(reducer)) {
            None => None,
            Some(it) if let Some(form) = self.narrower_form(reducer, it, source) => Some(form),
            Some(_) => return Fate::NotRun(ErrorCode::OutdatedClient),
        };
        let reducer = former.as_ref().unwrap_or(reducer);

        let parameters = Type::Struct(reducer.parameters.clone());
        let Ok(Value::Struct(arguments)) = Value::from_packed(&parameters, &call.arguments) else {
            return Fate::NotRun(ErrorCode::BadArguments);
        };
        let result = self.run(reducer, &arguments, caller, source);
        Fate::Ran(self.position, result)
    }

    /// A session's call runs in the form that it was packed for, if that has only been widened since. No modelled
    /// game changes a reducer in any other way without moving or renaming a parameter.
    fn narrower_form(
        &self,
        live: &Reducer,
        signature: Signature,
        source: Source,
    ) -> Option<Reducer> {
        let names = |it: &Reducer| Vec::from_iter(it.parameters.iter().map(|it| it.name.clone()));
        let is_translated =
            matches!(source, Source::Call(..)) && Features::at(self.revision).translates_calls;
        let mut forms = self
            .former_reducers
            .iter()
            .filter(|it| is_translated && it.name == live.name);
        forms
            .find(|it| Signature::of(it) == signature && names(it) == names(live))
            .cloned()
    }

    pub(super) fn admit_caller(&mut self, caller: Identity) -> Result<(), ErrorCode> {
        if caller.is_owner() {
            return Ok(());
        }
        (self.admits(caller, Duration::ZERO).then_some(())).ok_or(ErrorCode::Forbidden)
    }

    /// Whether the game would let in a player who has no session, if nothing happened for a while.
    /// Asking leaves no trace.
    pub(crate) fn admits(&mut self, caller: Identity, after: Duration) -> bool {
        let schema = self.state.schema().clone();
        let hook = schema
            .reducers
            .iter()
            .find(|it| it.trigger == Trigger::Connect);
        let mut trial = Transaction {
            is_trial: true,
            time: self.time + after,
            seed: [0; 16],
            ..self.begin(caller, None)
        };
        caller.is_owner() || hook.is_none_or(|it| self.game.run(&mut trial, it, &[]).is_ok())
    }

    fn begin(&self, caller: Identity, session: Option<SessionId>) -> Transaction {
        Transaction {
            state: self.state.clone(),
            events: Vec::new(),
            caller,
            session,
            sequence: None,
            endings: Vec::new(),
            is_trial: false,
            time: self.time,
            seed: self.seed,
            position: self.position,
            revision: self.revision,
        }
    }

    /// Asks the game to let a player in.
    pub(super) fn connect(&mut self, caller: Identity, id: SessionId) -> Result<(), ErrorCode> {
        if self.step.lacks_account && self.state.schema().connect_takes_account() {
            return Err(ErrorCode::Unavailable);
        }
        let may_retry = Features::at(self.revision).connects_to_a_full_world;
        match self.hook(Trigger::Connect, caller, Source::Hook(id)) {
            None => Ok(()),
            Some(FailureKind::OutOfMemory) if may_retry => {
                self.crowded_out.insert(caller);
                Err(ErrorCode::Overloaded)
            }
            Some(_) => {
                self.turned_away.insert(caller);
                Err(ErrorCode::Forbidden)
            }
        }
    }

    /// Runs the reducer for a trigger, if there is one, and says how it failed.
    pub(super) fn hook(
        &mut self,
        trigger: Trigger,
        caller: Identity,
        source: Source,
    ) -> Option<FailureKind> {
        let schema = self.state.schema().clone();
        let reducer = schema.reducers.iter().find(|it| it.trigger == trigger)?;
        self.run(reducer, &[], caller, source).err()
    }

    /// An input's first transaction has the input's position, and each later one the next.
    pub(super) fn next_position(&self) -> Position {
        Position(self.position.0 + u64::from(!self.step.runs.is_empty()))
    }

    pub(super) fn run(
        &mut self,
        reducer: &Reducer,
        arguments: &[Value],
        caller: Identity,
        source: Source,
    ) -> Result<Bytes, FailureKind> {
        self.position = self.next_position();
        let pauses = self
            .coming_pauses
            .iter()
            .filter(|it| it.position == self.position);
        (self.paused_until).extend(pauses.map(|it| (it.reducer, it.until)));
        let session = match source {
            Source::Call(id, _) | Source::Hook(id) => Some(id),
            Source::Key(_) | Source::Unkeyed(_) | Source::World => None,
        };
        let mut transaction = self.begin(caller, session);
        if let Source::Call(_, sequence) = source {
            transaction.sequence = Some(sequence);
        }
        let result = self.game.run(&mut transaction, reducer, arguments);
        let result = match result {
            Ok(_) if self.outgrows_room(Some(reducer), &transaction.state) => {
                self.game.miss(reducer);
                Err(FailureKind::OutOfMemory)
            }
            result => result,
        };
        let result = result.map(|value| pack_all([&reducer.returns], &[value]).into());
        match result {
            Ok(_) => {
                self.state = transaction.state;
                let spared = session.filter(|_| reducer.trigger == Trigger::Connect);
                (self.step.endings).extend(transaction.endings.iter().map(|&it| (it, spared)));
            }
            Err(_) => transaction.events.clear(),
        }

        let event = |(table, row): (_, super::Row)| {
            let name = self.state.schema().table(table).name.clone();
            (name, self.state.pack(table, &row), row)
        };
        let invocation = Invocation {
            reducer: reducer.name.clone(),
            arguments: pack_all(reducer.parameters.iter().map(|it| &it.ty), arguments).into(),
        };
        self.step.runs.push(Run {
            position: self.position,
            source,
            caller,
            invocation: invocation.signed(Signature::of(reducer)),
            reducer: Rc::new(reducer.clone()),
            result: result.clone(),
            state: match transaction.events.is_empty() {
                true => State::default(),
                false => self.state.clone(),
            },
            events: transaction.events.into_iter().map(event).collect(),
        });
        result
    }
}
