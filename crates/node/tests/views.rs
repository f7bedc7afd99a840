//! What gateways hear from an executor through its view actor, when that actor is behind or has
//! panicked. A client would have to act within a very short window to notice, so no seed does.

#[path = "views/lanes.rs"]
mod lanes;
#[path = "views/resumes.rs"]
mod resumes;
mod rig;
#[path = "views/slices.rs"]
mod slices;

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reprise_actor::{
    Actor, Advance, Awaited, CatalogVersion, Done, Effect, ExecutorEvent, GatewayEvent, GatewayId,
    Job, LaneId, Now, Pending, Process, Purpose, ReplicatorEvent, SampleOutcome, SampleRequest,
    SampleRound, State, StateGeneration, Ticket, ToExecutor, ToGateway, ToReplicator, ToViews,
    Tuning, ViewActorId, ViewEvent, Watch,
};
use reprise_directory::{Duty, Newcomer, calls};
use reprise_executor::Executor;
use reprise_limits::MemoryPool;
use reprise_query::{Catalog, FeedId};
use reprise_sandbox::METERING_VERSION;
use reprise_types::input::{Action, Batch, Input, Invocation, Keyed, Origin};
use reprise_types::protocol::{HeldRows, delta};
use reprise_types::{
    Bytes, Data, Epoch, ErrorCode, Identity, LogIndex, Moment, Position, SessionId, Timestamp,
    WorldId, wire,
};
use reprise_views::{ViewActor, ViewActors};
use reprise_wal::Entry;
use reprise_world::World;

use self::rig::process;

/// The directory is a world like any other, and needs no module.
const WORLD: WorldId = WorldId::DIRECTORY;
/// No read of these tests is given up.
static AWAITED: LazyLock<Awaited> = LazyLock::new(|| {
    Awaited::new(
        &MemoryPool::new(reprise_actor::limits::unsent_pool(0)),
        Identity::OWNER.into(),
    )
});

const EVERY_WORLD: &str = "SELECT * FROM world";
/// Limits on the rows of a query that keep it on the executor's thread, and that send it to a job.
const INLINE_ROWS: [usize; 2] = [1000, 0];

#[test]
fn the_answer_to_a_query_waits_behind_the_changes_before_it() {
    for inline_rows in INLINE_ROWS {
        let mut rig = Rig::watching(inline_rows);
        let position = rig.create_world();
        assert_eq!(rig.query(), usize::from(inline_rows == 0), "jobs");
        rig.ask(ToExecutor::Sync(ticket()));
        assert_eq!(rig.heard, []);

        let changes = Heard::ChangesAndReply(position);
        assert_eq!(
            rig.catch_up(),
            [changes, Heard::Rows(position), Heard::Synced]
        );
    }
}

#[test]
fn a_read_that_follows_a_sync_is_answered_only_by_the_state_that_synced() {
    let mut rig = Rig::watching(1000);
    let synced = rig.generation;
    let read = || ToExecutor::AfterSync(synced, ticket(), Box::new(ToExecutor::Outside(ticket())));
    rig.ask(read());
    assert_eq!(rig.catch_up(), [Heard::Outside]);

    rig.begin_state();
    rig.ask(read());
    assert_eq!(rig.catch_up(), [Heard::Outdated]);
}

#[test]
fn a_view_actor_that_has_panicked_passes_on_nothing_more_of_that_state() {
    for inline_rows in INLINE_ROWS {
        let mut rig = Rig::watching(inline_rows);
        rig.create_world();
        rig.inbox.clear();
        rig.view_actor.recover(&mut Vec::new());

        rig.create_world();
        rig.query();
        rig.ask(ToExecutor::Sync(ticket()));
        assert_eq!(rig.catch_up(), []);
    }
}

#[test]
fn it_follows_the_next_state_however_often_it_has_panicked() {
    let mut rig = Rig::watching(1000);
    (0..2).for_each(|_| rig.view_actor.recover(&mut Vec::new()));

    rig.begin_state();
    let position = rig.create_world();
    assert_eq!(rig.catch_up(), [Heard::ChangesAndReply(position)]);
}

