//! The `mischief` module, which has a column of every type and a reducer of every kind.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use reprise_node::RequestKind;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::{Action, Batch, Input, Invocation, Keyed, Origin};
use reprise_types::{Answer, BootId, Bytes, Identity, NodeId, Schema, Timestamp, json};
use reprise_world::{NoticeBody, Output, World};
use serde_json::json;

pub(crate) const START: Timestamp = Timestamp(1_800_000_000_000_000);
pub(crate) const PLAYER: Identity = Identity(7);
pub(crate) const ORIGIN: Origin = Origin {
    node: NodeId(1),
    boot: BootId(1),
    ticket: 0,
};

pub(crate) const LIVE_QUERIES: [&str; 6] = [
    "SELECT * FROM note WHERE id >= 2 AND text IN ('first', 'second', '3') OR id < 2",
    "SELECT * FROM shout WHERE NOT text = 'quiet'",
    "SELECT * FROM letter",
    "SELECT * FROM score WHERE level = 1 AND points BETWEEN -5 AND 50",
    "SELECT s.* FROM score s JOIN tally t ON s.player = t.name WHERE t.count > 0",
    "SELECT * FROM sample WHERE colour = 'Green' AND maybe IS NOT NULL AND an_f64 < 2.5",
];

pub(crate) static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());

pub(crate) static MODULE: LazyLock<Bytes> = LazyLock::new(|| {
    let module = std::fs::read(module_path());
    module.expect("`./x fuzz` has built the module").into()
});

pub(crate) static SCHEMA: LazyLock<Arc<Schema>> = LazyLock::new(|| {
    let module = RUNTIME.load(&MODULE, METERING_VERSION).unwrap();
    module.schema().clone()
});

/// Where the module is kept, so that no target has to build it.
pub fn module_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/mischief.wasm")
}

/// Calls that succeed, and put something in every table. Different rounds change the same rows.
pub(crate) fn play(round: u8) -> Vec<(&'static str, serde_json::Value)> {
    let (who, colour) = (PLAYER.to_string(), ["Red", "Green"][round as usize % 2]);
    let sample = json!({
        "id": round / 2, "flag": true, "a_u8": round, "a_u16": 2, "a_u32": 3, "a_u64": 4,
        "an_i8": -1, "an_i16": -2, "an_i32": -3, "an_i64": -4, "an_f32": 0.5, "an_f64": 1.5,
        "text": "text", "blob": "00ff", "who": who, "moment": 1, "span": 2, "maybe": "so",
        "path": [{"x": 1, "y": 2}], "colour": colour, "shape": {"Dot": {"x": 0, "y": 0}},
    });
    let score = json!({"player": "ann", "level": round, "points": 10, "ticket": round});
    vec![
        ("fill", json!({"count": 5})),
        ("scribble", json!({})),
        ("bump", json!({"name": "ann"})),
        ("post", json!({"recipient": who, "text": "dear"})),
        ("whisper", json!({"recipient": who, "text": "hush"})),
        ("put_sample", json!({"sample": sample})),
        ("add_score", json!({"score": score})),
        (
            "set_alarm",
            json!({"after": 1000, "every": 900_000, "fails": false}),
        ),
    ]
}

pub(crate) fn invocations(round: u8) -> impl Iterator<Item = Invocation> {
    play(round).into_iter().map(|(name, arguments)| {
        let reducer = SCHEMA.reducer(SCHEMA.reducer_id(name).unwrap());
        Invocation {
            reducer: name.to_owned(),
            arguments: json::pack_arguments(reducer, &arguments).unwrap(),
        }
    })
}

pub(crate) fn keyed(key: u128, action: Action) -> Input {
    Input::Keyed(Box::new(Keyed {
        origin: ORIGIN,
        caller: Identity::OWNER,
        key,
        action,
    }))
}

pub(crate) fn publishing(module: Bytes) -> Action {
    Action::Publish {
        module,
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: Vec::new(),
    }
}

pub(crate) fn apply(world: &mut World, inputs: Vec<Input>) -> Output {
    let (batch, mut output) = (Batch::new(START, [0; 16], inputs), Output::default());
    world.apply(&batch, &mut output).unwrap();
    output
}

pub(crate) fn new_world() -> World {
    let mut world = World::new(RUNTIME.clone());
    apply(&mut world, vec![keyed(0, publishing(MODULE.clone()))]);
    world
}

pub(crate) fn play_round(world: &mut World, round: u8) -> Output {
    let keys = (u128::from(round) + 1) << 8..;
    let calls = keys.zip(invocations(round));
    let output = apply(
        world,
        calls
            .map(|(key, it)| keyed(key, Action::Invoke(it)))
            .collect(),
    );
    for notice in &output.notices {
        assert!(matches!(&notice.body, NoticeBody::Answered(Answer::Ran(it)) if it.result.is_ok()));
    }
    output
}

/// A round's calls, as they would come over HTTP.
pub(crate) fn requests(round: u8) -> impl Iterator<Item = RequestKind> {
    let request = |(reducer, arguments): (&str, serde_json::Value)| RequestKind::Call {
        reducer: reducer.into(),
        arguments: arguments.to_string().into(),
        key: None,
    };
    play(round).into_iter().map(request)
}
