//! Columns that become due times or periods, and timers that write their own rows.

use std::time::Duration;

use reprise_sandbox::METERING_VERSION;
use reprise_types::input::{Action, Import};
use reprise_types::upgrade::Heritage;
use reprise_types::*;

use crate::bulk;
use crate::stage::*;

/// An id, a time, a span, and some bytes.
type Mail = (u8, Timestamp, Duration, Blob);

const MINUTE: Duration = Duration::from_secs(60);

fn mail(time: Timestamp, span: Duration) -> Mail {
    (1, time, span, Blob(Vec::new()))
}

/// Its table has the first `width` columns of [`Mail`], with the time as its due time and the span as its period if
/// those are asked for.
fn schema(width: usize, is_due: bool, repeats: bool) -> Schema {
    let columns = [
        Field::new("id", Type::U8),
        Field::new("time", Type::Timestamp),
        Field::new("span", Type::Duration),
        Field::new("note", Type::Bytes),
    ];
    let (mut table, mut reducers) = (bulk::table("mail", &columns[..width]), Vec::new());
    if is_due {
        table.indexes.push(bulk::index(1, false));
        table.kind = TableKind::Timers {
            reducer: ReducerId(0),
            due: IndexId(1),
            every: repeats.then_some(2),
        };
        let row = Field::new("row", Type::Struct(table.columns.clone()));
        reducers.push(bulk::reducer("fire", Trigger::Timer, vec![row]));
    }
    let tables = vec![table];
    Schema { tables, reducers }
}

fn idle(schema: &Schema) -> Bytes {
    bulk::module(schema, &[], &[], &[])
}

fn with_row(module: Bytes, revision: Revision, row: impl Data) -> Stage {
    let mut stage = bulk::published(module, revision);
    add_row(&mut stage, row);
    stage
}

fn add_row(stage: &mut Stage, row: impl Data) {
    value(stage.ask(Action::Import(Import {
        table: "mail".into(),
        columns: stage.world.tables().schema().tables[0].columns.clone(),
        rows: vec![row.to_packed().into()],
        is_whole: false,
    })));
}

fn with_mail(schema: &Schema, row: Mail) -> Stage {
    with_row(idle(schema), Revision::NEWEST, row)
}

fn rows_after_a_second(mut stage: Stage) -> u64 {
    stage.wait(SECOND);
    stage.world.tables().len(TableId(0))
}

#[test]
fn a_due_column_is_added_only_if_the_rows_are_given_a_time_that_is_still_to_come() {
    let add = |revision, default: Option<Timestamp>| {
        let mut stage = with_row(idle(&schema(1, false, false)), revision, (1_u8,));
        let heritage = Heritage {
            table: "mail".into(),
            defaults: Vec::from_iter(default.map(|it| ("time".into(), it.to_packed().into()))),
            ..Heritage::default()
        };
        let module = bulk::module(&schema(2, true, false), &[heritage], &[], &[]);
        (stage.upgrade(module, None), rows_after_a_second(stage))
    };

    let (outcome, rows) = add(Revision::NEWEST, None);
    assert!(outcome.unwrap_err().contains("give it a default") && rows == 1);
    let (outcome, rows) = add(Revision::NEWEST, Some(START - SECOND));
    assert!(outcome.unwrap_err().contains("--destroy") && rows == 1);
    assert_eq!(add(Revision::NEWEST, Some(START + MINUTE)), (Ok(()), 1));
    assert_eq!(add(Revision(7), None), (Ok(()), 0));
}

#[test]
fn a_column_of_past_times_becomes_the_due_time_only_with_consent() {
    let (plain, timers) = (schema(4, false, false), idle(&schema(4, true, false)));
    let mut stage = with_mail(&plain, mail(Timestamp(0), MINUTE));

    let problem = stage.upgrade(timers.clone(), None).unwrap_err();

    assert!(problem.contains("`mail.time.due`"), "{problem}");
    value(stage.ask(Action::Publish {
        module: timers.clone(),
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: vec!["mail.time.due".into()],
    }));
    assert_eq!((stage.finish(), rows_after_a_second(stage)), (Ok(()), 0));
    assert_eq!(
        with_mail(&plain, mail(START + MINUTE, MINUTE)).upgrade(timers, None),
        Ok(())
    );
}

