//! Tests a module with plain `cargo test`.
//!
//! A [`TestWorld`] is the state machine and the sandbox that a node runs, with no node around them,
//! so budgets, rollback and timers behave as they will in production. The test chooses the caller
//! and the seed, and time passes only when it says so. A mistake in the test itself, such as an
//! unknown reducer, panics.

mod outside;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reprise_module::{Event, Row, Timer};
use reprise_query::Catalog;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::failed_timers::{Disposal, MAX_TIMERS_PER_REQUEST, OrderResult, TimerOrder};
use reprise_types::input::{Action, Attach, Batch, Call, Claim, Input, Invocation, Keyed, Origin};
use reprise_types::outside::{Address, OutsideInput};
use reprise_types::upgrade::Stage;
use reprise_types::{
    Account, Answer, BootId, Bytes, Data, Error, LogLine, NodeId, Sequence, SessionId, TableId,
    Timestamp, Trigger,
};
pub use reprise_types::{Failure, FailureKind, Identity, LogLevel};
use reprise_world::limits::{JOB_LOOK_INTERVAL, MAX_SLICE_US};
use reprise_world::{NoticeBody, Output, World};

pub use self::outside::deliver;

/// When every test world begins.
pub const START: Timestamp = Timestamp(1_800_000_000_000_000);

const ORIGIN: Origin = Origin {
    node: NodeId(1),
    boot: BootId(1),
    ticket: 0,
};

/// Shared, so that a module is compiled once however many tests use it.
static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| Runtime::new(Compilation::Parallel).expect("the runtime starts"));

/// One world, running one module.
pub struct TestWorld {
    world: World,
    now: Timestamp,
    seed: u128,
    /// What the last call, connection or wait did.
    output: Output,
    /// The latest session of each player who is connected, and where its notices go.
    sessions: BTreeMap<Identity, (SessionId, Origin)>,
    accounts: BTreeMap<Identity, Account>,
}

impl TestWorld {
    /// Builds the module in a folder, usually `env!("CARGO_MANIFEST_DIR")`, and publishes it. It may
    /// also be a `.wasm` file, such as the release that an upgrade is to start from.
    pub fn new(module: impl AsRef<Path>) -> Self {
        Self::named("test", module)
    }

    /// The same, for a world that others send messages to.
    pub fn named(name: &str, module: impl AsRef<Path>) -> Self {
        let mut world = Self {
            world: World::new(Arc::clone(&RUNTIME)).at_newest_revision(),
            now: START,
            seed: 0,
            output: Output::default(),
            sessions: BTreeMap::new(),
            accounts: BTreeMap::new(),
        };
        let address = Address {
            name: name.into(),
            ..Address::default()
        };
        world.apply(OutsideInput::Identify(address).into());
        world.publish(module.as_ref(), &[]);
        world
    }

    /// Upgrades the world to another module, or says why that failed. It may destroy the tables and
    /// the `table.column`s that are named. An entry `reuse:table.column` does what `--reuse` does.
    pub fn upgrade(&mut self, module: impl AsRef<Path>, destroy: &[&str]) -> Result<(), String> {
        self.publish(module.as_ref(), destroy);
        let upgrade = self.world.position();
        while self.world.candidate().is_some() {
            let budget_us = MAX_SLICE_US;
            self.apply(Input::Upgrade { upgrade, budget_us });
            if (self.world.upgrade()).is_some_and(|it| matches!(it.stage, Stage::Waiting { .. })) {
                self.wait(JOB_LOOK_INTERVAL);
            }
        }
        let standing = self.world.upgrade().filter(|it| it.began == upgrade);
        match standing.map(|it| &it.stage) {
            Some(Stage::Failed(problem)) => Err(problem.clone()),
            _ => Ok(()),
        }
    }

    /// Calls a reducer that should succeed, with a tuple of its arguments or with its only one.
    #[track_caller]
    pub fn call<Value: Data>(
        &mut self,
        caller: Identity,
        reducer: &str,
        arguments: impl Data,
    ) -> Value {
        match self.attempt(caller, reducer, arguments) {
            Ok(value) => unpacked(&value),
            Err(failure) => panic!("`{reducer}` failed: {failure:?}"),
        }
    }

    /// Calls a reducer that should fail, and returns how it did.
    #[track_caller]
    pub fn fail(&mut self, caller: Identity, reducer: &str, arguments: impl Data) -> Failure {
        match self.attempt(caller, reducer, arguments) {
            Ok(_) => panic!("`{reducer}` succeeded"),
            Err(failure) => failure,
        }
    }

