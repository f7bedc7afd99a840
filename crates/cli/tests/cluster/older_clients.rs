//! A node does not rely on a client's being new. These sockets do as the Rust client of the last release does.

use reprise_builder::bundled_module;
use reprise_types::input::{Claim, Invocation};
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{
    ClientMessage, MINOR, ServerMessage, Subscribe, Swap, VERSION, Welcome,
};
use reprise_types::{Answer, Error, ErrorCode, Position, QueryId, RequestId, Sequence, wire};
use serde_json::json;

use crate::rig::{NODES, Socket, Stage, find, wait_until};
use crate::signatures::{count, next, reply, upgrade};

/// 1 pays 2, before and after the upgrade that swaps them.
pub(crate) const OLD: (&str, &[u8]) = ("pay", &[1, 2]);
pub(crate) const NEW: (&str, &[u8]) = ("pay", &[2, 1]);
pub(crate) const ANEW: Claim = Claim::Open { nonce: 2 };

/// The payroll, and a guest who has been there and gone.
pub(crate) fn visited() -> (Stage, Welcome) {
    let stage = Stage::with("payroll-1");
    let revision = || stage.copy(0, stage.world())["revision"].as_u64();
    wait_until("the world to be revised", || revision() > Some(1));
    let (_, welcome) = Socket::with_session(&stage, 0);
    (stage, welcome)
}

pub(crate) fn send(socket: &mut Socket, (sequence, acknowledged): (u64, u64), call: (&str, &[u8])) {
    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(sequence),
        acknowledged: Sequence(acknowledged),
        invocation: Invocation {
            reducer: call.0.into(),
            arguments: call.1.to_vec().into(),
        },
    }));
}

/// Whether it was let through.
fn call(socket: &mut Socket, numbers: (u64, u64), call: (&str, &[u8])) -> bool {
    send(socket, numbers, call);
    !matches!(reply(socket), Answer::Refused(it) if it.code == ErrorCode::OutdatedClient)
}

pub(crate) fn assert_none_was_misread(stage: &Stage) {
    let misread = count(stage, "payment WHERE payer = 2");
    assert_eq!(misread, 0, "the payee has paid");
}

#[test]
fn a_call_that_an_older_client_packed_while_it_was_away_is_not_misread() {
    let (mut stage, first) = visited();
    upgrade(&stage, 2);
    stage.kill_together(&NODES);
    stage.restart_all(&NODES);

    for (node, claim) in [(1, Claim::Resume(first.session)), (2, ANEW)] {
        let mut socket = Socket::back(&stage, node, &first, claim, 0);
        // It has more waiting than it may send at once, so the last comes only after an answer.
        let beyond = MAX_UNSETTLED_CALLS + 1;
        for numbers in [(1, 0), (2, 0), (beyond, 2)] {
            let is_taken = call(&mut socket, numbers, OLD);
            assert_none_was_misread(&stage);
            assert!(!is_taken);
        }
        assert!(call(&mut socket, (beyond + 1, beyond), NEW));
    }
}

#[test]
fn a_call_that_cannot_have_been_packed_for_an_earlier_form_is_taken_at_once() {
    let (stage, first) = visited();
    upgrade(&stage, 2);

    assert!(call(&mut Socket::welcomed(&stage, 0), (1, 0), NEW));

    let resume = Claim::Resume(first.session);
    let mut current = Socket::back(&stage, 0, &first, resume, MINOR);
    assert!(call(&mut current, (1, 0), NEW));

    // The first has not changed, and the second has grown.
    let mut older = Socket::back(&stage, 0, &first, resume, 0);
    assert!(call(&mut older, (2, 1), ("hire", &[0, 1])));
    assert!(call(&mut older, (3, 1), ("rent", &[0, 0, 0, 5, 0])));
}

