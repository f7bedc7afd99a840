//! A player's share of the live queries that no index serves never costs them a view for good.

use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, MINOR, ServerMessage, Subscribe, Welcome};
use reprise_types::{ErrorCode, Position, QueryId, RequestId, wire};

use crate::rig::{Socket, Stage, find, wait_until};

/// It makes this many comparisons on every change. A player may have 32.
fn unindexed(from: u32, comparisons: u32) -> String {
    let either = |it| format!("(id <> {it} OR gold <> {it})");
    let parts = Vec::from_iter((from..from + comparisons / 2).map(either));
    format!("SELECT * FROM purse WHERE {}", parts.join(" AND "))
}

/// The view's position, or why the share does not allow for it and which query is blamed.
fn ask(
    socket: &mut Socket,
    view: &[String],
    resume_from: Option<Position>,
) -> Result<Position, (ErrorCode, Option<QueryId>)> {
    find("a verdict on the view", || {
        socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(1),
            add: (0..).map(QueryId).zip(view.iter().cloned()).collect(),
            remove: Vec::new(),
            resume_from,
        })));
        let mut blamed = None;
        for message in std::iter::repeat_with(|| socket.receive()).flatten() {
            match message {
                ServerMessage::Spoilt(query) => blamed = Some(query),
                ServerMessage::Subscribed { result, .. } => {
                    return match result {
                        Ok(swap) => Some(Ok(swap.position)),
                        Err(it) if it.message.contains("on every change") => {
                            Some(Err((it.code, blamed)))
                        }
                        Err(_) => None,
                    };
                }
                _ => {}
            }
        }
        None
    })
}

/// The payroll, and a guest who has been there and gone.
fn visited() -> (Stage, Welcome) {
    let stage = Stage::with("payroll-1");
    let revision = || stage.copy(0, stage.world())["revision"].as_u64();
    wait_until("the world to be revised", || revision() > Some(1));
    let (_, welcome) = Socket::with_session(&stage, 0);
    (stage, welcome)
}

#[test]
fn a_view_with_one_query_twice_only_waits_for_its_players_share() {
    let (stage, first) = visited();
    let back = |nonce| Socket::back(&stage, 0, &first, Claim::Open { nonce }, MINOR);
    let twice = [unindexed(0, 20), unindexed(0, 20)];
    let position = ask(&mut back(2), &twice, None).unwrap();

    let mut elsewhere = back(3);
    find("the share to be given back", || {
        ask(&mut elsewhere, &[unindexed(100, 20)], None).ok()
    });

    // A client in a new session names no position.
    for (nonce, from) in [(4, Some(position)), (5, None)] {
        let answer = ask(&mut back(nonce), &twice, from);
        assert_eq!(answer, Err((ErrorCode::Throttled, None)));
    }
}

/// What a query counts for depends on the other queries that its node has, so this may have fitted before.
#[test]
fn a_view_that_has_outgrown_the_share_loses_only_its_costliest_query() {
    let (stage, first) = visited();
    let back = |nonce| Socket::back(&stage, 0, &first, Claim::Open { nonce }, MINOR);
    let view = [unindexed(0, 10), unindexed(100, 20), unindexed(200, 10)];
    let (from, costliest) = (Some(first.position), Some(QueryId(1)));

    let resumed = ask(&mut back(2), &view, from);
    assert_eq!(resumed, Err((ErrorCode::Throttled, costliest)));
    let fresh = ask(&mut back(3), &view, None);
    assert_eq!(fresh, Err((ErrorCode::QueryTooCostly, costliest)));
}
