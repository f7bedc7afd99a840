//! Analysts' tools find a world's tables and read them. `./x test` installs the tools.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use reprise_harness::Servers;
use serde_json::json;

use crate::rig::{Stage, assert_says, output, repository, run, wait_until};

/// Also returns a node's host and port.
fn gamut() -> (Stage, String) {
    let stage = Stage::with("gamut");
    for tag in 1..=3 {
        stage.run("place", json!({"tag": tag, "zone": 1, "worth": tag * 10}));
    }
    stage.run("label", json!({"tag": 1, "text": "first"}));
    stage.settle();
    let address = stage.urls[1].replace("http://", "");
    (stage, address)
}

fn python(script: &str) -> Command {
    let mut command =
        Command::new(Path::new(env!("CARGO_TARGET_TMPDIR")).join("../tools/analysts/bin/python"));
    command.arg(repository("tests/analysts").join(script));
    command
}

/// Starts a real PostgreSQL, and also returns its URL.
fn postgres() -> (Servers, String) {
    // Debian keeps these programs off the path.
    let tool = |name: &str| {
        let releases = fs::read_dir("/usr/lib/postgresql")
            .into_iter()
            .flatten()
            .flatten();
        let mut folders = releases.map(|it| it.path().join("bin"));
        (folders.find(|it| it.join("initdb").exists()))
            .map_or(PathBuf::from(name), |it| it.join(name))
    };
    let mut servers = Servers::new(Duration::ZERO).unwrap();
    let setup = [
        "-U",
        "postgres",
        "--no-sync",
        "--auth=trust",
        "--no-locale",
        "-E",
        "UTF8",
        "data",
    ];
    servers.run(tool("initdb"), &setup).unwrap();

    let port = reprise_harness::free_ports(1).unwrap()[0];
    let mut server = servers.command(tool("postgres"));
    server.args([
        "-D",
        "data",
        "-h",
        "127.0.0.1",
        "-k",
        "",
        "-F",
        "--timezone=UTC",
        "-p",
        &port.to_string(),
    ]);
    servers.start(&mut server, port).unwrap();
    let url = format!("postgresql://postgres@127.0.0.1:{port}/postgres");
    wait_until("PostgreSQL to be ready", || {
        servers.run(tool("pg_isready"), &["-d", &url]).is_ok()
    });
    (servers, url)
}

#[test]
fn generated_writes_with_typed_arguments_change_what_they_do_in_postgres() {
    let stage = Stage::of_size(1, "mischief", &["mischief"], &[]);
    let (_servers, theirs) = postgres();
    let address = stage.urls[0].replace("http://", "");
    let ours = format!("postgresql://anyone:{}@{address}/mischief", stage.token);

    run(python("compare.py").args([ours, theirs]).env("TZ", "UTC"));
}

#[test]
fn sqlalchemy_and_pandas_reflect_and_query_a_world_through_each_driver() {
    let (stage, address) = gamut();

    for driver in ["psycopg", "psycopg2", "pg8000"] {
        let url = format!(
            "postgresql+{driver}://anyone:{}@{address}/gamut",
            stage.token
        );
        run(python("reflect.py").arg(url));
    }
}

#[test]
fn jdbc_reads_a_worlds_metadata() {
    let (stage, address) = gamut();

    run(Command::new("java")
        .args(["-cp", "/usr/share/java/postgresql.jar"])
        .arg(repository("tests/analysts/Metadata.java"))
        .arg(format!(
            "jdbc:postgresql://{address}/gamut?user=anyone&password={}",
            stage.token
        )));
}

#[test]
fn a_driver_rounds_no_argument_to_a_columns_former_type_and_drops_no_batch() {
    let (stage, folder) = (Stage::alone("bank"), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(
        repository("node_modules"),
        folder.path().join("node_modules"),
    )
    .unwrap();
    let reprise =
        |words: &str| output(stage.command().current_dir(&folder).args(words.split(' '))).unwrap();
    reprise("new game --language typescript");
    for (file, ore, depth) in [("narrow", "f32", "i32"), ("wide", "f64", "i64")] {
        let columns = format!("id: t.u32, ore: t.{ore}, depth: t.{depth}");
        let source = format!(
            r#"import {{ t, table }} from "@reprise/module"; table("vein", {{ columns: {{ {columns} }}, key: "id" }});"#
        );
        fs::write(folder.path().join("game/src/index.ts"), source).unwrap();
        reprise(&format!("build game --out {file}.wasm"));
    }
    reprise("publish narrow.wasm --world mine");
    let (url, token) = (&stage.urls[0], &stage.token);
    let mut script = python("across_a_publish.py");
    script.current_dir(&folder).env("REPRISE_TOKEN", token);
    script.env(
        "DATABASE_URL",
        url.replace("http://", &format!("postgresql://me:{token}@")) + "/mine",
    );
    script.arg(env!("CARGO_BIN_EXE_reprise"));
    script.args([
        "publish",
        "wide.wasm",
        "--break-clients",
        "--world",
        "mine",
        "--url",
        url,
    ]);

    let said = output(&mut script).unwrap();

    let [update, batch, stored, found] = Vec::from_iter(said.lines())[..] else {
        panic!("{said}")
    };
    for refusal in [update, batch] {
        assert_says(refusal, "from float4 to float8");
    }
    assert_eq!([stored, found], ["stored: [(1, 1.5)]", "found: 1"]);
}