#[test]
fn a_call_that_an_older_client_packed_for_a_deleted_world_is_not_misread_by_the_next() {
    let (stage, first) = visited();
    stage.order(&format!("world delete {} --yes", stage.world()));
    let module = bundled_module("payroll-2").unwrap();
    stage.publish(stage.world(), &module).unwrap();

    // It loses its first connection to the new world before it has heard of the refusal.
    let mut socket = Socket::back(&stage, 0, &first, ANEW, 0);
    let answer = |socket: &mut Socket, numbers, call| {
        send(socket, numbers, call);
        let answer = reply(socket);
        assert_none_was_misread(&stage);
        answer
    };
    let is_passing = |it| matches!(it, Answer::Refused(it) if it.code.is_transient());
    assert!(is_passing(answer(&mut socket, (1, 0), OLD)));
    let mut socket = Socket::back(&stage, 1, &first, ANEW, 0);
    assert!(is_passing(answer(&mut socket, (1, 0), OLD)));

    assert!(matches!(answer(&mut socket, (2, 1), NEW), Answer::Ran(_)));
    let mut socket = Socket::back(&stage, 2, &first, ANEW, 0);
    assert!(matches!(answer(&mut socket, (3, 2), NEW), Answer::Ran(_)));
}

#[test]
fn a_call_that_an_older_client_packs_by_the_view_that_it_is_restoring_is_not_misread() {
    let (stage, first) = visited();
    upgrade(&stage, 2);
    let (resume, view) = (Claim::Resume(first.session), ["SELECT * FROM purse"]);

    // The node cannot tell that it has yet to read the answer, and goes by its old schema.
    let mut socket = Socket::back(&stage, 0, &first, resume, 0);
    let position = subscribe(&mut socket, &view, None).unwrap().position;
    assert!(!call(&mut socket, (1, 0), OLD));
    send(&mut socket, (2, 1), OLD);
    let end = next(&mut socket, |message| match message {
        ServerMessage::Closing(error) => Some(Err(error.code)),
        ServerMessage::Reply { answer, .. } => Some(Ok(answer)),
        _ => None,
    });
    assert_none_was_misread(&stage);
    assert_eq!(end, Err(ErrorCode::Unavailable));

    // To name a position is to have the world's schema.
    let mut socket = Socket::back(&stage, 0, &first, resume, 0);
    subscribe(&mut socket, &view, Some(position)).unwrap();
    assert!(!call(&mut socket, (2, 1), OLD));
    assert!(call(&mut socket, (3, 2), NEW));
}

#[test]
fn a_client_that_connects_for_one_call_is_not_taken_for_one_that_is_back() {
    let (stage, first) = visited();
    upgrade(&stage, 2);

    // One has found a node down, and the other goes by its clock.
    for attachment in [2, 1_800_000_000] {
        let mut socket = Socket::open(&stage, 0);
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: first.token.clone(),
            claim: Claim::Open { nonce: attachment },
            attachment,
        }));
        assert!(matches!(
            socket.receive()[..],
            [ServerMessage::Welcome(_), ..]
        ));
        send(&mut socket, (1, 0), NEW);
        assert!(matches!(reply(&mut socket), Answer::Ran(_)));
    }
}

fn subscribe(
    socket: &mut Socket,
    queries: &[&str],
    resume_from: Option<Position>,
) -> Result<Swap, Error> {
    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(0),
        add: (0..)
            .map(QueryId)
            .zip(queries.iter().map(|&it| it.into()))
            .collect(),
        remove: Vec::new(),
        resume_from,
    })));
    next(socket, |message| match message {
        ServerMessage::Subscribed { result, .. } => Some(result),
        _ => None,
    })
}

#[test]
fn an_older_client_keeps_no_row_through_a_resume_and_misses_no_event() {
    resume_with_labels(1);
}

#[test]
fn an_older_client_misses_no_event_if_its_rows_are_too_large_for_a_resume() {
    resume_with_labels(60);
}