#[test]
fn an_executor_stops_for_a_view_actor_that_is_behind_and_goes_on_in_order() {
    let mut rig = Rig::watching(1000);
    let mut positions = Vec::new();
    for _ in 0..30 {
        rig.now.steady = rig.now.steady + Duration::from_secs(60);
        positions.push(rig.create_world());
    }
    rig.query();
    assert_eq!(positions[1], positions[29], "it has run few of them");

    let last = Position(positions[0].0 + 29);
    let heard = rig.catch_up();
    assert_eq!(
        heard[heard.len() - 2..],
        [Heard::ChangesAndReply(last), Heard::Rows(last)]
    );
}

#[test]
fn a_flood_of_changes_of_view_does_not_keep_the_worlds_changes_waiting() {
    let mut rig = Rig::watching(10_000);
    (0..100).for_each(|_| rig.ask_to_watch(EVERY_WORLD, 1000, None));
    let changes = Heard::ChangesAndReply(rig.create_world());

    let heard = rig.catch_up();

    assert_eq!(heard.len(), 101);
    assert_eq!(heard.iter().position(|it| *it == changes), Some(0));
}

#[test]
fn one_large_change_of_view_does_not_keep_the_worlds_changes_waiting() {
    let mut rig = Rig::watching(10_000);
    rig.ask_to_watch(EVERY_WORLD, 1000, None);
    let changes = Heard::ChangesAndReply(rig.create_world());

    assert!(rig.catch_up()[0] == changes, "the change waits");
}

/// No primary makes such an entry any more, but an old log may hold one.
#[test]
fn an_executor_hands_a_large_entry_over_in_parts_and_stops_within_it() {
    let mut rig = Rig::with_mischief();
    let position = |rig: &Rig| rig.executor.world().unwrap().position();
    let last = Position(position(&rig).0 + 1000);

    rig.log(vec![shout(); 1000]);
    rig.ask(ToExecutor::Sync(ticket()));

    assert!(
        position(&rig).0 < last.0 - 400,
        "it waits after 30 MB at most"
    );
    assert_eq!(
        rig.executed,
        LogIndex(1),
        "the replicator hears of whole entries"
    );
    let heard = rig.catch_up();
    assert_eq!(
        heard[heard.len() - 2..],
        [Heard::Reply(last), Heard::Synced]
    );
    assert_eq!(rig.executed, LogIndex(2));
}

#[test]
fn a_world_that_has_fallen_quiet_forgets_its_history_as_it_is_audited() {
    for (audits, expected) in [(0, Heard::Resumed), (2, Heard::Watching)] {
        let mut rig = Rig::with_mischief();
        let from = rig.executor.world().unwrap().position();
        rig.log(vec![shout(); 50]);
        rig.catch_up();

        for _ in 0..audits {
            rig.now.steady = rig.now.steady + Duration::from_secs(300);
            rig.ask(ToExecutor::Lend(Pending::new(WorldId(7)).1));
            rig.catch_up();
        }

        assert_eq!(
            rig.watch("SELECT * FROM shout WHERE text = ''", Some(from)),
            [expected]
        );
    }
}

#[test]
#[should_panic = "memory is corrupted: a live query's flags"]
fn the_audit_of_a_quiet_world_comes_to_the_last_of_many_feeds() {
    let mut rig = Rig::with_mischief();
    for id in 0..1000 {
        rig.watch(&format!("SELECT * FROM note WHERE id = {id}"), None);
    }
    rig.view_actor.flip_bit_in_feed().unwrap();

    rig.ask(ToExecutor::Lend(Pending::new(WorldId(7)).1));
    rig.catch_up();
}

