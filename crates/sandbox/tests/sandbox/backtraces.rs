//! Where a call was when its budget ran out, and where a call's work goes.

use reprise_sandbox::{CallContext, METERING_VERSION, Profiler, Runtime};
use reprise_types::line_table::{self, Frame, LineTable, Site};
use reprise_types::{Revision, wire, write_length};

use crate::game::*;

const LOOPS: &str = "(loop br 0)";

/// A module whose every instruction has the first of these frames.
fn with_frames(mut wasm: Vec<u8>, frames: &[(u32, Option<u32>)]) -> Vec<u8> {
    let (function, file) = ((0, 4), (4, 11));
    let frame = |&(line, caller)| Frame {
        function,
        file,
        line,
        caller,
    };
    let table = wire::encode(&LineTable {
        names: "spingame.rs".into(),
        frames: frames.iter().map(frame).collect(),
        sites: Vec::from_iter((0..wasm.len() as u32).map(|offset| Site { offset, frame: 0 })),
    });
    let name = line_table::SECTION.as_bytes();
    wasm.push(0);
    write_length(&mut wasm, (1 + name.len() + table.len()) as u64);
    [&wasm, &[name.len() as u8][..], name, &table].concat()
}

fn message(wasm: &[u8], revision: Revision) -> String {
    let mut game = Game::running(&load(wasm).unwrap());
    let finished = game.call(CallContext {
        revision,
        ..CONTEXT
    });
    finished.result.unwrap_err().message
}

#[test]
fn a_failure_names_its_lines_only_from_revision_6() {
    let wasm = with_frames(module("", LOOPS), &[(7, Some(1)), (20, None)]);
    let advice = "declare a larger one, or spread the work over several transactions";

    assert_eq!(
        message(&wasm, Revision(5)),
        format!("the reducer used up its budget; {advice}")
    );
    assert_eq!(
        message(&wasm, Revision(6)),
        format!(
            "the reducer used up its budget at game.rs:7, from game.rs:20, having spent 100% of it \
             computing and 0% in the database; {advice}"
        )
    );
}

#[test]
fn a_table_with_a_cycle_or_a_missing_frame_does_no_harm() {
    let says = |frames| message(&with_frames(module("", LOOPS), frames), Revision(6));

    assert!(says(&[(7, Some(0))]).contains("budget at game.rs:7, having"));
    assert!(says(&[(7, Some(9))]).contains("budget at game.rs:7, having"));
    assert!(says(&[]).contains("budget, having"));
}

#[test]
fn an_interpreter_that_loops_when_it_is_asked_where_it_was_is_stopped_again() {
    assert!(message(&interpreter("", LOOPS), Revision(6)).contains("budget, having"));
}

#[test]
fn a_damaged_table_changes_only_the_place_that_is_named() {
    let plain = module("", LOOPS);
    let wasm = with_frames(plain.clone(), &[(7, Some(1)), (20, None)]);
    let name = line_table::SECTION.as_bytes();
    let start = wasm.windows(name.len()).position(|it| it == name).unwrap() + name.len();
    let ending = message(&plain, Revision(6)).replace("the reducer used up its budget", "");

    // These bytes hold the names, the frames, the count of sites and the first of those.
    for place in start..start + 32 {
        for byte in [0, 0x7f, 0xff] {
            let mut damaged = wasm.clone();
            damaged[place] = byte;
            assert!(message(&damaged, Revision(6)).ends_with(&ending));
        }
    }
}

#[test]
fn an_interpreter_reaches_no_table_when_it_is_asked_where_it_was() {
    let row = item(0, 1, "a");
    let items = format!(
        r#"(data (i32.const 1100) {}) (data (i32.const 1300) "f\tgame.ts\t7")"#,
        quoted(&row)
    );
    let says = |deed: &str| {
        let body = format!(
            "(if (i32.ge_s (local.get $reducer) (i32.const 0)) (then {LOOPS}))
             {deed} (call $give (i32.const 1300) (i32.const 11))"
        );
        message(&interpreter(&items, &body), Revision(6))
    };
    let insert = format!(
        "(drop (call $insert (i32.const 0) (i32.const 1100) (i32.const {}) (i32.const 1200)))",
        row.len()
    );

    assert!(says("").contains("budget at game.ts:7, having"));
    assert!(says(&insert).contains("budget, having"));
}

#[test]
fn a_profile_accounts_for_all_the_work_and_leaves_the_outcome_as_it_was() {
    let row = item(0, 1, "a");
    let items = format!("(data (i32.const 1100) {})", quoted(&row));
    let body = format!(
        "(drop (call $insert (i32.const 0) (i32.const 1100) (i32.const {}) (i32.const 1200)))
         (loop (br_if 0 (i32.ne (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 5000))))
         (call $give (i32.const 1200) (i32.const 8))",
        row.len()
    );
    let wasm = with_frames(module(&items, &body), &[(7, None)]);
    let profiler = Profiler::new(None);
    let runtime = Runtime::with_profiler(profiler.clone()).unwrap();
    profiler.switch(true);

    let sampled = Game::running(&runtime.load(&wasm, METERING_VERSION).unwrap()).call(CONTEXT);

    assert_eq!(sampled, Game::running(&load(&wasm).unwrap()).call(CONTEXT));
    let profile = profiler.profile();
    let work =
        |stack: &[&str]| profile.stacks[&Vec::from_iter(stack.iter().map(ToString::to_string))];
    assert_eq!(profile.calls, 1);
    // Each of three indexes costs 400 ns, and each of the loop's turns 16 units.
    assert!((1.2..1.35).contains(&work(&["act", "spin (game.rs:7)", "[insert]"])));
    assert!((3.25..3.45).contains(&work(&["act", "spin (game.rs:7)"])));
}
