//! The owner writes rows without a reducer.

use reprise_types::input::{Action, Import, Input, Packing, Restoration, Staging};
use reprise_types::limits::{KEY_RETENTION, RECEIPT_LIFETIME};
use reprise_types::{Blob, Bytes, Data, ErrorCode, Identity, Timestamp};
use reprise_world::World;
use reprise_world::limits::MAX_STAGED_BYTES;

use crate::recorder;
use crate::stage::*;

fn trail(numbers: &[u64], is_whole: bool) -> Import {
    let row = |&number| (number, 0u8, 0u8, 0u8).to_packed().into();
    Import {
        table: "trail".into(),
        columns: recorder::schema().tables[0].columns.clone(),
        rows: numbers.iter().map(row).collect(),
        is_whole,
    }
}

fn numbers(stage: &Stage) -> Vec<u64> {
    stage.trail().iter().map(|mark| mark.0).collect()
}

#[test]
fn an_import_adds_rows_or_replaces_the_table_and_its_changes_are_seen() {
    let mut stage = Stage::new();

    value(stage.ask(Action::Import(trail(&[5, 6], false))));
    assert_eq!(numbers(&stage), [1, 5, 6]);

    value(stage.ask(Action::Import(trail(&[6, 7], true))));
    assert_eq!(numbers(&stage), [6, 7]);
    assert_eq!(stage.out.changes.len(), 3);
}

#[test]
fn a_refused_import_leaves_no_trace() {
    let mut stage = Stage::new();
    let before = stage.world.hashes().state;
    let (mut garbled, mut outdated) = (trail(&[5], true), trail(&[5], true));
    garbled.rows.push(Bytes::from_static(b"short"));
    outdated.columns.pop();

    for import in [garbled, outdated] {
        let answer = stage.ask(Action::Import(import));
        assert_eq!(never_runs(answer), ErrorCode::BadArguments);
    }
    let by_player = stage.answer(keyed(Identity(2), 1, Action::Import(trail(&[5], true))));

    assert_eq!(never_runs(by_player), ErrorCode::Forbidden);
    assert_eq!(stage.world.hashes().state, before);
}

fn staged(id: u128, step: Staging, import: Import) -> Action {
    let (digest, packing) = (
        None,
        Packing::Staged {
            id,
            step,
            room_bytes: MAX_STAGED_BYTES + (32 << 20),
            import,
        },
    );
    Action::Sent { digest, packing }
}

fn part(id: u128, before: u32, numbers: &[u64]) -> Action {
    staged(id, Staging::Part(before), trail(numbers, false))
}

fn apply(id: u128, before: u32) -> Action {
    staged(id, Staging::Apply(before), trail(&[], false))
}

/// So many rows, which need not be sound until they are applied.
fn megabytes(count: usize) -> Import {
    Import {
        rows: vec![vec![0; 1 << 20].into(); count],
        ..trail(&[], false)
    }
}

fn receipt_bytes(stage: &mut Stage) -> u64 {
    stage.world.freeze().receipts.logical_bytes()
}

#[test]
fn parts_are_out_of_sight_until_one_transaction_writes_them_even_after_a_snapshot() {
    let mut stage = Stage::new();
    let (before, many) = (stage.world.hashes().state, Vec::from_iter(10..100_000));
    value(stage.ask(part(1, 0, &many)));
    value(stage.ask(part(2, 0, &[9])));
    let repeated = keyed(Identity::OWNER, 7, part(1, 1, &[5]));
    stage.apply([repeated.clone(), repeated]);
    assert_eq!(stage.world.hashes().state, before);

    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    value(stage.ask(apply(1, 2)));

    assert_eq!(stage.out.changes.len(), many.len() + 1);
    assert_eq!(numbers(&stage), [&[1, 5], &many[..]].concat());
    assert!(receipt_bytes(&mut stage) < 2_000);
}

#[test]
fn parts_are_not_applied_under_a_key_that_is_too_far_ahead_to_be_remembered() {
    let mut stage = Stage::over(Stage::new().world.at_newest_revision());
    value(stage.ask(part(1, 0, &[5])));
    let request = keyed(Identity::OWNER, 7, apply(1, 1));
    let request = Box::new(request.keyed().unwrap().clone());

    let answer = stage.answer(Input::Dated(request, stage.now + KEY_RETENTION * 365));

    assert_eq!(numbers(&stage), [1]);
    assert_eq!(never_runs(answer), ErrorCode::KeyExpired);
    value(stage.ask(apply(1, 1)));
    assert_eq!(numbers(&stage), [1, 5]);
}

#[test]
fn an_import_in_parts_that_ends_badly_leaves_neither_rows_nor_parts() {
    let (mut garbled, mut outdated) = (trail(&[], false), trail(&[], false));
    garbled.rows.push(Bytes::from_static(b"short"));
    outdated.columns.pop();
    let endings = [
        vec![apply(1, 2)],
        vec![part(1, 2, &[5]), apply(1, 1)],
        vec![staged(1, Staging::Part(1), garbled), apply(1, 2)],
        vec![staged(1, Staging::Part(1), outdated), apply(1, 2)],
        vec![staged(1, Staging::Discard, trail(&[], false)), apply(1, 1)],
    ];

    for steps in endings {
        let mut stage = Stage::new();
        value(stage.ask(part(1, 0, &Vec::from_iter(10..10_000))));
        let answers = Vec::from_iter(steps.into_iter().map(|it| stage.ask(it)));

        let last = answers.last().unwrap().clone();
        assert_eq!(never_runs(last), ErrorCode::BadArguments);
        assert_eq!(numbers(&stage), [1]);
        assert!(receipt_bytes(&mut stage) < 2_000);
    }
}

