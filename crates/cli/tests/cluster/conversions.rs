//! A client does not read a column whose meaning has changed, and the publish asks before it changes one.

use std::thread;

use reprise_client::Event;
use reprise_types::evolution::converted_column;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Field, Schema, Type};

use crate::rig::{Player, Socket, Stage, assert_says, find, output, repository, wait_until};

const IN_GRAMS: &str = "export const grams = migration(veins, { id: t.u32, ore: t.u16 },
    (old) => ({ ...old, grade: null, ore: old.ore * 1000 }));";

/// A world called `mine` on one node, and a TypeScript project whose table of veins changes.
struct Mine {
    stage: Stage,
    folder: tempfile::TempDir,
}

impl Mine {
    /// Its veins have these columns beside their id.
    fn with(columns: &str) -> Self {
        let mut mine = Self {
            stage: Stage::of_size(1, "bank", &["bank"], &[]),
            folder: tempfile::tempdir().unwrap(),
        };
        mine.stage.worlds = vec!["mine"];
        let modules = mine.folder.path().join("node_modules");
        std::os::unix::fs::symlink(repository("node_modules"), modules).unwrap();
        mine.reprise("new game --language typescript").unwrap();
        mine.stage
            .publish("mine", &mine.build(columns, "", ""))
            .unwrap();
        mine
    }

    fn reprise(&self, words: &str) -> Result<String, String> {
        output(
            self.stage
                .command()
                .current_dir(&self.folder)
                .args(words.split(' ')),
        )
    }

    fn build(&self, columns: &str, options: &str, functions: &str) -> Vec<u8> {
        let source = format!(
            r#"import {{ migration, onConnect, t, table, timer }} from "@reprise/module";
            const veins = table("vein", {{ columns: {{ id: t.u32, {columns} }}, key: "id", public: true, {options} }});
            {functions}"#
        );
        std::fs::write(self.folder.path().join("game/src/index.ts"), source).unwrap();
        self.reprise("build game --out game.wasm").unwrap();
        std::fs::read(self.folder.path().join("game.wasm")).unwrap()
    }

    fn write(&self, statement: &str) {
        output(
            self.stage
                .command()
                .args(["sql", statement, "--world", "mine"]),
        )
        .unwrap();
    }

    /// Publishes what was last built.
    fn publish(&self, flags: &str) -> Result<String, String> {
        self.reprise(format!("publish game.wasm --world mine {flags}").trim_end())
    }
}

/// Publishes veins in kilos, and then these columns and functions. Says for the news of each upgrade, and then for the
/// welcomes of that world and of a match of it, whether a client for kilos would stop reading the veins.
fn closes_a_client_for_kilos(upgrades: &[(&str, &str)]) -> Vec<bool> {
    let mine = Mine::with("ore: t.u16");
    let stage = &mine.stage;
    let closes = |schema: &Schema| {
        schema.check().unwrap();
        let kilos = [Field::new("id", Type::U32), Field::new("ore", Type::U16)];
        converted_column(&kilos, &schema.tables[0], schema).is_some()
    };

    let mut verdicts = Vec::new();
    for (columns, functions) in upgrades {
        let module = mine.build(columns, "", functions);
        let mut socket = Socket::welcomed(stage, 0);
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
    let mut stage = mine.stage;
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

#[test]
fn a_name_changes_its_meaning_only_with_reuse_in_a_world_and_in_its_matches() {
    let mine = Mine::with("ore: t.u16");
    mine.write("INSERT INTO vein VALUES (1, 9)");

    mine.build("ore: t.u16, grade: t.option(t.u8)", "", IN_GRAMS);
    assert_says(mine.publish("").unwrap_err(), "add --reuse vein.ore");
    assert_says(
        mine.publish("--reuse vein.ore").unwrap(),
        "let the function for `vein` change",
    );

    mine.build("ore: t.u16", "", "");
    mine.publish("--destroy").unwrap();
    mine.stage.order("world template mine --expire-after 600");
    mine.stage.order("world match mine one");
    mine.build("ore: t.u16, grade: t.option(t.u8)", "", "");
    let refusal = mine.reprise("publish game.wasm --world mine--one --plan");
    assert_says(refusal.unwrap_err(), "add --reuse vein.grade");
    assert_says(mine.publish("").unwrap_err(), "add --reuse vein.grade");
    assert_says(
        mine.publish("--reuse vein").unwrap(),
        "reuse the name `vein.grade`",
    );
}

#[test]
fn a_new_due_time_needs_destroy_if_rows_are_overdue_and_a_new_connect_needs_break_clients() {
    let (columns, due) = ("gone: t.timestamp.default(5n)", r#"due: "gone""#);
    let mine = Mine::with("");
    mine.write("INSERT INTO vein VALUES (1)");

    let expire = "export const expire = timer(veins, () => {});";
    mine.build(columns, due, expire);
    assert_says(
        mine.publish("").unwrap_err(),
        "already past their new due time",
    );
    mine.publish("--destroy").unwrap();

    mine.build(
        columns,
        due,
        &format!("{expire} export const hello = onConnect(() => {{}});"),
    );
    let player = Player::bound_to(&mine.stage, 0);
    wait_until("the player", || mine.stage.copy(0, "mine")["clients"] == 1);
    assert_says(mine.publish("").unwrap_err(), "add --break-clients");
    mine.publish("--break-clients").unwrap();
    wait_until("the player to be sent away", || {
        player
            .events()
            .iter()
            .any(|it| matches!(it, Event::Disconnected(_)))
    });
    player.watch(&["SELECT * FROM vein"]);
}