    /// Calls a reducer that may do either, and returns its value still packed.
    #[track_caller]
    pub fn attempt(
        &mut self,
        caller: Identity,
        reducer: &str,
        arguments: impl Data,
    ) -> Result<Bytes, Failure> {
        let invocation = Invocation {
            reducer: reducer.to_owned(),
            arguments: arguments.to_packed().into(),
        };
        let Some(&(session, _)) = self.sessions.get(&caller) else {
            return self.ask(caller, Action::Invoke(invocation));
        };
        let acknowledged = Sequence(self.world.position().0);
        outcome(self.request(Input::Call(Call {
            session,
            sequence: Sequence(acknowledged.0 + 1),
            after: acknowledged,
            acknowledged,
            invocation: Some(invocation),
        })))
    }

    /// Connects a player, unless the module turns them away. Their calls are then made in that
    /// session. Without one, they are made as over HTTP.
    pub fn connect(&mut self, identity: Identity) -> Result<(), Error> {
        let nonce = self.world.position().0;
        let origin = Origin {
            ticket: nonce + 1,
            ..ORIGIN
        };
        let attach = Attach {
            origin,
            identity,
            claim: Claim::Open { nonce },
            attachment: 1,
        };
        match self.request(Input::Attach(Box::new(attach))) {
            NoticeBody::Attached { session, .. } => {
                self.sessions.insert(identity, (session, origin))
            }
            NoticeBody::Rejected(error) => return Err(error),
            notice => unreachable!("{notice:?} answers a connection"),
        };
        Ok(())
    }

    /// Has the module's `connect` see this account for a player from now on. Without one, it sees a guest.
    pub fn sign_in(&mut self, identity: Identity, account: Account) {
        self.accounts.insert(identity, account);
    }

    /// Adds a player's account to their input, as a node does.
    fn vouch_for(&self, input: Input) -> Input {
        let player = match &input {
            Input::Attach(attach) => Some(attach.identity),
            other => other.keyed().map(|it| it.caller),
        };
        let player = player.filter(|_| self.world.tables().schema().connect_takes_account());
        input.with_account(player.map(|it| self.accounts.get(&it).cloned().to_packed().into()))
    }

    /// Whether a player has connected, and neither the test nor the module has ended that session.
    pub fn is_connected(&self, identity: Identity) -> bool {
        self.sessions.contains_key(&identity)
    }

    /// Disconnects a connected player for good.
    pub fn disconnect(&mut self, identity: Identity) {
        let session = self.sessions.remove(&identity);
        self.request(Input::Detach {
            session: session.expect("the player is connected").0,
            attachment: 1,
            for_good: true,
        });
    }

    /// Lets time pass, running each timer at the moment that it is due.
    pub fn wait(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.output.clear();
        while let Some(due) = self.world.next_due().filter(|&due| due <= end) {
            self.now = self.now.max(due);
            self.apply(Input::Tick);
        }
        self.now = end;
    }

    /// Decides the random numbers of the calls that follow.
    pub fn set_seed(&mut self, seed: u128) {
        self.seed = seed;
    }

    /// Runs every `invariant` reducer, and panics if one fails.
    #[track_caller]
    pub fn check_invariants(&mut self) {
        let schema = Arc::clone(self.world.tables().schema());
        for reducer in &schema.reducers {
            if reducer.trigger == Trigger::Invariant {
                self.call::<()>(Identity::OWNER, &reducer.name, ());
            }
        }
    }

    /// A table's rows, in the order of its primary key.
    pub fn rows<R: Row>(&self) -> Vec<R> {
        let rows = self.world.tables().rows(self.table(R::declaration().name));
        rows.map(unpacked).collect()
    }

    /// The timers of one table whose reducers have failed, from the oldest on, each with its failure. A row
    /// that an upgrade could not convert is left out.
    pub fn failed_timers<R: Timer>(&self) -> Vec<(R, Failure)> {
        let timers = self.packed_failed_timers(R::declaration().name);
        Vec::from_iter(timers.map(|(row, failure)| (unpacked(row), failure)))
    }

    /// The same, with their rows still packed.
    pub fn packed_failed_timers(&self, table: &str) -> impl Iterator<Item = (&[u8], Failure)> {
        let groups = self.world.failed_timers().groups();
        let own = groups.filter(move |(form, _)| form.table == table && form.obstacle.is_none());
        own.flat_map(|(_, timers)| timers).map(|timer| {
            let (kind, message) = (timer.kind, timer.message.clone());
            (&timer.row[..], Failure { kind, message })
        })
    }

