//! A client does not read a column that a migration function has put in other units.

use std::thread;

use reprise_types::evolution::converted_column;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Field, Schema, Type};

use crate::rig::{Socket, Stage, find, output, repository};

const IN_GRAMS: &str = "export const grams = migration(veins, { id: t.u32, ore: t.u16 },
    (old) => ({ ...old, grade: null, ore: old.ore * 1000 }));";

/// Publishes veins in kilos, and then these columns and functions. Says for the news of each upgrade, and then for the
/// welcomes of that world and of a match of it, whether a client for kilos would stop reading the veins.
fn closes_a_client_for_kilos(upgrades: &[(&str, &str)]) -> Vec<bool> {
    let (mut stage, folder) = (
        Stage::of_size(1, "bank", &["bank"], &[]),
        tempfile::tempdir().unwrap(),
    );
    stage.worlds = vec!["mine"];
    std::os::unix::fs::symlink(
        repository("node_modules"),
        folder.path().join("node_modules"),
    )
    .unwrap();
    let reprise =
        |words: &str| output(stage.command().current_dir(&folder).args(words.split(' '))).unwrap();
    let build = |columns: &str, functions: &str| {
        let source = format!(
            r#"import {{ migration, t, table }} from "@reprise/module";
            const veins = table("vein", {{ columns: {{ id: t.u32, {columns} }}, key: "id", public: true }});
            {functions}"#
        );
        std::fs::write(folder.path().join("game/src/index.ts"), source).unwrap();
        reprise("build game --out game.wasm");
        std::fs::read(folder.path().join("game.wasm")).unwrap()
    };
    let closes = |schema: &Schema| {
        schema.check().unwrap();
        let kilos = [Field::new("id", Type::U32), Field::new("ore", Type::U16)];
        converted_column(&kilos, &schema.tables[0], schema).is_some()
    };
    reprise("new game --language typescript");
    stage.publish("mine", &build("ore: t.u16", "")).unwrap();

    let mut verdicts = Vec::new();
    for (columns, functions) in upgrades {
        let module = build(columns, functions);
        let mut socket = Socket::welcomed(&stage, 0);
        thread::scope(|scope| {
            scope.spawn(|| stage.publish("mine", &module).unwrap());
            verdicts.push(find("the news of the upgrade", || {
                socket.receive().iter().find_map(|it| match it {
                    ServerMessage::Upgraded(news) => Some(closes(&news.schema)),
                    _ => None,
                })
            }));
        });
    }
    verdicts.push(closes(&Socket::with_session(&stage, 0).1.schema));
    stage.order("world template mine --expire-after 600");
    stage.order("world match mine one");
    stage.worlds = vec!["mine--one"];
    verdicts.push(closes(&Socket::with_session(&stage, 0).1.schema));
    verdicts
}

#[test]
fn clients_are_told_of_a_conversion_after_its_function_has_left_the_module() {
    let wider = "ore: t.u32, grade: t.option(t.u8)";

    assert_eq!(
        closes_a_client_for_kilos(&[(wider, IN_GRAMS), (wider, "")]),
        [true; 4]
    );
}

#[test]
fn a_function_that_left_a_column_alone_closes_no_one_when_that_column_grows_later() {
    let grading = "export const graded = migration(veins, { id: t.u32, ore: t.u16 },
        (old) => ({ ...old, grade: 1 }));";
    let (graded, wider) = ("ore: t.u16, grade: t.u8", "ore: t.u32, grade: t.u8");

    assert_eq!(
        closes_a_client_for_kilos(&[(graded, grading), (graded, ""), (wider, "")]),
        [false; 5]
    );
}

/// See `journal/bugs/clients/B1907-converted-column.md`.
#[test]
#[should_panic(expected = "it reads grams as kilos")]
fn clients_are_told_of_a_conversion_that_keeps_the_columns_name_and_type() {
    let verdicts = closes_a_client_for_kilos(&[("ore: t.u16, grade: t.option(t.u8)", IN_GRAMS)]);

    assert_eq!(verdicts, [true; 3], "it reads grams as kilos");
}
