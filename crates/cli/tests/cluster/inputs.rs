//! What people and their programs send is taken as it was meant, or is refused and changes nothing.

use std::io::{Seek, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use reprise_builder::bundled_module;
use reprise_node::dated_key;
use reprise_types::Timestamp;
use serde_json::{Value as Json, json};

use crate::rig::{NODES, Stage, assert_says, find, held_request, output, read_status, send_raw};

/// Runs a command on the stage's world, with this on its standard input.
fn pipe(stage: &Stage, words: &str, input: impl AsRef<[u8]>) -> Result<String, String> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(input.as_ref()).unwrap();
    file.rewind().unwrap();
    let mut command = stage.command();
    output(
        command
            .env("REPRISE_WORLD", stage.world())
            .args(words.split(' '))
            .stdin(file),
    )
}

fn bank() -> Stage {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 3, "balance": 10}));
    stage
}

fn balances(stage: &Stage) -> Vec<Json> {
    let rows = stage.rows("SELECT balance FROM account ORDER BY id");
    rows.as_array()
        .unwrap()
        .iter()
        .map(|it| it["balance"].clone())
        .collect()
}

#[test]
fn an_import_empties_a_table_only_when_it_is_told_to_and_its_counts_are_true() {
    let stage = bank();
    let status = |path, body: &[u8]| stage.post(0, path, &stage.token, body).status;

    for empty in ["", "\u{feff}\r\n"] {
        assert_says(
            pipe(&stage, "import account --replace", empty).unwrap_err(),
            "--allow-empty",
        );
        assert_eq!(status("import/account?replace=true", empty.as_bytes()), 400);
    }
    assert_eq!(
        status("import/account/apply?id=1&after=0&replace=true", b""),
        400
    );
    assert_eq!(status("import/account/part?id=2&after=0", b""), 200);
    assert_eq!(
        status("import/account/apply?id=2&after=1&replace=true", b""),
        400
    );
    let row = br#"{"id": 1, "balance": 1}"#;
    assert_eq!(status("import/account/part?id=3&after=0", row), 200);
    assert_eq!(
        status("import/account/apply?id=3&after=1&columns=id", b""),
        400
    );
    let twice = "{\"id\": 1, \"balance\": 1}\r{\"id\": 1, \"balance\": 2}\r";
    assert_says(
        pipe(&stage, "import account", twice).unwrap_err(),
        "duplicate of line 1, row 1",
    );
    assert_eq!(balances(&stage), [10, 10, 10]);

    let pretty = "\u{feff}{\n\"id\": 3,\n\"balance\": 5\n}\n{\n\"id\": 4,\n\"balance\": 6\n}\n";
    let told = pipe(&stage, "import account --replace", pretty).unwrap();
    assert_says(&told, "imported 2 rows");
    assert_says(&told, "1 added, 1 changed, 0 unchanged, 2 deleted");

    let many =
        String::from_iter((0..90_000).map(|id| format!("{{\"id\": {id},\n\"balance\": 7}}\n")));
    assert_says(
        pipe(&stage, "import account --replace", many).unwrap(),
        "89998 added, 2 changed",
    );
    pipe(&stage, "import account --replace --allow-empty", "").unwrap();
    assert!(balances(&stage).is_empty());
}

