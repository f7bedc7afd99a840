//! What each import does, and what becomes of a module that misuses one.

use proptest::prelude::*;
use reprise_sandbox::{CallContext, Event};
use reprise_types::abi::{self, Scanned};
use reprise_types::{
    Blob, Data, FailureKind, Field, LogLevel, Position, Revision, Sequence, SessionId, Type, wire,
};

use crate::game::*;

/// Where a puppet has the bytes that it was sent.
const DATA: u32 = 2100;
/// Where it should ask for output.
const OUT: u32 = 1008;

/// A game whose reducer calls one import, with the numbers and bytes that it is sent. It returns
/// what the import did, as 8 bytes, and then the start of `OUT`.
fn puppet(import: &str) -> Game {
    let (count, widen) = match import {
        "scan" => (12, ""),
        "count" => (1, ""),
        "get" => (6, "i64.extend_i32_s"),
        "insert" => (4, "i64.extend_i32_s"),
        "update" | "upsert" | "delete" => (3, "i64.extend_i32_s"),
        _ => (3, "i64.const 0"),
    };
    let load = |place| format!("(i32.load (i32.const {}))", 2052 + 4 * place);
    let arguments: String = (0..count).map(load).collect();
    let body = format!(
        "(call $input (i32.const 2020))
         i32.const 1000 (call ${import} {arguments}) {widen} i64.store
         (call $give (i32.const 1000) (i32.const 120))"
    );
    let items = [(1, 7, "axe"), (2, 5, "bow"), (3, 7, "cap"), (4, 9, "die")];
    Game::new("", &body).with_items(items.map(|(id, shelf, name)| item(id, shelf, name)))
}

fn strings(numbers: &[u32], data: &[u8]) -> Vec<u8> {
    let mut arguments: Vec<u8> = numbers.iter().flat_map(|it| it.to_le_bytes()).collect();
    arguments.resize(48, 0);
    [&arguments, data].concat()
}

fn pull(game: &mut Game, numbers: &[u32], data: &[u8]) -> (i64, Vec<u8>) {
    let value = game.value(&strings(numbers, data));
    let (returned, out) = value.split_first_chunk().unwrap();
    (i64::from_le_bytes(*returned), out.to_vec())
}

fn write(game: &mut Game, bytes: &[u8]) -> i32 {
    pull(game, &[0, DATA, bytes.len() as u32, OUT], bytes).0 as i32
}

#[test]
fn the_input_is_the_context_and_then_the_arguments() {
    let body = "(call $input (i32.const 1000)) (call $give (i32.const 1000) (local.get $length))";
    let input = Game::new("", body).value(b"hello");
    let (context, arguments) = input.split_first_chunk().unwrap();
    let context = abi::Context::from_bytes(context);

    assert_eq!(context.caller, CONTEXT.caller);
    assert_eq!(
        (context.time, context.position),
        (CONTEXT.time, CONTEXT.position)
    );
    assert_eq!(arguments, b"hello");
}

#[test]
fn a_seed_depends_on_the_batch_and_the_position() {
    let body = "(call $seed (i32.const 1000)) (call $give (i32.const 1000) (i32.const 32))";
    let mut game = Game::new("", body);
    let mut seed = |seed, position| {
        let (seed, position) = ([seed; 16], Position(position));
        game.call(CallContext {
            seed,
            position,
            ..CONTEXT
        })
        .result
        .unwrap()
    };
    assert_eq!(seed(1, 1), seed(1, 1));
    assert_ne!(seed(1, 1), seed(1, 2));
    assert_ne!(seed(1, 1), seed(2, 1));
}

#[test]
fn the_seed_of_a_sessions_call_depends_on_its_number_and_under_earlier_revisions_on_its_position() {
    let body = "(call $seed (i32.const 1000)) (call $give (i32.const 1000) (i32.const 32))";
    let mut game = Game::new("", body);
    let mut seed = |revision, batch, (session, sequence), position| {
        let context = CallContext {
            revision: Revision(revision),
            seed: [batch; 16],
            session: Some(SessionId(session)),
            sequence: Option::map(sequence, Sequence),
            position: Position(position),
            ..CONTEXT
        };
        game.call(context).result.unwrap()
    };

    let first = seed(8, 1, (1, Some(1)), 1);
    assert_eq!(seed(8, 1, (1, Some(1)), 2), first);
    assert_ne!(seed(8, 2, (1, Some(1)), 1), first);
    for other in [(2, Some(1)), (1, Some(2)), (1, None)] {
        assert_ne!(seed(8, 1, other, 1), first);
    }
    assert_eq!(seed(7, 1, (1, Some(1)), 2), seed(8, 1, (1, None), 2));
    assert_ne!(seed(7, 1, (1, Some(1)), 2), seed(7, 1, (1, Some(1)), 1));
}

