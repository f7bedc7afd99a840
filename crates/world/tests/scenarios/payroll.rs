//! A game whose calls, results, keys and timers are easy to get wrong across an upgrade.

use std::time::Duration;

use reprise_builder::bundled_module;
use reprise_types::evolution::converted_column;
use reprise_types::input::{Action, Claim, Import, Input, Invocation, Packing, Restoration};
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::upgrade::{Heritage, Stage as Progress};
use reprise_types::{
    Answer, Blob, Bytes, Data, ErrorCode, Field, Identity, Reducer, Revision, Schema, Signature,
    Timestamp, Trigger, Type,
};
use reprise_world::limits::{JOB_LOOK_INTERVAL, MAX_TIMER_CATCH_UP, MAX_WAIT_FOR_JOBS};
use reprise_world::{NoticeBody, World};

use crate::bulk;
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

/// The wages take longer than their period, and are part way through.
fn behind_with_wages(revision: Revision) -> Stage {
    let mut stage = payroll_at(revision);
    value(stage.ask(invoke("begin_wages", (MILLISECOND * 20, 9_u16))));
    (0..2).for_each(|_| stage.wait(MILLISECOND * 10));
    stage
}

fn changes_keys(stage: &mut Stage) -> bool {
    stage.begin(version(2), None);
    (0..60).any(|_| {
        stage.wait(MILLISECOND * 10);
        stage.apply([stage.step(1000)]);
        matches!(progress(stage), Progress::Switched(_))
    })
}

#[test]
fn an_upgrade_switches_between_two_sweeps_of_a_job_that_is_behind() {
    let mut stage = behind_with_wages(Revision::NEWEST);

    assert!(changes_keys(&mut stage));
    let purses = rows::<(u64, u32)>(&stage, "purse");
    assert!(purses.iter().all(|it| it.1 == 20));
    assert!(!changes_keys(&mut behind_with_wages(Revision(6))));
}

/// See `journal/bugs/modules/B3606-job-starves-an-upgrade.md`.
#[test]
#[should_panic(expected = "one is always part way")]
fn an_upgrade_switches_although_two_repeating_jobs_overlap() {
    let mut stage = behind_with_wages(Revision::NEWEST);
    let second = (
        1_u8,
        stage.now,
        MILLISECOND * 20,
        Blob(Vec::new()),
        9_u16,
        0_u32,
    );
    let schema = stage.world.tables().schema().clone();
    value(
        stage.ask(Action::Import(Import {
            table: "wages".into(),
            columns: schema
                .table(schema.table_id("wages").unwrap())
                .columns
                .clone(),
            rows: vec![second.to_packed().into()],
            is_whole: false,
        })),
    );

    assert!(changes_keys(&mut stage), "one is always part way");
}

/// The steps of a restore in which a former function had turned the purses' ids from one type into another.
fn with_a_conversion(took: Type, gave: Type) -> Vec<Action> {
    let world = payroll().world;
    let schema = world.tables().schema();
    let mut function = schema
        .reducer(schema.reducer_id("convert").unwrap())
        .clone();
    function.name = "earlier".into();
    function.parameters[0].ty = Type::Struct(vec![Field::new("id", took)]);
    function.returns = Type::Struct(vec![Field::new("id", gave)]);
    let mut steps = Vec::from_iter(world.restoration(1000).unwrap());
    steps.insert(1, Restoration::Conversions(vec![function]));
    steps.into_iter().map(Action::Restore).collect()
}

fn after(actions: impl IntoIterator<Item = Action>) -> World {
    let mut stage = Stage::unpublished();
    stage.apply([crate::revisions::revise(&[Revision::NEWEST.0])]);
    for action in actions {
        value(stage.ask(action));
    }
    World::restore(runtime(), stage.world.freeze()).unwrap()
}

fn closes_a_client_for_short_ids(world: &World) -> bool {
    let mut schema = Schema::clone(&world.client_schema());
    schema.reducers.retain(|it| it.name != "convert");
    let purses = schema.table(schema.table_id("purse").unwrap());
    converted_column(&[Field::new("id", Type::U16)], purses, &schema).is_some()
}

#[test]
fn conversions_pass_to_every_copy_but_do_not_outlast_an_unfinished_restore() {
    let steps = with_a_conversion(Type::U16, Type::U32);
    let original = after(steps.clone());
    let restored = after(original.restoration(1000).unwrap().map(Action::Restore));
    let a_match = after(original.template(1000).unwrap().map(Action::Restore));
    let another = payroll().world;
    let again = another.restoration(1000).unwrap().map(Action::Restore);
    let abandoned = after(steps.into_iter().take(2).chain(again));

    assert_eq!(
        [&restored, &a_match, &abandoned].map(closes_a_client_for_short_ids),
        [true, true, false]
    );
}