fn resume_with_labels(labels: usize) {
    let stage = Stage::with("gamut");
    for tag in 0..labels {
        stage.run("label", json!({"tag": tag, "text": "x".repeat(50_000)}));
    }
    let view = ["SELECT * FROM label", "SELECT * FROM tick"];
    let (mut socket, first) = Socket::with_session(&stage, 0);
    // It keeps the tables watched while the other is away.
    let mut bystander = Socket::welcomed(&stage, 0);
    subscribe(&mut bystander, &view, None).unwrap();
    let position = subscribe(&mut socket, &view, None).unwrap().position;
    assert!(call(&mut socket, (1, 0), ("bump", &[])));

    // Whether it is to keep its rows, and how many rows and events it is sent.
    let resume = |minor| {
        let mut socket = Socket::back(&stage, 0, &first, Claim::Resume(first.session), minor);
        let swap = subscribe(&mut socket, &view, Some(position)).unwrap();
        let sections = delta::sections(&swap.delta).map(Result::unwrap);
        let operations = sections
            .flat_map(|it| delta::operations(it.1))
            .map(Result::unwrap);
        let (events, rows): (Vec<_>, Vec<_>) =
            operations.partition(|it| matches!(it, Operation::Event(_)));
        (swap.resumed, rows.len(), events.len())
    };

    assert_eq!(resume(0), (false, labels, 1));
    assert_eq!(resume(MINOR), (true, 0, 1));
}

#[test]
fn a_view_that_has_grown_too_large_is_not_lost_by_a_client_that_cannot_say_where_it_was() {
    let stage = Stage::with("bank");
    for first in [1, 1001, 2001] {
        stage.run("open", json!({"first": first, "count": 1000, "balance": 1}));
    }
    let large = Vec::from_iter(
        (0..1000).map(|it| format!("SELECT * FROM account WHERE id < {}", 9000 + it)),
    );
    let large = Vec::from_iter(large.iter().map(String::as_str));
    // The guests of an address share an allowance, so each may have to wait for the last.
    let refusal = |socket: &mut Socket, is_it: &dyn Fn(&Error) -> bool| {
        find("the load to fail", || {
            subscribe(socket, &large, None).err().filter(is_it)
        })
    };

    let (mut newcomer, first) = Socket::with_session(&stage, 0);
    let cause = refusal(&mut newcomer, &|it| !it.code.is_transient());
    let mut older = Socket::back(&stage, 1, &first, ANEW, 0);
    let told = refusal(&mut older, &|it| it.message == cause.message);

    assert_eq!(
        [cause.code, told.code],
        [ErrorCode::QueryTooCostly, ErrorCode::Throttled]
    );
}

#[test]
fn an_older_client_is_told_to_ask_again_for_a_view_that_one_row_has_spoilt() {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": i64::MAX}));
    let (mut socket, first) = Socket::with_session(&stage, 0);
    let mut restore = |from| subscribe(&mut socket, &["SELECT SUM(balance) FROM account"], from);

    for from in [Some(first.position), None] {
        assert_eq!(restore(from).unwrap_err().code, ErrorCode::Throttled);
    }
    let mended = stage.post(
        0,
        "import/account",
        &stage.token,
        br#"{"id": 1, "balance": 0}"#,
    );
    mended.success().unwrap();
    find("the view", || restore(None).ok());
}

/// What is left of Q9.
#[test]
#[should_panic(expected = "the rest of the view waits")]
fn an_older_clients_view_is_restored_without_the_query_that_one_row_has_spoilt() {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": i64::MAX}));
    let view = [
        "SELECT * FROM account WHERE id = 1",
        "SELECT SUM(balance) FROM account",
    ];
    let (_, first) = Socket::with_session(&stage, 0);

    let mut socket = Socket::back(&stage, 0, &first, Claim::Resume(first.session), 0);
    let restored = subscribe(&mut socket, &view, Some(first.position));

    assert!(restored.is_ok(), "the rest of the view waits");
}
