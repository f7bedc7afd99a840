//! A module with static data, declared memory and a table of 256 columns.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use reprise_builder::bundled_module;
use reprise_types::{Data, Field, Malformed, Reader, Schema, Table, TableKind, Type, Visibility};
use serde_json::json;

use super::{ask, module_with, tenant};
use crate::rig::{Player, Stage, assert_says, output, wait_until};

#[test]
fn static_data_costs_a_call_nothing_and_declared_memory_is_within_a_tokens_quota() {
    let stage = Stage::alone("almanac");

    assert_eq!(stage.run("prime", json!({"place": 999_999})), 15_485_863);
    stage.run("borrow", json!({"mebibytes": 8}));
    assert_says(
        stage.attempt("borrow", json!({"mebibytes": 64})).body,
        "96 MiB",
    );

    let token = tenant(&stage, "studio", &["--worlds=t-*", "--quota-mb=50"]);
    let refusal = ask(
        &stage,
        &token,
        "POST worlds/t-1/publish",
        &bundled_module("almanac").unwrap(),
    );
    assert_says(refusal.body, "lower `memory_mib`");
}

#[test]
fn no_world_is_placed_in_memory_that_modules_have_declared() {
    let stage = Stage::start_alone("almanac", &["almanac"], &["--memory-mb=400"]);
    let (module, mut made) = (bundled_module("almanac").unwrap(), 0);

    // Each declares 96 MiB, and has no rows.
    wait_until("a world to be refused", || {
        made = (made + 1).min(8);
        let answer = ask(
            &stage,
            &stage.token,
            &format!("POST worlds/w{made}/publish"),
            &module,
        );
        if made == 8 && answer.status == 200 {
            _ = stage.http_with_nonce(0, "DELETE", "worlds/w8", &stage.token, b"");
        }
        answer
            .body
            .to_string()
            .contains("no memory for another world")
    });
}

#[test]
fn the_last_of_256_columns_is_written_queried_and_watched_like_the_first() {
    let stage = Stage::with("almanac");
    let write = |sql: &str| {
        stage
            .insist([0], |node| stage.sql(node, "almanac", sql))
            .success()
            .unwrap()
    };
    for id in 1..=3 {
        stage.run("begin_season", json!({"id": id, "tide": 5}));
    }
    let player = Player::starting_at(&stage, 1);
    player.watch(&["SELECT * FROM season WHERE d200 = 5"]);

    write("UPDATE season SET d200 = 6 WHERE id = 1");
    write("UPDATE season SET d65 = 7 WHERE id = 2");
    let import = stage.post(
        0,
        "import/season?columns=d255",
        &stage.token,
        br#"{"id": 3, "d255": 8}"#,
    );
    import.success().unwrap();

    wait_until("the player to see all three", || {
        let seen = player.sees::<Season>("season");
        let seen = seen
            .iter()
            .map(|it| [0, 1, 65, 255].map(|place| it.0[place]));
        seen.eq([[2, 5, 7, 5], [3, 5, 5, 8]])
    });
    assert_eq!(
        stage.rows("SELECT id, d191 FROM season WHERE d255 = 8"),
        json!([{"id": 3, "d191": 5}])
    );
}

struct Season(Vec<u32>);

impl Data for Season {
    fn ty() -> Type {
        unreachable!("it is only unpacked")
    }

    fn pack(&self, _: &mut Vec<u8>) {
        unreachable!("it is only unpacked")
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let columns = (0..256).map(|_| u32::unpack(reader));
        Ok(Self(columns.collect::<Result<_, _>>()?))
    }
}

#[test]
fn build_refuses_a_table_of_257_columns() {
    let wide = Table {
        name: "wide".into(),
        kind: TableKind::Events,
        visibility: Visibility::Public,
        columns: (0..257)
            .map(|it| Field::new(&format!("c{it}"), Type::U8))
            .collect(),
        indexes: Vec::new(),
        auto_increment: None,
    };
    let (tables, reducers) = (vec![wide], Vec::new());
    let folder = tempfile::TempDir::new().unwrap();
    let [given, out] = ["in.wasm", "out.wasm"].map(|it| folder.path().join(it));
    std::fs::write(&given, module_with(&Schema { tables, reducers }, "")).unwrap();

    let mut build = std::process::Command::new(env!("CARGO_BIN_EXE_reprise"));
    let said = output(build.arg("build").arg(given).arg("--out").arg(&out));

    assert_says(
        said.unwrap_err(),
        "`wide`: it needs between 1 and 256 columns",
    );
    assert!(!out.exists());
}

#[test]
fn a_restarted_node_reuses_a_large_modules_machine_code_unless_that_is_damaged() {
    let mut stage = Stage::with("bank");
    // A custom section of 1 MiB, with an empty name.
    let padding = [&[0, 0x80, 0x80, 0x40][..], &vec![0; 1 << 20]].concat();
    let module = [bundled_module("bank").unwrap(), padding].concat();
    stage
        .insist([0], |node| {
            Ok(stage.post(node, "publish", &stage.token, &module))
        })
        .success()
        .unwrap();
    stage.run("open", json!({"first": 0, "count": 1, "balance": 7}));
    let read_on_its_own = |stage: &Stage| {
        let answer = stage.insist([0], |node| stage.sql(node, "bank", "SELECT * FROM account"));
        assert_eq!(answer.success().unwrap()["rows"][0]["balance"], 7);
    };
    read_on_its_own(&stage);
    let mut files = fs::read_dir(stage.data(0)).unwrap().flatten();
    let file = files.find(|it| it.file_name().to_string_lossy().starts_with("code-"));
    let path = file.unwrap().path();
    // A compilation would unlink it.
    let file = fs::OpenOptions::new().write(true).open(&path).unwrap();

    stage.kill(0).unwrap();
    stage.restart(0).unwrap();
    read_on_its_own(&stage);
    assert_eq!(file.metadata().unwrap().nlink(), 1);

    stage.kill(0).unwrap();
    file.write_all_at(&[0xcc; 4096], 4096).unwrap();
    stage.restart(0).unwrap();
    read_on_its_own(&stage);
    assert_eq!(file.metadata().unwrap().nlink(), 0);
    assert!(path.exists());
}
