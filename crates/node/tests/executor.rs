//! What an executor does that only a world's latency would otherwise show.

mod rig;

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    Actor, Effect, ExecutorEvent, Now, Process, ReplicatorEvent, State, StateGeneration, Stopwatch,
    ToExecutor, ToReplicator, Tuning,
};
use reprise_executor::Executor;
use reprise_sandbox::METERING_VERSION;
use reprise_store::Audit;
use reprise_types::input::{Action, Batch, Input, Invocation, Keyed, Origin};
use reprise_types::upgrade::Stage;
use reprise_types::*;
use reprise_wal::Entry;
use reprise_world::World;

const NOW: Now = Now {
    steady: Moment(0),
    wall: Timestamp(0),
};

/// Its one reducer makes 2,000 ships.
fn sea(rule: &str) -> Action {
    let key = Index {
        name: "by_id".into(),
        columns: vec![0],
        unique: true,
    };
    let tables = vec![Table {
        name: "ship".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Rule(rule.into()),
        columns: vec![Field::new("id", Type::U16)],
        indexes: vec![key],
        auto_increment: None,
    }];
    let reducers = reducers();
    let fill = "(local $i i32)
        (loop (i32.store16 (i32.const 0) (local.get $i))
            (drop (call $upsert (i32.const 0) (i32.const 0) (i32.const 2)))
            (local.set $i (i32.add (local.get $i) (i32.const 1)))
            (br_if 0 (i32.lt_u (local.get $i) (i32.const 2000))))";
    publish(&Schema { tables, reducers }, fill, "")
}

fn fill() -> Action {
    Action::Invoke(Invocation {
        reducer: "fill".into(),
        arguments: Bytes::new(),
    })
}

fn reducers() -> Vec<Reducer> {
    vec![Reducer {
        name: "fill".into(),
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::UNIT,
        budget_us: Some(10_000),
    }]
}

fn publish(schema: &Schema, call: &str, sections: &str) -> Action {
    let schema = wire::encode(schema);
    let text = format!(
        r#"(module
            (import "reprise_v1" "upsert" (func $upsert (param i32 i32 i32) (result i32)))
            (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
            (memory 1) (data (i32.const 8) "{}")
            (func (export "reprise_describe") (call $finish (i32.const 0) (i32.const 8) (i32.const {})))
            (func (export "reprise_call") (param i32 i32) {call}) {sections})"#,
        String::from_iter(schema.iter().map(|it| format!("\\{it:02x}"))),
        schema.len(),
    );
    Action::Publish {
        module: wat::parse_str(text).unwrap().into(),
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: Vec::new(),
    }
}

struct Rig {
    process: Arc<Process>,
    executor: Executor,
    entries: u64,
}

impl Rig {
    fn new(process: Arc<Process>, world: World) -> Self {
        let state = State {
            generation: StateGeneration::default().next(),
            world: Box::new(world),
            index: LogIndex(0),
            epoch: Epoch(0),
            configuration: Default::default(),
            voters: Default::default(),
            is_proven: false,
            suspicion: None,
        };
        let mut executor = Executor::new(WorldId(7), process.clone());
        let restore = ExecutorEvent::Restore(Box::new(state));
        executor.handle(restore, NOW, &mut Vec::new());
        Self {
            process,
            executor,
            entries: 0,
        }
    }

    fn at(revision: Revision) -> Self {
        let process = rig::process(Tuning::default(), NOW);
        let mut rig = Self::new(process.clone(), World::new(process.runtime.clone()));
        let node = process.config.node;
        rig.log(Input::Revise(vec![Pledge { node, revision }]));
        rig
    }

    /// It has taken the first step towards another rule.
    fn converting() -> Self {
        let mut rig = Self::at(Revision(5));
        rig.ask(sea("id <> 1"));
        rig.ask(fill());
        rig.ask(sea("id <> 2"));
        rig.step();
        rig
    }

    fn world(&self) -> &World {
        self.executor.world().unwrap()
    }

    fn log(&mut self, input: Input) {
        self.entries += 1;
        let data = wire::encode(&Batch::new(NOW.wall, [0; 16], vec![input])).into();
        let epoch = Epoch(1);
        let event = ExecutorEvent::Committed {
            first: LogIndex(self.entries),
            entries: vec![Entry { epoch, data }],
            at: NOW.steady,
        };
        let mut effects = Vec::new();
        self.executor.handle(event, NOW, &mut effects);
        for effect in effects {
            if let Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Faulted(_, fault))) =
                effect
            {
                panic!("{}", fault.reason);
            }
        }
    }

    fn ask(&mut self, action: Action) {
        self.log(Input::Keyed(Box::new(Keyed {
            origin: Origin {
                node: self.process.config.node,
                boot: self.process.boot,
                ticket: 0,
            },
            caller: Identity::OWNER,
            key: self.entries.into(),
            action,
        })));
    }

    fn step(&mut self) {
        let (upgrade, budget_us) = (self.world().upgrade().unwrap().began, 500);
        self.log(Input::Upgrade { upgrade, budget_us });
    }

    /// Each of the four steps adds to the new copies, and the last leaves them as the rows call for.
    fn assert_makes_copies_to_the_end(&mut self) {
        let mut made = 0;
        for _ in 1..4 {
            let now =
                self.world().partial_index_bytes() - self.world().tables().partial_index_bytes();
            assert!(now > made, "the upgrade was given no sieve");
            made = now;
            self.step();
        }
        let stage = &self.world().upgrade().unwrap().stage;
        assert!(matches!(stage, Stage::Switched(_)), "{stage:?}");
        Audit::new(self.world().tables().clone()).finish().unwrap();
    }
}