#[test]
fn get_finds_a_row_by_any_index_and_writes_it_only_if_it_fits() {
    let mut game = puppet("get");
    let mut get = |index, key: &[u8], room| {
        let (length, out) = pull(
            &mut game,
            &[0, index, DATA, key.len() as u32, OUT, room],
            key,
        );
        (length as i32, out[..7].to_vec())
    };
    assert_eq!(get(0, &[0, 2], 7), (7, item(2, 5, "bow")));
    assert_eq!(get(1, &[7], 7), (7, item(1, 7, "axe")));
    assert_eq!(get(0, &[0, 2], 6), (7, vec![0; 7]));
    assert_eq!(get(0, &[0, 9], 7), (abi::MISSING, vec![0; 7]));
}

#[test]
fn writes_say_what_stood_in_their_way() {
    let mut game = puppet("insert");
    let (status, out) = pull(&mut game, &[0, DATA, 7, OUT], &item(0, 1, "elm"));
    assert_eq!((status, &out[..8]), (0, &5_u64.to_le_bytes()[..]));
    assert_eq!(write(&mut game, &item(1, 1, "fig")), abi::DUPLICATE);
    assert_eq!(write(&mut game, &item(9, 1, "axe")), abi::DUPLICATE - 2);

    let mut game = puppet("update");
    assert_eq!(write(&mut game, &item(9, 1, "fig")), abi::MISSING);
    assert_eq!(write(&mut game, &item(1, 1, "fig")), abi::DONE);
    assert_eq!(
        game.store.tables().get(ITEM, &[0, 1]).unwrap(),
        item(1, 1, "fig")
    );

    let mut game = puppet("upsert");
    assert_eq!(write(&mut game, &item(1, 1, "fig")), abi::DONE);
    assert_eq!(write(&mut game, &item(9, 1, "gem")), abi::DONE);
    assert_eq!(game.store.tables().len(ITEM), 5);

    let mut game = puppet("delete");
    assert_eq!(write(&mut game, &[0, 1]), abi::DONE);
    assert_eq!(write(&mut game, &[0, 1]), abi::MISSING);
    assert_eq!(pull(&mut puppet("count"), &[0], &[]).0, 4);
}

/// The ids of the items on shelves 5 to 9, fetched in batches.
fn scan_shelves(flags: u32, room: u32, max_rows: u32) -> Vec<Vec<u8>> {
    let (mut game, mut batches, mut after) = (puppet("scan"), Vec::new(), Vec::new());
    loop {
        let length = after.len() as u32;
        let numbers = [
            0,
            1,
            flags,
            DATA,
            1,
            DATA + 1,
            1,
            DATA + 2,
            length,
            OUT,
            room,
            max_rows,
        ];
        let (bits, out) = pull(&mut game, &numbers, &[&[5, 9], &after[..]].concat());
        let scanned = Scanned::from_bits(bits as u64);

        let rows = out[..scanned.written as usize].chunks(11);
        batches.push(rows.clone().map(|row| row[5]).collect());
        if scanned.next == 0 {
            return batches;
        }
        assert_eq!(scanned.next, 11);
        after = rows.last().unwrap()[abi::SCAN_LENGTH_BYTES..].to_vec();
    }
}

#[test]
fn a_scan_resumes_in_either_direction_even_between_ties() {
    assert_eq!(scan_shelves(0, 100, 100), [[2, 1, 3, 4]]);
    assert_eq!(scan_shelves(0, 100, 2), [[2, 1], [3, 4]]);
    assert_eq!(scan_shelves(abi::SCAN_BACKWARD, 32, 100), [[4, 3], [1, 2]]);
    let between = abi::SCAN_EXCLUDE_LOWER | abi::SCAN_EXCLUDE_UPPER;
    assert_eq!(scan_shelves(between, 11, 100), [[1], [3]]);
}

