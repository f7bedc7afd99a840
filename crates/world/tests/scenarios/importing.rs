//! The owner writes rows without a reducer.

use reprise_types::input::{Action, Import};
use reprise_types::{Bytes, Data, ErrorCode, Identity};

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
