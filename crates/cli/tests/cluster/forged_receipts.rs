//! The receipts that a restore brings are its caller's word, and may say what no world would have kept.

use reprise_builder::bundled_module;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::{Action, Batch, Input, Keyed, Origin, Restoration};
use reprise_types::{Answer, Blob, BootId, Bytes, Data, ErrorCode, Identity, NodeId, Outcome};
use reprise_types::{Position, Signature, Timestamp, Type, json, wire};
use reprise_world::{Output, World};
use serde_json::Value as Json;

use crate::rig::{NODES, Stage};

const KEY: &str = "forged";
const ROWS: &[u8] = br#"{"id": 1, "balance": 5}"#;

fn hash(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().unwrap())
}

fn empty_bank() -> World {
    let mut world = World::new(Runtime::new(Compilation::Serial).unwrap());
    let publish = Input::Keyed(Box::new(Keyed {
        origin: Origin {
            node: NodeId(1),
            boot: BootId(1),
            ticket: 1,
        },
        caller: Identity::OWNER,
        key: 1,
        action: Action::Publish {
            module: bundled_module("bank").unwrap().into(),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: Vec::new(),
        },
    }));
    let batch = Batch::new(Timestamp(1), [0; 16], vec![publish]);
    world.apply(&batch, &mut Output::default()).unwrap();
    world
}

/// Restores a world that claims to have answered an import so, and then sends that import.
fn import_after_forging(answer: Answer, returns: &Type) -> Json {
    let stage = Stage::with("bank");
    let digest = hash(&[br#"import "account""#, &json::canonical(ROWS)[..]].concat());
    let returns = Bytes::from(wire::encode(returns));
    let sent = (Some(digest), None::<Signature>, Some(returns));
    let key = (Identity::OWNER, Identity(hash(KEY.as_bytes())));
    let receipt = Blob(wire::encode(&(0_u128, answer, sent)));
    let row = Bytes::from((key, Timestamp(0), receipt).to_packed());

    let send = |path: &str, key: &str, body: &[u8]| {
        let path = format!("worlds/forged/{path}");
        let post = |node| stage.post_once(node, &path, key, body);
        stage.insist(NODES, post).success().unwrap()
    };
    for (number, mut step) in empty_bank().restoration(1000).unwrap().enumerate() {
        if let Restoration::Carry { receipts, .. } = &mut step {
            receipts.push(row.clone());
        }
        send("restore", &number.to_string(), &wire::encode(&step));
    }
    send("import/account", KEY, ROWS)
}

#[test]
fn a_receipt_that_asks_for_an_import_to_be_packed_again_takes_no_node_down() {
    let answer = Answer::Refused(ErrorCode::OutdatedClient.because("again"));
    assert!(import_after_forging(answer, &Type::UNIT)["position"].is_u64());
}

/// Only a call's value is written within a limit, and a type can make megabytes of one byte.
#[test]
fn a_receipt_cannot_give_an_import_a_value() {
    let (position, result) = (Position(77), Ok(Bytes::from_static(&[7])));
    let answer = import_after_forging(Answer::Ran(Outcome { position, result }), &Type::U8);
    assert_eq!(answer, serde_json::json!({"position": 77, "value": null}));
}
