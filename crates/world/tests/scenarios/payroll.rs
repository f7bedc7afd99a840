//! A game whose calls, results, keys and timers are easy to get wrong across an upgrade.

use std::time::Duration;

use reprise_builder::bundled_module;
use reprise_types::input::{Action, Claim, Input, Invocation, Packing};
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::upgrade::Stage as Progress;
use reprise_types::{
    Answer, Blob, Bytes, Data, ErrorCode, Identity, Revision, Signature, Timestamp, Type,
};
use reprise_world::limits::{JOB_LOOK_INTERVAL, MAX_TIMER_CATCH_UP, MAX_WAIT_FOR_JOBS};
use reprise_world::{NoticeBody, World};

use crate::stage::*;

/// More than the largest batch of a scan.
const PURSES: u32 = 150;

fn version(number: u8) -> Bytes {
    bundled_module(&format!("payroll-{number}")).unwrap().into()
}

fn payroll() -> Stage {
    payroll_at(Revision::NEWEST)
}

fn payroll_at(revision: Revision) -> Stage {
    let mut stage = Stage::over(World::new(runtime()));
    stage.apply([crate::revisions::revise(&[revision.0])]);
    value(stage.ask(publish(version(1), None)));
    value(stage.ask(invoke("hire", PURSES as u16)));
    stage
}

fn rows<Row: Data>(stage: &Stage, table: &str) -> Vec<Row> {
    stage.rows(stage.world.tables().schema().table_id(table).unwrap())
}

fn signed(stage: &Stage, name: &str, arguments: impl Data) -> Invocation {
    let schema = stage.world.tables().schema();
    let reducer = schema.reducer(schema.reducer_id(name).unwrap());
    invocation(name, arguments).signed(Signature::of(reducer))
}

fn sent(packing: Packing) -> Input {
    let digest = Some(1);
    keyed(Identity(2), 1, Action::Sent { digest, packing })
}

fn progress(stage: &Stage) -> &Progress {
    &stage.world.upgrade().unwrap().stage
}

/// A job has visited one purse, and an upgrade has converted them all.
fn waiting_for_a_job() -> Stage {
    let mut stage = payroll();
    value(stage.ask(invoke("begin_payday", ())));
    stage.wait(Duration::ZERO);
    stage.begin(version(2), None);
    while matches!(
        progress(&stage),
        Progress::Compiling(_) | Progress::Converting { .. }
    ) {
        stage.apply([stage.step(1000)]);
    }
    assert!(matches!(progress(&stage), Progress::Waiting { .. }));
    stage
}

#[test]
fn a_sessions_call_never_runs_under_another_signature() {
    let mut stage = payroll();
    let session = stage.attached(open(2, 1));
    let stale = signed(&stage, "pay", (1_u8, 2_u8));
    stage.upgrade(version(2), None).unwrap();

    let answer = stage.answer(Input::Call(call(session, 1, stale)));

    assert_eq!(never_runs(answer), ErrorCode::OutdatedClient);
    assert_eq!(rows::<(u64, u8)>(&stage, "payment"), []);
}

#[test]
fn a_keyed_call_that_is_packed_again_runs_once_even_if_its_first_module_comes_back() {
    let mut stage = payroll();
    let stale = sent(Packing::Call(signed(&stage, "pay", (1_u8, 2_u8))));
    stage.upgrade(version(2), None).unwrap();

    assert!(matches!(stage.answer(stale.clone()), Answer::Refused(_)));
    let first = stage.answer(sent(Packing::Call(signed(&stage, "pay", (2_u8, 1_u8)))));
    stage.upgrade(version(1), None).unwrap();

    assert_eq!(
        stage.notice(stale),
        NoticeBody::Recalled(first, Some(Type::U8.into()))
    );
    assert_eq!(rows::<(u64, u8)>(&stage, "payment"), [(1, 1)]);
}

