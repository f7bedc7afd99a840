//! `docs/reference/protocol.md` is what other clients are written from, so its numbers must be the code's.

use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::delta::{Operation, write_section};
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION};
use reprise_types::{Answer, Bytes, Data, ErrorCode, Outcome, Position, QueryId, Sequence, wire};

const DOCUMENT: &str = include_str!("../../../docs/reference/protocol.md");

fn assert_shown(frame: &[u8]) {
    let bytes: Vec<_> = frame.iter().map(|byte| format!("{byte:02x}")).collect();
    let line = bytes.join(" ");
    assert!(DOCUMENT.lines().any(|it| it.trim() == line), "{line}");
}

#[test]
fn the_example_is_what_a_client_and_a_node_write() {
    assert_shown(&wire::encode(&ClientMessage::Hello {
        version: VERSION,
        token: None,
        claim: Claim::Open { nonce: 300 },
        attachment: 1,
    }));
    assert_shown(&wire::encode(&ClientMessage::Call {
        sequence: Sequence(1),
        acknowledged: Sequence(0),
        invocation: Invocation {
            reducer: "transfer".to_owned(),
            arguments: (1_u32, 2_u32, 50_i64).to_packed().into(),
        },
    }));

    let (mut operations, mut delta, mut frame) = (Vec::new(), Vec::new(), Vec::new());
    let (key, mask, values) = (&2_u32.to_packed(), 0b10, &150_i64.to_packed());
    Operation::Patch { key, mask, values }.write(&mut operations);
    write_section(&mut delta, QueryId(0), &operations);
    ServerMessage::write_update(&mut frame, Position(9), &delta);
    let reply = ServerMessage::Reply {
        sequence: Sequence(1),
        answer: Answer::Ran(Outcome {
            position: Position(9),
            result: Ok(Bytes::new()),
        }),
    };
    wire::write(&mut frame, &reply);
    assert_shown(&frame);
}

#[test]
fn every_error_code_is_listed_with_its_number() {
    let codes =
        (0..).map_while(|number| Some((number, wire::decode::<ErrorCode>(&[number]).ok()?)));
    for (number, code) in codes {
        let stress = if code.is_transient() { "**" } else { "" };
        let entry = format!("{stress}{number} {}{stress}", code.name());
        assert!(DOCUMENT.contains(&entry), "{entry}");
    }
}
