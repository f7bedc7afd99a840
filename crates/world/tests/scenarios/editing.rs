//! Imports whose rows say which columns they write, and what they may overwrite.

use reprise_types::input::{Action, Import};
use reprise_types::{Answer, Data, ErrorCode, wire};
use reprise_world::edit::{Edit, Expected, edit_columns, stamps};

use crate::recorder::{self, TRAIL};
use crate::stage::*;

type Row = (u64, u8, u8, u8);

/// Its trail has the rows `(5, 0, 0, 0)` and `(6, 0, 0, 0)`.
fn stage() -> Stage {
    let mut stage = Stage::over(Stage::new().world.at_newest_revision());
    let rows = [5, 6].map(|id| whole((id, 0, 0, 0), Expected::Anything));
    assert_eq!(import(&mut stage, &rows, true), Ok((2, 0, 0, 1)));
    stage
}

fn whole(row: Row, expected: Expected) -> Edit {
    let (columns, values) = ((0..4).collect(), row.to_packed().into());
    Edit {
        columns,
        values,
        expected,
    }
}

fn second_column(id: u64, value: u8, expected: Expected) -> Edit {
    let (columns, values) = ((0..2).collect(), (id, value).to_packed().into());
    Edit {
        columns,
        values,
        expected,
    }
}

/// What an export would say of the first row.
fn export(stage: &Stage) -> Expected {
    let (tables, schema) = (stage.world.tables(), recorder::schema());
    let mut stamps = stamps(None, &schema.tables[0].columns, || tables.rows(TRAIL));
    Expected::Exported(stamps.next().unwrap().unwrap().version)
}

/// Gives the rows added, changed, unchanged and deleted. An import that is refused must leave no trace.
fn import(
    stage: &mut Stage,
    edits: &[Edit],
    is_whole: bool,
) -> Result<(u64, u64, u64, u64), ErrorCode> {
    let before = stage.world.hashes().state;
    let answer = stage.ask(Action::Import(Import {
        table: "trail".into(),
        columns: edit_columns(&recorder::schema().tables[0].columns, &()),
        rows: edits.iter().map(|it| wire::encode(it).into()).collect(),
        is_whole,
    }));
    if matches!(answer, Answer::Ran(_)) {
        return Ok(Data::from_packed(&value(answer)).unwrap());
    }
    assert_eq!(stage.world.hashes().state, before);
    Err(never_runs(answer))
}

fn change(stage: &mut Stage, row: Row) {
    import(stage, &[whole(row, Expected::Anything)], false).unwrap();
}

#[test]
fn a_change_since_the_export_refuses_the_whole_import_unless_it_is_to_another_column() {
    let mut stage = stage();
    let exported = export(&stage);
    change(&mut stage, (5, 0, 50, 0));

    let rows = [
        whole((7, 0, 0, 0), Expected::Anything),
        whole((5, 9, 0, 0), exported.clone()),
    ];
    assert_eq!(import(&mut stage, &rows, false), Err(ErrorCode::RowChanged));
    let named = [second_column(5, 9, exported.clone())];
    assert_eq!(import(&mut stage, &named, false), Ok((0, 1, 0, 0)));
    assert_eq!(import(&mut stage, &named, false), Ok((0, 0, 1, 0)));
    let again = [second_column(5, 10, exported)];
    assert_eq!(
        import(&mut stage, &again, false),
        Err(ErrorCode::RowChanged)
    );

    assert_eq!(stage.trail(), [(5, 9, 50, 0), (6, 0, 0, 0)]);
}

#[test]
fn a_row_that_was_deleted_since_the_export_does_not_come_back() {
    let mut stage = stage();
    let exported = export(&stage);
    import(&mut stage, &[whole((6, 0, 0, 0), Expected::Anything)], true).unwrap();

    let row = [whole((5, 0, 0, 0), exported)];
    assert_eq!(import(&mut stage, &row, false), Err(ErrorCode::RowChanged));
}

#[test]
fn a_copied_line_with_another_key_adds_a_row_and_overwrites_none() {
    let mut stage = stage();
    let [taken, free] = [6, 8].map(|id| [whole((id, 1, 0, 0), export(&stage))]);

    assert_eq!(
        import(&mut stage, &taken, false),
        Err(ErrorCode::RowChanged)
    );
    assert_eq!(import(&mut stage, &free, false), Ok((1, 0, 0, 0)));
}

#[test]
fn replacing_deletes_no_row_that_was_added_since_the_export() {
    let mut stage = stage();
    let stale = [whole((5, 0, 0, 0), export(&stage))];
    change(&mut stage, (7, 0, 0, 0));

    assert_eq!(import(&mut stage, &stale, true), Err(ErrorCode::RowChanged));
    let fresh = [whole((5, 0, 0, 0), export(&stage))];
    assert_eq!(import(&mut stage, &fresh, true), Ok((0, 0, 1, 2)));
}

#[test]
fn two_rows_with_one_key_are_refused_unless_a_counter_numbers_them() {
    let mut stage = stage();
    let rows =
        |ids: [u64; 2]| [0, 1].map(|it| whole((ids[it], it as u8, 0, 0), Expected::Anything));

    for ids in [[5, 5], [9, 9], [0, 7]] {
        assert_eq!(
            import(&mut stage, &rows(ids), false),
            Err(ErrorCode::BadArguments)
        );
    }
    assert_eq!(import(&mut stage, &rows([0, 0]), false), Ok((2, 0, 0, 0)));
}

#[test]
fn an_edit_that_does_not_fit_is_refused() {
    let mut stage = stage();
    let sound = second_column(5, 1, Expected::Anything);
    for edit in [
        second_column(9, 1, Expected::Anything),
        Edit {
            columns: (0..3).collect(),
            ..sound.clone()
        },
        Edit {
            columns: (0..1).collect(),
            ..sound.clone()
        },
        Edit {
            columns: (1..2).collect(),
            values: vec![1].into(),
            ..sound.clone()
        },
    ] {
        assert_eq!(
            import(&mut stage, &[edit], false),
            Err(ErrorCode::BadArguments)
        );
    }
    assert_eq!(
        import(&mut Stage::new(), &[sound], false),
        Err(ErrorCode::BadArguments)
    );
}