#[test]
fn a_receipt_of_an_earlier_binary_answers_a_retry_but_claims_no_type_after_an_upgrade() {
    let mut stage = payroll();
    let first = stage.answer(keyed(Identity(2), 1, invoke("rent", 5_u32)));
    let retry = sent(Packing::Call(signed(&stage, "rent", 5_u32)));
    let recalled = |ty: Option<Type>| NoticeBody::Recalled(first.clone(), ty.map(Box::new));

    assert_eq!(stage.notice(retry.clone()), recalled(Some(Type::I64)));
    stage.upgrade(version(2), None).unwrap();
    assert_eq!(stage.notice(retry), recalled(None));
}

#[test]
fn an_upgrade_that_changes_keys_waits_for_a_job_and_outlasts_a_snapshot_meanwhile() {
    let mut stage = waiting_for_a_job();
    stage.wait(MILLISECOND);
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());

    while stage.world.candidate().is_some() {
        stage.wait(JOB_LOOK_INTERVAL / 10);
        stage.apply([stage.step(1000)]);
    }

    let paid = Vec::from_iter((0..PURSES.into()).map(|id| (id, 20)));
    assert_eq!(rows::<(u64, u32)>(&stage, "purse"), paid);
}

#[test]
fn an_upgrade_does_not_wait_for_a_job_for_ever() {
    let mut stage = waiting_for_a_job();

    stage.now = stage.now + MAX_WAIT_FOR_JOBS + SECOND;

    assert!(stage.finish().unwrap_err().contains("a job in `payday`"));
}

#[test]
fn bytes_that_look_like_a_key_hold_up_an_upgrade_only_under_earlier_revisions() {
    let waits_for = |revision, reached: Vec<u8>| {
        let mut stage = payroll_at(revision);
        value(stage.ask(invoke("plan_census", (START + SECOND, Blob(reached)))));
        stage.begin(version(2), None);
        (0..20).for_each(|_| drop(stage.apply([stage.step(1000)])));
        matches!(progress(&stage), Progress::Waiting { .. })
    };

    let bytes = [7_u32.to_packed(), vec![7; 3], vec![7; 5], Vec::new()];
    assert_eq!(
        bytes.map(|it| waits_for(Revision(6), it)),
        [true, false, false, false]
    );
    assert!(!waits_for(Revision::NEWEST, 7_u32.to_packed()));
}

#[test]
fn a_repeating_job_visits_every_row_in_each_period_and_does_not_drift() {
    for slice_rows in [40_u16, 50, 200] {
        let mut stage = payroll();
        value(stage.ask(invoke("begin_wages", (SECOND, slice_rows))));

        (0..250).for_each(|_| stage.wait(MILLISECOND * 10));

        let paid = Vec::from_iter((0..PURSES).map(|id| (id, 40)));
        assert_eq!(rows::<(u32, u32)>(&stage, "purse"), paid);
        let (due, cursor) = (START + SECOND * 3, Blob(Vec::new()));
        assert_eq!(
            rows::<(u8, Timestamp, Duration, Blob, u16, u32)>(&stage, "wages"),
            [(0, due, SECOND, cursor, slice_rows, 3 * PURSES)]
        );
    }
}

#[test]
fn a_scan_gives_each_row_once_and_as_it_is_when_it_is_reached() {
    let outcome = |reducer| {
        let mut stage = payroll();
        let visits = u32::from_packed(&value(stage.ask(invoke(reducer, ())))).unwrap();
        let purses = rows::<(u32, u32)>(&stage, "purse");
        (visits, purses.iter().map(|it| it.1).sum::<u32>())
    };

    assert_eq!(
        ["pass_on", "cull", "raise", "double"].map(outcome),
        [
            (PURSES, PURSES * 10),
            (PURSES / 2, PURSES * 5),
            (PURSES, PURSES * 20),
            (PURSES, PURSES * 20)
        ]
    );
}

#[test]
fn timers_that_set_themselves_again_go_on_in_a_world_far_over_its_quota() {
    let mut stage = payroll();
    value(stage.ask(invoke("begin_beat", SECOND)));
    value(stage.ask(invoke("begin_payday", ())));
    stage.wait(Duration::ZERO);
    value(stage.ask(Action::SetQuota(Some(1))));

    (0..PURSES * 2).for_each(|_| stage.wait(MILLISECOND * 10));

    let beats = rows::<(u8, Timestamp, u32, Duration)>(&stage, "beat");
    assert_eq!(beats, [(0, START + SECOND * 4, 4, SECOND)]);
    assert!(
        rows::<(u32, u32)>(&stage, "purse")
            .iter()
            .all(|it| it.1 == 20)
    );
}