#[test]
fn a_due_time_moves_to_another_column_only_if_that_makes_no_timer_overdue() {
    let timers = |due_column| {
        let mut schema = schema(3, true, false);
        schema.tables[0].columns[2].ty = Type::Timestamp;
        schema.tables[0].indexes[1].columns = vec![due_column];
        schema.reducers[0].parameters[0].ty = Type::Struct(schema.tables[0].columns.clone());
        idle(&schema)
    };
    let moves = |revision, rows: &[(u8, Timestamp, Timestamp)]| {
        let mut stage = with_row(timers(1), revision, rows[0]);
        rows[1..].iter().for_each(|&it| add_row(&mut stage, it));
        stage.upgrade(timers(2), None).is_ok()
    };
    let (late, made_late) = (
        (1, START - MINUTE, START - MINUTE),
        (2, START + MINUTE, START - SECOND),
    );

    assert!(!moves(Revision::NEWEST, &[made_late]));
    assert!(moves(Revision::NEWEST, &[late]));
    assert!(!moves(Revision::NEWEST, &[late, made_late]));
    assert!(moves(Revision(8), &[late, made_late]));
}

#[test]
fn the_upgrade_reducer_may_set_the_times_first() {
    let mut stage = with_mail(&schema(4, false, false), mail(Timestamp(0), MINUTE));
    let (mut timers, row) = (
        schema(4, true, false),
        mail(START + MINUTE, MINUTE).to_packed(),
    );
    timers
        .reducers
        .push(bulk::reducer("postpone", Trigger::Upgrade, Vec::new()));
    let module = bulk::module(
        &timers,
        &[],
        &row,
        &[String::new(), bulk::upsert(0, row.len())],
    );

    assert_eq!(
        (stage.upgrade(module, None), rows_after_a_second(stage)),
        (Ok(()), 1)
    );
}

#[test]
fn the_upgrade_reducer_of_a_publish_that_a_role_then_stops_has_failed_in_the_history() {
    let mut stage = with_mail(&schema(4, false, false), mail(Timestamp(0), MINUTE));
    let (mut timers, row) = (
        schema(4, true, false),
        mail(Timestamp(1), MINUTE).to_packed(),
    );
    (timers.reducers).push(bulk::reducer("fiddle", Trigger::Upgrade, Vec::new()));
    let module = bulk::module(
        &timers,
        &[],
        &row,
        &[String::new(), bulk::upsert(0, row.len())],
    );
    stage.out.transcript = Some(Vec::new());

    let problem = stage.upgrade(module, None).unwrap_err();

    let [fiddle] = &stage.out.transcript.unwrap()[..] else {
        panic!("one reducer has run");
    };
    assert_eq!(fiddle.finished.result.clone().unwrap_err().message, problem);
    assert!(fiddle.changes.is_empty());
}

#[test]
fn a_column_that_holds_a_zero_does_not_become_the_period() {
    for were_timers in [false, true] {
        let repeat = |span| {
            let mut stage = with_mail(&schema(4, were_timers, false), mail(START, span));
            stage.upgrade(idle(&schema(4, true, true)), None)
        };

        assert!(
            repeat(Duration::ZERO)
                .unwrap_err()
                .contains("every millisecond")
        );
        assert_eq!(repeat(MINUTE), Ok(()));
    }
}

#[test]
fn nor_does_one_whose_zero_a_function_passes_on_or_copies() {
    let repeat = |revision, name: &str, span| {
        let (once, mut repeating) = (schema(3, true, false), schema(4, true, true));
        repeating.tables[0].columns[2].name = name.into();
        let [old, new] = [&once, &repeating].map(|it| Type::Struct(it.tables[0].columns.clone()));
        repeating.reducers[0].parameters[0].ty = new.clone();
        repeating.reducers.push(Reducer {
            returns: new,
            ..bulk::reducer("note", Trigger::Migration, vec![Field::new("mail", old)])
        });
        let row = mail(START + MINUTE, span).to_packed();
        let body = format!(
            "(call $finish (i32.const 0) (i32.const 0) (i32.const {}))",
            row.len()
        );
        let mut stage = with_row(idle(&once), revision, (1_u8, START + MINUTE, span));
        value(stage.ask(Action::Publish {
            module: bulk::module(&repeating, &[], &row, &[String::new(), body]),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: vec!["mail.span".into()],
        }));
        stage.finish()
    };

    for name in ["span", "period"] {
        let problem = repeat(Revision::NEWEST, name, Duration::ZERO).unwrap_err();
        assert!(problem.contains("every millisecond"), "{problem}");
        assert_eq!(repeat(Revision::NEWEST, name, MINUTE), Ok(()));
        assert_eq!(repeat(Revision(8), name, Duration::ZERO), Ok(()));
    }
}