#[test]
fn a_view_that_is_too_costly_to_follow_before_it_is_ready_is_loaded_in_another_lane() {
    for is_resumed in [false, true] {
        let mut rig = Rig::with_tuned_mischief(Tuning {
            inline_rows: 0,
            advance_bytes: 100,
            ..Tuning::default()
        });
        rig.log([note(1)]);
        rig.watch("SELECT * FROM note WHERE id = 999", None);
        let from = rig.executor.world().unwrap().position();

        (rig.viewer, rig.watcher) = (Identity::guest(7), Ticket::new(GatewayId(0), 1, 2));
        rig.ask_to_watch("SELECT * FROM note", 1, is_resumed.then_some(from));
        rig.log([note(200)]);

        let heard = rig.catch_up();
        assert!(heard.contains(&Heard::JoinedLane(LaneId(1), 0)));
        assert_eq!(rig.ask_for_round(), [Heard::Watching]);
        assert_eq!(delta::operations(&rig.view[0].1).count(), 2);
    }
}

#[test]
fn a_crowd_of_large_views_wait_their_turn_for_jobs() {
    const CROWD: usize = 600;
    let mut rig = Rig::with_tuned_mischief(reading_inline(0));
    rig.log([note(1)]);
    rig.catch_up();
    rig.slow_loads = Some(Vec::new());
    for number in 1..=CROWD {
        rig.viewer = Identity::guest(number as u128);
        rig.watcher = Ticket::new(GatewayId(0), number, number as u64);
        rig.ask_to_watch("SELECT * FROM note", 1, None);
    }

    let mut heard = rig.catch_up();
    while let Some(job) = rig.slow_loads.as_mut().unwrap().pop() {
        assert!(rig.slow_loads.iter().flatten().count() < CROWD / 4);
        rig.deliver(job.run());
        heard.extend(rig.catch_up());
    }

    assert_eq!(heard.len(), CROWD);
    assert!(heard.iter().all(|it| *it == Heard::Watching));
}

#[test]
fn a_watcher_who_has_read_too_much_keeps_no_sample_from_the_others() {
    let mut rig = Rig::with_tuned_mischief(Tuning {
        reader_rows_per_s: 1,
        ..reading_inline(1000)
    });
    let (sql, [debtor, other]) = ("SELECT * FROM note EVERY 1 S", [1, 2].map(Identity::guest));
    rig.viewer = debtor;
    assert_eq!(rig.watch(sql, None), [Heard::Watching]);
    let (catalog_version, catalog) = rig.catalog.clone().unwrap();
    let request = |payers: &[Identity]| SampleRequest {
        query: catalog.live(sql, debtor).unwrap(),
        payers: payers.iter().map(|&it| it.into()).collect(),
        last: None,
        wants_whole: true,
        check: None,
    };

    let round = ToViews::Sample(SampleRound {
        gateway: GatewayId(0),
        number: 1,
        catalog_version,
        most_rows: usize::MAX,
        requests: vec![request(&[debtor]), request(&[debtor, other])],
    });
    rig.inbox.push_back(ViewEvent::Local(round));

    assert_eq!(rig.catch_up(), [Heard::Samples(vec![false, true])]);
}

fn note(length: usize) -> Action {
    Action::Invoke(Invocation {
        reducer: "write".into(),
        arguments: "x".repeat(length).to_packed().into(),
    })
}

fn shout() -> Action {
    Action::Invoke(Invocation {
        reducer: "shout".into(),
        arguments: "x".repeat(50_000).to_packed().into(),
    })
}

#[derive(Debug, PartialEq)]
enum Heard {
    Outdated,
    Outside,
    Watching,
    Resumed,
    KeptWithEvents(Vec<usize>),
    LeftLane,
    /// These two come with so many operations.
    JoinedLane(LaneId, usize),
    Round(usize),
    Closed,
    WakeAt(Moment),
    Throttled,
    Spoilt(usize),
    /// Whether each was taken.
    Samples(Vec<bool>),
    ChangesAndReply(Position),
    Reply(Position),
    Rows(Position),
    Synced,
}