#[test]
fn a_slow_import_is_kept_and_an_abandoned_one_expires() {
    let mut stage = Stage::new();
    value(stage.ask(part(2, 0, &[5])));
    for before in 0..20 {
        value(stage.ask(part(1, before, &[10 + u64::from(before)])));
        stage.wait(RECEIPT_LIFETIME / [2, 10, 10][before as usize % 3]);
    }

    value(stage.ask(apply(1, 20)));
    assert_eq!(never_runs(stage.ask(apply(2, 1))), ErrorCode::BadArguments);
    assert_eq!(numbers(&stage).len(), 21);
    stage.wait(RECEIPT_LIFETIME * 2);
    assert_eq!(receipt_bytes(&mut stage), 0);
}

#[test]
fn parts_are_bounded_by_the_nodes_memory_and_by_the_room_of_their_token() {
    let parts = (MAX_STAGED_BYTES >> 24) as u32;
    for (caller, allowed) in [
        (Identity::OWNER, parts + 1),
        (Identity::administrator(1), 3),
    ] {
        let mut stage = Stage::over(Stage::new().world.at_newest_revision());
        value(stage.ask(Action::SetQuota(Some(1 << 20))));
        let mut send = |before: u32| {
            let action = staged(1, Staging::Part(before), megabytes(16));
            stage.answer(keyed(caller, before.into(), action))
        };

        (0..allowed).for_each(|before| _ = value(send(before)));

        assert_eq!(never_runs(send(allowed)), ErrorCode::TooLarge);
        assert!(receipt_bytes(&mut stage) < 4_000);
    }
}

/// Its receipts are its caller's word, and a forged part could decode to any size.
#[test]
fn a_restore_brings_no_parts_even_if_they_pose_as_other_receipts() {
    for action in [0, 1] {
        let (mut old, mut new) = (Stage::new(), Stage::over(World::new(runtime())));
        value(old.ask(part(1, 0, &[5])));
        let forge = |row: &mut Bytes| {
            let mut fields = <(Identity, Identity, Timestamp, Blob)>::from_packed(row).unwrap();
            if fields.3.0[0] == 0 {
                fields.3.0[0] = action;
            }
            *row = fields.to_packed().into();
        };

        for (key, mut step) in (1000..).zip(old.world.restoration(1 << 20).unwrap()) {
            if let Restoration::Carry { receipts, .. } = &mut step {
                receipts.iter_mut().for_each(forge);
            }
            value(new.answer(keyed(Identity::OWNER, key, Action::Restore(step))));
        }

        let answer = new.answer(keyed(Identity::OWNER, 2000, apply(1, 1)));
        assert_eq!(never_runs(answer), ErrorCode::BadArguments);
        assert_eq!(numbers(&new), [1]);
    }
}

#[test]
fn imports_that_are_left_unfinished_are_bounded_and_yet_keep_their_seven_minutes() {
    let mut stage = Stage::new();
    let room_bytes = 2 << 20;
    let within_room = |id, before, import| {
        let step = Staging::Part(before);
        let packing = Packing::Staged {
            id,
            step,
            room_bytes,
            import,
        };
        let digest = None;
        Action::Sent { digest, packing }
    };

    value(stage.ask(within_room(2, 0, trail(&[9], false))));
    for round in 0..40 {
        let steady = trail(&[10 + u64::from(round)], false);
        value(stage.ask(within_room(1, round, steady)));
        let killed = stage.ask(within_room(100 + u128::from(round), 0, megabytes(1)));
        match round {
            ..7 => _ = value(killed),
            _ => assert_eq!(never_runs(killed), ErrorCode::TooLarge),
        }
    }
    // One that has begun cannot grow past the bound either.
    value(stage.ask(within_room(3, 0, trail(&[8], false))));
    let grown = stage.ask(within_room(3, 1, megabytes(1)));
    assert_eq!(never_runs(grown), ErrorCode::TooLarge);
    assert_eq!(never_runs(stage.ask(apply(3, 1))), ErrorCode::BadArguments);
    assert!(receipt_bytes(&mut stage) < 4 * room_bytes);

    stage.wait(RECEIPT_LIFETIME * 7 / 10);
    value(stage.ask(apply(2, 1)));
    value(stage.ask(apply(1, 40)));
    assert_eq!(numbers(&stage).len(), 42);

    // Being refused again and again keeps nothing alive.
    never_runs(stage.ask(within_room(4, 0, megabytes(1))));
    stage.wait(RECEIPT_LIFETIME * 4 / 10);
    value(stage.ask(within_room(5, 0, megabytes(1))));
}

#[test]
fn an_import_too_many_is_refused_until_another_has_ended() {
    let mut stage = Stage::new();
    (10..266).for_each(|id| _ = value(stage.ask(part(id.into(), 0, &[id]))));

    assert_eq!(never_runs(stage.ask(part(1, 0, &[5]))), ErrorCode::TooLarge);
    value(stage.ask(part(11, 1, &[6])));
    value(stage.ask(apply(10, 1)));
    value(stage.ask(part(1, 0, &[5])));
}

#[test]
fn many_small_imports_can_wait_side_by_side() {
    let mut stage = Stage::new();

    (10..210).for_each(|id| _ = value(stage.ask(part(id.into(), 0, &[id]))));
    (10..210).for_each(|id| _ = value(stage.ask(apply(id, 1))));

    assert_eq!(numbers(&stage).len(), 201);
}
