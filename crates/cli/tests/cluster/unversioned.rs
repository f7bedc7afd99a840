//! A client that gives no minor version is served, and is told to update where an old one would go wrong.

use reprise_builder::bundled_module;
use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::{ClientMessage, MINOR, ServerMessage, Subscribe, VERSION, Welcome};
use reprise_types::{Answer, Error, ErrorCode, QueryId, RequestId, Sequence, wire};
use serde_json::json;

use crate::rig::{Socket, Stage, find, wait_until};
use crate::signatures::{count, next, reply, upgrade};

/// The payroll, and a guest who has been there and gone.
pub(crate) fn visited() -> (Stage, Welcome) {
    let stage = Stage::with("payroll-1");
    let revision = || stage.copy(0, stage.world())["revision"].as_u64();
    wait_until("the world to be revised", || revision() > Some(1));
    let (_, welcome) = Socket::with_session(&stage, 0);
    (stage, welcome)
}

fn call(socket: &mut Socket, sequence: u64, reducer: &str, arguments: [u8; 2]) {
    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(sequence),
        acknowledged: Sequence(sequence - 1),
        invocation: Invocation {
            reducer: reducer.into(),
            arguments: arguments.to_vec().into(),
        },
    }));
}

fn runs(socket: &mut Socket, sequence: u64, reducer: &str, arguments: [u8; 2]) -> bool {
    call(socket, sequence, reducer, arguments);
    matches!(reply(socket), Answer::Ran(_))
}

fn assert_must_update(error: &Error) {
    assert_eq!(error.code, ErrorCode::UnsupportedVersion, "{error}");
    assert!(error.message.starts_with("update this client"), "{error}");
}

#[test]
fn a_client_without_a_minor_version_is_served_until_its_call_could_be_misread() {
    let (stage, first) = visited();
    let (resume, anew) = (Claim::Resume(first.session), Claim::Open { nonce: 2 });
    let back = |claim, minor| Socket::back(&stage, 0, &first, claim, minor);

    // It opens a session at its third attempt or later, and it resumes one.
    assert!(runs(&mut back(anew, 0), 1, "pay", [1, 2]));
    assert!(runs(&mut back(resume, 0), 1, "pay", [1, 2]));

    // The upgrade swaps the parameters of `pay`, and leaves `hire` as it is.
    upgrade(&stage, 2);
    let mut socket = back(resume, 0);
    assert!(runs(&mut socket, 2, "hire", [0, 1]));
    call(&mut socket, 3, "pay", [1, 2]);
    assert_must_update(&socket.last_words());
    assert!(runs(&mut back(resume, MINOR), 3, "pay", [2, 1]));
    assert_eq!(count(&stage, "payment WHERE payer = 2"), 0);

    // It is not invited to carry its calls into another world of the same name.
    stage.order(&format!("world delete {} --yes", stage.world()));
    let module = bundled_module("payroll-1").unwrap();
    stage.publish(stage.world(), &module).unwrap();
    assert_must_update(&find("a final refusal", || {
        let mut socket = Socket::unversioned(&stage, 0);
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: first.token.clone(),
            claim: resume,
            attachment: u64::MAX,
        }));
        Some(socket.last_words()).filter(|it| !it.code.is_transient())
    }));
}

#[test]
fn a_client_without_a_minor_version_is_told_to_update_if_one_query_holds_up_its_view() {
    let stage = Stage::alone("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": i64::MAX}));
    let (_, first) = Socket::with_session(&stage, 0);
    let restore = |queries: &[&str]| {
        let mut socket = Socket::back(&stage, 0, &first, Claim::Resume(first.session), 0);
        let queries = queries.iter().map(|&it| it.into());
        socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(0),
            add: (0..).map(QueryId).zip(queries).collect(),
            remove: Vec::new(),
            resume_from: Some(first.position),
        })));
        next(&mut socket, |message| match message {
            ServerMessage::Subscribed { result, .. } => Some(result),
            ServerMessage::Closing(error) => Some(Err(error)),
            ServerMessage::Spoilt(_) => panic!("it may not be able to read `Spoilt`"),
            _ => None,
        })
    };
    let (sound, spoilt) = ("SELECT * FROM account", "SELECT SUM(balance) FROM account");

    assert!(restore(&[sound]).is_ok());
    assert_eq!(restore(&[spoilt]).unwrap_err().code, ErrorCode::Throttled);
    assert_must_update(&restore(&[sound, spoilt]).unwrap_err());
}