/// An executor, whose jobs run at once, and a view actor, which runs only when it is told to.
struct Rig {
    process: Arc<Process>,
    executor: Executor,
    view_actor: ViewActor,
    inbox: VecDeque<ViewEvent>,
    /// By the gateway.
    heard: Vec<Heard>,
    /// The last view that it was given, and the last changes.
    view: Vec<(FeedId, Bytes)>,
    advance: Option<Arc<Advance>>,
    catalog: Option<(CatalogVersion, Arc<Catalog>)>,
    generation: StateGeneration,
    entries: u64,
    /// As far as the replicator has heard.
    executed: LogIndex,
    jobs: usize,
    /// While there is a list, lanes' rounds wait in it.
    slow_rounds: Option<Vec<Job>>,
    /// The same for players' reads.
    slow_loads: Option<Vec<Job>>,
    /// The same for resumes.
    slow_resumes: Option<Vec<Job>>,
    viewer: Identity,
    /// Of the connection that asks for views.
    watcher: Ticket,
    was_paced: bool,
    held: Option<HeldRows>,
    now: Now,
}

impl Rig {
    fn watching(inline_rows: usize) -> Self {
        let mut rig = Self::of(WORLD, reading_inline(inline_rows));
        rig.begin_state();
        rig
    }

    fn with_mischief() -> Self {
        Self::with_tuned_mischief(reading_inline(1000))
    }

    fn with_tuned_mischief(tuning: Tuning) -> Self {
        let mut rig = Self::of(WorldId(7), tuning);
        rig.restore(World::new(rig.process.runtime.clone()));
        rig.log([Action::Publish {
            module: reprise_builder::bundled_module("mischief").unwrap().into(),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: Vec::new(),
        }]);
        rig.catch_up();
        rig
    }

    fn of(world: WorldId, tuning: Tuning) -> Self {
        let now = Now {
            steady: Moment(0),
            wall: Timestamp::default(),
        };
        let process = process(tuning, now);
        Self {
            executor: Executor::new(world, process.clone()),
            view_actor: ViewActors::new(process.clone(), 0).make(world, ViewActorId(0)),
            process,
            inbox: VecDeque::new(),
            heard: Vec::new(),
            view: Vec::new(),
            advance: None,
            catalog: None,
            generation: StateGeneration::default(),
            entries: 0,
            executed: LogIndex(0),
            jobs: 0,
            slow_rounds: None,
            slow_loads: None,
            slow_resumes: None,
            viewer: Identity::OWNER,
            watcher: ticket(),
            was_paced: false,
            held: None,
            now,
        }
    }

    fn restore(&mut self, world: World) {
        (self.generation, self.entries) = (self.generation.next(), 0);
        self.execute(ExecutorEvent::Restore(Box::new(State {
            generation: self.generation,
            world: Box::new(world),
            index: LogIndex(0),
            epoch: Epoch(0),
            configuration: Default::default(),
            voters: Default::default(),
            is_proven: false,
            suspicion: None,
        })));
    }

    /// Gives the executor a new directory, founds it, and watches its worlds.
    fn begin_state(&mut self) {
        self.restore(World::directory(self.process.runtime.clone()));
        let founder = Newcomer {
            name: "a".into(),
            url: "http://a:1".into(),
            peer: "a:2".into(),
            duty: Duty::Votes,
        };
        self.call(calls::found(vec![(founder, Default::default())]));
        self.catch_up();
        assert_eq!(self.watch(EVERY_WORLD, None), [Heard::Watching]);
    }

    fn watch(&mut self, query: &str, resume_from: Option<Position>) -> Vec<Heard> {
        self.ask_to_watch(query, 1, resume_from);
        self.catch_up()
    }

    fn ask_to_watch(&mut self, query: &str, times: usize, resume_from: Option<Position>) {
        self.ask_for_view(&vec![query.to_owned(); times], resume_from);
    }