#[test]
fn a_row_that_only_the_world_can_refuse_is_named_by_its_line() {
    let stage = bank();
    let many =
        String::from_iter((0..90_000).map(|id| format!("{{\"id\": {id},\n\"balance\": 7}}\n")));
    let refusal =
        |last: &str| pipe(&stage, "import account", format!("{many}\n{last}")).unwrap_err();

    let twice = refusal(r#"{"id": 2, "balance": 1}"#);
    assert_says(&twice, "line 180002");
    assert_says(&twice, "line 5");
    let lacking = refusal(r#"{"id": 90000}"#);
    assert_says(&lacking, "line 180002");
    assert_says(&lacking, "`balance`");
    assert_eq!(balances(&stage), [10, 10, 10]);
}

#[test]
fn mending_a_row_by_export_and_import_erases_no_change_made_meanwhile() {
    let stage = Stage::start("mischief", &["live", "staging"], &[]);
    let score =
        |points, level| json!({"player": "ann", "level": level, "points": points, "ticket": 1});
    pipe(&stage, "import score", score(5, 1).to_string()).unwrap();
    let exported = pipe(&stage, "export score", "").unwrap();
    pipe(&stage, "import score", score(500, 1).to_string()).unwrap();
    let mended = exported.replace("\"ticket\":1", "\"ticket\":9");
    let row = |world| stage.rows_from([0], world, "SELECT points, ticket FROM score");

    assert_says(
        pipe(&stage, "import score", &mended).unwrap_err(),
        "`points` has changed",
    );
    assert_eq!(
        stage
            .post(0, "import/score", &stage.token, mended.as_bytes())
            .status,
        409
    );
    assert_eq!(row("live"), json!([{"points": 500, "ticket": 1}]));

    pipe(&stage, "import score --columns ticket", &mended).unwrap();
    assert_eq!(row("live"), json!([{"points": 500, "ticket": 9}]));
    pipe(
        &stage,
        "import score --columns ticket",
        r#"{"player": "ann", "level": 1, "ticket": 3}"#,
    )
    .unwrap();
    assert_eq!(row("live"), json!([{"points": 500, "ticket": 3}]));

    pipe(&stage, "import score -w staging", score(77, 1).to_string()).unwrap();
    assert_says(
        pipe(&stage, "import score -w staging", &mended).unwrap_err(),
        "it comes from another world",
    );
    assert_eq!(row("staging"), json!([{"points": 77, "ticket": 1}]));
    pipe(&stage, "import score -w staging --overwrite", &mended).unwrap();
    pipe(&stage, "import score --overwrite", &mended).unwrap();
    for world in ["live", "staging"] {
        assert_eq!(row(world), json!([{"points": 5, "ticket": 9}]));
    }
    stage.settle();
}

#[test]
fn an_export_erases_nothing_in_a_world_that_has_been_restored_under_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let archive = format!("--archive={}/archive", folder.path().display());
    let stage = Stage::start("bank", &["bank"], &[&archive]);
    stage.run("open", json!({"first": 1, "count": 3, "balance": 10}));
    let exported = pipe(&stage, "export account", "").unwrap();
    let mended = exported.replace("\"balance\":10", "\"balance\":11");
    stage.wait_for_archive();
    stage.order("world delete bank --yes");
    pipe(&stage, &format!("restore {archive}"), "").unwrap();
    pipe(&stage, "import account", r#"{"id": 3, "balance": 500}"#).unwrap();

    for words in ["import account", "import account --replace"] {
        let refusal = pipe(&stage, words, &mended).unwrap_err();
        assert_says(&refusal, "`balance` has changed");
    }
    assert_eq!(balances(&stage), [10, 10, 500]);
    pipe(&stage, "import account", mended.lines().next().unwrap()).unwrap();
    assert_eq!(balances(&stage), [11, 10, 500]);

    // Its rows have been deleted since the export, even if no other is left.
    pipe(&stage, "import account --replace --allow-empty", "").unwrap();
    assert_says(
        pipe(&stage, "import account", &exported).unwrap_err(),
        "deleted",
    );
    pipe(&stage, "import account --overwrite", &exported).unwrap();
    assert_eq!(balances(&stage), [10, 10, 10]);
}

#[test]
fn mending_beside_transfers_and_through_a_failover_makes_and_loses_no_money() {
    let (stage, is_done) = (bank(), AtomicBool::new(false));
    let mend = || {
        let export =
            |node| stage.http(node, "GET", "worlds/bank/export/account", &stage.token, b"");
        let mut row = stage.insist(NODES, export).success().unwrap()["rows"][0].take();
        row["balance"] = (row["balance"].as_i64().unwrap() + 1000).into();
        let (key, path) = (
            rand::random::<u128>().to_string(),
            "worlds/bank/import/account",
        );
        let import =
            |node| stage.post_as(node, path, (&stage.token, &key), row.to_string().as_bytes());
        stage.insist(NODES, import).status
    };

    let mended = thread::scope(|scope| {
        scope.spawn(|| {
            let turns = [(1, 2), (1, 2), (2, 1), (2, 1)].into_iter().cycle();
            for (from, to) in turns.take_while(|_| !is_done.load(Ordering::Relaxed)) {
                stage.run("transfer", json!({"from": from, "to": to, "amount": 1}));
                thread::sleep(Duration::from_millis(rand::random_range(0..20)));
            }
        });
        let mut statuses = Vec::new();
        let count = |statuses: &[u16], status| statuses.iter().filter(|&&it| it == status).count();
        while (count(&statuses, 200) < 10 || count(&statuses, 409) < 10) && statuses.len() < 10_000
        {
            statuses.push(mend());
            if statuses.len() == 10 {
                scope.spawn(|| stage.post(0, "failover", &stage.token, b""));
            }
        }
        is_done.store(true, Ordering::Relaxed);
        count(&statuses, 200) as i64
    });

    let total: i64 = balances(&stage).iter().filter_map(Json::as_i64).sum();
    assert!(
        mended >= 10 && total == 30 + 1000 * mended,
        "{mended} mended, {total} in all"
    );
    stage.settle();
}

#[test]
fn a_script_runs_whole_queries_however_it_was_saved() {
    let stage = bank();
    let script = "\u{feff}-- Who?\nSELECT id FROM account\nWHERE id = 1;\nSELECT id FROM account\n\nWHERE id = 2";
    let utf_16 = Vec::from_iter(script.encode_utf16().flat_map(u16::to_le_bytes));

    for file in [script.into(), script.replace('\n', "\r").into(), utf_16] {
        let printed = pipe(&stage, "sql --json", file).unwrap();
        let answers = printed
            .lines()
            .map(|it| it.parse::<Json>().unwrap()["rows"].take());
        assert_eq!(
            Vec::from_iter(answers),
            [json!([{"id": 1}]), json!([{"id": 2}])]
        );
    }
    for (path, body) in [
        ("sql", "SELECT id FROM account"),
        ("call/transfer", r#"{"from": 1, "to": 2, "amount": 1}"#),
    ] {
        assert_eq!(
            stage
                .post(0, path, &stage.token, format!("\u{feff}{body}").as_bytes())
                .status,
            200
        );
    }
}

#[test]
fn a_call_reads_its_values_by_type_and_names_what_cannot_be_sent() {
    let stage = Stage::with("mischief");

    for _ in 0..2 {
        pipe(&stage, "call write text=12345 --key once", "").unwrap();
    }
    assert_eq!(
        stage.rows("SELECT text FROM note"),
        json!([{"text": "12345"}])
    );

    assert_says(
        pipe(&stage, "call write text=a --key gift-für-zoë", "").unwrap_err(),
        "--key",
    );
    pipe(
        &stage,
        &format!("call write text=a --token {}\r\n", stage.token),
        "",
    )
    .unwrap();
    assert_says(
        pipe(&stage, "call write text=a --token a\nb", "").unwrap_err(),
        "REPRISE_TOKEN",
    );
}

#[test]
fn an_option_that_a_route_does_not_know_is_refused_and_nothing_is_done() {
    let stage = bank();
    let (module, before) = (bundled_module("bank").unwrap(), stage.settle());
    let requests: [(&str, &[u8], &str); _] = [
        ("POST worlds/new/publish?plan=true", &module, "`plan`"),
        (
            "POST worlds/bank/sql?at=5",
            b"SELECT id FROM account",
            "`freshness`",
        ),
        (
            "POST worlds/bank/sql?freshness=local&freshness=latest",
            b"SELECT id FROM account",
            "more than once",
        ),
        (
            "POST worlds/bank/call/transfer?dry_run",
            br#"{"from": 1, "to": 2, "amount": 1}"#,
            "`dry_run`",
        ),
        ("DELETE worlds/bank?dry_run=true", b"", "`dry_run`"),
        ("DELETE worlds/bank?force", b"", "not a valid `force`"),
        ("DELETE worlds/bank", br#"{"idle_at": 1}"#, "no body"),
        (
            "PUT nodes/d",
            br#"{"url": "http://127.0.0.1:1", "peer": "127.0.0.1:2", "dutty": "reads"}"#,
            "`dutty`",
        ),
        (
            "POST tokens/shop",
            br#"{"worlds": ["bank"], "read_only": true}"#,
            "`read_only`",
        ),
        ("GET worlds/bank/history?from=3", b"", "`from`"),
        ("GET worlds/bank/connect?token=a", b"", "`token`"),
        ("POST guest?name=ann", b"", "`name`"),
        ("GET ready?world=bank", b"", "`world`"),
        ("GET metrics?format=json", b"", "`format`"),
    ];

    for (request, body, complaint) in requests {
        let (method, path) = request.split_once(' ').unwrap();
        let response = stage.insist([0], |node| {
            stage.http(node, method, path, &stage.token, body)
        });
        assert_eq!(response.status, 400, "{request}: {}", response.body);
        assert_says(&response.body, complaint);
    }

    assert_eq!((stage.settle(), stage.listed_worlds().len()), (before, 1));
    assert_eq!(stage.post(0, "failover", &stage.token, b"{}").status, 200);
}

#[test]
fn a_retry_that_comes_after_a_receipts_lifetime_and_a_restart_does_not_run_again() {
    let mut stage = Stage::start("mischief", &["mischief"], &["--receipt-lifetime-ms=1000"]);
    let guest = stage.insist([0], |node| stage.http(node, "POST", "guest", "", b""));
    let guest = guest.body["token"].as_str().unwrap();
    let write = |stage: &Stage, caller, text: &str| {
        let body = json!({ "text": text }).to_string();
        stage.insist([0], |node| {
            stage.post_as(node, "worlds/mischief/call/write", caller, body.as_bytes())
        })
    };
    let token = stage.token.clone();
    let first = write(&stage, (&token, "rent-for-may"), "owner");
    let mut command = stage.command();
    command.args([
        "call",
        "write",
        "text=command",
        "-w",
        "mischief",
        "--token",
        guest,
    ]);
    let late = held_request(&mut command, &stage.urls[0], "call/write");
    let send_late = |stage: &Stage| {
        read_status(&send_raw(&stage.urls[0], &late))
            .ok()
            .filter(|&it| it < 500)
    };
    assert_eq!(find("an answer", || send_late(&stage)), 200);

    find("the guest's receipt to go", || {
        send_late(&stage).filter(|&it| it == 410)
    });
    stage.kill_together(&[0, 1, 2]);
    stage.restart_all(&[0, 1, 2]);

    assert_eq!(find("an answer", || send_late(&stage)), 410);
    assert_eq!(write(&stage, (&token, "rent-for-may"), "owner"), first);
    let now = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let old = dated_key(now - Duration::from_secs(48 * 3600), 1);
    assert_eq!(
        write(&stage, (&token, &old), "old").body["error"]["code"],
        "key_expired"
    );
    assert_eq!(
        stage.rows("SELECT text FROM note ORDER BY id"),
        json!([{"text": "owner"}, {"text": "command"}])
    );
    stage.settle();
}

#[test]
fn a_write_that_its_author_has_not_finished_is_never_run() {
    let (stage, home) = (bank(), tempfile::tempdir().unwrap());
    for ending in ["", ".tables\nWHERE id = 1;", ".quit\n"] {
        let refusal = pipe(&stage, "sql", format!("DELETE FROM account\n{ending}"));
        assert_says(refusal.unwrap_err(), "must end with a semicolon");
    }

    let typed = home.path().join("typed");
    let lines = "DELETE FROM account\n.tables\n.help\nWHERE id = 1;\nUPDATE account SET balance = 0\n.quit\n";
    std::fs::write(&typed, lines).unwrap();
    // `script` gives the shell a terminal.
    let mut shell = std::process::Command::new("script");
    shell.args(["-qec", r#""$PROGRAM" sql --world bank"#, "/dev/null"]);
    shell.envs(
        stage
            .command()
            .get_envs()
            .filter_map(|it| Some((it.0, it.1?))),
    );
    shell.envs([("PROGRAM", env!("CARGO_BIN_EXE_reprise")), ("TERM", "dumb")]);
    output(
        shell
            .env("HOME", home.path())
            .stdin(std::fs::File::open(typed).unwrap()),
    )
    .unwrap();

    assert_eq!(balances(&stage), [10, 10]);
}

#[test]
fn a_file_that_lacks_an_optional_column_does_not_erase_it() {
    let stage = Stage::with("mischief");
    crate::psql::put_samples(&stage);
    pipe(
        &stage,
        "sql",
        "UPDATE sample SET maybe = 'Owls' WHERE id = 2;",
    )
    .unwrap();
    let rows = || stage.rows("SELECT * FROM sample ORDER BY id");
    let before = rows();
    let lacking = |id: u64| {
        let mut row = before[1].clone();
        row.as_object_mut().unwrap().remove("maybe");
        row["id"] = id.into();
        row.to_string()
    };

    for (command, file) in [
        ("import sample", lacking(2)),
        ("import sample --replace --overwrite", lacking(2)),
        (
            "import sample --columns a_u8,maybe",
            "id,a_u8\n2,7".to_owned(),
        ),
    ] {
        assert_says(
            pipe(&stage, command, file).unwrap_err(),
            "`maybe` is missing",
        );
    }
    let sheet = pipe(&stage, "export sample --format csv", "").unwrap();
    pipe(&stage, "import sample --replace", sheet).unwrap();
    assert_eq!(rows(), before);

    let said = pipe(&stage, "import sample", lacking(3) + &lacking(6));
    assert_says(said.unwrap(), "1 added, 0 changed, 1 unchanged");
    pipe(&stage, "import sample --columns maybe", "id,maybe\n2,").unwrap();
    assert_eq!(rows()[1]["maybe"], Json::Null);
}

#[test]
fn imported_rows_may_trade_unique_values_but_not_share_one() {
    let stage = Stage::with("gamut");
    let import = |[a, b, c]: [u8; 3]| {
        let file = format!("name,slot,tag,zone,worth\na,,{a},0,0\nb,,{b},0,0\nc,,{c},0,0");
        pipe(&stage, "import piece --replace", file)
    };
    import([1, 2, 3]).unwrap();

    assert_says(import([2, 3, 1]).unwrap(), "0 added, 3 changed");
    assert_says(import([3, 3, 1]).unwrap_err(), "line 2");

    let tags = stage.rows("SELECT tag FROM piece ORDER BY name");
    assert_eq!(tags, json!([{"tag": 2}, {"tag": 3}, {"tag": 1}]));
    stage.settle();
}

#[test]
fn a_node_reads_secrets_and_certificates_that_begin_with_a_byte_order_mark() {
    let mut stage = Stage::secure("bank");
    stage.kill(0).unwrap();
    for file in ["secrets.json", "tls/a.pem", "tls/a.key"] {
        let path = stage.data(0).with_file_name(file);
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("\u{feff}{text}")).unwrap();
    }

    stage.restart(0).unwrap();

    stage.wait_to_serve(0);
}

#[test]
fn a_line_that_is_added_to_an_export_overwrites_no_row_that_was_made_meanwhile() {
    let stage = bank();
    let file = pipe(&stage, "export account --format csv", "").unwrap() + "4,99,\n";
    stage.run("open", json!({"first": 4, "count": 1, "balance": 7}));

    for command in ["import account", "import account --replace"] {
        assert_says(
            pipe(&stage, command, &file).unwrap_err(),
            "line 5, row 4: it has been added",
        );
    }
    pipe(&stage, "import account", file.replace("\n4,", "\n5,")).unwrap();
    assert_eq!(balances(&stage), [10, 10, 10, 7, 99]);
}

#[test]
fn a_stamp_of_another_key_adds_a_row_only_while_none_can_have_been_deleted() {
    let stage = bank();
    let file = pipe(&stage, "export account --format csv", "").unwrap();
    let import_as = |id: u8| {
        pipe(
            &stage,
            "import account",
            file.replace("\n3,", &format!("\n{id},")),
        )
    };

    assert_says(import_as(8).unwrap(), "1 added");
    assert_says(import_as(9).unwrap_err(), "may have been deleted");
}

#[test]
fn a_sheet_that_counts_from_zero_is_not_renumbered() {
    let stage = Stage::with("mischief");

    let refusal = pipe(&stage, "import note", "id,text\n0,plank\n10,sword");
    assert_says(refusal.unwrap_err(), "line 2, row 1: a key of 0");
    assert_says(
        pipe(&stage, "import note", "id,text\n0,plank\n0,sword").unwrap(),
        "2 added",
    );
}

#[test]
fn a_part_of_an_import_omits_nothing_from_its_answer() {
    let stage = bank();
    let part = stage.post(
        0,
        "import/account/part?id=1&after=0",
        &stage.token,
        br#"{"id": 9, "balance": 1}"#,
    );
    assert_eq!(part.success().unwrap().get("omitted"), None);
}

#[test]
fn a_csharp_query_names_a_variant_as_its_world_does() {
    let folder = tempfile::tempdir().unwrap();
    let module = r#"import { t, table } from "@reprise/module";
        table("lobby", { columns: { id: t.u32, mode: t.enum("Free", "_1v1") }, key: "id", public: true });"#;
    let program = r#"class Program { static void Main() {
        var world = new Bindings.World(new Reprise.Options("game", new[] { System.Environment.GetEnvironmentVariable("NODE") }));
        System.Console.WriteLine(world.Tables.Lobby.Where(it => it.Mode.Eq(Bindings.LobbyMode.Item_1v1)));
        System.Environment.Exit(0);
    } }"#;
    let script = r#""$0" new game --language typescript && echo "$1" > game/src/index.ts && echo "$2" > Main.cs &&
        "$0" generate game --language csharp --out bindings && mcs Main.cs '-recurse:bindings/*.cs' && mono Main.exe"#;
    let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", script, env!("CARGO_BIN_EXE_reprise"), module, program]);
    shell.env("NODE", format!("http://{}", node.local_addr().unwrap()));
    let tools = crate::rig::repository("node_modules");
    std::os::unix::fs::symlink(tools, folder.path().join("node_modules")).unwrap();

    assert_says(output(shell.current_dir(&folder)).unwrap(), "= '_1v1'");
}

#[test]
fn a_follower_of_the_log_never_goes_back_and_is_told_of_a_gap() {
    let stage = Stage::with("mischief");
    let player = crate::rig::Player::starting_at(&stage, 0);
    let logs = |node: usize, after: u64| {
        let path = format!("worlds/mischief/logs?after={after}");
        find("the log", || {
            stage
                .http(node, "GET", &path, &stage.token, &[])
                .ok()?
                .success()
                .ok()
        })
    };

    let mut position = 0;
    for turn in 0..60 {
        let answer = stage
            .attempt("mutter", json!({"text": "a"}))
            .success()
            .unwrap();
        position = answer["position"].as_u64().unwrap();
        assert!(logs(turn % 3, position)["position"].as_u64() >= Some(position));
    }
    assert_eq!(logs(0, 0)["dropped"], Json::Null);

    // Each call logs four lines.
    (0..1030).for_each(|_| player.run("mutter", &("b".to_owned(),)));
    assert!(logs(0, position)["dropped"].as_u64() > Some(position));
}

#[test]
fn a_stamp_without_a_mark_shows_that_its_rows_apostrophes_are_text() {
    let stage = Stage::with("mischief");
    let notes = ["'99", "a;'-b", "=1"].map(|it| json!({"id": 0, "text": it}));
    pipe(&stage, "import note", json!(notes).to_string()).unwrap();
    let marked = pipe(&stage, "export note --format csv", "").unwrap();
    let stamps = marked
        .lines()
        .skip(1)
        .map(|it| it.rsplit([',', ':']).next().unwrap());
    let rows = ["1,'99", "2,a;'-b", "3,'=1"].into_iter().zip(stamps);
    let sparse = rows.fold("id,text,@exported".to_owned(), |all, (row, stamp)| {
        format!("{all}\n{row},{stamp}")
    });

    for file in [&marked, &sparse] {
        assert_says(pipe(&stage, "import note", file).unwrap(), "3 unchanged");
    }
}

#[test]
fn a_row_that_waits_for_a_unique_value_is_not_overwritten_by_another() {
    let (stage, folder) = (Stage::with("bank"), tempfile::tempdir().unwrap());
    let module = r#"import { t, table } from "@reprise/module";
        table("player", { columns: { id: t.u32, name: t.string }, key: "id", auto: "id", unique: { name: "name" } });"#;
    let tools = crate::rig::repository("node_modules");
    std::os::unix::fs::symlink(tools, folder.path().join("node_modules")).unwrap();
    let reprise =
        |words: &str| output(stage.command().current_dir(&folder).args(words.split(' '))).unwrap();
    reprise("new game --language typescript");
    std::fs::write(folder.path().join("game/src/index.ts"), module).unwrap();
    reprise("publish game --world game");
    let import = |rows: &str| {
        pipe(
            &stage,
            "import player --world game",
            format!("id,name\n{rows}"),
        )
    };
    import("1,ann\n2,bob").unwrap();

    assert_says(
        import("0,ann\n3,bob\n1,ann-old\n2,bob-old").unwrap_err(),
        "same key",
    );
}

#[test]
fn an_apostrophe_is_removed_only_if_its_file_or_the_command_says_that_it_is_a_mark() {
    let stage = Stage::with("mischief");
    let texts = || stage.rows("SELECT text FROM note ORDER BY id");
    let file = "id,text\n1,'99\n2,a;'-b\n3,'=1\n";

    let refusal = pipe(&stage, "import note", file).unwrap_err();
    assert_says(&refusal, "line 2, column `text`");
    assert_says(&refusal, "--apostrophes");

    for (choice, expected) in [
        ("keep", ["'99", "a;'-b", "=1"]),
        ("remove", ["99", "a;-b", "=1"]),
    ] {
        pipe(&stage, &format!("import note --apostrophes {choice}"), file).unwrap();
        assert_eq!(texts(), json!(expected.map(|it| json!({"text": it}))));
        let plain = pipe(&stage, "export note --plain --format csv", "").unwrap();
        assert_says(pipe(&stage, "import note", plain).unwrap(), "3 unchanged");
    }
}

#[test]
fn a_piece_of_only_added_lines_overwrites_no_row() {
    let stage = Stage::with("mischief");
    let note = |id: u32, text: &str| format!("{}\n", json!({"id": id, "text": text}));
    pipe(&stage, "import note", note(1, "exported")).unwrap();
    let exported = pipe(&stage, "export note", "").unwrap();
    pipe(&stage, "import note", note(2, "a player's")).unwrap();
    let filler = String::from_iter((100..1600).map(|id| note(id, &"x".repeat(1000))));
    let added = note(2, "added");

    for file in [
        format!("{exported}{filler}{added}"),
        format!("{added}{filler}{exported}"),
    ] {
        let refusal = pipe(&stage, "import note --piecemeal", file).unwrap_err();
        assert_says(refusal, "it has been added");
    }
    assert_eq!(
        stage.rows("SELECT text FROM note WHERE id = 2"),
        json!([{"text": "a player's"}])
    );
}

#[test]
fn a_pipe_that_is_named_as_a_file_reaches_every_world() {
    let stage = Stage::start("bank", &["east", "west"], &[]);
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(b"id,balance\n1,5\n").unwrap();
    drop(writer);

    let words = ["import", "account", "/dev/stdin", "--world", "east,west"];
    output(stage.command().args(words).stdin(reader)).unwrap();

    for world in ["east", "west"] {
        let rows = stage.rows_from([0], world, "SELECT balance FROM account");
        assert_eq!(rows, json!([{"balance": 5}]), "{world}");
    }
}

#[test]
fn json_that_names_a_field_twice_is_refused() {
    let stage = bank();
    let row = r#"{"id":1,"balance":5,"id":2}"#;
    let arguments = r#"{"first":4,"count":1,"balance":5,"count":2}"#;
    let post = |path, body: &str| stage.post(0, path, &stage.token, body.as_bytes()).status;
    let is_named = |told: Result<_, String>| told.is_err_and(|it| it.contains("is given twice"));

    let refusals = [
        is_named(pipe(&stage, "import account", row)),
        is_named(pipe(&stage, &format!("call open {arguments}"), "")),
        post("import/account", row) == 400,
        post("call/open", arguments) == 400,
    ];

    assert_eq!(refusals, [true; 4]);
    assert_eq!(balances(&stage), [10, 10, 10]);
}
