//! Players come and go, and the game sees each arrival and each leaving once.

use reprise_types::input::{Claim, Input};
use reprise_types::limits::{PRESENCE_GRACE, RECEIPT_LIFETIME};
use reprise_types::{BootId, ErrorCode, NodeId, SessionId};
use reprise_world::NoticeBody;

use crate::recorder::{self, UNLUCKY};
use crate::stage::*;

fn detached(notices: &[(u64, NoticeBody)]) -> Vec<(u64, ErrorCode)> {
    let code = |(ticket, body): &(u64, NoticeBody)| match body {
        NoticeBody::Detached(error) => Some((*ticket, error.code)),
        _ => None,
    };
    notices.iter().filter_map(code).collect()
}

#[test]
fn a_repeated_opening_finds_the_same_session() {
    let mut stage = Stage::new();
    let session = stage.attached(open(2, 1));
    assert_eq!(session.0, stage.world.position().0);
    let hashes = stage.world.hashes();

    assert_eq!(stage.attached(open(2, 1)), session);

    assert_eq!(stage.world.hashes(), hashes);
    assert_eq!(stage.ran(), ["connect(2)"]);
    assert_ne!(stage.attached(open(3, 1)), session);
    assert_ne!(
        stage.attached(attach(2, Claim::Open { nonce: 6 }, 1)),
        session
    );
}

#[test]
fn a_newer_connection_displaces_an_older_and_not_the_other_way_round() {
    let mut stage = Stage::new();
    let session = stage.join(2);

    let notices = stage.apply([open(2, 3)]);

    assert_eq!(detached(&notices), [(1, ErrorCode::Superseded)]);
    assert_eq!(
        stage.rejection(resume(2, session, 2)),
        ErrorCode::Superseded
    );
    assert_eq!(stage.apply([detach(session, 1, true)]), []);
    assert_eq!(stage.apply([act(session, 1, 7)])[0].0, 3);
    assert_eq!(stage.ran(), ["act(7)"]);
}

#[test]
fn a_session_cannot_be_stolen_or_made_up() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let made_up = SessionId(900);

    assert_eq!(stage.rejection(resume(3, session, 2)), ErrorCode::Forbidden);
    assert_eq!(
        stage.rejection(resume(2, made_up, 2)),
        ErrorCode::SessionExpired
    );
    assert_eq!(stage.apply([act(made_up, 1, 7)]), []);
    assert!(stage.ran().is_empty());
}

#[test]
fn a_closed_connection_cannot_come_back_by_repeating_itself() {
    let mut stage = Stage::new();
    let session = stage.join(2);

    let notices = stage.apply([detach(session, 1, false), detach(session, 1, false)]);

    assert_eq!(detached(&notices), [(1, ErrorCode::Unavailable)]);
    assert_eq!(stage.rejection(open(2, 1)), ErrorCode::Unavailable);
    assert_eq!(stage.world.attached_processes().count(), 0);
}

#[test]
fn the_game_does_not_notice_a_quick_reconnection() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    stage.apply([detach(session, 1, false)]);
    assert_eq!(stage.apply([act(session, 1, 7)]), []);

    stage.wait(PRESENCE_GRACE - MILLISECOND);
    stage.attached(resume(2, session, 2));
    stage.wait(RECEIPT_LIFETIME * 2);

    assert_eq!(value(stage.answer(act(session, 1, 7))), [7].as_slice());
    assert_eq!(stage.ran(), ["act(7)"]);
}

#[test]
fn a_player_who_is_gone_too_long_leaves_but_keeps_their_receipts() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let first = stage.answer(act(session, 1, 1));
    stage.apply([detach(session, 1, false)]);

    stage.wait(PRESENCE_GRACE);
    stage.apply([act(session, 2, 2), detach(session, 1, false)]);
    stage.wait(RECEIPT_LIFETIME - SECOND);
    assert_eq!(stage.ran(), ["act(1)", "disconnect(2)"]);

    stage.attached(resume(2, session, 2));
    assert_eq!(stage.answer(act(session, 1, 1)), first);
    stage.answer(act(session, 2, 2));
    assert_eq!(stage.ran(), ["connect(2)", "act(2)"]);
}