    fn ask_for_view(&mut self, queries: &[String], resume_from: Option<Position>) {
        let (catalog_version, catalog) = self.catalog.clone().unwrap();
        let plan = |sql: &String| catalog.live(sql, self.viewer).unwrap();
        self.inbox.push_back(ViewEvent::Local(ToViews::Watch(Watch {
            ticket: self.watcher,
            catalog_version,
            viewer: self.viewer.into(),
            session: SessionId(1),
            recipient: AWAITED.recipient(),
            queries: queries.iter().map(plan).collect(),
            resume_from,
            held: self.held.clone(),
            purpose: Purpose::FirstView,
            holds_replies: false,
        })));
    }

    /// Returns the executor's position afterwards.
    fn create_world(&mut self) -> Position {
        let name = format!("w{}", self.entries);
        self.call(calls::create_world(&name, self.entries, Identity::OWNER));
        self.executor.world().unwrap().position()
    }

    fn call(&mut self, invocation: Invocation) {
        self.log([Action::Invoke(invocation)]);
    }

    /// As one entry.
    fn log(&mut self, actions: impl IntoIterator<Item = Action>) {
        let input = |(place, action): (u128, _)| {
            Input::Keyed(Box::new(Keyed {
                origin: Origin {
                    node: self.process.config.node,
                    boot: self.process.boot,
                    ticket: ticket().0,
                },
                caller: Identity::OWNER,
                key: place << 64 | u128::from(self.entries + 1),
                action,
            }))
        };
        self.log_inputs((0..).zip(actions).map(input).collect());
    }

    fn log_inputs(&mut self, inputs: Vec<Input>) {
        self.entries += 1;
        let data = wire::encode(&Batch::new(self.now.wall, [0; 16], inputs)).into();
        let epoch = Epoch(1);
        self.execute(ExecutorEvent::Committed {
            first: LogIndex(self.entries),
            entries: vec![Entry { epoch, data }],
            at: self.now.steady,
        });
    }

    /// Returns how many jobs it took.
    fn query(&mut self) -> usize {
        let ((catalog_version, catalog), jobs) = (self.catalog.clone().unwrap(), self.jobs);
        self.ask(ToExecutor::Query {
            ticket: ticket(),
            catalog_version,
            recipient: AWAITED.recipient(),
            query: Box::new(catalog.query(EVERY_WORLD, Identity::OWNER).unwrap()),
        });
        self.jobs - jobs
    }

    fn ask(&mut self, request: ToExecutor) {
        self.execute(ExecutorEvent::Local(request));
    }

    fn execute(&mut self, event: ExecutorEvent) {
        let mut effects = Vec::new();
        self.executor.handle(event, self.now, &mut effects);
        self.executor.poll(self.now, &mut effects);
        self.deliver(effects);
    }

    /// Runs the view actor until it is idle, and returns what the gateway has heard.
    fn catch_up(&mut self) -> Vec<Heard> {
        while self.take_turn() {}
        std::mem::take(&mut self.heard)
    }

    /// Says whether the view actor had any mail.
    fn take_turn(&mut self) -> bool {
        let Some(event) = self.inbox.pop_front() else {
            return false;
        };
        let mut effects = Vec::new();
        self.view_actor.handle(event, self.now, &mut effects);
        self.view_actor.poll(self.now, &mut effects);
        self.deliver(effects);
        true
    }