/// Otherwise the switch would take as long as making them does.
#[test]
fn an_upgrade_makes_indexes_of_visible_rows_from_its_first_step() {
    Rig::converting().assert_makes_copies_to_the_end();
}

/// Otherwise its next entry would wait, with players connected, for all that had been converted.
#[test]
fn a_copy_that_starts_in_the_middle_of_one_makes_them_before_it_is_given_an_entry() {
    let mut rig = Rig::converting();
    let frozen = rig.executor.world_mut().unwrap().freeze();
    let world = World::restore(rig.process.runtime.clone(), frozen).unwrap();

    Rig::new(rig.process, world).assert_makes_copies_to_the_end();
}

#[test]
fn a_long_entry_is_reported_before_the_next_is_begun() {
    struct Slow;
    impl Stopwatch for Slow {
        fn start(&mut self) {}
        fn lap(&mut self, _: Duration) -> Duration {
            Duration::from_millis(2)
        }
    }
    let mut rig = Rig::converting();
    rig.executor.poll(NOW, &mut Vec::new());
    rig.executor.set_stopwatch(Box::new(Slow));
    let data = wire::encode(&Batch::new(NOW.wall, [0; 16], vec![Input::Tick])).into();
    let epoch = Epoch(1);
    let mut next = Some(ExecutorEvent::Committed {
        first: LogIndex(rig.entries + 1),
        entries: vec![Entry { epoch, data }; 3],
        at: NOW.steady,
    });

    let mut turns = Vec::new();
    while let Some(event) = next.take() {
        let (mut effects, mut reported) = (Vec::new(), Vec::new());
        rig.executor.handle(event, NOW, &mut effects);
        rig.executor.poll(NOW, &mut effects);
        for effect in effects {
            match effect {
                Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Executed(it))) => {
                    reported.push(it.index.0 - rig.entries);
                }
                Effect::Executor(_, event) => next = Some(event),
                _ => {}
            }
        }
        turns.push(reported);
    }
    assert_eq!(turns, [[1], [2], [3]]);
}

/// A full node would otherwise cap a growing world for memory that no one is using.
#[test]
fn a_turn_with_no_entry_frees_the_memory_that_calls_have_used_if_the_node_is_short() {
    use reprise_types::resources::{MEMORY_MIB, SECTION};

    let (mut rig, tables, reducers) = (Rig::at(Revision::NEWEST), Vec::new(), reducers());
    let declared = String::from_iter(MEMORY_MIB.declare(64).map(|it| format!("\\{it:02x}")));
    rig.ask(publish(
        &Schema { tables, reducers },
        "(memory.fill (i32.const 0x100000) (i32.const 1) (i32.const 0x400000))",
        &format!(r#"(@custom "{SECTION}" "{declared}")"#),
    ));
    rig.ask(fill());
    let mut bytes_after_a_turn = |is_short| {
        rig.process.set_short_of_memory(is_short);
        let turn = ExecutorEvent::Local(ToExecutor::Continue);
        rig.executor.handle(turn, NOW, &mut Vec::new());
        rig.executor.poll(NOW, &mut Vec::new());
        rig.world().touched_memory_bytes()
    };

    assert_ne!(bytes_after_a_turn(false), 0);
    assert_eq!(bytes_after_a_turn(true), 0);
}

/// A world that seemed so busy would be given a core to poll on.
#[test]
fn neither_a_new_worlds_leap_nor_a_loaded_state_counts_as_transactions() {
    let process = rig::process(Tuning::default(), NOW);
    let mut rig = Rig::new(process.clone(), World::new(process.runtime.clone()));
    rig.log(Input::Begin(input::Beginning {
        era: 0,
        revision: Revision::NEWEST,
        predecessors: Some(Position(1 << 40)),
    }));
    assert!(rig.world().position().0 > 1 << 40);
    assert_eq!(rig.executor.transactions(), 1);

    let fresh = World::new(process.runtime.clone());
    let world = std::mem::replace(rig.executor.world_mut().unwrap(), fresh);
    assert_eq!(Rig::new(process, world).executor.transactions(), 0);
}