#[test]
fn an_expired_session_leaves_nothing_and_runs_nothing() {
    let mut stage = Stage::new();
    stage.wait(RECEIPT_LIFETIME);
    let empty = stage.world.hashes().receipts;
    let session = stage.join(2);
    stage.apply([act(session, 1, 1), detach(session, 1, false)]);

    stage.wait(PRESENCE_GRACE);
    stage.wait(RECEIPT_LIFETIME);

    assert_eq!(
        stage.rejection(resume(2, session, 2)),
        ErrorCode::SessionExpired
    );
    assert_eq!(stage.apply([act(session, 1, 1)]), []);
    assert_eq!(stage.ran(), ["act(1)", "disconnect(2)"]);
    assert_eq!(stage.world.hashes().receipts, empty);
    assert_eq!(stage.world.next_due(), None);
}

#[test]
fn a_goodbye_ends_the_session_at_once_and_once() {
    let mut stage = Stage::new();
    let (prompt, late) = (stage.join(2), stage.join(3));
    stage.apply([detach(late, 1, false)]);
    stage.wait(PRESENCE_GRACE);

    stage.apply([late, prompt, prompt].map(|session| detach(session, 1, true)));
    stage.wait(PRESENCE_GRACE);

    assert_eq!(stage.ran(), ["disconnect(3)", "disconnect(2)"]);
    assert_eq!(
        stage.rejection(resume(2, prompt, 2)),
        ErrorCode::SessionExpired
    );
    assert_eq!(
        stage.rejection(resume(3, late, 2)),
        ErrorCode::SessionExpired
    );
}

#[test]
fn losing_a_node_detaches_only_that_run_of_its_process() {
    let mut stage = Stage::new();
    stage.apply([open(2, 1), open(3, 1), open(4, 2)]);
    stage.ran();
    let lost = |boot| Input::NodeLost {
        node: NodeId(1),
        boot: BootId(boot),
    };

    assert_eq!(stage.apply([lost(78)]), []);
    let notices = stage.apply([lost(77), lost(77)]);
    stage.wait(PRESENCE_GRACE);

    assert_eq!(detached(&notices), [(1, ErrorCode::Unavailable); 2]);
    assert_eq!(stage.ran(), ["disconnect(2)", "disconnect(3)"]);
    assert!((stage.world.attached_processes()).eq([(NodeId(2), BootId(77), 1)]));
}

#[test]
fn a_player_whom_the_game_turns_away_leaves_no_trace() {
    let mut stage = Stage::new();
    let hashes = stage.world.hashes();

    let notice = stage.notice(open(UNLUCKY, 1));

    assert_eq!(
        notice,
        NoticeBody::Rejected(ErrorCode::Forbidden.because("unlucky"))
    );
    assert_eq!(stage.world.hashes(), hashes);
}

#[test]
fn a_player_who_is_turned_away_on_returning_stays_absent() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    stage.apply([detach(session, 1, false)]);
    stage.wait(PRESENCE_GRACE);
    stage.upgrade(recorder::failing("connect"), None).unwrap();

    assert_eq!(stage.rejection(resume(2, session, 2)), ErrorCode::Forbidden);
    stage.upgrade(recorder::module(), None).unwrap();
    assert_eq!(
        stage.rejection(resume(2, session, 2)),
        ErrorCode::Unavailable
    );

    assert_eq!(
        stage.apply([act(session, 1, 7), detach(session, 2, true)]),
        []
    );
    assert_eq!(stage.ran(), ["disconnect(2)"]);
}

#[test]
fn a_player_leaves_even_if_the_disconnect_reducer_fails() {
    let mut stage = Stage::new();
    stage
        .upgrade(recorder::failing("disconnect"), None)
        .unwrap();
    let session = stage.join(2);
    stage.apply([detach(session, 1, false)]);

    stage.wait(PRESENCE_GRACE);

    assert_eq!(stage.out.logs.last().unwrap().message, "unlucky");
    stage.attached(resume(2, session, 2));
    assert_eq!(stage.ran(), ["connect(2)"]);
}

#[test]
fn a_claim_that_is_abandoned_detaches_only_the_session_that_it_got() {
    let abandon = |input| match input {
        Input::Attach(attach) => Input::Abandon(attach),
        _ => unreachable!(),
    };
    let mut stage = Stage::new();
    let session = stage.join(2);
    assert_eq!(
        stage.rejection(abandon(resume(3, session, 2))),
        ErrorCode::Unavailable
    );

    let notices = stage.apply([abandon(open(2, 1))]);
    assert_eq!(detached(&notices), [(1, ErrorCode::Unavailable)]);
    stage.wait(PRESENCE_GRACE);
    assert_eq!(stage.ran(), ["disconnect(2)"]);
}