    fn deliver(&mut self, mut effects: Vec<Effect>) {
        // A shell starts a turn's jobs, and the next turn, after it has posted this one's mail.
        effects.sort_by_key(|it| matches!(it, Effect::Run(_) | Effect::Executor(..)));
        for effect in effects {
            match effect {
                Effect::Views(_, _, event) => self.inbox.push_back(event),
                Effect::Executor(_, event) => self.execute(event),
                Effect::Gateway(_, GatewayEvent::Local(_, news)) => self.hear(news),
                Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Executed(progress))) => {
                    self.executed = progress.index;
                }
                Effect::Run(job) if job.is_urgent && self.slow_rounds.is_some() => {
                    self.slow_rounds.get_or_insert_default().push(job)
                }
                Effect::Run(job) if job.reader.is_some() && self.slow_loads.is_some() => {
                    self.slow_loads.get_or_insert_default().push(job)
                }
                Effect::Run(job) if job.name == "resume views" && self.slow_resumes.is_some() => {
                    self.slow_resumes.get_or_insert_default().push(job)
                }
                Effect::Run(job) => {
                    self.jobs += 1;
                    self.deliver(job.run());
                }
                _ => {}
            }
        }
    }

    fn hear(&mut self, news: ToGateway) {
        match &news {
            ToGateway::Done(_, Done::Watching(Ok(it))) => self.view = it.feeds.to_vec(),
            ToGateway::Round(it) => self.was_paced = it.is_paced,
            ToGateway::Advanced(it) => self.advance = Some(it.clone()),
            _ => {}
        }
        self.heard.push(match news {
            ToGateway::Catalog(catalog_version, catalog) => {
                return self.catalog = Some((catalog_version, catalog));
            }
            ToGateway::Listed(_) | ToGateway::Upgrade(_) => return,
            ToGateway::Switched(it) => {
                return self.catalog = Some((it.catalog_version, it.catalog.clone()));
            }
            ToGateway::Advanced(it) if it.changes.is_empty() => Heard::Reply(it.at.position),
            ToGateway::Advanced(it) if !it.notices.is_empty() => {
                Heard::ChangesAndReply(it.at.position)
            }
            ToGateway::Advanced(it) if !it.changes.overrun().is_empty() => return,
            ToGateway::Done(_, Done::Watching(Ok(it))) if it.resumed => Heard::Resumed,
            ToGateway::Done(_, Done::Watching(Ok(it))) if it.has_every_event => {
                Heard::KeptWithEvents(it.kept)
            }
            ToGateway::Sampled(it) => {
                assert!(
                    !it.outcomes
                        .iter()
                        .any(|it| matches!(it, SampleOutcome::Failed(_)))
                );
                let is_taken = |it: &_| matches!(it, SampleOutcome::Taken { .. });
                Heard::Samples(it.outcomes.iter().map(is_taken).collect())
            }
            ToGateway::LeftLane(_) => Heard::LeftLane,
            ToGateway::WakeViewsAt(at) => Heard::WakeAt(at),
            ToGateway::JoinedLane(it) if it.feeds.is_err() => Heard::Closed,
            ToGateway::JoinedLane(it) => Heard::JoinedLane(
                it.lane,
                it.feeds
                    .unwrap()
                    .iter()
                    .flat_map(|it| delta::operations(&it.operations))
                    .count(),
            ),
            ToGateway::Round(it) => Heard::Round(
                it.changes
                    .iter()
                    .flat_map(|it| delta::operations(it.1))
                    .count(),
            ),
            ToGateway::Done(_, Done::Watching(Ok(_))) => Heard::Watching,
            ToGateway::Done(_, Done::Watching(Err(it))) if it.code == ErrorCode::Throttled => {
                Heard::Throttled
            }
            ToGateway::Done(_, Done::Queried(rows)) => Heard::Rows(rows.unwrap().position),
            ToGateway::Done(_, Done::Spoilt(place, _)) => Heard::Spoilt(place),
            ToGateway::Done(_, Done::Synced(_)) => Heard::Synced,
            ToGateway::Done(_, Done::Outdated) => Heard::Outdated,
            ToGateway::Done(_, Done::Outside(..)) => Heard::Outside,
            _ => panic!("nothing else was asked for"),
        });
    }
}

fn reading_inline(inline_rows: usize) -> Tuning {
    Tuning {
        inline_rows,
        ..Tuning::default()
    }
}

fn ticket() -> Ticket {
    Ticket::new(GatewayId(0), 0, 1)
}
