//! What a gateway lets through to an overdue match whose place another has taken.

use reprise_directory::{create_match, set_overdue};

use super::*;

const OVERDUE: WorldId = WorldId(2);

/// The refusal of a request, if any, and whether the match is told that it is in use.
fn ask(token: &str, kind: RequestKind) -> (Option<ErrorCode>, bool) {
    let make = |key, nonce| create_match(WorldId(1), key, Identity::OWNER, nonce, &[]);
    let directory = directory_after(vec![
        make_template(),
        make("x", 2),
        set_overdue(OVERDUE, true),
        make("y", 3),
    ]);
    let mut gateway = new_gateway();
    let mut turn = |event| gateway(event, at(0));
    turn(GatewayEvent::Local(
        WorldId::DIRECTORY,
        ToGateway::Listed(directory),
    ));
    turn(GatewayEvent::Local(OVERDUE, ToGateway::Status(asleep())));

    let (mut refusal, mut is_used) = (None, false);
    for effect in turn(request_to("vale--x", token, kind)) {
        match effect {
            Effect::Respond(_, Err(error)) => refusal = Some(error.code),
            Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Use)) => is_used = true,
            _ => {}
        }
    }
    (refusal, is_used)
}

/// A piecemeal import of an export asks this first.
fn count() -> RequestKind {
    RequestKind::Sql {
        sql: "SELECT COUNT(*) FROM item".into(),
        arguments: Vec::new(),
        freshness: Freshness::Latest,
    }
}

#[test]
fn an_administrator_may_read_it_and_that_is_no_use_of_it() {
    let prepared = RequestKind::Outline {
        sql: "SELECT * FROM item".into(),
        declared: Vec::new(),
    };

    for query in [count(), prepared] {
        assert_eq!(ask("admin", query), (None, false));
    }
}

#[test]
fn a_player_may_not() {
    let process = rig::process(Tuning::default(), at(0));
    let token = process.config.auth.token_of(Identity::guest(1)).unwrap();

    assert_eq!(ask(&token, count()), (Some(ErrorCode::Throttled), false));
}

/// A new primary would start its time again, and so let players in.
#[test]
fn it_cannot_be_failed_over() {
    let (refusal, _) = ask("admin", RequestKind::Failover);

    assert_eq!(refusal, Some(ErrorCode::Throttled));
}