#[test]
fn nor_does_one_that_holds_a_zero_in_a_failed_timer() {
    let repeat = |revision, span| {
        let failing = bulk::module(&schema(4, true, false), &[], &[], &["unreachable".into()]);
        let mut stage = with_row(failing, revision, mail(START, span));
        stage.wait(SECOND);
        assert_eq!(stage.world.failed_timers().page(None, Position(0)).len(), 1);
        stage.upgrade(idle(&schema(4, true, true)), None)
    };

    let problem = repeat(Revision::NEWEST, Duration::ZERO).unwrap_err();
    assert!(
        problem.contains("some failed timers of `mail`"),
        "{problem}"
    );
    assert_eq!(repeat(Revision::NEWEST, MINUTE), Ok(()));
    assert_eq!(repeat(Revision(8), Duration::ZERO), Ok(()));
}

/// A repeating timer that is due now. Its reducer stores the row that it was handed, after running `edit` on it.
fn writing_back(revision: Revision, edit: &str, row: Mail) -> Stage {
    let body = format!(
        "(call $input (i32.const 0)) {edit}
         (drop (call $upsert (i32.const 0) (i32.const 32) (i32.sub (local.get 1) (i32.const 32))))"
    );
    let module = bulk::module(&schema(4, true, true), &[], &[], &[body]);
    let mut stage = with_row(module, revision, row);
    stage.apply([input::Input::Tick]);
    stage
}

#[test]
fn a_repeating_timer_that_writes_back_its_row_keeps_its_other_changes_and_its_next_due_time() {
    let last_byte = "(i32.store8 (i32.sub (local.get 1) (i32.const 1)) (i32.const 7))";
    let noted = |time, note| (1, time, MINUTE, Blob(vec![note]));

    let stage = writing_back(Revision::NEWEST, last_byte, noted(START, 0));

    assert_eq!(stage.out.timers_fired, 1);
    assert_eq!(stage.rows::<Mail>(TableId(0)), [noted(START + MINUTE, 7)]);
    assert!(
        writing_back(Revision(7), last_byte, noted(START, 0))
            .out
            .timers_fired
            > 1
    );
}

#[test]
fn a_repeating_timer_may_still_set_any_other_due_time_and_any_other_row() {
    let later = "(i32.store8 (i32.const 34) (i32.add (i32.load8_u (i32.const 34)) (i32.const 1)))";
    let stage = writing_back(Revision::NEWEST, later, mail(START, MINUTE));
    assert_eq!(
        stage.rows::<Mail>(TableId(0))[0].1,
        Timestamp(START.0 + (1 << 48))
    );

    let twin = "(i32.store8 (i32.const 32) (i32.const 2))";
    let stage = writing_back(Revision::NEWEST, twin, mail(START, MINUTE));
    assert_eq!(stage.out.timers_fired, 2);
}

#[test]
fn a_job_whose_last_slice_is_due_with_its_next_sweep_does_not_skip_that_sweep() {
    let fired = |next_sweep| {
        let mut reached = vec![1];
        cursor::note_next_sweep(&mut reached, next_sweep);
        cursor::name_table(&mut reached, "mail");
        // The slice ends the sweep, and so empties the cursor.
        let end = "(i32.store8 (i32.const 49) (i32.const 0)) (local.set 1 (i32.const 50))";
        let stage = writing_back(Revision::NEWEST, end, (1, START, MINUTE, Blob(reached)));
        stage.out.timers_fired
    };

    assert_eq!([START, START + SECOND].map(fired), [2, 1]);
}