    /// Puts every failed timer back, as `reprise timers retry --all` does. They fire in the next
    /// [`wait`](Self::wait). The error says why the first that had to stay could not be put back.
    pub fn retry_failed_timers(&mut self) -> Result<(), String> {
        let groups = self.world.failed_timers().groups();
        let ids = BTreeSet::from_iter(groups.flat_map(|(_, timers)| timers.map(|it| it.id)));
        let mut refusals = Vec::new();
        for ids in Vec::from_iter(ids).chunks(MAX_TIMERS_PER_REQUEST) {
            let (disposal, ids) = (Disposal::Retry, ids.to_vec());
            let result = self.ask(
                Identity::OWNER,
                Action::FailedTimers(TimerOrder { disposal, ids }),
            );
            refusals.extend(unpacked::<OrderResult>(&result.expect("an order runs no reducer")).1);
        }
        refusals
            .into_iter()
            .next()
            .map_or(Ok(()), |(_, reason)| Err(reason))
    }

    /// The events of one kind from the last call, connection or wait.
    pub fn events<E: Event>(&self) -> Vec<E> {
        let table = self.table(E::declaration().name);
        self.packed_events(table).map(unpacked).collect()
    }

    /// The same, still packed.
    pub fn packed_events(&self, table: TableId) -> impl Iterator<Item = &[u8]> {
        let events = self.output.events.iter();
        events.filter_map(move |it| (it.table == table).then_some(&it.row[..]))
    }

    /// What the last call, connection or wait logged.
    pub fn logs(&self) -> &[LogLine] {
        &self.output.logs
    }

    /// The world itself, for its schema, position and hashes.
    pub fn state(&self) -> &World {
        &self.world
    }

    fn publish(&mut self, path: &Path, destroy: &[&str]) {
        let module = reprise_builder::read_module(path).unwrap_or_else(|error| panic!("{error:#}"));
        // A `.wasm` file that a world starts from stands for a release that is live already.
        let is_release = path.extension().is_some_and(|it| it == "wasm");
        let is_live = is_release && self.world.declarations().is_none();
        check_rules(&module, is_live)
            .unwrap_or_else(|error| panic!("cannot publish: {}", error.message));

        let publish = Action::Publish {
            module: module.into(),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: destroy.iter().map(|&name| name.to_owned()).collect(),
        };
        let published = self.ask(Identity::OWNER, publish);
        published.unwrap_or_else(|failure| panic!("cannot publish: {}", failure.message));
    }

    fn table(&self, name: &str) -> TableId {
        let table = self.world.tables().schema().table_id(name);
        table.expect("the table belongs to this module")
    }

    #[track_caller]
    fn ask(&mut self, caller: Identity, action: Action) -> Result<Bytes, Failure> {
        let keyed = Keyed {
            origin: ORIGIN,
            caller,
            key: self.world.position().0.into(),
            action,
        };
        outcome(self.request(Input::Keyed(Box::new(keyed))))
    }

    fn request(&mut self, input: Input) -> NoticeBody {
        let input = self.vouch_for(input);
        self.output.clear();
        self.apply(input);
        let notice = self.output.notices.first();
        notice.expect("every request is answered").body.clone()
    }

    fn apply(&mut self, input: Input) {
        let batch = Batch::new(self.now, self.seed.to_le_bytes(), vec![input]);
        let applied = self.world.apply(&batch, &mut self.output);
        applied.expect("this machine can run the module");
        for notice in &self.output.notices {
            if matches!(notice.body, NoticeBody::Detached(_)) {
                self.sessions.retain(|_, it| it.1 != notice.to);
            }
        }
    }
}

#[track_caller]
fn outcome(notice: NoticeBody) -> Result<Bytes, Failure> {
    match notice {
        NoticeBody::Answered(Answer::Ran(outcome))
        | NoticeBody::Reply {
            answer: Answer::Ran(outcome),
            ..
        } => outcome.result,
        NoticeBody::Answered(Answer::NeverRuns(error)) => panic!("{}", error.message),
        notice => panic!("the call did not run: {notice:?}"),
    }
}

fn unpacked<T: Data>(bytes: &[u8]) -> T {
    T::from_packed(bytes).expect("the test expects the type that the module gives")
}

/// Checks a module's visibility rules as a node does before it logs a publish. One that is live already
/// may lack an index that its rules need.
fn check_rules(wasm: &[u8], is_live: bool) -> Result<(), Error> {
    // The publish itself says why a module cannot be loaded.
    let Ok(module) = RUNTIME.load(wasm, METERING_VERSION) else {
        return Ok(());
    };
    let catalog = Catalog::new(module.schema().clone())?;
    if is_live {
        Ok(())
    } else {
        catalog.check_indexes()
    }
}