#[test]
fn an_overdue_timer_that_writes_its_own_row_back_lets_others_pass() {
    let mut stage = payroll();
    value(stage.ask(invoke("begin_beat", Duration::ZERO)));
    stage.now = stage.now + MAX_TIMER_CATCH_UP + SECOND;
    value(stage.ask(invoke("begin_payday", ())));

    stage.apply([Input::Tick]);

    assert_eq!(stage.out.pauses.len(), 1);
    assert_eq!(rows::<(u32, u32)>(&stage, "purse")[0], (0, 20));
}

#[test]
fn two_overdue_timers_that_set_each_other_let_others_pass() {
    let mut stage = payroll();
    value(stage.ask(invoke("plan_census", (START, Blob(Vec::new())))));
    stage.now = stage.now + MAX_TIMER_CATCH_UP + SECOND;
    value(stage.ask(invoke("begin_payday", ())));

    (0..10).for_each(|_| drop(stage.apply([Input::Tick])));

    let purses = rows::<(u32, u32)>(&stage, "purse");
    assert_eq!(purses[0], (0, 20), "no other timer has fired");
    let twin = reprise_world::World::restore(runtime(), stage.world.freeze()).unwrap();
    assert_eq!(twin.hashes(), stage.world.hashes());
}

#[test]
fn a_client_that_was_offline_is_told_that_the_game_ended_its_session() {
    let outages = [Duration::ZERO, PRESENCE_GRACE + SECOND];
    let answers = [
        (Revision(6), ErrorCode::SessionExpired),
        (Revision::NEWEST, ErrorCode::Forbidden),
    ];
    for (outage, (revision, answer)) in outages
        .into_iter()
        .flat_map(|it| answers.map(|on| (it, on)))
    {
        let mut stage = payroll_at(revision);
        let session = stage.attached(open(2, 1));
        stage.apply([detach(session, 1, false)]);
        stage.wait(outage);

        value(stage.ask(invoke("dismiss", Identity(2))));

        assert_eq!(stage.rejection(resume(2, session, 2)), answer);
        stage.wait(SECOND * 60);
        let twin = World::restore(runtime(), stage.world.freeze()).unwrap();
        assert_eq!(twin.hashes(), stage.world.hashes());
        assert_eq!(Stage::over(twin).rejection(resume(2, session, 3)), answer);
        stage.attached(attach(2, Claim::Open { nonce: 6 }, 1));
    }
}

#[test]
fn a_typed_error_names_its_enum_if_it_must_and_is_never_cut() {
    let mut stage = payroll();
    let mut message = |bytes| {
        result(stage.ask(invoke("shop", Blob(vec![7; bytes]))))
            .unwrap_err()
            .message
    };

    assert_eq!(message(0), "Shut(ShopError;) #");
    assert!(message(1).starts_with("Missing(") && message(1).ends_with(") #0107"));
    assert!(message(1000).contains("`ShopError::Missing` takes 1002 bytes"));
}

#[test]
fn a_sweep_keeps_what_its_reducer_did_to_the_row_of_a_repeating_job() {
    for (tips, slice_rows) in [(1, 200_u16), (1, 40), (2, 40)] {
        let mut stage = payroll();
        (0..tips).for_each(|_| drop(value(stage.ask(invoke("tip", ())))));
        value(stage.ask(invoke("begin_wages", (SECOND, slice_rows))));

        (0..50).for_each(|_| stage.wait(MILLISECOND * 10));

        let jobs = rows::<(u8, Timestamp, Duration, Blob, u16, u32)>(&stage, "wages");
        let expected = (tips == 1).then_some((SECOND * 7, PURSES));
        assert_eq!(
            jobs.first().map(|it| (it.2, it.5)),
            expected,
            "the row was overwritten"
        );
    }
}
