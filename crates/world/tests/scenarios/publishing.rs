//! A world gets its first module, and later ones.

use reprise_types::{Bytes, ErrorCode, Identity, Schema};

use crate::recorder;
use crate::stage::*;

fn altered(alter: impl FnOnce(&mut Schema)) -> Bytes {
    let mut schema = recorder::schema();
    alter(&mut schema);
    recorder::build(&schema, None)
}

#[test]
fn only_the_first_publish_runs_init_and_a_later_one_keeps_rows_and_sessions() {
    let mut stage = Stage::unpublished();
    assert_eq!(stage.rejection(open(2, 1)), ErrorCode::UnknownWorld);

    assert!(value(stage.ask(publish(recorder::module(), None))).is_empty());
    assert!(stage.out.published && stage.world.is_published());
    let session = stage.attached(open(2, 1));
    let wider = altered(|schema| schema.tables.push(recorder::table::<(u8,)>("extra")));
    stage.upgrade(wider, None).unwrap();
    stage.answer(act(session, 1, 7));

    assert!(stage.world.tables().schema().table_id("extra").is_some());
    assert_eq!(stage.ran(), ["init(1)", "connect(2)", "act(7)"]);
}

#[test]
fn a_failed_init_leaves_the_world_unpublished() {
    let mut stage = Stage::unpublished();
    let before = stage.world.hashes().state;

    let answer = stage.ask(publish(recorder::failing("init"), None));

    assert_eq!(never_runs(answer), ErrorCode::BadModule);
    assert!(!stage.world.is_published() && !stage.out.published);
    assert!(stage.out.changes.is_empty() && !stage.out.logs.is_empty());
    assert_eq!(stage.world.hashes().state, before);
}

#[test]
fn a_refused_publish_changes_nothing() {
    let mut stage = Stage::new();
    let before = stage.world.hashes().state;
    let reshaped = altered(|schema| schema.tables[0] = recorder::table::<(u8,)>("trail"));
    let greedy = altered(|schema| schema.reducers[0].budget_us = Some(10_001));

    for module in [Bytes::from_static(b"not wasm"), reshaped, greedy] {
        stage.upgrade(module, None).unwrap_err();
    }
    stage
        .upgrade(recorder::module(), Some(u32::MAX))
        .unwrap_err();
    let by_player = stage.answer(keyed(
        Identity(2),
        1,
        publish(recorder::failing("act"), None),
    ));

    assert_eq!(never_runs(by_player), ErrorCode::Forbidden);
    assert_eq!(stage.world.hashes().state, before);
    value(stage.ask(invoke("act", 7u8)));
}

#[test]
fn a_raised_ceiling_stays_raised() {
    let mut stage = Stage::new();
    let greedy = altered(|schema| schema.reducers[0].budget_us = Some(50_000));

    stage.upgrade(recorder::module(), Some(50_000)).unwrap();
    stage.upgrade(greedy, None).unwrap();
    stage.ask(invoke("act", recorder::ENDLESS));

    assert!(stage.out.costs[0].work_us >= 50_000);
}

#[test]
fn the_state_hash_covers_the_code_and_the_ceiling() {
    let mut stage = Stage::new();
    let first = stage.world.hashes().state;
    let mut hash_after = |module, ceiling_us| {
        stage.upgrade(module, Some(ceiling_us)).unwrap();
        stage.world.hashes().state
    };

    assert_ne!(hash_after(recorder::failing("act"), 10_000), first);
    assert_ne!(hash_after(recorder::module(), 20_000), first);
    assert_eq!(hash_after(recorder::module(), 10_000), first);
}

#[test]
fn the_output_holds_only_what_the_new_schema_can_explain() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    stage.begin(recorder::module(), Some(20_000));

    let notices = stage.apply([act(session, 1, 1), stage.step(1), act(session, 2, 2)]);

    assert!(stage.out.published);
    assert_eq!((notices.len(), stage.out.changes.len()), (2, 1));
    assert_eq!(stage.out.events[0].row, [2].as_slice());
}