/// A module with one table of ids, and a function that converts those from short ones if `converts`.
fn with_ids(id: Type, name: &str, was: Option<&str>, converts: bool) -> Bytes {
    let row = |ty| vec![Field::new("id", ty)];
    let function = Reducer {
        name: "lengthen".into(),
        trigger: Trigger::Migration,
        parameters: vec![Field::new(name, Type::Struct(row(Type::U16)))],
        returns: Type::Struct(row(id.clone())),
        budget_us: None,
    };
    let schema = Schema {
        tables: vec![bulk::table(name, &row(id))],
        reducers: Vec::from_iter(converts.then_some(function)),
    };
    let heritage = Heritage {
        table: name.into(),
        was: was.map(Into::into),
        ..Heritage::default()
    };
    bulk::module(&schema, &[heritage], &[], &[])
}

#[test]
fn a_conversion_follows_its_table_back_to_its_first_name() {
    // The function leaves the module with the table's second name, before that, or after it.
    for stays in [
        &[][..],
        &[("wallet", false)],
        &[("pouch", true), ("bag", false)],
    ] {
        let mut stage = Stage::over(World::new(runtime()));
        stage.apply([crate::revisions::revise(&[Revision::NEWEST.0])]);
        value(stage.ask(publish(with_ids(Type::U16, "purse", None, false), None)));

        let mut was = "purse";
        for &(name, converts) in [&[("wallet", true)], stays, &[("purse", false)]]
            .concat()
            .iter()
        {
            let module = with_ids(Type::U32, name, (was != name).then_some(was), converts);
            stage.upgrade(module, None).unwrap();
            was = name;
        }

        let restored = after(stage.world.restoration(1000).unwrap().map(Action::Restore));
        let closes = [&stage.world, &restored].map(closes_a_client_for_short_ids);
        assert_eq!(closes, [true; 2], "{stays:?}");
    }
}

#[test]
fn a_column_that_a_function_once_narrowed_may_grow_part_of_the_way_back() {
    let world = after(with_a_conversion(Type::U64, Type::U16));

    assert!(!closes_a_client_for_short_ids(&world));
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

#[test]
fn a_backend_whose_token_is_replaced_is_told_to_open_a_new_session() {
    let by = |identity, mut input| {
        if let Input::Attach(attach) = &mut input {
            attach.identity = identity;
        }
        input
    };
    let refusal = |revision, holder, claimant| {
        let mut stage = payroll_at(revision);
        let session = stage.attached(by(holder, open(2, 1)));
        stage.rejection(by(claimant, resume(2, session, 2)))
    };
    let ([old, new], player) = ([1, 2].map(Identity::administrator), Identity(2));

    assert_eq!(
        refusal(Revision::NEWEST, old, new),
        ErrorCode::SessionExpired
    );
    assert_eq!(refusal(Revision::NEWEST, old, player), ErrorCode::Forbidden);
    assert_eq!(refusal(Revision::NEWEST, player, new), ErrorCode::Forbidden);
    assert_eq!(refusal(Revision(6), old, new), ErrorCode::Forbidden);
}

#[test]
fn a_job_that_takes_several_slices_in_one_call_visits_each_row_once() {
    let mut stage = payroll();
    let schema = stage.world.tables().schema().clone();
    // Its last call then takes a slice of four rows, and one that ends after two.
    let payday = (3_u8, START, Blob(Vec::new()));
    value(
        stage.ask(Action::Import(Import {
            table: "payday".into(),
            columns: schema
                .table(schema.table_id("payday").unwrap())
                .columns
                .clone(),
            rows: vec![payday.to_packed().into()],
            is_whole: false,
        })),
    );

    while stage.world.next_due().is_some() {
        stage.wait(MILLISECOND);
    }

    let paid = Vec::from_iter((0..PURSES).map(|id| (id, 20)));
    assert_eq!(rows::<(u32, u32)>(&stage, "purse"), paid);
}

#[test]
fn a_repeating_job_keeps_what_each_of_the_slices_of_one_call_wrote_to_its_row() {
    let mut stage = payroll();
    value(stage.ask(invoke("begin_wages", (SECOND, 0_u16))));

    stage.wait(MILLISECOND * 10);

    assert_eq!(
        rows::<(u8, Timestamp, Duration, Blob, u16, u32)>(&stage, "wages"),
        [(0, START + SECOND, SECOND, Blob(Vec::new()), 0, PURSES)]
    );
}

#[test]
fn a_repeating_job_stays_if_another_reducer_takes_it_to_its_end() {
    let mut stage = payroll();
    value(stage.ask(invoke("begin_wages", (SECOND, 200_u16))));
    stage.wait(MILLISECOND * 10);

    value(stage.ask(invoke("count_wages", ())));

    let jobs = rows::<(u8, Timestamp, Duration, Blob, u16, u32)>(&stage, "wages");
    assert_eq!(jobs.len(), 1);
}