#[test]
fn events_are_checked_and_bounded() {
    let mut game = puppet("emit");
    pull(&mut game, &[1, DATA, 1], &[11]);
    let row = vec![11].into();
    assert_eq!(
        game.emitted.events,
        [Event {
            table: NOISE,
            row,
            changes_before: 0
        }]
    );

    let mut game = Game::new(
        "",
        "(loop (call $emit (i32.const 1) (i32.const 0) (i32.const 1)) br 0)",
    );
    let finished = game.call(CallContext {
        budget_us: 10_000,
        ..CONTEXT
    });
    assert!(
        finished
            .result
            .unwrap_err()
            .message
            .contains("16384 events")
    );
}

#[test]
fn log_lines_outlive_a_failure_but_are_cut_and_counted() {
    let body = "(loop (call $log (i32.const 1) (i32.const 1000) (i32.const 100000)) br 0)";
    let mut game = Game::new("", body);
    assert_eq!(game.failure().kind, FailureKind::OutOfBudget);

    let (notice, lines) = game.emitted.logs.split_last().unwrap();
    assert_eq!((lines.len(), lines[0].message.len()), (64, 2048));
    assert_eq!(
        (lines[0].level, &*lines[0].reducer),
        (LogLevel::Info, "act")
    );
    assert!(notice.message.contains("dropped"));
}

#[test]
fn misusing_an_import_fails_the_call_and_says_how() {
    for (import, numbers, words) in [
        ("update", &[0, 131_070, 7][..], "pointer outside its memory"),
        ("update", &[0, DATA, 2], "cannot write to `item`"),
        ("update", &[1, DATA, 1], "whose events are not kept"),
        ("count", &[65_536], "no table 65536"),
        ("get", &[0, 3], "no index 3 on `item`"),
        ("emit", &[0, DATA, 1], "not an event table"),
        ("emit", &[1, DATA, 2], "bad event"),
        (
            "scan",
            &[0, 0, 0, 0, 0, 0, 0, DATA, 1],
            "not one of its rows",
        ),
        ("finish", &[0, 0, 65_537], "more than 65536 bytes"),
    ] {
        let arguments = &strings(numbers, &[]);
        let finished = puppet(import).call(CallContext {
            arguments,
            ..CONTEXT
        });
        let failure = finished.result.unwrap_err();
        assert_eq!(failure.kind, FailureKind::Trap);
        assert!(failure.message.contains(words), "{}", failure.message);
    }

    let mut game = Game::new(
        "",
        "(call $finish (i32.const 0) (i32.const 1000) (i32.const 2))",
    );
    assert!(
        game.failure()
            .message
            .contains("not of the type it declared")
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn no_arguments_make_an_import_panic_or_fault(
        import in prop::sample::select(&["get", "scan", "insert", "upsert", "delete", "emit", "log"]),
        numbers in prop::collection::vec(
            prop_oneof![6 => 0..3_u32, 3 => 0..12_u32, 2 => DATA..DATA + 4, 1 => any::<u32>()],
            12,
        ),
        data in prop::collection::vec(0..4_u8, 0..12),
    ) {
        let arguments = &strings(&numbers, &data);
        puppet(import).call(CallContext { arguments, ..CONTEXT });
    }
}

#[test]
fn a_refused_write_pays_for_the_row_that_it_meets() {
    let mut schema = schema();
    (schema.tables[0].columns).push(Field::new("picture", Type::Bytes));
    let row = |id, name, bytes| [item(id, 1, name), Blob(vec![0; bytes]).to_packed()].concat();
    let clash = row(1, "bow", 0);
    let data = format!("(data (i32.const 2000) {})", quoted(&clash));

    for (import, more) in [
        ("update", ""),
        ("upsert", ""),
        ("insert", "(i32.const 1008)"),
    ] {
        let body = format!(
            "(drop (call ${import} (i32.const 0) (i32.const 2000) (i32.const {}) {more}))",
            clash.len()
        );
        let module = load(&module_for(&wire::encode(&schema), &data, &body)).unwrap();
        let mut game =
            Game::running(&module).with_items([row(1, "axe", 800_000), row(2, "bow", 0)]);
        let mut work_us = |revision| {
            game.call(CallContext {
                revision,
                ..CONTEXT
            })
            .work_us
        };

        assert_eq!(
            work_us(Revision::NEWEST) - work_us(Revision(6)),
            800,
            "{import}"
        );
    }
}
